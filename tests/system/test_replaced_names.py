"""A name that always has a volume is found by every client, also while an output replaces it."""

import concurrent.futures
import itertools
import subprocess
import threading

import pytest

from harness.clients import VolumeError, start_api_client
from harness.files import MIB
from harness.programs import EXIT_CODES

REPLACEMENT_COUNT = 25


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


def replace_artifact(cluster):
    cluster.run("run", "--output", f"artifact:{cluster.make_path('out')}:replace,size=1MiB",
                "--", "true")


def test_no_client_gets_not_found_during_replacements(cluster):
    is_done = threading.Event()

    def repeat_command(*arguments):
        while not is_done.is_set():
            result = cluster.run(*arguments, check=False)
            assert result.returncode != EXIT_CODES["not_found"], result.stderr

    def repeat_clone():
        for index in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            cluster.run("volume", "clone", "artifact", f"clone-{index}")
            cluster.run("volume", "delete", f"clone-{index}")

    def repeat_library_attach():
        with start_api_client(cluster) as client:
            while not is_done.is_set():
                client.run_command("attach", "artifact", "read", 0)
                client.run_command("release")
                with pytest.raises(VolumeError, match="sealed"):
                    client.run_command("attach", "artifact", "write", 0)

    commands = [
        ("volume", "export", "artifact"),
        ("volume", "verify", "artifact"),
        ("volume", "seal", "artifact"),
        ("volume", "update", "artifact", "--ttl", "1h"),
        ("read", "artifact"),
        ("nbd", "artifact", "--read-only", "--socket", cluster.make_path("socket")),
        ("run", "--volume", f"artifact:{cluster.make_path('in')}:ro", "--", "true"),
    ]
    replace_artifact(cluster)
    with concurrent.futures.ThreadPoolExecutor(len(commands) + 2) as executor:
        futures = [executor.submit(repeat_command, *command) for command in commands]
        futures += [executor.submit(repeat_clone), executor.submit(repeat_library_attach)]
        try:
            for _ in range(REPLACEMENT_COUNT):
                replace_artifact(cluster)
        finally:
            is_done.set()
    for future in futures:
        future.result()


def test_export_of_an_unsealed_volume_that_is_replaced_is_busy(cluster):
    directory = cluster.make_path("data")
    cluster.run("run", "--size", "64MiB", "--volume", f"artifact:{directory}",
                "--", "sh", "-c", f"head -c {48 * MIB} /dev/urandom > {directory}/file")
    process, log_path = cluster.spawn("volume", "export", "artifact", stdout=subprocess.PIPE)
    process.stdout.read(1)
    replace_artifact(cluster)
    process.stdout.read()

    assert process.wait(30) == EXIT_CODES["busy"], log_path.read_text()
    assert "was replaced during the export" in log_path.read_text()
