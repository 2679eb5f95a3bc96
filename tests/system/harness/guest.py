"""Selects and sizes tests by whether they run in a guest of `make test-kernels`."""

import os
from pathlib import Path

import pytest

KERNEL_PARAMETERS = Path("/proc/cmdline").read_text().split()
IS_EMULATED = "ramvol.emulated" in KERNEL_PARAMETERS
# An emulated CPU is 20 to 30 times slower, so a test that is scaled by this still takes longer.
EMULATION_FACTOR = 10 if IS_EMULATED else 1
# The guests of one kernel divide the tests among them.
GUEST_INDEX = int(os.environ.get("RAMVOL_GUEST_INDEX", 0))
GUEST_COUNT = int(os.environ.get("RAMVOL_GUEST_COUNT", 1))

requires_guest = pytest.mark.skipif(
    "ramvol.guest" not in KERNEL_PARAMETERS, reason="would damage a machine that is not a guest"
)
requires_native_speed = pytest.mark.skipif(
    IS_EMULATED, reason="an emulated CPU cannot keep its schedule"
)


def scale_count(native_count: int) -> int:
    """Return how often to repeat a step on this CPU."""
    return native_count // EMULATION_FACTOR
