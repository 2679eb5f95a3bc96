"""The writer's tests of the kernel's caches, repeated in a private directory."""

import contextlib

import pytest

import test_file_store_order as store_order
from harness.files import MIB, describe_tree
from harness.private_directories import (
    PrivateDirectory, find_cache_volume, mount_private_directory, mount_published_tree
)
from test_file_extended_attributes import (  # noqa: F401
    test_changes_drop_capabilities, test_chown_of_another_users_setuid_file,
)
from test_file_killed_calls import (  # noqa: F401
    test_close_of_a_lock_file_follows_the_repair_of_other_files,
    test_direct_read_into_a_mapping_survives_a_killed_write_to_its_file,
    test_fault_after_a_killed_write_keeps_the_stores_in_its_page,
    test_extension_does_not_expose_a_killed_append, test_mapped_pages_survive_an_unrelated_kill,
    test_unrelated_kill_does_not_stall_a_sparse_file,
)
from test_file_listings import (  # noqa: F401
    test_listing_of_a_moved_directory_has_its_new_parent,
    test_listing_omits_names_that_were_removed_after_a_partial_listing,
    test_listing_returns_every_name_while_the_directory_is_listed_again,
)
from test_file_mappings import (  # noqa: F401
    test_mapped_file_has_no_holes_until_it_is_released,
    test_punching_does_not_deadlock_with_renames,
    test_write_back_keeps_only_an_explicit_modification_time,
)
from test_file_pinned_pages import (  # noqa: F401
    test_direct_read_into_a_mapping_survives,
    test_extension_exposes_no_store_beyond_the_previous_end,
    test_store_survives_the_extension_whose_size_it_has_seen,
)
from test_file_posix import (  # noqa: F401
    directory, test_concurrent_appends_are_whole, test_listing_survives_concurrent_changes,
    test_rewrite_after_stat_changes_the_times_as_on_tmpfs, test_times,
    test_times_are_ordered_with_those_of_local_files,
)
from test_file_store_order import (  # noqa: F401
    test_append_survives_a_write_back_before_the_mount_reads_it,
    test_append_survives_a_write_back_between_its_requests,
    test_direct_write_survives_a_store_to_its_page,
)
from test_file_writer_cache import (  # noqa: F401
    test_every_byte_below_the_size_is_readable_beside_an_append,
    test_every_view_has_only_the_accepted_part_of_each_write,
    test_link_of_an_existing_file_succeeds_beside_stat,
    test_refused_overwrite_reaches_neither_a_read_nor_the_volume,
    test_refused_write_into_a_hole_fails_only_that_call,
    test_store_after_touch_advances_the_modification_time,
    test_store_below_the_size_is_saved_beside_an_append,
    test_write_that_is_killed_in_the_queue_leaves_no_bytes,
)
from test_file_writer_calls import (  # noqa: F401
    test_truncation_through_overlayfs_clears_the_set_id_bits,
)
from test_file_writer_limits import (  # noqa: F401
    test_stat_never_returns_the_time_before_a_write, test_write_of_another_group_clears_setgid,
)


@pytest.fixture
def mount_options():
    """Some of the tests choose a writer's mode, which a private directory ignores."""
    return ()


@contextlib.contextmanager
def mount_as_writer(cluster, monkeypatch, size):
    """Its stop() publishes the directory, and gives the result the name that those tests mount."""

    class Writer(PrivateDirectory):
        def stop(self):
            if self.process.poll() is None and self.finish_job() == 0:
                cluster.run("volume", "clone", find_cache_volume(cluster, "key"), "files")
            return self.process.wait()

    def read_published_files(_, *names):
        assert mount.stop() == 0
        return read_saved_files(cluster, *names)

    read_saved_files = store_order.read_saved_files
    monkeypatch.setattr(store_order, "read_saved_files", read_published_files)
    with mount_private_directory(cluster, "cache", "key", size=size) as private_directory:
        yield (mount := Writer(**vars(private_directory)))


@pytest.fixture
def writer(cluster, monkeypatch, mount_options):
    with mount_as_writer(cluster, monkeypatch, 64 * MIB) as mount:
        yield mount


@pytest.fixture
def small_writer(cluster, monkeypatch):
    with mount_as_writer(cluster, monkeypatch, 2 * MIB) as mount:
        yield mount


@pytest.fixture
def reader(cluster, writer):
    """There is no reader before the seal. So this is the writer, whose tree must be published."""
    yield writer
    tree = describe_tree(writer.path)
    assert writer.stop() == 0
    with mount_published_tree(cluster, "cache", "key") as published:
        assert describe_tree(published.path) == tree
