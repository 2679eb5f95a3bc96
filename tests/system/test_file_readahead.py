"""The kernel's readahead must not keep a closed file open, or lock pages without a bound."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import pause_processes
from harness.system_calls import close_on_exit

READAHEAD_BYTES = 128 << 10


def test_readahead_keeps_no_space_of_a_closed_temporary_file(cluster):
    with mount_volume(cluster, cluster.create_volume("files", size=2 * MIB)) as writer:
        (writer.path / "first").write_bytes(b"x" * MIB)
    with (
        mount_volume(cluster, "files", "--async") as writer,
        open(writer.path / "second", "wb") as second,
        ThreadPoolExecutor(1) as executor,
    ):
        first = os.open(writer.path / "first", os.O_RDONLY)
        (writer.path / "first").unlink()
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            executor.submit(os.posix_fadvise, first, 0, READAHEAD_BYTES, os.POSIX_FADV_WILLNEED)
            executor.submit(os.close, first)
            allocation = executor.submit(os.posix_fallocate, second.fileno(), 0, MIB)
            wait([allocation], timeout=0.2)
        allocation.result()


@pytest.mark.parametrize("role", ["writer", "sealed", pytest.param("reader", marks=mark_known_issue(
    "nothing limits the pages that readahead locks on the reader of an unsealed volume",
    failure="assert not wait("
))])
def test_readahead_locks_a_bounded_number_of_pages(cluster, role):
    def request_readahead():
        for offset in range(0, 64 * MIB, READAHEAD_BYTES):
            os.posix_fadvise(descriptor, offset, READAHEAD_BYTES, os.POSIX_FADV_WILLNEED)

    with mount_volume(cluster, cluster.create_volume("files")) as writer:
        (writer.path / "file").touch()
        os.truncate(writer.path / "file", 64 * MIB)
    if role == "sealed":
        cluster.run("volume", "seal", "files")
    with (
        mount_volume(cluster, "files", *([] if role == "writer" else ["--read-only"])) as mount,
        close_on_exit(os.open(mount.path / "file", os.O_RDONLY)) as descriptor,
        ThreadPoolExecutor(1) as executor,
        pause_processes([mount.process]),
    ):
        assert not wait([executor.submit(request_readahead)], timeout=1).done
