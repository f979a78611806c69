"""The slice's three parts. Each is a cluster of its own, in which one kind of process has its true load and its true links."""

from dataclasses import dataclass

# The cluster at full size.
PEAK_WRITES_PER_S = 70_000
GROUPS = 60
ROUTERS = 20
ROUTER_THREADS = 3
BUSIEST_MOVES_PER_S = 189
# The default of the setting `link_hold_from_per_s`.
HOLD_FROM_PER_S = 10_000


@dataclass(frozen=True)
class Part:
    groups: int
    routers: int
    # The Go job's `--rate` at the peak.
    rate: int
    # Whether the busiest item has its whole rate here, and not only this part's share of it.
    has_busiest_item: bool = True
    has_hub: bool = False

    def job_flags(self, multiple: float, busiest_per_s: float) -> list[str]:
        flags = [f"--rate={round(self.rate * multiple)}", *["--hub"] * self.has_hub]
        if not busiest_per_s:
            return [*flags, "--even-items"]
        return [*flags, f"--busiest={busiest_per_s}"] if self.has_busiest_item else flags


PARTS = {
    "groups": Part(groups=5, routers=ROUTERS, rate=PEAK_WRITES_PER_S * 5 // GROUPS),
    # With five others, the pallets that happen to be in the hub's group are its true share of other moves' statements.
    "hub": Part(groups=6, routers=ROUTERS, rate=PEAK_WRITES_PER_S, has_hub=True),
    "router": Part(groups=GROUPS, routers=1, rate=PEAK_WRITES_PER_S // ROUTERS, has_busiest_item=False),
}
