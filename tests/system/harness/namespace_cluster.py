"""A cluster with one network namespace per node, so that packets can be dropped. Needs root.

The namespaces are anonymous and have no route to the machine's own network. Commands run in the
namespace of the bridge, which no partition cuts off.
"""

import contextlib
import itertools
import secrets
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

from harness import frame_relay
from harness.cluster import Cluster
from harness.programs import RAMVOL_ANCHOR, run_command
from harness.waiting import wait_until

PORT = 7400
BRIDGE_ADDRESS = "10.20.0.254"
FIRST_CLIENT_NUMBER = 200


def get_ip_address(node_name: str) -> str:
    return f"10.20.0.{int(node_name.removeprefix('node-')) + 1}"


def get_entry_prefix(holder: psutil.Process) -> list[str]:
    return ["nsenter", "--net", "--target", str(holder.pid)]


def run_ip_commands(holder: psutil.Process, *commands: str) -> None:
    run_command(*get_entry_prefix(holder), "ip", "-batch", "-", input="\n".join(commands).encode())


@contextlib.contextmanager
def isolate_client_host(host: Cluster, hook: str) -> Iterator[None]:
    """Drop all packets of a host without a node at the netfilter `hook`, "input" or "output"."""
    chain = f"chain cut {{ type filter hook {hook} priority 0; policy drop; }};"
    run_command(*host.command_prefix, "nft", f"table ip isolation {{ {chain} }}")
    try:
        yield
    finally:
        run_command(*host.command_prefix, "nft", "delete table ip isolation")


class NamespaceCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.hosts: dict[str, Cluster] = {}  # Views whose commands run in a node's namespace.
        self._secret_path = directory / "secret"
        self._seeds: list[str] = []
        self._segment_size = ""
        self._client_numbers = itertools.count(FIRST_CLIENT_NUMBER)
        self._anchor_options: tuple[object, ...] = ()

    def start(self, node_count: int, segment_size: str, *options: object) -> None:
        """Each anchor gets `options`."""
        node_names = [f"node-{index}" for index in range(node_count)]
        self._anchor_options = options
        self._segment_size = segment_size
        self._seeds = [f"{get_ip_address(name)}:{PORT}" for name in node_names]
        self._secret_path.touch(mode=0o600)
        self._secret_path.write_text(secrets.token_hex(32) + "\n")
        self.create_network(node_names)
        for name in node_names:
            self.launch_anchor(name)
        self.run("cluster", "init")
        self.wait_until_settled()
        wait_until(lambda: len(self.list_nodes()) == node_count, "all nodes had joined")

    def stop(self) -> None:
        self.kill_background_processes()

    def launch_anchor(self, node_name: str) -> None:
        seed_options = [word for seed in self._seeds for word in ("--seed", seed)]
        self.anchors[node_name], log_path = self.hosts[node_name].spawn(
            *("--name", node_name, "--failure-domain", node_name),
            *("--listen", f"{get_ip_address(node_name)}:{PORT}", *seed_options),
            *("--secret-file", self._secret_path, "--segment-size", self._segment_size),
            *("--allow-overcommit", *self._anchor_options),
            program=RAMVOL_ANCHOR,
        )
        log_link = self.directory / f"{node_name}.log"
        log_link.unlink(missing_ok=True)
        log_link.symlink_to(log_path)
        wait_until(lambda: "ready address=" in log_path.read_text(), f"{node_name} was ready")

    @contextlib.contextmanager
    def drop_packets(
        self, links: Iterable[tuple[str, str]], percent: int = 100, min_length: int = 0
    ) -> Iterator[None]:
        """Silently drop packets from the first to the second node of each link, and its clients."""
        rules: dict[str, str] = {}
        for source, destination in links:
            condition = f"numgen random mod 100 < {percent}" if percent < 100 else ""
            condition += f" meta length >= {min_length}"
            rule = f"ip saddr {get_ip_address(source)} {condition} drop; "
            rules[destination] = rules.get(destination, "") + rule
        with contextlib.ExitStack() as exit_stack:
            for destination, text in rules.items():
                nft = [*self.hosts[destination].command_prefix, "nft"]
                chain = f"chain input {{ type filter hook input priority 0; {text}}};"
                run_command(*nft, f"table ip faults {{ {chain} }}")
                exit_stack.callback(run_command, *nft, "delete table ip faults")
            yield

    def limit_rate(self, node_name: str, bytes_per_second: int) -> None:
        """Limit both directions of a node's link, each with a queue of 50 ms."""
        shaper = f"tbf rate {bytes_per_second}bps burst 64kb latency 50ms".split()
        self._change_qdiscs(node_name, "replace", *shaper)

    def remove_rate_limit(self, node_name: str) -> None:
        self._change_qdiscs(node_name, "delete")

    def get_links(self) -> list[tuple[str, str]]:
        return [(first, second) for first in self.hosts for second in self.hosts if first != second]

    def get_links_across(self, node_names: Iterable[str]) -> list[tuple[str, str]]:
        """Return the links, in both directions, between `node_names` and the other nodes."""
        side = set(node_names)
        return [link for link in self.get_links() if (link[0] in side) != (link[1] in side)]

    def _change_qdiscs(self, node_name: str, action: str, *qdisc: str) -> None:
        for host, device in ((self.hosts[node_name], "uplink"), (self, node_name)):
            run_command(*host.command_prefix, "tc", "qdisc", action, "dev", device, "root", *qdisc)

    def _create_namespace(self) -> psutil.Process:
        """Return a process that keeps a new network namespace alive."""
        holder, _ = self.spawn("--net", "sleep", "infinity", program=Path("unshare"))
        wait_until(lambda: holder.name() == "sleep", "the namespace existed", interval=0.002)
        return holder

    def create_network(self, node_names: list[str]) -> None:
        self._bridge = self._create_namespace()
        run_ip_commands(
            self._bridge,
            "link add switch type bridge",
            f"address add {BRIDGE_ADDRESS}/24 dev switch",
            "link set switch up",
            "link set lo up",
        )
        for name in node_names:
            self.hosts[name] = self._connect_host(name, get_ip_address(name))
            with self.hosts[name].config_path.open("a") as file:
                file.write(f'local_node = "{name}"\n')
        self.config_path.write_text(self._format_config())
        self.command_prefix = get_entry_prefix(self._bridge)

    def add_client_host(self, delay_seconds: float = 0) -> Cluster:
        """Return a view whose commands run on a new host without a node.

        Its link delays each direction by `delay_seconds`."""
        number = next(self._client_numbers)
        return self._connect_host(f"client-{number}", f"10.20.0.{number}", delay_seconds)

    def _connect_host(self, name: str, ip_address: str, delay_seconds: float = 0) -> Cluster:
        holder = self._create_namespace()
        link_command = f"link add {name} type veth peer name uplink netns {holder.pid}"
        if delay_seconds:
            arguments = [frame_relay.__file__, name, "uplink", delay_seconds]
            _, log_path = self.spawn(*arguments, program=Path(sys.executable))
            wait_until(lambda: "ready" in log_path.read_text(), "the relay had created its devices")
            link_command = f"link set uplink netns {holder.pid}"
        run_ip_commands(self._bridge, link_command, f"link set {name} master switch up")
        run_ip_commands(
            holder,
            f"address add {ip_address}/24 dev uplink",
            "link set uplink up",
            "link set lo up",
        )
        config_path = self.directory / f"{name}-client.toml"
        config_path.write_text(self._format_config())
        host = self.use_config(config_path)
        host.command_prefix = get_entry_prefix(holder)
        return host

    def _format_config(self) -> str:
        return f'seeds = {self._seeds}\nsecret_file = "{self._secret_path}"\n'
