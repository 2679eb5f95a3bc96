"""The dependency order that docs/architecture.md states."""

import re

from harness.programs import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"


def list_dependencies(name):
    paths = [*(SOURCE_DIRECTORY / name).glob("*.h"), *(SOURCE_DIRECTORY / name).glob("*.cc")]
    text = "".join(path.read_text() for path in paths)
    included_names = set(re.findall(r'^#include "(\w+)/', text, re.MULTILINE))
    return {other for other in included_names - {name} if (SOURCE_DIRECTORY / other).is_dir()}


def test_each_directory_includes_only_those_listed_before_it():
    page = (REPOSITORY_DIRECTORY / "docs" / "architecture.md").read_text()
    first_cells = re.findall(r"^\| (`src/[^|]*)\|", page, re.MULTILINE)
    names = re.findall(r"`src/(\w+)`", " ".join(first_cells))
    assert sorted(names) == sorted(path.name for path in SOURCE_DIRECTORY.iterdir())
    for index, name in enumerate(names):
        assert list_dependencies(name) <= set(names[:index]), name
    assert list_dependencies("anchor") == {"base"}
