"""A pytest plugin that keeps the commands of each test as seeds for the fuzzer, which so learns every new command.

PYTHONPATH=tests .venv/bin/python -m pytest -p record_commands tests
"""

import hashlib
import os
import re
from pathlib import Path

import bson
from pymongo import monitoring

SEEDS = Path(os.environ.get("FUZZ_DIR", "target/fuzzing")) / "commands/seeds"
COMMANDS_PER_SEED, SEEDS_PER_TEST, SEED_BYTES_MAX = 10, 4, 4096


class Recorder(monitoring.CommandListener):
    commands = []

    def started(self, event):
        if len(self.commands) < COMMANDS_PER_SEED * SEEDS_PER_TEST:
            command = {**event.command, "$db": event.database_name}
            command.pop("$clusterTime", None)
            if "txnNumber" not in command:
                command.pop("lsid", None)
            self.commands.append(re.sub(rb"test_[0-9a-f]{12}", b"test_000000000000", bson.encode(command)))

    def succeeded(self, event):
        pass

    failed = succeeded


monitoring.register(Recorder())


def pytest_runtest_logfinish():
    SEEDS.mkdir(parents=True, exist_ok=True)
    commands = [command for command in Recorder.commands if len(command) < SEED_BYTES_MAX / 4]
    Recorder.commands.clear()
    for first in range(0, len(commands), COMMANDS_PER_SEED):
        seed = b"".join(commands[first : first + COMMANDS_PER_SEED])
        (SEEDS / hashlib.sha1(seed).hexdigest()).write_bytes(seed)
