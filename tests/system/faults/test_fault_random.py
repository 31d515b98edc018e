"""Random kills, pauses and partitions under recorded load. GYREFS_FAULT_SEEDS selects other schedules."""

import json
import os
import random
import time

import pytest
from fault_support import SHORT_LEASE, Recording, get_expelled_nodes, get_nodes_with_errors
from harness import run_gyrefs
from namespace_cluster import NamespaceCluster

SEEDS = [int(seed) for seed in os.environ.get("GYREFS_FAULT_SEEDS", "1 2").split()]
ROUND_COUNT = 6
LONGEST_FAULT_SECONDS = 7


def inject_fault(cluster, generator, name, kind):
    others = [other for other in cluster.addresses if other != name]
    if kind == "kill":
        cluster.kill(name)
    elif kind == "pause":
        cluster.pause(name)
    elif kind == "isolate":
        cluster.isolate(name)
    else:
        sides = [[name], generator.sample(others, generator.randint(1, len(others)))]
        generator.shuffle(sides)
        cluster.partition(*sides, is_one_way=True)


def end_faults(cluster):
    cluster.heal()
    cluster.resume(*cluster.pids)
    for name in cluster.addresses:
        if name not in cluster.pids:
            cluster.start(name)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kinds", ["kill", "pause", "isolate,partition", "kill,pause,isolate,partition"])
def test_history_keeps_the_promises(make_cluster, tmp_path, seed, kinds):
    generator = random.Random(f"{seed} {kinds}")
    settings = {"log_size": "64KiB", "page_size": "4KiB"} if seed % 2 == 0 else {}
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=4, lease_duration=SHORT_LEASE, **settings)
    killed_names = set()
    with Recording(cluster.mounts, tmp_path / "history", "--checkpoint-size=32MiB") as recording:
        for _ in range(ROUND_COUNT):
            recording.wait_for_progress()
            # At most two faults at a time, which is within the fault tolerance.
            fault_count = generator.randint(1, 2)
            roles = generator.choices(["node", "manager", "block-server"], [2, 1, 1], k=fault_count)
            for name in dict.fromkeys(generator.choice(cluster.get_names(role)) for role in roles):
                kind = generator.choice(kinds.split(","))
                print(time.strftime("%X"), kind, name)
                inject_fault(cluster, generator, name, kind)
                killed_names |= cluster.addresses.keys() - cluster.pids.keys()
                time.sleep(generator.uniform(0, LONGEST_FAULT_SECONDS))
            end_faults(cluster)
        recording.wait_for_progress()
        report = recording.check()
    assert get_nodes_with_errors(report) <= killed_names | get_expelled_nodes(cluster)


@pytest.mark.sanitizer
def test_killed_recording_is_usable_and_a_damaged_file_is_detected(cluster, tmp_path):
    histories = [tmp_path / "history", tmp_path / "final"]
    with Recording(cluster.mounts, histories[0], "--checkpoint-size=16MiB") as recording:
        recording.wait_for_progress()
    assert "no final pass" in run_gyrefs("bench", "check", histories[0], check=False).stderr

    def check_after_final_pass():
        run_gyrefs("bench", "record", cluster.mounts[0], "--directory=history", "--duration=0s",
                   "--output", histories[1])
        return run_gyrefs("bench", "check", *histories, "--json", check=False)

    assert json.loads(check_after_final_pass().stdout)["verified"]
    os.truncate(cluster.mounts[1] / "history" / "checkpoint", 0)
    result = check_after_final_pass()
    assert result.returncode == 1
    assert json.loads(result.stdout)["violations"]
