"""The result file of `ramvol run`, and the reports of `mount --json` and `unmount --json`."""

import json
import re
from pathlib import Path
from typing import Any


def omit_measurements(mount: dict[str, Any]) -> dict[str, Any]:
    """Return the report of one mount without the fields that differ between equal jobs."""
    varying_names = ("directory", "statistics", "stall_warning")
    return {name: value for name, value in mount.items() if name not in varying_names}


def read_mounts(path: Path, array_name: str) -> list[dict[str, Any]]:
    return [omit_measurements(mount) for mount in json.loads(path.read_text())[array_name]]


def omit_stall_warnings(stderr: str) -> str:
    """A stall is neither an error nor a reason not to publish, and a loaded machine causes some."""
    return re.sub(r"warning: [^\n]* has stalled for [^\n]*\n", "", stderr)


def read_job_log(log_path: Path) -> str:
    """Return the output of a spawned job and of its command, without the warnings of stalls."""
    return omit_stall_warnings(log_path.read_text())
