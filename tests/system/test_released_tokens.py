"""Tokens work across releases, whichever program creates or holds them."""

import itertools

import pytest

from harness.releases import requires_releases, run_released_cluster, use_released_program

pytestmark = requires_releases


@pytest.fixture(params=["current", "previous"])
def any_cluster(request, start_cluster, cluster_directory_factory, release):
    if request.param == "current":
        yield start_cluster(3, "256MiB")
    else:
        with run_released_cluster(cluster_directory_factory(), 3, "256MiB", release) as cluster:
            yield cluster


def test_each_release_uses_the_tokens_of_each(any_cluster, release):
    any_cluster.create_volume("disk", kind="block")
    sides = (any_cluster.use_current_program(), use_released_program(any_cluster, release))
    for creator, holder in itertools.product(sides, sides):
        options = ["--legacy"] if (creator, holder) == sides and release == "0.3.0" else []
        job = holder.use_config(creator.use_token("disk", *options).config_path)
        data = str(job.config_path).encode()
        job.write_volume("disk", data)
        assert job.read_volume("disk", len(data)) == data
