#!/usr/bin/env python3
"""Runs pymongo's own tests against Waybill: MongoDB's specification tests and the driver's own.

They are fetched from pymongo's source package into target/, and each file gets a small cluster to itself. This fails
unless the failures are exactly those that pymongo_suite_failures.txt lists, and enough pass: a broken server makes these
tests skip, not fail.
"""

import argparse
import json
import os
import subprocess
import sys
import tarfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pymongo
from harness import ROOT, Cluster

PASSES_MIN = 1620
# Of the tests that run and need none of the features that Waybill leaves out.
SHARE_MIN = 0.97
FILES = """
    transactions_unified retryable_reads_unified retryable_writes_unified crud_unified sessions_unified
    causal_consistency collection_management read_write_concern_spec gridfs_spec gridfs gridfs_bucket grid_file
    transactions session collection cursor bulk client_bulk_write database change_stream
""".split()

HOME = ROOT / "target/pymongo-suite"
SOURCE = HOME / f"pymongo-{pymongo.__version__}"
PYTHON = HOME / "venv/bin/python"


def fetch():
    fetched = SOURCE / "fetched"
    if fetched.exists():
        return
    package = f"pymongo=={pymongo.__version__}"
    pip = [PYTHON, "-m", "pip", "--quiet"]
    subprocess.run([sys.executable, "-m", "venv", HOME / "venv"], check=True)
    subprocess.run([*pip, "install", package, "pytest==9.2.0", "pytest-asyncio==1.5.0", "pytest-timeout"], check=True)
    subprocess.run([*pip, "download", "--no-deps", "--no-binary", "pymongo", "--dest", HOME, package], check=True)
    with tarfile.open(f"{SOURCE}.tar.gz") as archive:
        archive.extractall(HOME, filter="data")
    fetched.touch()


def force_change_stream_cases():
    """Some leave out sharded clusters, where MongoDB cannot promise what they expect. Waybill can."""
    for path in (SOURCE / "test/change_streams/unified").glob("*.json"):
        suite = json.loads(path.read_text())
        for part in [suite, *suite["tests"]]:
            for requirement in part.get("runOnRequirements", []):
                if requirement.get("topologies") == ["replicaset"]:
                    requirement["topologies"].append("sharded")
        path.write_text(json.dumps(suite))


def run(name):
    """Gives the name, the outcome and the message of each test in one file."""
    report = HOME / f"{name}.xml"
    report.unlink(missing_ok=True)
    command = [PYTHON, "-m", "pytest", f"test/test_{name}.py", f"--junitxml={report}", "--timeout=300", "--tb=short"]
    with Cluster.running(groups=2) as cluster, open(HOME / f"{name}.log", "w") as log:
        environment = {**os.environ, "DB_IP": "localhost", "DB_PORT": str(cluster.ports[0])}
        subprocess.run(command, cwd=SOURCE, env=environment, stdout=log, stderr=log, check=False)
    results = []
    for case in ElementTree.parse(report).iter("testcase"):
        test = f"{case.get('classname').removeprefix('test.')}.{case.get('name')}"
        if problems := case.findall("failure") + case.findall("error"):
            results.append((test, "failed", " ".join(problems[0].get("message", "").split())))
        else:
            results.append((test, "passed" if case.find("skipped") is None else "skipped", ""))
    print(f"{name}: {dict(Counter(outcome for _, outcome, _ in results))}", flush=True)
    return results


def known_failures():
    """For each test that is listed, whether it needs a feature that is left out."""
    known, is_left_out = {}, False
    for line in (ROOT / "tests/pymongo_suite_failures.txt").read_text().splitlines():
        if line.startswith("#"):
            is_left_out = line.startswith("# Left out:")
        elif line:
            known[line] = is_left_out
    return known


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="*", help="such as crud_unified (default: all)")
    parser.add_argument("--jobs", type=int, default=max(3, min(10, len(os.sched_getaffinity(0)))), help="how many files to run at once")
    options = parser.parse_args()
    fetch()
    force_change_stream_cases()
    with ThreadPoolExecutor(options.jobs) as pool:
        results = [result for file in pool.map(run, options.files or FILES) for result in file]

    known = known_failures()
    problems = [
        f"{test} failed: {message[:300]}" if outcome == "failed" else f"{test} is listed as failing, but {outcome}"
        for test, outcome, message in results
        if (outcome == "failed") != (test in known)
    ]
    totals = Counter(outcome for _, outcome, _ in results)
    left_out = sum(outcome == "failed" and known.get(test, False) for test, outcome, _ in results)
    share = totals["passed"] / max(1, totals["passed"] + totals["failed"] - left_out)
    if not options.files and (totals["passed"] < PASSES_MIN or share < SHARE_MIN):
        problems.append(f"at least {PASSES_MIN} must pass, and {SHARE_MIN:.0%}")
    print(
        *problems,
        f"pymongo's suite passes {totals['passed']} tests, {share:.1%} of those that run and need nothing left out.",
        f"Needing a feature that is left out: {left_out}. Other failures: {totals['failed'] - left_out}. "
        f"Skipped by the suite: {totals['skipped']}. Logs are in {HOME}.",
        sep="\n",
    )
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
