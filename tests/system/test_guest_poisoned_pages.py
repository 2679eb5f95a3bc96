"""Uncorrectable memory errors in a segment, injected with MADV_HWPOISON."""

import errno
import os
import random
import signal
import struct

import pytest

from harness.guest import requires_guest
from harness.processes import is_alive, wait_for_exit
from harness.segments import PAGE_SIZE, find_segment_path, map_segment
from harness.stored_data import MIB, assert_replicas_agree
from harness.waiting import wait_until

pytestmark = requires_guest

MADV_HWPOISON = 100
CONTENT = random.Random(1).randbytes(64 * PAGE_SIZE)  # Its index is one leaf.
# From src/segment/layout.h.
SLOTS_OFFSET = PAGE_SIZE + (256 + 16) * 1024
FIRST_PAGE_OFFSET = 2 * MIB


@pytest.fixture
def cluster(start_cluster):
    """Three nodes, each with the root's replica in slot 0 and that of "v" in slot 1."""
    cluster = start_cluster(3, "64MiB")
    cluster.write_volume(cluster.create_volume("v", kind="block", size="1MiB"), CONTENT)
    assert_replicas_agree(cluster, ["v"])
    return cluster


def find_bytes(anchor, data):
    with map_segment(anchor) as segment:
        offset = segment.find(data, FIRST_PAGE_OFFSET, 4 * MIB)
    assert offset >= 0
    return offset


def find_data_page(anchor, page_number=7):
    return find_bytes(anchor, CONTENT[page_number * PAGE_SIZE:][:PAGE_SIZE])


def find_index_page(anchor):
    index_entry = struct.pack("<QII", 0, 7, find_data_page(anchor) // PAGE_SIZE)
    return find_bytes(anchor, index_entry) // PAGE_SIZE * PAGE_SIZE


def find_replica_header(anchor):
    with map_segment(anchor) as segment:
        return struct.unpack_from("<I", segment, SLOTS_OFFSET + 16)[0] * PAGE_SIZE


def poison_page(cluster, node_name, offset):
    anchor = cluster.anchors[node_name]
    with cluster.pause_daemons(node_name):
        if (pid := os.fork()) == 0:  # The kernel kills the process that injects the error.
            try:
                signal.signal(signal.SIGBUS, signal.SIG_DFL)
                map_segment(anchor).madvise(MADV_HWPOISON, offset, PAGE_SIZE)
            finally:
                os._exit(0)
        os.waitpid(pid, 0)
        with find_segment_path(anchor).open("rb") as file, pytest.raises(OSError) as failure:
            os.pread(file.fileno(), 1, offset)
        assert failure.value.errno == errno.EIO


def assert_volume_works(cluster):
    assert cluster.read_volume("v", len(CONTENT)) == CONTENT
    cluster.write_volume("v", CONTENT, offset=len(CONTENT))
    assert cluster.read_volume("v", 2 * len(CONTENT)) == 2 * CONTENT
    assert_replicas_agree(cluster, ["v"])


def test_poisoned_data_pages_are_repaired_in_place(cluster):
    offsets = {
        name: find_data_page(anchor, page_number)
        for page_number, (name, anchor) in enumerate(cluster.anchors.items())
    }
    for name, offset in offsets.items():  # So a read meets one, whichever replica serves it.
        poison_page(cluster, name, offset)

    assert cluster.read_volume("v", len(CONTENT)) == CONTENT
    for page_number, (name, offset) in enumerate(offsets.items()):
        def is_repaired():
            with find_segment_path(cluster.anchors[name]).open("rb") as file:
                try:
                    page = os.pread(file.fileno(), PAGE_SIZE, offset)
                except OSError:
                    return False
            return page == CONTENT[page_number * PAGE_SIZE:][:PAGE_SIZE]

        wait_until(is_repaired, f"{name} had repaired its page")
    assert_volume_works(cluster)


@pytest.mark.parametrize("find_page", [find_index_page, find_replica_header])
def test_poisoned_metadata_drops_only_its_replica(cluster, find_page):
    cluster.create_volume("other", kind="block", size="1MiB")
    cluster.write_volume("other", b"kept")
    node_name = cluster.get_leader("v")
    anchor = cluster.anchors[node_name]
    offset = find_page(anchor)
    poison_page(cluster, node_name, offset)
    log_path = cluster.directory / f"{node_name}.log"

    cluster.write_volume("v", CONTENT)
    wait_until(lambda: "corrupt metadata" in log_path.read_text(), "the replica was dropped")
    wait_until(
        lambda: "copy pass" in log_path.read_text().split("corrupt metadata")[-1], "it was rebuilt"
    )
    cluster.wait_until_settled()

    assert is_alive(anchor) and log_path.read_text().count("has a memory error") == 1
    assert_volume_works(cluster)
    assert cluster.read_volume("other", 4) == b"kept"
    assert_replicas_agree(cluster, ["other"])


def test_poisoned_segment_header_ends_the_node(cluster):
    """A header of zeros would be formatted again, and the empty node would vote as the old one."""
    node_name = cluster.get_leader("v")
    poison_page(cluster, node_name, 0)

    wait_for_exit([cluster.anchors[node_name]])
    assert cluster.read_volume("v", len(CONTENT)) == CONTENT
    cluster.start_node(node_name)
    cluster.wait_until_settled()
    assert_volume_works(cluster)
