"""Checks that a cluster holds only the volumes that something refers to, and their memory."""

import time

from harness.cluster import Cluster, JsonObject

MAX_VERSION_LAYER_COUNT = 16
COLLECTION_TIMEOUT_SECONDS = 30  # For the clone of a killed job.
# A replica also has an index and a log. The root group's pages count as used too.
INDEX_FACTOR = 1.03
REPLICA_OVERHEAD_BYTES = 64 << 10
ROOT_BYTES = 1 << 20


def list_unreferenced_names(volumes: list[JsonObject]) -> list[str]:
    """Of the clones of jobs, the versions and the deleted volumes."""
    collectable = [
        volume
        for volume in volumes
        if volume["deleted"] or (volume["name"].startswith("cache.") and not volume["cache_key"])
    ]
    layer_names = {
        name for volume in volumes if volume not in collectable for name in volume["layers"]
    }
    return [volume["name"] for volume in collectable if volume["name"] not in layer_names]


def list_accounting_errors(volumes: list[JsonObject], node: JsonObject) -> list[str]:
    """A sealed volume reserves what it stores, and any other its size."""
    held = [
        volume
        for volume in volumes
        if node["name"] in (replica["node"] for replica in volume["replicas"])
    ]
    stored_bytes = sum(volume["stored_bytes"] for volume in held)
    reserved_bytes = sum(
        volume["stored_bytes" if volume["sealed"] else "size_bytes"] for volume in held
    )
    overhead_bytes = len(held) * REPLICA_OVERHEAD_BYTES
    bounds = {
        "reserved_bytes": (reserved_bytes, reserved_bytes * INDEX_FACTOR + overhead_bytes),
        "used_bytes": (stored_bytes, stored_bytes * INDEX_FACTOR + overhead_bytes + ROOT_BYTES),
    }
    return [
        f"{node['name']} has {field}={node[field]}, expected {low} to {high:.0f}"
        for field, (low, high) in bounds.items()
        if not low <= node[field] <= high
    ]


def list_leftovers(cluster: Cluster) -> list[str]:
    volumes, nodes = cluster.run_json("volume", "list"), cluster.list_nodes()
    return [
        *(f"nothing refers to volume={name}" for name in list_unreferenced_names(volumes)),
        *(
            f"volume={volume['name']} has {len(volume['layers'])} layers"
            for volume in volumes
            if volume["cache_key"] and len(volume["layers"]) > MAX_VERSION_LAYER_COUNT
        ),
        *(error for node in nodes for error in list_accounting_errors(volumes, node)),
    ]


def assert_no_leftovers(cluster: Cluster) -> None:
    """No job may run, and no fault may be in force."""
    deadline = time.monotonic() + COLLECTION_TIMEOUT_SECONDS
    while leftovers := list_leftovers(cluster):
        assert time.monotonic() < deadline, "\n".join(leftovers)
        time.sleep(0.5)


def assert_deletion_frees_everything(cluster: Cluster) -> None:
    for cache in cluster.run_json("cache", "list"):
        cluster.run("cache", "delete", cache["key"])
    for volume in cluster.run_json("volume", "list"):
        if not volume["deleted"] and not volume["name"].startswith("cache."):
            result = cluster.run("volume", "delete", volume["name"], check=False)
            assert result.returncode == 0 or volume["ttl_seconds"], result.stderr
    assert_no_leftovers(cluster)
    assert cluster.run_json("volume", "list") == []
