"""Locates the programs of earlier releases, which `make test-upgrade` builds."""

import contextlib
import copy
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster

RELEASES_DIRECTORY = Path(os.environ.get("RAMVOL_RELEASES_DIRECTORY", ""))
OLDEST_SUPPORTED_RELEASE = "0.3.0"
FEATURE_LEVELS = {"0.3.0": 2, "0.4.0": 3}  # Of each release that this one works with.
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


@contextlib.contextmanager
def run_released_cluster(
    directory: Path, node_count: int, segment_size: str, version: str
) -> Iterator[Cluster]:
    """Run anchors and daemons of the release `version`. Yield a view with its commands."""
    cluster = Cluster(directory, get_released_program(version, "ramvol"))
    try:
        cluster.start(node_count, segment_size)
        yield cluster
    finally:
        cluster.stop()
    cluster.assert_no_crash()
