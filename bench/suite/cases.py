"""Every case, by the name that the lines of the table refer to."""

from functools import partial

from suite import api_cases, block_cases, fault_cases, start_cases, tls_cases
from suite.samples import Case

CASES: dict[str, Case] = {
    "job start": start_cases.prepare_start_case,
    "reads": api_cases.prepare_read_case,
    "TLS writes": tls_cases.prepare_write_case,
    "TLS rebuild": tls_cases.prepare_rebuild_case,
    "nbd": block_cases.prepare_block_case,
    **{f"{size} depth 1": partial(api_cases.prepare_latency_case, size)
       for size in api_cases.SIZE_BYTES},
    **{f"{size} saturated": partial(api_cases.prepare_throughput_case, size)
       for size in api_cases.SIZE_BYTES},
    **{name: partial(fault_cases.prepare_fault_case, fault)
       for name, fault in fault_cases.FAULTS.items()},
}
