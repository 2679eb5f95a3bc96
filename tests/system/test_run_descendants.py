"""The descendants that a job waits for, and those whose failure makes its files incomplete."""

import shlex
import sys
import time

import psutil
import pytest

from harness.guest import requires_native_speed
from harness.known_issues import mark_known_issue
from harness.processes import is_alive, pause_processes
from harness.waiting import wait_until
from test_run_completion import SEALED_KINDS, STRICT_KINDS, Job, detach_script, start_jobs

UNTIL_READY = "until test -e ready; do sleep 0.02; done"
# A shell would reap a child that exits first. This program leaves it as a zombie.
EXIT_AFTER_CHILD = f"""exec {sys.executable} -c '
import os; os.mknod("ready"); os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)'"""
# Its slow handler for SIGTERM ends with the code in its argument. It writes its id into `ready`.
HANDLER_SCRIPT = """
import os, signal, sys, time
def handle_signal(*_):
    time.sleep(1)
    exec(sys.argv[1])
signal.signal(signal.SIGTERM, handle_signal)
print("data", flush=True)
with open("pid", "w") as file:
    file.write(str(os.getpid()))
os.rename("pid", "ready")
time.sleep(60)
"""
HANDLER_ENDINGS = {
    "exit": "os._exit(143)",
    "raise": "signal.signal(15, signal.SIG_DFL); signal.raise_signal(15)",
}
UNTIL_COMMAND_EXIT = "while test -e /proc/$$; do sleep 0.02; done"
# Like Gradle's daemon, it detaches, listens, and keeps a lock file open.
SERVER_SCRIPT = """
import os, signal, socket, sys, time
os.setsid()
listener = socket.create_server(("127.0.0.1", 0))
lock_file = open(sys.argv[1] + "/lock", "wb", buffering=0)
lock_file.write(b"data\\n")
if sys.argv[2] == "handler":
    signal.signal(signal.SIGTERM, lambda *_: os._exit(143))
open("ready", "w").close()
time.sleep(600)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "3GiB")


def format_python_command(script, *arguments):
    return " ".join((sys.executable, "-c", shlex.quote(script), *arguments))


def start_handler(ending, wrapper=""):
    command = format_python_command(HANDLER_SCRIPT, shlex.quote(HANDLER_ENDINGS[ending]))
    return f"{wrapper} {command} > $0/file & {UNTIL_READY}"


def find_supervisor(job):
    guard = next(child for child in job.process.children() if child.name() == "ramvol-guard")
    return guard.children()[0]


def wait_for_ready_process(job):
    path = job.local_directory / "ready"
    wait_until(lambda: path.exists() and path.read_text(), "the descendant had started")
    return psutil.Process(int(path.read_text()))


TWO_FILES = "(echo first > $0/a); touch ready; sleep 4; echo second > $0/b"


@pytest.mark.parametrize("script", [
    f"({TWO_FILES}) &",
    "(sleep 3; printf 'first\\nsecond\\n' > $0/a) &",
    detach_script(f"({TWO_FILES}) & {UNTIL_READY}"),
    f"setsid sh -c '{TWO_FILES}' $0 & {UNTIL_READY}",
], ids=["attached", "before-its-first-change", "detached-orphan", "detached-leader"])
def test_job_waits_for_a_descendant_that_sleeps_between_two_files(cluster, script):
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_complete()


@pytest.mark.skipif("staged" not in STRICT_KINDS, reason="needs staging")
def test_job_waits_for_a_detached_script_whose_writer_has_exited_unseen(cluster):
    job = Job(cluster, "staged", f"echo $$; cat; setsid sh -c '{TWO_FILES}' $0 & {UNTIL_READY}")
    job.wait_for_message("\n")
    with pause_processes([job.process]):
        job.finish_command()
    job.assert_complete()


@mark_known_issue(
    "a detached process that has changed nothing is taken for an idle server",
    failure="cat $0/*",
)
def test_job_waits_for_a_detached_process_that_sleeps_before_its_first_change(cluster):
    script = "setsid sh -c 'sleep 2; printf \"first\\nsecond\\n\" > $0/a' $0 &"
    Job(cluster, "seal", script).assert_complete()


@pytest.mark.long_fault
@requires_native_speed
def test_descendant_that_never_exits_is_named(cluster):
    server = format_python_command(SERVER_SCRIPT.replace("time.", "lock_file.close(); time."))
    jobs = [
        *start_jobs(cluster, "sleep 600 &", kinds=STRICT_KINDS, prefix="attached"),
        *start_jobs(cluster, f"{server} $0 handler & {UNTIL_READY}", kinds=STRICT_KINDS),
    ]
    for job in jobs:
        job.assert_incomplete("had not exited")
        name = "sleep" if job.name.startswith("attached") else "python"
        assert f'may be incomplete: process="{name}' in job.log_path.read_text()


@pytest.mark.parametrize("script", [
    f"({UNTIL_READY}; echo first; exit 1) > $0/file & {EXIT_AFTER_CHILD}",
    "(sleep 1; exit 1) &",
    "(echo first; while test -e /proc/$$; do :; done; exit 1) > $0/file &",
    "(echo first; sleep 1; exit 143) > $0/file &",
    """(sh -c 'echo first > $0/file; echo $$ > ready; while test -e ready; do sleep 0.02; done
    exit 1' $0 &); until test -s ready; do sleep 0.02; done; pid=$(cat ready); rm ready
    while test -e /proc/$pid; do sleep 0.02; done""",
    f"setsid sh -c 'echo first > $0/file; touch ready; sleep 1; exit 1' $0 & {UNTIL_READY}",
    "timeout --preserve-status 3 sleep 60 > $0/file & sleep 0.5",
    f"""env --default-signal sh -c 'echo first; {UNTIL_READY}; kill -HUP $$' > $0/file &
    {EXIT_AFTER_CHILD}""",
    """exec > $0/file
    (sh -c 'echo first; echo $$ > ready; until test -e go; do :; done; exit 1' &)
    until test -s ready; do sleep 0.02; done; touch go
    while test -e /proc/$(cat ready); do sleep 0.02; done""",
], ids=[
    "zombie", "no-change", "just-after-the-exit", "143", "early-orphan", "detached", "wrapper",
    "hangup", "inherited-descriptor",
])
def test_failed_descendant_prevents_seal_and_publication(cluster, script):
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_incomplete("a descendant then ended")


@pytest.mark.parametrize("script", [
    f"""(trap 'exit 1' TERM; echo first; touch ready; {UNTIL_COMMAND_EXIT}; sleep 0.3; exit 143
    ) > $0/file &""",
    f"(trap 'exit 1' TERM; touch ready; {UNTIL_COMMAND_EXIT}; sleep 1; exit 143) &",
    """bash -c 'set -eo pipefail; trap : EXIT; touch ready
    while test -e /proc/$1; do sleep 0.02; done
    echo input | timeout --preserve-status 1 sleep 60; echo data > $0/file' $0 $$ &""",
    f"""(trap 'exit 143' TERM
    sh -c 'echo first; touch ready; sleep 1; kill $$' > $0/file & wait) & {UNTIL_READY}; kill $!""",
], ids=["writer", "no-change", "pipeline", "child-of-a-stopped-process"])
def test_handler_for_sigterm_does_not_excuse_a_later_failure(cluster, script):
    script = f"{script}\n{UNTIL_READY}"
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_incomplete("exit_code=143")


@mark_known_issue("a prompt exit with 143 is taken for the handler's", failure="(0, True) ==")
def test_prompt_failure_of_a_process_with_a_handler_prevents_the_seal(cluster):
    script = f"(trap : TERM; touch ready; {UNTIL_COMMAND_EXIT}; sleep 0.1; exit 143) &"
    Job(cluster, "seal", f"{script} {UNTIL_READY}").assert_incomplete("exit_code=143")


@pytest.mark.parametrize("wrapper", ["timeout 60", "setsid --wait"])
def test_change_counts_for_an_ancestor_in_another_process_group(cluster, wrapper):
    script = f"""(sh -c 'echo $$ > pid
        {wrapper} sh -c "echo first > $0/file; sleep 0.5"; exit 1' $0 &)
        until test -s pid; do sleep 0.02; done
        while test -e /proc/$(cat pid); do sleep 0.02; done"""
    for job in start_jobs(cluster, script, kinds=STRICT_KINDS):
        job.assert_incomplete("exit_code=1")


@mark_known_issue(
    "the shell reaps its background process, and discards the exit code",
    failure="(0, True) == (1, False)",
)
def test_failed_process_that_the_command_has_reaped_prevents_the_seal(cluster):
    Job(cluster, "seal", "(echo first; exit 1) > $0/file & wait").assert_incomplete("")


@pytest.mark.parametrize("script", [
    """(sh -c 'echo $$ > ready; while test -e ready; do sleep 0.02; done; exit 1' &)
    until test -s ready; do sleep 0.02; done; pid=$(cat ready); rm ready
    while test -e /proc/$pid; do sleep 0.02; done""",
    f"setsid sh -c 'touch ready; sleep 0.2; exit 1' & {UNTIL_READY}",
    "sleep 60 >> $0/file & kill $!",
    "sleep 60 >> $0/file & kill -KILL $!",
    f"({UNTIL_READY}; exit 1) & {EXIT_AFTER_CHILD}",
    "setsid sh -c 'sleep 600 &'; for index in $(seq 20); do touch $0/file; done",
], ids=["early-orphan", "detached", "sigterm", "sigkill", "zombie", "double-fork"])
def test_end_of_an_unrelated_or_signalled_descendant_is_no_failure(cluster, script):
    for job in start_jobs(cluster, f"echo data > $0/file; {script}", kinds=STRICT_KINDS):
        job.assert_complete(b"data\n")


@pytest.mark.parametrize("ending", HANDLER_ENDINGS)
@pytest.mark.parametrize("wrapper", ["", "timeout 60"])
def test_server_that_the_command_waits_for_may_end_late(cluster, ending, wrapper):
    script = f"{start_handler(ending, wrapper)}; kill $!; wait $! || true"
    for job in start_jobs(cluster, script):
        job.assert_complete(b"data\n")


@mark_known_issue("no interface shows that a handler has run", failure="let it also wait for it")
def test_server_may_end_late_by_its_handler_for_the_signal_of_the_command(cluster):
    script = f"""{start_handler("exit")}; kill $!
        while grep -q 'ShdPnd:.*4000$' /proc/$!/status; do :; done"""
    Job(cluster, "seal", script).assert_complete(b"data\n")


@mark_known_issue("any late failure in the command's session counts", failure="exit_code=1")
def test_producer_that_outlives_its_reader_does_not_fail_the_job(cluster):
    producer = "trap '' PIPE; echo data; sleep 1; echo more"
    script = f"mkfifo pipe; ({producer}) > pipe & head -1 pipe > $0/file"
    Job(cluster, "seal", script).assert_complete(b"data\n")


@requires_native_speed
def test_number_of_unrelated_failures_is_not_limited(cluster):
    script = "echo data > $0/file; " + format_python_command("""
import os
for _ in range(1100):
    os.waitid(os.P_PID, os.posix_spawn("/bin/false", ["false"], {}), os.WEXITED | os.WNOWAIT)
""")
    Job(cluster, "seal", script).assert_complete(b"data\n")


@pytest.mark.timed
@requires_native_speed
def test_server_may_have_restored_the_default_action_at_the_exit(cluster):
    server = format_python_command("""
import os, signal, sys, time
print("data", flush=True)
os.mknod("ready")
while os.path.exists("/proc/" + sys.argv[1]):
    time.sleep(0.001)
time.sleep(0.005)
signal.raise_signal(signal.SIGTERM)
""", "$$")
    Job(cluster, "seal", f"{server} > $0/file & {UNTIL_READY}").assert_complete(b"data\n")


@pytest.mark.timed
@requires_native_speed
@pytest.mark.parametrize("wrapper", ["", "timeout 60"])
def test_server_that_has_changed_nothing_may_end_promptly_after_the_command(cluster, wrapper):
    server = format_python_command(
        HANDLER_SCRIPT.replace("sleep(1)", "sleep(0.15)").replace(
            "    time.", "    signal.signal(15, signal.SIG_IGN); time."
        ),
        shlex.quote(HANDLER_ENDINGS["exit"]),
    )
    script = f"echo data > $0/file; {wrapper} {server} & {UNTIL_READY}; kill $!; sleep 0.05"
    Job(cluster, "seal", script).assert_complete(b"data\n")


@pytest.mark.parametrize("ending", HANDLER_ENDINGS)
def test_writer_that_another_process_terminates_prevents_seal_and_publication(cluster, ending):
    kinds = STRICT_KINDS if ending == "exit" else SEALED_KINDS
    jobs = start_jobs(cluster, start_handler(ending), kinds=kinds)
    for job in jobs:
        writer = wait_for_ready_process(job)
        wait_until(lambda: writer.ppid() == find_supervisor(job).pid, "the command had exited")
        wait_until(lambda: find_supervisor(job).children() == [writer], "it had been reaped")
        wait_until(lambda: find_supervisor(job).status() == "sleeping", "it had been recorded")
        writer.terminate()
    for job in jobs:
        job.assert_incomplete("exit_code=143")


@pytest.mark.parametrize("paused_name", ["run", "supervisor"])
@pytest.mark.parametrize("kind", SEALED_KINDS)
@pytest.mark.timed
def test_pause_across_the_exit_hides_no_failed_writer(cluster, kind, paused_name):
    script = "exec 3> $0/file; sleep 60 & echo $! > ready; exec 3>&-; echo $$; cat"
    job = Job(cluster, kind, script)
    writer = wait_for_ready_process(job)
    job.wait_for_message("\n")
    supervisor = find_supervisor(job)
    with pause_processes([job.process if paused_name == "run" else supervisor]):
        job.finish_command()
        time.sleep(1)  # A cache ignores an earlier failure.
        writer.kill()
        if kind == "staged" or paused_name == "supervisor":  # Otherwise its close may wait.
            wait_until(lambda: not is_alive(writer), "the writer had exited")
    job.assert_incomplete("exit_code=137")


def test_lock_file_of_an_idle_server_costs_a_cache_neither_its_files_nor_the_timeout(cluster):
    script = f"{format_python_command(SERVER_SCRIPT)} $0 handler & {UNTIL_READY}"
    for job in start_jobs(cluster, script, kinds=("cache", "volume")):
        job.assert_complete(b"data\n")


def test_server_that_dies_with_an_open_file_costs_the_cache(cluster):
    script = f"{format_python_command(SERVER_SCRIPT)} $0 default & {UNTIL_READY}"
    Job(cluster, "cache", script).assert_incomplete("exit_code=143")
