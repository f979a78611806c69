"""Commands that MongoDB 8.3 has answered, put to a cluster in each layout. `make differential` finds more."""

import json
from pathlib import Path

import pytest
from differential import arguments, compare, known, mixtures
from differential.layouts import LAYOUTS, Subject

CASES = Path(__file__).parent / "differential/cases"


@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: layout.name)
@pytest.mark.parametrize("name", ["found", "batch", "reports", *mixtures.FAMILIES])
def test_answers_are_mongodbs(cluster, name, layout):
    """A case that `differs` says why, and must not agree in the layout that it names."""
    cases = list(compare.read(CASES / f"{name}.jsonl"))
    assert len(cases) > 20
    with cluster.router(0) as client:
        subject = Subject(client, name, layout)
        for case in (case for case in cases if case.get("layout", layout.name) == layout.name):
            answers = [answer for _, answer in compare.differences(case, [subject])]
            assert bool(answers) == ("differs" in case), compare.dumps({**case, "answers": answers})
        subject.drop()


def test_arguments_that_mongodb_refuses_are_refused_and_change_nothing(client):
    verdicts = {argument: iter(marks) for argument, marks in json.loads(arguments.REFUSED.read_text()).items()}
    server, cases = arguments.Server(client), arguments.cases()
    refused = [it for number, path, _, it in cases if next(verdicts[f"{number} {next(iter(it))} {path}"]) == "x"]
    assert len(refused) > 5000
    for command in refused:
        assert "writeErrors" in server.send(command), command
    assert server.state() == server.initial
    client.drop_database(arguments.DATABASE)


def test_an_order_of_fields_is_excused_only_in_what_an_upsert_took_from_its_filter():
    def is_excused(filter, made, old):
        expected = {"upserted": [{"_id": 9}], "main": [{"_id": 1, "a": 1, "b": 2}, {"_id": 9, "b": 2, "a": 1}]}
        answer = {**expected, "main": [{"_id": 1, **old}, {"_id": 9, **made}]}
        return known.differs_in_order_of_seed({"updates": [{"q": filter, "upsert": True}]}, expected, answer)

    both, swapped = {"a": 1, "b": 2}, {"b": 2, "a": 1}
    assert is_excused(both, both, both)
    assert not is_excused({"_id": 9, "a": 1}, both, both)
    assert not is_excused(both, both, swapped) and not is_excused(both, {"a": 1, "b": 2.0}, both)


def test_twins_are_excused_only_for_an_upsert_that_was_sent_to_one_group():
    def is_excused(filter, *keys):
        return known.upsert_made_twins({"query": filter, "upsert": True}, {"main": [{"_id": 9, "k": key} for key in keys]})

    assert is_excused({"_id": 9, "k": 2}, 1, 2) and is_excused({"$and": [{"_id": 9}, {"k": {"$eq": 2}}]}, 1, 2)
    assert not is_excused({"_id": 9, "k": 2}, 2) and not is_excused({"_id": 9, "k": 2}, 2, 2)
    others = [{"_id": 9}, {"_id": 9, "k": {"$gt": 1}}, {"_id": 9, "a": "k"}, {"_id": 9, "a": {"k": 2}}, {"_id": 8, "k": 2}]
    others += [{"_id": {"$in": [9]}}, {"$or": [{"_id": 9}]}, {"_id": {"$all": [9]}}]
    assert not any(is_excused(filter, 1, 2) for filter in others)
