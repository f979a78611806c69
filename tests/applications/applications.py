"""Frameworks from the package registries, unchanged, on a sharded cluster. `make applications` runs these, and `make test` does not."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SPRING_SERVICE = HERE.parents[1] / "target/applications/spring/depots.jar"


@pytest.fixture
def environment(uri, db):
    hosts, _, options = uri.partition("?")
    return {**os.environ, "DATABASE_URI": f"{hosts.rstrip('/')}/{db.name}{options and '?'}{options}", "PYTHONPATH": str(HERE)}


@pytest.fixture
def run(environment, tmp_path):
    return lambda *command: subprocess.run(command, env=environment, cwd=tmp_path, check=True, timeout=120)


def test_parse_server(run):
    run("node", HERE / "node/parse.mjs")


def test_socket_io_adapter(run):
    for kind in "capped", "expiring":
        run("node", HERE / "node/socket_io.mjs", kind)


def test_celery(run, environment, tmp_path):
    command = [sys.executable, "-m", "celery", "--app=celery_tasks", "worker", "--concurrency=2"]
    with subprocess.Popen(command, env=environment, cwd=tmp_path) as worker:
        try:
            run(sys.executable, "-c", "import celery_tasks; celery_tasks.check()")
        finally:
            worker.terminate()


def test_spring_data(run):
    run("java", "-jar", SPRING_SERVICE)
