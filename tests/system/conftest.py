"""Fixtures of the system tests. Each test gets its own clusters, so tests can run in parallel."""

import contextlib
import os
import shutil
import signal
import tempfile
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.front_ends import FrontEnd, mount_volume  # noqa: E402
from harness.guest import GUEST_COUNT, GUEST_INDEX, requires_native_speed  # noqa: E402
from harness.known_issues import is_known_failure  # noqa: E402
from harness.namespace_cluster import NamespaceCluster  # noqa: E402
from harness.releases import FEATURE_LEVELS, RELEASES_DIRECTORY  # noqa: E402
from harness.time_bounds import depends_on_time, select_worker_cpus  # noqa: E402

LOG_TAIL_LINE_COUNT = 30
MAX_LOG_COUNT = 20
CLUSTER_DIRECTORIES = pytest.StashKey[list[Path]]()
HAS_FAILED = pytest.StashKey[bool]()


def pytest_configure(config: pytest.Config) -> None:
    if worker := getattr(config, "workerinput", None):
        if config.getoption("--exclusive-cpus"):
            select_worker_cpus(int(worker["workerid"].removeprefix("gw")), worker["workercount"])
        return  # It inherits the handlers, and may not run on its main thread.
    # A background job ignores SIGINT, and nohup SIGHUP. The tested programs would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: None)  # exec resets a handler to the default.


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--full-size", action="store_true", help="use full sizes and durations (needs 80 GiB)"
    )
    parser.addoption(
        "--history-seconds", type=float, default=75, help="duration of the recorded history"
    )
    parser.addoption(
        "--exclusive-cpus", action="store_true", help="divide the CPUs among the workers of -n"
    )
    parser.addoption("--first-seed", type=int, default=1, help="of test_file_random.py")
    parser.addoption("--seed-count", type=int, default=1, help="for each mode of the writer")


def pytest_itemcollected(item: pytest.Function) -> None:
    if requires_native_speed.mark in item.iter_markers() or depends_on_time(item.function):
        item.add_marker("timed")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Keep the share of this guest. The variants of a slow test go to different guests."""
    items[:] = items[GUEST_INDEX::GUEST_COUNT]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("released") and not RELEASES_DIRECTORY.name:
        pytest.skip("run `make test-upgrade`")


def pytest_sessionfinish(session: pytest.Session) -> None:
    if GUEST_INDEX > 0 and session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
        session.exitstatus = pytest.ExitCode.OK


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, Any, None]:
    """Append the tails of the latest logs of the test's clusters to a failure report."""
    report = (yield).get_result()
    is_excused = report.skipped and hasattr(report, "wasxfail") and item.get_closest_marker("xfail")
    if is_excused and not is_known_failure(item, call):
        report.outcome = "failed"
        del report.wasxfail
    if not report.failed:
        return
    item.stash[HAS_FAILED] = True
    for directory in item.stash.get(CLUSTER_DIRECTORIES, []):
        log_paths = [path for path in directory.glob("*.log") if path.stat().st_size > 0]
        log_paths.sort(key=lambda path: path.stat().st_mtime)
        for log_path in sorted(log_paths[-MAX_LOG_COUNT:]):
            lines = log_path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
            report.sections.append((str(log_path), "\n".join(lines)))


@pytest.fixture
def is_full_size(request: pytest.FixtureRequest) -> bool:
    return bool(request.config.getoption("--full-size"))


@pytest.fixture
def cluster_directory_factory(request: pytest.FixtureRequest) -> Iterator[Callable[[], Path]]:
    """Create directories with short paths. They are kept only if the test fails."""
    directories = request.node.stash.setdefault(CLUSTER_DIRECTORIES, [])

    def create_directory() -> Path:
        directory = Path(tempfile.mkdtemp(prefix="ramvol-"))
        directories.append(directory)
        return directory

    yield create_directory
    if not request.node.stash.get(HAS_FAILED, False):
        for directory in directories:
            shutil.rmtree(directory)


@pytest.fixture
def start_cluster(
    cluster_directory_factory: Callable[[], Path],
) -> Iterator[Callable[..., Cluster]]:
    """start_cluster(node_count, segment_size, *further options of `cluster up`)."""
    with contextlib.ExitStack() as exit_stack:

        def start(
            node_count: int = 5,
            segment_size: str = "1GiB",
            *options: object,
            uses_namespaces: bool = False,
        ) -> Cluster:
            if uses_namespaces and os.geteuid() != 0:
                pytest.skip("network namespaces need root")
            cluster_class: type[Cluster] = NamespaceCluster if uses_namespaces else Cluster
            cluster = cluster_class(cluster_directory_factory())
            exit_stack.callback(cluster.assert_no_crash)
            exit_stack.callback(cluster.stop)
            cluster.start(node_count, segment_size, *options)
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Five nodes with segments of 1 GiB."""
    return start_cluster()


@pytest.fixture(params=FEATURE_LEVELS)
def release(request: pytest.FixtureRequest) -> str:
    """Each earlier release that this one works with."""
    return str(request.param)


@pytest.fixture
def mount_options() -> tuple[str, ...]:
    """The options of the fixture `writer`. Override or parametrize it."""
    return ()


@pytest.fixture
def writer(cluster: Cluster, mount_options: tuple[str, ...]) -> Iterator[FrontEnd]:
    """The writable mount of a new volume named "files"."""
    with mount_volume(cluster, cluster.create_volume("files"), *mount_options) as mount:
        yield mount


@pytest.fixture
def reader(cluster: Cluster, writer: FrontEnd) -> Iterator[FrontEnd]:
    """A read-only mount of the same volume."""
    with mount_volume(cluster, "files", "--read-only") as mount:
        yield mount
