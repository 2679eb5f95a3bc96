"""The links of the documentation, and the tests that the known issues name."""

import ast
import collections
import functools
import re
from pathlib import Path

from harness.programs import REPOSITORY_DIRECTORY

PAGE_PATHS = [
    *REPOSITORY_DIRECTORY.glob("*.md"),
    *(path for name in ("docs", "journal") for path in (REPOSITORY_DIRECTORY / name).rglob("*.md")),
]
SOURCE_DIRECTORY_NAMES = ("bench", "include", "packaging", "scripts", "src", "tests")
KNOWN_ISSUES_PATH = REPOSITORY_DIRECTORY / "docs/known-issues.md"


def read_prose(path):
    """Return the text of a page without its code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


@functools.cache
def list_anchors(path):
    """Return the anchors that GitHub derives from the headings of a page."""
    titles = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    counts = collections.Counter(
        re.sub(r"\]\([^)]*\)|[^\w -]", "", title.lower()).replace(" ", "-") for title in titles
    )
    return {
        f"{anchor}-{index}" if index else anchor
        for anchor, count in counts.items() for index in range(count)
    }


def is_valid_target(path, anchor):
    return path.exists() and (not anchor or anchor in list_anchors(path.resolve()))


def test_each_link_has_a_target():
    links = [
        (path, target, anchor)
        for path in PAGE_PATHS
        for target, anchor in re.findall(
            r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))
        )
    ]
    assert len(links) > len(PAGE_PATHS)
    broken_links = [
        f"{path.relative_to(REPOSITORY_DIRECTORY)}: {target}#{anchor}"
        for path, target, anchor in links
        if not is_valid_target(path.parent / target if target else path, anchor)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_each_page_that_a_source_file_names_exists():
    references = [
        (path, page_name.decode(), anchor.decode())
        for name in SOURCE_DIRECTORY_NAMES
        for path in (REPOSITORY_DIRECTORY / name).rglob("*")
        if path.is_file() and path.suffix != ".pyc"
        for page_name, anchor in re.findall(
            rb"((?:docs|journal)/[\w/.-]+\.md)#?([\w-]*)", path.read_bytes()
        )
    ]
    assert references
    broken_references = [
        f"{path.relative_to(REPOSITORY_DIRECTORY)}: {page_name}#{anchor}"
        for path, page_name, anchor in references
        if not is_valid_target(REPOSITORY_DIRECTORY / page_name, anchor)
    ]
    assert not broken_references, "\n".join(broken_references)


def list_expected_failures(path):
    """Return the tests of a module that use a mark of a known issue, also through a constant."""
    text = path.read_text()
    mark_names, test_names = {"mark_known_issue", "xfail"}, set()
    for statement in ast.parse(text).body if any(name in text for name in mark_names) else []:
        names = {getattr(node, "id", getattr(node, "attr", None)) for node in ast.walk(statement)}
        if names & mark_names and isinstance(statement, ast.FunctionDef):
            test_names.add(statement.name)
        elif names & mark_names and isinstance(statement, ast.Assign):
            mark_names.add(statement.targets[0].id)
    return test_names


def test_known_issues_name_exactly_the_tests_that_are_expected_to_fail():
    paths = set(Path(__file__).parent.glob("test_*.py")) - {Path(__file__)}
    marked_names = set().union(*map(list_expected_failures, paths))
    listed_names = set(re.findall(r"`(test_\w+)`", KNOWN_ISSUES_PATH.read_text()))
    assert marked_names
    assert not marked_names - listed_names, f"{KNOWN_ISSUES_PATH.name} lacks these tests"
    assert not listed_names - marked_names, "these tests are not expected to fail"


def test_each_known_issue_names_a_test_or_says_that_it_has_none():
    entries = KNOWN_ISSUES_PATH.read_text().split("\n### ")[1:]
    assert entries
    for entry in entries:
        assert re.search(r"^(Tests?: `test_|No test )", entry, re.MULTILINE), entry
