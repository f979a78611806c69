"""A router dies for good with ten thousand transactions in flight, at every stage of commit, under the main job.

Nobody asks for a status until all have settled, since asking would settle them.
"""

import asyncio

from drills import staging
from drills.cluster import Cluster
from drills.staging import DATABASE, MainJob, Transfer, connect, hold, lift, milliseconds_since, require, say

# Each stage's hold, and the only outcome that its durable records allow. The open ones come last, as they expire.
STAGES = {
    "partly_committed": ("holdAfterFirstDecide", "committed"),
    "fully_prepared": ("holdAfterVotes", "committed"),
    "partly_prepared": ("holdAfterFirstPrepare", "aborted"),
    "open": (None, "aborted"),
}


async def drill(args, cluster: Cluster, job: MainJob) -> dict:
    victim, *survivors = cluster.routers()
    # Without a retry of their commits, which would find another router and do the settling for us.
    doomed, clients = connect(victim, serverSelectionTimeoutMS=5000), [connect(router) for router in survivors]
    observer = clients[0]
    staged = {stage: await Transfer.plan(observer, stage, args.in_flight // len(STAGES), args.groups) for stage in STAGES}
    for client in [doomed, *clients]:
        await hold(client, "holdBeforeSettle")
    commits = staging.HeldCommits(doomed)
    for stage, (point, _) in STAGES.items():
        await staging.in_parallel(lambda transfer: transfer.begin(doomed), staged[stage])
        if point:
            await hold(doomed, point, stage)
            await commits.send(staged[stage], point)
        say(f"{len(staged[stage])} transactions are {stage.replace('_', ' ')}")
    transfers = [transfer for stage in STAGES for transfer in staged[stage]]
    prepared = sum(process.prepared for process in cluster.status() if process.state == "primary")
    require(prepared >= commits.count, f"only {prepared} prepare records are held")

    await commits.hang_up()
    parked = (await doomed.admin.command("serverStatus"))["parked"]
    require(sum(parked[point] for point, _ in STAGES.values() if point) == commits.count, f"commits left their holds: {parked}")
    say(f"killing {victim.name}, with {len(transfers)} transactions in flight and {prepared} prepare records")
    killed = cluster.kill(victim)
    await asyncio.gather(*(lift(client, "holdBeforeSettle") for client in clients))
    # Writing to every document proves that no lock is left, of an open transaction or a prepared one.
    async with asyncio.timeout(staging.PATIENCE_S):
        touched = [observer[DATABASE][stage].update_many({}, {"$set": {"free": True}}) for stage in STAGES]
        touched = sum(result.modified_count for result in await asyncio.gather(*touched))
    all_settled_ms = milliseconds_since(killed)
    require(touched == 2 * len(transfers), f"only {touched} documents could be written")

    outcomes = await staging.outcomes_in_data(observer, transfers)
    allowed = [outcome for stage, (_, outcome) in STAGES.items() for _ in staged[stage]]
    require(outcomes == allowed, f"{sum(a != b for a, b in zip(outcomes, allowed))} outcomes contradict their votes")
    for router in survivors[:2]:
        await staging.require_statuses(router, transfers, outcomes)
    say(f"all had settled {all_settled_ms} ms after the kill")
    job.finish()

    say("killing and restarting everything")
    cluster.kill(*cluster.status())
    cluster.up()
    require(await staging.outcomes_in_data(observer, transfers) == outcomes, "the data changed in the restart")
    for router in cluster.routers()[:3]:
        await staging.require_statuses(router, transfers, outcomes)
    return {
        "in_flight": len(transfers),
        "stages": {stage: len(staged[stage]) for stage in STAGES},
        "committed": outcomes.count("committed"),
        "aborted": outcomes.count("aborted"),
        "all_settled_ms": all_settled_ms,
    }


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.add_argument("--in-flight", type=int, default=10_000)
    options = parser.parse_args()
    staging.run_drill(lambda cluster, job: drill(options, cluster, job), options)
