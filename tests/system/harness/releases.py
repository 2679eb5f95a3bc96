"""Locates the programs of earlier releases, which `make test-upgrade` builds."""

import os
from pathlib import Path

import pytest

RELEASES_DIRECTORY = Path(os.environ.get("RAMVOL_RELEASES_DIRECTORY", ""))

requires_releases = pytest.mark.skipif(
    not RELEASES_DIRECTORY.name, reason="run `make test-upgrade`"
)


def get_released_program(version: str, name: str) -> Path:
    """Return the path of the program `name`, such as "ramvold", in the release `version`."""
    return RELEASES_DIRECTORY / version / "build" / "bin" / name
