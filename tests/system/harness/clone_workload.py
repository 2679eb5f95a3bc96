"""The file workload on a chain of clones, whose parents are deleted or expire.

All volumes of the chain share one history, so a clone must start with its parent's last state.
"""

import collections
import contextlib
import random
import secrets
import threading
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.history import History
from harness.programs import EXIT_CODES, format_result
from harness.workload import VolumeSpecification, Workload

MAX_LAYER_COUNT = 32
MAX_GENERATION_SECONDS = 15
RETRIED_EXIT_CODES = {
    EXIT_CODES[name] for name in ("busy", "expired", "no_quorum", "unknown_outcome")
}


class CloneWorkload:
    def __init__(self, hosts: Mapping[str, Cluster], history: History, client_rate: float) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._hosts = hosts
        self._history = history
        self._client_rate = client_rate
        self._stop_event = threading.Event()

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._repeat_chains)
            try:
                yield
            finally:
                self._stop_event.set()
        future.result()

    def _run_until_verdict(self, *arguments: object, repeated_error: str | None = None) -> None:
        """`repeated_error` is the result if an earlier attempt has applied."""
        accepted_codes = {0}
        while True:
            result = random.choice(list(self._hosts.values())).run(*arguments, check=False)
            if result.returncode in accepted_codes:
                return
            assert result.returncode in RETRIED_EXIT_CODES, format_result(result)
            accepted_codes.add(EXIT_CODES[repeated_error] if repeated_error else 0)

    def _repeat_chains(self) -> None:
        while not self._stop_event.is_set():
            chain_name = f"chain{secrets.token_hex(4)}"
            name = f"{chain_name}-0"
            # Between two generations no writer waits.
            self._history.add_event("no_successor", 0, 0, f"*.{chain_name}-*")
            self._run_until_verdict(
                "volume", "create", name, "--size", "32MiB", repeated_error="already_exists"
            )
            self._run_generation(chain_name, name)
            for layer_count in range(1, MAX_LAYER_COUNT + 1):
                if self._stop_event.is_set():
                    break
                parent_name, name = name, f"{chain_name}-{layer_count}"
                self._replace_by_clone(parent_name, name)
                self._run_generation(chain_name, name)

    def _replace_by_clone(self, parent_name: str, name: str) -> None:
        self._run_until_verdict("volume", "seal", parent_name, "--wait", "20s")
        self._run_until_verdict(
            "volume", "clone", parent_name, name, repeated_error="already_exists"
        )
        self.counts["clone"] += 1
        if random.random() < 0.5:
            self._run_until_verdict("volume", "delete", parent_name, repeated_error="not_found")
        else:
            self._run_until_verdict(
                "volume", "update", parent_name, "--ttl", "2s", repeated_error="not_found"
            )

    def _run_generation(self, chain_name: str, name: str) -> None:
        # Most slots are parts of a page, so their first write must merge an inherited page.
        volume = VolumeSpecification("files", 512, 0.25, process_count=2, history_name=chain_name)
        workload = Workload(self._hosts, self._history, self._client_rate, volumes={name: volume})
        with workload.run_clients(random.randint(1, 2)):
            self._stop_event.wait(random.uniform(1, MAX_GENERATION_SECONDS))
        self.counts += workload.counts
