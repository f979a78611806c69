"""The parts of the comparison. Each method makes one round of its part, taking the systems in turn."""

import dataclasses
import os

from benchmarks.measure import KILL_AT_S, Load, System, measure
from benchmarks.results import Results, on_target

PARTS = ["flat", "ladder", "hot", "contended", "stock", "go-ladder"]
PARTS += ["failover", "freeze", "burst", "overload", "apart"]
LIGHT_RATE = 3000
LADDERS = {
    "mongodb": [2000, LIGHT_RATE, 4000, 5000, 6000, 8000, 10_000],
    "waybill": [LIGHT_RATE, 10_000, 24_000, 32_000, 36_000, 40_000, 45_000, 50_000, 60_000, 70_000],
}
GO_LADDERS = LADDERS | {"waybill": [LIGHT_RATE, 8000, 12_000, 15_000, 18_000, 21_000, 24_000, 28_000, 32_000, 40_000]}


@dataclasses.dataclass
class Round:
    part: str
    number: int
    systems: list[System]
    results: Results
    seconds: int
    # Stands in for 70% of the ladder's highest rate, for the systems that it names.
    peaks: dict[str, int]

    def run(self) -> None:
        getattr(self, self.part.replace("-", "_"))()

    def flat(self) -> None:
        self._each(Load(self.seconds, clients=128))

    def ladder(self) -> None:
        self._climb(LADDERS, "bench")

    def go_ladder(self) -> None:
        self._climb(GO_LADDERS, "stock")

    def hot(self) -> None:
        self._each(Load(self.seconds, "hot", clients=64))

    def contended(self) -> None:
        self._each(Load(self.seconds, "contended", clients=64))

    def stock(self) -> None:
        self._each(Load(self.seconds, clients=128, driver="stock"))
        self._each(Load(self.seconds, rate=LIGHT_RATE, driver="stock"))
        self._each(Load(self.seconds, "hot", clients=64, driver="stock"))
        self._each(Load(self.seconds, "contended", clients=64, driver="stock"))

    def failover(self) -> None:
        for system in self.systems:
            self._one(system, Load(KILL_AT_S + 31, rate=self._peak(system), event="kill"))

    def freeze(self) -> None:
        """MongoDB is left out. The generator does not watch a replica set's members, so it would wait for the frozen one."""
        for system in self.systems:
            if system.binary:
                self._one(system, Load(KILL_AT_S + 31, rate=self._peak(system), event="freeze"))

    def burst(self) -> None:
        for system in self.systems:
            self._one(system, Load(26, rate=self._peak(system), event="burst"))

    def overload(self) -> None:
        """What a system does flat out, and then when it is offered twice that."""
        for system in self.systems:
            capacity = self._one(system, Load(min(self.seconds, 10), clients=512))["writes_per_s"]
            self._one(system, Load(self.seconds, rate=round(2 * capacity), event="flood"))

    def apart(self) -> None:
        """MongoDB is left out, as its members share an address with their clients."""
        if os.geteuid() != 0:
            print("apart needs root, and is left out")
            return
        for system in self.systems:
            if system.binary:
                self._one(system, Load(self.seconds, rate=self._peak(system), event="apart"))
                self._one(system, Load(self.seconds, "hot", clients=64, event="apart"))

    def _climb(self, ladders: dict[str, list[int]], driver: str) -> None:
        """Each system climbs until it misses the target, though always as far as the light rate."""
        for system in self.systems:
            for rate in ladders["waybill" if system.binary else "mongodb"]:
                if not on_target(self._one(system, Load(self.seconds, rate=rate, driver=driver))) and rate >= LIGHT_RATE:
                    break

    def _peak(self, system: System) -> int:
        """A system that held the target at no rate is given 70% of the lowest that it was offered."""
        if peak := self.peaks.get(system.name) or self.results.peak(system.name):
            return peak
        if rates := [run["rate"] for run in self.results.select(part="ladder", system=system.name)]:
            return round(0.7 * min(rates))
        raise SystemExit(f"{self.part} needs a ladder for {system.name}, or --peak {system.name}=RATE")

    def _each(self, load: Load) -> None:
        for system in self.systems:
            self._one(system, load)

    def _one(self, system: System, load: Load) -> dict:
        asked = {name: value for name, value in dataclasses.asdict(load).items() if value is not None}
        run = {"part": self.part, "round": self.number, "system": system.name} | asked | measure(system, load)
        self.results.add(run)
        print(
            f"{self.part} {self.number}, {system.name}, {load.workload} at {load.rate or 'full speed'}:",
            f"{run['writes_per_s']} writes/s, move p99 {run['txn_p99_ms']} ms",
            flush=True,
        )
        return run
