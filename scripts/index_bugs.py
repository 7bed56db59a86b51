#!/usr/bin/env python3
"""Rewrites the table of journal/bugs/README.md from each page's title, and its line "Rank N, STATE."."""

import re
import sys
from pathlib import Path

BUGS = Path(__file__).resolve().parents[1] / "journal/bugs"
HEADER = "| Rank | State | Bug |\n|---|---|---|\n"
# The first match counts, so a fix that leaves something open, or a limit, is not listed as a fix.
STATES = {
    "Open": r"^open",
    "Partly fixed": r"^partly fixed|\bopen\b",
    "Limit": r"\blimit\b",
    "Not a fault": r"^not a fault",
    "Fixed": r"^fixed",
}


def row_of(page: Path) -> tuple[int, str, str]:
    """The row, after the keys by which rows are sorted."""
    text = page.read_text()
    title = text.partition("\n")[0].removeprefix("# ")
    if line := re.search(r"^Rank (\d)[,.] (.*)", text, re.MULTILINE):
        rank, words = line.groups()
        for place, (state, pattern) in enumerate(STATES.items()):
            if re.search(pattern, words):
                return place, rank, f"| {rank} | {state} | [{title}]({page.name}) |\n"
    sys.exit(f"{page} has no line with its rank and state")


def main() -> None:
    index = BUGS / "README.md"
    rows = [row_of(page) for page in sorted(BUGS.glob("*.md")) if page != index]
    rows.sort(key=lambda row: row[:2])
    index.write_text(index.read_text().partition(HEADER)[0] + HEADER + "".join(row[2] for row in rows))


if __name__ == "__main__":
    main()
