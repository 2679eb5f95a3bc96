"""Who can use a reader's mount, and through which paths."""

import errno
import os
import random

from harness.files import assert_errno, requires_root, switch_user
from harness.programs import run_command

pytestmark = requires_root

PATHS = ["outer", "outer/file", "outer/inner", "outer/inner/file"]


def get_access_results(root):
    results = []
    for path in PATHS:
        results += [os.access(root / path, mode) for mode in (os.R_OK, os.X_OK)]
        for flags in (os.O_RDONLY, os.O_PATH):
            try:
                os.close(os.open(root / path, flags))
                results.append("opened")
            except OSError as error:
                results.append(errno.errorcode[error.errno])
    return results


def test_permissions_follow_the_writer(cluster, writer, reader):
    cluster.directory.chmod(0o755)
    (writer.path / "outer/inner").mkdir(parents=True)
    for path in ("outer/file", "outer/inner/file"):
        (writer.path / path).touch()
    generator = random.Random(1)
    seen_results = set()
    for index in range(100):
        path = writer.path / generator.choice([".", *PATHS])
        if index % 2 == 0:
            os.chmod(path, generator.randrange(0o1000) | generator.choice([0, 0o111]))
        else:
            os.chown(path, generator.choice([0, 1001]), generator.choice([0, 1001, 1002]))
        with switch_user(1001, 1001, generator.choice([[], [1002]])):
            results = get_access_results(reader.path)
            assert results == get_access_results(writer.path)
        seen_results.update(results)
    assert seen_results == {True, False, "opened", "EACCES"}


def test_bind_mount_follows_the_writer_until_the_reader_is_covered(cluster, writer, reader):
    (writer.path / "old").mkdir()
    (writer.path / "old/file").write_text("first")
    bind_directory = cluster.make_path("bind")
    bind_directory.mkdir()
    run_command("mount", "--bind", reader.path / "old", bind_directory)
    try:
        assert (bind_directory / "file").read_text() == "first"
        (writer.path / "old").rename(writer.path / "new")
        (writer.path / "new/file").write_text("second")
        assert (bind_directory / "file").read_text() == "second"

        run_command("mount", "-t", "tmpfs", "none", reader.path)
        try:
            (writer.path / "new/file").write_text("third")
            with assert_errno(errno.ENOTCONN):
                (bind_directory / "file").read_text()
        finally:
            run_command("umount", reader.path)
        assert (bind_directory / "file").read_text() == "third"
    finally:
        run_command("umount", bind_directory)
