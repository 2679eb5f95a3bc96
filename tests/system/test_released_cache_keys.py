"""The keys of caches across a rollback to an earlier release."""

import datetime
import time

import pytest

from harness.releases import get_released_program, requires_releases
from harness.waiting import wait_until

pytestmark = requires_releases


@pytest.mark.long_fault
def test_rollback_to_0_2_0_keeps_the_last_use_of_a_key(start_cluster, tmp_path):
    cluster = start_cluster(3, "256MiB")

    def publish_key():
        options = ("--cache", f"key:{tmp_path}", "--size", "1MiB")
        cluster.run("run", *options, "--", "touch", tmp_path / "file")

    publish_key()
    cluster.run("cache", "delete", "key")
    time.sleep(20)  # The next leader's ttl clock counts only 10 s of this.
    cluster.kill_daemons(next(node["name"] for node in cluster.list_nodes() if node["root_leader"]))
    start_time = time.time()
    publish_key()

    cluster.run("cluster", "upgrade", "--daemon", get_released_program("0.2.0", "ramvold"))

    (cache,) = cluster.run_json("cache", "list")
    assert datetime.datetime.fromisoformat(cache["last_used"]).timestamp() > start_time - 3


@pytest.mark.long_fault
def test_key_from_a_rollback_to_0_2_0_ends_one_ttl_after_the_next_upgrade(start_cluster, tmp_path):
    cluster = start_cluster(3, "256MiB")
    daemon_path = cluster.list_nodes()[0]["daemon_path"]

    def publish_key(key, ttl):
        options = ("--cache", f"{key}:{tmp_path}", "--size", "1MiB", "--ttl", ttl)
        cluster.run("run", *options, "--", "touch", tmp_path / "file")

    publish_key("first", "1h")
    cluster.run("cluster", "upgrade", "--daemon", get_released_program("0.2.0", "ramvold"))
    time.sleep(30)  # The ttl clock counts only 10 s of this.
    publish_key("second", "10s")

    cluster.run("cluster", "upgrade", "--daemon", daemon_path)

    wait_until(lambda: len(cluster.run_json("cache", "list")) == 1, "the second key ended", 20)
