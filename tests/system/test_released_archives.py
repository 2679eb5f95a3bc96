"""An import works whichever release the daemons have, and a released client can use its volume."""

from harness.programs import RAMVOLD
from harness.releases import requires_releases, run_released_cluster
from test_archive import create_random_archive
from test_released_upgrade import upgrade_daemons

pytestmark = requires_releases


def test_writable_import_works_at_each_step_of_an_upgrade(
    cluster_directory_factory, release, tmp_path
):
    archive = create_random_archive(tmp_path / "source", 1, 100)

    def check_import(name, layer_count):
        client.run("volume", "import", name, "--size", "4MiB", input=archive)
        assert len(client.get_volume_info(name)["layers"]) == layer_count
        script = f"cmp {name}/0 source/0 && echo text > {name}/new"
        old_client.run("run", "--volume", f"{name}:{name}", "--", "sh", "-c", script, cwd=tmp_path)

    with run_released_cluster(cluster_directory_factory(), 3, "256MiB", release) as old_client:
        client = old_client.use_current_program()
        check_import("old-daemons", layer_count=1)
        upgrade_daemons(client, RAMVOLD)
        check_import("new-daemons", layer_count=1)
        client.run("cluster", "upgrade", "--finalize")
        check_import("finalized", layer_count=0)
