"""What a mount of the previous release does with a newer format of a files volume."""

from harness.files import MIB
from harness.front_ends import mount_volume
from harness.mappings import map_without_descriptor
from harness.programs import EXIT_CODES, assert_error
from harness.releases import requires_releases, use_released_program

pytestmark = requires_releases


def test_previous_release_reads_a_volume_until_its_first_incomplete_file(cluster):
    def read_with_previous_release():
        directory = cluster.make_path("input")
        return use_released_program(cluster, "0.3.0").run(
            "run", "--volume", f"files:{directory}:ro", "--", "cat", directory / "text", check=False
        )

    with mount_volume(cluster, cluster.create_volume("files", size=MIB)) as writer:
        (writer.path / "text").write_bytes(b"text")
        assert read_with_previous_release().stdout == b"text"

        with open(writer.path / "mapped", "wb") as output:
            output.truncate(2 * MIB)
        with map_without_descriptor(writer.path / "mapped", 2 * MIB) as memory:
            memory[:] = b"s" * 2 * MIB
        assert writer.stop() == EXIT_CODES["no_space"]

    assert "version" in assert_error(read_with_previous_release(), "invalid_argument")
