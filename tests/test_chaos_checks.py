"""Each of the chaos drill's rules fires on a doctored record, and stays quiet on the nearest innocent one."""

import itertools

import pytest

from drills.chaos import checks, faults, global_indexes, schedule, schema
from drills.chaos.checks import coverage
from drills.chaos.record import APPEND, FAILED, OK, READ, UNKNOWN, Change, Fault, Insert, Operation, Probe, Record

X, Y = 0, 1


def append(key, element):
    return [APPEND, key, element]


def read(key, *elements):
    return [READ, key, list(elements)]


def transaction(*steps, outcome=OK, **fields):
    wrote = any(verb == APPEND for verb, _, _ in steps)
    return Operation("transaction", outcome=outcome, steps=list(steps), in_transaction=True, wrote=wrote, **fields)


def plain(*steps, outcome=OK, **fields):
    return Operation("plain", outcome=outcome, steps=list(steps), **fields)


def called(*statuses):
    return [[time, "status, after the load", status] for time, status in enumerate(statuses, 50)]


def rules(record):
    return {violation.rule for violation in checks.find_violations(checks.History(record))}


def broken(*operations, x=(), y=()):
    """The rules broken by `operations`, if the lists end up as `x` and `y`."""
    audit = Operation("audit", 100, 101, OK, [read(X, *x), read(Y, *y)])
    return rules(Record([*operations, audit]))


def test_a_sound_history_breaks_nothing():
    assert not broken(
        transaction(read(X), append(X, 1), append(Y, 1), read(X, 1), session="s", answers=called("committed")),
        transaction(append(X, 2), read(X, 1, 2), outcome=FAILED, start=1, session="s", answers=called("aborted")),
        transaction(append(X, 3), outcome=UNKNOWN, start=2, session="s", answers=called("pending", "committed")),
        transaction(append(Y, 4), outcome=UNKNOWN, answers=called("aborted", "aborted")),
        transaction(read(X, 1), read(Y, 1), start=3, session="s", answers=called("aborted")),
        plain(read(X, 1, 3), start=60, pallets=list(range(schema.PALLETS))),
        x=[1, 3],
        y=[1],
    )


def test_a_lost_write():
    assert broken(plain(append(X, 1))) == {"durable"}
    assert not broken(plain(append(X, 1), outcome=UNKNOWN))


def test_half_a_transaction():
    assert broken(transaction(append(X, 1), append(Y, 1), outcome=UNKNOWN), x=[1]) == {"atomic"}


def test_a_read_of_what_was_rolled_back():
    assert broken(plain(append(X, 1), outcome=UNKNOWN), plain(read(X, 1))) == {"never-rolled-back"}


def test_a_read_in_another_order():
    writes = plain(append(X, 1)), plain(append(X, 2))
    assert broken(*writes, plain(read(X, 2, 1)), x=[1, 2]) == {"never-rolled-back"}


def test_a_write_applied_twice():
    assert broken(plain(append(X, 1)), x=[1, 1]) == {"exactly-once"}


def test_a_repeated_write_with_another_reply():
    assert broken(plain(append(X, 1), replies=[1, 0]), x=[1]) == {"exactly-once"}


def test_an_element_from_nowhere():
    assert broken(x=[7]) == {"sound-replies"}


@pytest.mark.parametrize(
    "documents",
    [
        [schema.holding(X, []), schema.holding(X, [])],
        [schema.holding(Y, [])],
        [{**schema.holding(X, []), "cargo": b"damaged"}],
        [{**schema.holding(X, []), "length": 1}],
    ],
)
def test_an_unsound_document(documents):
    schema.note_read(operation := plain(), [X], documents)
    assert broken(operation) == {"sound-replies"}


@pytest.mark.parametrize("pallets", [range(1, schema.PALLETS), [0, *range(schema.PALLETS)], []])
def test_a_pallet_in_no_place_or_two(pallets):
    assert broken(plain(pallets=list(pallets))) == {"pallets-conserved"}


@pytest.mark.parametrize("stock", [[9, 10, 10, 10, 10, 10], [-1, 21, 10, 10, 10, 10], []])
def test_stock_that_does_not_add_up(stock):
    assert broken(plain(stock=stock)) == {"stock-conserved"}


def test_a_pair_that_is_both_off_duty():
    assert not broken(plain(rota=[True, False, False, True]))
    assert broken(plain(rota=[True, True, False, False])) == {"skew-prevented"}


def test_a_berth_booked_twice():
    assert not broken(plain(berths=[0, 1, 2]))
    assert broken(plain(berths=[0, 1, 0])) == {"unique"}


def test_stock_that_differs_from_the_moves():
    audit = Operation("audit", outcome=OK, stock=[7, 13, 10, 10, 10, 10])
    move = Operation("transfer", in_transaction=True, wrote=True, transfer=[0, 1, 3], answers=called("committed"))
    assert not rules(Record([move, audit]))
    move.answers = called("aborted")
    assert rules(Record([move, audit])) == {"stock-matches-moves"}


def test_g0():
    writers = transaction(append(X, 1), append(Y, 1)), transaction(append(X, 2), append(Y, 2))
    assert broken(*writers, x=[1, 2], y=[2, 1]) == {"G0"}
    assert not broken(*writers, x=[2, 1], y=[2, 1])


def test_g1a():
    assert broken(transaction(append(X, 1), outcome=FAILED), plain(read(X, 1))) == {"G1a"}
    assert broken(transaction(append(X, 1), outcome=FAILED), x=[1]) == {"G1a"}


def test_g1b():
    assert "G1b" in broken(transaction(append(X, 1), append(X, 2)), plain(read(X, 1)), x=[1, 2])


def test_g1c():
    circle = transaction(append(X, 1), read(Y, 2)), transaction(append(Y, 2), read(X, 1))
    assert broken(*circle, x=[1], y=[2]) == {"G1c"}


@pytest.mark.parametrize("reader_outcome", [OK, FAILED])
def test_a_reader_sees_half_a_transaction(reader_outcome):
    reader = transaction(read(X, 1), read(Y), outcome=reader_outcome)
    assert broken(transaction(append(X, 1), append(Y, 1)), reader, x=[1], y=[1]) == {"G-single"}


def test_a_long_fork():
    writers = plain(append(X, 1)), plain(append(Y, 1))
    readers = plain(read(X, 1), read(Y)), plain(read(X), read(Y, 1))
    assert broken(*writers, *readers, x=[1], y=[1]) == {"G-nonadjacent"}


def test_write_skew_is_allowed():
    assert not broken(transaction(read(X), append(Y, 1)), transaction(read(Y), append(X, 2)), x=[2], y=[1])


def test_a_lost_update():
    rivals = transaction(read(X), append(X, 1)), transaction(read(X), append(X, 2))
    assert broken(*rivals, x=[1, 2]) == {"lost-update", "G-single"}


def test_a_transaction_misses_its_own_write():
    assert broken(transaction(append(X, 1), read(X)), x=[1]) == {"internal"}


def test_a_list_changes_under_a_transaction():
    assert "internal" in broken(plain(append(X, 1)), transaction(read(X), read(X, 1)), x=[1])


def test_a_stale_read():
    write = plain(append(X, 1), start=1, end=2)
    assert broken(write, plain(read(X), start=3), x=[1]) == {"fresh"}
    assert not broken(write, plain(read(X), start=1.5, end=3), x=[1])
    assert not broken(write, transaction(read(X), start=3), x=[1])


def test_a_stale_read_after_a_status_of_committed():
    write = transaction(append(X, 1), outcome=UNKNOWN, answers=called("committed"))
    assert broken(write, plain(read(X), start=60), x=[1]) == {"fresh"}


def test_only_the_first_read_of_a_snapshot_session_must_be_fresh():
    write = plain(append(X, 1), start=1, end=2)
    assert broken(write, plain(read(X), read(Y), start=3, first_read_steps=1), x=[1]) == {"fresh"}
    assert not broken(write, plain(read(Y), read(X), start=3, first_read_steps=1), x=[1])


def test_a_snapshot_misses_what_its_driver_wrote():
    write = plain(append(X, 1), start=1, end=2, driver="d")
    assert broken(write, plain(read(Y), read(X), start=3, first_read_steps=1, driver="d"), x=[1]) == {"cluster-time"}
    assert broken(write, transaction(read(X), start=3, driver="d"), x=[1]) == {"cluster-time"}
    assert not broken(write, transaction(read(X), start=3, driver="another"), x=[1])


def test_a_snapshot_misses_what_its_driver_read():
    before = plain(append(X, 1), outcome=UNKNOWN), plain(read(X, 1), start=1, end=2, driver="d")
    assert broken(*before, transaction(read(X), start=3, driver="d"), x=[1]) == {"cluster-time"}
    assert not broken(*before, transaction(read(X), start=1.5, end=3, driver="d"), x=[1])
    assert not broken(*before, transaction(read(X), start=3, driver="another"), x=[1])


def test_a_session_misses_its_own_write():
    session = plain(append(X, 1), session="s"), transaction(read(X), start=1, session="s")
    assert broken(*session, x=[1]) == {"read-your-writes", "session-order"}


def test_a_session_goes_backwards():
    session = transaction(read(X, 1), session="s"), transaction(read(X), start=1, session="s")
    assert broken(plain(append(X, 1)), *session, x=[1]) == {"monotonic-reads", "session-order"}


def test_a_session_sees_an_effect_and_then_misses_its_cause():
    writers = plain(append(X, 1)), transaction(read(X, 1), append(Y, 2))
    session = transaction(read(Y, 2), session="s"), transaction(read(X), start=1, session="s")
    assert broken(*writers, *session, x=[1], y=[2]) == {"session-order"}


@pytest.mark.parametrize(
    ("outcome", "statuses", "final", "expected"),
    [
        (UNKNOWN, ["aborted", "committed"], [1], {"status-permanent", "status-true"}),
        (UNKNOWN, ["pending"], [], {"status-settles"}),
        (UNKNOWN, ["forgotten"], [], {"status-settles"}),
        (UNKNOWN, ["aborted"], [1], {"status-true"}),
        (UNKNOWN, ["committed"], [], {"status-true"}),
        (OK, ["aborted"], [1], {"status-true"}),
        (FAILED, ["committed"], [], {"status-true"}),
    ],
)
def test_a_wrong_status(outcome, statuses, final, expected):
    assert broken(transaction(append(X, 1), outcome=outcome, answers=called(*statuses)), x=final) == expected


def test_status_speaks_of_write_statements():
    assert broken(transaction(read(X), answers=called("committed"))) == {"status-true"}
    matched_nothing = transaction(read(X), answers=called("aborted"))
    matched_nothing.wrote = True
    assert broken(matched_nothing) == {"status-true"}


def availability(excuses=(), scope="g0", **silences):
    """The rules broken if `scope` is struck from 10 s to 40 s, and each group is silent for the span given."""
    probes = [
        Probe(group, "router", [time for time in range(60) if not start < time < end])
        for group, (start, end) in silences.items()
    ]
    return rules(Record(probes=probes, faults=[Fault("fault", [scope], 10, 40, list(excuses))], load=[0, 60]))


def test_ten_seconds():
    assert not availability(g0=(10, 20))
    assert availability(g0=(10, 21)) == {"ten-seconds"}
    assert availability(g0=(45, 99)) == {"ten-seconds"}


def test_ten_seconds_run_from_the_end_of_an_excuse():
    assert not availability([["g0", 11, 25]], g0=(10, 35))
    assert availability([["g0", 11, 25]], g0=(10, 36)) == {"ten-seconds"}
    assert availability([["g0", 25, 30]], g0=(10, 35)) == {"ten-seconds"}
    assert availability([["g1", 11, 25]], g0=(10, 35)) == {"ten-seconds"}


def test_a_bystander_waits():
    assert not availability(g0=(10, 18), g1=(12, 14))
    assert availability(g0=(10, 18), g1=(12, 16)) == {"others-serve"}
    assert availability(scope="catalog", g0=(12, 16)) == {"others-serve"}


def test_an_errand_waits_for_a_group_that_it_does_not_need():
    def judged(errand, silence, *struck):
        def answered(start, end):
            return [time for time in range(60) if not start < time < end]

        probes = [Probe(group, "router", answered(10, 18 if group in struck else 0)) for group in ("g0", "g1", "g2")]
        errands = [Probe("g1", "router", answered(*silence), errand=errand)]
        faults = [Fault("fault", [scope], 10, 40) for scope in struck]
        return rules(Record(probes=probes, errands=errands, faults=faults, load=[0, 60]))

    assert not judged("a join", (12, 14), "g0")
    assert not judged("a join", (12, 16), "g1")
    assert judged("a join", (12, 16), "g0", "g2") == judged("a view", (12, 16), "catalog") == {"others-serve"}
    assert judged("a transaction", (12, 16), "g0") == {"others-serve"}
    assert not judged("a transaction", (12, 16), "g0", "catalog")


def test_an_errand_that_stops_working_for_good_is_noticed():
    def complaints(acknowledged):
        record = Record(errands=[Probe("g1", "router", acknowledged, errand="a join")], load=[0, 60])
        return len(list(coverage.check(coverage.LEAST, record)))

    assert [complaints([]), complaints([5, 20]), complaints([5, 50])] == [1, 1, 0]


def test_a_probe_is_owed_nothing_before_its_group_comes_or_after_it_goes():
    def judged(span):
        return rules(Record(probes=[Probe("g3", "router", list(range(20, 40)), span)], load=[0, 60]))

    assert not judged([19, 40])
    assert judged([5, 40]) == judged([19, 55]) == {"ten-seconds"}


def test_a_document_that_always_exists_is_missed():
    assert broken(plain(missed=[{"pallet": 3}])) == {"nothing-missed"}


def test_an_application_notices_a_planned_change():
    def judged(start, gentle, with_defaults=True):
        failed = plain(outcome=UNKNOWN, start=start, end=start + 1, error="refused", with_defaults=with_defaults)
        return rules(Record([failed], faults=[Fault("fault", ["g0"], 10, 20, gentle=gentle)]))

    assert judged(15, gentle=True) == judged(5, gentle=False) == judged(24, gentle=False) == {"unnoticed"}
    assert not judged(15, gentle=False)
    assert not judged(15, gentle=True, with_defaults=False)


def test_orphans_are_left():
    assert not rules(Record(stored={"lists": [7, 7]}))
    assert rules(Record(stored={"lists": [8, 7]})) == {"no-orphans"}
    election = [Fault("fault", ["g0"], 1)]
    assert rules(Record(stored={"lists": [5001, 5000]}, faults=election)) == {"no-orphans"}
    assert not rules(Record(indexed={"g0": [5000, 5000]}, faults=election))
    assert rules(Record(indexed={"g0": [5001, 5000]}, faults=election)) == {"no-orphans"}


@pytest.mark.parametrize(
    ("outcome", "statuses", "letters", "expected"),
    [
        (OK, ["committed"], [1], set()),
        (UNKNOWN, ["aborted"], [], set()),
        (OK, [], [], {"durable"}),
        (UNKNOWN, ["committed"], [], {"durable"}),
        (OK, [], [1, 1], {"exactly-once"}),
        (UNKNOWN, ["aborted"], [1], {"status-true"}),
    ],
)
def test_a_letter_through_renames(outcome, statuses, letters, expected):
    post = plain(outcome=outcome, posted=[schema.INBOX, 1], answers=called(*statuses))
    assert broken(post, plain(letters={schema.INBOX: letters})) == expected


def test_a_late_copy_outlives_a_drop():
    def judged(*before, error=None):
        look = plain(start=9, end=10, letters={schema.BIN: [1]})
        return rules(Record([*before, look], changes=[Change("drop", schema.BIN, 5, 6, error)]))

    assert judged(plain(posted=[schema.BIN, 1], end=4)) == {"stays-dropped"}
    assert judged(plain(start=3, end=4, letters={schema.BIN: [1]})) == {"stays-dropped"}
    assert not judged(plain(posted=[schema.BIN, 1], end=5.5))
    assert not judged(plain(posted=[schema.BIN, 1], end=4, outcome=UNKNOWN))
    assert not judged(plain(posted=[schema.BIN, 1], end=4), error="timed out")


def test_a_status_changes_when_a_group_is_removed():
    answers = [[1, "status, under load", "committed"], [9, "status, after the load", "aborted"]]
    moved = Operation("move", in_transaction=True, wrote=True, answers=answers)
    assert rules(Record([moved], removals=[[5, "g0"]])) == {"status-permanent"}


def test_a_run_that_was_to_reshape_and_did_not_fails():
    violations, _ = checks.judge(Record(reshaped=True))
    assert {"groups_removed", "changes_move"} < {violation.what.split()[0] for violation in violations}


def test_a_commit_crossed_groups_only_if_its_lists_were_apart_before_and_after():
    apart, together = [[X, "g0"], [Y, "g1"]], [[X, "g0"], [Y, "g0"]]

    def counted(before, after, last):
        commit = transaction(append(X, 1), append(Y, 1), start=1, end=2)
        record = Record([commit], load=[0, 20], earlier_placements=[[0, before], [10, after]], placement=last)
        return checks.judge(record)[1]["commits_across_groups"]

    assert counted(apart, apart, last=together) == 1
    assert counted(apart, together, last=apart) == 0
    assert counted(together, apart, last=apart) == 0


def test_a_crash():
    assert rules(Record(incidents=[[1, "g0-a exited unasked"]])) == {"recovers"}


def test_an_idle_run_fails():
    violations, _ = checks.judge(Record())
    assert {violation.rule for violation in violations} == {"enough-exercised"}


def test_a_record_survives_saving(tmp_path):
    record = Record([transaction(append(X, 1))], [Probe("g0", "router", [1.5])], [Fault("fault", ["g0"], 1)])
    record.changes.append(Change("move", "lists", 1))
    record.save(tmp_path / "record.json.gz")
    assert Record.read(tmp_path / "record.json.gz") == record


def test_a_seed_deals_every_fault_and_never_two_to_one_target():
    def deal():
        kinds = list(faults.KINDS.values())
        return list(itertools.islice(schedule.rounds(7, kinds, ["catalog", "g0", "g1", "g2"], ["r0", "r1"]), 25))

    assert deal() == deal()
    assert {kind.name for blows in deal() for kind, _, _ in blows} == set(faults.KINDS)
    for blows in deal():
        targets = [target for _, *both in blows for target in both if target]
        assert len(targets) == len(set(targets))


def test_an_index_that_disagrees_with_a_scan():
    first, tied, last = ({"_id": key, "bay": 0, "length": length} for key, length in enumerate([1, 1, 2]))
    scanned, page = [first, tied, last], {"sort": {"length": -1}, "limit": 2}
    for answer, query in [(3, {}), ([last, first, tied], {}), ([last, first], page), ([last, tied], page)]:
        assert global_indexes.agrees(answer, scanned, query)
    for answer in [2, [first, last], [first, first, last]]:
        assert not global_indexes.agrees(answer, scanned, {})
    for answer in [[first, last], [first, tied], [last], [last, {**first, "list": []}]]:
        assert not global_indexes.agrees(answer, scanned, page)
    assert broken(plain(disagreements=[[{}, 2, []]])) == {"index-agrees"}


def test_an_insert_that_waits_for_another_group():
    def broken_by(end, acknowledged, *struck):
        inserts = [Insert("g0", "r0", 1, end, acknowledged), Insert("g1", "r0", 20, 21), Insert("g2", "r0", 20, 21)]
        return rules(Record(faults=[Fault("kill", [scope], 0, 10) for scope in struck], inserts=inserts))

    assert broken_by(4, True, "g1") == broken_by(1.1, False, "g1", "catalog") == {"inserts-go-on"}
    assert not broken_by(1.1, True, "g1")
    assert not any(broken_by(4, False, *struck) for struck in (["g0"], ["g1", "r0"], ["g1", "g2"]))


def test_a_lease_that_expired_after_its_renewal_or_came_back():
    renewals = [plain(renewal=[1, True]), plain(renewal=[2, False])]
    assert not rules(Record(renewals, leases=[1, 3]))
    assert rules(Record(renewals, leases=[])) == rules(Record(renewals, leases=[1, 2])) == {"expiry"}
