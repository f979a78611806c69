"""The links and anchors of Markdown pages, as GitHub reads them."""

import re
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FENCE = r"^ *```.*?^ *```"
# Code comes first, so that what looks like a link inside it is passed over.
CODE_OR_LINK = re.compile(FENCE + r"|`[^`\n]*`|\[(?P<text>(?:`[^`\n]*`|[^][`])*)\]\((?P<target>[^()\s]+)\)", re.M | re.S)


def files(*patterns: str) -> list[Path]:
    """The repository's files, committed or not, that match git's patterns."""
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", *patterns]
    paths = {ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).splitlines()}
    return sorted(path for path in paths if path.is_file())


def is_local(link: re.Match[str]) -> bool:
    return link["target"] is not None and "://" not in link["target"]


def links(text: str) -> list[str]:
    """The targets of a page's links within the repository."""
    return [link["target"] for link in CODE_OR_LINK.finditer(text) if is_local(link)]


def replace_links(text: str, replacement: Callable[[str, str], str]) -> str:
    """Puts `replacement(text, target)` in place of each link within the repository."""
    return CODE_OR_LINK.sub(lambda link: replacement(link["text"], link["target"]) if is_local(link) else link[0], text)


def anchors(page: Path) -> set[str]:
    seen: Counter[str] = Counter()
    found = set()
    for heading in re.findall(r"^#+ (.*)", re.sub(FENCE, "", page.read_text(), flags=re.M | re.S), re.M):
        anchor = re.sub(r"[^\w -]", "", replace_links(heading, lambda text, _: text).lower()).replace(" ", "-")
        found.add(f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor)
        seen[anchor] += 1
    return found
