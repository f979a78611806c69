"""Puts a whole run into the docs: its runs, its plots, and the tables between their markers in performance.md."""

import re
import shutil
from pathlib import Path

from drills.cluster import REPOSITORY

PAGE = REPOSITORY / "docs/performance.md"
FILES = REPOSITORY / "docs/performance"


def publish(output: Path, tables: dict[str, str]) -> None:
    page = PAGE.read_text()
    for name, table in tables.items():
        marked = re.search(rf"<!-- make bench: {name} -->\n(.*?)<!-- end -->", page, re.DOTALL)
        if not marked:
            raise SystemExit(f"{PAGE} has no `<!-- make bench: {name} -->`, followed by `<!-- end -->`")
        page = page[: marked.start(1)] + table + page[marked.end(1) :]
    PAGE.write_text(page)
    for file in [output / "runs.jsonl", output / "summary.md", *output.glob("*.png")]:
        shutil.copy(file, FILES)
