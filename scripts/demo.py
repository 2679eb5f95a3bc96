"""Runs a CI job on a local cluster while its daemons and nodes are killed. Usage: demo.py RAMVOL"""

import contextlib
import functools
import hashlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.append(str(REPOSITORY_DIRECTORY / "tests" / "system"))

from harness.waiting import repeat_in_background, wait_until  # noqa: E402

SOURCE_DIRECTORIES = ("include", "src/base", "src/wire")
VOLUME_NAME = "ci-job"
FAULT_OBSERVATION_SECONDS = 2.0

wait_for_step = functools.partial(wait_until, timeout=60, interval=0.01)


class DemoError(Exception):
    pass


def print_step(title: str) -> None:
    print(f"\n{title}", flush=True)


def print_result(text: str) -> None:
    print(f"   {text}", flush=True)


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise DemoError(message)


def run_program(*arguments: object, **options: Any) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    require_condition(result.returncode == 0, f"`{' '.join(command)}` failed: {result.stderr}")
    return str(result.stdout)


class Cluster:
    def __init__(self, program: Path, directory: Path, exit_stack: contextlib.ExitStack) -> None:
        self.program = program
        self.directory = directory
        self.exit_stack = exit_stack
        os.environ["RAMVOL_CONFIG"] = str(directory / "cluster" / "client.toml")
        down_command = [str(program), "cluster", "down", "--dir", str(directory / "cluster")]
        exit_stack.callback(lambda: subprocess.run(down_command, capture_output=True))
        self.run_command("cluster", "up", "--dir", directory / "cluster", "--nodes", 5)

    def run_command(self, *arguments: object) -> Any:
        return json.loads(run_program(self.program, *arguments, "--json") or "null")

    def get_volume_info(self) -> Any:
        return self.run_command("volume", "info", VOLUME_NAME)

    def get_replica_nodes(self) -> list[str]:
        return [replica["node"] for replica in self.get_volume_info()["replicas"]]

    def get_pids(self, field: str, node_names: list[str]) -> list[int]:
        nodes = self.run_command("node", "list")
        return [node[field] for node in nodes if node["name"] in node_names]

    def mount_volume(self, name: str, *options: str) -> tuple[Path, subprocess.Popen[bytes]]:
        path = self.directory / name
        path.mkdir()
        log_path = path.with_suffix(".log")
        with log_path.open("wb") as log_file:
            command = [str(self.program), "mount", VOLUME_NAME, str(path), *options]
            process = subprocess.Popen(command, stderr=log_file, start_new_session=True)
        self.exit_stack.callback(stop_mount, process)
        wait_for_step(lambda: path.is_mount() or process.poll() is not None, f"{path} was mounted")
        require_condition(process.poll() is None, f"cannot mount: {log_path.read_text()}")
        return path, process


def stop_mount(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGCONT)
    process.terminate()
    process.wait()


class BuildJob:
    """Compiles ramvol's own sources on one mount, and verifies each artifact on another."""

    def __init__(self, writer_directory: Path, reader_directory: Path) -> None:
        self.writer_directory = writer_directory
        self.reader_directory = reader_directory
        self.verified_count = 0
        for directory in SOURCE_DIRECTORIES:
            shutil.copytree(REPOSITORY_DIRECTORY / directory, writer_directory / directory)
        (writer_directory / "artifacts").mkdir()
        source_paths = writer_directory.glob("src/wire/*.cc")
        self.sources = sorted(path.relative_to(writer_directory) for path in source_paths)

    def run_ccache(self, *arguments: object) -> str:
        environment = {"PATH": os.environ["PATH"], "CCACHE_DIR": f"{self.writer_directory}/ccache"}
        return run_program("ccache", *arguments, cwd=self.writer_directory, env=environment)

    def build_artifact(self, source: Path) -> None:
        object_path = source.with_suffix(".o")
        self.run_ccache("g++", "-std=c++20", "-Iinclude", "-Isrc", "-c", source, "-o", object_path)
        digest = hashlib.sha256((self.writer_directory / object_path).read_bytes()).digest()
        artifact = Path("artifacts", "-".join(object_path.parts))
        os.rename(self.writer_directory / object_path, self.writer_directory / artifact)
        reader_digest = hashlib.sha256((self.reader_directory / artifact).read_bytes()).digest()
        require_condition(reader_digest == digest, f"{artifact} differs on the second mount")

    def build_all(self) -> None:
        with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as executor:
            self.verified_count += len(list(executor.map(self.build_artifact, self.sources)))

    def build_and_report(self) -> None:
        self.run_ccache("--zero-stats")
        start_time = time.monotonic()
        self.build_all()
        duration = time.monotonic() - start_time
        counters = dict(line.split() for line in self.run_ccache("--print-stats").splitlines())
        print_result(
            f"Built {len(self.sources)} files in {duration:.1f} s "
            f"({counters['cache_miss']} ccache misses). The second mount verified each artifact."
        )


def measure_stall(directory: Path, killed_pids: list[int]) -> float:
    """SIGKILL `killed_pids` during a series of writes. Return the longest latency in ms."""
    durations = []
    with open(directory / "probe", "wb", buffering=0) as file:

        def write_probe() -> None:
            start_time = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            durations.append(time.monotonic() - start_time)

        with repeat_in_background(write_probe, interval=0.001):
            time.sleep(0.1)
            for pid in killed_pids:
                os.kill(pid, signal.SIGKILL)
            time.sleep(FAULT_OBSERVATION_SECONDS)
    return 1000 * max(durations)


def inject_fault(
    cluster: Cluster, job: BuildJob, description: str, pid_field: str, node_names: list[str]
) -> None:
    old_term = cluster.get_volume_info()["raft_term"]
    killed_pids = cluster.get_pids(pid_field, node_names)
    # In a process of its own, because the build's threads would add their waits for the GIL.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        stall = executor.submit(measure_stall, job.writer_directory, killed_pids).result()
    info = cluster.get_volume_info()
    outcome = "no election" if info["raft_term"] == old_term else f"{info['leader']} was elected"
    print_result(f"{description:<42} longest write {stall:6.1f} ms, {outcome}")


def show_crashes(cluster: Cluster, job: BuildJob) -> None:
    job.verified_count = 0
    with repeat_in_background(job.build_all, interval=0):
        inject_fault(cluster, job, "No fault:", "daemon_pid", [])
        leader = cluster.get_volume_info()["leader"]
        inject_fault(cluster, job, "The leader's daemon:", "daemon_pid", [leader])
        inject_fault(cluster, job, "All three daemons:", "daemon_pid", cluster.get_replica_nodes())
        leader = cluster.get_volume_info()["leader"]
        inject_fault(cluster, job, "The leader's anchor, with its RAM:", "anchor_pid", [leader])
    print_result(f"Meanwhile {job.verified_count} artifacts were built and verified without error.")

    print_step(f"4. Replace {leader} with an empty node")
    start_time = time.monotonic()
    cluster.run_command("cluster", "start-node", leader, "--dir", cluster.directory / "cluster")
    wait_for_step(lambda: cluster.get_volume_info()["state"] == "healthy", "the rebuild ended")
    print_result(
        f"The volume is healthy after {time.monotonic() - start_time:.1f} s, "
        f"on {', '.join(cluster.get_replica_nodes())}."
    )


def show_stale_writer(cluster: Cluster, job: BuildJob, mount: subprocess.Popen[bytes]) -> None:
    mount.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    late_writer = subprocess.Popen(
        ["bash", "-c", 'echo "first attempt" > "$0"', job.writer_directory / "result"],
        stderr=subprocess.PIPE,
        text=True,
    )
    print_result("The first mount is stopped in the middle of a write. Its attachment lapses ...")
    job.writer_directory, _ = cluster.mount_volume("retry", "--lease-reads", "--wait", "30s")
    (job.writer_directory / "result").write_text("second attempt")
    print_result(f"The retried job wrote {time.monotonic() - start_time:.1f} s after the pause.")

    mount.send_signal(signal.SIGCONT)
    error_message = late_writer.communicate()[1].strip().rpartition(": ")[2]
    require_condition(late_writer.returncode != 0, "the stale write was accepted")
    content = (job.reader_directory / "result").read_text()
    require_condition(content == "second attempt", f"the reader sees result={content!r}")
    print_result(f'The first mount resumed, and its write was refused: "{error_message}".')
    print_result(f'The second mount reads "{content}".')
    job.build_and_report()


def show_sealed_release(cluster: Cluster, job: BuildJob) -> None:
    artifacts = job.reader_directory / "artifacts"
    directory = cluster.directory / "release"
    start_time = time.monotonic()
    run_program(cluster.program, "run", "--volume", f"release:{directory}", "--size", "256MiB",
                "--async", "--seal", "--", "cp", "-rT", artifacts, directory)
    duration = time.monotonic() - start_time
    run_program(cluster.program, "run", "--volume", f"release:{directory}:ro", "--",
                "diff", "-r", artifacts, directory)
    print_result(f"Created, filled and sealed in {duration:.2f} s. Another job read it back.")


def run_demo(program: Path, directory: Path, exit_stack: contextlib.ExitStack) -> None:
    print_step("1. Start five nodes, create a volume, and mount it twice")
    start_time = time.monotonic()
    cluster = Cluster(program, directory, exit_stack)
    cluster.run_command("volume", "create", VOLUME_NAME)
    # Each call is acknowledged when it returns, so that the second mount can verify it at once.
    writer_directory, writer_mount = cluster.mount_volume("writer", "--lease-reads")
    reader_directory, _ = cluster.mount_volume("reader", "--read-only")
    print_result(
        f"Ready in {time.monotonic() - start_time:.2f} s, "
        f"with replicas in the RAM of {', '.join(cluster.get_replica_nodes())}."
    )

    print_step("2. Compile a part of ramvol with ccache on the first mount")
    job = BuildJob(writer_directory, reader_directory)
    job.build_and_report()

    print_step("3. Keep building, and send SIGKILL to ...")
    show_crashes(cluster, job)

    print_step("5. Pause the writer, and retry its job")
    show_stale_writer(cluster, job, writer_mount)

    print_step("6. Publish the artifacts with `ramvol run --async --seal`")
    show_sealed_release(cluster, job)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="ramvol-demo-"))
    try:
        with contextlib.ExitStack() as exit_stack:
            run_demo(Path(sys.argv[1]).resolve(), directory, exit_stack)
    except (AssertionError, DemoError, OSError, KeyboardInterrupt) as error:
        reason = str(error) or "interrupted"
        print(f"\nThe demo stopped: {reason}\nIts logs are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    print_step("The volume is unmounted and the cluster is stopped.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
