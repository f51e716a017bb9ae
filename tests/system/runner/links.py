"""Checks that each link among the documents leads to a file, and to a heading if it names one."""

import re
from pathlib import Path

from lab.layout import ROOT

DOCUMENTS = ("*.md", "docs/**/*.md", "journal/**/*.md", "spec/*.md")
FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)


def _prose(path):
    return FENCED.sub("", path.read_text())


def _anchors(path):
    titles = HEADING.findall(_prose(path))
    return {re.sub(r"[^\w -]", "", title).lower().replace(" ", "-") for title in titles}


def complaints():
    for document in sorted(path for each in DOCUMENTS for path in Path(ROOT).glob(each)):
        for name, anchor in LINK.findall(_prose(document)):
            target, where = document.parent / name if name else document, document.relative_to(ROOT)
            if not target.exists():
                yield f"{where} links to {name}, which does not exist."
            elif anchor and target.suffix == ".md" and anchor not in _anchors(target):
                yield f"{where} links to {name}#{anchor}, and there is no such heading."
