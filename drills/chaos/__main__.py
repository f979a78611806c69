"""Loads a cluster through pymongo, strikes it with faults drawn from a seed, and checks every promise."""

import argparse
import collections
import json
import random
import shutil
import sys
import tempfile
from pathlib import Path

from . import checks, faults, grey
from .drill import Drill
from .record import Record, fields_of
from .reshaping.faults import KINDS as RESHAPING_KINDS

SHOWN_PER_RULE = 3


def main() -> int:
    known = {**faults.KINDS, **RESHAPING_KINDS, **grey.KINDS}
    parser = argparse.ArgumentParser(prog="python -m drills.chaos", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--seconds", type=float, default=240, help="no round of faults starts later than this")
    parser.add_argument("--port", type=int, default=30600, help="the first of three routers' ports")
    parser.add_argument("--faults", nargs="+", choices=known, metavar="FAULT")
    parser.add_argument("--reshape", action="store_true", help="also move data, and change groups and members")
    parser.add_argument("--grey", action="store_true", help="also leave members slow, starved or half reachable")
    parser.add_argument("--backups", action="store_true", help="also take backups, and judge each as a read")
    parser.add_argument("--global-indexes", action="store_true", help="make indexes global, and compare with scans")
    parser.add_argument("--pipelines", action="store_true", help="also run joins and $out, and let documents expire")
    parser.add_argument("--restores", type=int, default=0, metavar="N", help="end with N rounds of faults on restores")
    parser.add_argument("--groups", type=int, default=3, help="from 8, reads without the shard key use location hints")
    parser.add_argument("--recheck", type=Path, metavar="RECORD", help="judge a kept record instead of running")
    arguments = parser.parse_args()
    if arguments.restores and arguments.reshape:
        parser.error("--restores cannot be used with --reshape")
    if arguments.recheck:
        return report(Record.read(arguments.recheck), {"seed": None})

    evidence = Path(tempfile.mkdtemp(prefix=f"waybill-chaos-{arguments.seed}-"))
    print(f"seed {arguments.seed}; if it fails, the record and the servers' logs stay in {evidence}", file=sys.stderr)
    dealt = faults.KINDS | (RESHAPING_KINDS if arguments.reshape else {}) | (grey.KINDS if arguments.grey else {})
    kinds = [known[name] for name in arguments.faults or dealt]
    drill = Drill(arguments.seed, arguments.seconds, arguments.port, kinds, logs=evidence / "logs")
    drill.groups, drill.takes_backups, drill.record.reshaped = arguments.groups, arguments.backups, arguments.reshape
    drill.record.has_global_indexes, drill.record.has_pipelines = arguments.global_indexes, arguments.pipelines
    drill.restore_rounds = arguments.restores
    drill.run()
    drill.record.save(evidence / "record.json.gz")
    if failed := report(drill.record, {"seed": arguments.seed, "skipped": drill.skipped}):
        return failed
    shutil.rmtree(evidence)
    return 0


def report(record: Record, summary: dict) -> int:
    violations, exercised = checks.judge(record)
    counts = collections.Counter()
    for violation in violations:
        counts[violation.rule] += 1
        if counts[violation.rule] <= SHOWN_PER_RULE:
            print(f"VIOLATION of {violation.rule}: {violation.what}")
            for item in violation.evidence:
                print("   ", json.dumps(item, default=fields_of)[:1500])
    totals = {"faults": len(record.faults), "operations": len(record.operations), "violations": len(violations)}
    print(json.dumps({**summary, **totals, "violations_by_rule": counts, "exercised": exercised}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
