"""Tokens work across releases, whichever program creates or holds them."""

import itertools

import pytest

from harness.programs import assert_error
from harness.releases import requires_releases, run_released_cluster, use_released_program
from test_secret_rotation import create_secret, rotate_secret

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
        job = holder.use_config(creator.use_token("disk").config_path)
        data = str(job.config_path).encode()
        job.write_volume("disk", data)
        assert job.read_volume("disk", len(data)) == data


def test_token_in_the_format_of_0_3_0_works_until_a_rotation(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.create_volume("disk", kind="block")
    job = use_released_program(cluster, "0.4.0").use_token("disk", "--legacy").use_current_program()
    job.write_volume("disk", b"data")
    assert job.read_volume("disk", 4) == b"data"

    rotate_secret(cluster, create_secret(cluster)[0])

    assert_error(job.run("read", "disk", check=False), "permission_denied")
