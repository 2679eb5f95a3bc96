"""`ramvol run`: create, mount, run, release."""

import signal

import pytest

from harness.front_ends import is_mounted, mount_volume
from harness.processes import kill_processes, pause_processes, wait_for_exit
from harness.programs import assert_error, run_command
from harness.waiting import wait_until


@pytest.fixture
def directory(tmp_path):
    path = tmp_path / "workspace"
    yield path
    assert not is_mounted(path)


def run_script(cluster, directory, script, *options, **run_options):
    volume = f"job:{directory}"
    arguments = ("--size", "64MiB", *options, "--volume", volume, "--", "sh", "-c", script)
    return cluster.run("run", *arguments, **run_options)


def start_script(cluster, directory, script):
    """Start the script in the mount, and wait until it runs."""
    script = f"cd {directory}; {script}"
    process, log_path = cluster.spawn(
        "run", "--size", "64MiB", "--volume", f"job:{directory}", "--", "sh", "-c", script
    )
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process, log_path


def test_creates_volume_once_and_keeps_its_files(cluster, directory):
    run_script(cluster, directory, f"cat > {directory}/file", input=b"from stdin")
    assert list(directory.iterdir()) == []
    assert cluster.get_volume_info("job")["size_bytes"] == 64 << 20
    assert run_script(cluster, directory, f"cat {directory}/file").stdout == b"from stdin"


def test_returns_exit_code_of_command(cluster, directory):
    assert run_script(cluster, directory, "exit 42", check=False).returncode == 42
    assert run_script(cluster, directory, "kill -9 $$", check=False).returncode == 137
    result = cluster.run("run", "--volume", f"job:{directory}", "--", "no-such", check=False)
    assert result.returncode == 127
    assert b"no-such" in result.stderr


def test_passes_arguments_unchanged(cluster, directory):
    arguments = ["[a,b]", "", "--", "--json", "status", "++", "%%", "a b", "--volume=x"]
    options = ("--size", "1MiB", "--volume", f"job:{directory}")
    result = cluster.run("run", *options, "--", "printf", "%s\\n", *arguments)
    assert result.stdout.decode().splitlines() == arguments


def test_gives_command_no_configuration_or_descriptor(cluster, directory):
    output = run_script(cluster, directory, "env; ls -l /proc/$$/fd").stdout.decode()
    assert "PATH=" in output
    for text in ("RAMVOL_CONFIG", str(cluster.directory), "socket:", "/dev/fuse", "anon_inode"):
        assert text not in output


def test_runs_program_from_mounted_working_directory(cluster, directory):
    directory.mkdir()
    run_script(cluster, ".", "cp /bin/ls program", cwd=directory)
    assert list(directory.iterdir()) == []
    assert (
        cluster.run("run", "--volume", "job:.:ro", "--", "./program", cwd=directory).stdout
        == b"program\n"
    )


def test_mounts_several_volumes(cluster, directory, tmp_path):
    with mount_volume(cluster, cluster.create_volume("cache")) as cache:
        (cache.path / "input").write_text("cached")
        script = f"cp {tmp_path}/cache/input {directory} && ! touch {tmp_path}/cache/new"
        run_script(cluster, directory, script, "--volume", f"cache:{tmp_path}/cache:ro")
    assert run_script(cluster, directory, f"cat {directory}/input").stdout == b"cached"


def test_releases_earlier_volumes_if_one_is_busy(cluster, directory, tmp_path):
    with mount_volume(cluster, cluster.create_volume("taken")):
        options = ("--volume", f"taken:{tmp_path}/taken")
        result = run_script(cluster, directory, "echo ran", *options, check=False)
        assert_error(result, "busy")
        assert result.stdout == b""

        process, _ = cluster.spawn(
            "run", "--wait", "5m", "--volume", f"job:{directory}", *options, "--", "true"
        )
        wait_until(lambda: is_mounted(directory), "the first volume was mounted")
        process.terminate()
        assert process.wait(30) == 128 + signal.SIGTERM
    run_script(cluster, directory, "true")


def test_refuses_bad_volume_arguments(cluster, directory):
    for volumes in (
        ["job"],
        ["job:"],
        [f":{directory}"],
        [f"job:{directory}:rx"],
        [f"a:{directory}", f"b:{directory}/."],
    ):
        options = [f"--volume={volume}" for volume in volumes]
        assert_error(cluster.run("run", *options, "--", "true", check=False), "invalid_argument")
    result = cluster.run("run", "--volume", f"missing:{directory}:ro", "--", "true", check=False)
    assert_error(result, "not_found")
    assert cluster.run_json("volume", "list") == []


def test_forwards_signal_and_serves_cleanup(cluster, directory):
    script = "trap 'echo cleaned > file; exit 3' TERM; echo started; while :; do sleep 0.1; done"
    process, _ = start_script(cluster, directory, script)
    process.terminate()
    assert process.wait(30) == 3
    assert run_script(cluster, directory, f"cat {directory}/file").stdout == b"cleaned\n"


def test_command_does_not_outlive_killed_run(cluster, directory):
    process, _ = start_script(cluster, directory, "echo started; exec sleep 600")
    children = process.children()
    kill_processes([process])
    wait_for_exit(children)
    run_command("fusermount3", "-u", directory)


def test_reports_lapsed_attachment_although_command_succeeds(cluster, directory, tmp_path):
    script = f"echo started; until test -e {tmp_path}/go; do sleep 0.1; done; touch late; exit 0"
    process, log_path = start_script(cluster, directory, script)
    with pause_processes([process]):
        run_script(cluster, tmp_path / "retry", "true", "--wait", "15s")
    (tmp_path / "go").touch()
    assert process.wait(30) == 5
    assert "expired:" in log_path.read_text()
    assert run_script(cluster, directory, f"ls {directory}").stdout == b""


def test_ttl_deletes_volume(cluster, directory):
    run_script(cluster, directory, "true", "--ttl", "1s")
    wait_until(lambda: cluster.run_json("volume", "list") == [], "the volume was deleted", 60, 0.5)
