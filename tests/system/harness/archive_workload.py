"""Imports, exports and evictions in two tenants that use the same names.

The contents of an archive follow from its tenant and name, so each export is checked at once.
"""

import collections
import dataclasses
import io
import itertools
import json
import math
import random
import signal
import tarfile
import time
from pathlib import Path

from harness.cache_job import read_clock
from harness.cluster import Cluster
from harness.namespace_cluster import NamespaceCluster
from harness.processes import send_signal
from harness.programs import EXIT_CODES

QUOTAS = {"small": 96 << 20, "large": 64 << 30}  # Only the first tenant's keys are evicted.
RETAINED_COUNT = 4  # Of each tenant's volumes, and of the keys of the second tenant.
TIMEOUT_SECONDS = 120


@dataclasses.dataclass
class Import:
    tenant: str
    noun: str  # "volume" or "cache"
    name: str
    saved_time: float = math.inf  # From then on it is known to exist.
    deletion_time: float = math.inf
    is_refused: bool = False

    def must_exist(self, start_time: float, end_time: float) -> bool:
        is_evictable = (self.tenant, self.noun) == ("small", "cache")
        return not is_evictable and self.saved_time < start_time and end_time < self.deletion_time


def make_files(tenant: str, name: str) -> dict[str, bytes]:
    generator = random.Random(f"{tenant}/{name}")
    sizes = [0, 1, 4096, 5000, 70_000] * 8 + [2 << 20] * 3
    return {f"{index % 5}/{index}": generator.randbytes(size) for index, size in enumerate(sizes)}


def write_archive(path: Path, files: dict[str, bytes]) -> None:
    with tarfile.open(path, "w") as archive:
        for name, data in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))


def read_archive(stream: bytes) -> dict[str, bytes]:
    with tarfile.open(fileobj=io.BytesIO(stream)) as archive:
        return {member.name.removeprefix("./"): file.read() for member in archive
                if (file := archive.extractfile(member))}


def check_export(client: Cluster, item: Import) -> int:
    """Return the exit code."""
    start_time = read_clock()
    result = client.run(item.noun, "export", item.name, check=False, timeout=TIMEOUT_SECONDS)
    if result.returncode == 0:
        assert not item.is_refused, f"refused_import_visible: {item}"
        is_whole = read_archive(result.stdout) == make_files(item.tenant, item.name)
        assert is_whole, f"wrong_export: {item}"
    elif result.returncode == EXIT_CODES["not_found"]:
        must_exist = item.must_exist(start_time, read_clock())
        assert not must_exist, f"lost_import: {item}: {result.stderr!r}"
    return result.returncode


class ArchiveWorkload:
    def __init__(self, cluster: NamespaceCluster) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.imports: list[Import] = []
        self._cluster = cluster
        self._clients: dict[str, list[Cluster]] = {}
        self._numbers = {tenant: itertools.count() for tenant in QUOTAS}
        for tenant, quota in QUOTAS.items():
            cluster.run("tenant", "create", tenant, "--quota", quota)
            token = cluster.run_json("token", "create", "--tenant", tenant)["token"]
            self._clients[tenant] = [host.use_token_text(token) for host in cluster.hosts.values()]

    def record_import(self, tenant: str) -> None:
        item = Import(tenant, random.choice(["volume", "cache"]), f"n{next(self._numbers[tenant])}")
        self.imports.append(item)
        path = self._cluster.make_path("archive.tar")
        write_archive(path, make_files(tenant, item.name))
        options = ["--seal"] if item.noun == "volume" and random.random() < 0.5 else []
        with path.open("rb") as file:
            process, _ = random.choice(self._clients[tenant]).spawn(
                item.noun, "import", item.name, "--size", "10MiB", *options, stdin=file
            )
        path.unlink()
        if random.random() < 0.25:
            time.sleep(random.uniform(0, 0.15))
            send_signal([process], random.choice([signal.SIGKILL, signal.SIGTERM]))
        exit_code = process.wait(TIMEOUT_SECONDS)
        self.counts[f"{item.noun}.import.exit.{exit_code}"] += 1
        item.saved_time = read_clock() if exit_code == 0 else math.inf
        item.is_refused = exit_code > 0 and exit_code != EXIT_CODES["unknown_outcome"]
        self.record_export(item)
        self._delete_old_imports(tenant)

    def record_export(self, item: Import) -> None:
        exit_code = check_export(random.choice(self._clients[item.tenant]), item)
        self.counts[f"{item.noun}.export.exit.{exit_code}"] += 1

    def _delete_old_imports(self, tenant: str) -> None:
        for noun in ("volume", "cache") if tenant == "large" else ("volume",):
            items = [item for item in self.imports if (item.tenant, item.noun) == (tenant, noun)]
            for item in items[:-RETAINED_COUNT]:
                if item.deletion_time == math.inf:
                    item.deletion_time = read_clock()
                    random.choice(self._clients[tenant]).run(noun, "delete", item.name, check=False)

    def check_quotas(self) -> None:
        result = self._cluster.run("tenant", "list", "--json", check=False)
        for tenant in json.loads(result.stdout) if result.returncode == 0 else []:
            quota = QUOTAS.get(tenant["name"], 0)
            assert tenant["reserved_bytes"] <= quota, f"over_quota: {tenant}"
            self.counts[f"evictions.{tenant['name']}"] = tenant["eviction_count"]
