//! One run of a migration. It copies and follows by turns, so that the source need not keep its history for the whole copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bson::{Binary, RawDocumentBuf, Timestamp, Uuid, cstr, rawdoc};
use waybill_client::Deployment;
use waybill_document::field;

use super::MigrateArgs;
use super::cut_over::{self, Watch};
use super::mirror::{Job, Mirrors, read_concern};
use super::progress::{Lag, Progress, Reporter};
use super::schema::{self, Outlines};
use super::state::{Carried, Exact, StateFile};
use super::stream::{Stream, Touched, present};
use super::survey::SCRATCH;
use crate::client::{Client, Cursor, InFlight};
use crate::definition::{Definition, count_in};

/// For one thread at a time.
const IDS_AT_ONCE: usize = 500;
/// Of one collection.
const UNSETTLED_MAX: usize = 10_000;
const ALIGN_EVERY: Duration = Duration::from_secs(30);

pub(super) struct Migration<'a> {
    args: &'a MigrateArgs,
    file: &'a mut StateFile,
    source: Client,
    target: Client,
    mirrors: Mirrors,
    stream: Stream,
    /// The source's, as they were last seen.
    definitions: BTreeMap<String, Definition>,
    outlines: Outlines,
    /// The `_id`s of the collection that is being copied.
    scan: Option<(String, Cursor)>,
    /// About how many documents the source had when this run began.
    documents: u64,
    /// Those whose changes this run has found stuck. If that happens twice, stale documents are not the cause.
    copied_again: BTreeSet<String>,
    aligned_at: Instant,
    reporter: Reporter,
}

type Ids = BTreeMap<String, Vec<RawDocumentBuf>>;

impl<'a> Migration<'a> {
    pub(super) fn run(
        args: &'a MigrateArgs,
        sides: [&'a Deployment; 2],
        file: &'a mut StateFile,
        in_flight: Option<&InFlight>,
    ) -> Result<()> {
        let (mut source, mut target) = (Client::new(sides[0], 0)?, Client::new(sides[1], 0)?);
        target.begin_changes(SCRATCH)?;
        let stream = Stream::open(&mut source, file.state.token.as_ref().map(|token| &*token.0))?;
        file.state.token = Some(Exact(stream.token().clone()));
        if let Some(in_flight) = in_flight {
            target.note_changes_in(in_flight)?;
            if target.has_retryable_writes()? {
                replace_sessions(&mut target, file, args.threads)?;
            }
        }
        let mirrors = Mirrors::start(sides, args.threads, &file.state.sessions, target.is_waybill()?);
        let mut migration = Migration {
            args,
            file,
            source,
            target,
            mirrors,
            stream,
            definitions: BTreeMap::new(),
            outlines: Outlines::new(),
            scan: None,
            documents: 0,
            copied_again: BTreeSet::new(),
            aligned_at: Instant::now(),
            reporter: Reporter::start(),
        };
        migration.carry()?;
        let Migration { file, source, target, stream, definitions, outlines, reporter, .. } = migration;
        drop(reporter);
        let watch = Watch { source, stream, selection: file.selection().clone(), outlines };
        cut_over::finish(args, sides, file, &Vec::from_iter(definitions.into_values()), watch, target)
    }

    /// Ends only for a cut-over, once there is nothing left to change in the target.
    fn carry(&mut self) -> Result<()> {
        self.align()?;
        for definition in self.definitions.values().filter(|it| !it.is_view()) {
            self.documents +=
                count_in(&self.source.run(&definition.database, &rawdoc! {"count": definition.name.as_str()})?, "n")?;
        }
        while !self.args.cut_over {
            self.step()?;
        }
        self.catch_up()?;
        // Whatever held a unique key has given it up by now.
        self.step()?;
        // Either may leave work for the other.
        while self.align_wholly().map(|()| self.uncopied().is_some())? {
            self.catch_up()?;
        }
        Ok(())
    }

    /// Carries all that the source had acknowledged before this call.
    fn catch_up(&mut self) -> Result<()> {
        let goal = present(&mut self.source)?;
        while self.stream.time()? <= goal || self.uncopied().is_some() {
            self.step()?;
        }
        Ok(())
    }

    /// One batch of changes and one of the copy.
    fn step(&mut self) -> Result<()> {
        let (mut ids, mut renamed, waits) = (Ids::new(), BTreeSet::new(), self.uncopied().is_none());
        let asked_at = Instant::now();
        for touched in self.stream.next(&mut self.source, waits)? {
            match touched {
                Touched::Document(namespace, id) => ids.entry(namespace).or_default().push(id),
                Touched::Name(namespace) => _ = renamed.insert(namespace),
            }
        }
        let lag = Lag { seconds: self.source.cluster_time()?.time.saturating_sub(self.stream.time()?.time), asked_at };
        // A collection that is not yet known will be copied whole, after these changes.
        renamed.retain(|name| self.file.state.collections.get_mut(name).map(|it| *it = Carried::default()).is_some());
        ids.retain(|namespace, _| self.definitions.contains_key(namespace));
        if !renamed.is_empty() || self.aligned_at.elapsed() >= ALIGN_EVERY {
            self.align()?;
        }
        ids.retain(|namespace, _| self.definitions.get(namespace).is_some_and(|it| !it.is_view()));
        self.scan_on(&mut ids)?;
        for (namespace, carried) in self.file.state.collections.iter_mut().filter(|(_, it)| !it.unsettled.is_empty()) {
            ids.entry(namespace.clone()).or_default().extend(carried.unsettled.drain(..).map(|(id, _)| id.0));
        }
        self.mirror(ids)?;
        self.copy_again_if_stuck()?;
        self.check_unsettled(UNSETTLED_MAX)?;
        self.file.state.token = Some(Exact(self.stream.token().clone()));
        self.file.save()?;
        self.report(lag);
        Ok(())
    }

    /// Documents may be waiting for unique keys that only far later events would free. A fresh copy has no stale holders.
    fn copy_again_if_stuck(&mut self) -> Result<()> {
        let count_before = self.copied_again.len();
        for (namespace, carried) in &mut self.file.state.collections {
            if carried.unsettled.len() > UNSETTLED_MAX && self.copied_again.insert(namespace.clone()) {
                eprintln!("warning: {namespace} is copied again, since the target refuses many of its changes.");
                *carried = Carried::default();
            }
        }
        if self.copied_again.len() > count_before { self.align().map(drop) } else { Ok(()) }
    }

    fn align(&mut self) -> Result<Vec<String>> {
        let definitions = self.file.selection().list(&mut self.source, self.target.is_waybill()?)?;
        let zones = self.file.selection().zone_ranges(&mut self.source)?;
        let waiting = schema::align(self.file, &definitions, &zones, &mut self.target, self.args.drop)?;
        self.outlines = schema::outlines(&definitions, &zones)?;
        self.definitions = definitions.into_iter().map(|it| (it.namespace(), it)).collect();
        let collections = &self.file.state.collections;
        if let Some((_, cursor)) =
            self.scan.take_if(|(name, _)| collections.get(name).is_none_or(|it| it.copied_to.is_none()))
        {
            cursor.close(&mut self.source);
        }
        self.aligned_at = Instant::now();
        Ok(waiting)
    }

    /// Nothing may be left for later.
    fn align_wholly(&mut self) -> Result<()> {
        self.check_unsettled(0)?;
        let waiting = self.align()?;
        ensure!(waiting.is_empty(), "cannot build {}", waiting.join("; "));
        Ok(())
    }

    fn uncopied(&self) -> Option<&String> {
        self.file.state.collections.iter().find(|(_, carried)| !carried.is_copied).map(|(namespace, _)| namespace)
    }

    /// Adds the copy's next `_id`s.
    fn scan_on(&mut self, ids: &mut Ids) -> Result<()> {
        let page = (IDS_AT_ONCE * 2 * usize::from(self.args.threads)) as i32;
        let (namespace, mut cursor) = match (self.scan.take(), self.uncopied().cloned()) {
            (Some(scan), _) => scan,
            (None, Some(namespace)) => self.open_scan(&namespace, page).map(|cursor| (namespace, cursor))?,
            (None, None) => return Ok(()),
        };
        let carried = self.file.state.collections.entry(namespace.clone()).or_default();
        let Some(found) = cursor.next(&mut self.source, &rawdoc! {"batchSize": page})? else {
            carried.is_copied = true;
            return Ok(());
        };
        carried.copied += found.len() as u64;
        found.last().into_iter().for_each(|id| carried.copied_to = Some(Exact((*id).to_owned())));
        ids.entry(namespace.clone()).or_default().extend(found.into_iter().map(ToOwned::to_owned));
        self.scan = Some((namespace, cursor));
        Ok(())
    }

    fn open_scan(&mut self, namespace: &str, page: i32) -> Result<Cursor> {
        let (definition, last) = (&self.definitions[namespace], &self.file.state.collections[namespace].copied_to);
        // A plain `$gt` would stop at the end of that `_id`'s type.
        let filter = last.as_ref().and_then(|id| field(&id.0, "_id")).map_or(rawdoc! {}, |last| {
            rawdoc! {"$expr": {"$gt": ["$_id", RawDocumentBuf::from_iter([(cstr!("$literal"), last)])]}}
        });
        let command = rawdoc! {
            "find": definition.name.as_str(),
            "filter": filter,
            "sort": {"_id": 1},
            "projection": {"_id": 1},
            "batchSize": page,
            "readConcern": read_concern(self.read_time()?),
        };
        self.source.open(&definition.database, &command)
    }

    /// It covers every event so far. An idle stream's token may be ahead of any time that the source has signed.
    fn read_time(&self) -> Result<Timestamp> {
        Ok(self.stream.time()?.min(self.source.cluster_time()?))
    }

    fn mirror(&mut self, mut ids: Ids) -> Result<()> {
        for ids in ids.values_mut() {
            let mut seen = BTreeSet::new();
            ids.retain(|id| seen.insert(id.as_bytes().to_vec()));
        }
        let (after, signed_time) = (self.read_time()?, self.source.signed_time());
        let parts = ids.iter().flat_map(|(name, ids)| ids.chunks(IDS_AT_ONCE).map(move |ids| (name, ids.to_vec())));
        let job = |(name, ids)| Job {
            collection: self.definitions[name].clone(),
            ids,
            after,
            signed_time: signed_time.clone(),
        };
        for (namespace, unsettled) in self.target.while_others_write(|| self.mirrors.run(parts.map(job)))? {
            let carried = self.file.state.collections.entry(namespace).or_default();
            carried.unsettled.extend(unsettled.into_iter().map(|(id, why)| (Exact(id), why)));
        }
        Ok(())
    }

    fn check_unsettled(&self, limit: usize) -> Result<()> {
        match self.file.state.collections.iter().find(|(_, it)| it.unsettled.len() > limit) {
            Some((namespace, Carried { unsettled, .. })) => {
                let (count, (Exact(id), why)) = (unsettled.len(), &unsettled[0]);
                bail!(
                    "the target refuses {count} documents of {namespace}, such as {}: {why}",
                    bson::Document::try_from(id)?
                )
            }
            None => Ok(()),
        }
    }

    fn report(&self, lag: Lag) {
        let copied: u64 = self.file.state.collections.values().map(|it| it.copied).sum();
        let copying = |name| format!("Copying {name}: {copied} of about {} documents", self.documents);
        let refused = self.check_unsettled(0).err().map_or(String::new(), |it| format!(" For now {it}"));
        self.reporter.set(Progress { stage: self.uncopied().map_or("Following".into(), copying), lag, refused });
    }
}

/// Makes void whatever an earlier run has on its way to MongoDB, and lets the next do the same.
fn replace_sessions(target: &mut Client, file: &mut StateFile, threads: u16) -> Result<()> {
    if !file.state.sessions.is_empty() {
        target.end_transactions(&Vec::from_iter(file.state.sessions.iter().map(|it| it.0.clone())))?;
    }
    file.state.sessions = (0..threads).map(|_| Exact(rawdoc! {"id": Binary::from_uuid(Uuid::new())})).collect();
    file.save()
}
