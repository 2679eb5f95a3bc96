"""Polling and background activity."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

FAILOVER_SECONDS = 10.0  # The promised bound on failover and on reporting a lost majority.


def wait_until(
    condition: Callable[[], T | None], description: str, timeout: float = 30, interval: float = 0.05
) -> T:
    """Call `condition` until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout
    while True:
        value = condition()
        if value:
            return value
        assert time.monotonic() < deadline, f"timeout={timeout} s passed before {description}"
        time.sleep(interval)


def sleep_until(deadline: float) -> None:
    """Sleep until time.monotonic() reaches `deadline`."""
    time.sleep(max(0.0, deadline - time.monotonic()))


@contextlib.contextmanager
def assert_duration_below(limit_seconds: float, description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    duration = time.monotonic() - start_time
    assert duration < limit_seconds, f"{description} took {duration:.2f} s; limit={limit_seconds} s"


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], object], interval: float) -> Iterator[None]:
    """Call `action` at once and then every `interval` seconds. Its exception is raised on exit."""
    stop_event = threading.Event()

    def repeat_action() -> None:
        action()
        while not stop_event.wait(interval):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
            future.result()
