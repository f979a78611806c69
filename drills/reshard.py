"""Changes a shard key in the two ways that Waybill has, beside the main job, and kills a primary during each.

It does not stage `reshardCollection`, which Waybill refuses. Nor does it change the main job's own collections. Its collection
is `freight.parcels`, in which one customer has 60% of the data and the traffic, and which has writers of its own.

1. Once the balancer has called that customer jumbo, it refines the key, and waits until the customer has been divided among groups.
2. It changes the key altogether, by running the code of docs/operate/changing-a-shard-key.md. That refuses writes
   for a moment, and the writers repeat those. The longest such wait is `writes_refused_ms`, and `last_step_ms` times each line of that step.

It passes if every parcel is as its writer was told after each stage, the writers see no other error, the new collection has the old one's
rules, and the main job sees no error and has a clean audit.
"""

import argparse
import ast
import asyncio
import contextlib
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pymongo

from drills import staging
from drills.cluster import Cluster
from drills.launcher import wait_for
from drills.parcels import LARGE_CUSTOMER, Document, Parcels, steps_of_the_page
from drills.staging import PATIENCE_S, MainJob, milliseconds_since, require, say

REFINED_KEY = {"customer": 1, "_id": 1}
WRITERS = 8
WRITERS_PAUSE_S = 0.02
PADDING_BYTES = 400
# A kill comes this soon after its step begins, so that it falls within even the shortest.
KILL_WITHIN_S = 0.02


class Drill:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.random = args, random.Random(args.seed)
        self.kills: list[str] = []

    async def __call__(self, cluster: Cluster, _: MainJob) -> Document:
        return await asyncio.to_thread(self.run, cluster)

    def run(self, cluster: Cluster) -> Document:
        self.cluster = cluster
        self.client: pymongo.MongoClient[Document] = pymongo.MongoClient(cluster.uri)
        with self.client:
            self.client.admin.command("configureBalancer", chunkSize=1)
            self.parcels = Parcels(self.client, self.args.seed, self.args.parcels, WRITERS, PADDING_BYTES)
            figures = {"seed": self.args.seed, "refined": self.refine(), "copied": self.copy()}
        return figures | {"kills": self.kills, "operations": dict(self.parcels.done())}

    def refine(self) -> Document:
        admin, collection = self.client.admin, self.parcels.collection
        collection.create_index(list(REFINED_KEY.items()))
        jumbos = wait_for(lambda: self.jumbos() if self.is_balanced() else [], "a jumbo range", PATIENCE_S)
        require([jumbo.get("key") for jumbo in jumbos] == [{"customer": LARGE_CUSTOMER}], f"the balancer names {jumbos}")
        [jumbo] = jumbos
        say(f"the large customer is jumbo in {jumbo['shard']}; refining the key")
        with self.parcels.written(WRITERS_PAUSE_S):
            began = time.monotonic()
            with self.killing_primary_of(self.random.choice([jumbo["shard"], jumbo["shard"], "catalog"]), "the refinement"):
                admin.command("refineCollectionShardKey", collection.full_name, key=REFINED_KEY)
                command_ms = milliseconds_since(began)
            require(not self.jumbos(), "the large customer is still jumbo")
            wait_for(lambda: len(self.owners()) > 1 and self.is_balanced(), "the large customer to be divided", PATIENCE_S, 0.5)
            figures = {"command_ms": command_ms, "divided_ms": milliseconds_since(began), "groups": len(self.owners())}
        require(not any(writer.longest_refusal_s for writer in self.parcels.writers), "the refinement refused a write")
        return figures | {"parcels": self.parcels.audit()}

    def copy(self) -> Document:
        variables: dict[str, Any] = {}
        step_ms, struck_step = [], self.args.kill_in or self.random.choice([2, 3, 4])
        victim = self.random.choice(["catalog", *(f"g{group}" for group in range(self.args.groups))])
        with self.parcels.written(WRITERS_PAUSE_S):
            for number, code in enumerate(steps_of_the_page(self.cluster.uri), 1):
                say(f"step {number} of the copy")
                with self.killing_primary_of(victim, f"step {number}") if number == struck_step else contextlib.nullcontext():
                    statement_ms = run_statements(code, variables)
                step_ms.append(sum(statement_ms))
            before = self.parcels.done().total()
            wait_for(lambda: self.parcels.done().total() > before + 200, "writes to the new collection", PATIENCE_S)
        variables["client"].close()
        self.parcels.audit_new_definition()
        refused_ms = round(1000 * max(writer.longest_refusal_s for writer in self.parcels.writers))
        return {"step_ms": step_ms, "last_step_ms": statement_ms, "writes_refused_ms": refused_ms, "parcels": self.parcels.audit()}

    @contextlib.contextmanager
    def killing_primary_of(self, group: str, during: str) -> Iterator[None]:
        """Kills it while the block runs, and starts it again a second later."""
        victim, delay_s = self.cluster.primary(group), self.random.uniform(0, KILL_WITHIN_S)

        def strike() -> float:
            time.sleep(delay_s)
            struck = self.cluster.kill(victim)
            time.sleep(1)
            self.cluster.start(victim)
            return struck

        with ThreadPoolExecutor() as pool:
            blow = pool.submit(strike)
            yield
            ended = time.monotonic()
            require(blow.result() < ended, f"{during} was over before {victim.name} was killed")
        self.kills.append(f"{victim.name} during {during}")
        say(f"killed {self.kills[-1]}")
        self.cluster.wait_until_healthy()

    def status(self) -> Document:
        return self.client.admin.command("balancerCollectionStatus", self.parcels.collection.full_name)

    def is_balanced(self) -> bool:
        return bool(self.status()["balancerCompliant"])

    def jumbos(self) -> list[Document]:
        return list(self.status().get("jumbo", []))

    def owners(self) -> set[str]:
        """The groups that have parcels of the large customer."""
        keys = list(self.parcels.collection.find({"customer": LARGE_CUSTOMER}, dict.fromkeys(REFINED_KEY, 1)))
        return set(self.client.freight.command("locate", self.parcels.collection.name, keys=keys[::10])["groups"])


def run_statements(code: str, variables: dict[str, Any]) -> list[int]:
    """Returns how many milliseconds each took."""
    times = []
    for statement in ast.parse(code).body:
        began = time.monotonic()
        exec(ast.unparse(statement), variables)
        times.append(milliseconds_since(began))
    return times


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.set_defaults(groups=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--parcels", type=int, default=40_000)
    parser.add_argument("--kill-in", type=int, choices=[2, 3, 4], help="this step of the copy [default: by the seed]")
    options = parser.parse_args()
    staging.run_drill(Drill(options), options)
