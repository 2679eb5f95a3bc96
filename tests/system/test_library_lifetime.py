"""libramvol.so at the exit of its process, and across fork()."""

import pytest

from harness.files import MIB
from harness.front_ends import has_thread_sanitizer
from harness.programs import BUILD_DIRECTORY, run_command


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("disk", kind="block")
    config_path = cluster.make_path("tls.toml")
    config_path.write_text(cluster.config_path.read_text() + 'tls = "always"\n')
    return cluster.use_config(config_path)


def run_case(cluster, name):
    # A child that has only the forking thread cannot check for leaks.
    environment = {**cluster.environment, "LSAN_OPTIONS": "detect_leaks=0"}
    run_command(BUILD_DIRECTORY / "tests" / "library_lifetime_test", name, env=environment)


@pytest.mark.parametrize("name", ["remaining_time", "fork", "exit_handler"])
def test_program_passes(cluster, name):
    if name == "fork" and has_thread_sanitizer():
        pytest.skip("ThreadSanitizer supports no new thread in the child of a threaded process")
    run_case(cluster, name)


def test_static_attachment_completes_its_writes_at_exit(cluster):
    run_case(cluster, "pending_writes")
    assert cluster.read_volume("disk", 48 * MIB).count(1) == 48 * MIB
