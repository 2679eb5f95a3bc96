"""A full cache fails only one job, whichever release its client and its daemons have."""

from harness.programs import RAMVOLD
from harness.releases import requires_releases, run_released_cluster
from test_released_upgrade import upgrade_daemons
from test_run_cache_versions import run_script

pytestmark = requires_releases


def assert_full_cache_recovers(client, key):
    results = [
        run_script(client, f"head -c 3M /dev/zero > file-{index}", key, "size=4MiB", check=False)
        for index in range(3)
    ]
    assert [result.returncode for result in results] == [0, 1, 0]


def test_full_cache_recovers_at_each_step_of_an_upgrade(cluster_directory_factory, release):
    with run_released_cluster(cluster_directory_factory(), 3, "256MiB", release) as old_client:
        client = old_client.use_current_program()
        assert_full_cache_recovers(client, "old-daemons")
        upgrade_daemons(client, RAMVOLD)
        assert_full_cache_recovers(client, "new-daemons")
        assert_full_cache_recovers(old_client, "old-client")
