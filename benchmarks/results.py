"""The runs so far, kept as one JSON object a line."""

import json
import statistics
from pathlib import Path

TARGET_P99_MS = 25


class Results:
    def __init__(self, path: Path):
        self.path = path
        self.runs = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def add(self, run: dict) -> None:
        self.runs.append(run)
        with self.path.open("a") as file:
            file.write(json.dumps(run) + "\n")

    def select(self, **wanted) -> list[dict]:
        return [run for run in self.runs if all(run.get(name) == value for name, value in wanted.items())]

    def systems(self, **wanted) -> list[str]:
        return list(dict.fromkeys(run["system"] for run in self.select(**wanted)))

    def highest_rates(self, system: str, part: str = "ladder") -> list[int]:
        """For each round, the highest rate of its ladder that was on target."""
        ladder = self.select(part=part, system=system)
        rounds = dict.fromkeys(run["round"] for run in ladder)
        return [max((r["rate"] for r in ladder if r["round"] == n and on_target(r)), default=0) for n in rounds]

    def peak(self, system: str) -> int:
        """What the gates call peak on one machine: 70% of the highest rate that holds the p99. 0 if none did."""
        return round(0.7 * statistics.median_low(self.highest_rates(system) or [0]))


def on_target(run: dict) -> bool:
    return run["txn_p99_ms"] <= TARGET_P99_MS and not run["failures"]
