#!/usr/bin/python3
"""Summarizes `scale_out.py series`: the rate of each step, and its slowest machines with their waits."""

import argparse
import gc
from pathlib import Path

from scale.breakdown import print_breakdowns
from scale.records import FILE_NAME, load_steps
from scale.report import LEGEND, print_steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=LEGEND,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY",
                        help="has copies of the result directories of the machines, at any depth")
    parser.add_argument("--row-count", type=int, default=5,
                        help="of the slowest nodes and block servers; 0 omits the table")
    parser.add_argument("--breakdown", action="store_true",
                        help="print instead where the time of each phase went, as Markdown")
    arguments = parser.parse_args()
    # The collector would traverse millions of calls again and again.
    gc.disable()
    if not (steps := load_steps(arguments.directories)):
        parser.error(f"the directories contain no {FILE_NAME}")
    if arguments.breakdown:
        print_breakdowns(steps)
    else:
        print_steps(steps, arguments.row_count)


if __name__ == "__main__":
    main()
