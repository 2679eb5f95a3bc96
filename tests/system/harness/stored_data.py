"""Block volumes that are filled once with random data, and compared after the faults."""

import os
import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster

MIB = 1 << 20


class StoredData:
    def __init__(self, cluster: Cluster, volume_bytes: int) -> None:
        self.volume_names: list[str] = []
        self.cluster = cluster
        self._volume_bytes = volume_bytes
        self._random_bytes = os.urandom(volume_bytes + MIB)

    def generate_content(self, name: str) -> bytes:
        """Return random bytes from an offset that depends on `name`."""
        offset = random.Random(name).randrange(MIB)
        return self._random_bytes[offset:offset + self._volume_bytes]

    def add_volume(self, name: str, *options: object) -> None:
        self.cluster.create_volume(name, *options, kind="block", size=self._volume_bytes)
        self.cluster.write_volume(name, self.generate_content(name))
        self.volume_names.append(name)

    def add_volumes(self, count: int) -> None:
        numbers = range(len(self.volume_names), len(self.volume_names) + count)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(self.add_volume, (f"stored-{number}" for number in numbers)))

    def assert_intact(self) -> None:
        """Assert that each volume has its content, and that all its replicas are equal."""

        def is_intact(name: str) -> bool:
            content = self.cluster.read_volume(name, self._volume_bytes)
            return content == self.generate_content(name)

        with ThreadPoolExecutor(4) as executor:
            verdicts = dict(zip(self.volume_names, executor.map(is_intact, self.volume_names)))
        assert [name for name, verdict in verdicts.items() if not verdict] == []
        assert_replicas_agree(self.cluster, self.volume_names)


def assert_replicas_agree(cluster: Cluster, volume_names: Iterable[str]) -> None:
    """Assert that the members that answer for each group are the root's, and have equal data."""

    def verify_volume(name: str) -> None:
        replicas = cluster.run_json("volume", "verify", name)["replicas"]
        assert sorted(replica["node"] for replica in replicas) == sorted(
            cluster.get_replica_nodes(name)
        )
        assert len(replicas) == 3 and len({replica["digest"] for replica in replicas}) == 1

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(verify_volume, volume_names))


def assert_within_capacity(cluster: Cluster) -> None:
    for node in cluster.list_nodes():
        assert node["reserved_bytes"] <= node["capacity_bytes"], node
        assert node["used_bytes"] <= node["capacity_bytes"], node


def get_total_bytes(cluster: Cluster, field: str) -> int:
    """Return the sum of a field of `node list` over the nodes that are not dead."""
    return sum(node[field] for node in cluster.list_nodes() if node["state"] != "dead")
