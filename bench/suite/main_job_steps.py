"""The steps of bench/main_job.py on one machine."""

import hashlib
import os
import random
import shutil
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import tcp_server
from .main_job_machine import (FIXTURE_COUNT, LIVE_VOLUME_NAME, JsonObject, Machine,
                               generate_files)

STEP_KINDS = ("tmpfs", "tcp", "volume", "pipeline", "check", "delete")
FOLLOWER_COUNT = 2
TCP_CONNECTION_COUNT = 8

MARK = 'mark() { echo "$1 $EPOCHREALTIME"; }; set -e; mark mounted; '
ARCHIVE = ('tar --sort=name -cf "$2/artifact.tmp" -C {} tree; '
           'mv "$2/artifact.tmp" "$2/artifact.tar"; ')
# $3 is the file of --hold, and $4 a pipe without data, on which the shell sleeps without a process.
COPY_SCRIPT = MARK + 'cp -r "$1/tree" "$2/"; ' + ARCHIVE.format('"$2"') + '''mark worked; count=0
    if [ -n "$3" ]; then
      exec 9<>"$4"; until [ -e "$3" ]; do echo $((++count)) >> "$2/log"; read -t 2 -u 9 || :; done
    fi
    echo $count > "$2/count"; mark ended; times'''
PIPELINE_SCRIPT = (MARK + ARCHIVE.format('"$1"') +
                   'echo $$ > "$1/entry"; echo 0 > "$2/count"; mark worked; mark ended; times')
CHECK_SCRIPT = MARK + '''echo digest $(tar -xOf "$1/artifact.tar" | sha256sum)
    read count < "$1/count"; [ $count = 0 ] || seq $count | cmp - "$1/log"
    mark worked; mark ended; times'''


def get_fixture_index(host_index: int, job_index: int) -> int:
    weights = [1 / rank for rank in range(1, FIXTURE_COUNT + 1)]
    return random.Random(f"{host_index}/{job_index}").choices(range(FIXTURE_COUNT), weights)[0]


def parse_shell_time(text: str) -> float:
    minutes, seconds = text.removesuffix("s").split("m")
    return 60 * int(minutes) + float(seconds)


def start_tcp_server(machine: Machine) -> None:
    socketserver.TCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer.daemon_threads = True
    socketserver.TCPServer.request_queue_size = socket.SOMAXCONN
    server = socketserver.ThreadingTCPServer((machine.hosts[machine.index], tcp_server.PORT),
                                             tcp_server.Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


class Step:
    def __init__(self, machine: Machine, kind: str, name: str) -> None:
        self.machine, self.arguments, self.kind, self.name = machine, machine.arguments, kind, name
        self.next_index = (machine.index + 1) % len(machine.hosts)
        self._start_time = 0.0
        self._initial_root_seconds = machine.read_root_leader_seconds()
        self._slots = threading.Semaphore(self.arguments.concurrency)
        self._digests = [hashlib.sha256(b"".join(generate_files(index))).hexdigest()
                         for index in range(FIXTURE_COUNT)]

    def _build_command(self, job_index: int) -> list[object]:
        machine, ramvol = self.machine, self.machine.ramvol
        fixture_index = get_fixture_index(machine.index, job_index)
        source, target = (machine.directory / f"{name}-{job_index}" for name in ("in", "out"))
        volume_name = f"{self.name}-{machine.index}-{job_index}"
        if self.kind == "tmpfs":
            (target := machine.directory / "tmpfs" / str(job_index)).mkdir(parents=True)
            return ["bash", "-c", PIPELINE_SCRIPT, "job",
                    machine.directory / f"fixture-{fixture_index}", target]
        if self.kind == "volume":
            is_live = job_index < self.arguments.live_readers
            fixture_name = LIVE_VOLUME_NAME if is_live else f"fixture-{fixture_index}"
            return [ramvol, "run", "--volume", f"{fixture_name}:{source}:ro",
                    "--volume", f"{volume_name}:{target}", "--async", "--seal", "--",
                    "bash", "-c", COPY_SCRIPT, "job", source, target, self.arguments.hold,
                    machine.directory / "idle"]
        if self.kind == "pipeline":
            return [ramvol, "run", "--cache",
                    f"deps/{fixture_index}:{source}{self.arguments.cache_options}",
                    "--output", f"{volume_name}:{target}", "--",
                    "bash", "-c", PIPELINE_SCRIPT, "job", source, target]
        if self.kind == "delete":
            return [ramvol, "volume", "delete", volume_name]
        return [ramvol, "run", "--volume", f"{self.name}-{self.next_index}-{job_index}:{source}:ro",
                "--", "bash", "-c", CHECK_SCRIPT, "job", source]

    def _run_job(self, job_index: int) -> JsonObject:
        command = list(map(str, self._build_command(job_index)))
        self._slots.acquire()
        has_slot = True
        record: JsonObject = {"spawned": round(time.time(), 3), "tool_cpu_seconds": 0}
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                   stderr=subprocess.STDOUT, text=True)
        messages = []
        for line in process.stdout or []:
            match line.split():
                case [("mounted" | "worked" | "ended") as mark, mark_time]:
                    record[mark] = round(float(mark_time), 3)
                    if mark == "worked" and self.kind == "volume" and self.arguments.hold:
                        has_slot = False
                        self._slots.release()
                case ["digest", digest, _]:
                    fixture_index = (0 if job_index < self.arguments.live_readers
                                     else get_fixture_index(self.next_index, job_index))
                    record["is_correct"] = digest == self._digests[fixture_index]
                case [user, system] if user[0].isdigit() and system.endswith("s"):
                    record["tool_cpu_seconds"] += parse_shell_time(user) + parse_shell_time(system)
                case _:
                    messages.append(line.strip())
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        if has_slot:
            self._slots.release()
        return record | {"exited": round(time.time(), 3), "exit_code": process.returncode,
                         "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 3),
                         "message": " | ".join(messages[:3])[:400]}

    def _send_artifacts(self, connection_index: int) -> JsonObject:
        """Send the bytes that the followers of some jobs need, over one plain TCP connection."""
        machine, start_time = self.machine, time.time()
        host = machine.hosts[(machine.index + 1 + connection_index % (len(machine.hosts) - 1))
                             % len(machine.hosts)]
        with socket.create_connection((host, tcp_server.PORT)) as connection:
            for job_index in range(connection_index, self.arguments.jobs, TCP_CONNECTION_COUNT):
                files = generate_files(get_fixture_index(machine.index, job_index))
                byte_count = FOLLOWER_COUNT * sum(map(len, files))
                connection.sendall(tcp_server.HEADER.pack(byte_count, 1))
                tcp_server.send_bytes(connection, byte_count)
                tcp_server.receive_bytes(connection, 1)
        return {"spawned": start_time, "worked": time.time(), "exited": time.time(), "exit_code": 0,
                "tool_cpu_seconds": 0, "cpu_seconds": 0, "message": ""}

    def run_jobs(self) -> JsonObject:
        machine, has_finished = self.machine, threading.Event()
        machine.wait_for_all_machines()
        samples = [machine.read_counters()]
        self._start_time = samples[0]["time"]

        def record_samples() -> None:
            while not has_finished.wait(1):
                samples.append(machine.read_counters())

        recorder = threading.Thread(target=record_samples)
        recorder.start()
        function, count = ((self._send_artifacts, TCP_CONNECTION_COUNT) if self.kind == "tcp"
                           else (self._run_job, self.arguments.jobs))
        try:
            with ThreadPoolExecutor(count) as executor:
                jobs = list(executor.map(function, range(count)))
        finally:
            has_finished.set()
            recorder.join()
        samples.append(machine.read_counters())
        if self.kind == "tmpfs":
            shutil.rmtree(machine.directory / "tmpfs")
        return {"host_index": machine.index, "machine_count": len(machine.hosts),
                "core_count": os.cpu_count(), "job_count": self.arguments.jobs, "jobs": jobs,
                "samples": samples}

    def read_node_results(self) -> JsonObject:
        """These grow until the jobs of all machines have ended."""
        return {"events": self.machine.count_events(self._start_time),
                "root_leader_seconds": sum(
                    seconds - self._initial_root_seconds.get(pid, 0)
                    for pid, seconds in self.machine.read_root_leader_seconds().items())}
