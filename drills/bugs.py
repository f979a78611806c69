"""Runs the scripts in tests/bugs, a few at a time, and says which bugs still show.

Each script exits 1 while its bug shows, 0 once it does not, and 2 if it could not tell. Only 0 counts as gone.
The drill fails if a bug that tests/bugs/list.txt calls fixed is not gone. One that it calls a limit is counted apart from the open ones.
"""

import argparse
import dataclasses
import enum
import json
import os
import queue
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from drills.launcher import REPOSITORY, WAYBILL

SCRIPTS = REPOSITORY / "tests/bugs"
PORTS_EACH = 100
SECONDS_EACH = 420
# For each note in list.txt that asks for an earlier release: that release, and the variable that names its build to a script.
RELEASES = {"upgrade": ("0.3.0", "WAYBILL_OLD"), "former": ("0.4.0", "WAYBILL_FORMER"), "rolling": ("0.5.0", "WAYBILL_LAST")}


class Verdict(enum.Enum):
    GONE = 0
    SHOWS = 1
    UNKNOWN = 2


class State(enum.Enum):
    OPEN = "open"
    FIXED = "fixed"
    LIMIT = "limit"


@dataclasses.dataclass(frozen=True)
class Bug:
    """One line of list.txt, which says what the words mean."""

    name: str
    kind: str
    state: State
    notes: frozenset[str]

    @classmethod
    def all(cls) -> list["Bug"]:
        bugs, kind = [], ""
        for line in (SCRIPTS / "list.txt").read_text().splitlines():
            if line.startswith("#"):
                kind = line.removeprefix("# ")
            elif line:
                state, name, *notes = line.split()
                bugs.append(cls(name, kind, State(state), frozenset(notes)))
        return bugs

    def run(self, port: int) -> tuple[Verdict, str]:
        programs = [str(REPOSITORY / "target" / name / "bin") for name in ("mongodb", "mongo-tools", "prometheus")]
        environment = os.environ | {"WAYBILL_PORT": str(port), "WAYBILL_REPO": str(REPOSITORY), "MONGODB_BIN": programs[0]}
        environment["PATH"] = os.pathsep.join([environment["PATH"], *programs])
        environment["PYTHONPATH"] = str(SCRIPTS / "support")
        for release, variable in (RELEASES[note] for note in self.notes & RELEASES.keys()):
            environment[variable] = environment.get(variable) or earlier_release(release)
        (script,) = SCRIPTS.glob(f"*/{self.name}.py")
        command = [sys.executable, script, WAYBILL]
        with subprocess.Popen(command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            try:
                output, _ = process.communicate(timeout=SECONDS_EACH)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGINT)  # So that it stops its cluster.
                process.communicate()
                return Verdict.UNKNOWN, f"no answer in {SECONDS_EACH} s"
        last_line = (output.strip().splitlines() or ["no output"])[-1]
        # Python also exits 1 when a script cannot start, which says nothing about its bug.
        is_verdict = last_line.startswith(("BUG: ", "OK: ")) and process.returncode in (0, 1)
        return Verdict(process.returncode) if is_verdict else Verdict.UNKNOWN, last_line


def earlier_release(version: str) -> str:
    return subprocess.check_output([REPOSITORY / "scripts/earlier-release", version], text=True).strip()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts to run; all by default")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 8))
    parser.add_argument("--port", type=int, default=27100, help=f"the first port; each job takes {PORTS_EACH}")
    options = parser.parse_intermixed_args()
    known = {bug.name: bug for bug in Bug.all()}
    bugs = [known[name] for name in options.names or known]

    ports = queue.SimpleQueue()
    for job in range(options.jobs):
        ports.put(options.port + job * PORTS_EACH)

    def is_gone(bug: Bug) -> bool:
        port, began = ports.get(), time.monotonic()
        verdict, line = bug.run(port)
        ports.put(port)
        print(f"{verdict.name:7} {bug.name} ({time.monotonic() - began:.0f} s): {line[:240]}", flush=True)
        return verdict is Verdict.GONE

    with ThreadPoolExecutor(options.jobs) as pool:
        left = [bug for bug, gone in zip(bugs, pool.map(is_gone, bugs), strict=True) if not gone]
    back, still_open, limits = ([bug.name for bug in left if bug.state is state] for state in (State.FIXED, State.OPEN, State.LIMIT))
    counts = {"run": len(bugs), "gone": len(bugs) - len(left), "open": len(still_open), "limits": len(limits)}
    print(json.dumps({"ok": not back, **counts, "fixed_but_not_gone": back}))
    return int(bool(back))


if __name__ == "__main__":
    sys.exit(main())
