"""libramvol.so, used from C and from C++."""

import pytest

from harness.programs import BUILD_DIRECTORY, run_command

PUBLIC_PREFIXES = (
    "RAMVOL_0",
    "ramvol_",
    "ramvol::Attachment::",
    "ramvol::Client::",
    "ramvol::WriteBatch::",
    "ramvol::format_error",
    "ramvol::get_error_name",
)


@pytest.mark.parametrize("program", ["library_c_test", "library_cpp_test"])
def test_program_passes_on_a_cluster(cluster, program):
    run_command(BUILD_DIRECTORY / "tests" / program, env=cluster.environment)


@pytest.mark.parametrize("program", ["library_c_test", "library_cpp_test"])
def test_program_passes_with_the_token_of_a_tenant(cluster, program):
    cluster.run("tenant", "create", "red", "--quota", "unlimited")
    runner, _ = cluster.issue_token("--tenant", "red")
    run_command(BUILD_DIRECTORY / "tests" / program, env=runner.environment)


def test_library_exports_only_the_public_api():
    library_path = BUILD_DIRECTORY / "lib" / "libramvol.so"
    options = ("--dynamic", "--demangle", "--defined-only", "--just-symbols")
    symbols = run_command("nm", *options, library_path).stdout.decode().splitlines()
    assert "ramvol_open_client@@RAMVOL_0" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith(PUBLIC_PREFIXES)] == []
