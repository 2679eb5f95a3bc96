"""A job of `ramvol run` inherits neither the lifetime nor the directory of another job."""

import os
import subprocess
import time

import pytest

from harness.files import requires_root
from harness.front_ends import is_mounted, mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES, RAMVOL, assert_error, run_command
from harness.waiting import assert_duration_below, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def make_arguments(source, directory, script, *options, source_option="--volume"):
    mount = (source_option, f"{source}:{directory}")
    return ("run", "--size", "4MiB", *options, *mount, "--", "sh", "-ec", script, directory)


def start_job(cluster, source, directory, *options, script="", **keywords):
    """Start a job that runs `script` after finish_job()."""
    script = f"echo started; read line; {script}"
    arguments = make_arguments(source, directory, script, *options, **keywords)
    process, log_path = cluster.spawn(*arguments, stdin=subprocess.PIPE)
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process


def finish_job(process):
    process.communicate(b"\n", timeout=30)
    return process.returncode


def run_job(cluster, *arguments, cwd=None, **keywords):
    return cluster.run(*make_arguments(*arguments, **keywords), check=False, cwd=cwd)


@pytest.mark.long_fault
def test_successor_of_a_killed_rm_job_gets_a_new_volume(cluster, tmp_path):
    kill_processes([start_job(cluster, "job", tmp_path, "--rm")])
    first_id = cluster.get_volume_info("job")["volume_id"]
    result = run_job(cluster, "job", tmp_path, "echo data > $0/file", "--wait=60s", "--ttl=1h")
    assert (result.returncode, result.stderr.decode()) == (0, "")
    info = cluster.get_volume_info("job")
    assert info["ttl_seconds"] == 3600 and info["volume_id"] != first_id


@pytest.mark.long_fault
def test_no_writer_attaches_the_volume_of_a_killed_rm_job(cluster, tmp_path):
    job = start_job(cluster, "job", tmp_path, "--rm")
    with mount_volume(cluster, "job", "--read-only"):  # It holds the ttl.
        kill_processes([job])
        wait_until(lambda: not cluster.get_volume_info("job")["attached"], "the writer lapsed")
        for arguments in (
            make_arguments("job", tmp_path, "true"),
            make_arguments("job", tmp_path, "true", "--no-create", "--wait=1s"),
            make_arguments("job", tmp_path, "true", "--rm"),
            ("mount", "job", tmp_path, "--detach", "--wait=1s"),
            ("write", "job", "--wait=1s"),
            ("nbd", "job", "--socket", cluster.make_path("nbd.sock"), "--wait=1s"),
        ):
            result = cluster.run(*arguments, check=False, timeout=20)
            assert "temporary volume" in assert_error(result, "busy")
        assert run_job(cluster.use_token("job"), "job", tmp_path, "true").returncode == 0
        cluster.run("volume", "update", "job", "--ttl", "0s")
        assert run_job(cluster, "job", tmp_path, "true").returncode == 0


def test_volume_with_a_chosen_ttl_of_15_s_is_writable(cluster, tmp_path):
    cluster.create_volume("job", "--ttl", "15s")
    assert run_job(cluster, "job", tmp_path, "touch $0/file").returncode == 0


def test_each_queued_rm_job_gets_an_empty_volume(cluster, tmp_path):
    script = 'test -z "$(ls $0)"; touch $0/file; sleep 0.3'
    jobs = [
        cluster.spawn(*make_arguments("job", tmp_path / str(index), script, "--rm", "--wait=60s"))
        for index in range(6)
    ]
    assert [process.wait(90) for process, _ in jobs] == [0] * len(jobs)
    assert cluster.run_json("volume", "list") == []


@pytest.mark.parametrize("source_option", ["--volume", "--cache"])
def test_job_cannot_cover_the_directory_of_another(cluster, tmp_path, source_option):
    directory = tmp_path / "outer/job"
    options = {"source_option": source_option}
    job = start_job(cluster, "first", directory, script="touch $0/file", **options)
    for path in (directory, directory.parent, directory / "inner"):
        assert_error(run_job(cluster, "second", path, "true", **options), "busy")
    assert len(cluster.run_json("volume", "list")) == 1
    result = cluster.run("mount", cluster.create_volume("idle"), directory, "--detach", check=False)
    assert_error(result, "busy")
    assert finish_job(job) == 0
    assert run_job(cluster, "first", directory, "ls $0", **options).stdout == b"file\n"


def test_jobs_that_start_together_take_turns_in_a_directory(cluster, tmp_path):
    directories = [tmp_path / "job", tmp_path / "job", tmp_path / "job/inner", tmp_path] * 2
    jobs = []
    for index, directory in enumerate(directories):
        script = f"mkdir $0/early-{index}; sleep 0.2; mkdir $0/late-{index}"
        jobs.append(cluster.spawn(*make_arguments(f"job-{index}", directory, script, "--wait=60s")))
    assert [process.wait(90) for process, _ in jobs] == [0] * len(jobs)
    for index in range(len(jobs)):
        listing = run_job(cluster, f"job-{index}", tmp_path, "ls $0").stdout
        assert listing.decode().split() == [f"early-{index}", f"late-{index}"]


def test_job_that_waits_for_its_volume_keeps_its_directory(cluster, tmp_path):
    holder = start_job(cluster, "shared", tmp_path / "holder")
    directory = tmp_path / "job"
    waiter, _ = cluster.spawn(*make_arguments("shared", directory, "touch $0/file", "--wait=60s"))
    wait_until(directory.exists, "the job had its directory")
    assert_error(run_job(cluster, "other", directory, "true"), "busy")
    directory.rmdir()
    assert (finish_job(holder), waiter.wait(30)) == (0, 0)
    assert run_job(cluster, "shared", directory, "ls $0").stdout == b"file\n"


def test_command_of_a_job_and_any_user_of_a_mount_may_mount_inside_it(cluster, tmp_path):
    script = f"{RAMVOL} run --config {cluster.config_path} --size 1MiB --volume inner:$0/in -- true"
    assert run_job(cluster, "outer", tmp_path, script).returncode == 0
    with mount_volume(cluster, "outer") as mount:
        assert run_job(cluster, "inner", mount.path / "in", "true").returncode == 0


@pytest.mark.parametrize("is_killed", [False, True], ids=["exit", "sigkill"])
def test_waiting_retry_mounts_the_directory_of_its_predecessor(cluster, tmp_path, is_killed):
    job = start_job(cluster, "job", tmp_path)
    retry, _ = cluster.spawn(*make_arguments("job", tmp_path, "touch $0/file", "--wait=60s"))
    time.sleep(1)
    if is_killed:
        kill_processes([job])
    else:
        assert finish_job(job) == 0
    assert retry.wait(60) == 0 and not is_mounted(tmp_path)
    assert run_job(cluster, "job", tmp_path, "ls $0").stdout == b"file\n"


def test_paused_job_does_not_block_the_refusal(cluster, tmp_path):
    job = start_job(cluster, "first", tmp_path)
    with pause_processes([job]), assert_duration_below(6, "the refusal"):
        result = cluster.run(*make_arguments("second", tmp_path, "true"), check=False, timeout=6)
    assert_error(result, "busy")
    assert finish_job(job) == 0


@requires_root
def test_job_cannot_cover_a_mount_of_another_namespace(cluster, tmp_path):
    job = start_job(cluster, "first", tmp_path)
    command = ("unshare", "--mount", RAMVOL, *make_arguments("second", tmp_path, "true"))
    result = run_command(*command, env=cluster.environment, check=False)
    assert result.returncode == EXIT_CODES["busy"] and finish_job(job) == 0


@requires_root
@pytest.mark.parametrize("prefix, parent_name, expected_code", [
    ("unshare --mount --propagation unchanged", "old", EXIT_CODES["busy"]),
    ("unshare --pid --fork", "old", EXIT_CODES["busy"]),
    ("mv old new;", "new", EXIT_CODES["busy"]),
    ("unshare --mount", "old", 0),  # Nothing propagates to the first job.
    (
        "unshare --mount --propagation unchanged sh -c 'mount -t tmpfs none /run; exec \"$@\"' sh",
        "old", EXIT_CODES["busy"],
    ),
], ids=["shared-namespace", "pid-namespace", "renamed", "private-namespace", "other-lock-file"])
def test_job_cannot_mount_inside_another_from_elsewhere(
    cluster, tmp_path, prefix, parent_name, expected_code
):
    script = f"""
    mount -t tmpfs none {tmp_path}; mount --make-shared {tmp_path}; cd {tmp_path}; mkfifo ready end
    run="{RAMVOL} run --size 1MiB --volume"
    $run first:old/job -- sh -c 'echo > ready; cat end' & read line < ready
    code=0; {prefix} $run second:{parent_name}/job/inner -- true || code=$?
    : > end; first_code=0; wait $! || first_code=$?; echo $first_code $code
    """
    result = run_command("unshare", "--mount", "sh", "-ec", script, env=cluster.environment)
    expected_first_code = 1 if parent_name == "new" else 0  # Its directory has moved.
    assert list(map(int, result.stdout.split())) == [expected_first_code, expected_code]


@requires_root
def test_job_may_bind_its_directory_onto_itself(cluster, tmp_path):
    script = "mount --bind $0 $0; touch $0/file"
    arguments = make_arguments("key", tmp_path, script, source_option="--cache")
    run_command("unshare", "--mount", RAMVOL, *arguments, env=cluster.environment)
    assert run_job(cluster, "key", tmp_path, "ls $0", source_option="--cache").stdout == b"file\n"


@requires_root
@pytest.mark.parametrize("covered_name", ["outer", "outer/job", "outer/job/inner"])
def test_covered_job_fails_and_publishes_nothing(cluster, tmp_path, covered_name):
    directory, covered_path = tmp_path / "outer/job", tmp_path / covered_name
    script = "mkdir -p $0; touch $0/late"
    job = start_job(cluster, "key", directory, script=script, source_option="--cache")
    (directory / "early").touch()
    (directory / "inner").mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", covered_path)
    try:
        assert finish_job(job) == 1
    finally:
        run_command("umount", covered_path, check=covered_path.name != "inner")
        run_command("umount", "--lazy", directory, check=False)
    assert cluster.run_json("cache", "list") == []


@requires_root
def test_job_fails_after_a_covering_mount_has_left(cluster, tmp_path):
    job = start_job(cluster, "key", tmp_path, script="touch $0/late", source_option="--cache")
    run_command("mount", "-t", "tmpfs", "tmpfs", tmp_path)
    time.sleep(5)
    run_command("umount", tmp_path)
    assert finish_job(job) == 1 and cluster.run_json("cache", "list") == []


@requires_root
def test_job_fails_after_a_brief_cover_in_a_large_mount_table(cluster, tmp_path):
    script = f"""
    cd {tmp_path}; mkdir other; mount -t tmpfs none other
    for index in $(seq 12); do mkdir other/$index; mount --rbind other other/$index; done
    RUN_PID=$$ exec "$@"
    """
    # The cover lasts 0.5 s. It stays while the watcher waits for a CPU or for the kernel's lock of
    # all mount tables, but not while that sleeps, or once it has used 0.5 s of CPU time.
    job_script = """
    sleep 0.1; mount -t tmpfs none $0; touch $0/file; sleep 0.5
    stat_path=$(grep -ls ramvol-mounts /proc/$RUN_PID/task/*/stat | grep .)
    while awk '{ exit $3 == "S" || $14 + $15 >= 50 }' $stat_path; do sleep 0.01; done
    umount $0; echo unmounted
    """
    arguments = make_arguments("key", tmp_path / "job", job_script, source_option="--cache")
    command = ("unshare", "--mount", "sh", "-ec", script, "sh", RAMVOL, *arguments)
    result = run_command(*command, env=cluster.environment, check=False)
    assert result.returncode == 1 and b"covered by another mount" in result.stderr
    assert result.stdout == b"unmounted\n"
    assert cluster.run_json("cache", "list") == []


@requires_root
@mark_known_issue("a cover that leaves before `run` has read the mount table is not noticed",
                  failure="finish_job(job) == 1")
def test_job_fails_after_a_cover_while_run_was_paused(cluster, tmp_path):
    script = "touch $0/file; read line"
    job = start_job(cluster, "job", tmp_path, script=script)
    with pause_processes([job]):
        run_command("mount", "--no-canonicalize", "-t", "tmpfs", "tmpfs", tmp_path)
        try:
            os.write(job.stdin.fileno(), b"\n")
            wait_until((tmp_path / "file").exists, "the command had written to the cover")
        finally:
            run_command("umount", "--lazy", "--no-canonicalize", tmp_path)
    assert finish_job(job) == 1


@pytest.mark.parametrize("script", [
    "mkdir -p $0; touch $0/late",
    "mkdir -p other/job; ln -s other old; touch $0/late",
    "mkdir -p $0; touch $0/late; mv old other",
    "mkdir -p $0; touch $0/late; sleep 2; mv old other; mv new old",
], ids=["directory", "link", "moved-away", "restored"])
def test_job_fails_if_its_directory_was_replaced(cluster, tmp_path, script):
    script = f"cd {tmp_path}; sleep 0.2; mv old new; {script}"
    try:
        result = run_job(cluster, "key", tmp_path / "old/job", script, source_option="--cache")
    finally:
        run_command("fusermount3", "-u", "-z", tmp_path / "new/job", check=False)
    assert result.returncode == 1 and b"moved" in result.stderr
    assert cluster.run_json("cache", "list") == []


@pytest.mark.parametrize("path", ["outer/../job", "../base/outer/../job", "{}/outer/../job"])
def test_path_with_a_directory_before_dot_dot_is_refused(cluster, tmp_path, path):
    directory = tmp_path / "base"
    (directory / "outer").mkdir(parents=True)
    result = run_job(cluster, "job", path.format(directory), "true", cwd=directory)
    assert f'use "{directory}/job"' in assert_error(result, "invalid_argument")
    assert cluster.run_json("volume", "list") == [] and os.listdir(directory) == ["outer"]


def test_path_may_start_with_dot_dot(cluster, tmp_path):
    (tmp_path / "a/b").mkdir(parents=True)
    result = run_job(cluster, "job", "./../../job", "touch $0/file", cwd=tmp_path / "a/b")
    assert result.returncode == 0
    assert run_job(cluster, "job", tmp_path / "job", "ls $0").stdout == b"file\n"


def limit_inotify_instances(count):
    """Return a prefix that runs a command in a user namespace with that limit."""
    script = f'echo {count} > /proc/sys/user/max_inotify_instances; exec "$@"'
    return ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]


BIND_SCRIPT = 'for index in $(seq 64); do mount --mkdir --bind $0 $0-$index; done; exec "$@"'
UNREADABLE_ANCESTOR_PREFIX = [
    "setpriv", "--bounding-set=-dac_override,-dac_read_search",
    "sh", "-ec", 'mkdir --mode=300 old; exec "$@"', "sh",
]


@pytest.mark.parametrize("prefix", [
    pytest.param([], id="watched"),
    pytest.param(["unshare", "--mount", RAMVOL, *make_arguments("other", "bound", BIND_SCRIPT)],
                 id="64-other-mounts", marks=requires_root),
    pytest.param(UNREADABLE_ANCESTOR_PREFIX, id="unreadable", marks=requires_root),
    pytest.param(limit_inotify_instances(0), id="inotify-limit", marks=requires_root),
])
def test_job_fails_after_an_undone_rename_while_run_was_paused(cluster, tmp_path, prefix):
    script = f"""cd {tmp_path}; run_pid=$PPID
    until grep -qx ramvol /proc/$run_pid/comm; do
        run_pid=$(cut -d ' ' -f 4 /proc/$run_pid/stat)
    done
    kill -STOP $run_pid
    sleep 0.3; mv old new; mkdir -p $0; touch $0/late; mv old other; mv new old; kill -CONT $run_pid
    """
    arguments = make_arguments("job", tmp_path / "old/job", script, "--config", cluster.config_path)
    result = run_command(*prefix, RAMVOL, *arguments, env=cluster.environment, check=False,
                         cwd=tmp_path)
    assert result.returncode == 1 and b"moved" in result.stderr


@requires_root
@pytest.mark.parametrize("script, expected_code", [
    ("for index in $(seq 30); do touch old/$index $index; chmod 7$((index % 2))0 old; "
     "sleep 0.01; done", 0),
    pytest.param("mv old new; mv new old; touch old/file", 1, marks=mark_known_issue(
        "without inotify, a change of a directory's entries hides its undone rename",
        failure="assert 0 == 1",
    )),
    pytest.param("for index in $(seq 30); do chmod u+w old; touch $index; sleep 0.01; done", 0,
                 marks=mark_known_issue("without inotify, a chmod can be taken for a rename",
                                        failure="was moved")),
], ids=["other-changes", "hidden-rename", "unchanged-mode"])
def test_job_without_inotify_tells_a_rename_from_other_changes(
    cluster, tmp_path, script, expected_code
):
    arguments = make_arguments("job", tmp_path / "old/job", script, "--config", cluster.config_path)
    result = run_command(*limit_inotify_instances(0), RAMVOL, *arguments, env=cluster.environment,
                         check=False, cwd=tmp_path)
    assert result.returncode == expected_code, result.stderr


@requires_root
def test_job_leaves_the_last_inotify_instance(cluster, tmp_path):
    script = "/usr/bin/python3 -c 'import ctypes; print(ctypes.CDLL(None).inotify_init() >= 0)'"
    command = (*limit_inotify_instances(1), RAMVOL, *make_arguments("job", tmp_path, script))
    assert run_command(*command, env=cluster.environment).stdout == b"True\n"


@requires_root
def test_job_succeeds_after_a_rename_of_the_source_of_a_bind_mount_in_its_path(cluster, tmp_path):
    script = f'cd {tmp_path}; mkdir source; mount --mkdir --bind source bind; exec "$@"'
    arguments = make_arguments("job", tmp_path / "bind/job", "mv source new; touch $0/file")
    command = ("unshare", "--mount", "sh", "-ec", script, "sh", RAMVOL, *arguments)
    run_command(*command, env=cluster.environment)
    assert run_job(cluster, "job", tmp_path, "ls $0").stdout == b"file\n"


@requires_root
def test_job_fails_if_only_a_bind_mount_of_its_volume_remains(cluster, tmp_path):
    directory, bind_path = tmp_path / "job", tmp_path / "bind"
    job = start_job(cluster, "job", directory, script="touch $0/late")
    run_command("mount", "--mkdir", "--bind", directory, bind_path)
    try:
        run_command("umount", directory)
        assert finish_job(job) == 1
    finally:
        run_command("umount", "--lazy", bind_path)


UNMOUNT_BY_PATH = "umount $0"
UNMOUNT_BY_DESCRIPTOR = "exec 3< $0; umount --lazy --no-canonicalize /proc/self/fd/3"


@requires_root
@pytest.mark.parametrize("options, unmount_script", [
    pytest.param([], UNMOUNT_BY_PATH, id="default"),
    pytest.param(["--async"], UNMOUNT_BY_PATH, id="async"),
    pytest.param([], UNMOUNT_BY_DESCRIPTOR, id="descriptor"),
])
def test_job_fails_after_a_foreign_inner_mount_has_left(cluster, tmp_path, options, unmount_script):
    script = "touch $0/inner/file; read line"
    job = start_job(cluster, "key", tmp_path, *options, script=script, source_option="--cache")
    run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", tmp_path / "inner")
    os.write(job.stdin.fileno(), b"\n")
    wait_until((tmp_path / "inner/file").exists, "the command had written to the inner mount")
    time.sleep(0.5)
    run_command("sh", "-ec", unmount_script, tmp_path / "inner")
    assert finish_job(job) == 1 and cluster.run_json("cache", "list") == []


@requires_root
def test_job_fails_after_an_inner_mount_of_an_outer_pid_namespace_has_left(cluster, tmp_path):
    script = f"""
    mount -t tmpfs none {tmp_path}; mount --make-shared {tmp_path}; cd {tmp_path}; mkfifo 1 2 3 4
    unshare --pid --fork --mount-proc --propagation unchanged {RAMVOL} run --size 1MiB \\
        --volume job:job -- sh -c ': > 1; cat 2; touch job/inner/file; : > 3; cat 4' & cat 1
    mount --mkdir -t tmpfs none job/inner; : > 2; cat 3; ls job/inner; sleep 0.5; umount job/inner
    : > 4; code=0; wait $! || code=$?; echo $code
    """
    result = run_command("unshare", "--mount", "sh", "-ec", script, env=cluster.environment)
    assert result.stdout.split() == [b"file", b"1"]


@requires_root
def test_other_processes_may_use_an_inner_mount_of_the_command(cluster, tmp_path):
    script = "mount --mkdir -t tmpfs none $0/inner; touch $0/inner/file; read line; umount $0/inner"
    job = start_job(cluster, "job", tmp_path, script=script)
    os.write(job.stdin.fileno(), b"\n")
    wait_until((tmp_path / "inner/file").exists, "the command had written to its mount")
    for program in ("df", "du", "stat"):
        run_command(program, tmp_path / "inner")
    assert_error(run_job(cluster, "second", tmp_path / "inner/job", "true"), "busy")
    assert finish_job(job) == 0


@requires_root
def test_command_may_unmount_its_inner_mounts_at_once_or_through_a_descriptor(cluster, tmp_path):
    script = f"""mkdir $0/inner
    for index in $(seq 20); do mount -t tmpfs none $0/inner; umount $0/inner; done
    mount -t tmpfs none $0/inner; sleep 0.2; sh -ec '{UNMOUNT_BY_DESCRIPTOR}' $0/inner
    """
    result = run_job(cluster, "key", tmp_path, script, source_option="--cache")
    assert result.returncode == 0, result.stderr


@requires_root
def test_command_may_mount_a_file_system_inside_its_directory(cluster, tmp_path):
    script = """cd $0; mkdir temporary constant
    mount -t tmpfs none temporary; sleep 0.5; umount temporary; mount -t tmpfs -o ro none constant
    """
    assert run_job(cluster, "key", tmp_path, script, source_option="--cache").returncode == 0


def test_retry_removes_the_dead_mount_on_the_working_directory(cluster, tmp_path):
    covered_directory = os.open(tmp_path, os.O_PATH)
    try:
        kill_processes([start_job(cluster, "first", tmp_path)])
        working_directory = f"/proc/{os.getpid()}/fd/{covered_directory}"
        assert run_job(cluster, "second", ".", "touch file", cwd=working_directory).returncode == 0
        assert not is_mounted(tmp_path) and os.listdir(tmp_path) == []
    finally:
        os.close(covered_directory)
        while is_mounted(tmp_path):
            run_command("fusermount3", "-u", "-z", tmp_path)
