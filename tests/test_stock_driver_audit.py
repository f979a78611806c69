"""The Go job's figures count only if its audit would notice damage."""

import subprocess
from pathlib import Path

JOB = Path(__file__).resolve().parent.parent / "benchmarks/stock-driver"


def test_the_audit_finds_damage(uri):
    argv = ["go", "test", "-count=1", ".", "-args", "-uri", uri]
    result = subprocess.run(argv, cwd=JOB, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
