"""The faults of a fleet run. Each machine causes those that concern it, at the scheduled time."""

import contextlib
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from suite.environment import get_program, run_command
from suite.fleet_machine import Machine
from suite.fleet_plan import COORDINATOR_INDEX, SETUP_STEPS, JsonObject, Layout, Phase, sleep_until

PAUSE_SECONDS = 12
CAP_SECONDS = 60
CAP_SHARE = 0.25
ROOT_SEARCH_SECONDS = 1  # Before the fault, so that no machine finds the successor.
UPGRADE_MARGIN_SECONDS = 8  # For the trial of the first node, and the return of the last.
INGRESS_DEVICE = "ramvol-ingress"


def pause_daemons(machine: Machine, node_names: list[str]) -> JsonObject:
    names = [name for name in node_names if name in machine.anchors
             and machine.anchors[name].poll() is None]
    with contextlib.ExitStack() as stack:
        for daemon in map(machine.find_daemon, names):
            daemon.suspend()
            stack.callback(daemon.resume)
        time.sleep(PAUSE_SECONDS if names else 0)
    return {"nodes": names} if names else {}


def cap_link(machine: Machine, end_time: float) -> JsonObject:
    """Limit each direction to a share of its rate in the first steady phase. Queues hold 50 ms."""
    baseline = machine.phases[len(SETUP_STEPS)]
    rates = {key: round(CAP_SHARE * statistics.mean(
        sample[key] for sample in machine.samples if baseline.contains_time(sample["time"])))
        for key in ("sent_bytes", "received_bytes")}
    with contextlib.ExitStack() as stack:
        run_command("ip", "link", "add", INGRESS_DEVICE, "up", "type", "ifb")
        stack.callback(run_command, "ip", "link", "delete", INGRESS_DEVICE)
        for device, rate in zip((machine.interface, INGRESS_DEVICE), rates.values()):
            run_command("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", f"{rate}bps",
                        "burst", "64kb", "latency", "50ms")
            stack.callback(run_command, "tc", "qdisc", "delete", "dev", device, "root")
        run_command("tc", "qdisc", "add", "dev", machine.interface, "ingress")
        stack.callback(run_command, "tc", "qdisc", "delete", "dev", machine.interface, "ingress")
        run_command("tc", "filter", "add", "dev", machine.interface, "ingress", "protocol", "ip",
                    "u32", "match", "u32", 0, 0, "action", "mirred", "egress", "redirect", "dev",
                    INGRESS_DEVICE)
        start_time = time.time()
        sleep_until(end_time)
        queues = {key: run_command("tc", "-s", "qdisc", "show", "dev", device, "root").split()
                  for key, device in zip(rates, (machine.interface, INGRESS_DEVICE))}
        seconds = time.time() - start_time
    return {"bytes_per_second": rates,
            "used_share": {key: int(words[words.index("Sent") + 1]) / seconds / rates[key]
                           for key, words in queues.items()},
            "dropped_packets": {key: int(words[words.index("(dropped") + 1].rstrip(","))
                                for key, words in queues.items()}}


def drop_packets(stack: contextlib.ExitStack, senders: list[str], receivers: list[str]) -> None:
    """Silently drop what `senders` send to this machine, and what it sends to `receivers`."""
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; "
        f"ip {field} {{ {','.join(addresses)} }} drop; }}; "
        for hook, field, addresses in (("input", "saddr", senders),
                                       ("postrouting", "daddr", receivers)) if addresses)
    run_command("nft", f"table ip ramvol {{ {chains}}}")
    stack.callback(run_command, "nft", "delete table ip ramvol")


def cut_pair(machine: Machine, layout: Layout, phase: Phase, is_one_way: bool) -> JsonObject:
    """Each end drops what it receives, so that the sender's kernel sees no error."""
    peers = {layout.fault_index: layout.find_cut_peer()}
    if not is_one_way:
        peers[layout.find_cut_peer()] = layout.fault_index
    if machine.index not in peers:
        return {}
    with contextlib.ExitStack() as stack:
        drop_packets(stack, [machine.addresses[peers[machine.index]]], [])
        sleep_until(phase.end_time)
    return {"peer": peers[machine.index]}


def upgrade_fleet(machine: Machine, layout: Layout, phase: Phase) -> JsonObject:
    rate = len(layout.cells_by_node) / max(1, phase.get_seconds() - UPGRADE_MARGIN_SECONDS)
    daemon_path = get_program(machine.arguments.build, "bin/ramvold")
    output = machine.client.run_ramvol("cluster", "upgrade", "--daemon", daemon_path,
                                       "--rate", rate)
    # Until then the new version has neither renewal rounds, gateways nor node caches.
    if machine.arguments.initial_build and phase == next(
            other for other in machine.phases if "upgrade" in other.list_faults()):
        output += machine.client.run_ramvol("cluster", "upgrade", "--finalize")
    return {"output": output}


def cause_fault(machine: Machine, layout: Layout, phase: Phase, fault: str) -> JsonObject:
    """Return what this machine did. `nodes` are those that were paused or lost."""
    is_target, root_leader = machine.index == layout.fault_index, ""
    if fault.endswith("-root"):
        sleep_until(phase.start_time - ROOT_SEARCH_SECONDS)
        root_leader = machine.find_root_leader()
        is_target = bool(root_leader)
    sleep_until(phase.start_time)
    if fault == "upgrade" and machine.index == COORDINATOR_INDEX:
        return upgrade_fleet(machine, layout, phase)
    if fault in ("cut", "cut-one-way"):
        return cut_pair(machine, layout, phase, is_one_way=fault == "cut-one-way")
    if fault == "pause":
        return pause_daemons(machine, layout.list_paused_nodes())
    if not is_target:
        return {}
    if fault in ("cap", "cap-root"):
        return cap_link(machine, min(phase.end_time, phase.start_time + CAP_SECONDS))
    if fault == "pause-root":
        return pause_daemons(machine, [root_leader])
    if fault == "kill-root":
        machine.anchors[root_leader].kill()
        return {"nodes": [root_leader]}
    if fault == "lose":
        others = [address for address in machine.addresses if address != machine.get_address()]
        drop_packets(machine.stack, others, others)
        return {"nodes": list(machine.anchors)}
    return {}


def cause_faults(machine: Machine, layout: Layout) -> list[JsonObject]:
    def record_fault(phase: Phase, fault: str) -> JsonObject:
        try:
            record = cause_fault(machine, layout, phase, fault)
        except Exception as error:  # The report lists it, beside the other faults' records.
            record = {"error": repr(error)}
        return record and {**record, "fault": fault, "start_time": phase.start_time,
                           "end_time": time.time()}

    faults = [(phase, fault) for phase in machine.phases for fault in phase.list_faults()]
    with ThreadPoolExecutor(1 + len(faults)) as executor:
        futures = [executor.submit(record_fault, phase, fault) for phase, fault in faults]
    return [record for future in futures if (record := future.result())]
