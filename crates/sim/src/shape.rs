//! The cluster's size and settings. A seed shrinks limits until the paths behind them are common.

use waybill_node::{NodeConfig, ReplicaConfig};
use waybill_protocol::{GroupId, MemberId};

use crate::dice::{Dice, micros, millis, seconds};
use crate::world::{Shape, World};

impl Shape {
    /// Production settings.
    pub(crate) fn new(groups: u32, routers: usize) -> Self {
        let mut node = NodeConfig::new(ReplicaConfig::new(GroupId(0), MemberId(1), 0));
        node.shard.has_workers = true;
        Self {
            groups,
            routers,
            workers: 1,
            members: crate::world::MEMBERS,
            has_zones: false,
            has_next_build: true,
            latency_max: micros(500),
            client_latency: None,
            sync_time_max: millis(1),
            miss_chance: 0.0,
            draft_chance: 0.0,
            node,
            router: waybill_router::Config::new(World::addresses(GroupId::CATALOG)),
        }
    }

    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let mut shape = Self::new(dice.pick(&[1, 2, 2, 2, 3, 3, 4]), dice.pick(&[1, 2, 2, 3]));
        shape.workers = dice.pick(&[1, 1, 2]);
        shape.latency_max = micros(dice.pick(&[200, 2000, 10_000]));
        shape.sync_time_max = micros(dice.pick(&[200, 2000, 20_000]));

        let replica = &mut shape.node.replica;
        vary(dice, &mut replica.log_retention_bytes, &[2 << 10, 16 << 10]);
        vary(dice, &mut replica.entry_cache_bytes, &[0, 2 << 10]);
        vary(dice, &mut replica.trailing_delay, &[millis(0), millis(100)]);
        vary(dice, &mut replica.resync_bytes_per_second, &[256 << 10]);
        vary(dice, &mut replica.resync_chunk_bytes, &[512, 4 << 10]);

        let shard = &mut shape.node.shard;
        vary(dice, &mut shard.cache_bytes, &[0, 4 << 10]);
        vary(dice, &mut shard.history, &[millis(500), seconds(2)]);
        vary(dice, &mut shard.ceiling_lead, &[millis(50), seconds(5)]);
        vary(dice, &mut shard.deltas_max, &[0, 2]);
        vary(dice, &mut shard.rows_per_turn, &[2, 10]);
        vary(dice, &mut shard.overlay_bytes_max, &[2 << 10]);
        shard.share_increments = dice.chance(0.8);
        vary(dice, &mut shard.lock_wait_max, &[millis(100)]);
        vary(dice, &mut shard.lock_lease, &[millis(5), millis(400)]);
        vary(dice, &mut shard.decision_overdue, &[millis(10), millis(200)]);

        vary(dice, &mut shape.router.election_wait, &[millis(500), seconds(2)]);
        vary(dice, &mut shape.router.cursor_idle_limit, &[seconds(1)]);
        vary(dice, &mut shape.router.session_idle_limit, &[seconds(2)]);
        shape.router.location_hints_from_groups = 3;
        shape.router.trim_margin = 0.0;
        shape.router.lock_reads_after = dice.pick(&[0, 1, 1, 16]);
        vary(dice, &mut shape.miss_chance, &[0.02, 0.3]);
        shape.router.follows_fastest_clock = dice.chance(0.2);
        (shape.node.shard.has_workers, shape.draft_chance) =
            dice.clone().fork().pick(&[(false, 0.0), (true, 0.0), (true, 0.5), (true, 1.0)]);
        // It draws nothing from `dice`, so that each seed keeps its story.
        let mut spare = dice.clone().fork().fork();
        vary(&mut spare, &mut shape.router.riders_from_departures, &[0]);
        shape
    }
}

/// Keeps the production value half the time.
fn vary<T: Clone>(dice: &mut Dice, setting: &mut T, extremes: &[T]) {
    if dice.chance(0.5) {
        *setting = dice.pick(extremes);
    }
}
