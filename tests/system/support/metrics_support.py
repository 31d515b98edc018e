"""Helpers that test_metrics.py shares with other test modules."""

import contextlib
import http.client
import re

METRICS_PORT = 9700


def get_endpoints(cluster):
    """Returns the HOST:PORT of the metrics of each process, by name."""
    return {name: re.findall(r"Serving metrics on (127\S+)", log)[-1]
            for name, log in cluster.read_logs().items() if "Serving metrics" in log}


def send_request(endpoint, path, method="GET"):
    """Returns the status code and the body."""
    with contextlib.closing(http.client.HTTPConnection(endpoint, timeout=60)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()
