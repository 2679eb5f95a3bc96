"""Makes a volume lose its majority."""

from harness.cluster import Cluster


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
