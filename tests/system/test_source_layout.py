"""What docs/architecture.md states about the source tree."""

import re

from harness.programs import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"
PAGE = (REPOSITORY_DIRECTORY / "docs" / "architecture.md").read_text()


def list_dependencies(name):
    paths = [*(SOURCE_DIRECTORY / name).rglob("*.h"), *(SOURCE_DIRECTORY / name).rglob("*.cc")]
    text = "".join(path.read_text() for path in paths)
    included_names = set(re.findall(r'^#include "(\w+)/', text, re.MULTILINE))
    return {other for other in included_names - {name} if (SOURCE_DIRECTORY / other).is_dir()}


def test_each_directory_includes_only_those_listed_before_it():
    first_cells = re.findall(r"^\| (`src/[^|]*)\|", PAGE, re.MULTILINE)
    names = re.findall(r"`src/(\w+)`", " ".join(first_cells))
    assert sorted(names) == sorted(path.name for path in SOURCE_DIRECTORY.iterdir())
    for index, name in enumerate(names):
        assert list_dependencies(name) <= set(names[:index]), name
    assert list_dependencies("anchor") == {"base", "os"}


def test_each_function_of_the_write_path_is_in_its_file():
    references = re.findall(r"`([\w/]+\.cc)`\** `(\w+)`", PAGE)
    assert references
    for path, function_name in references:
        assert f"{function_name}(" in (SOURCE_DIRECTORY / path).read_text(), path
