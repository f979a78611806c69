"""Puts random commands to MongoDB and to a Waybill cluster, and compares results and error codes.

Waybill answers each in five layouts: on one group and on several, with and without indexes, and in a transaction. Each
difference is shrunk. Those that known.py cannot explain are printed, and fail the run. They are written to
--differences, with an example of each known kind, in the form that cases/found.jsonl has.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import pymongo
from harness import Cluster, free_ports

from . import commands, compare, known, mixtures
from .layouts import LAYOUTS, PLAIN, Subject

CASES_PER_DATA_SET = 100
CASES_PER_SPECIAL_DATA_SET = 25
# scripts/install-missing puts it there.
MONGOD = Path(__file__).parents[2] / "target/mongodb/bin/mongod"


@contextlib.contextmanager
def mongodb():
    """A server for one seed, since fail points are set for a whole server."""
    with tempfile.TemporaryDirectory(prefix="waybill-peer-") as directory, free_ports() as port:
        argv = [MONGOD, "--port", port, "--dbpath", directory, "--logpath", f"{directory}/log", "--nounixsocket"]
        # MongoDB has two query engines, which give some errors different codes.
        argv += ["--wiredTigerCacheSizeGB", 1, "--setParameter", "internalQueryFrameworkControl=forceClassicEngine"]
        argv += ["--setParameter", "enableTestCommands=1"]
        with subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL) as server:
            try:
                yield f"mongodb://127.0.0.1:{port}/"
            finally:
                server.kill()


def general():
    data = {"collections": commands.collections(), "indexes": commands.indexes()}
    return data, lambda main: random.choices(list(commands.WEIGHTS), commands.WEIGHTS.values())[0](main)


def generate(count, family=None):
    for number in range(count):
        if number % (CASES_PER_SPECIAL_DATA_SET if family else CASES_PER_DATA_SET) == 0:
            data, make = mixtures.FAMILIES.get(family, general)()
        yield {**data, **make(data["collections"]["main"])}


def smaller(case):
    """The case with some documents, a field or a statement left out."""
    series = case.get("options", {}).get("timeseries", {})
    for name, documents in case["collections"].items():
        size, having = len(documents), lambda kept: {**case, "collections": {**case["collections"], name: kept}}
        for width in sorted({size, size // 2, size // 4, 1} - {0}, reverse=True):
            yield from (having(documents[:start] + documents[start + width :]) for start in range(0, size, width))
        for place, document in enumerate(documents):
            for field in document.keys() - {"_id", series.get("timeField")}:
                rest = {other: value for other, value in document.items() if other != field}
                yield having([*documents[:place], rest, *documents[place + 1 :]])
    # Without its stages, a pipeline would show that MongoDB gives a measurement's fields in another order.
    for list_name in () if series else case["command"].keys() & {"pipeline", "updates", "deletes"}:
        parts = case["command"][list_name]
        for place in (place for place, part in enumerate(parts) if len(parts) > 1 and "$sort" not in part):
            yield {**case, "command": {**case["command"], list_name: parts[:place] + parts[place + 1 :]}}


def shrink(case, answer, peer, subject):
    codes = lambda case, answer: (case["expected"].get("error"), answer.get("error"))
    for _ in range(60):
        for candidate in smaller(case):
            candidate["expected"] = peer.answer(candidate)
            found = compare.differences(candidate, [subject])
            if found and codes(candidate, found[0][1]) == codes(case, answer):
                case, answer = candidate, found[0][1]
                break
        else:
            break
    return case, answer


def run(seed, count, family, port):
    """The cases that agreed, how many differed for each known reason with an example of it, and the others."""
    random.seed(seed)
    # Before there is a client: PyMongo draws from the same generator, for each request and from its own threads.
    cases = list(generate(count, family))
    agreed, excused, examples, found = [], collections.Counter(), {}, []
    with mongodb() as uri, pymongo.MongoClient(uri) as peer_client, pymongo.MongoClient("127.0.0.1", port) as client:
        peer = Subject(peer_client, f"seed{seed}", PLAIN)
        subjects = [Subject(client, f"seed{seed}", layout) for layout in LAYOUTS]
        for case in cases:
            case["expected"] = peer.answer(case)
            different = compare.differences(case, subjects)
            if not different:
                agreed.append(case)
                continue
            subject, answer = different[0]
            case, answer = shrink(case, answer, peer, subject)
            if reason := known.reason(case, subject.layout, answer, peer):
                excused[reason] += 1
                examples.setdefault(reason, {**case, "layout": subject.layout.name, "differs": reason})
            else:
                found.append((case, subject.layout.name, answer))
        for subject in subjects:
            subject.drop()
    return agreed, excused, examples, found


def main():
    parser = argparse.ArgumentParser(prog="make differential", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--cases", type=int, default=1000, help="for each seed")
    parser.add_argument("--family", choices=mixtures.FAMILIES, help="in place of the general commands")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--differences", default="../target/differences.jsonl")
    parser.add_argument("--record", help="a file for the cases that agree, as cases/batch.jsonl was made")
    options = parser.parse_args()
    seeds, totals, unexplained = range(options.seed, options.seed + options.seeds), collections.Counter(), 0
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster.running(groups=3))
        pool = stack.enter_context(concurrent.futures.ProcessPoolExecutor(options.jobs))
        differences = stack.enter_context(open(options.differences, "w"))
        record = options.record and stack.enter_context(open(options.record, "w"))
        for seed, job in [(seed, pool.submit(run, seed, options.cases, options.family, cluster.ports[0])) for seed in seeds]:
            agreed, excused, examples, found = job.result()
            totals.update(excused, agreed=len(agreed))
            unexplained += len(found)
            compare.write(differences, [*(case for case, *_ in found), *examples.values()])
            if record:
                compare.write(record, agreed)
            for case, layout, answer in found:
                print(f"\nseed {seed}, {layout}: {compare.dumps(case['command'])}")
                for label, part in (("on", case["collections"]), ("MongoDB", case["expected"]), ("Waybill", answer)):
                    print(f"  {label}: {compare.dumps(part)}", flush=True)
    print("".join(f"\n{count:8} {reason}" for reason, count in totals.most_common()), f"\n{unexplained:8} unexplained")
    sys.exit(bool(unexplained))


if __name__ == "__main__":
    main()
