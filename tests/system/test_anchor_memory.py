"""Anchors that share a memory limit never have segments that together exceed it."""

import json
import secrets
import sys

from harness.files import requires_root
from harness.programs import RAMVOL_ANCHOR, run_command

# Hides the anchors of other tests, and ends those of this one. The limit is 160 MiB.
SANDBOX = (
    *("unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-ec"),
    "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory;"
    ' echo 167772160 | tee memory.max > memory/memory.limit_in_bytes; exec "$@"',
    "sh",
)
# Starts the commands of each group together. Prints the error, or null, of each one.
LAUNCHER_SOURCE = """
import json, subprocess, sys
errors, running_anchors = [], []
for group in json.loads(sys.argv[1]):
    anchors = [subprocess.Popen(command, stdout=-1, stderr=-1, text=True) for command in group]
    errors += [None if anchor.stdout.readline() else anchor.stderr.read() for anchor in anchors]
    running_anchors += anchors
print(json.dumps(errors))
"""


def start_anchors(directory, groups):
    secret_path = directory / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(32))
    program = [str(RAMVOL_ANCHOR), "--listen=127.0.0.1:0", f"--secret-file={secret_path}"]
    commands = [[[*program, *options.split()] for options in group] for group in groups]
    result = run_command(*SANDBOX, sys.executable, "-c", LAUNCHER_SOURCE, json.dumps(commands))
    return json.loads(result.stdout)


@requires_root
def test_anchor_counts_the_segments_of_running_anchors(tmp_path):
    sizes = ["64MiB", "128MiB", "64MiB", "64MiB", "64MiB --allow-overcommit"]
    errors = start_anchors(tmp_path, [[f"--segment-size={size}"] for size in sizes])
    assert [error is None for error in errors] == [True, False, True, False, True]
    assert errors[3].startswith("invalid_argument: memory_limit=160 MiB of cgroup=/ cannot hold")
    assert "segment_size=64 MiB beside the 128 MiB" in errors[3]


@requires_root
def test_anchors_that_start_together_stay_within_the_limit(tmp_path):
    errors = start_anchors(tmp_path, [["--segment-size=64MiB"] * 4])
    assert errors.count(None) == 2, errors
