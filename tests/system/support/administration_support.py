"""Helpers that test_administration.py shares with other test modules."""

import json

from harness import run_gyrefs, wait_until

EXIT_CODES = {"healthy": 0, "degraded": 3, "critical": 4}


def get_status(cluster):
    result = run_gyrefs("status", cluster.config_path, "--json", "--timeout=2s", check=False)
    status = json.loads(result.stdout)
    assert result.returncode == EXIT_CODES[status["health"]]
    return status


def wait_for_result(function, predicate):
    """Returns the first result of `function` that satisfies `predicate`."""
    results = []
    wait_until(lambda: results.append(function()) or predicate(results[-1]))
    return results[-1]


def wait_for_health(cluster, health):
    return wait_for_result(lambda: get_status(cluster), lambda status: status["health"] == health)
