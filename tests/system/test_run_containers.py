"""The end of a container kills its processes, which may be writing the job's output."""

import contextlib
import shlex
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from harness.files import get_kernel_version, requires_root
from harness.front_ends import FrontEnd, is_mounted, run_front_end
from harness.known_issues import mark_known_issue
from harness.processes import pause_processes
from harness.waiting import wait_until
from test_mount_steps import mount_private_directory, with_and_without_staging
from test_run_completion import STRICT_KINDS, Job, start_jobs
from test_run_descendants import UNTIL_READY

pytestmark = requires_root

HAS_EXIT_INFO = get_kernel_version() >= (6, 15)
requires_exit_info = pytest.mark.skipif(not HAS_EXIT_INFO, reason="needs Linux 6.15")
OPEN_WRITER = "(exec > $0/a; echo first; touch ready; exec sleep 600)"
SLEEPING_WRITER = "(echo first > $0/a; touch ready; sleep 600; echo second > $0/b)"
UNSEEN_WRITER = "cat fifo; mkdir $0/a; touch ready; sleep 600; true"
# A staged directory learns of a writer only after its change.
UNTIL_NOTICED = f"{UNTIL_READY}; sleep 2"
BWRAP = "bwrap --unshare-pid --die-with-parent --dev-bind / /"
# A shell that has started the tests in the background has left these signals ignored.
PYTHON_RUNTIME = (f"env --default-signal=INT,QUIT unshare --pid --fork {sys.executable} -c "
                  "'import subprocess, sys; subprocess.run(sys.argv[1:])'")
MESSAGE = "got SIGKILL when its container ended"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "3GiB")


def format_container(script, runtime="unshare --pid --fork"):
    return f'{runtime} sh -c {shlex.quote(script)} "$0"'


def test_writer_that_ends_with_its_container_prevents_the_seal(cluster):
    script = format_container(f"{OPEN_WRITER} & {UNTIL_NOTICED}")
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS if HAS_EXIT_INFO else ("seal",)):
        job.assert_incomplete(MESSAGE)


@requires_exit_info
def test_sleeping_writer_that_ends_with_its_container_prevents_the_seal(cluster):
    script = format_container(f"{SLEEPING_WRITER} & {UNTIL_NOTICED}")
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_incomplete(MESSAGE)


@requires_exit_info
def test_writer_that_has_entered_its_container_and_ends_with_it_prevents_the_seal(cluster):
    step = shlex.quote(f"{SLEEPING_WRITER} & {UNTIL_NOTICED}")
    script = f"""unshare --pid --fork --kill-child sleep 600 &
        until init_id=$(pgrep --parent $! --exact sleep); do sleep 0.02; done
        nsenter --pid --target $init_id sh -c {step} $0; kill -KILL $init_id; wait"""
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_incomplete(MESSAGE)


@requires_exit_info
@pytest.mark.parametrize("ending", ["exit 3", "exit 0"])
def test_orphan_of_a_container_that_outlives_the_command_must_succeed(cluster, ending):
    writer = shlex.quote(f"(echo first > $0/a; touch ready; sleep 2; {ending}) & {UNTIL_READY}")
    script = f'bwrap --unshare-pid --dev-bind / / sh -c {writer} "$0"'
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        if ending == "exit 0":
            job.assert_complete(b"first\n")
        else:
            job.assert_incomplete("ended with exit_code=3 in a container")


@requires_exit_info
@pytest.mark.parametrize("runtime", [
    pytest.param(BWRAP, id="bwrap"),
    pytest.param(PYTHON_RUNTIME, id="python"),
    pytest.param("unshare --pid --fork", id="shell", marks=mark_known_issue(
        "an orphan in a container looks like a child of the shell that is its first process",
        failure="assert (0, True) ==")),
])
def test_early_orphan_that_fails_before_its_container_ends_prevents_the_seal(cluster, runtime):
    orphan = "(until test -e adopted; do sleep 0.1; done; echo first > $0/a; touch ready; exit 3)"
    script = f"({orphan} &); touch adopted; {UNTIL_NOTICED}"
    container = format_container(script, runtime)
    Job(cluster, "seal", container).assert_incomplete("ended with exit_code=3 in a container")


@requires_exit_info
@mark_known_issue("a background bwrap below another reaper looks like a container with a shell",
                  failure="assert (0, True) ==")
def test_orphan_that_fails_in_bwrap_below_another_reaper_prevents_the_seal(cluster):
    orphan = "(until test -e adopted; do sleep 0.1; done; echo first > $0/a; touch ready; exit 3)"
    inner = format_container(f"{orphan} &", "bwrap --dev-bind / / --proc /proc --unshare-pid")
    script = f"{inner} & wait; touch adopted; {UNTIL_NOTICED}"
    container = format_container(script, "unshare --pid --fork --mount-proc")
    Job(cluster, "seal", container).assert_incomplete("ended with exit_code=3 in a container")


def test_first_process_may_handle_the_failure_of_a_caller_of_system(cluster):
    child = "import os, sys; os.system(f'echo first > {sys.argv[1]}/a; sleep 1'); sys.exit(1)"
    script = f"{PYTHON_RUNTIME} {sys.executable} -c {shlex.quote(child)} $0; sleep 1"
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_complete(b"first\n")


@pytest.mark.parametrize("runtime, prefix", [
    pytest.param(
        """unshare --pid --fork sh -c 'sleep 0; exec bwrap --dev-bind / / "$@"' sh""", "",
        id="bwrap-as-first-process"),
    pytest.param(PYTHON_RUNTIME, "trap '' INT QUIT;", id="ignored-signals", marks=[
        requires_exit_info,
        mark_known_issue("a child that ignores SIGINT and SIGQUIT looks like an orphan",
                         failure="where nothing waited for it")]),
])
def test_first_process_may_handle_the_failure_of_its_child(cluster, runtime, prefix):
    container = format_container(f"{prefix} echo first > $0/a; sleep 1; exit 3", runtime)
    Job(cluster, "seal", f"{container}; sleep 1").assert_complete(b"first\n")


UNTIL_ADOPTED = "until test -e adopted; do sleep 0.02; done"


@pytest.mark.parametrize("script, ending", [
    pytest.param(f"echo first > $0/a; sleep 1; touch ready; {UNTIL_ADOPTED}", "cat fifo; sleep 1",
                 id="change-before-the-signal", marks=requires_exit_info),
    pytest.param(f"touch ready; {UNTIL_ADOPTED}; echo first > $0/a; sleep 1", "cat fifo; sleep 1",
                 id="change-after-the-signal", marks=requires_exit_info),
    pytest.param("touch ready; while test -e /proc/$1; do sleep 0.1; done; sleep 1", "cat fifo &",
                 id="failure-after-the-command"),
])
def test_failure_in_bwrap_counts_after_a_signal_has_ended_its_outer_process(
    cluster, script, ending
):
    container = format_container(f"{script}; exec 3> fifo; exit 3",
                                 "bwrap --unshare-pid --dev-bind / /")
    command = f"mkfifo fifo; {container} $$ & {UNTIL_READY}; kill $!; wait; touch adopted; {ending}"
    Job(cluster, "seal", command).assert_incomplete("exit_code=3")


def test_command_may_handle_the_failure_of_its_container(cluster):
    container = format_container("echo first > $0/a; sleep 1; exit 3", BWRAP)
    for job in start_jobs(cluster, f"{container}; sleep 1", kinds=STRICT_KINDS):
        job.assert_complete(b"first\n")


@requires_exit_info
def test_orphan_that_fails_before_its_container_ends_prevents_the_seal(cluster):
    orphan = """(echo first > $0/a; touch ready; until test -e adopted; do sleep 0.1; done
        touch ended; exit 3)"""
    script = f"({orphan} & {UNTIL_NOTICED}); touch adopted\n"
    script += "until test -e ended; do sleep 0.1; done; sleep 1"
    for job in start_jobs(cluster, format_container(script), kinds=STRICT_KINDS):
        job.assert_incomplete("ended with exit_code=3 in a container")


@pytest.mark.parametrize("script", [
    f"{OPEN_WRITER} & {UNTIL_READY}; kill -KILL $!; wait; sleep 2",
    f"{OPEN_WRITER} & {UNTIL_NOTICED}; kill $!",
    "sleep 600 & (echo first > $0/a)",
    "(echo first > $0/a; sleep 1; exit 1) || true",
], ids=["killed-by-the-command", "terminated-by-the-command", "no-writer", "handled-failure"])
def test_container_may_end_other_processes(cluster, script):
    for job in start_jobs(cluster, format_container(script), kinds=STRICT_KINDS):
        job.assert_complete(b"first\n")


def test_command_under_an_init_may_end_with_the_kill_of_its_writer(cluster):
    container = format_container(f"{OPEN_WRITER} & {UNTIL_NOTICED}; kill -KILL $!; wait", BWRAP)
    for job in start_jobs(cluster, container, kinds=STRICT_KINDS):
        job.assert_complete(b"first\n")


def has_exit_start_event(process):
    """The helper thread that has mapped it must have ended."""
    threads = Path(f"/proc/{process.pid}/task")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "perf_event" in Path(f"/proc/{process.pid}/maps").read_text() and all(
            (thread / "comm").read_text() != "ramvol-inspect\n" for thread in threads.iterdir())


@requires_exit_info
@pytest.mark.skipif("staged" not in STRICT_KINDS, reason="needs staging")
@pytest.mark.parametrize("ending", ["kill -KILL $!; wait", "true"], ids=["kill", "exit"])
def test_paused_job_tells_a_kill_from_the_end_of_the_container(cluster, ending):
    container = format_container(f"{OPEN_WRITER} & cat; {ending}")
    job = Job(cluster, "staged", f"echo $$; {container}")
    wait_until((job.local_directory / "ready").exists, "the writer had written")
    wait_until(lambda: has_exit_start_event(job.process), "the job watched the container")
    with pause_processes([job.process]):
        job.finish_command()
    if ending == "true":
        job.assert_incomplete(MESSAGE)
    else:
        job.assert_complete(b"first\n")


@requires_exit_info
@pytest.mark.skipif("staged" not in STRICT_KINDS, reason="needs staging")
@pytest.mark.parametrize("script, expected_message", [
    (format_container(f"({UNSEEN_WRITER}) & {UNTIL_READY}; cat"),
     f"may have changed it, and {MESSAGE}"),
    (f"{format_container(UNSEEN_WRITER, BWRAP)} & cat", "exit_code=137"),
], ids=["background-script", "background-container"])
def test_script_whose_writer_was_unseen_and_that_ends_with_its_container_counts(
    cluster, script, expected_message
):
    job = Job(cluster, "staged", f"mkfifo fifo; echo $$; {script}")
    job.wait_for_message("\n")
    with pause_processes([job.process]):
        (job.local_directory / "fifo").write_text("")
        wait_until((job.local_directory / "ready").exists, "the writer had been reaped")
    wait_until(lambda: has_exit_start_event(job.process), "the job watched the container")
    job.finish_command()
    job.assert_incomplete(expected_message)


@requires_exit_info
@pytest.mark.skipif("staged" not in STRICT_KINDS, reason="needs staging")
@pytest.mark.parametrize("service", [
    "{loop}",
    pytest.param("({loop}) & until test -e done; do sleep 0.1; done", marks=mark_known_issue(
        "any script that ends with its container may be an unseen writer",
        failure="may have changed it")),
], ids=["stopped-container", "background-loop"])
def test_idle_script_in_a_container_does_not_fail_a_job_with_an_unseen_writer(cluster, service):
    loop = "while :; do sleep 0.1; touch ready; done"
    script = f"""mkfifo fifo; echo $$; {format_container(service.format(loop=loop), BWRAP)} &
        cat fifo; (echo first > $0/a); touch written; cat; touch done; sleep 1; kill $!; wait"""
    job = Job(cluster, "staged", script)
    wait_until((job.local_directory / "ready").exists, "the loop had reaped a child")
    with pause_processes([job.process]):
        (job.local_directory / "fifo").write_text("")
        wait_until((job.local_directory / "written").exists, "the writer had been reaped")
    wait_until(lambda: has_exit_start_event(job.process), "the job watched the container")
    job.finish_command()
    job.assert_complete(b"first\n")


@pytest.mark.parametrize("wrapper", [
    "bwrap --die-with-parent --dev-bind / /",
    f"{BWRAP} --as-pid-1",
    pytest.param("setpriv --pdeathsig KILL", marks=mark_known_issue(
        "a parent-death signal looks like the command's own", failure="assert (0, True) ==")),
], ids=["bwrap", "first-process", "setpriv"])
def test_writer_that_the_exit_of_the_command_kills_prevents_the_seal(cluster, wrapper):
    script = f"{format_container(OPEN_WRITER[1:-1], wrapper)} & {UNTIL_NOTICED}"
    jobs = start_jobs(cluster, script, kinds=STRICT_KINDS)
    for job in jobs:
        job.process.wait(60)  # After an expected failure, a running job would leave its mount.
    for job in jobs:
        job.assert_incomplete("exit_code=137")


# The writers run until all have made their change, and then exit successfully.
MANY_WRITERS = """until test $(ls $0 | wc -l) = 130; do sleep 0.1; done |
    (exec 3<&0; for i in $(seq 130); do (: > $0/$i; cat <&3) & done; wait)"""


def limit_descriptors(process_id):
    psutil.Process(process_id).rlimit(psutil.RLIMIT_NOFILE, (160, 160))


def test_publish_is_refused_once_after_a_writer_beyond_the_descriptor_limit(cluster):
    directory = cluster.make_path("private")
    process, log_path = cluster.spawn("mount", "--output", "artifact", directory, "--size", "8MiB")
    with run_front_end(FrontEnd(directory, process, log_path), is_mounted):
        assert not list(directory.iterdir())  # The mount has started once it answers.
        limit_descriptors(process.pid)
        subprocess.run(["sh", "-c", MANY_WRITERS, directory], check=True)
        result = cluster.run("unmount", directory, "--publish", check=False)
        assert result.returncode == 1 and b"RLIMIT_NOFILE" in result.stderr
        cluster.run("unmount", directory, "--publish")


def test_writer_beyond_the_descriptor_limit_prevents_the_seal(cluster):
    job = Job(cluster, "seal", f"echo $$; cat; {format_container(MANY_WRITERS)}")
    job.wait_for_message("\n")
    limit_descriptors(job.process.pid)
    job.finish_command()
    job.assert_incomplete("raise the hard limit of RLIMIT_NOFILE")


@requires_exit_info
@with_and_without_staging
@pytest.mark.parametrize("script", [
    format_container(f"{SLEEPING_WRITER} & {UNTIL_NOTICED}"),
    format_container(OPEN_WRITER[1:-1]) + f" & {UNTIL_NOTICED}; pkill -KILL --parent $!; wait",
], ids=["background-process", "first-process"])
def test_publish_is_refused_once_after_the_end_of_a_container(cluster, size, script, tmp_path):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        subprocess.run(["sh", "-c", script, directory], cwd=tmp_path, check=True)
        result = cluster.run("unmount", directory, "--publish", check=False)
        assert result.returncode == 1 and b"SIGKILL has ended" in result.stderr
        cluster.run("unmount", directory, "--publish")


@with_and_without_staging
def test_step_may_end_with_the_kill_of_a_runtime_that_has_made_a_mount_point(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        subprocess.run(["bwrap", "--unshare-pid", "--die-with-parent", "--dev-bind", "/", "/",
                        "--ro-bind", "/usr", directory / "usr", "sh", "-c", "sleep 600 & sleep 1"],
                       check=True)
        cluster.run("unmount", directory, "--publish")


@pytest.mark.skipif("staged" not in STRICT_KINDS, reason="needs staging")
@mark_known_issue("a staged output cannot identify a writer that has already been reaped",
                  failure="assert (0, True) ==")
def test_writer_that_ends_with_its_container_unseen_prevents_the_publication(cluster):
    container = format_container(f"{OPEN_WRITER} & {UNTIL_READY}")
    job = Job(cluster, "staged", f"echo $$; cat; {container}")
    wait_until(job.log_path.read_text, "the command had started")
    with pause_processes([job.process]):
        job.finish_command()
    job.assert_incomplete(MESSAGE)
