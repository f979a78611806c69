"""A group refuses writes for ten seconds at most, other groups keep serving, and the cluster recovers unaided."""

import itertools
from collections.abc import Iterator

from ..errands import TRANSACTION
from ..record import Probe, Record
from .history import History, Violation

ELECTION_LIMIT_S = 10
# An untouched group that is silent for this much of another's outage has waited for it.
SHARED_SILENCE_S = 2.5

Span = tuple[float, float]


def check(history: History) -> Iterator[Violation]:
    record = history.record
    for time, what in record.incidents:
        yield Violation("recovers", what, [{"at": time}, *faults_near(record, (time - 2, time))])

    for group, router, (start, end) in unexcused_gaps(record):
        if end - start > ELECTION_LIMIT_S:
            what = f"{group} acknowledged no write through {router} for {end - start:.1f} s"
            yield Violation("ten-seconds", what, [{"from": start, "to": end}, *faults_near(record, (start, end))])

    for struck, bystander, outage in outages_with_bystanders(record):
        for gap in _group_gaps(record, bystander):
            if _overlap_s(gap, outage) >= SHARED_SILENCE_S and not _is_touched(record, bystander, gap):
                what = f"{bystander} was silent for {gap[1] - gap[0]:.1f} s while {struck} was down"
                yield Violation("others-serve", what, [{"gap": gap, "outage": outage}, *faults_near(record, gap)])
        for errand, gap in _errand_gaps(record, bystander):
            if _overlap_s(gap, outage) >= SHARED_SILENCE_S and not _is_touched(record, bystander, gap):
                what = f"{errand} in {bystander} got no answer for {gap[1] - gap[0]:.1f} s while {struck} was down"
                yield Violation("others-serve", what, [{"gap": gap, "outage": outage}, *faults_near(record, gap)])


def unexcused_gaps(record: Record) -> Iterator[tuple[str, str, Span]]:
    """Each stretch in which a probe got no write through, less the parts that a fault excuses."""
    for probe in record.probes:
        excuses = sorted(
            (start, end)
            for fault in record.faults
            for scope, start, end in fault.excuses
            if scope in (probe.group, probe.router)
        )
        for start, end in _gaps(record, [probe]):
            for excused_from, excused_to in excuses:
                if excused_to >= start and excused_from <= end:
                    yield probe.group, probe.router, (start, max(start, excused_from))
                    start = min(end, excused_to)
            yield probe.group, probe.router, (start, end)


def outages_with_bystanders(record: Record) -> Iterator[tuple[str, str, Span]]:
    """Each long outage of a struck group, paired with each group that no fault was touching."""
    groups = sorted({probe.group for probe in record.probes})
    for struck in [*groups, "catalog"]:
        if struck == "catalog":
            # No probe can see the catalog's outages, since it should be off the data path.
            outages = [(fault.start, fault.end) for fault in record.faults if struck in fault.scopes]
        else:
            outages = [gap for gap in _group_gaps(record, struck) if _is_touched(record, struck, gap)]
        for outage, bystander in itertools.product(outages, groups):
            if outage[1] - outage[0] >= SHARED_SILENCE_S and not _is_touched(record, bystander, outage):
                yield struck, bystander, outage


def _group_gaps(record: Record, group: str) -> list[Span]:
    """When the group acknowledged nothing through any router."""
    probes = [probe for probe in record.probes if probe.group == group]
    return [(start, end) for start, end in _gaps(record, probes) if end - start >= SHARED_SILENCE_S]


def _errand_gaps(record: Record, group: str) -> Iterator[tuple[str, Span]]:
    """When an errand ended through no router. A transaction's seats are promised to outlast only one group's outage."""
    groups = {"catalog", *(probe.group for probe in record.probes)}
    for errand in sorted({probe.errand for probe in record.errands if probe.group == group}):
        for gap in _gaps(record, [it for it in record.errands if (it.group, it.errand) == (group, errand)]):
            is_long = gap[1] - gap[0] >= SHARED_SILENCE_S
            if is_long and (errand != TRANSACTION or sum(_is_touched(record, it, gap) for it in groups) <= 1):
                yield errand, gap


def _gaps(record: Record, probes: list[Probe]) -> Iterator[Span]:
    spans = [probe.span or record.load for probe in probes]
    began, ended = min(start for start, _ in spans), max(end for _, end in spans)
    times = [time for probe in probes for time in probe.acknowledged]
    return itertools.pairwise([began, *sorted(time for time in times if began < time < ended), ended])


def _is_touched(record: Record, group: str, span: Span) -> bool:
    return any(group in fault.scopes for fault in faults_near(record, span))


def faults_near(record: Record, span: Span) -> list:
    return [fault for fault in record.faults if _overlap_s((fault.start, fault.end), span) > 0]


def _overlap_s(one: Span, other: Span) -> float:
    return min(one[1], other[1]) - max(one[0], other[0])
