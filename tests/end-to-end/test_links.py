"""Every relative link in the Markdown outside journal/ leads to a file, and to a heading in it."""

import re
from pathlib import Path

from cluster import ROOT

FOLDERS = ["clients", "crates", "docs", "examples", "ops", "proto", "sdk", "tests", "tools"]
GENERATED = {"build", "dist", "node_modules", "target"}
CODE_BLOCK = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")


def prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    text = prose(page)
    headings = re.findall(r"^#+ (.*)$", text, re.MULTILINE)
    named = re.findall(r'<a (?:id|name)="([^"]+)"', text)
    return {re.sub(r"[^\w -]", "", h.lower()).replace(" ", "-") for h in headings} | set(named)


def broken_links(page: Path) -> list[str]:
    broken = []
    for path, anchor in LINK.findall(re.sub(r"`[^`\n]*`", "", prose(page))):
        target = page.parent / path if path else page
        if not target.exists() or (
            anchor and target.suffix == ".md" and anchor not in anchors(target)
        ):
            broken.append(f"{path}#{anchor}".rstrip("#"))
    return broken


def test_every_relative_link_resolves() -> None:
    pages = list(ROOT.glob("*.md"))
    for folder in FOLDERS:
        found = (ROOT / folder).rglob("*.md")
        pages += [page for page in found if GENERATED.isdisjoint(page.relative_to(ROOT).parts)]
    assert ROOT / "docs/runbook.md" in pages
    assert [f"{page.relative_to(ROOT)}: {to}" for page in pages for to in broken_links(page)] == []


def test_a_missing_file_or_heading_is_found(tmp_path: Path) -> None:
    page = tmp_path / "a.md"
    page.write_text("## 1. A `b`\n[x](#1-a-b) [x](a.md#c) [x](d.md) [x](https://e.example)\n")
    assert broken_links(page) == ["a.md#c", "d.md"]
