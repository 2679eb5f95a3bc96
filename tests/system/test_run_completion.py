"""`ramvol run` seals and publishes only output that is complete."""

import contextlib
import json
import shlex
import signal
import subprocess
import sys
import time

import psutil
import pytest

from harness.files import CAN_STAGE, requires_root
from harness.guest import requires_native_speed
from harness.processes import is_alive, kill_processes, pause_processes
from harness.waiting import wait_until

SEALED_KINDS = ("seal", "cache", *(["staged"] if CAN_STAGE else []))
# These wait for every descendant that has not called setsid().
STRICT_KINDS = tuple(kind for kind in SEALED_KINDS if kind != "cache")
SLOW_WRITER = "echo first; sleep 3 && echo second"
COMPLETE_CONTENTS = b"first\nsecond\n"
# Closes its descriptor before the first store.
MAPPING_WRITER = f"""{sys.executable} -c '
import ctypes, os, sys, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 13)
address = libc.mmap(None, 13, 3, 1, descriptor, 0)
os.close(descriptor)
ctypes.memmove(address, b"first\\n", 6)
if os.fork() == 0:
    time.sleep(float(sys.argv[2]))
    ctypes.memmove(address + 6, b"second\\n", 7)
'"""


class Job:
    """Runs `script` with the output directory in $0, and a local directory as working directory."""

    def __init__(self, cluster, kind, script, *options, name="job"):
        self.cluster, self.kind, self.name = cluster, kind, name
        self.local_directory = cluster.make_path(name)
        self.local_directory.mkdir(mode=0o777)
        self.directory = self.local_directory / "output"
        self.source_option = "--cache" if kind == "cache" else "--volume"
        mount_option, size = (
            ("--output", "256MiB") if kind == "staged" else (self.source_option, "4MiB")
        )
        self.process, self.log_path = cluster.spawn(
            "run", "--size", size, mount_option, f"{name}:{self.directory}", *options,
            *(["--seal"] if kind == "seal" else []), "--", "sh", "-c", script, self.directory,
            stdin=subprocess.PIPE, cwd=self.local_directory,
        )

    def wait_for_message(self, text):
        wait_until(lambda: text in self.log_path.read_text(), f"the job had printed {text!r}")

    def finish_command(self):
        """The command must have printed its id, and wait for the end of its input."""
        self.wait_for_message("\n")
        command = psutil.Process(int(self.log_path.read_text().split()[0]))
        self.process.stdin.close()
        wait_until(lambda: not is_alive(command), "the command had exited")

    def is_final(self):
        if self.kind == "cache":
            return self.name in [cache["key"] for cache in self.cluster.run_json("cache", "list")]
        if self.kind == "staged":
            return bool(self.cluster.run_json("volume", "list", self.name))
        return self.cluster.get_volume_info(self.name)["sealed"]

    def assert_complete(self, expected_contents=COMPLETE_CONTENTS):
        assert self.process.wait(60) == 0, self.log_path.read_text()
        assert self.is_final() == (self.kind != "volume"), self.log_path.read_text()
        flag = "no-save" if self.kind == "cache" else "ro"
        mount = (self.source_option, f"{self.name}:{self.directory}:{flag}")
        result = self.cluster.run("run", *mount, "--", "sh", "-c", "cat $0/*", self.directory)
        assert result.stdout == expected_contents, (self.kind, self.log_path.read_text())

    def assert_incomplete(self, expected_message):
        exit_code, log = self.process.wait(60), self.log_path.read_text()
        assert (exit_code, self.is_final()) == (0 if self.kind == "cache" else 1, False), log
        assert expected_message in log


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "3GiB")


def start_jobs(cluster, script, *options, kinds=(*SEALED_KINDS, "volume"), prefix=""):
    return [Job(cluster, kind, script, *options, name=prefix + kind) for kind in kinds]


def detach_script(script):
    return f'setsid --fork --wait sh -c {shlex.quote(script)} "$0"'


def make_server_script(handler):
    return f"""(trap '{handler}' TERM; touch ready; sleep 60 & wait) &
        until test -e ready; do sleep 0.02; done"""


def start_server_jobs(cluster, server_script, command_script=""):
    """The server is detached only for the kinds that require it."""
    return [
        *start_jobs(cluster, command_script + server_script, kinds=("cache", "volume")),
        *start_jobs(cluster, command_script + detach_script(server_script), kinds=STRICT_KINDS),
    ]


@pytest.mark.parametrize("script", [
    pytest.param(f"exec 3> $0/file; ({SLOW_WRITER}) >&3 &", id="descriptor"),
    pytest.param(f"{MAPPING_WRITER} $0/file 3", id="mapping"),
    pytest.param(
        "echo first > $0/a; (for i in $(seq 30); do touch $0/b; sleep 0.1; done; "
        "echo second > $0/b) &", id="short-lived-writers",
    ),
    pytest.param(
        "(timeout 3 sh -c 'while :; do :; done'; printf 'first\\nsecond\\n' > $0/file) &",
        id="computation",
    ),
    pytest.param(
        f"""exec 3> $0/file; unshare --mount --pid --fork \\
        setpriv --reuid 2001 --regid 2001 --clear-groups sh -c '{SLOW_WRITER}' >&3 &""",
        id="namespaces-and-user", marks=requires_root,
    ),
])
def test_job_waits_for_a_descendant_that_writes(cluster, script):
    for job in start_jobs(cluster, script):
        job.assert_complete()


@pytest.mark.parametrize("handler", [
    f"({SLOW_WRITER}) > $0/file; exit 0", "echo first > $0/a; sleep 4; echo second > $0/b; exit 0"
], ids=["slow", "paused"])
def test_job_waits_for_a_server_that_saves_its_state(cluster, handler):
    for job in start_server_jobs(cluster, make_server_script(handler)):
        job.assert_complete()


def test_server_that_fails_while_it_saves_its_state_costs_only_a_seal_or_an_output(cluster):
    handler = f"({SLOW_WRITER}) > $0/file; exit 1"
    for job in start_server_jobs(cluster, make_server_script(handler)):
        if job.kind in STRICT_KINDS:
            job.assert_incomplete("exit_code=1")
        else:
            job.assert_complete()


@pytest.mark.parametrize("server", [
    "sleep 600", "trap '' TERM; sleep 600", "exec < $0/file; cd $0; sleep 600"
], ids=["plain", "ignores-sigterm", "reader"])
def test_idle_server_costs_neither_the_output_nor_the_writer_timeout(cluster, server):
    # `touch` exits before the job can identify it as the writer.
    for job in start_server_jobs(cluster, f"({server}) &", "touch $0/file; echo data > $0/file; "):
        job.assert_complete(b"data\n")
        assert "waiting up to" not in job.log_path.read_text()


@pytest.mark.long_fault
@requires_native_speed
def test_writer_that_outlasts_the_timeout_prevents_seal_and_publication(cluster):
    scripts = {
        "descriptor": "exec 3> $0/file; sleep 600 &",
        "handler": "exec 3> $0/file; (trap 'exit 0' TERM; sleep 600 & wait) &",
        "loop": "while :; do touch $0/file; sleep 0.02; done &",
        "mapping": f"{MAPPING_WRITER} $0/file 600",
        "stopped": "exec 3> $0/file; sh -c 'kill -STOP $$; echo late >&3' &",
        "shutdown": """(trap 'touch $0/file; sleep 600' TERM; touch ready; sleep 600 & wait) &
            until test -e ready; do sleep 0.02; done""",
    }
    jobs = [job for name in scripts for job in start_jobs(cluster, scripts[name], prefix=name)]
    busy_job = Job(cluster, "cache", "echo data > $0/file; sh -c 'kill -STOP $$' &")
    outside_job = Job(cluster, "seal", "echo $$; cat", name="outside")
    outside_job.wait_for_message("\n")
    with contextlib.suppress(OSError), open(outside_job.directory / "file", "wb"):
        outside_job.finish_command()
        outside_job.process.wait(60)
    outside_job.assert_incomplete("outside the job")
    for job in jobs:
        job.assert_incomplete("still being written")
    busy_job.assert_complete(b"data\n")


@pytest.mark.parametrize("end", ["kill -KILL $$", "exit 1"])
def test_writer_that_fails_after_the_command_prevents_seal_and_publication(cluster, end):
    script = f"exec 3> $0/file; sh -c 'trap \"\" TERM; echo first; sleep 2; {end}' >&3 &"
    for job in start_jobs(cluster, script):
        job.assert_incomplete("a descendant then ended")


def test_server_that_the_command_terminates_may_finish_its_log(cluster):
    script = f"""
    (trap '{SLOW_WRITER}; exit 143' TERM; touch ready; while :; do sleep 0.1; done) > $0/file &
    until test -e ready; do sleep 0.02; done; kill $!
    """
    for job in [
        *start_jobs(cluster, script, kinds=("cache", "volume")),
        *start_jobs(cluster, script + "wait $! || true", kinds=STRICT_KINDS),
    ]:
        job.assert_complete()


def test_server_may_die_late_of_a_signal_that_the_command_has_sent(cluster):
    # The blocked signal stands for an exit that has gigabytes of memory to free.
    script = f"""{sys.executable} -c '
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("data", flush=True)
time.sleep(2)
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
' > $0/file & until test -s $0/file; do sleep 0.02; done; kill $!
    """
    for job in start_jobs(cluster, script):
        job.assert_complete(b"data\n")


def test_full_volume_after_the_command_prevents_seal_and_publication(cluster):
    script = "exec 3> $0/file; (sleep 1; dd if=/dev/zero bs=1M count=300 >&3; true) &"
    for job in start_jobs(cluster, script):
        job.assert_incomplete("ENOSPC")


def test_handler_that_saves_its_state_at_once_is_no_interrupted_writer(cluster):
    script = f"""{sys.executable} -c '
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
if os.fork() == 0:
    signal.sigwait([signal.SIGTERM])
    os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), b"state")
    sys.exit()
for _ in range(40):  # These get their signals later, which delays the answer of the supervisor.
    if os.fork() == 0:
        signal.sigwait([signal.SIGTERM])
        break
' $0/file"""
    for job in start_server_jobs(cluster, script):
        job.assert_complete(b"state")


@pytest.mark.parametrize("kind", SEALED_KINDS)
def test_job_waits_for_a_writer_outside_it(cluster, kind):
    job = Job(cluster, kind, "echo $$; cat")
    job.wait_for_message("\n")
    with open(job.directory / "file", "wb", buffering=0) as file:
        file.write(b"first\n")
        job.finish_command()
        time.sleep(1)
        file.write(b"second\n")
    job.assert_complete()


@pytest.mark.parametrize("name", ["ramvol-job", "ramvol-guard"])
@pytest.mark.parametrize("kind", ["seal", "cache"])
def test_death_of_a_helper_after_the_command_fails_the_job(cluster, kind, name):
    job = Job(cluster, kind, "exec 3> $0/file; (trap '' TERM; sleep 600) & echo $$; cat")
    job.wait_for_message("\n")
    guard = next(child for child in job.process.children() if child.name() == "ramvol-guard")
    helper = guard if name == "ramvol-guard" else guard.children()[0]
    job.finish_command()
    time.sleep(0.2)
    kill_processes([helper])
    assert (job.process.wait(30), job.is_final()) == (1, False)
    assert "has died" in job.log_path.read_text()


HANDLER_SCRIPT = """
trap 'exit 0' TERM INT HUP QUIT USR1; echo data > $0/file; echo ready; while :; do sleep 0.05; done
"""


@pytest.mark.parametrize("name", ["SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT", "SIGUSR1"])
def test_cancelled_job_neither_seals_nor_publishes(cluster, tmp_path, name):
    previous_handler = signal.signal(signal.Signals[name], signal.SIG_DFL)  # It may be ignored.
    jobs = [
        Job(cluster, kind, HANDLER_SCRIPT, "--result-file", tmp_path / kind, name=kind)
        for kind in ("seal", "cache", "volume")
    ]
    signal.signal(signal.Signals[name], previous_handler)
    for job in jobs:
        job.wait_for_message("ready")
        job.process.send_signal(signal.Signals[name])
        if name == "SIGUSR1" or job.kind == "volume":
            job.assert_complete(b"data\n")
        else:
            job.assert_incomplete(f"cancelled by {name}")
    result = json.loads((tmp_path / "seal").read_text())
    assert (result["command_exit_code"], result["error"] is None) == (0, name == "SIGUSR1")


def test_cancellation_ends_the_wait_for_a_writer(cluster):
    for job in start_jobs(cluster, "exec 3> $0/file; sleep 600 & echo $$; cat"):
        job.finish_command()
        job.process.terminate()
        job.process.wait(20)
        job.assert_incomplete("may be incomplete")


@pytest.mark.parametrize("kind", ["seal", "cache"])
def test_cancellation_during_the_final_flush_prevents_seal_and_publication(cluster, kind):
    job = Job(cluster, kind, "echo $$; cat; echo data > $0/file", "--async")
    job.wait_for_message("\n")
    guard = next(child for child in job.process.children() if child.name() == "ramvol-guard")
    daemons = [cluster.get_daemon(node["name"]) for node in cluster.list_nodes()]
    with pause_processes(daemons):
        job.finish_command()
        wait_until(lambda: not guard.is_running(), "the job had reaped its guard")
        job.process.terminate()
    job.assert_incomplete("cancelled by SIGTERM")


@requires_root
def test_file_that_is_created_beneath_the_mount_prevents_the_seal(cluster):
    for kind in STRICT_KINDS:
        job = Job(cluster, kind, "echo $$; cat", name=kind)
        job.wait_for_message("\n")
        script = "while umount --no-canonicalize --lazy $0; do :; done; touch $0/file"
        subprocess.run(["unshare", "--mount", "sh", "-ec", script, job.directory], check=True)
        job.finish_command()
        job.assert_incomplete("beneath the mount")
