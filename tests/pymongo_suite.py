#!/usr/bin/env python3
"""Runs pymongo's own tests, unchanged, against Waybill: MongoDB's specification tests and the driver's own.

They are fetched from pymongo's source package into target/, and each file gets a small cluster to itself. This fails
if a test fails that pymongo_suite_failures.txt does not explain, or if too few pass: a broken server makes these tests
skip, not fail.
"""

import argparse
import fnmatch
import os
import subprocess
import sys
import tarfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pymongo
from harness import ROOT, Cluster

PASSES_MIN = 1380
FILES = """
    transactions_unified retryable_reads_unified retryable_writes_unified crud_unified sessions_unified
    causal_consistency collection_management read_write_concern_spec gridfs_spec gridfs gridfs_bucket grid_file
    transactions session collection cursor bulk client_bulk_write database
""".split()

HOME = ROOT / "target/pymongo-suite"
SOURCE = HOME / f"pymongo-{pymongo.__version__}"
PYTHON = HOME / "venv/bin/python"


def fetch():
    if SOURCE.exists():
        return
    package = f"pymongo=={pymongo.__version__}"
    pip = [PYTHON, "-m", "pip", "--quiet"]
    subprocess.run([sys.executable, "-m", "venv", HOME / "venv"], check=True)
    subprocess.run([*pip, "install", package, "pytest==9.2.0", "pytest-asyncio==1.5.0", "pytest-timeout"], check=True)
    subprocess.run([*pip, "download", "--no-deps", "--no-binary", "pymongo", "--dest", HOME, package], check=True)
    with tarfile.open(f"{SOURCE}.tar.gz") as archive:
        archive.extractall(HOME, filter="data")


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


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="*", help="such as crud_unified (default: all)")
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count()), help="how many files to run at once")
    options = parser.parse_args()
    fetch()
    with ThreadPoolExecutor(options.jobs) as pool:
        results = [result for file in pool.map(run, options.files or FILES) for result in file]

    lines = (ROOT / "tests/pymongo_suite_failures.txt").read_text().splitlines()
    explained = [line for line in lines if line and not line.startswith("#")]
    surprises = [
        f"{test}: {message[:300]}"
        for test, outcome, message in results
        if outcome == "failed" and not any(fnmatch.fnmatchcase(test, pattern) for pattern in explained)
    ]
    totals = Counter(outcome for _, outcome, _ in results)
    print(*surprises, f"{dict(totals)}; {len(surprises)} failures are not explained; logs are in {HOME}", sep="\n")
    return bool(surprises) or (not options.files and totals["passed"] < PASSES_MIN)


if __name__ == "__main__":
    sys.exit(main())
