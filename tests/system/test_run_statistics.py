"""The statistics of each mount in the result file, and the warning of a stall."""

import contextlib
import json
import mmap
import subprocess
import time

import pytest

from harness.files import MIB
from harness.volume_loss import has_volume
from harness.waiting import wait_until

ARRAY_NAMES = {"--volume": "volumes", "--cache": "caches", "--output": "outputs"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def list_stall_warnings(text):
    return [line for line in text.splitlines() if line.startswith("warning:") and "stalled" in line]


@contextlib.contextmanager
def pause_leader(cluster, start_request):
    """Pause the only volume's leader. No election ends until a second after start_request()."""
    (volume,) = cluster.run_json("volume", "list")
    leader = cluster.get_leader(volume["name"])
    followers = set(cluster.get_replica_nodes(volume["name"])) - {leader}
    with cluster.pause_daemons(leader):
        with cluster.pause_daemons(*followers):
            result = start_request()
            time.sleep(1)
        yield result


def test_each_mount_reports_its_own_bytes(cluster, tmp_path):
    def run_job(script, *options):
        cluster.run("run", "--size", "256MiB", "--result-file", tmp_path / "result", *options,
                    "--", "sh", "-ec", script, cwd=tmp_path)
        result = json.loads((tmp_path / "result").read_text())
        return [result[name][0]["statistics"] for name in ARRAY_NAMES.values()]

    script = "for pair in v:1 c:2 o:3; do head -c ${pair#*:}M /dev/urandom > ${pair%:*}/a; done"
    writes = run_job(script, "--volume", "v:v", "--cache", "c:c", "--output", "o:o")
    reads = run_job("cat v/a c/a > /dev/null", "--volume", "v:v:ro", "--cache", "c:c",
                    "--output", "empty:o")

    assert [statistics["written_bytes"] // MIB for statistics in writes] == [1, 2, 3]
    assert [statistics["read_bytes"] // MIB for statistics in writes] == [0, 0, 0]
    assert [statistics["written_bytes"] // MIB for statistics in reads] == [0, 0, 0]
    assert [statistics["read_bytes"] // MIB for statistics in reads] == [1, 2, 0]
    for statistics in writes:
        assert statistics["mount_seconds"] > 0 and statistics["publish_seconds"] > 0


def test_wait_for_another_writer_is_mount_time_and_no_stall(cluster, tmp_path):
    holder, _ = cluster.spawn("run", "--volume", f"v:{tmp_path}/first:size=8MiB", "--",
                              "sh", "-c", "touch $0/ready; cat", tmp_path, stdin=subprocess.PIPE)
    wait_until((tmp_path / "ready").exists, "the first job has started")
    successor, _ = cluster.spawn("run", "--volume", f"v:{tmp_path}/second", "--wait", "60s",
                                 "--result-file", tmp_path / "result", "--", "true")
    wait_until((tmp_path / "second").exists, "the second job has begun to mount")
    time.sleep(2)
    holder.communicate(timeout=60)
    assert (holder.returncode, successor.wait(60)) == (0, 0)
    statistics = json.loads((tmp_path / "result").read_text())["volumes"][0]["statistics"]
    assert statistics["mount_seconds"] - statistics["stall_seconds"] > 1


@pytest.mark.parametrize("option", ARRAY_NAMES)
def test_paused_leader_is_a_stall_with_one_warning(cluster, tmp_path, option):
    script = "touch $0/ready; read line; echo text > $0/mount/a"
    job, log_path = cluster.spawn(
        "run", option, f"name:{tmp_path}/mount:size=256MiB", "--result-file", tmp_path / "result",
        "--", "sh", "-c", script, tmp_path, stdin=subprocess.PIPE,
    )
    wait_until((tmp_path / "ready").exists, "the job has started")
    with pause_leader(cluster, job.stdin.close):
        assert job.wait(60) == 0
    (mount,) = json.loads((tmp_path / "result").read_text())[ARRAY_NAMES[option]]
    assert mount["statistics"]["stall_seconds"] >= 0.5
    assert list_stall_warnings(log_path.read_text()) == [f"warning: {mount['stall_warning']}"]
    assert "=name has stalled" in mount["stall_warning"]


def test_result_file_has_the_printed_warning_although_stderr_blocks(cluster, tmp_path):
    pipe_size = mmap.PAGESIZE
    script = f"head -c {pipe_size} /dev/zero >&2; touch $0/ready; read line; echo text > $0/mount/a"
    job, _ = cluster.spawn(
        "run", "--output", f"name:{tmp_path}/mount:size=8MiB", "--result-file", tmp_path / "result",
        "--", "sh", "-c", script, tmp_path,
        stdin=subprocess.PIPE, stderr=subprocess.PIPE, pipesize=pipe_size,
    )
    wait_until((tmp_path / "ready").exists, "the job has filled its stderr")
    with pause_leader(cluster, job.stdin.close):
        wait_until(lambda: has_volume(cluster, "name"), "the output was published")
    time.sleep(0.3)  # The warning states times in tenths of a second.
    printed_text = job.stderr.read()[pipe_size:].decode()
    assert job.wait(60) == 0
    (output,) = json.loads((tmp_path / "result").read_text())["outputs"]
    assert list_stall_warnings(printed_text) == [f"warning: {output['stall_warning']}"]


def test_unmount_prints_the_warning_of_a_detached_mount(cluster):
    directory = cluster.make_path("cache")
    cluster.run("mount", "--cache", "main", directory, "--size", "8MiB", "--detach")
    (directory / "a").write_text("text")

    def start_unmount():
        return cluster.spawn("unmount", directory, "--publish", "--json", stdout=subprocess.PIPE)

    try:
        with pause_leader(cluster, start_unmount) as (process, log_path):
            report = json.loads(process.communicate(timeout=60)[0])
    finally:
        cluster.run("unmount", directory, check=False)
    assert report["published"] and report["statistics"]["stall_seconds"] >= 0.5
    assert len(list_stall_warnings(log_path.read_text())) == 1
