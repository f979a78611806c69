"""A run that exercised too little proves nothing, and fails."""

import bisect
from collections import Counter
from collections.abc import Iterator

from ..record import FAILED, OK, UNKNOWN, Operation, Record
from . import availability, global_indexes, reshaping
from .history import History, Violation

# Low enough for a minute on two cores.
LEAST = {
    "faults_under_load": 2,
    "acknowledged_during_faults": 200,
    "commits_across_groups": 50,
    "failed_transactions": 10,
    "unknown_outcomes": 1,
    "writes_without_shard_key": 20,
    "repeated_writes": 5,
    "reads_of_written_lists": 500,
    "session_operations": 200,
    "statuses_committed": 50,
    "statuses_aborted": 20,
    "probe_writes": 200,
    "ok_read": 50,
    "ok_cursor": 50,
    "ok_snapshot": 10,
    "ok_move": 10,
    "ok_transfer": 10,
    "ok_shift": 10,
    "ok_booking": 5,
    "ok_census": 10,
    "ok_batch": 10,
    "ok_audit": 6,
}
LEAST_IF_RESHAPED = {
    "changes_move": 10,
    "changes_drop": 1,
    "changes_rename": 1,
    "changes_build_index": 1,
    "groups_removed": 1,
    "statuses_outliving_a_group": 10,
    "repeats_across_a_move": 10,
    "calm_with_defaults": 50,
    "ok_roam": 10,
    "ok_lookup": 20,
    "ok_last write": 20,
}
LEAST_IF_PIPELINES = {"ok_join": 50, "ok_$out": 5, "leases_renewed": 20, "leases_expired_first": 1}
LEAST_IF_GLOBAL = {"ok_comparison": 100, "narrowed_reads": 5}
LEAST_IF_GLOBAL_AND_NOT_RESHAPED = {"inserts_beside_one_fault": 50}


def check(exercised: dict, record: Record) -> Iterator[Violation]:
    wanted = LEAST | (LEAST_IF_RESHAPED if record.reshaped else {})
    wanted |= LEAST_IF_PIPELINES if record.has_pipelines else {}
    if record.has_global_indexes:
        wanted |= LEAST_IF_GLOBAL | ({} if record.reshaped else LEAST_IF_GLOBAL_AND_NOT_RESHAPED)
    for name, least in wanted.items():
        if exercised.get(name, 0) < least:
            yield Violation("enough-exercised", f"{name} is {exercised.get(name, 0)}, short of {least}")
    # A silence is excused if any fault touches its group meanwhile, so one that never ends would always be.
    late = {(it.group, it.errand) for it in record.errands if max(it.acknowledged, default=0) > sum(record.load) / 2}
    for group, errand in sorted({(it.group, it.errand) for it in record.errands} - late):
        yield Violation("enough-exercised", f"{errand} in {group} never succeeded in the second half of the load")


def count(history: History) -> dict:
    record, counts = history.record, Counter()
    placements = [(time, dict(it)) for time, it in [*record.earlier_placements, (record.load[1], record.placement)]]
    faults = [fault for fault in record.faults if fault.start < record.load[1]]
    for operation in history.operations:
        appends, answers = operation.appends(), {answer for _, _, answer in operation.answers}
        if operation.outcome == OK:
            counts[f"ok_{operation.kind}"] += 1
            counts["session_operations"] += bool(operation.session)
            counts["reads_of_written_lists"] += operation.kind != "audit" and any(dict(operation.reads()).values())
        if operation.outcome == OK and appends:
            counts["acknowledged_during_faults"] += any(fault.start < operation.end < fault.end for fault in faults)
            counts["commits_across_groups"] += _crossed_groups(operation, placements)
            counts["writes_without_shard_key"] += operation.kind == "write" and operation.conditional
        if operation.outcome == UNKNOWN and operation.id and appends:
            counts["unknown_outcomes"] += 1
            counts["unknown_commits"] += operation.in_transaction
            counts["unknown_that_took_effect"] += history.took_effect(operation)
        if operation.renewal:
            counts["leases_renewed" if operation.renewal[1] else "leases_expired_first"] += 1
        counts["failed_transactions"] += operation.outcome == FAILED
        counts["repeated_writes"] += len(operation.replies) > 1
        counts["statuses_committed"] += "committed" in answers
        counts["statuses_aborted"] += "aborted" in answers
    if record.has_global_indexes:
        counts["narrowed_reads"] = sum(operation.narrowed for operation in history.operations)
        counts["inserts_beside_one_fault"] = len(list(global_indexes.inserts_beside_one_fault(record)))
    gaps_s = [end - start for _, _, (start, end) in availability.unexcused_gaps(record)]
    return {
        **dict(sorted(counts.items())),
        **(_count_reshaping(history) if record.reshaped else {}),
        "faults_under_load": len(faults),
        "kinds_of_fault": len({fault.name for fault in faults}),
        "resyncs": sum(resyncs for resyncs, _ in record.repairs.values()),
        "rolled_back_ops": sum(rolled_back for _, rolled_back in record.repairs.values()),
        "probe_writes": sum(len(probe.acknowledged) for probe in record.probes),
        "errands": sum(len(errand.acknowledged) for errand in record.errands),
        "outages_with_bystanders": len(list(availability.outages_with_bystanders(record))),
        "longest_unexcused_gap_s": round(max(gaps_s, default=0), 2),
    }


def _crossed_groups(operation: Operation, placements: list[tuple[float, dict]]) -> bool:
    """Whether its lists were apart in the last placement before it, in the first after it, and in any between."""
    first, last = (bisect.bisect(placements, time, key=lambda it: it[0]) for time in (operation.start, operation.end))
    return all(
        len({group_of[key] for key, _ in operation.appends() if key in group_of}) > 1
        for _, group_of in placements[max(0, first - 1) : last + 1]
    )


def _count_reshaping(history: History) -> dict:
    record = history.record
    counts = Counter(f"changes_{change.kind}" for change in record.changes if not change.error)
    counts["changes_that_failed"] = sum(bool(change.error) for change in record.changes)
    counts["groups_removed"] = len(record.removals)
    drains = [fault.start for fault in record.faults if fault.name == "drain_group"]
    moves = sorted(change.end for change in record.changes if change.kind == "move" and not change.error)
    for operation in history.operations:
        asked = [time for time, _, answer in operation.answers if answer != "pending"]
        counts["statuses_outliving_a_group"] += bool(asked) and any(
            min(asked) < drain and removal < max(asked)
            for drain, (removal, _) in zip(drains, record.removals, strict=False)
        )
        if repeated_at := operation.repeated_at:
            counts["repeats_across_a_move"] += bisect.bisect(moves, operation.end) < bisect.bisect(moves, repeated_at)
        counts["calm_with_defaults"] += operation.with_defaults and reshaping.is_calm(record, operation)
    return dict(sorted(counts.items()))
