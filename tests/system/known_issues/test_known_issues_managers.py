"""Open bugs of the managers. Each test asserts the promised result."""

from administration_support import get_status, wait_for_result
from harness import wait_until
from known_issue_support import mark_known_issue


@mark_known_issue("a token shard moves only when its server is expelled", strict=True)
def test_token_shards_leave_the_leader_after_the_other_managers_return(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=3)

    def list_managers():
        return get_status(cluster)["managers"]

    def count_shards_of_leader(managers):
        return sum(manager["token_shard_count"] or 0 for manager in managers if manager["state"] == "leader")

    names = [manager["name"] for manager in list_managers() if manager["state"] != "leader"]
    for name in names:
        cluster.terminate(name)
    wait_for_result(list_managers, lambda managers: count_shards_of_leader(managers) == 16)
    for name in names:
        cluster.start(name)
    wait_until(lambda: [manager["state"] for manager in list_managers()].count("active") == 2)
    wait_until(lambda: count_shards_of_leader(list_managers()) <= 8, timeout=10)
