"""Tokens work across releases, whichever program creates or holds them."""

import contextlib
import copy

import pytest

from harness.cluster import Cluster
from harness.known_issues import mark_known_issue
from harness.releases import get_released_program, requires_releases

pytestmark = requires_releases
parametrize_version = pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])


def assert_token_works(creator, holder):
    job = holder.use_config(creator.use_token("disk").config_path)
    job.write_volume("disk", str(job.config_path).encode())
    assert job.read_volume("disk", len(str(job.config_path))) == str(job.config_path).encode()


@parametrize_version
def test_released_client_creates_and_uses_tokens_of_this_cluster(start_cluster, version):
    cluster = start_cluster(3, "256MiB")
    cluster.create_volume("disk", kind="block")
    released = copy.copy(cluster)
    released.program = get_released_program(version, "ramvol")
    assert_token_works(cluster, released)
    assert_token_works(released, cluster)


@parametrize_version
def test_this_client_creates_and_uses_tokens_of_a_released_cluster(
    cluster_directory_factory, version
):
    released = Cluster(cluster_directory_factory(), get_released_program(version, "ramvol"))
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(released.stop)
        released.start(3, "256MiB")
        released.create_volume("disk", kind="block")
        assert_token_works(released.use_current_program(), released.use_current_program())


@mark_known_issue("a token that verifies nodes cannot use a leader of release 0.2.0")
def test_token_works_after_a_node_has_restarted_with_an_older_daemon(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.create_volume("disk", kind="block")
    job = cluster.use_token("disk")
    released = copy.copy(cluster)
    released.program = get_released_program("0.2.0", "ramvol")
    cluster.kill_anchors("node-0")
    released.start_node("node-0")
    cluster.wait_until_settled()
    while (leader := cluster.get_leader("disk")) != "node-0":
        with cluster.pause_daemons(leader):
            cluster.write_volume("disk", b"failover")
        cluster.wait_until_settled()

    job.write_volume("disk", b"data")
