//! Scanning indexes: one cursor, or several merged in the order of the sort.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::ControlFlow;

use smallvec::SmallVec;
use waybill_document::{WorkMeter, trusted};
use waybill_protocol::Document;

use super::{Edges, Run, Source, in_direction};
use crate::base::halt::{Halt, Result};
use crate::base::keys::{DocumentKey, EntryKey, index_prefix};
use crate::data::collections::Index;
use crate::data::cursor::{Cursor, Remaining, Step};
use crate::data::documents::Version;
use crate::data::entries::Standing;
use crate::data::holders::UniqueKey;
use crate::data::search::{Leg, Search, is_within};
use crate::env::budget::{KEYS_PER_ROW, rows_in};

const EMPTY_DOCUMENT: &[u8] = &[5, 0, 0, 0, 0];
/// Visiting an entry in place of its document takes as long as passing this many dead ones.
pub(crate) const KEYS_PER_COVERED_ENTRY: usize = 4;

struct Input<'a> {
    /// Its leg's place in the search.
    number: usize,
    leg: &'a Leg,
    index: &'a Index,
    cursor: Cursor<'a>,
    head: Option<(EntryKey, Standing)>,
    /// As in `Plan::repeats`: the start of the latest match's key, and how many matches have had it.
    repeats: (Vec<u8>, u64),
}

impl Run<'_, '_, '_> {
    pub(super) fn by_index(&mut self, legs: &[Leg], edges: &Edges) -> Result<()> {
        let Source { view, own, time, rows_max, .. } = self.source;
        let unique = self.search.unique_key().filter(|key| time >= key.since());
        // It may pass over the dead entries of earlier duplicates, so its answer says nothing of their times.
        let since =
            legs.iter().filter_map(|leg| leg.index.as_ref()?.ready_as_of(time)).chain(unique.map(|it| it.since()));
        self.searched.changed_at = since.fold(self.searched.changed_at, Ord::max);
        if let Some((key, version)) = unique.map(|unique| self.guess_holder(unique)).transpose()?.flatten() {
            (self.searched.keys, self.searched.rows) = (self.searched.keys + 1, self.searched.rows + 1);
            // No other document has the key, so whether the visitor wants more does not matter.
            return self.offer(key, version, |_| Ok(true)).map(drop);
        }
        let mut inputs = SmallVec::<[Input; 1]>::new();
        for (number, leg) in (self.legs_done..).zip(legs) {
            let index = leg.index.as_ref().expect("only scans of indexes are merged");
            let prefix = index_prefix(self.search.collection.id(), index.id);
            for ranges in leg.plan.sorted_runs(index.spec.pattern()) {
                let remaining =
                    Remaining::new(&prefix, ranges, leg.plan.reverse, edges.get(inputs.len()).cloned().flatten());
                let cursor = Cursor::new(view, own, time, rows_max, remaining);
                inputs.push(Input { number, leg, index, cursor, head: None, repeats: Default::default() });
            }
        }
        // Opening the scans must leave time to get somewhere.
        let seeks = inputs.len().saturating_sub(1);
        (self.searched.rows, self.rows_max) = (self.searched.rows + seeks, self.rows_max + 2 * seeks);
        let (legs_done, rows_before) = (self.legs_done, self.searched.rows);
        let flow = self.merge(&mut inputs, unique)?;
        (self.legs_done, self.searched.rows) = (legs_done, self.searched.rows.max(rows_before + 1));
        let leapt = inputs.iter().map(|input| input.cursor.leapt_dead_by());
        self.searched.changed_at = leapt.fold(self.searched.changed_at, Ord::max);
        if flow.is_break() {
            self.stop(inputs.iter().map(|input| input.cursor.edge()).collect());
        }
        Ok(())
    }

    fn merge(&mut self, inputs: &mut [Input], unique: Option<UniqueKey>) -> Result<ControlFlow<()>> {
        let sort = self.search.sort.as_ref().filter(|_| inputs.len() > 1);
        let (mut heads, mut headless) = (BinaryHeap::new(), 0..inputs.len());
        loop {
            for place in headless {
                let input = &mut inputs[place];
                if self.find_head(input)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                } else if let (Some(sort), Some((entry, _))) = (sort, &input.head) {
                    heads
                        .push(Reverse((sort.key_of_entry(input.index.spec.pattern(), entry.key(), entry.id()), place)));
                }
            }
            let place = heads.pop().map_or(0, |Reverse((_, place))| place);
            let Some((entry, standing)) = inputs.get_mut(place).and_then(|input| input.head.take()) else {
                return Ok(ControlFlow::Continue(()));
            };
            let (input, matched_before) = (&mut inputs[place], self.searched.matched);
            self.legs_done = input.number;
            let flow = self.offer_entry(input, &entry, standing, unique)?;
            input.pass(entry, self.searched.matched > matched_before);
            if flow.is_break() || self.searched.rows >= self.rows_max {
                return Ok(ControlFlow::Break(()));
            }
            headless = place..place + 1;
        }
    }

    /// Passes the entries that cannot be of a match. Breaks if the slice ends first.
    fn find_head(&mut self, Input { leg, index, cursor, head, .. }: &mut Input) -> Result<ControlFlow<()>> {
        loop {
            match self.read_ahead(cursor.next().map(Some).map_err(Halt::from), None)? {
                None => cursor.pass_range(),
                Some(Step::End) => return Ok(ControlFlow::Continue(())),
                Some(Step::NextRange { was_empty }) => self.searched.rows += usize::from(was_empty),
                Some(Step::Entry(entry, Standing::DeadSince(since))) => {
                    self.searched.changed_at = self.searched.changed_at.max(since);
                    self.charge_keys(1 + rows_in(entry.bytes().len()) * KEYS_PER_ROW);
                    cursor.pass(entry);
                }
                Some(Step::Entry(entry, standing)) => {
                    self.searched.keys += 1;
                    self.searched.rows += rows_in(entry.bytes().len());
                    let Some(bound) = leg.plan.skip_unless_admitted(index.spec.pattern(), entry.key()) else {
                        *head = Some((entry, standing));
                        return Ok(ControlFlow::Continue(()));
                    };
                    self.searched.rows += 1;
                    cursor.skip_to(&bound);
                }
            }
            if self.searched.rows >= self.rows_max {
                return Ok(ControlFlow::Break(()));
            }
        }
    }

    fn offer_entry(
        &mut self,
        &Input { leg: Leg { plan, cover, .. }, index, .. }: &Input,
        entry: &EntryKey,
        standing: Standing,
        unique: Option<UniqueKey>,
    ) -> Result<ControlFlow<()>> {
        let (key, pattern) = (entry.document(), index.spec.pattern());
        if let (Standing::LiveSince(since), Some(cover), None) = (standing, cover, self.source.own) {
            let meter = WorkMeter::start();
            let made = || Some(cover.document(pattern, entry.key(), entry.id())?.into_bytes().into());
            if let Some(body) = cover.needs_no_field().then(|| Document::from_static(EMPTY_DOCUMENT)).or_else(made) {
                self.searched.changed_at = self.searched.changed_at.max(since);
                self.searched.trail.note_fetch(&key);
                let matches = plan.exact || self.search.filter.matches(trusted(&body))?;
                self.searched.matched += u64::from(matches);
                let flow = if matches { (self.visit)(key, body) } else { Ok(ControlFlow::Continue(())) };
                self.charge_keys(KEYS_PER_COVERED_ENTRY + rows_in(meter.read() * KEYS_PER_ROW));
                return flow;
            }
        }
        // Merged legs would share the list, and a document that one has passed may be another's.
        let uses_passed =
            !plan.once && index.state.multikey && !(self.search.is_merged() && self.search.legs().len() > 1);
        self.searched.rows += 1;
        if uses_passed && self.passed.contains(&key) {
            return Ok(ControlFlow::Continue(()));
        }
        let rows_before = self.searched.rows;
        let version = self.fetch(&key)?;
        unique.into_iter().for_each(|unique| self.source.documents.note_holder(unique, &key));
        let is_own = self.source.own.is_some_and(|own| own.edits.contains_key(&key));
        let is_sure = plan.once && matches!(standing, Standing::LiveSince(_)) && !is_own;
        // A document is offered once, at the first of its keys in range, and only if it has this one now.
        let (mut listed, mut is_ahead) = (0, false);
        let flow = self.offer(key, version, |body| {
            if is_sure {
                return Ok(true);
            }
            let keys = index.spec.keys_within(trusted(body), Some(&plan.ranges))?.keys;
            listed = keys.len();
            // Its first may have been skipped.
            if plan.skips_items() {
                is_ahead = keys.binary_search_by(|key| key[..].cmp(entry.key())).is_err();
                return Ok(!is_ahead);
            }
            let is_admitted = |key| is_within(&plan.ranges, key) && plan.skip_unless_admitted(pattern, key).is_none();
            let first = in_direction(keys.iter(), plan.reverse).find(|key| keys.len() == 1 || is_admitted(key));
            let order = first.map(|first| first[..].cmp(entry.key()));
            is_ahead = order == Some(if plan.reverse { Ordering::Less } else { Ordering::Greater });
            // In a merge, its first key may be in a scan that has not yet got there.
            is_ahead |= plan.merged_fields.is_some() && order.is_some_and(Ordering::is_ne);
            let is_allowed = |range| index.spec.has_key_in(trusted(body), range);
            Ok(order == Some(Ordering::Equal) && plan.confined_to.as_ref().map_or(Ok(true), is_allowed)?)
        })?;
        self.searched.rows += listed / KEYS_PER_ROW;
        if uses_passed && !is_ahead {
            self.passed.note(entry.document(), self.searched.rows - rows_before);
        }
        Ok(flow)
    }

    fn charge_keys(&mut self, keys: usize) {
        self.light_work += keys;
        self.searched.rows += self.light_work / KEYS_PER_ROW;
        self.light_work %= KEYS_PER_ROW;
    }

    /// The document that had the key at the search's time, if the guess at it is right.
    fn guess_holder(&mut self, unique: UniqueKey<'_>) -> Result<Option<(DocumentKey, Version)>> {
        let guess = self.search.guess_holder(self.source.documents, unique);
        // The transaction may have given the key to another document, or taken this one out of a partial or sparse
        // index.
        let is_affected = |key: &DocumentKey| {
            self.source.own.is_some_and(|own| !own.entries.is_empty() || own.edits.contains_key(key))
        };
        let Some(key) = guess.filter(|key| !is_affected(key) && !self.is_resumed) else {
            return Ok(None);
        };
        let version = self.fetch(&key)?;
        let Search { holder, collection, .. } = self.search;
        let holds = |body| holder.confirms(unique, &key, body) && collection.shows(body, self.source.time);
        Ok(version.body.as_ref().is_some_and(holds).then_some((key, version)))
    }
}

impl Input<'_> {
    fn pass(&mut self, entry: EntryKey, is_match: bool) {
        let plan = &self.leg.plan;
        if is_match && let Some((prefix, wanted)) = plan.repeats(self.index.spec.pattern(), entry.key()) {
            if self.repeats.0 != prefix {
                self.repeats = (prefix.to_vec(), 0);
            }
            self.repeats.1 += 1;
            if self.repeats.1 >= wanted {
                return self.cursor.skip_to(&plan.beyond(prefix));
            }
        }
        self.cursor.pass(entry);
    }
}
