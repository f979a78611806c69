"""One run: start a cluster, load it, strike it, audit it, and return the record."""

import contextlib
import itertools
import random
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

from drills.cluster import Cluster
from drills.launcher import ClusterError, wait_for

from . import audit, backups, delay, errands, faults, global_indexes, load, pipelines, probes, schedule, schema
from .connections import Connections
from .disks import Disks
from .record import Record
from .reshaping import placements
from .reshaping.course import Course
from .scene import LIBFAKETIME


@dataclass
class Drill:
    seed: int
    seconds: float
    port: int
    kinds: list[faults.Kind]
    logs: Path
    groups: int = 3
    takes_backups: bool = False
    restore_rounds: int = 0
    record: Record = field(default_factory=Record)
    # Why each fault that this machine cannot stage was left out.
    skipped: dict[str, str] = field(default_factory=dict)

    def run(self) -> None:
        # A short log makes a member that was away resync rather than catch up, and a small cache fills store files.
        draw = random.Random(self.seed)
        settings = {"log_retention_mib": draw.choice([1, 4, 256]), "cache_mib": draw.choice([8, 8, 256])}
        settings |= global_indexes.SETTINGS if self.record.has_global_indexes else {}
        with Cluster(self.port, groups=self.groups, routers=3, settings=settings) as cluster, Disks(cluster) as disks:
            try:
                disks.mount_all()
                cluster.wait_until_healthy()
                # A replica set without routers, such as MongoDB's, has no probes and is asked for no status.
                ports = {router.name: router.port for router in cluster.routers()}
                with Connections(cluster.uri, list(ports.values())) as connections:
                    self._strike_under_load(cluster, disks, connections, ports)
                    self._audit(cluster, disks, connections)
            except ClusterError as error:
                self.record.incidents.append([time.monotonic(), str(error)])
            finally:
                cluster.save_logs(self.logs)
        for log in sorted(self.logs.iterdir()):
            for panic in log.read_text(errors="replace").split("panicked at")[1:4]:
                self.record.incidents.append([time.monotonic(), f"{log.stem} panicked at{panic[:300]}"])

    def _strike_under_load(self, cluster: Cluster, disks: Disks, connections: Connections, ports: dict) -> None:
        database = connections.any_router[schema.DATABASE]
        schema.create(database, sharded=bool(ports))
        if self.record.has_global_indexes:
            global_indexes.create(database)
        if self.record.has_pipelines:
            pipelines.create(database)
        self.kinds = kinds = self._possible_kinds(cluster, disks)
        if self.record.reshaped:
            schema.create_roaming(database)
            course = Course(self.seed, cluster, disks, connections, self.record)
            probe_keys, errand_keys, rounds = {}, {}, course.rounds(kinds)
        else:
            groups = sorted({process.group for process in cluster.status() if process.group})
            course, rounds = None, schedule.rounds(self.seed, kinds, groups, list(ports))
            probe_keys = probes.choose_keys(database, list(ports)) if ports else {}
            errand_keys = errands.create(connections.any_router[errands.DATABASE], list(ports)) if ports else {}
            if self.record.has_global_indexes:
                rounds = global_indexes.with_lone_faults(rounds, self.seed, kinds, groups)
        with (
            load.applied(self.record, self.seed, cluster.uri, ports, probe_keys, errand_keys),
            course.running() if course else contextlib.nullcontext(),
            placements.noted(database, self.record) if course else contextlib.nullcontext(),
            backups.taken(cluster, self.record) if self.takes_backups else contextlib.nullcontext(),
        ):
            try:
                for number in itertools.count(1):
                    elapsed_s = time.monotonic() - self.record.load[0]
                    # However slow the machine, a run that reshapes goes on until it has removed a group.
                    if elapsed_s > self.seconds and (not course or course.has_shrunk()):
                        break
                    print(f"round {number}, at {elapsed_s:.0f} s", file=sys.stderr)
                    schedule.play(next(rounds), f"{self.seed}/{number}", cluster, disks, self.record)
                    if course:
                        course.after_round(is_last=time.monotonic() - self.record.load[0] > self.seconds)
                    time.sleep(1)
                self._wait_out_the_bound(cluster)
            except ClusterError as error:
                # What the clients saw up to here is still worth checking.
                self.record.incidents.append([time.monotonic(), str(error)])
        if ports:
            keys = range(1 + max(key for operation in self.record.operations for _, key, _ in operation.steps))
            self.record.placement = list(zip(keys, schema.locate(database, "lists", keys), strict=True))

    def _wait_out_the_bound(self, cluster: Cluster) -> None:
        """Gives the last round's outage the time to show itself as too long."""
        last_excuse = max((end for fault in self.record.faults for _, _, end in fault.excuses), default=0)
        time.sleep(max(0, last_excuse + 10.5 - time.monotonic()))
        schedule.recover(cluster, self.record)

    def _audit(self, cluster: Cluster, disks: Disks, connections: Connections) -> None:
        print("audit", file=sys.stderr)
        wait_for(
            lambda: not any(process.prepared for process in cluster.status()),
            "prepared transactions to settle with nobody asking",
            audit.PATIENCE_S,
        )
        asked = audit.worth_asking_about(self.record, self.seed)
        audit.ask_statuses(connections, asked, "after the load")
        audit.read_everything(connections, self.record, "after the load")
        if self.record.reshaped:
            audit.count_stored(connections, self.record)

        if self.record.has_pipelines:
            pipelines.audit_leases(connections.any_router[schema.DATABASE], self.record)
        if self.restore_rounds:
            self._restore_under_faults(cluster, disks, connections)

        restart = [(faults.KINDS["reboot_everything"], None, None)]
        schedule.play(restart, f"{self.seed}/audit", cluster, disks, self.record)
        audit.ask_statuses(connections, asked, "after a reboot of everything")
        audit.read_everything(connections, self.record, "after a reboot of everything")

        # What the other two members hold must be enough.
        cluster.kill(*(process for process in cluster.status() if process.state == "primary"))
        audit.read_everything(connections, self.record, "with every primary killed")

    def _restore_under_faults(self, cluster: Cluster, disks: Disks, connections: Connections) -> None:
        """Replaces everything with a backup of itself, so the audits that follow judge what was restored."""
        directory = backups.take_to_keep(cluster)
        groups = sorted({process.group for process in cluster.status() if process.group})
        rounds = schedule.rounds(self.seed + 1, self.kinds, groups, [router.name for router in cluster.routers()])
        for number, blows in enumerate(itertools.islice(rounds, self.restore_rounds), 1):
            print(f"restores, round {number}", file=sys.stderr)
            with backups.restored(cluster, self.record, directory):
                schedule.play(blows, f"{self.seed}/restore/{number}", cluster, disks, self.record)
            audit.read_everything(connections, self.record, f"after round {number} of restores")

    def _possible_kinds(self, cluster: Cluster, disks: Disks) -> list[faults.Kind]:
        first, second, *_ = cluster.status()
        obstacles = {
            faults.FIREWALL: cluster.firewall.why_unavailable(),
            faults.DELAY: delay.why_unavailable(cluster.firewall, [first], [second]),
            faults.MOUNTS: disks.why_not_mounted,
            faults.FAKETIME: None if LIBFAKETIME else "libfaketime is not installed",
        }
        self.skipped = {kind.name: why.splitlines()[0] for kind in self.kinds if (why := obstacles.get(kind.needs))}
        possible = [kind for kind in self.kinds if kind.name not in self.skipped]
        if disks.why_not_mounted:
            self.skipped["losing unsynced writes in a reboot"] = disks.why_not_mounted.splitlines()[0]
        for name, reason in self.skipped.items():
            print(f"SKIPPED {name}: {reason}", file=sys.stderr)
        if not possible:
            raise ClusterError("this machine can stage none of the faults asked for")
        return possible
