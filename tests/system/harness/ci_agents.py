"""Agents that execute the text of the recipes in packaging/ci, step by step as their CI systems do.

Only ActAgent uses a real runner. The others implement just what the recipes use.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import yaml

from harness.cluster import Cluster
from harness.programs import REPOSITORY_DIRECTORY, run_command

RECIPE_DIRECTORY = REPOSITORY_DIRECTORY / "packaging" / "ci"
ACTION_DIRECTORY = RECIPE_DIRECTORY / "github-action"
PROJECT_NAME = "project"
PIPELINE_ID = "42"

Variables = dict[str, str]


class Agent:
    """Runs one job at a time, always in the same checkout of the repository `origin`."""

    def __init__(self, cluster: Cluster, origin: Path | None = None) -> None:
        self.cluster = cluster
        self.directory = cluster.make_path("agent")
        self.checkout = self.directory / "checkout"
        self.log_path = cluster.make_path("job.log")
        self.status = "success"  # Or failure, cancelled or killed.
        self.environment = {
            **cluster.environment,
            "PATH": f"{cluster.program.parent}:{os.environ['PATH']}",
            "HOME": str(self.directory),
        }
        self.command_prefix: list[str] = []  # Runs each step as another user.
        self._process: subprocess.Popen[bytes] | None = None
        self._executor = ThreadPoolExecutor(1)
        self.checkout.mkdir(parents=True)
        if origin:
            run_command("git", "clone", origin, self.checkout)

    def check_out(self, branch: str) -> None:
        run_command("git", "fetch", cwd=self.checkout)
        run_command("git", "checkout", "-fB", branch, f"origin/{branch}", cwd=self.checkout)
        run_command("git", "clean", "-ffdx", cwd=self.checkout)

    def start_job(self, name: str, branch: str = "main", hook: str = "true") -> Future[str]:
        """The project's build runs the shell command `hook`. The result is the job's status."""
        self.check_out(branch)
        self.status = "success"
        self.environment["BUILD_HOOK"] = hook
        self.log_path.write_text("")
        return self._executor.submit(self._finish_job, name, branch)

    def run_job(self, name: str, branch: str = "main", hook: str = "true") -> str:
        return self.start_job(name, branch, hook).result()

    def cancel_job(self) -> None:
        self._signal_step("cancelled", signal.SIGTERM)

    def interrupt_step(self) -> None:
        """Cancel the job by SIGINT to the first process of its step, without its children."""
        self.status = "cancelled"
        assert self._process
        self._process.send_signal(signal.SIGINT)

    def kill_job(self) -> None:
        """End the current step and skip all others, as after a crash of the agent."""
        self._signal_step("killed", signal.SIGKILL)

    def list_mounts(self) -> list[str]:
        paths = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
        return sorted({path for path in paths if path.startswith(f"{self.directory}/")})

    def stop(self) -> None:
        self.kill_job()
        self._executor.shutdown()
        for path in self.directory.glob("*/sccache.sock"):
            variables = self.environment | {"SCCACHE_SERVER_UDS": str(path)}
            run_command("sccache", "--stop-server", env=variables, check=False)
        for mount_path in reversed(self.list_mounts()):
            self.cluster.run("unmount", mount_path, check=False)

    def format_key(self, tool: str, branch: str) -> str:
        return f"{PROJECT_NAME}/{tool}/{branch}"

    def _finish_job(self, name: str, branch: str) -> str:
        self._run_steps(name, branch)
        return self.status

    def _run_steps(self, name: str, branch: str) -> None:
        raise NotImplementedError

    def _signal_step(self, status: str, signal_number: signal.Signals) -> None:
        self.status = status
        if (process := self._process) and process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)

    def _run_step(self, command: list[str], variables: Variables, may_fail: bool = False) -> None:
        if self.status == "killed":
            return
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                self.command_prefix + command, cwd=self.checkout, env=self.environment | variables,
                stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True,
            )
        if self._process.wait() != 0 and self.status == "success" and not may_fail:
            self.status = "failure"


class GithubAgent(Agent):
    """Runs the action's entry points with the variables and files of GitHub's runner."""

    def __init__(self, cluster: Cluster, origin: Path | None = None) -> None:
        super().__init__(cluster, origin)
        self.temporary_directory = self.directory / "temp"
        self.action_directory = ACTION_DIRECTORY
        self._action = yaml.safe_load((ACTION_DIRECTORY / "action.yml").read_text())
        self.begin_job()

    def begin_job(self, branch: str = "main") -> None:
        shutil.rmtree(self.temporary_directory, ignore_errors=True)
        self.temporary_directory.mkdir(exist_ok=True)
        self.status = "success"
        self._post_steps: list[tuple[dict[str, Any], Variables]] = []
        self._job_variables = {
            "RUNNER_TEMP": str(self.temporary_directory),
            "GITHUB_WORKSPACE": str(self.checkout),
        }
        self._context = {
            "runner.temp": str(self.temporary_directory),
            "github.repository": PROJECT_NAME,
            "github.ref": f"refs/heads/{branch}",
            "github.run_id": PIPELINE_ID,
        }

    def run_main_step(self, inputs: dict[str, Any]) -> Variables:
        """Return the step's outputs."""
        state, outputs = self._run_entry_point("main", inputs, {})
        assert set(outputs) <= set(self._action["outputs"])
        self._post_steps.append((inputs, state))
        return outputs

    def run_post_steps(self) -> str:
        """Return the job's status."""
        assert self._action["runs"]["post-if"] == "always()"
        while self._post_steps:
            self._run_entry_point("post", *self._post_steps.pop())
        return self.status

    def format_key(self, tool: str, branch: str) -> str:
        return super().format_key(tool, f"refs/heads/{branch}")

    def _run_steps(self, name: str, branch: str) -> None:
        workflow = yaml.safe_load((RECIPE_DIRECTORY / "github-workflow.yml").read_text())
        self.begin_job(branch)
        for step in workflow["jobs"][name]["steps"]:
            if self.status != "success" or step.get("uses") == "actions/checkout@v4":
                continue
            if "run" in step:
                self._run_step(["bash", "-ec", self._evaluate(step["run"])], self._job_variables)
            else:
                self.run_main_step(step["with"])
        self.run_post_steps()

    def _evaluate(self, value: object) -> str:
        context = self._context | {"job.status": self.status}
        text = str(value).lower() if isinstance(value, bool) else str(value)
        return re.sub(r"\$\{\{ (\S+) }}", lambda match: context[match[1]], text)

    def _run_entry_point(
        self, stage: str, inputs: dict[str, Any], state: Variables
    ) -> tuple[Variables, Variables]:
        """Return the state and the outputs that the entry point has stored."""
        assert set(inputs) <= set(self._action["inputs"])
        variables = self._job_variables | {f"STATE_{name}": text for name, text in state.items()}
        for name, definition in self._action["inputs"].items():
            value = inputs.get(name, definition.get("default", ""))
            variables[f"INPUT_{name.upper()}"] = self._evaluate(value)
        paths = [self.directory / name for name in ("GITHUB_ENV", "GITHUB_STATE", "GITHUB_OUTPUT")]
        for path in paths:
            path.write_text("")
            path.chmod(0o666)
            variables[path.name] = str(path)
        script_path = self.action_directory / self._action["runs"][stage]
        self._run_step(["node", str(script_path)], variables)
        job_variables, state, outputs = map(read_command_file, paths)
        self._job_variables |= job_variables
        return state, outputs


def read_command_file(path: Path) -> Variables:
    entries = re.findall(r"^(\S+)<<(\S+)\n(.*?)\n\2$", path.read_text(), re.MULTILINE | re.DOTALL)
    return {name: value for name, _, value in entries}


class ActAgent(GithubAgent):
    """Runs the workflow with `act`, on this host. That also runs the jobs that a job needs."""

    def cancel_job(self) -> None:
        self.interrupt_step()

    def _run_steps(self, name: str, branch: str) -> None:
        shutil.copytree(ACTION_DIRECTORY, self.checkout / ".github" / "actions" / "ramvol")
        command = [
            "act", "push", "--job", name, "--platform", "self-hosted=-self-hosted",
            "--workflows", str(RECIPE_DIRECTORY / "github-workflow.yml"),
            "--action-offline-mode", "--no-cache-server", "--container-daemon-socket", "-",
            "--action-cache-path", str(self.directory / "act"),
            "--env", f"GITHUB_REPOSITORY={PROJECT_NAME}", "--env", f"GITHUB_RUN_ID={PIPELINE_ID}",
        ]
        variables = {
            "ACT_DISABLE_VERSION_CHECK": "1",
            "DOCKER_HOST": f"unix://{self.directory}/no-docker.sock",
        }
        self._run_step(command, variables)


class GitlabAgent(Agent):
    """`before_script` and `script` share a shell. A failure of `after_script` is ignored."""

    def _run_steps(self, name: str, branch: str) -> None:
        pipeline = yaml.safe_load((RECIPE_DIRECTORY / "gitlab-ci.yml").read_text())
        job = pipeline["default"] | pipeline[name]
        variables = {
            "CI_PROJECT_DIR": str(self.checkout),
            "CI_PROJECT_ID": PROJECT_NAME,
            "CI_PIPELINE_ID": PIPELINE_ID,
            "CI_COMMIT_REF_SLUG": branch,
        }
        for variable_name, value in pipeline["variables"].items():
            variables[variable_name] = re.sub(r"\$\{(\w+)}", lambda m: variables[m[1]], value)
        shell = ["bash", "-eo", "pipefail", "-c"]
        self._run_step([*shell, "\n".join(job["before_script"] + job["script"])], variables)
        self._run_step([*shell, "\n".join(job["after_script"])], variables, may_fail=True)


class BuildkiteAgent(Agent):
    def _run_steps(self, name: str, branch: str) -> None:
        pipeline = yaml.safe_load((RECIPE_DIRECTORY / "buildkite-pipeline.yml").read_text())
        (command,) = [step["command"] for step in pipeline["steps"] if step["key"] == name]
        assert "$" not in command.replace("$$", ""), "the upload would expand this variable"
        variables = {
            "BUILDKITE_BUILD_CHECKOUT_PATH": str(self.checkout),
            "BUILDKITE_PIPELINE_SLUG": PROJECT_NAME,
            "BUILDKITE_BUILD_ID": PIPELINE_ID,
            "BUILDKITE_BRANCH": branch,
        }
        self._run_step(["bash", "-ec", command.replace("$$", "$")], variables)
