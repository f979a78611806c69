//! Choosing between plans by measuring them.
//!
//! The filter cannot say that `status` matches half of a collection and `customer` ten documents. So the plans' entries
//! are counted side by side, and beyond a thousand the store's own estimates take over. A plan that a limit may end early is
//! run for a little, to learn how often it finds a match. Every plan gives the same answer, so nothing but speed rests on this.

use std::ops::ControlFlow;

use waybill_document::KeyRange;
use waybill_protocol::Timestamp;
use waybill_storage::{Scan, StoreError, Table};

use crate::base::halt::Halt;
use crate::base::keys::{collection_prefix, index_prefix};
use crate::data::collections::Index;
use crate::data::entries::EntryScan;
use crate::data::scan::{KEYS_PER_COVERED_ENTRY, Source};
use crate::data::search::{Access, Bookmark, Leg, Search};
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::overlay::View;

/// How far each round counts, so that a race costs a few times the winner's own entries.
const REACHES: [usize; 3] = [16, 128, ENTRIES_MAX];
const ENTRIES_MAX: usize = 1024;
const TRIAL_ROWS_MAX: usize = 256;
const RANGES_ESTIMATED_MAX: usize = 16;
/// About what an entry takes in the store, for an index whose length cannot be told otherwise.
const STORED_ENTRY_BYTES: f64 = 24.0;
/// Costs are in documents fetched through an index.
const SCANNED_DOCUMENT_COST: f64 = 0.5;
const SORTING_COST: f64 = 0.25;

struct Contender {
    search: Search,
    /// Entries, or documents if it scans by `_id`. Until they have all been counted, a guess.
    length: f64,
    is_counted: bool,
    trial: Trial,
}

#[derive(Default)]
struct Trial {
    rows: usize,
    examined: f64,
    matched: u64,
    /// Absent before it has begun, and once it is over.
    bookmark: Option<Bookmark>,
    has_answer: bool,
}

struct Race<'a> {
    source: Source<'a>,
    limit: Option<u64>,
    documents: f64,
    rows: usize,
}

impl Search {
    /// Only before its first page. Returns the cost, in rows.
    pub(crate) fn race(&mut self, source: Source<'_>, limit: Option<u64>) -> Result<usize, StoreError> {
        let may_scan_all = limit.is_some() || self.legs().iter().any(|leg| leg.plan.is_negative);
        self.rivals.retain(|rival| may_scan_all || is_narrowed(rival));
        let Some(last) = self.rivals.pop() else { return Ok(0) };
        let first = std::mem::replace(
            &mut self.access,
            Access::Ranges { legs: Default::default(), union: None, hints_id: false },
        );
        self.holder = Default::default();
        let accesses = [first].into_iter().chain(std::mem::take(&mut self.rivals)).chain([last]);
        let contender = |access| {
            let mut search = self.through(access);
            search.sort.clone_from(&self.sort);
            Contender { search, length: 0.0, is_counted: false, trial: Trial::default() }
        };
        let mut contenders: Vec<_> = accesses.map(contender).collect();
        let mut race = Race { source, limit, documents: self.documents_in_all as f64, rows: 0 };
        let winner = race.run(&mut contenders);
        self.access = contenders.swap_remove(*winner.as_ref().unwrap_or(&0)).search.access;
        winner.map(|_| race.rows)
    }
}

impl Race<'_> {
    /// Of equal plans the earlier wins, since the planner liked it more.
    fn run(&mut self, contenders: &mut [Contender]) -> Result<usize, StoreError> {
        let mut least = f64::INFINITY;
        for reach in REACHES {
            for it in contenders.iter_mut().filter(|it| is_narrowed(&it.search.access)) {
                self.count(it, reach.min((least / it.unit_cost()).ceil() as usize))?;
                least = least.min(it.known_cost());
            }
            for it in contenders.iter_mut() {
                if least > REACHES[0] as f64 && self.can_stop(it) {
                    self.try_out(it, reach.min(least as usize))?;
                    least = least.min(it.known_cost());
                }
            }
            if least.is_finite() {
                break;
            }
        }
        if least <= TRIAL_ROWS_MAX as f64 {
            return Ok(cheapest(contenders, Contender::known_cost));
        }
        for it in contenders.iter_mut().filter(|it| !it.is_counted) {
            let lengths = it.search.legs().iter().map(|leg| self.estimate(&it.search, leg));
            it.length = lengths.sum::<Result<f64, _>>()?.max(it.length + 1.0);
        }
        let shortest = cheapest(contenders, Contender::whole_cost);
        if !contenders.iter().any(|it| self.can_stop(it)) {
            return Ok(shortest);
        }
        self.try_out(&mut contenders[shortest], TRIAL_ROWS_MAX / 4)?;
        let matches = contenders[shortest].length * contenders[shortest].trial.rate();
        Ok(cheapest(contenders, |it| it.whole_cost().min(self.cost_to_limit(it, matches))))
    }

    fn can_stop(&self, contender: &Contender) -> bool {
        self.limit.is_some() && contender.search.is_ordered()
    }

    /// Given how many `matches` there are in all.
    fn cost_to_limit(&self, contender: &Contender, matches: f64) -> f64 {
        let (trial, even_rate) = (&contender.trial, matches / contender.length);
        // If it should have met several by now and has met none, they are not spread evenly, and may all lie at the far end.
        let rate = if trial.matched == 0 && even_rate * trial.examined < 3.0 { even_rate } else { trial.rate() };
        let limit = self.limit.filter(|_| self.can_stop(contender));
        limit.map_or(f64::INFINITY, |limit| limit as f64 / rate * contender.unit_cost())
    }

    fn count(&mut self, contender: &mut Contender, most: usize) -> Result<(), StoreError> {
        let (Source { view, time, .. }, collection, mut counted) = (&self.source, contender.search.collection.id(), 0);
        for Leg { plan, index, .. } in contender.search.legs() {
            counted += match index {
                Some(index) => count(*view, &index_prefix(collection, index.id), &plan.ranges, *time, most - counted)?,
                None if plan.listed => plan.ranges.len().min(most - counted),
                None => count_versions(*view, &collection_prefix(collection), &plan.ranges, most - counted)?,
            };
        }
        self.rows += counted / KEYS_PER_ROW;
        (contender.length, contender.is_counted) = (counted as f64, counted < most);
        Ok(())
    }

    /// Goes on until it has cost so many rows in all.
    fn try_out(&mut self, contender: &mut Contender, rows: usize) -> Result<(), StoreError> {
        let limit = self.limit.filter(|_| self.can_stop(contender)).unwrap_or(u64::MAX);
        let Contender { search, trial, .. } = contender;
        let rows_max = rows.min(TRIAL_ROWS_MAX).saturating_sub(trial.rows) as u32;
        if rows_max == 0 || trial.rows > 0 && trial.bookmark.is_none() || self.rows > 4 * TRIAL_ROWS_MAX {
            return Ok(());
        }
        let source = Source { rows_max, ..self.source };
        let searched = search.run(source, trial.bookmark.take().as_ref(), &mut |_, _| {
            trial.matched += 1;
            Ok(if trial.matched >= limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        });
        let rows = match searched {
            Err(Halt::Store(error)) => return Err(error),
            // The plan that wins may never meet that document. It may have cost a whole budget, so no more are tried.
            Err(_) => 4 * TRIAL_ROWS_MAX + 1,
            Ok(searched) => {
                trial.examined += f64::from(searched.keys + searched.documents_by_id);
                trial.bookmark = searched.stopped_at.filter(|_| trial.matched < limit).map(|it| search.bookmark(it, 0));
                trial.has_answer = trial.bookmark.is_none();
                searched.rows.max(1)
            }
        };
        (trial.rows, self.rows) = (trial.rows + rows, self.rows + rows);
        Ok(())
    }

    fn estimate(&self, search: &Search, leg @ Leg { plan, index, .. }: &Leg) -> Result<f64, StoreError> {
        if !plan.narrowed {
            return Ok(self.documents);
        }
        let (view, (table, prefix)) = (self.source.view, search.rows_of(leg));
        let bytes_in = |range: &KeyRange| {
            let (start, end) = (&[&prefix, &range.start[..]].concat(), &[&prefix, &range.end[..]].concat());
            view.estimate_bytes(Scan { table, start, end, reverse: false, one_document: false })
                .map(|bytes| bytes as f64)
        };
        let stride = plan.ranges.len().div_ceil(RANGES_ESTIMATED_MAX).max(1);
        let bytes = plan.ranges.iter().step_by(stride).map(bytes_in).sum::<Result<f64, _>>()? * stride as f64;
        let has_one_each =
            |it: &Index| !it.state.multikey && !it.spec.is_sparse() && it.spec.partial_filter().is_none();
        if index.as_ref().is_none_or(has_one_each) {
            return Ok(self.documents * bytes / bytes_in(&KeyRange::full())?.max(1.0));
        }
        Ok(bytes / STORED_ENTRY_BYTES)
    }
}

impl Contender {
    fn unit_cost(&self) -> f64 {
        let visit = match self.search.legs() {
            [Leg { index: None, .. }] => SCANNED_DOCUMENT_COST,
            [Leg { cover: Some(_), .. }] => KEYS_PER_COVERED_ENTRY as f64 / KEYS_PER_ROW as f64,
            _ => 1.0,
        };
        visit + if self.search.is_ordered() { 0.0 } else { SORTING_COST }
    }

    fn whole_cost(&self) -> f64 {
        self.length * self.unit_cost()
    }

    /// Infinite if it has not been seen to end.
    fn known_cost(&self) -> f64 {
        match self.trial {
            Trial { has_answer: true, examined, .. } => examined * self.unit_cost(),
            _ if self.is_counted => self.whole_cost(),
            _ => f64::INFINITY,
        }
    }
}

impl Trial {
    fn rate(&self) -> f64 {
        self.matched as f64 / self.examined.max(1.0)
    }
}

fn is_narrowed(access: &Access) -> bool {
    access.legs().iter().all(|leg| leg.plan.narrowed)
}

fn cheapest(contenders: &[Contender], cost: impl Fn(&Contender) -> f64) -> usize {
    (0..contenders.len()).min_by(|&a, &b| cost(&contenders[a]).total_cmp(&cost(&contenders[b]))).unwrap_or(0)
}

/// As `count`, for documents.
fn count_versions(view: View<'_>, prefix: &[u8], ranges: &[KeyRange], most: usize) -> Result<usize, StoreError> {
    let mut versions = ranges.len().saturating_sub(1).min(most);
    for range in ranges {
        if versions == most {
            break;
        }
        let (start, end) = (&[prefix, &range.start].concat(), &[prefix, &range.end].concat());
        let mut rows = view.scan(Scan { table: Table::Documents, start, end, reverse: false, one_document: false });
        while versions < most && rows.advance()? {
            versions = most.min(versions + 1 + rows_in(rows.value().len()));
        }
    }
    Ok(versions)
}

/// Up to `most`. A dead entry counts too, and so does the seek to each range after the first. A long key counts as
/// many.
pub(super) fn count(
    view: View<'_>,
    prefix: &[u8],
    ranges: &[KeyRange],
    time: Timestamp,
    most: usize,
) -> Result<usize, StoreError> {
    let mut entries = ranges.len().saturating_sub(1).min(most);
    for range in ranges {
        if entries == most {
            break;
        }
        let (start, end) = (&[prefix, &range.start].concat(), &[prefix, &range.end].concat());
        let scan = Scan { table: Table::Indexes, start, end, reverse: false, one_document: false };
        let mut scan = EntryScan::new(view, scan, time, ENTRIES_MAX as u32);
        while entries < most
            && let Some((entry, _)) = scan.next()?
        {
            entries = most.min(entries + 1 + rows_in(entry.bytes().len()));
        }
    }
    Ok(entries)
}
