"""Everything that clients sent and got back, and what was done to the cluster meanwhile.

Times are seconds on the machine's monotonic clock, which all the drill's processes share and no fault skews.
"""

import dataclasses
import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path

OK = "ok"
FAILED = "failed"  # The client was told, or made sure, that it can never take effect.
UNKNOWN = "unknown"

APPEND = "append"
READ = "read"


@dataclass(slots=True)
class Operation:
    """One transaction, one statement outside a transaction, or the reads of one snapshot session."""

    kind: str
    start: float = 0.0
    end: float = 0.0
    outcome: str = UNKNOWN
    # `[APPEND, key, element]` or `[READ, key, elements]`. A missing document reads as empty. No element is reused.
    steps: list = field(default_factory=list)
    in_transaction: bool = False
    # Whether a write statement was sent, even one that matched nothing.
    wrote: bool = False
    # Whether "committed" says nothing of its append: it shares its ID with a batch, or may have matched nothing.
    conditional: bool = False
    # Operations with the same causal session ran one after another, passing their times along.
    session: str | None = None
    # The `MongoClient` that ran it, which passes on the latest cluster time it has heard.
    driver: str | None = None
    # In a snapshot session: how many steps the first read made. Later reads name the time that it chose.
    first_read_steps: int | None = None
    # `[lsid in hex, txnNumber]`, if the driver sent one.
    id: list | None = None
    # What was later said of that ID: `[time, who was asked, status]`.
    answers: list = field(default_factory=list)
    # `[reply, reply, ...]` when the very same command was delivered more than once.
    replies: list = field(default_factory=list)
    # The pallets that a census found.
    pallets: list | None = None
    # `[from, to, amount]`, if it moved stock; and the count of each stock document, if it read them all.
    transfer: list | None = None
    stock: list | None = None
    # Whether each driver was on duty. Drivers 2n and 2n + 1 are a pair.
    rota: list | None = None
    # The berth of each booking that it found.
    berths: list | None = None
    # Ways in which a reply was wrong on its face, such as a document returned twice.
    defects: list = field(default_factory=list)
    # `[query, its answer, a plain scan at the same snapshot]`, where the two do not fit.
    disagreements: list = field(default_factory=list)
    # Whether it asked for its query's plan, and that used a global index.
    narrowed: bool = False
    # Queries that matched nothing, though their documents always exist.
    missed: list = field(default_factory=list)
    # `[box, letter]`, if it posted one; and the letters that it found in each box, once for each copy.
    posted: list | None = None
    letters: dict | None = None
    # `[lease, whether it was still there]`, if a renewal was answered.
    renewal: list | None = None
    # When a late copy of it was last answered.
    repeated_at: float | None = None
    # Whether it used a driver's defaults, so that its `error` is one that an application would get.
    with_defaults: bool = False
    # For diagnosis only.
    options: str = ""
    ports: list = field(default_factory=list)
    error: str | None = None

    def appends(self) -> list[tuple[int, int]]:
        return [(key, value) for verb, key, value in self.steps if verb == APPEND]

    def reads(self) -> list[tuple[int, list[int]]]:
        return [(key, value) for verb, key, value in self.steps if verb == READ]


@dataclass
class Fault:
    name: str
    # The groups and routers that it touched.
    scopes: list[str]
    start: float
    # When the cluster was seen healthy again.
    end: float = 0.0
    # `[scope, from, to]`: the scope was not bound to serve then. A blow that starts an election has no length.
    excuses: list = field(default_factory=list)
    # `[time, what was done]`.
    notes: list = field(default_factory=list)
    # Whether it is a planned change, which no application may notice.
    gentle: bool = False


@dataclass
class Change:
    """One command of an operator's, such as a move or a drop. One with an error may yet have taken effect."""

    kind: str
    collection: str
    start: float
    end: float = 0.0
    error: str | None = None


@dataclass
class Probe:
    """When one group acknowledged the writes of a client that tried one router over and over."""

    group: str
    router: str
    acknowledged: list[float]
    # When it began and ended, if its group was not there for the whole load.
    span: list[float] | None = None
    # Its kind, if it is one of `errands`.
    errand: str | None = None


@dataclass
class Insert:
    """One of a probe's inserts, each of which needs a keeper of a global index as well as its own group."""

    group: str
    router: str
    start: float
    end: float = 0.0
    acknowledged: bool = False


@dataclass
class Record:
    operations: list[Operation] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    errands: list[Probe] = field(default_factory=list)
    # `[time, what]`: a process that exited unasked, a node that never caught up, an audit that got no answer.
    incidents: list = field(default_factory=list)
    # When the probes began and ended.
    load: list[float] = field(default_factory=lambda: [0.0, 0.0])
    # Each node process's `resyncs` and `rolled_back_ops`, by pid, as status last gave them.
    repairs: dict = field(default_factory=dict)
    # `[key, group]` for every key.
    placement: list = field(default_factory=list)
    # `[time, placement]` of the first keys, about once a second, if ranges move.
    earlier_placements: list = field(default_factory=list)
    has_global_indexes: bool = False
    inserts: list[Insert] = field(default_factory=list)
    has_pipelines: bool = False
    # Those that were left once the overdue had expired.
    leases: list[int] | None = None
    # Whether the cluster was reshaped. If not, the rest is empty.
    reshaped: bool = False
    changes: list[Change] = field(default_factory=list)
    # `[time, group]`: its nodes have been stopped and its disks destroyed.
    removals: list = field(default_factory=list)
    # For each sharded collection, at the end: `[documents that the groups say they hold, documents that a read finds]`.
    stored: dict = field(default_factory=dict)
    # For each group that owns part of `lists`, at the end: `[live entries in its index, documents that it shows]`.
    indexed: dict = field(default_factory=dict)

    def save(self, path: Path) -> None:
        with gzip.open(path, "wt", compresslevel=1) as file:
            file.write(json.dumps(self, default=fields_of))

    @classmethod
    def read(cls, path: Path) -> "Record":
        with gzip.open(path, "rt") as file:
            record = cls(**json.load(file))
        record.operations = [Operation(**operation) for operation in record.operations]
        record.probes = [Probe(**probe) for probe in record.probes]
        record.errands = [Probe(**errand) for errand in record.errands]
        record.inserts = [Insert(**insert) for insert in record.inserts]
        record.faults = [Fault(**fault) for fault in record.faults]
        record.changes = [Change(**change) for change in record.changes]
        return record


def fields_of(value) -> dict:
    """A shallow `dataclasses.asdict`, for `json.dumps(default=...)`."""
    return {each.name: getattr(value, each.name) for each in dataclasses.fields(value)}
