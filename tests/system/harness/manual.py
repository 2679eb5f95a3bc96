"""Runs the shell commands of the README and of the pages in docs."""

import re
from pathlib import Path

import yaml

from harness.programs import REPOSITORY_DIRECTORY, run_command


def read_command_blocks(page_name: str, section_title: str | None = None) -> list[str]:
    """Return the ```sh blocks of a page, or of one of its sections."""
    text = (REPOSITORY_DIRECTORY / page_name).read_text()
    if section_title:
        text = text.split(f"\n## {section_title}\n")[1].split("\n## ")[0]
    return re.findall(r"^ *```sh\n(.*?)^ *```", text, re.MULTILINE | re.DOTALL)


def read_commands(page_name: str) -> str:
    """Return the ```sh blocks of a page as one script."""
    return "".join(read_command_blocks(page_name))


def read_workflow_commands(page_name: str) -> str:
    """Return the `run` steps of the page's GitHub Actions workflow as one script."""
    text = (REPOSITORY_DIRECTORY / page_name).read_text()
    (workflow,) = re.findall(r"^```yaml\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    jobs = yaml.safe_load(workflow)["jobs"].values()
    return "\n".join(step["run"] for job in jobs for step in job["steps"] if "run" in step)


def make_workflow_variables(temporary_directory: Path) -> dict[str, str]:
    temporary_directory.mkdir()
    return {"GITHUB_RUN_ID": "42", "GITHUB_REF": "refs/pull/7/merge",
            "RUNNER_TEMP": str(temporary_directory)}


def run_script(script: str, directory: Path, environment: dict[str, str]) -> str:
    """Return the output of `script`, every command of which must succeed."""
    command = ("bash", "-euxo", "pipefail", "-c", script)
    return run_command(*command, cwd=directory, env=environment, timeout=280).stdout.decode()


def check_recipes(directory: Path, environment: dict[str, str]) -> None:
    (directory / "testdata").mkdir(parents=True)
    (directory / "testdata" / "input").write_text("fixture")
    (directory / "app.c").write_text("int main(void) { return 0; }\n")
    (directory / "Makefile").write_text("app: app.o\n")
    script = read_commands("docs/recipes.md")
    run_script(script, directory, environment)
    variables = make_workflow_variables(directory.parent / "runner")
    run_script(read_workflow_commands("docs/recipes.md"), directory, environment | variables)

    # Only the first job of main compiled. The branch inherited its miss, and has had two hits.
    ccache_script = script[: script.index("ramvol run --volume artifacts")]
    output = run_script(ccache_script, directory, environment)
    assert re.search(r"Hits: +2 / +3", output), output
