"""A job requests its volumes together, and publishes them together, without changing the order."""

import json
import re
import signal
import subprocess
import time

import pytest

from harness.programs import EXIT_CODES
from harness.waiting import wait_until

VOLUME_BYTES = 8 << 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


class Job:
    """Prints the file `old` of its cache, changes its directories, and exits when stdin closes."""

    def __init__(self, cluster, output_name="artifact", *options):
        cache, output = cluster.make_path("cache"), cluster.make_path("output")
        self.result_path = cluster.make_path("result.json")
        script = "cat $0/old; echo old > $0/old; echo text > $1/file; echo started; cat"
        self.process, self.log_path = cluster.spawn(
            "run", "--result-file", self.result_path, "--size", VOLUME_BYTES, *options,
            "--cache", f"deps:{cache}", "--output", f"{output_name}:{output}",
            "--", "sh", "-c", script, cache, output, stdin=subprocess.PIPE,
        )

    def wait_for_start(self):
        wait_until(lambda: "started" in self.log_path.read_text(), "the command started")
        return self

    def finish(self):
        """Return the exit code, and `published` of the output and of all caches."""
        self.process.stdin.close()
        exit_code = self.process.wait(60)
        result = json.loads(self.result_path.read_text())
        return exit_code, *(entry["published"] for entry in result["outputs"] + result["caches"])


def get_follower_names(cluster):
    return [node["name"] for node in cluster.list_nodes() if not node["root_leader"]]


def count_reserved_bytes(cluster):
    return cluster.run_json("status")["reserved_bytes"]


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


@pytest.mark.timed
def test_all_volumes_are_requested_before_the_first_one_exists(cluster):
    initial_byte_count = count_reserved_bytes(cluster)
    with cluster.pause_daemons(get_follower_names(cluster)[-1]):  # Each creation waits for it.
        job = Job(cluster, "artifact", "--cache", f"other:{cluster.make_path('other')}")
        wait_until(
            lambda: count_reserved_bytes(cluster) >= initial_byte_count + 9 * VOLUME_BYTES,
            "the root had placed three volumes")
    assert job.finish() == (0, True, False, True)


@pytest.mark.timed
def test_no_job_of_a_burst_starts_cold_while_a_slow_root_answers(cluster):
    assert Job(cluster, "first").finish() == (0, True, True)
    client = cluster.use_default_cache_timeout()
    with cluster.pause_daemons(get_follower_names(cluster)[-1]):  # Each creation waits for it.
        jobs = []
        for _ in range(8):
            directory = cluster.make_path("cache")
            jobs.append(client.spawn("run", "--cache", f"deps:{directory}:no-save", "--",
                                     "cat", directory / "old"))
        time.sleep(3.5)
    assert [process.wait(60) for process, _ in jobs] == [0] * len(jobs)
    assert any("key=deps has delayed this job by" in path.read_text() for _, path in jobs)


@pytest.mark.timed
def test_timeout_of_the_user_also_ends_while_the_root_answers(cluster):
    with cluster.pause_daemons(get_follower_names(cluster)[-1]):
        result = cluster.run("run", "--cache", f"deps:{cluster.make_path('cache')}:size=8MiB",
                             "--cache-timeout", "1s", "--", "true")
    assert b"the cluster has provided no clone within 1s" in result.stderr


@pytest.mark.timed
def test_warning_of_a_second_cache_names_no_time_that_has_not_passed(cluster):
    client = cluster.use_default_cache_timeout()
    caches = [word for key in ("first", "second")
              for word in ("--cache", f"{key}:{cluster.make_path(key)}:size=8MiB")]
    with cluster.pause_daemons(*get_follower_names(cluster)):
        result = client.run("run", *caches, "--", "true")
    assert b"another cache of this job has timed out" in result.stderr
    assert b"within 10s" not in result.stderr


@pytest.mark.parametrize("options", [(), ("--rm",)])
def test_cache_leaves_the_last_space_to_the_other_volumes(cluster, options):
    """The named volumes are requested after the clone."""
    cluster.run("tenant", "create", "team", "--quota", "28MiB")
    volumes = [word for name in "ab" for word in ("--volume", f"{name}:{cluster.make_path(name)}")]
    job = Job(cluster.use_tenant("team"), "artifact", *options, *volumes)
    assert job.finish() == (0, True, False)
    assert "key=deps is an empty local directory" in job.log_path.read_text()


def test_job_reads_its_input_only_after_the_root_has_chosen_the_volume_to_replace(cluster):
    assert Job(cluster).finish()[:2] == (0, True)
    follower_name = max(set(get_follower_names(cluster)) - {cluster.get_leader("artifact")})
    with cluster.pause_daemons(follower_name):  # Each creation waits for it.
        process, log_path = cluster.spawn(
            "run", "--output", f"artifact:{cluster.make_path('out')}:replace,size=8MiB",
            "--volume", f"artifact:{cluster.make_path('in')}:ro", "--", "true")
        time.sleep(1)
    assert process.wait(60) == 0, log_path.read_text()

    def list_actions():  # Each line starts with its time.
        logs = "".join(path.read_text() for path in cluster.directory.glob("node-*.log"))
        return re.findall(r"action=(\w+) result=ok", "\n".join(sorted(logs.splitlines())))

    wait_until(lambda: list_actions().count("publish_output") == 2, "the log was complete")
    actions = list_actions()
    assert actions[:actions.index("attach_reader")].count("create_output") == 2


def test_output_that_exists_leaves_no_clone(cluster):
    cluster.create_volume("artifact")
    assert Job(cluster).finish()[:2] == (EXIT_CODES["already_exists"], False)
    assert list_volume_names(cluster) == ["artifact"]


@pytest.mark.parametrize("cause", ["already_exists", "not_found"])
def test_refused_job_evicts_no_key_and_creates_no_volume(cluster, cause):
    cluster.run("tenant", "create", "team", "--quota", "20MiB")
    tenant, directory = cluster.use_tenant("team"), cluster.make_path("cache")
    tenant.run("run", "--cache", f"other:{directory}:size=8MiB", "--",
               "sh", "-c", "head -c 6M /dev/urandom > $0/file", directory)
    tenant.run("volume", "create", "existing", "--size", "1MiB")
    expected_names = list_volume_names(tenant)
    options = ("--size", "1MiB", "--cache", f"deps:{directory}:size=16MiB")
    first_mount = {"already_exists": ("--output", f"existing:{cluster.make_path('out')}"),
                   "not_found": ("--volume", f"absent:{cluster.make_path('in')}:ro")}[cause]

    result = tenant.run("run", *first_mount, "--volume", f"work:{cluster.make_path('work')}",
                        *options, "--", "true", check=False)

    assert result.returncode == EXIT_CODES[cause]
    assert list_volume_names(tenant) == expected_names
    result = tenant.run("run", "--output", f"a:{cluster.make_path('out')}", *options, "--", "true")
    assert (result.stderr, tenant.run_json("cache", "list")) == (b"", [])


def test_volume_evicts_no_key_for_the_space_of_a_later_clone(cluster):
    cluster.run("tenant", "create", "team", "--quota", "20MiB")
    tenant, directory = cluster.use_tenant("team"), cluster.make_path("cache")
    tenant.run("run", "--cache", f"other:{directory}:size=8MiB", "--",
               "sh", "-c", "head -c 4M /dev/urandom > $0/file", directory)

    # The clone is requested first, because --rm needs a check of the feature level.
    result = tenant.run("run", "--rm", "--volume", f"work:{cluster.make_path('work')}:size=12MiB",
                        "--cache", f"deps,other:{directory}:size=12MiB,no-save", "--", "true")

    assert b"key=deps is an empty local directory" in result.stderr
    assert [entry["key"] for entry in tenant.run_json("cache", "list")] == ["other"]


def test_output_that_has_lost_its_name_publishes_no_cache(cluster):
    job = Job(cluster).wait_for_start()
    cluster.create_volume("artifact")
    assert job.finish() == (EXIT_CODES["already_exists"], False, False)
    assert cluster.run_json("cache", "list") == []
    assert list_volume_names(cluster) == ["artifact"]


@pytest.mark.timed
@pytest.mark.long_fault
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_cancellation_during_a_slow_publication_stops_only_the_cache(cluster, is_cancelled):
    job = Job(cluster).wait_for_start()
    initial_byte_count = count_reserved_bytes(cluster)
    with cluster.pause_daemons(get_follower_names(cluster)[-1]):
        # The publication of the output waits for this creation of its name, which is then aborted.
        creation, _ = cluster.spawn("volume", "create", "artifact", "--size", VOLUME_BYTES)
        wait_until(lambda: count_reserved_bytes(cluster) > initial_byte_count, "it was placed")
        job.process.stdin.close()
        wait_until(lambda: all(volume["sealed"] for volume in cluster.run_json("volume", "list")),
                   "the job had sealed its volumes")
        time.sleep(0.7)
        if is_cancelled:
            job.process.send_signal(signal.SIGTERM)
        assert job.finish() == (0, True, not is_cancelled)
        creation.wait(60)
    assert len(cluster.run_json("cache", "list")) == (not is_cancelled)
