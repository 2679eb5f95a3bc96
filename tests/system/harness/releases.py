"""Locates the programs of earlier releases, which `make test-upgrade` builds."""

import contextlib
import copy
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster

RELEASES_DIRECTORY = Path(os.environ.get("RAMVOL_RELEASES_DIRECTORY", ""))
FEATURE_LEVELS = {"0.4.0": 3}  # Of each release that this one works with.
MAX_FEATURE_LEVEL = 4

requires_releases = pytest.mark.released


def get_released_program(version: str, name: str) -> Path:
    """Return the path of the program `name`, such as "ramvold", in the release `version`."""
    return RELEASES_DIRECTORY / version / "build" / "bin" / name


def get_daemon_path(cluster: Cluster) -> Path:
    """Return the daemon of the release whose commands the view `cluster` runs."""
    return cluster.program.with_name("ramvold")


def use_released_program(cluster: Cluster, version: str) -> Cluster:
    """Return a view of `cluster` whose commands are those of the release `version`."""
    view = copy.copy(cluster)
    view.program = get_released_program(version, "ramvol")
    return view


def combine_programs(directory: Path, program: Path, daemon: Path) -> Path:
    """Return a copy of the `ramvol` at `program` that starts `daemon`, with that one's anchor."""
    for path in (daemon, daemon.with_name("ramvol-anchor")):
        (directory / path.name).symlink_to(path)
    return Path(shutil.copy(program, directory))


@contextlib.contextmanager
def run_cluster(
    directory: Path, node_count: int, segment_size: str, program: Path
) -> Iterator[Cluster]:
    cluster = Cluster(directory, program)
    try:
        cluster.start(node_count, segment_size)
        yield cluster
    finally:
        cluster.stop()
    cluster.assert_no_crash()


def run_released_cluster(
    directory: Path, node_count: int, segment_size: str, version: str
) -> contextlib.AbstractContextManager[Cluster]:
    """Run anchors and daemons of the release `version`. Yield a view with its commands."""
    return run_cluster(directory, node_count, segment_size, get_released_program(version, "ramvol"))


def run_unfinalized_cluster(
    directory: Path, node_count: int, program_directory: Path
) -> contextlib.AbstractContextManager[Cluster]:
    """Run daemons of 0.4.0 at feature level 2. Yield a view with the commands of 0.3.0."""
    program = combine_programs(program_directory, get_released_program("0.3.0", "ramvol"),
                               get_released_program("0.4.0", "ramvold"))
    return run_cluster(directory, node_count, "256MiB", program)
