"""Short histories of several processes that write, map and truncate the same pages."""

import json
import time

import pytest

from harness.files import WRITER_MODES
from harness.guest import EMULATION_FACTOR
from harness.history import MOUNT_ENDINGS, ClientSpecification, History
from harness.processes import pause_processes
from harness.waiting import wait_until

RECORDER_OPTIONS = ("--processes", 3, "--rate", 2000)


@pytest.mark.parametrize("space", ["free", "full", "reserved"])
@pytest.mark.parametrize("mode", WRITER_MODES, ids=lambda mode: "".join(mode)[2:] or "default")
def test_no_write_is_lost_beside_mappings(cluster, is_full_size, mode, space):
    """With "reserved" the volume is full too, but nothing may fail the mount."""
    has_full_volume = space != "free"
    cluster.create_volume("files", size="2MiB" if has_full_volume else "64MiB")
    history = History(cluster.make_path("history"))

    def record_client(is_writer, **options):
        options["has_full_volume"] = has_full_volume
        options["reserves_space"] = is_writer and space == "reserved"
        client = ClientSpecification("files", "mount", is_writer, RECORDER_OPTIONS, **options)
        return history.record_client(cluster, client)

    with record_client(is_writer=False):
        for index in range(12 if is_full_size else 1):
            ending = MOUNT_ENDINGS[(WRITER_MODES.index(mode) + index) % len(MOUNT_ENDINGS)]
            with record_client(is_writer=True, mode=mode, ending=ending) as writer:
                time.sleep(2 * EMULATION_FACTOR)
                if has_full_volume:
                    log_path = writer.recorder.log_path
                    wait_until(
                        lambda: "No space" in log_path.read_text(),
                        "the volume was full",
                        timeout=30 * EMULATION_FACTOR,
                    )
            assert writer.holder.process.wait() == 0 or space == "full"
    counts = history.check_promises()["counts"]
    print(json.dumps(counts, indent=2))
    assert counts["deferred_writes.acknowledged_by_call"] > 0


@pytest.mark.parametrize("mode", WRITER_MODES, ids=lambda mode: "".join(mode)[2:] or "default")
def test_writer_and_volume_agree_after_killed_overwrites(cluster, mode):
    """The kernel withdraws a request only if the mount has not read it at the time of the kill."""
    cluster.create_volume("files", size="64MiB")
    history = History(cluster.make_path("history"))
    options = ("--rate", 20_000, "--slot-decay", 0.5)
    reader = ClientSpecification("files", "mount", False, options)
    writer = ClientSpecification("files", "mount", True, (*options, "--kill-writes"), mode=mode)
    with history.record_client(cluster, reader), history.record_client(cluster, writer) as client:
        deadline = time.monotonic() + 4 * EMULATION_FACTOR
        while time.monotonic() < deadline:
            with pause_processes([client.holder.process]):
                time.sleep(0.001)
            time.sleep(0.001)
        log_path = client.recorder.log_path
        wait_until(lambda: "killed the write" in log_path.read_text(), "a write was killed")
    assert client.holder.process.wait() == 0
    history.check_promises()


@pytest.mark.parametrize("checker_options", [
    pytest.param(["--unordered-mappings"], id="writes"),
    pytest.param([], id="writes-and-reads"),
])
def test_earlier_mapping_of_a_reader_sees_every_acknowledged_write(cluster, checker_options):
    cluster.create_volume("files", size="64MiB")
    history = History(cluster.make_path("history"))
    options = ("--processes", 3, "--rate", 20_000, "--slot-decay", 0.5)
    reader = ClientSpecification("files", "mount", False, (*options, "--keep-mapping"))
    writer = ClientSpecification("files", "mount", True, options)
    with history.record_client(cluster, reader), history.record_client(cluster, writer):
        time.sleep(2 * EMULATION_FACTOR)
    history.check_promises(*checker_options)
