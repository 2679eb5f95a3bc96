"""The commands of the README and of outputs.md. test_package.py runs those of the recipes."""

import os
import re
import signal
from pathlib import Path

from harness.manual import (
    make_workflow_variables, read_commands, read_workflow_commands, run_script,
)
from harness.programs import BUILD_DIRECTORY, RAMVOL, REPOSITORY_DIRECTORY, run_command
from harness.waiting import wait_until

# `make` and `make test` are what runs this test, so here they only print their commands.
MAKE_FUNCTION = f"""
make() {{
  local mode=--dry-run
  [[ $* != demo ]] || mode=--old-file=all
  command make -C '{REPOSITORY_DIRECTORY}' BUILD='{BUILD_DIRECTORY}' $mode "$@"
}}
"""


def test_readme_commands(cluster_directory_factory):
    directory = cluster_directory_factory()
    (directory / "build").symlink_to(BUILD_DIRECTORY)
    script = read_commands("README.md").replace("/tmp/", f"{directory}/")
    try:
        output = run_script(MAKE_FUNCTION + script, directory, dict(os.environ))
    finally:
        run_command(RAMVOL, "cluster", "down", "--dir", directory / "cluster", check=False)
    assert "the cluster is stopped" in output and "healthy" in output
    assert re.search(r"Hits: +1 / +2", output), output


def test_output_commands(start_cluster, tmp_path):
    cluster = start_cluster(3, "5GiB")
    (tmp_path / "Makefile").write_text("install:\n\tmkdir src; cd src; touch $(DESTDIR)/app\n")
    scripts = {"test.sh": "test -e $1/app", "build.sh": "touch $1/app", "npm": "touch out/app"}
    for name, script in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    path = f"{tmp_path}:{RAMVOL.parent}:{os.environ['PATH']}"
    run_script(read_commands("docs/outputs.md"), tmp_path, cluster.environment | {"PATH": path})


def test_killed_workflow_leaves_a_workspace_that_git_can_clean(start_cluster):
    cluster = start_cluster(3, "4GiB")
    workspace = cluster.make_path("workspace")
    run_command("git", "init", workspace)
    (workspace / "Makefile").write_text("app:\n\ttouch started; sleep 100\n")
    cluster.environment |= make_workflow_variables(cluster.make_path("runner"))
    cluster.environment["PATH"] = f"{RAMVOL.parent}:{os.defpath}"
    script = read_workflow_commands("docs/recipes.md")
    job, _ = cluster.spawn("-ec", script, program=Path("bash"), cwd=workspace,
                           start_new_session=True)
    wait_until((workspace / "started").exists, "make had started")

    os.killpg(job.pid, signal.SIGKILL)
    job.wait()

    run_command("git", "clean", "-ffdx", cwd=workspace)
    (workspace / "Makefile").write_text("app:\n\tcp /bin/true app\n")
    run_script(script, workspace, cluster.environment | {"GITHUB_RUN_ID": "43"})
