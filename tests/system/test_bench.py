"""`ramvol bench`, bench/compare.py and bench/jobs.py on real clusters."""

import json
import os

import pytest

from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, assert_error, run_command


def test_open_loop_reports_checked_load_and_deletes_its_volumes(cluster):
    report = cluster.run_json(
        "bench", "--size", "mix", "--rate", 200, "--read-ratio", 0.5, "--readers", 2,
        "--threads", 2, "--volumes", 5, "--volume-size", "4MiB", "--warm-up", "100ms",
        "--duration", "2s", "--series", "500ms", "--per-volume",
    )

    assert (report["errors"], report["violations"]) == ({}, {})
    for operations in (report["writes"], report["reads"]):
        assert operations["count"] > 0
        assert 0 < operations["p50_us"] <= operations["p99_us"] <= operations["max_us"]
    completed_count = sum(interval["count"] for interval in report["series"])
    assert completed_count + report["unsent_count"] == pytest.approx(400, abs=150)
    assert sum(volume["write_count"] for volume in report["volumes"]) == report["writes"]["count"]
    assert report["longest_stall_ms"] == max(v["longest_stall_ms"] for v in report["volumes"])
    assert report["checked_bytes"] > 5 * 4 * 2**20
    assert report["cpu"]["local_node_count"] == 5
    assert report["cpu"]["us_per_write"] > 0
    assert cluster.run_json("volume", "list") == []


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_sealed_reads_benchmark_reports_the_bytes_of_the_nodes():
    output = run_command(
        REPOSITORY_DIRECTORY / "bench/sealed_reads.py", "--build", BUILD_DIRECTORY, "--nodes", 4,
        "--jobs", 1, "--passes", 2, "--files", 50, "--bytes", 10_000_000,
    ).stdout.decode()

    cold, warm = (dict(word.split("=") for word in line.split()) for line in output.splitlines())
    assert float(cold["all_nodes_sent_volumes"]) >= 1 > float(warm["all_nodes_sent_volumes"])


def test_named_volume_is_overwritten_only_on_request(cluster):
    name = cluster.create_volume("existing", kind="block", size="2MiB")
    data = b"user data" * 200_000
    cluster.write_volume(name, data)
    options = ("--volume", name, "--warm-up", 0, "--duration", "200ms", "--working-set", "1MiB")

    assert_error(cluster.run("bench", *options, check=False), "invalid_argument")
    assert cluster.read_volume(name, len(data)) == data

    report = cluster.run_json("bench", *options, "--overwrite", "--depth", 8, "--size", 512)
    assert report["checked_bytes"] == 2**20
    contents = cluster.read_volume(name, len(data))
    assert contents[: 2**20] != data[: 2**20]
    assert contents[2**20:] == data[2**20:]
    cluster.write_volume(name, data)  # The benchmark has released its attachment.


@pytest.mark.skipif(os.geteuid() != 0, reason="bench/compare.py needs root")
def test_comparison_runs_a_fault(tmp_path):
    result = run_command(
        REPOSITORY_DIRECTORY / "bench" / "compare.py", "--build", BUILD_DIRECTORY, "--quick",
        "--no-peers", "--rows", "R2", "--json", tmp_path / "samples.json",
    )

    rows = [line.split("|")[1] for line in result.stdout.decode().splitlines() if "|" in line]
    assert [row.strip() for row in rows[2:]] == ["R2"]
    results = json.loads((tmp_path / "samples.json").read_text())["results"]
    [fault_sample] = results["kill leader anchor"]["ramvol"]
    assert fault_sample["election_count"] >= 1
    assert fault_sample["error_count"] == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="bench/jobs.py needs root")
@pytest.mark.parametrize("job_name, references", [("read-sealed", ["plain TCP"]), ("cxx", [])])
def test_job_benchmark_times_and_checks_a_small_job(tmp_path, job_name, references):
    result = run_command(
        REPOSITORY_DIRECTORY / "bench" / "jobs.py", "--build", BUILD_DIRECTORY, "--runs", 1,
        "--jobs", job_name, "--files", 100, "--round-trip-us", 0,
        "--systems", "tmpfs,ramvol:async", "--json", tmp_path / "samples.json",
    )

    assert "| ramvol:async " in result.stdout.decode()
    report = json.loads((tmp_path / "samples.json").read_text())
    assert report["failures"] == []
    results = report["results"][job_name]
    assert list(results) == ["tmpfs", "ramvol:async", *references]
    [sample] = results["ramvol:async"]
    step_seconds = [value for name, value in sample.items() if name.endswith("/seconds")]
    assert len(step_seconds) >= 3 and min(step_seconds) > 0
    assert sum(step_seconds) == pytest.approx(sample["total_s"])
