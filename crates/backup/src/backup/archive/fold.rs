//! Making an ordinary backup of one time, from a base and the changes since.
//!
//! Invariant: the same base and time give the same bytes. An interrupted restore knows what it has loaded by their sums.
//!
//! Chunks are read in any order, and each partition is sorted, since one document's events may be in several feeds' chunks.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, Timestamp, cstr};
use waybill_catalog::Sharding;
use waybill_document::{Version, field, show};

use super::buckets::{hash_of_id, hashes_in};
use super::catalog::{self, collections_at, users_and_roles_at};
use super::chunks::Chunk;
use super::events::{collection_of, time_of};
use super::layout::{Archive, Segment};
use super::moment::{Moment, RestorePoint};
use super::outcomes::write_outcomes;
use super::partitions::{Label, PARTITION_BYTES_MAX, Partition, Partitions};
use crate::backup::checksums::Sums;
use crate::backup::file_writer::{DATA, FileWriter};
use crate::backup::folder::Folder;
use crate::backup::lost_group::Inventory;
use crate::backup::manifest::{DataFile, Manifest, chooses};
use crate::backup::misfits::id_of;
use crate::backup::outcomes::OUTCOMES;
use crate::backup::shard_keys::{begins, key_of_document, key_of_event};
use crate::backup::share::Share;
use crate::backup::snapshot::{Listed, check_open};
use crate::definition::{Definition, STAGING};
use crate::feed::place_of;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::threads::{Failure, share};

/// The kinds of record. The number of each is its collection's id.
const DOCUMENT: u8 = 0;
const EVENT: u8 = 1;

/// The collections to restore, by their ids.
type Wanted<'a> = BTreeMap<u64, &'a Definition>;

/// The documents of one collection that have one `_id`. They differ in their shard keys.
#[derive(Default)]
struct Twins(Vec<Version>);

#[derive(Debug, thiserror::Error)]
#[error("cannot read the base {0}")]
struct UnreadableBase(u64);

/// `choices` are as for `--collection`. With none, it has every collection. It has only this share of their documents.
pub(in crate::backup) fn fold(
    archive: &Archive,
    moment: Moment,
    choices: &[String],
    own: Share,
    out: &Folder,
    jobs: u16,
    problems: &Problems,
) -> Result<(Sums, Inventory)> {
    let point = moment.locate(archive, jobs)?;
    let listed = collections_at(archive, &point)?;
    let inventory = listed.iter().map(|it| (it.definition.namespace(), it.identity.clone())).collect();
    let chosen = choose(listed, choices)?;
    let users_and_roles = users_and_roles_at(archive, &point)?;
    let wanted: Wanted = chosen.iter().filter_map(|it| Some((catalog::id_of(it)?, &it.definition))).collect();
    let partitions =
        with_a_sound_base(archive, &point, |it| read_archive(archive, it, point.time, &wanted, own, jobs))?;

    let (places, progress) = (Vec::from_iter(0..partitions.len()), Progress::new(0, None));
    let fold_one = |_: &mut (), &place: &usize, _: &Failure| {
        fold_partition(&partitions[place], place, &wanted, out, &progress, problems)
    };
    let folded = progress.show_during("Applying changes", || share(&places, jobs, |_| Ok(()), fold_one))?;
    let (mut sums, mut files) = (Sums(BTreeMap::new()), BTreeMap::<_, Vec<_>>::new());
    for (id, (file, sum)) in folded.into_iter().flatten() {
        sums.0.insert(file.path.clone(), sum);
        files.entry(Some(id)).or_default().push(file);
    }
    let mut collections = Vec::from_iter(chosen.iter().map(Listed::to_collection));
    for (collection, listed) in collections.iter_mut().zip(&chosen) {
        collection.files = files.remove(&catalog::id_of(listed)).unwrap_or_default();
    }

    let mut file = FileWriter::create(out, OUTCOMES.to_owned())?;
    write_outcomes(archive, &point, &mut file)?;
    let (outcomes, sum) = file.finish()?;
    sums.0.insert(OUTCOMES.to_owned(), sum);

    let balancer = point.last_early.balancer.clone();
    let manifest = Manifest::new(point.time, point.date, collections, users_and_roles, outcomes, balancer);
    manifest.write(out, &mut sums)?;
    Ok((sums, inventory))
}

/// Leaves out what a `$out` or a restore had half written.
fn choose(mut collections: Vec<Listed>, choices: &[String]) -> Result<Vec<Listed>> {
    collections.retain(|Listed { definition, is_temporary, .. }| {
        let is_chosen = choices.iter().any(|choice| chooses(choice, &definition.database, &definition.name));
        !is_temporary && definition.database != STAGING && (is_chosen || choices.is_empty())
    });
    // What a closed collection still held can be had by its own name.
    let is_rescued = |it: &Definition| !it.is_placeholder() && choices.contains(&it.namespace());
    check_open(collections.iter().filter(|it| !is_rescued(&it.definition)))
        .context("give a time that --list-times offers, or choose other collections with --collection")?;
    Ok(collections)
}

/// Gives `read` the segments from that of a base on, and those from each earlier one in turn while that base is unreadable.
fn with_a_sound_base<T>(archive: &Archive, point: &RestorePoint, read: impl Fn(&[Segment]) -> Result<T>) -> Result<T> {
    let mut segments = point.segments.clone();
    loop {
        let error = match read(&segments) {
            Err(error) if error.is::<UnreadableBase>() => error,
            outcome => return outcome,
        };
        let Ok(Some(earlier)) = since_earlier_base(archive, &segments[0]) else { return Err(error) };
        eprintln!("warning: {error:#}. Trying the base before it");
        segments.splice(..0, earlier);
    }
}

/// The segments before this one, from that of the last base among them. Nothing if a gap is nearer.
fn since_earlier_base(archive: &Archive, later: &Segment) -> Result<Option<Vec<Segment>>> {
    let base = archive.base_numbers()?.into_iter().rfind(|it| (later.unbroken_from..later.number).contains(it));
    base.map(|base| (base..later.number).map(|number| archive.segment(number)).collect()).transpose()
}

fn read_archive(
    archive: &Archive,
    segments: &[Segment],
    time: Timestamp,
    wanted: &Wanted,
    own: Share,
    jobs: u16,
) -> Result<Vec<Partition>> {
    let base = segments[0].number;
    let mut documents = archive.base(base).context(UnreadableBase(base))?;
    documents.retain(|(id, chunk)| wanted.contains_key(id) && own.has_any_of(hashes_in(chunk)));
    let events = segments[1..].iter().flat_map(|segment| &segment.events);
    let events = Vec::from_iter(events.filter(|chunk| own.has_any_of(hashes_in(chunk))));
    let bytes = documents.iter().map(|(_, chunk)| chunk).chain(events.iter().copied()).map(|chunk| chunk.bytes).sum();
    let (partitions, progress) = (Partitions::new(bytes, PARTITION_BYTES_MAX)?, Progress::new(bytes, None));
    let add = |key: &RawDocument, label, record: &RawDocument| {
        let hash = hash_of_id(key)?;
        if own.has_any_of(hash..=hash) { partitions.add(hash, label, record) } else { Ok(()) }
    };
    let add_documents = |_: &mut (), (id, chunk): &(u64, Chunk), _: &Failure| {
        chunk.fetch(archive).context(UnreadableBase(base))?.each(|document| {
            progress.add_all(&[document]);
            add(document, Label { kind: DOCUMENT, number: *id }, document)
        })
    };
    let add_events = |_: &mut (), &(place, chunk): &(u32, &Chunk), _: &Failure| {
        let mut rank = u64::from(place) << u32::BITS;
        chunk.fetch(archive)?.each(|event| {
            progress.add_all(&[event]);
            rank += 1;
            match (collection_of(event), event.get_document("documentKey")) {
                (Some(id), Ok(key)) if wanted.contains_key(&id) && time_of(event)? <= time => {
                    add(key, Label { kind: EVENT, number: id }, &with_order(event, rank))
                }
                _ => Ok(()),
            }
        })
    };
    progress.show_during("Reading the archive", || {
        share(&documents, jobs, |_| Ok(()), add_documents)?;
        share(&Vec::from_iter((0..).zip(events.iter().copied())), jobs, |_| Ok(()), add_events)
    })?;
    partitions.finish()
}

/// An event that came from a change stream has no `order`. Its `rank` among the chunks' records serves, since a stream is in order.
fn with_order(event: &RawDocument, rank: u64) -> Cow<'_, RawDocument> {
    if field(event, "order").is_some() {
        return Cow::Borrowed(event);
    }
    let mut event = event.to_owned();
    event.append(cstr!("order"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &rank.to_be_bytes() });
    Cow::Owned(event)
}

/// A base's documents come before all events.
fn place_of_record(label: Label, record: &RawDocument) -> Result<(u64, &[u8])> {
    if label.kind == DOCUMENT { Ok((0, &[])) } else { place_of(record) }
}

/// Gives each file that it writes, with its collection's id and its sum.
fn fold_partition(
    partition: &Partition,
    place: usize,
    wanted: &Wanted,
    out: &Folder,
    progress: &Progress,
    problems: &Problems,
) -> Result<Vec<(u64, (DataFile, String))>> {
    let mut files = Vec::new();
    partition.each_piece(&mut |piece| {
        let mut collections = BTreeMap::<u64, BTreeMap<Vec<u8>, Twins>>::new();
        piece.each_sorted(&place_of_record, &mut |Label { kind, number }, record| {
            let key = if kind == DOCUMENT { record } else { record.get_document("documentKey")? };
            let twins = collections.entry(number).or_default().entry(id_of(key)?).or_default();
            if kind == DOCUMENT {
                twins.add(record);
                return Ok(());
            }
            twins
                .apply(record, key, wanted[&number].shard_key.as_ref())
                .with_context(|| format!("a change to {} does not fit", show(key.into())))
        })?;
        for (id, documents) in collections {
            let mut file = FileWriter::create(out, format!("{DATA}/{place}-{}.bson.zst", files.len()))?;
            for twins in documents.values().map(Twins::sorted) {
                file.extend(&twins)?;
                progress.add_all(&twins);
            }
            for doubtful in documents.values().flat_map(|twins| &twins.0).filter(|it| it.is_in_doubt) {
                let shown = show(field(&doubtful.document, "_id").context("a document has no _id")?);
                problems.report(
                    format_args!("{}, _id {shown}", wanted[&id].namespace()),
                    "a name repeats in it, and an earlier release did not record which of those fields was changed. It is \
                     restored without that change",
                );
            }
            files.push((id, file.finish()?));
        }
        Ok(())
    })?;
    Ok(files)
}

impl Twins {
    fn add(&mut self, document: &RawDocument) {
        self.0.reserve_exact(1);
        self.0.push(Version::of(document));
    }

    fn apply(&mut self, event: &RawDocument, key: &RawDocument, shard_key: Option<&Sharding>) -> Result<()> {
        // A change from before the collection was sharded lacks the shard key, but there were no twins then.
        let is_meant = |it: &Version| {
            self.0.len() == 1
                || shard_key
                    .map(Sharding::shown)
                    .as_ref()
                    .is_some_and(|paths| begins(&key_of_event(key, paths), &key_of_document(&it.document, paths)))
        };
        match (event.get_str("operationType")?, self.0.iter().position(is_meant)) {
            ("insert", _) => self.add(event.get_document("fullDocument")?),
            ("replace", Some(place)) => self.0[place] = Version::of(event.get_document("fullDocument")?),
            ("update", Some(place)) => self.0[place].update(event.get_document("updateDescription")?)?,
            ("delete", Some(place)) => _ = self.0.swap_remove(place),
            (kind, _) => bail!("there is no such document to {kind}"),
        }
        Ok(())
    }

    /// Threads read a base's chunks in any order.
    fn sorted(&self) -> Vec<&RawDocument> {
        let mut documents = Vec::from_iter(self.0.iter().map(|it| &*it.document));
        documents.sort_by_key(|it| it.as_bytes());
        documents
    }
}
