"""Jobs read sealed data while the node caches are killed, paused, full and corrupt."""

import collections
import contextlib
import hashlib
import json
import random
import re
import time
from pathlib import Path

import pytest

from harness.front_ends import mount_volume
from harness.waiting import repeat_in_background
from test_node_cache import reclaim_freeable_pages

MARKER = b"cached-file-data"
FILE_SIZES = [100, 5000, 70_000] * 40 + [3 << 20] * 8
READ_SCRIPT = "cd $0; ls | shuf | xargs -n 16 -P 4 sha256sum"

pytestmark = [pytest.mark.long_fault, pytest.mark.timeout(0)]  # The duration is an option.


def corrupt_cached_pages(pid):
    """Change a byte of some copies of file data in the daemon's private memory. Return how many."""
    maps_text = Path(f"/proc/{pid}/maps").read_text()
    mappings = re.findall(r"(?m)^(\w+)-(\w+) rw-p \S+ 00:00 0 ", maps_text)
    changed_count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in mappings):
            for offset in range(start, min(end, start + (128 << 20)), 1 << 18):
                with contextlib.suppress(OSError):  # The daemon has unmapped the range.
                    memory.seek(offset)
                    if (index := memory.read(8192).find(MARKER)) >= 0:
                        memory.seek(offset + index)
                        changed_count += memory.write(b"X")
    return changed_count


@pytest.mark.parametrize("cache_size", ["8MiB", "256MiB"], ids=["full", "large"])
def test_faults_of_node_caches_cost_only_time(start_cluster, is_full_size, request, cache_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(7, "512MiB", f"--node-cache-size={cache_size}", uses_namespaces=True)
    expected_lines = []
    with mount_volume(cluster, cluster.create_volume("tree"), "--async") as writer:
        for index, size in enumerate(FILE_SIZES):
            data = b"".join(MARKER + random.randbytes(1008) for _ in range(size // 1024 + 1))[:size]
            (writer.path / str(index)).write_bytes(data)
            expected_lines.append(f"{hashlib.sha256(data).hexdigest()}  {index}")
    cluster.run("volume", "seal", "tree")
    cluster.run("volume", "clone", "tree", "clone")
    # A node with a replica has no cache of it, and its buffers are not part of this test.
    node_names = sorted(set(cluster.hosts) - set(cluster.get_replica_nodes("tree")))
    counts = collections.Counter()

    def read_files(node_name):
        host, name = cluster.hosts[node_name], random.choice(["tree", "clone"])
        directory = host.make_path("input")
        result = host.run("run", "--volume", f"{name}:{directory}:ro", "--",
                          "sh", "-ec", READ_SCRIPT, directory)
        assert sorted(result.stdout.decode().splitlines()) == sorted(expected_lines)
        counts["jobs"] += 1

    def pause_daemon(node_name):
        with cluster.pause_daemons(node_name):
            time.sleep(random.choice([0.3, 0.7, 3, 12]))

    def corrupt_cache(node_name):
        counts["corrupt_pages"] += corrupt_cached_pages(cluster.get_daemon(node_name).pid)

    def reclaim_cache(node_name):
        with cluster.pause_daemons(node_name):  # Its mappings must not change meanwhile.
            reclaim_freeable_pages(cluster.get_daemon(node_name).pid)

    faults = [cluster.kill_daemons, pause_daemon, reclaim_cache, *[corrupt_cache] * 3]
    deadline = time.monotonic() + request.config.getoption("--history-seconds")
    with contextlib.ExitStack() as exit_stack:
        for name in node_names:
            exit_stack.enter_context(repeat_in_background(lambda name=name: read_files(name), 0.3))
        while time.monotonic() < deadline:
            for fault in random.sample(faults, len(faults)):
                time.sleep(random.uniform(0.2, 1.5))
                fault(random.choice(node_names))
                counts[fault.__name__] += 1

    print(json.dumps(counts, indent=2))
    assert counts["corrupt_pages"] > 0 and counts["jobs"] > len(node_names)
