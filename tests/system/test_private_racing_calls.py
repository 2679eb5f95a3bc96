"""After concurrent random calls, a job's view of its directory equals what it has published."""

import json
import shutil
from pathlib import Path

import pytest

from harness.files import PROVIDE_FUSE, requires_root, requires_staging
from harness.guest import scale_count
from harness.private_directories import mount_published_tree
from harness.private_mounts import NOBODY
from harness.programs import RAMVOL, run_command

SOURCE = (Path(__file__).parent / "harness/racing_calls.py").read_text()
PROGRAM = ("/usr/bin/python3", "-c", SOURCE)
# The kind for mount_published_tree(), and the options of `ramvol run`.
DIRECTORIES = {
    "cache": ("cache", ["--cache", "key:tree:required"]),
    "unstaged-output": ("output", ["--output", "key:tree:no-staging"]),
    "staged-output": ("output", ["--output", "key:tree"]),
    "volume": ("volume", ["--volume", "key:tree"]),
    "async-volume": ("volume", ["--volume", "key:tree", "--async"]),
}


@pytest.mark.parametrize("name, has_root", [
    *((name, True) for name in DIRECTORIES if name != "staged-output"),
    pytest.param("staged-output", True, marks=requires_staging),
    *((name, False) for name in ("cache", "unstaged-output", "async-volume")),
])
@requires_root
def test_racing_calls_leave_the_view_equal_to_the_published_tree(
    cluster, is_full_size, name, has_root
):
    kind, options = DIRECTORIES[name]
    cluster.directory.chmod(0o755)
    home = cluster.make_path("home")
    home.mkdir()
    shutil.copy(RAMVOL, home)
    shutil.copy(cluster.issue_token("--tenant", "default")[0].config_path, home / "job.toml")
    run_command("chown", "-R", NOBODY, home)
    prefix = () if has_root else (
        *PROVIDE_FUSE, "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"
    )
    for seed in range(2 if kind == "cache" else 1):  # The second job inherits the files.
        job = run_command(
            *prefix, "./ramvol", "--config", "job.toml", "run", "--size", "32MiB", *options, "--",
            *PROGRAM, "tree", seed, scale_count(20_000 if is_full_size else 1000),
            cwd=home, timeout=280,
        )
        with mount_published_tree(cluster, kind, "key") as published:
            published_tree = json.loads(run_command(*PROGRAM, published.path, seed, 0).stdout)
        assert json.loads(job.stdout) == published_tree
