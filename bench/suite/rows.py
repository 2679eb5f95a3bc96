"""The lines of the table: which metric is compared with which peer, and the target."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Line:
    row: str
    label: str
    case: str
    metric: str  # Higher is better if the name ends with "per_second".
    peer: str = ""
    limit: str = ""
    min_ratio: float = 0  # The target: how many times better than the peer the median must be.
    maximum: float | None = None  # Or a bound that the worst run must keep.
    subject: str = "ramvol"
    selection_metric: str = ""  # Selects the best configuration of a family. Default: `metric`.
    zero_metrics: tuple[str, ...] = ()  # Each must be 0 in every run.


THROUGHPUT_METRICS = {
    "4KiB": ("thousands_per_second", "k/s"),
    "mix": ("thousands_per_second", "k/s"),
    "1MiB": ("gigabytes_per_second", "GB/s"),
}
RESTARTS = ("kill leader daemon", "kill follower daemon", "kill all daemons")

LINES = [
    *(Line("S4", f"{size} {quantile}, us", f"{size} depth 1", f"{quantile}_us", "valkey", "probe",
           2, selection_metric="p50_us")
      for size in ("4KiB", "1MiB") for quantile in ("p50", "p99")),
    *(line for size, (metric, unit) in THROUGHPUT_METRICS.items() for line in (
        Line("S5", f"{size}, {unit}", f"{size} saturated", metric, "valkey", "probe", 3),
        Line("S5", f"{size} p99, us", f"{size} saturated", "p99_us", "valkey", "", 1,
             selection_metric=metric))),
    *(Line("S6", f"{size} CPU, us", f"{size} saturated", "cpu_us", peer, "", min_ratio,
           selection_metric="thousands_per_second")
      for size in ("4KiB", "mix") for peer, min_ratio in (("valkey", 2), ("probe", 1 / 1.5))),
    Line("S7", "many volumes, k/s", "reads", "thousands_per_second", "valkey", "", 2),
    Line("S7", "256 readers, k/s", "reads", "thousands_per_second", "valkey", "", 2,
         subject="ramvol hot"),
    Line("S8", "4KiB, k/s", "nbd", "4KiB_thousands_per_second", "ceph", "nbdkit", 10),
    Line("S8", "1MiB, GB/s", "nbd", "1MiB_gigabytes_per_second", "ceph", "nbdkit", 2),
    Line("S9", "start p99, ms", "job start", "p99_ms", maximum=50),
    Line("S10", "mix CPU, us", "TLS writes", "cpu_us", limit="plaintext", maximum=430),
    Line("S10", "mix on 3 nodes, k/s", "TLS writes", "thousands_per_second", limit="plaintext"),
    *(Line("R1", f"{case}, ms", case, "stall_ms", maximum=50,
           zero_metrics=("error_count", "election_count")) for case in RESTARTS),
    *(Line(row, f"{case}, ms", case, "stall_ms", maximum=maximum, zero_metrics=("error_count",))
      for row, case, maximum in (("R2", "kill leader anchor", 250), ("R3", "pause leader", 2000))),
    Line("R6", "copy start, s", "TLS rebuild", "start_s", maximum=3),
    Line("R6", "copy, GB/s", "TLS rebuild", "gigabytes_per_second"),
    Line("R6", "p99 during the copy, ratio", "TLS rebuild", "p99_ratio", maximum=2),
]
ROW_NAMES = tuple(dict.fromkeys(line.row for line in LINES))
