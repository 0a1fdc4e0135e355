"""The manual's links, command lines and table of folders are true."""

import functools
import re

import pytest

from harness import ROOT, lockstep

MANUAL = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("clients/*.md")])
TEST_ONLY = re.compile(r"_(test|bench|fuzz)\.cc$")


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@functools.cache
def help_of(words):
    return lockstep(*words.split(), "--help").stdout


def test_every_link_leads_somewhere():
    broken = []
    for page in [*MANUAL, *ROOT.glob("journal/**/*.md")]:
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text()):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {link}")
    assert broken == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journal_has_every_file_in_its_index(folder):
    index = ROOT / folder / "README.md"
    listed = {index.name, *re.findall(r"\]\((.*?)\)", index.read_text())}
    assert [page.name for page in index.parent.glob("*.md") if page.name not in listed] == []


def test_every_command_line_has_only_flags_that_exist():
    command_line = re.compile(r"\blockstep ((?:bench |replica )?[a-z-]+) +(--[^`|;&#\n]*)")
    unknown = [
        f"{page.name}: lockstep {verb} {flag}"
        for page in MANUAL
        for verb, rest in command_line.findall(page.read_text())
        for flag in re.findall(r"(?<!\S)--[a-z0-9-]+", rest)
        if not re.search(rf"{flag}(?![\w-])", help_of(verb))
    ]
    assert unknown == []


def test_each_folder_is_listed_below_all_that_it_includes():
    table = (ROOT / "docs/architecture.md").read_text().split("## The folders")[1].split("\n## ")[0]
    order, group = [], ""
    for first, names in re.findall(r"^\| ?(`.*?`)? \| (`.*?`) \|", table, re.MULTILINE):
        group = first.strip("`") or group
        order += [f"{group}/{name}" for name in re.findall(r"\w+", names)]
    place_of = {
        str(source.relative_to(ROOT / "src")): place
        for place, folder in enumerate(order)
        for source in (ROOT / "src" / folder).rglob("*")
        if source.suffix in (".h", ".cc")
    }
    assert len(place_of) == sum(source.suffix in (".h", ".cc") for source in (ROOT / "src").rglob("*"))
    assert set(place_of.values()) == set(range(len(order)))
    upward = [
        f"{source} includes {used}"
        for source, place in place_of.items()
        if not TEST_ONLY.search(source)
        for used in re.findall(r'#include "(.*)"', (ROOT / "src" / source).read_text())
        if place_of.get(used, len(order)) > place
    ]
    assert upward == []
