//! What moves are under way and how far they have got. The donors know, so any router can tell.

use std::time::Duration;

use waybill_catalog::{CollectionEntry, GroupEntry};
use waybill_protocol::{Backlog, Document};

use super::BalancerSettings;
use super::census::Census;
use super::usage::Holdings;
use crate::operation::perform;
use crate::{Operation, Result};

#[derive(Clone, Debug)]
pub struct BalancerStatus {
    pub settings: BalancerSettings,
    pub moves: Vec<MoveProgress>,
    /// Each collection that is not yet as the balancer wants it, with the bytes that would have to move.
    pub uneven: Vec<(String, u64)>,
    /// How many groups are deleting orphans, counted once for each collection.
    pub sweeps: usize,
    /// For all of `uneven`, at the pace of the moves under way.
    pub time_left: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct MoveProgress {
    pub namespace: String,
    pub from: String,
    pub to: String,
    pub min: Document,
    pub max: Document,
    pub phase: &'static str,
    pub bytes_copied: u64,
    pub fraction: f64,
    pub elapsed: Duration,
    pub began: bson::DateTime,
    pub time_left: Option<Duration>,
}

impl Operation {
    pub async fn balancer_status(&mut self) -> Result<BalancerStatus> {
        perform!(self, async {
            let (settings, census) = (self.worker.balancer_settings().await?, self.worker.census().await?);
            let uneven =
                census.entries.iter().filter_map(|entry| Some((entry.namespace.clone(), census.astray(entry)?)));
            let (moves, uneven): (_, Vec<_>) = (census.moves(), uneven.collect());
            let time_left = time_to_move(uneven.iter().map(|(_, bytes)| bytes).sum(), &moves);
            let sweeps = census.holdings.0.values().flat_map(|held| held.values()).filter(|held| held.sweeping).count();
            Ok(BalancerStatus { settings, moves, uneven, sweeps, time_left })
        })
    }
}

impl Census {
    pub(super) fn moves(&self) -> Vec<MoveProgress> {
        self.entries.iter().filter_map(|entry| progress(entry, &self.holdings, self.date)).collect()
    }
}

pub(super) fn time_to_move(bytes: u64, moves: &[MoveProgress]) -> Option<Duration> {
    let pace: f64 = moves.iter().map(|it| it.bytes_copied as f64 / it.elapsed.as_secs_f64().max(0.001)).sum();
    Duration::try_from_secs_f64(bytes as f64 / pace).ok()
}

fn progress(entry: &CollectionEntry, holdings: &Holdings, now: bson::DateTime) -> Option<MoveProgress> {
    let current = entry.moves.current.as_ref()?;
    let held = holdings.get(current.donor, entry.id);
    let sending = held.and_then(|held| held.sending);
    let (phase, fraction) = match held.zip(sending) {
        Some((held, sending)) if sending.left == Backlog::FirstPass => {
            ("copying", (sending.bytes_examined as f64 / held.bytes.max(1) as f64).min(1.0))
        }
        Some(_) => ("catching up", 1.0),
        None if held.is_some_and(|held| held.collection.version > entry.version) => ("ending", 1.0),
        None => ("waiting", 0.0),
    };
    let elapsed = sending.map_or(Duration::ZERO, |sending| sending.elapsed);
    Some(MoveProgress {
        namespace: entry.namespace.clone(),
        from: GroupEntry::name_of(current.donor),
        to: GroupEntry::name_of(current.recipient),
        min: current.min.clone(),
        max: current.max.clone(),
        phase,
        bytes_copied: sending.map_or(0, |sending| sending.bytes_sent),
        fraction,
        elapsed,
        began: bson::DateTime::from_millis(now.timestamp_millis() - elapsed.as_millis() as i64),
        time_left: Duration::try_from_secs_f64(elapsed.as_secs_f64() * (1.0 - fraction) / fraction).ok(),
    })
}
