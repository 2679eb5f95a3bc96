"""Restricts tests that damage the machine to the guests of `make test-kernels`."""

from pathlib import Path

import pytest

requires_guest = pytest.mark.skipif(
    "ramvol.guest" not in Path("/proc/cmdline").read_text().split(),
    reason="runs only under `make test-kernels`",
)
