"""Files the journal's loose pages, mends the links to them, and writes its indexes: `python3 -m scripts.journal`.

A page opens with its title, and then a line such as `*2027-01-08 · transactions · current*`. A loose page without that line
gets the day of its first commit, and an area and a folder guessed from its name. To correct a guess, edit the line or move
the page, and run this again.
"""

import os
import re
import subprocess
from dataclasses import dataclass
from datetime import date
from functools import partial
from pathlib import Path

from scripts import markdown
from scripts.markdown import ROOT

JOURNAL = ROOT / "journal"
FRONT_PAGES = {"README.md", "words.md", "what-the-bugs-had-in-common.md"}
KINDS = {
    "decisions": "The problem, the options that were tried, and why one was chosen.",
    "measurements": "Runs of earlier builds. [The manual](../../docs/performance.md) has the current figures.",
    "reviews": "Checks and hunts, and the tools that they used.",
    "bugs": "How each showed, its cause, and its fix. [What they had in common](../what-the-bugs-had-in-common.md) sums them up.",
}
# The first pattern that a page's name matches gives its area.
AREAS = {
    "backups": r"backup|import|export|restor(?!ed_with)",
    "security": r"user|role|tenant|stranger|login|tls|web_page|db_admin",
    "lost-groups": r"lost.(group|refusal|disks)|loss|is.lost|lost.with|vouch|epoch",
    "limits": r"depose|freeze|fills?.(a|every)|costly|swell|memory$|budget|stops?_(a|two)_prim|destroys|large_(repl|entr)|relay|huge|limit",
    "queries": r"wrong_answers|mongodb|field|sort_of|top-n|graph|validator|hint|filter|quer|stats",
    "retries": r"retr(y|ies)|receipt|status|twice|refus(al|ed.insert)|miss(es)?.(overl|is|keep)|a.miss$|batch|late.cop|_id_commits|session",
    "storage": r"store|disk|log.(file|segment)|(^|.-|_)rot_|manifest|space|room|sweep|first_start",
    "replication": r"member|replace[-_d]|replacing|replacement|machine|laggard|resync|term|raft|elect",
    "clocks": r"clock|stamps|fast.router",
    "sharding": r"mov(e|ing)|shard|drain|range|donor|twin|remov|joining|route(?!r)|new.group|add.group|migrat|orphan",
    "indexes": r"index|keeper|entries|unique",
    "catalog": r"rename|drop|view|collection|catalog|coll.mod|listing|sponsor",
    "transactions": r"transaction|commit|snapshot|increment|counter|write|update|upsert|lock|cursor|statement|join|find",
    "operations": r"",
}
LABEL = re.compile(r"# (?P<title>.*)\n\n\*(?P<day>\d{4}-\d\d-\d\d) · (?P<area>[a-z-]+) · (?P<status>.*)\*\n")


@dataclass(frozen=True)
class Page:
    path: Path
    title: str
    day: str
    area: str
    status: str

    @staticmethod
    def read(path: Path) -> "Page":
        found = LABEL.match(path.read_text())
        if not found:
            raise ValueError(f"{path} must open with its title, a blank line and `*DAY · AREA · STATUS*`")
        return Page(path, **found.groupdict())

    def home(self) -> Path:
        kind = kind_of(self.path)
        return JOURNAL / kind / (self.area if kind == "bugs" else "") / self.path.name


def loose_pages() -> list[Path]:
    return [path for path in sorted(JOURNAL.glob("*.md")) if path.name not in FRONT_PAGES]


def filed_pages(kind: str) -> list[Path]:
    return [path for path in sorted((JOURNAL / kind).rglob("*.md")) if path.name != "README.md"]


def all_pages() -> list[Path]:
    return loose_pages() + [path for kind in KINDS for path in filed_pages(kind)]


def kind_of(path: Path) -> str:
    if path.parent != JOURNAL:
        return path.relative_to(JOURNAL).parts[0]
    if path.name.startswith("bug-"):
        return "bugs"
    if re.search(r"\b(checks?|hunt|review)\b", path.stem):
        return "reviews"
    return "measurements" if re.search(r"\b(runs?|measurements?)\b", path.stem) else "decisions"


def label(path: Path) -> None:
    title, _, body = path.read_text().partition("\n")
    if not title.startswith("# "):
        raise ValueError(f"{path} must open with `# Title`")
    history = ["git", "log", "--follow", "--format=%as", "--", str(path)]
    days = subprocess.check_output(history, cwd=ROOT, text=True).split()
    area = next(area for area, pattern in AREAS.items() if re.search(pattern, path.stem))
    usual = {"bugs": "fixed", "decisions": "current"}.get(kind_of(path), "record")
    status = "open" if title.endswith("(open)") else usual
    path.write_text(f"{title}\n\n*{min(days, default=date.today())} · {area} · {status}*\n{body}")


def mended_link(written_in: Path, page: Path, homes: dict[str, Path], text: str, target: str) -> str:
    """A link that was written in the folder `written_in`, as it should stand in `page`."""
    name, _, anchor = target.partition("#")
    path = (written_in / name).resolve() if name else page
    if not path.exists() and (JOURNAL in path.parents or JOURNAL in page.parents):
        path = homes.get(path.name, path)
    if JOURNAL in page.parents:
        # The journal speaks of the past, so what it points to may be gone.
        if not path.exists():
            shown = os.path.relpath(path, ROOT)
            return f"`{shown}`" if text.strip("`") in shown else f"{text} (`{shown}`)"
        if path.suffix == ".md" and anchor not in markdown.anchors(path):
            anchor = ""
    elif JOURNAL not in path.parents:
        return f"[{text}]({target})"
    return f"[{text}]({os.path.relpath(path, page.parent) if name else ''}{'#' if anchor else ''}{anchor})"


def mend_links(came_from: dict[Path, Path]) -> None:
    homes = {path.name: path for path in all_pages()}

    def mended_mention(mention: re.Match[str]) -> str:
        return str(homes[mention[1]].relative_to(ROOT)) if mention[1] in homes else mention[0]

    for path in markdown.files("*.md", "*.rs", "*.py", "*.go", "*.txt"):
        before = path.read_text()
        after = before
        if path.suffix == ".md":
            after = markdown.replace_links(after, partial(mended_link, came_from.get(path, path).parent, path, homes))
        after = re.sub(r"\bjournal/(?:[\w-]+/)*([\w-]+\.md)", mended_mention, after)
        if after != before:
            path.write_text(after)


def index(kind: str) -> str:
    pages = [Page.read(path) for path in filed_pages(kind)]
    lines = [f"# {kind.capitalize()}", "", "<!-- Generated by scripts/journal.py from each page's first lines. -->", "", KINDS[kind]]
    for area in sorted({page.area for page in pages}):
        lines += ["", f"## {area.replace('-', ' ').capitalize()}", "", "| Page | Date | Status |", "|---|---|---|"]
        for page in sorted((page for page in pages if page.area == area), key=lambda page: (page.day, page.title)):
            status = markdown.replace_links(page.status, lambda text, _: text)
            lines.append(f"| [{page.title}]({page.path.relative_to(JOURNAL / kind)}) | {page.day} | {status} |")
    return "\n".join(lines) + "\n"


def main() -> None:
    came_from = {}
    for path in all_pages():
        if not LABEL.match(path.read_text()):
            label(path)
        home = Page.read(path).home()
        if home != path:
            if home.exists():
                raise FileExistsError(f"{path} would replace {home}")
            home.parent.mkdir(parents=True, exist_ok=True)
            came_from[path.rename(home)] = path
    for kind in KINDS:
        (JOURNAL / kind / "README.md").write_text(index(kind))
    mend_links(came_from)


if __name__ == "__main__":
    main()
