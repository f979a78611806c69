"""Builds the checker in this folder and runs it on a new cluster. Every argument is passed on; README.md lists them."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from drills.launcher import REPOSITORY, WAYBILL

CHECKER = REPOSITORY / "target/promises"

subprocess.run(["go", "build", "-o", CHECKER, "."], cwd=Path(__file__).parent, check=True)
directory = tempfile.mkdtemp(prefix="waybill-promises-")
os.execv(CHECKER, [CHECKER, "--cluster-cmd", WAYBILL, "--dir", directory, *sys.argv[1:]])
