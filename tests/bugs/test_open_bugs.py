"""Each bug that is still open, as a test that is expected to fail. list.txt names them."""

import os
import re
from pathlib import Path

import pytest

from drills.bugs import PORTS_EACH, SCRIPTS, SECONDS_EACH, Bug, Verdict
from drills.launcher import REPOSITORY

FIRST_PORT = 27100
MEMORY_GIB = 24


def free_gib():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) >> 20


def expected_to_fail(bug):
    return pytest.param(bug, id=bug.name, marks=pytest.mark.xfail(reason="open", strict="timing" not in bug.notes))


@pytest.mark.timeout(SECONDS_EACH + 120)
@pytest.mark.parametrize("bug", [expected_to_fail(bug) for bug in Bug.all() if bug.is_open])
def test_the_bug_is_gone(bug):
    if "mounts" in bug.notes and not (os.geteuid() == 0 and os.path.exists("/dev/loop-control")):
        pytest.skip("needs root and loop devices")
    if "memory" in bug.notes and free_gib() < MEMORY_GIB:
        pytest.skip(f"needs {MEMORY_GIB} GiB of free memory")
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    verdict, line = bug.run(FIRST_PORT + worker * PORTS_EACH)
    if verdict is Verdict.UNKNOWN:
        pytest.skip(f"could not tell: {line}")
    assert verdict is Verdict.GONE, line


def test_every_script_is_listed():
    scripts = {path.stem for path in SCRIPTS.glob("[a-z]*.py")} - {Path(__file__).stem}
    assert sorted(bug.name for bug in Bug.all()) == sorted(scripts)


def test_the_known_issues_name_the_open_bugs_and_no_others():
    named = re.findall(r"\(\.\./tests/bugs/(\w+)\.py\)", (REPOSITORY / "docs/known-issues.md").read_text())
    assert sorted(named) == sorted(bug.name for bug in Bug.all() if bug.is_open)
