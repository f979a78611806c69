//! The ways in which a seed's twins differ from it.

use bson::{Bson, Document, bson, doc};

use crate::dice::Dice;
use crate::patience::Patience;
use crate::violation::Violation;
use crate::watchers::Watchers;
use crate::workload::LEASES;
use crate::world::{Shape, World};

/// Add this to any other seed, and about half of its updates also store the date. Those wait for a check of the clock
/// before they run, so that other requests overtake them.
pub const DATED_SEEDS: u64 = 100_000_000_000;
/// Add this to any other seed, and clients also follow its change stream; see `watchers`.
pub const WATCHED_SEEDS: u64 = 1_000_000_000_000;
/// Add this to any other seed, and its reads prefer secondaries. Pages are short, so that most scans reach one.
pub const SECONDARY_SEEDS: u64 = 10_000_000_000_000;

#[derive(Clone, Copy)]
pub(crate) struct Twin {
    patience: Patience,
    stores_dates: bool,
    is_watched: bool,
    prefers_secondaries: bool,
}

impl Twin {
    /// Also returns the seed whose twin this is.
    pub(crate) fn of(seed: u64) -> (Self, u64) {
        let (prefers_secondaries, seed) = (seed >= SECONDARY_SEEDS, seed % SECONDARY_SEEDS);
        let (patience, original) = Patience::of(seed % DATED_SEEDS);
        (
            Self {
                patience,
                stores_dates: seed % WATCHED_SEEDS >= DATED_SEEDS,
                is_watched: seed >= WATCHED_SEEDS,
                prefers_secondaries,
            },
            original,
        )
    }

    pub(crate) fn world(self, mut shape: Shape, dice: Dice, print_trace: bool) -> Result<World, Violation> {
        if self.prefers_secondaries {
            let shard = &mut shape.node.shard;
            (shard.has_workers, shard.rows_per_turn) = (true, shard.rows_per_turn.min(10));
        }
        let mut world = World::new(self.patience.adapt(shape), dice, print_trace)?;
        (world.patience, world.stores_dates) = (self.patience, self.stores_dates);
        world.prefers_secondaries = self.prefers_secondaries;
        Ok(world)
    }

    pub(crate) fn watchers(self, world: &mut World) -> Result<Option<Watchers>, Violation> {
        self.is_watched.then(|| Watchers::start(world)).transpose()
    }
}

/// The choice goes by the command alone, so that a retry is the same as its original.
pub(crate) fn add_dates(command: &mut Document) {
    // Few updates are pipelines, and this has the router check its clock for the others too.
    if (command.contains_key("findAndModify") || command.contains_key("updates")) && is_one_in(3, command) {
        command.insert("let", doc! {"now": "$$NOW"});
    }
    if command.contains_key("findAndModify") {
        command.get_mut("update").into_iter().for_each(add_date);
    // Leases are compared whole.
    } else if command.get_str("update").is_ok_and(|collection| collection != LEASES)
        && let Ok(statements) = command.get_array_mut("updates")
    {
        statements.iter_mut().filter_map(|it| it.as_document_mut()?.get_mut("u")).for_each(add_date);
    }
}

fn add_date(update: &mut Bson) {
    if is_one_in(2, update) {
        return;
    }
    match update {
        Bson::Array(stages) => stages.push(bson!({"$set": {"at": "$$NOW"}})),
        // Any other is meant to change nothing.
        Bson::Document(operators) if operators.contains_key("$set") || operators.contains_key("$inc") => {
            operators.insert("$currentDate", doc! {"at": true});
        }
        _ => {}
    }
}

fn is_one_in(count: usize, value: &impl ToString) -> bool {
    value.to_string().bytes().map(usize::from).sum::<usize>().is_multiple_of(count)
}
