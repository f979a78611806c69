//! Copying the whole source, at one time, into *parts* in the standby's staging database.
//!
//! Invariant: whatever copy the standby held before stays as it is, to be read or promoted, until the checkpoint names the new one.
//! That happens only when the new one is whole.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bson::oid::ObjectId;
use bson::spec::BinarySubtype;
use bson::{Binary, RawBson, RawDocumentBuf, Timestamp, cstr, rawdoc};
use data_encoding::HEXLOWER;
use waybill_client::Deployment;
use waybill_document::Code;

use super::follow::SourceLeft;
use super::install::drop_parts;
use super::outcomes::store_listed;
use super::reader::{NOT_FINALISED, pick_dated_time};
use super::records::{
    Bookmarks, CHECKPOINT, COPY, Checkpoint, CopiedView, CopyUnderWay, Damage, Followed, Position, Source, of_copy,
    record,
};
use super::target::{Changes, Standby, Status, count_damage, list_records};
use super::users::apply_users;
use crate::backup::archive::{CATALOG, Outline, id_of};
use crate::backup::loading::insert;
use crate::backup::outcomes::list;
use crate::backup::restore::Part;
use crate::backup::snapshot::{Listed, Listing, at, check_open, holding};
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
            let possible = rawdoc! {"listOutcomes": 1, "readConcern": at(time)};
            list(client, &possible, sequel, |page| store_listed(self.standby, &name, page, awaits_copy))?;
            let ended_feeds = FeedList::fetch(client, time, Some((&history, time)))?.context(NOT_FINALISED)?.ended;
            let listing = Listing::read(Listing::fetch(client, time, true)?)?;
            check_open(&listing.collections).context("the source cannot be copied until its restore has finished")?;
            self.create_parts(&name, &listing)?;
            let position = Position { history, time, date, bookmarks, ended_feeds };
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
            let (real, name) = (collection.definition(), self.source.part_name(copy, id));
            let staged = Definition { database: STAGING.into(), name, ..real.clone() };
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
        let now = Damage { source: count_damage(client)?, standby: count_damage(&mut self.standby.client)? };
        ensure!(now == damage, "a group was lost, or vouched for, during the copy");
        let status = Status::fetch(client)?;
        ensure!(!status.is_standby() && !status.was_emptied_by(position.time), SourceLeft);
        apply_users(self.standby, self.source, &listing.users_and_roles)?;
        let checkpoint = Checkpoint {
            step: self.earlier.map_or(0, |earlier| earlier.step + 1),
            copy: copy.to_owned(),
            reached: position.date,
            position,
            damage,
            is_installing: true,
            is_first_copy: self.earlier.is_none(),
            defined: None,
            defining: None,
            dropped: Vec::new(),
            promoted: false,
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
        self.listed.read_on(client, self.group, time, resume, |reply| {
            let page = documents(reply, "documents")?;
            let mut unsent = page.iter().map(|&document| document.to_owned()).peekable();
            while let Some(batch) = Batch::take_from(&mut unsent) {
                insert(&mut standby.client, &self.part, &batch)?;
                (bytes, unnoted) = (bytes + batch.bytes().cast_signed(), unnoted + batch.bytes() as usize);
            }
            let resume = reply.get("resume")?.map(RawBson::from);
            if resume.is_none() || unnoted >= UNNOTED_BYTES_MAX {
                let mut note = rawdoc! {"_id": self.note_id.as_str(), "bytes": bytes};
                resume.into_iter().for_each(|resume| note.append(cstr!("resume"), resume));
                standby.keep(&[note])?;
                unnoted = 0;
            }
            progress.add_all(&page);
            failure.check()
        })
    }
}

/// From these, the groups' outcome logs give whatever commits from now on.
fn bookmark_ledgers(client: &mut Client) -> Result<Bookmarks> {
    let mut bookmarks = Bookmarks::new();
    for group in Outline::fetch(client, None)?.context(NOT_FINALISED)?.groups.into_iter().chain([CATALOG.to_owned()]) {
        let reply = client.run(ADMIN, &rawdoc! {"followOutcomes": group.as_str(), "fromNow": true})?;
        bookmarks.extend(reply.get_binary("resume").map(|resume| (group, HEXLOWER.encode(resume.bytes))));
    }
    Ok(bookmarks)
}
