"""The schedule of a fleet run and the role of each machine. Every machine computes the same."""

import argparse
import time
from dataclasses import dataclass
from typing import Any

JsonObject = dict[str, Any]

SETUP_STEPS = ("start", "fill", "attach")
LOAD_NAMES = ("steady", "starts", "peak-starts", "cache")
FAULT_NAMES = ("upgrade", "cap", "cap-root", "pause", "pause-root", "kill-root", "cut",
               "cut-one-way", "lose")
SEED_COUNT = 3
COORDINATOR_INDEX = SEED_COUNT  # The root group starts on the seeds.
MIN_MACHINE_COUNT = 5
HISTORY_PREFIX = "history"


@dataclass(frozen=True)
class Phase:
    name: str
    start_time: float  # Unix seconds, like all times of a fleet run.
    end_time: float

    def list_faults(self) -> list[str]:
        return [name for name in self.name.split("+") if name in FAULT_NAMES]

    def has_load(self, load_name: str) -> bool:
        return load_name in self.name.split("+")

    def get_seconds(self) -> float:
        return self.end_time - self.start_time

    def contains_time(self, unix_seconds: float) -> bool:
        return self.start_time <= unix_seconds < self.end_time


def parse_plan(text: str) -> list[tuple[str, int]]:
    steps = [step.partition(":") for step in text.split(",")]
    for name, _, seconds in steps:
        if not seconds.isdigit():
            raise argparse.ArgumentTypeError(f"the phase {name!r} is not NAME:SECONDS")
    names = [name for name, _, _ in steps]
    if tuple(names[:len(SETUP_STEPS)]) != SETUP_STEPS:
        raise argparse.ArgumentTypeError(f"the first phases must be {', '.join(SETUP_STEPS)}")
    if names[len(SETUP_STEPS):][:1] != ["steady"]:
        raise argparse.ArgumentTypeError("the phase after attach must be steady")
    for name in "+".join(names[len(SETUP_STEPS):]).split("+"):
        if name not in (valid_names := LOAD_NAMES + FAULT_NAMES):
            raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(valid_names)}")
    if "lose" in "+".join(names[:-1]).split("+"):
        raise argparse.ArgumentTypeError("lose must be the last phase")
    if "+".join(names).split("+").count("cache") > 1:
        raise argparse.ArgumentTypeError("only one phase can have cache")
    return [(name, int(seconds)) for name, _, seconds in steps]


def schedule_phases(plan: list[tuple[str, int]], start_time: float) -> list[Phase]:
    phases = []
    for name, seconds in plan:
        phases.append(Phase(name, start_time, start_time + seconds))
        start_time += seconds
    return phases


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def format_node_name(machine_index: int, node_index: int) -> str:
    return f"node-{machine_index}-{node_index}"


def get_machine_index(node_name: str) -> int:
    return int(node_name.split("-")[1])


class Layout:
    """Derives the roles from the cells, which are fixed when the first volume is placed."""

    def __init__(self, machine_count: int, cells_by_node: dict[str, int]) -> None:
        self.machine_count = machine_count
        self.cells_by_node = cells_by_node
        self.fault_index = machine_count - 1

    def list_nodes(self, machine_index: int) -> list[str]:
        return sorted(name for name in self.cells_by_node
                      if get_machine_index(name) == machine_index)

    def get_cells(self, machine_index: int) -> set[int]:
        return {self.cells_by_node[name] for name in self.list_nodes(machine_index)}

    def find_neighbor(self, machine_index: int, direction: int = 1) -> int:
        """Return the next machine that shares a cell. It leads half of this machine's volumes."""
        cells = self.get_cells(machine_index)
        indexes = ((machine_index + direction * distance) % self.machine_count
                   for distance in range(1, self.machine_count))
        return next(index for index in indexes if cells & self.get_cells(index))

    def find_cut_peer(self) -> int:
        """It is both a client and a replica of volumes that the fault machine leads."""
        return self.find_neighbor(self.fault_index, direction=-1)

    def list_observers(self, count: int) -> list[int]:
        """These machines record the history."""
        indexes = [COORDINATOR_INDEX, self.find_cut_peer(),
                   *range(COORDINATOR_INDEX + 1, self.fault_index), *range(SEED_COUNT)]
        return list(dict.fromkeys(indexes))[:count]

    def list_paused_nodes(self) -> list[str]:
        """Half of the fault machine's, and one of each other cell, so every majority remains.

        The other half keeps its leaders for the later faults.
        """
        fault_nodes = self.list_nodes(self.fault_index)[::2]
        fault_cells = {self.cells_by_node[name] for name in fault_nodes}
        other_nodes = {cell: name for name, cell in sorted(self.cells_by_node.items())
                       if cell not in fault_cells and get_machine_index(name) != self.fault_index}
        return [*fault_nodes, *other_nodes.values()]
