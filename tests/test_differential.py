"""Commands that MongoDB 6.0.5 has answered, put to a cluster in each layout. `make differential` finds more."""

import json
from pathlib import Path

import pytest
from differential import arguments, compare
from differential.layouts import LAYOUTS, Subject

CASES = Path(__file__).parent / "differential/cases"


@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: layout.name)
@pytest.mark.parametrize("name", ["found", "batch"])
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
