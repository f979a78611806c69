#!/usr/bin/env python3
"""How fast an archiver catches up, a base is taken, and a restore runs, on a local cluster with the main job's documents."""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import WAYBILL, Cluster


def run(label: str, arguments: list[str], until: str | None = None) -> None:
    """Prints how long each stage took."""
    began, said = time.monotonic(), []
    with subprocess.Popen([WAYBILL, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        for line in process.stderr or []:
            said.append(line.strip())
            if until and until in line:
                process.kill()
    if process.returncode > 0:
        sys.exit("\n".join(said))
    print(f"{label}: {time.monotonic() - began:.1f} s", *(line for line in said if "MiB in" in line), sep="\n  ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--docs", type=int, default=300_000, help="3.3 KB each")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()
    settings, jobs = {"cache_mib": 1024}, f"--jobs={options.jobs}"
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster.running(groups=options.groups, settings=settings) as old:
            follow = ["backup", "--uri", old.uri, jobs, "--follow", "--every-s=0.1", "--out"]
            run("An empty archive", [*follow, f"{scratch}/changes"], until="Following")
            run("Inserting", ["bench", "--uri", old.uri, f"--docs={options.docs}", "--seconds=1", "--keep", "--quiet"])
            run("Catching up", [*follow, f"{scratch}/changes"], until="Following")
            run("A base", [*follow, f"{scratch}/base"], until="Following")
        with Cluster.running(groups=options.groups, settings=settings) as new:
            run("Restoring", ["restore", "--uri", new.uri, jobs, "--from", f"{scratch}/changes", "--to-time=latest"])


if __name__ == "__main__":
    main()
