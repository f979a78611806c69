//! Reading every group's changes from one position on, and putting them in order.
//!
//! The catalog is one more group in the merge, and its rows say when the list of groups has changed. A group takes no write
//! earlier than its joining, so the merge never passes one that it has not heard of. A group that leaves first copies its
//! rows to the catalog's, or to others of its key zones, and for a while both have them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use waybill_document::Code;
use waybill_protocol::{ChangesRead, CollectionId, Document, GroupId, Position, Rule, Timestamp, decode, request};

use super::{Changes, Event};
use crate::error::Cause;

/// For the pages of all groups together.
const ROUND_BYTES: usize = 2 << 20;
const PAGE_BYTES_MIN: usize = 32 << 10;

pub(crate) struct Merge {
    /// All before this has been given out.
    position: Position,
    sources: BTreeMap<GroupId, Source>,
    /// The groups are first listed after the catalog has been read, so that none joins unnoticed in between.
    has_listed: bool,
    must_list: bool,
    /// The catalog had been read this far when they were last listed.
    listed_through: Position,
}

struct Source {
    rows: VecDeque<(Position, Document)>,
    bytes: usize,
    next: Position,
    has_answered: bool,
}

pub(crate) fn history_lost() -> Cause {
    let message = "the changes since this point are not all there: they were never recorded, have expired, or were lost with a group";
    Cause::new(Code::ChangeStreamHistoryLost, message)
}

impl Source {
    fn at(next: &Position) -> Self {
        Self { rows: VecDeque::new(), bytes: 0, next: next.clone(), has_answered: false }
    }
}

impl Merge {
    pub(crate) fn new(position: Position) -> Self {
        Self {
            sources: [(GroupId::CATALOG, Source::at(&position))].into(),
            listed_through: position.clone(),
            position,
            has_listed: false,
            must_list: false,
        }
    }

    pub(crate) fn position(&self) -> &Position {
        &self.position
    }

    pub(crate) fn bytes(&self) -> usize {
        self.sources.values().map(|source| source.bytes).sum()
    }

    pub(crate) fn has_heard_all(&self) -> bool {
        self.has_listed && self.sources.values().all(|source| source.has_answered)
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.sources.keys().copied()
    }

    /// Asks each group once, and gives the events that all have now been read past. It may fail, or be dropped, and be called again.
    pub(crate) async fn advance(
        &mut self,
        worker: &Changes,
        scopes: &BTreeSet<String>,
        through: Timestamp,
    ) -> Result<Vec<Arc<Event>>, Cause> {
        self.advance_if(worker, scopes, through, |_| true).await
    }

    /// As `advance`, but it asks only the groups that hold back rows which others have sent.
    pub(super) async fn hurry(
        &mut self,
        worker: &Changes,
        scopes: &BTreeSet<String>,
        through: Timestamp,
    ) -> Result<Vec<Arc<Event>>, Cause> {
        let last = self.sources.values().filter_map(|source| Some(source.rows.back()?.0.time)).max();
        self.advance_if(worker, scopes, through, |source| Some(source.next.time) <= last).await
    }

    async fn advance_if(
        &mut self,
        worker: &Changes,
        scopes: &BTreeSet<String>,
        through: Timestamp,
        is_asked: impl Fn(&Source) -> bool,
    ) -> Result<Vec<Arc<Event>>, Cause> {
        let read = self.read_pages(worker, scopes, through, is_asked).await;
        // A group that fails may have been removed.
        let has_changed = (self.must_list || read.is_err()) && self.list_groups(worker).await?;
        if !has_changed {
            read?;
        }
        self.take_ready()
    }

    async fn read_pages(
        &mut self,
        worker: &Changes,
        scopes: &BTreeSet<String>,
        through: Timestamp,
        is_asked: impl Fn(&Source) -> bool,
    ) -> Result<(), Cause> {
        let page_bytes = PAGE_BYTES_MIN.max(ROUND_BYTES / self.sources.len());
        let asked: Vec<_> = self
            .sources
            .iter()
            .filter(|(_, it)| it.bytes < page_bytes && is_asked(it))
            .map(|(&group, _)| group)
            .collect();
        let mut calls = worker.call_each(&asked, |group| request::ReadChanges {
            from: self.sources[&group].next.clone(),
            through,
            scopes: scopes.clone(),
            bytes_max: page_bytes as u32,
        });
        while let Some((group, read)) = calls.next().await {
            let ChangesRead::Page(page) = read? else { return Err(history_lost()) };
            worker.note_era(group);
            let is_of_groups = |(at, row): &(Position, Document)| {
                *at >= self.listed_through && matches!(decode::<(&str, _)>(row), Ok((_, CollectionId::GROUPS)))
            };
            self.must_list |= group == GroupId::CATALOG
                && (!self.has_listed || page.rows.iter().any(is_of_groups) && Rule::MergeNewGroups.holds());
            let source = self.sources.get_mut(&group).expect("it was asked");
            source.bytes += page.rows.iter().map(row_bytes).sum::<usize>();
            source.rows.extend(page.rows);
            (source.next, source.has_answered) = (page.next, true);
        }
        Ok(())
    }

    /// Whether the list has changed.
    async fn list_groups(&mut self, worker: &Changes) -> Result<bool, Cause> {
        // A lost group's successor is asked at once, so that it can say what is missing.
        let groups = worker.load_groups().await?.into_iter().filter(|group| !group.joining || group.losses > 0);
        let in_zones = groups.clone().filter(|group| !group.key_zones_ever.is_empty());
        let heirs: BTreeSet<_> = in_zones.map(|group| group.id).chain([GroupId::CATALOG]).collect();
        let listed: BTreeSet<_> = groups.map(|group| group.id).chain([GroupId::CATALOG]).collect();
        let has_changed = !self.has_listed || !listed.iter().eq(self.sources.keys());
        if has_changed || self.must_list {
            self.listed_through = (&self.listed_through).max(&self.sources[&GroupId::CATALOG].next).clone();
            // An heir may have been given a removed group's rows since it was read. The list need not differ for
            // that, since the group may also have joined after the last one.
            self.sources.retain(|group, _| listed.contains(group) && !heirs.contains(group));
            for group in listed {
                self.sources.entry(group).or_insert_with(|| Source::at(&self.position));
            }
        }
        (self.has_listed, self.must_list) = (true, false);
        Ok(has_changed)
    }

    fn take_ready(&mut self) -> Result<Vec<Arc<Event>>, Cause> {
        let end = self.sources.values().map(|source| &source.next).min().expect("the catalog is a source").clone();
        let ready = self.sources.values().flat_map(|source| source.rows.iter().take_while(|(at, _)| *at < end));
        let mut rows: Vec<_> = ready.collect();
        rows.sort_by_key(|(position, _)| position);
        rows.dedup_by(|a, b| a.0 == b.0);
        let mut events = Vec::with_capacity(rows.len());
        for (position, row) in rows {
            Event::decode(position.clone(), row.clone(), |event| events.push(Arc::new(event)))?;
        }
        for source in self.sources.values_mut() {
            let taken = source.rows.partition_point(|(position, _)| *position < end);
            source.bytes -= source.rows.drain(..taken).map(|row| row_bytes(&row)).sum::<usize>();
        }
        self.position = end;
        Ok(events)
    }
}

fn row_bytes((position, row): &(Position, Document)) -> usize {
    size_of::<(Position, Document)>() + position.order.len() + row.len()
}
