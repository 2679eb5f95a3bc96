"""Makes a volume lose its majority, and stalls its salvage."""

import contextlib
from collections.abc import Iterator

import psutil

from harness.cluster import Cluster
from harness.waiting import wait_until


def lose_volume(cluster: Cluster, name: str) -> str:
    """Replace two anchors of the volume, root voters last. Return the node of the last replica."""
    cluster.run("volume", "verify", name)  # Every replica has then applied every write.
    *lost_names, survivor = sorted(
        cluster.get_replica_nodes(name), key=cluster.get_root_voters().count
    )
    cluster.kill_anchors(*lost_names)
    for node_name in lost_names:
        cluster.start_node(node_name)
    cluster.wait_for_volume_state(name, "lost")
    return survivor


def has_volume(cluster: Cluster, name: str) -> bool:
    return cluster.run("volume", "info", name, check=False).returncode == 0


@contextlib.contextmanager
def stall_salvage(cluster: Cluster, data: bytes) -> Iterator[psutil.Popen]:
    """Yield a salvage of "source" to "copy" that waits for the paused daemon of its source."""
    cluster.write_volume(cluster.create_volume("source", kind="block"), data)
    survivor = lose_volume(cluster, "source")
    with cluster.pause_daemons(survivor):
        wait_until(lambda: bool(cluster.get_node(survivor)["state"] != "up"), "it was suspect")
        salvage, _ = cluster.spawn("volume", "salvage", "source", "copy")
        wait_until(lambda: has_volume(cluster, "copy"), "the copy existed")
        wait_until(lambda: bool(cluster.get_volume_info("copy")["attached"]), "it was attached")
        yield salvage
