"""The Go job's figures count only if its checks and its audit would notice damage."""

import json
import subprocess
from pathlib import Path

import pytest

JOB = Path(__file__).resolve().parent.parent / "benchmarks/stock-driver"


def test_the_checks_and_the_audit_find_damage(uri):
    argv = ["go", "test", "-count=1", ".", "-args", "-uri", uri]
    result = subprocess.run(argv, cwd=JOB, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    binary = tmp_path_factory.mktemp("go") / "stock-driver"
    subprocess.run(["go", "build", "-o", binary], cwd=JOB, check=True)
    return binary


@pytest.mark.parametrize(("flags", "read"), [([], "tracking"), (["--wide"], "lists_in_transaction")])
def test_generators_share_one_job_and_their_reports_add_up(uri, db, job, tmp_path, flags, read):
    argv = [job, "--uri", uri, "--database", db.name, "--docs=1000", "--rate=300", "--seconds=3", *flags]
    generators = [subprocess.Popen([*argv, f"--generator={number}/3"], stdout=subprocess.PIPE) for number in (1, 2, 3)]
    files = [tmp_path / f"{number}.json" for number in (1, 2, 3)]
    for generator, file in reversed(list(zip(generators, files, strict=True))):
        file.write_bytes(generator.communicate()[0])
    assert [generator.returncode for generator in generators] == [0, 0, 0]

    whole = json.loads(subprocess.check_output([job, "merge", *files]))
    parts = [json.loads(file.read_text()) for file in files]
    assert (whole["failures"], whole["wrong_answers"]) == (0, 0)
    for kind in ("move", read):
        assert whole["operations"][kind]["count"] == sum(part["operations"][kind]["count"] for part in parts) > 0
    assert whole["txn_max_ms"] == max(part["txn_max_ms"] for part in parts)
    assert db.list_collection_names() == []
    assert subprocess.run([job, "merge", *files[1:]], capture_output=True).returncode == 1


def test_collections_made_in_advance_serve_one_run_of_their_schema(uri, db, job):
    def status(*flags):
        argv = [job, "--uri", uri, "--database", db.name, "--docs=1000", "--rate=300", "--seconds=1", "--keep", *flags]
        return subprocess.run(argv, capture_output=True).returncode

    assert status("--create-only") == 0
    assert db.shipments.count_documents({}) == 0
    assert [status("--wide"), status(), status()] == [1, 0, 1]
    assert db.shipments.count_documents({}) > 0
