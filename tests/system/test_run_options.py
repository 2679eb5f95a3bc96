"""The options of `ramvol run` that a scheduler uses: --user, --result-file and --no-create."""

import json
import os

import pytest

from harness.files import requires_root
from harness.programs import assert_error


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def run_script(cluster, script, *options):
    directory = cluster.directory / "work"
    arguments = (*options, "--volume", f"job:{directory}", "--", "sh", "-c", script, directory)
    return cluster.run("run", *arguments, check=False)


@requires_root
def test_user_owns_a_new_volume_and_cannot_read_the_secret(cluster):
    cluster.directory.chmod(0o755)
    script = "id -u; id -G; stat -c %u:%g $0; echo data > $0/file && ! cat $0/../secret"
    assert (cluster.directory / "secret").exists()
    result = run_script(cluster, script, "--size", "1MiB", "--user", "1001:1002")
    assert (result.returncode, result.stdout) == (0, b"1001\n1002\n1001:1002\n")
    assert run_script(cluster, "touch $0/other", "--user", "1003:1003").returncode == 1
    for user in ("1001", "nobody:nogroup", "1:2:3", "-1:0", "4294967295:0"):
        assert_error(run_script(cluster, "true", f"--user={user}"), "invalid_argument")


def test_result_file_tells_the_exit_code_from_an_error(cluster, tmp_path):
    path = tmp_path / "result.json"
    assert_error(run_script(cluster, "true", "--no-create", "--result-file", path), "not_found")
    result = json.loads(path.read_text())
    assert (result["command_exit_code"], result["error"]) == (None, "not_found")
    assert cluster.run_json("volume", "list") == []

    script = f"test -e {path} || exit 5"
    assert run_script(cluster, script, "--size", "1MiB", "--result-file", path).returncode == 5
    volume = {"name": "job", "directory": f"{cluster.directory}/work", "read_only": False}
    assert json.loads(path.read_text()) == {
        "command_exit_code": 5,
        "error": None,
        "message": None,
        "volumes": [{**volume, "created": True}],
        "caches": [], "outputs": [],
    }
    for bad_path in (tmp_path, tmp_path / "missing/result", cluster.directory / "work/result"):
        result = run_script(cluster, "echo ran", "--result-file", bad_path)
        assert_error(result, "invalid_argument")
        assert result.stdout == b""


def test_existing_volume_with_other_parameters_gives_a_warning(cluster):
    cluster.create_volume("job", "--ttl", "1h", size="2MiB")
    for options in ([], ["--size", "2MiB", "--ttl", "60m"], ["--no-create"]):
        assert run_script(cluster, "true", *options).stderr == b""
    assert b"size=2 MiB" in run_script(cluster, "true", "--size", "4MiB").stderr
    assert b"ttl=1h" in run_script(cluster, "true", "--ttl", "2h").stderr


def test_writable_volume_cannot_be_given_twice(cluster, tmp_path):
    assert_error(run_script(cluster, "true", "--volume", f"job:{tmp_path}"), "invalid_argument")
    assert cluster.run_json("volume", "list") == []


@pytest.mark.parametrize("create", [os.mkfifo, lambda path: path.symlink_to("/proc/self/fd/1")])
def test_result_file_replaces_only_a_regular_file(cluster, tmp_path, create):
    create(path := tmp_path / "result")
    mode = path.lstat().st_mode
    result = run_script(cluster, "true", "--size", "1MiB", "--result-file", path)
    assert "not a regular file" in assert_error(result, "invalid_argument")
    assert path.lstat().st_mode == mode


def test_invalid_option_replaces_the_previous_result(cluster, tmp_path):
    path = tmp_path / "result.json"
    for options in (
        ("--size", "1MiBs", "--result-file", path),
        (f"--result-file={path}", "--sael"),
        ("--seal=maybe", "--rm", "--result-file", path),
    ):
        path.write_text(json.dumps({"error": None}))
        assert_error(run_script(cluster, "true", *options), "invalid_argument")
        assert json.loads(path.read_text())["error"] == "invalid_argument"
