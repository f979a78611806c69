"""`waybill migrate` from a router with `replica_set` carries no shard key and no zone. Its check finds nothing, and its cut-over exits 0.

Customs documents of the EU must stay in g1, and those of the US in g0; the target's groups have been given the same zones. The operator names the source by the
application's connection string, which is that of the router with `replica_set`. In the target the collection is unsharded, with both regions' documents in one group.
Such a router as the target loses the shard keys too.

Promises broken: P119, that `migrate` copies shard keys and zones; P68, that zoned documents stay in their zone's groups.

Cause: `Topology::discover` in crates/client/src/topology.rs calls a deployment sharded only if `hello` has `msg: "isdbgrid"`, which such a router leaves out.
`Selection::list` and `zone_ranges` in crates/backup/src/migrate/survey.rs then read neither, and `Definition::shard` does nothing."""
from _cluster import Cluster, run
from _outages import through
from _replica_set import fill_zones, give_zones, placement, posing_router
from _streams import IS_CONTROL, Migration


def finding():
    with Cluster(2, cache_mib=64) as source, Cluster(2, port_offset=4, cache_mib=64) as target, posing_router(source) as posing:
        old, new = through(source), target.client()
        fill_zones(old)
        give_zones(new)
        before = placement(old)
        assert before == ({"g0": 40, "g1": 60}, {"region": 1}, 2), before
        migration = Migration(f"mongodb://127.0.0.1:{source.port}/" if IS_CONTROL else posing, target.uri, target.temp)
        for step in ("--check", "--cut-over"):
            if migration.run(step) != 0:
                assert not IS_CONTROL, migration.output()
                return False, f"{step} was refused: {migration.last_words()}"
            print(migration.output())
        after = placement(new)
        return after != before, f"the check and the cut-over exited 0; documents by group, the shard key and zone ranges are {before} in the source and {after} in the target"


run(finding)
