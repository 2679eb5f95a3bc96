"""Usage errors and help, which need no cluster."""

import os
import re
import stat

import pytest

from harness.programs import BUILD_DIRECTORY, RAMVOL, assert_error, run_command

ENVIRONMENT = {name: value for name, value in os.environ.items() if name != "RAMVOL_CONFIG"}


def run_ramvol(*arguments):
    return run_command(RAMVOL, *arguments, check=False, env=ENVIRONMENT)


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("", "ramvol --help"),
        ("volumes", '"volumes"'),
        ("volume", "ramvol volume --help"),
        ("volume create", "NAME"),
        ("volume create v w", '"w"'),
        ("volume create v --sise 1", '"--sise"'),
        ("volume create v --size 2XB", '"2XB"'),
        ("volume create v --size 99999999999999999999", "exceeds"),
        ("volume create v --kind disk", "--kind"),
        ("volume create v --ttl soon", '"soon"'),
        ("write v --offset=-1", "--offset"),
        ("write v --wait 1y", "--wait"),
        ("read v --length 1.5", "--length"),
        ("nbd v", "--socket"),
        ("cluster upgrade", "--daemon"),
        ("scenario upgrade", "--daemon"),
        ("scenario pause --external --node node-1", "--external"),
        ("scenario anchor-loss --fill 85 --volumes 3", "--fill"),
        ("scenario peak --size 3", "--size"),
        ("scenario merge /dev/null", "/dev/null"),
        ("status", "RAMVOL_CONFIG"),
        ("status --config /nonexistent.toml", "/nonexistent.toml"),
        ("--config /nonexistent.toml status", "/nonexistent.toml"),
    ],
)
def test_usage_error_names_its_cause(command, expected_text):
    result = run_ramvol(*command.split())

    message = assert_error(result, "invalid_argument")
    assert expected_text in message
    assert message.count("\n") == 1
    assert result.stdout == b""


@pytest.mark.parametrize("command", [
    "--config", "status --config", "run --config", "volume import v --config", "bench --config",
    "run --result-file", "volume create v --near", "read v --offset", "token create --write",
    "cluster upgrade --daemon", "monitor --listen",
])
def test_empty_value_as_from_an_unset_variable_is_refused(command):
    result = run_ramvol(*command.split(), "", *(["status"] if command == "--config" else []))

    assert f"{command.split()[-1]}: the value is empty" in assert_error(result, "invalid_argument")


@pytest.mark.parametrize("command", ["", "volume", "volume create", "cluster upgrade", "nbd"])
def test_help_goes_to_stdout(command):
    result = run_ramvol(*command.split(), "--help")

    assert result.returncode == 0
    assert f"Usage: ramvol {command}" in result.stdout.decode()


def test_configure_writes_private_secret_and_never_replaces_it(tmp_path):
    directory = tmp_path / "new" / "ramvol"
    command = ("cluster", "configure", "--dir", directory, "--seed", "127.0.0.1:1,127.0.0.1:2")

    assert run_ramvol(*command).returncode == 0
    secret = (directory / "secret").read_text()
    assert stat.S_IMODE((directory / "secret").stat().st_mode) == 0o600
    assert "127.0.0.1:2" in (directory / "client.toml").read_text()

    assert_error(run_ramvol(*command), "already_exists")
    (directory / "client.toml").unlink()
    assert run_ramvol(*command).returncode == 0
    assert (directory / "secret").read_text() == secret


@pytest.mark.parametrize("path", ["bin/ramvol", "bin/ramvold", "lib/libramvol.so"])
def test_libfmt_is_loaded_before_the_older_copy_in_libspdlog(path):
    """That copy aborts if an error message quotes invalid UTF-8, such as the byte 0xc0."""
    dynamic_section = run_command("readelf", "--dynamic", BUILD_DIRECTORY / path).stdout.decode()

    assert re.findall(r"\[lib(fmt|spdlog)\.", dynamic_section)[0] == "fmt"
