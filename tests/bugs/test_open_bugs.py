"""Runs the bugs' scripts: each open one and each limit as an expected failure, and the fixed ones that judge an answer. list.txt says how."""

import os
import re
import subprocess
import warnings
from pathlib import Path

import pytest

from drills.bugs import PORTS_EACH, SCRIPTS, SECONDS_EACH, Bug, State, Verdict
from drills.launcher import REPOSITORY

FIRST_PORT = 27100
MEMORY_GIB = 24
STAGINGS_MAX = 3
NO_HISTORY = 3
KINDS_OF_ANSWERS = {"Lost data", "Wrong answers", "One ID, one fate", "Security"}


class Shows(Exception):
    """The only failure that is expected of an open bug, or a limit."""


def free_gib():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) >> 20


def require_gone(bug):
    if "mounts" in bug.notes and not (os.geteuid() == 0 and os.path.exists("/dev/loop-control")):
        pytest.skip("needs root and loop devices")
    if "memory" in bug.notes and free_gib() < MEMORY_GIB:
        pytest.skip(f"needs {MEMORY_GIB} GiB of free memory")
    if bug.notes & {"upgrade", "former"}:
        pytest.skip(f"needs a release before the last: make drill NAME=bugs ARGS={bug.name}")
    if "rolling" in bug.notes and subprocess.run([REPOSITORY / "scripts/earlier-release", "0.5.0"]).returncode == NO_HISTORY:
        pytest.skip("needs the last release, which this checkout's history lacks")
    if "alone" in bug.notes:
        pytest.skip(f"needs the machine to itself: make drill NAME=bugs ARGS={bug.name}")
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    # A script that failed to set its scene has said nothing of the product. A verdict is never asked for again.
    for _ in range(STAGINGS_MAX):
        verdict, line = bug.run(FIRST_PORT + worker * PORTS_EACH)
        if verdict is Verdict.SHOWS:
            raise Shows(line)
        if verdict is Verdict.GONE:
            return
        # Once its bug is fixed, an error that a script did not foresee may be the product's.
        if bug.state is State.FIXED:
            break
        warnings.warn(f"{bug.name} could not tell: {line}", stacklevel=1)
    pytest.fail(f"could not tell: {line}")


def open_bugs(are_certain):
    chosen = [bug for bug in Bug.all() if bug.state is not State.FIXED and ("timing" not in bug.notes) == are_certain]
    expected = pytest.mark.xfail(raises=Shows, strict=are_certain)
    return [pytest.param(bug, id=bug.name, marks=expected(reason=bug.state.value)) for bug in chosen]


def fixed_bugs():
    fixed = [bug for bug in Bug.all() if bug.state is State.FIXED and not bug.notes & {"timing", "slow"}]
    return [bug for bug in fixed if bug.kind in KINDS_OF_ANSWERS or bug.notes & {"kept", "rolling"}]


@pytest.mark.timeout(STAGINGS_MAX * SECONDS_EACH + 120)
class TestBugs:
    @pytest.mark.parametrize("bug", open_bugs(are_certain=True))
    def test_open(self, bug):
        require_gone(bug)

    @pytest.mark.parametrize("bug", fixed_bugs(), ids=lambda bug: bug.name)
    def test_fixed(self, bug):
        require_gone(bug)

    @pytest.mark.timing
    @pytest.mark.parametrize("bug", open_bugs(are_certain=False))
    def test_open_by_timing(self, bug):
        require_gone(bug)


def test_every_script_is_listed():
    scripts = [path.stem for path in SCRIPTS.rglob("[a-z]*.py") if path != Path(__file__)]
    assert sorted(bug.name for bug in Bug.all()) == sorted(scripts)


def named_in(page):
    return sorted(re.findall(r"\((?:\.\./)+tests/bugs/[\w-]+/(\w+)\.py\)", (REPOSITORY / "docs" / page).read_text()))


def test_the_known_issues_name_the_open_bugs_and_no_others():
    assert named_in("known-issues.md") == sorted(bug.name for bug in Bug.all() if bug.state is State.OPEN)


def test_the_guarantees_name_the_limits_and_no_others():
    assert named_in("reference/guarantees.md") == sorted(bug.name for bug in Bug.all() if bug.state is State.LIMIT)
