"""Selects tests by whether they run in a guest of `make test-kernels`."""

from pathlib import Path

import pytest

KERNEL_PARAMETERS = Path("/proc/cmdline").read_text().split()

requires_guest = pytest.mark.skipif(
    "ramvol.guest" not in KERNEL_PARAMETERS, reason="would damage a machine that is not a guest"
)
requires_native_speed = pytest.mark.skipif(
    "ramvol.emulated" in KERNEL_PARAMETERS, reason="an emulated CPU cannot keep its schedule"
)
