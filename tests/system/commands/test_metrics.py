"""The metrics endpoint, a real Prometheus that scrapes it on loopback, and the example alert rules."""

import contextlib
import http.client
import json
import os
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest
from file_layout import write_full_stripes
from harness import MIB, get_error_message, wait_until
from metrics_support import METRICS_PORT, get_endpoints, send_request

REPOSITORY = Path(__file__).parents[3]
ALERT_RULES = REPOSITORY / "packaging/prometheus/alerts.yml"
METRIC_NAME = re.compile(r"gyrefs_\w+")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=2, disk_size="64MiB", metrics_port=METRICS_PORT)


def connect_to(endpoint):
    host, port = endpoint.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


@contextlib.contextmanager
def run_prometheus(directory, endpoints):
    """Yields a function that returns the values of a query, by the tuple of the values of `labels`."""
    config = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
              "rule_files": [str(ALERT_RULES)],
              "scrape_configs": [{"job_name": "gyrefs", "static_configs": [{"targets": endpoints}]}]}
    (directory / "prometheus.yml").write_text(json.dumps(config))
    # The loopback address of the cluster is its own, so the port is free.
    address = f"{endpoints[0].split(':')[0]}:{METRICS_PORT - 1}"

    def run_query(expression, *labels):
        try:
            status, body = send_request(address, "/api/v1/query?query=" + urllib.parse.quote(expression))
        except ConnectionRefusedError:
            assert process.poll() is None
            return {}
        results = json.loads(body)["data"]["result"] if status != http.client.SERVICE_UNAVAILABLE else []
        return {tuple(result["metric"][label] for label in labels): float(result["value"][1])
                for result in results}

    with subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
                           f"--web.listen-address={address}", "--log.level=warn"], cwd=directory) as process:
        try:
            yield run_query
        finally:
            process.kill()


def list_unknown_metrics(run_query, path):
    """Returns the metrics that the file at `path` names, and that no process exports."""
    exported_names = {name for name, in run_query('count by (__name__) ({job="gyrefs"})', "__name__")}
    return [name for name in METRIC_NAME.findall(path.read_text())
            if not {name, name + "_bucket"} & exported_names]


def test_promtool_accepts_the_examples():
    subprocess.run(["promtool", "check", "config", ALERT_RULES.with_name("prometheus.yml")], check=True)
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)


def test_prometheus_scrapes_every_role_and_raises_an_alert(cluster, tmp_path):
    data = os.urandom(3 * MIB)
    write_full_stripes(cluster, "file", data)
    assert (cluster.mounts[1] / "file").read_bytes() == data
    endpoints = get_endpoints(cluster)
    assert endpoints.keys() == cluster.pids.keys()

    with run_prometheus(tmp_path, list(endpoints.values())) as run_query:
        wait_until(lambda: run_query("sum(up)") == {(): len(endpoints)})
        roles = {(name, name.rpartition("-")[0]) for name in endpoints}
        wait_until(lambda: run_query("gyrefs_lease_margin_seconds > 0", "process", "role").keys() == roles)
        assert run_query("gyrefs_write_bytes_total", "process") == {("node-0",): len(data), ("node-1",): 0}
        assert run_query("gyrefs_read_bytes_total", "process") == {("node-0",): 0, ("node-1",): len(data)}
        assert run_query("sum(gyrefs_served_write_bytes_total)")[()] > len(data)
        assert run_query("sum(gyrefs_revoke_total)")[()] > 0
        assert run_query('histogram_quantile(0.5, gyrefs_write_latency_seconds_bucket) > 0')
        member_counts = {("node",): 2, ("manager",): 2}
        wait_until(lambda: run_query('gyrefs_members{state="active"}', "member_role") == member_counts)
        wait_until(lambda: not list_unknown_metrics(run_query, ALERT_RULES))

        cluster.kill("node-1", "block-server-2")
        wait_until(lambda: ("GyreFSMemberExpelled",) in run_query('ALERTS{alertstate="firing"}', "alertname"))
        wait_until(lambda: run_query('ALERTS{alertname="GyreFSDiskDown", disk="block-server-2"}'))
        wait_until(lambda: run_query("gyrefs_repair_backlog_bytes").get((), 0) >= len(data))
        wait_until(lambda: run_query("sum(gyrefs_recovery_latency_seconds_count)").get((), 0) >= 1)
        assert list_unknown_metrics(run_query, REPOSITORY / "docs/operations.md") == []
    cluster.start("block-server-2")


def test_documented_metrics_exist_before_their_first_event(cluster):
    def list_missing_metrics():
        bodies = [send_request(endpoint, "/metrics")[1] for endpoint in get_endpoints(cluster).values()]
        exported_names = set(METRIC_NAME.findall("".join(bodies)))
        return set(METRIC_NAME.findall((REPOSITORY / "docs/operations.md").read_text())) - exported_names

    # Each probe is a label value, which appears at its first event.
    wait_until(lambda: list_missing_metrics() <= {"gyrefs_probe_total"})


@pytest.mark.sanitizer
def test_endpoint_outlasts_malformed_requests_and_idle_connections(cluster):
    endpoint = get_endpoints(cluster)["node-0"]
    assert send_request(endpoint, "/")[0] == http.client.NOT_FOUND
    assert send_request(endpoint, "/metrics", "DELETE")[0] == http.client.NOT_FOUND
    for request in (b"\xff\x00garbage\r\n\r\n", b"GET /metrics HTTP/1.1\r\nName: " + b"x" * MIB):
        with connect_to(endpoint) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(request)
            assert connection.recv(1) == b""
    with contextlib.ExitStack() as connections:
        for _ in range(10):
            connections.enter_context(connect_to(endpoint))
        (cluster.mounts[0] / "file").write_bytes(b"data")
        status, body = send_request(endpoint, "/metrics?query")
    assert status == http.client.OK
    assert re.search(r'^gyrefs_write_bytes_total\{.*process="node-0",role="node"\} 4$', body, re.MULTILINE)


def test_metrics_are_off_by_default_and_the_port_is_validated(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    assert get_endpoints(cluster) == {}
    cluster.down()
    assert "metrics_port" in get_error_message("cluster", "up", cluster.directory, "--set=metrics_port=65536")
