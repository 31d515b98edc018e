"""Searches for an interleaving of the steps of a round's calls that explains the outcomes and the final tree.

Only the order of the changes is searched. Between two changes, each call that may have started takes all the
observations that it can, and keeps every sequence of results (a *prefix*) that it may have seen so far.
"""

import dataclasses
import errno
import math
import os

from differential_oracle import CallSteps, ImpossibleInterleaving, Oracle
from differential_rounds import Failure, describe_tree, get_outcome


class PendingStep(Exception):
    """Interrupts a call at the first step after its prefix."""

    def __init__(self, is_change, step):
        self.is_change = is_change
        self.step = step


def extend_mapping_read(record, records):
    """A truncation sets the size first and unmaps the pages later, so a mapping can show the content from
    before a truncation until that returns."""
    if record.call.operation != "read_mapping":
        return record
    start_times = [other.start_time for other in records
                   if other.call.is_truncation() and other.end_time > record.start_time]
    return dataclasses.replace(record, start_time=min([record.start_time, *start_times]))


class Checker:
    def __init__(self, root, test_round, records, final_tree):
        self.oracle = Oracle(root, test_round)
        self.round = test_round
        self.records = sorted((extend_mapping_read(record, records) for record in records),
                              key=lambda record: record.end_time)
        self.final_tree = final_tree
        # The changes that have been applied to the oracle since its reset, or None before the first.
        self.applied_steps = None
        # The states from which the search has failed.
        self.visited_states = set()
        # For the report: no interleaving explains all the calls that end by this time.
        self.unexplained_time = 0
        self.expected_trees = []

    def find_interleaving(self):
        try:
            return self.search((), {record: frozenset([()]) for record in self.records})
        finally:
            self.oracle.remove()

    def continue_call(self, record, prefix):
        """Returns the PendingStep that follows `prefix`, or whether the call ends as recorded."""
        results = list(prefix)

        def take_step(is_change, step):
            if not results:
                raise PendingStep(is_change, step)
            result = results.pop(0)
            if isinstance(result, Failure):
                raise OSError(getattr(errno, result.name), os.strerror(getattr(errno, result.name)))
            return result

        steps = CallSteps(record, self.round, lambda *step: take_step(False, step),
                          lambda *step: take_step(True, step))
        try:
            outcome = get_outcome(getattr(steps, record.call.operation), *record.call.arguments)
            return outcome == record.outcome
        except PendingStep as pending:
            return pending
        except ImpossibleInterleaving:
            return False

    def restore_oracle(self, history):
        if self.applied_steps != history:
            self.oracle.reset()
            for function, *arguments in history:
                function(self.oracle, *arguments)
            self.applied_steps = history

    def execute_step(self, history, pending):
        self.restore_oracle(history)
        function, *arguments = pending.step
        result = get_outcome(function, self.oracle, *arguments)
        if pending.is_change and not isinstance(result, Failure):
            self.applied_steps = (*history, pending.step)
        return result

    def extend_prefixes(self, history, record, prefixes):
        """Returns the prefixes that are possible without a further change, or None if the call can end."""
        unexplored, extended = list(prefixes), set()
        while unexplored:
            prefix = unexplored.pop()
            if prefix in extended:
                continue
            pending = self.continue_call(record, prefix)
            if pending is True:
                return None
            if pending is False:
                continue
            extended.add(prefix)
            # A change that fails is an observation.
            if not pending.is_change or isinstance(record.outcome, Failure):
                result = self.execute_step(history, pending)
                if not pending.is_change or isinstance(result, Failure):
                    unexplored.append((*prefix, result))
        return frozenset(extended)

    def search(self, history, prefixes):
        """`prefixes` has an entry for each call that has not ended, in the order of their end times."""
        prefixes, started = dict(prefixes), []
        while startable := [record for record in prefixes
                            if record not in started and record.start_time <= next(iter(prefixes)).end_time]:
            record = startable[0]
            prefixes[record] = self.extend_prefixes(history, record, prefixes[record])
            if prefixes[record] is None:
                del prefixes[record]
            else:
                started.append(record)
        first_end_time = next(iter(prefixes)).end_time if prefixes else math.inf
        self.unexplained_time = max(self.unexplained_time, first_end_time)
        self.restore_oracle(history)
        if not prefixes:
            self.expected_trees.append(describe_tree(self.oracle.root))
            return self.expected_trees[-1] == self.final_tree
        state = self.oracle.describe_state(), frozenset(prefixes.items())
        if state in self.visited_states:
            return False
        self.visited_states.add(state)
        return any(self.search_after_change(history, prefixes, record, prefix) for record in started
                   if not isinstance(record.outcome, Failure) for prefix in prefixes[record])

    def search_after_change(self, history, prefixes, record, prefix):
        pending = self.continue_call(record, prefix)
        if not pending.is_change or isinstance(result := self.execute_step(history, pending), Failure):
            return False
        return self.search((*history, pending.step), {**prefixes, record: frozenset([(*prefix, result)])})
