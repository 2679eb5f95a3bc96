"""Injects random node and network faults, and records what each one permits."""

import collections
import contextlib
import json
import random
import shutil
import time
from collections.abc import Callable, Iterator

from harness.history import History
from harness.namespace_cluster import NamespaceCluster
from harness.programs import RAMVOLD

LONG_FAULT_SECONDS = 12
FAULTLESS_SECONDS = 20
FAULTLESS_PROBABILITY = 0.04
# Four clients with bursts of 16 MiB can share a link, and their reads must end within 10 s.
LINK_BYTES_PER_SECOND = [10_000_000, 20_000_000, 50_000_000]


def draw_duration() -> float:
    """Durations around the election timeout are common; a few outlast an attachment."""
    return LONG_FAULT_SECONDS if random.random() < 0.1 else random.uniform(0.2, 3)


class FaultInjector:
    def __init__(self, cluster: NamespaceCluster, history: History) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._cluster = cluster
        self._history = history
        self._node_names = list(cluster.hosts)
        self._weights: dict[Callable[[], None], int] = {
            self.kill_daemons: 12,
            self.pause_daemon: 6,
            self.isolate_node: 4,
            self.cut_one_direction: 2,
            self.cut_one_link: 2,
            self.lose_packets: 1,
            self.limit_link_rates: 2,
            self.replace_anchor: 3,
            self.upgrade_daemons: 1,
            self.split_cluster: 1,
            self.remove_every_quorum: 1,
        }

    def inject_faults(self, seconds: float) -> None:
        """Inject each kind of fault once, and then random ones until `seconds` have passed."""
        deadline = time.monotonic() + seconds
        for fault in random.sample(list(self._weights), len(self._weights)):
            self._inject_fault(fault)
        while time.monotonic() < deadline:
            self._inject_fault(random.choices(*zip(*self._weights.items()))[0])
            if random.random() < FAULTLESS_PROBABILITY:
                # A takeover is checked against exactly 10 s only if no node fails during it.
                time.sleep(max(0, min(FAULTLESS_SECONDS, deadline - time.monotonic())))

    def _inject_fault(self, fault: Callable[[], None]) -> None:
        self.counts[f"fault.{fault.__name__}"] += 1
        with (self._history.directory / "faults.txt").open("a") as file:
            print(f"{time.clock_gettime(time.CLOCK_BOOTTIME):.3f} {fault.__name__}", file=file)
        fault()
        time.sleep(random.uniform(0.1, 2))

    def _choose_nodes(self, count: int) -> list[str]:
        return random.sample(self._node_names, count)

    def _draw_nodes(self, count: int) -> list[str]:
        node_names = self._choose_nodes(count)
        with (self._history.directory / "faults.txt").open("a") as file:
            print(f"  {time.strftime('%T')} {node_names}", file=file)
        return node_names

    @contextlib.contextmanager
    def _record_network_fault(self, *node_names: str) -> Iterator[None]:
        """Only the clients on the hosts of `node_names` may fail to reach a majority."""
        with contextlib.ExitStack() as exit_stack:
            exit_stack.enter_context(self._history.record_event("fault"))
            for name in node_names:
                exit_stack.enter_context(self._history.record_event("outage", f"*.{name}.*"))
            yield

    def kill_daemons(self) -> None:
        with self._history.record_event("fault"):
            self._cluster.kill_daemons(*self._draw_nodes(random.randint(1, len(self._node_names))))

    def pause_daemon(self) -> None:
        with self._history.record_event("fault"), self._cluster.pause_daemons(*self._draw_nodes(1)):
            time.sleep(draw_duration())

    def isolate_node(self) -> None:
        (name,) = self._draw_nodes(1)
        links = self._cluster.get_links_across([name])
        with self._record_network_fault(name), self._cluster.drop_packets(links):
            time.sleep(draw_duration())

    def cut_one_direction(self) -> None:
        (name,) = self._draw_nodes(1)
        end_index = random.randrange(2)
        links = [link for link in self._cluster.get_links_across([name]) if link[end_index] == name]
        with self._record_network_fault(name), self._cluster.drop_packets(links):
            time.sleep(draw_duration())

    def cut_one_link(self) -> None:
        first, second = self._draw_nodes(2)
        with self._record_network_fault(first, second):
            with self._cluster.drop_packets([(first, second), (second, first)]):
                time.sleep(draw_duration())

    def lose_packets(self) -> None:
        links = self._cluster.get_links()
        with self._history.record_event("fault"), self._cluster.drop_packets(links, percent=2):
            time.sleep(draw_duration())

    def limit_link_rates(self) -> None:
        """Apply backpressure, and inject another fault while the queues are full."""
        node_names = self._draw_nodes(random.choice([1, 1, len(self._node_names)]))
        faults = [self.kill_daemons, self.pause_daemon, self.isolate_node, self.remove_every_quorum]
        with self._history.record_event("slow_link"), contextlib.ExitStack() as exit_stack:
            for name in node_names:
                self._cluster.limit_rate(name, random.choice(LINK_BYTES_PER_SECOND))
                exit_stack.callback(self._cluster.remove_rate_limit, name)
            time.sleep(random.uniform(1, 7))
            self._inject_fault(random.choices(faults, [3, 1, 1, 1])[0])

    def replace_anchor(self) -> None:
        """A second loss before the rebuild is complete could rightly lose a volume."""
        self._cluster.wait_until_settled()
        (name,) = self._draw_nodes(1)
        with self._history.record_event("fault"):
            self._cluster.kill_anchors(name)
            time.sleep(random.uniform(0, 2))
            self._cluster.start_node(name)
            self._cluster.kill_daemons(*self._draw_nodes(random.randint(0, 2)))
            self._cluster.wait_until_settled()

    def upgrade_daemons(self) -> None:
        copy_number = self.counts["fault.upgrade_daemons"] % 2
        daemon_path = self._cluster.directory / f"ramvold-{copy_number}"
        if not daemon_path.exists():
            shutil.copy(RAMVOLD, daemon_path)
        self._cluster.wait_until_settled()
        with self._history.record_event("fault"):
            self._cluster.run("cluster", "upgrade", "--daemon", daemon_path)

    def split_cluster(self) -> None:
        links = self._cluster.get_links_across(self._draw_nodes(2))
        with self._history.record_event("outage"), self._cluster.drop_packets(links):
            time.sleep(draw_duration())

    def remove_every_quorum(self) -> None:
        if random.random() < 0.5:
            fault = self._cluster.pause_daemons(*self._draw_nodes(len(self._node_names) - 1))
        else:
            fault = self._cluster.drop_packets(self._cluster.get_links())
        with self._history.record_event("outage"), fault, self._history.record_event("no_quorum"):
            time.sleep(random.choice([3, 6, 8.5, LONG_FAULT_SECONDS]))


class RootFaultInjector(FaultInjector):
    """Half of its faults hit the root leader. Each daemon is also the gateway of its host."""

    def _choose_nodes(self, count: int) -> list[str]:
        node_names = super()._choose_nodes(count)
        if count == 0 or random.random() < 0.5:
            return node_names
        leader_name = self._find_root_leader() or node_names[0]
        return [leader_name, *(name for name in node_names if name != leader_name)][:count]

    def _find_root_leader(self) -> str | None:
        result = self._cluster.run("node", "list", "--json", check=False)
        nodes = json.loads(result.stdout) if result.returncode == 0 else []
        return next((node["name"] for node in nodes if node["root_leader"]), None)
