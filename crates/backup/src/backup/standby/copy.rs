//! Copying the whole source, at one time, into *parts* in the standby's staging database.
//!
//! Invariant: whatever copy the standby held before stays as it is, to be read or promoted, until the checkpoint names the new one.
//! That happens only when each part has been found to have the count, the digest and the definition of what was read.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bson::oid::ObjectId;
use bson::spec::BinarySubtype;
use bson::{Binary, RawBson, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use data_encoding::HEXLOWER;
use waybill_client::Deployment;
use waybill_document::{Code, Digest};

use super::follow::SourceLeft;
use super::indexes::{finish_build, has_index};
use super::install::drop_parts;
use super::outcomes::{Blocks, store_listed};
use super::reader::{NOT_FINALISED, pick_dated_time};
use super::records::{
    Bookmarks, CHECKPOINT, COPY, Checkpoint, CopiedView, CopyUnderWay, Damage, Followed, Position, Source, of_copy,
    record,
};
use super::target::{Changes, Standby, Status, count_damage, list_records};
use super::users::{apply_users, recognise_users};
use crate::backup::archive::{CATALOG, Outline, id_of};
use crate::backup::loading::AS_STORED;
use crate::backup::outcomes::{list, list_fences, list_only};
use crate::backup::restore::{Holdings, Part, check_digest, digest_part};
use crate::backup::snapshot::{Listed, Listing, at, check_open, holding, wall_clock};
use crate::client::{ADMIN, Batch, Client, HISTORY_LOST, code_of, documents, history_of_token};
use crate::definition::{Definition, STAGING, count_in};
use crate::feed::FeedList;
use crate::key_zones::{ZoneRanges, check_zones_have_groups};
use crate::progress::Progress;
use crate::threads::{Failure, share};

/// At most about this much of each group's part of a collection is copied again after a crash.
const UNNOTED_BYTES_MAX: usize = 16 << 20;

pub(super) struct Copier<'a> {
    pub(super) from: &'a Deployment,
    pub(super) standby: &'a mut Standby,
    pub(super) source: &'a Source,
    /// Of the copy that the standby holds, if any.
    pub(super) earlier: Option<&'a Checkpoint>,
    pub(super) jobs: u16,
    pub(super) mib_per_s: Option<f64>,
}

/// One group's documents of one collection.
struct Share<'a> {
    listed: &'a Listed,
    group: &'a str,
    part: String,
    note_id: String,
}

impl Copier<'_> {
    /// Goes on with the `unfinished` one if it can. Gives the new checkpoint, whose copy has yet to be installed.
    pub(super) fn run(mut self, unfinished: Option<CopyUnderWay>, damage: Damage) -> Result<Checkpoint> {
        let client = &mut Client::new(self.from, 0)?;
        if let Some(CopyUnderWay { name, position: Some(position), .. }) = unfinished.filter(|it| it.damage == damage) {
            eprintln!("Carrying on with the copy that was begun");
            let too_old = [Code::SnapshotTooOld.0, Code::SnapshotUnavailable.0, HISTORY_LOST].map(Some);
            let resumed = holding(self.from, position.time, || {
                client.run(ADMIN, &rawdoc! {"holdSnapshot": 1, "readConcern": at(position.time)})?;
                FeedList::fetch(client, position.time, Some((&position.history, position.time)))?;
                let listing = Listing::read(Listing::fetch(client, position.time, true)?)?;
                self.finish(client, &name, damage, position.clone(), &listing)
            });
            match resumed {
                Err(error) if too_old.contains(&code_of(&error)) => eprintln!("It must start afresh: {error:#}"),
                outcome => return outcome,
            }
        }
        self.begin(client, damage)
    }

    fn begin(&mut self, client: &mut Client, damage: Damage) -> Result<Checkpoint> {
        let (name, awaits_copy) = (ObjectId::new().to_hex(), self.earlier.is_some());
        let mut under_way = CopyUnderWay { name: name.clone(), damage, position: None };
        self.standby.keep(&[record(COPY, &under_way)?])?;
        drop_parts(&mut self.standby.client, self.source)?;
        let held = client.run(ADMIN, &rawdoc! {"holdChanges": self.source.consumer()})?;
        let (history, bookmarks) = (history_of_token(held.get_document("resumeToken")?)?, bookmark_ledgers(client)?);
        let certain = rawdoc! {"listOutcomes": 1};
        let sequel = list(client, &certain, None, |page| store_listed(self.standby, &name, page, awaits_copy))?;
        let (time, date) = pick_dated_time(client)?;
        holding(self.from, time, || {
            // Whatever commits by that time is prepared now, or is in the listing that follows.
            let prepared = list_prepared(client, time)?;
            self.standby.keep(&[prepared.to_prepared_record(&name)])?;
            let mut store = |page: &[&RawDocument]| store_listed(self.standby, &name, page, awaits_copy);
            if !list_only(client, ("unprepared", Some(time)), sequel.clone(), &mut store)? {
                list(client, &rawdoc! {"listOutcomes": 1, "readConcern": at(time)}, sequel, &mut store)?;
            }
            let has_fences = list_fences(client, store)?;
            let ended_feeds = FeedList::fetch(client, time, Some((&history, time)))?.context(NOT_FINALISED)?.ended;
            let listing = Listing::read(Listing::fetch(client, time, true)?)?;
            check_open(&listing.collections).context("the source cannot be copied until its restore has finished")?;
            self.create_parts(&name, &listing)?;
            let position = Position { history, time, date, bookmarks, ended_feeds, has_fences };
            under_way.position = Some(position.clone());
            self.standby.keep(&[record(COPY, &under_way)?])?;
            self.finish(client, &name, damage, position, &listing)
        })
    }

    fn create_parts(&mut self, copy: &str, listing: &Listing) -> Result<()> {
        let (client, mut records) = (&mut self.standby.client, Vec::new());
        for (place, listed) in listing.collections.iter().enumerate() {
            let (collection, ns) = (&listed.to_collection(), listed.definition.namespace());
            let Some(id) = id_of(listed).map(u64::cast_signed) else {
                let bytes = listed.definition.options.as_bytes().to_vec();
                let view = CopiedView { ns, options: Binary { subtype: BinarySubtype::Generic, bytes } };
                records.push(record(&format!("{}{place}", of_copy(copy, "view")), &view)?);
                continue;
            };
            if !listed.zone_ranges.is_empty() {
                check_zones_have_groups(client, &ns, &listed.zone_ranges)
                    .context("the standby cannot take a collection")?;
            }
            let (real, staged) = (collection.definition(), self.source.part_for(copy, id, listed));
            let zone_ranges = ZoneRanges::from([(ns.clone(), listed.zone_ranges.clone())]);
            Part { real, staged, collection }.create(client, &zone_ranges)?;
            let followed = Followed { id, ns, is_temporary: listed.is_temporary };
            records.push(record(&followed.record_id(copy), &followed)?);
        }
        self.standby.keep(&records)
    }

    fn finish(
        &mut self,
        client: &mut Client,
        copy: &str,
        damage: Damage,
        position: Position,
        listing: &Listing,
    ) -> Result<Checkpoint> {
        self.load(client, copy, position.time, listing)?;
        if let Some(fault) = self.find_fault(copy, listing)? {
            self.standby.keep(&[record(COPY, &CopyUnderWay { name: copy.to_owned(), damage, position: None })?])?;
            return Err(fault.context("the copy is not as its source, and must start afresh"));
        }
        let now = Damage { source: count_damage(client)?, standby: count_damage(&mut self.standby.client)? };
        ensure!(now == damage, "a group was lost, or vouched for, during the copy");
        let status = Status::fetch(client)?;
        ensure!(!status.is_standby() && !status.was_emptied_by(position.time), SourceLeft);
        recognise_users(self.standby, self.source, client)?;
        apply_users(self.standby, self.source, &listing.users_and_roles)?;
        let age_ms = wall_clock(client)?.timestamp_millis() - position.date.timestamp_millis();
        let checkpoint = Checkpoint {
            step: self.earlier.map_or(0, |earlier| earlier.step + 1),
            copy: copy.to_owned(),
            reached: wall_clock(&mut self.standby.client)?.saturating_add_millis(-age_ms.max(0)),
            position,
            damage,
            is_installing: true,
            is_first_copy: self.earlier.is_none(),
            defined: None,
            defining: None,
            dropped: Vec::new(),
            building: Vec::new(),
            promoted: false,
            sealed_at: None,
            is_drained: false,
        };
        self.standby.commit(&[record(CHECKPOINT, &checkpoint)?], &[], Changes::default())?;
        Ok(checkpoint)
    }

    fn load(&mut self, client: &mut Client, copy: &str, time: Timestamp, listing: &Listing) -> Result<()> {
        let (prefix, mut notes, mut shares) = (of_copy(copy, "loaded"), BTreeMap::new(), Vec::new());
        for note in list_records(&mut self.standby.client, &prefix)? {
            notes.insert(note.get_str("_id")?.to_owned(), note);
        }
        let mut bytes_expected = 0;
        for (listed, id) in listing.collections.iter().filter_map(|it| Some((it, id_of(it)?.cast_signed()))) {
            let stats =
                client.run(&listed.definition.database, &rawdoc! {"collStats": listed.definition.name.as_str()});
            bytes_expected += stats.and_then(|stats| count_in(&stats, "size")).unwrap_or(0);
            for group in &listed.groups {
                let (part, note_id) = (self.source.part_name(copy, id), format!("{prefix}{id}.{group}"));
                shares.push(Share { listed, group, part, note_id });
            }
        }
        bytes_expected =
            bytes_expected.saturating_sub(notes.values().filter_map(|it| count_in(it, "bytes").ok()).sum());
        let (from, to, serial) = (self.from, &self.standby.deployment, self.standby.serial);
        let progress = Progress::new(bytes_expected, self.mib_per_s);
        let connect = |number| Ok((Client::new(from, number)?, Standby::join(to, number, serial)?));
        let load = |(client, standby): &mut (Client, Standby), share: &Share, failure: &Failure| {
            share.load(client, standby, time, notes.get(&share.note_id), &progress, failure)
        };
        progress.show_during("Copying", || share(&shares, self.jobs, connect, load)).map(drop)
    }

    /// The first way in which a part differs from what was read for it.
    fn find_fault(&mut self, copy: &str, listing: &Listing) -> Result<Option<anyhow::Error>> {
        let (client, prefix, mut read) = (&mut self.standby.client, of_copy(copy, "loaded"), BTreeMap::new());
        for note in list_records(client, &prefix)? {
            let (id, _) = note.get_str("_id")?[prefix.len()..].split_once('.').context("a malformed record")?;
            let (digest, bytes): &mut (Digest, u64) = read.entry(id.parse::<i64>()?).or_default();
            digest.merge(digest_in(&note));
            *bytes += count_in(&note, "bytes")?;
        }
        let with_ids = listing.collections.iter().filter_map(|it| Some((it, id_of(it)?.cast_signed())));
        let parts = Vec::from_iter(with_ids.map(|(listed, id)| {
            (listed, self.source.part_for(copy, id, listed), read.get(&id).copied().unwrap_or_default())
        }));
        let mut holdings = Holdings::list(client, [STAGING])?;
        for (_, part, _) in &parts {
            for index in part.secondary_indexes() {
                if holdings.get(part).is_some_and(|held| !has_index(held, index)) {
                    finish_build(client, &part.namespace(), index)?;
                    holdings = Holdings::list(client, [STAGING])?;
                }
            }
        }
        let (to, jobs) = (&self.standby.deployment, self.jobs);
        let check = |client: &mut Client, (listed, part, (wanted, bytes)): &(&Listed, Definition, _), _: &Failure| {
            let verdict = match holdings.check(part) {
                Ok(held) => check_digest(digest_part(to, client, held, *bytes, jobs)?, *wanted),
                Err(fault) => Err(fault),
            };
            Ok(verdict.context(listed.definition.namespace()).err())
        };
        Ok(share(&parts, jobs, |number| Client::new(to, number), check)?.into_iter().flatten().next())
    }
}

impl Source {
    fn part_for(&self, copy: &str, id: i64, listed: &Listed) -> Definition {
        Definition { database: STAGING.into(), name: self.part_name(copy, id), ..listed.to_collection().definition() }
    }
}

impl Share<'_> {
    /// A note has no `resume` once all has been loaded.
    fn load(
        &self,
        client: &mut Client,
        standby: &mut Standby,
        time: Timestamp,
        note: Option<&RawDocumentBuf>,
        progress: &Progress,
        failure: &Failure,
    ) -> Result<()> {
        let resume = match note.map(|note| note.get("resume")).transpose()? {
            Some(None) => return Ok(()),
            resume => resume.flatten(),
        };
        let (mut bytes, mut unnoted) = (note.map_or(Ok(0), |note| note.get_i64("bytes"))?, 0);
        let mut digest = note.map(|note| digest_in(note)).unwrap_or_default();
        self.listed.read_on(client, self.group, time, resume, |reply| {
            let page = documents(reply, "documents")?;
            page.iter().for_each(|document| digest.add(document));
            let mut unsent = page.iter().map(|&document| document.to_owned()).peekable();
            while let Some(batch) = Batch::take_from(&mut unsent) {
                self.insert(standby, &batch)?;
                (bytes, unnoted) = (bytes + batch.bytes().cast_signed(), unnoted + batch.bytes() as usize);
            }
            let resume = reply.get("resume")?.map(RawBson::from);
            if resume.is_none() || unnoted >= UNNOTED_BYTES_MAX {
                let mut note = rawdoc! {"_id": self.note_id.as_str(), "bytes": bytes, "documents": digest.documents.cast_signed(), "sum": digest.to_string()};
                resume.into_iter().for_each(|resume| note.append(cstr!("resume"), resume));
                standby.keep(&[note])?;
                unnoted = 0;
            }
            progress.add_all(&page);
            failure.check()
        })
    }

    /// A document that is sent twice is taken once.
    fn insert(&self, standby: &mut Standby, batch: &Batch) -> Result<()> {
        for (place, refusal) in standby.client.insert((STAGING, &self.part), batch, AS_STORED)? {
            if refusal.is_of_a_taken_id() {
                continue;
            }
            ensure!(refusal.code == Code::DuplicateKey.0, refusal);
            // After a vouching, a source may have two documents with one unique key. As a change, this one is held to no rule.
            let header = rawdoc! {"ns": format!("{STAGING}.{}", self.part), "op": "insert", "key": {}};
            let documents = &[header, batch.documents.get(place).context("a malformed reply")?.clone()];
            match standby.commit(&[], &[], Changes { documents, lengths: &[2] }) {
                // It has this very document already.
                Err(error) if code_of(&error) == Some(Code::StandbyDiverged.0) => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }
}

/// Of the documents that a note covers. Those of 0.5.0 have none, so a copy that it began is not believed.
fn digest_in(note: &RawDocument) -> Digest {
    let parse = || Digest::parse(count_in(note, "documents").ok()?, note.get_str("sum").ok()?);
    parse().unwrap_or_default()
}

/// What the groups have prepared. All that they prepare afterwards commits later than `time`.
fn list_prepared(client: &mut Client, time: Timestamp) -> Result<Blocks> {
    let mut prepared = Blocks::default();
    for group in ledger_names(client)? {
        prepared
            .add_prepared(&client.run(ADMIN, &rawdoc! {"followOutcomes": group.as_str(), "readConcern": at(time)})?)?;
    }
    Ok(prepared)
}

fn ledger_names(client: &mut Client) -> Result<impl Iterator<Item = String> + use<>> {
    Ok(Outline::fetch(client, None)?.context(NOT_FINALISED)?.groups.into_iter().chain([CATALOG.to_owned()]))
}

/// From these, the groups' outcome logs give whatever commits from now on.
fn bookmark_ledgers(client: &mut Client) -> Result<Bookmarks> {
    let mut bookmarks = Bookmarks::new();
    for group in ledger_names(client)? {
        let reply = client.run(ADMIN, &rawdoc! {"followOutcomes": group.as_str(), "fromNow": true})?;
        bookmarks.extend(reply.get_binary("resume").map(|resume| (group, HEXLOWER.encode(resume.bytes))));
    }
    Ok(bookmarks)
}
