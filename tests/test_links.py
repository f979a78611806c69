"""Every link in every page leads somewhere, and the journal's indexes agree with its pages."""

import pytest

from scripts import journal, markdown


def is_broken(page, target):
    name, _, anchor = target.partition("#")
    path = page.parent / name if name else page
    return not path.exists() or bool(anchor and path.suffix == ".md" and anchor not in markdown.anchors(path))


def broken_links(pages):
    return [f"{page}: {target}" for page in pages for target in markdown.links(page.read_text()) if is_broken(page, target)]


def test_links_and_anchors_lead_somewhere():
    pages = set(markdown.files("*.md")) - set(journal.loose_pages())
    assert len(pages) > 400
    assert broken_links(sorted(pages)) == [], "`python3 -m scripts.journal` mends those to and from the journal"


def test_a_broken_link_is_noticed(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `$title`, here\n[a](#a-title-here) [b](#other) [`c`](gone.md) `[d](code.md)`\n```\n# other\n[e](code.md)\n```\n")
    assert broken_links([page]) == [f"{page}: #other", f"{page}: gone.md"]


@pytest.mark.parametrize("kind", journal.KINDS)
def test_the_journals_index_is_current(kind):
    assert (journal.JOURNAL / kind / "README.md").read_text() == journal.index(kind), "run `python3 -m scripts.journal`"
    assert [path for path in journal.filed_pages(kind) if journal.Page.read(path).home() != path] == []
