//! What became of transactions, so that a restored cluster can still say. Only routers know what these documents mean.

use anyhow::Result;
use bson::spec::BinarySubtype;
use bson::{
    Binary, Bson, Document, RawArrayBuf, RawBson, RawBsonRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc,
};
use waybill_document::Code;

use super::checksums::Sums;
use super::file_writer::FileWriter;
use super::folder::Folder;
use super::manifest::{DataFile, Manifest};
use super::snapshot::{at, cluster_id};
use super::standby::list_journaled;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client, UNKNOWN_FIELD, code_of, documents};
use crate::definition::without;
use crate::hex;

pub(super) const OUTCOMES: &str = "outcomes.bson.zst";
/// The numbers of a block that were retryable writes'.
const WRITTEN: &str = "written";
/// Its numbers have not committed, and never may.
pub(super) const FENCED: &str = "fenced";
const ERASED_BY: &str = "erasedBy";
/// The `_id` of the marker which says that a backup's outcomes are incomplete.
const INCOMPLETE: &str = "unknown";

/// One backup's. Its client must have the staging database's permit, so that a later restore makes its commands void.
#[derive(Clone, Copy)]
pub(super) struct Outcomes<'a> {
    pub(super) folder: &'a Folder,
    pub(super) sums: &'a Sums,
    pub(super) manifest: &'a Manifest,
}

#[derive(Clone, Copy, PartialEq)]
enum Sent {
    All,
    AllInDoubt,
    /// A cluster's own account allows for its losses in every other way.
    Certain,
    /// Those that are certain, but only so that they are not marked.
    Spared,
    /// All but the marks of erasure. Those that are certain are only spared.
    Unmarked,
    OnlyMarks,
}

impl Outcomes<'_> {
    /// If `is_partial`, only some collections are restored. Another cluster's commits may then have none of their writes here, so
    /// they are restored as possible, and not as certain. The backup's marks wait for `mark_erased`, since a copy erases nothing.
    pub(super) fn restore(self, client: &mut Client, is_partial: bool) -> Result<()> {
        if self.manifest.outcomes.is_none() {
            eprintln!(
                "warning: this backup has no outcomes of transactions, so transactionStatus will refuse to call one aborted \
                 that may be in it, until you run forgetUnknownOutcomes"
            );
            let time = self.manifest.timestamp();
            return client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true, "backupTime": time});
        }
        let sent = match is_partial {
            true if !self.are_of_this_cluster(client)? => Sent::AllInDoubt,
            // So may this cluster's own, if it has lost a group. Otherwise its ledgers speak for them.
            true => Sent::Unmarked,
            false => Sent::All,
        };
        self.send(client, sent)
    }

    /// Follows `restore`. Makes the outcome unknown of whatever has committed in the cluster and is not whole in the backup.
    pub(super) fn mark_erased(self, client: &mut Client) -> Result<()> {
        self.send(client, Sent::OnlyMarks)?;
        // A router of 0.3.0 would mark the wrong ones, and refuses this field.
        page_through(client, &rawdoc! {"markErasedOutcomes": self.name(), "inPart": false})
    }

    /// Once all of the backup is in place, its commits are whole again, whatever restores since its time had made of them.
    pub(super) fn unmark_all(self, client: &mut Client) -> Result<()> {
        // No restore here has harmed another cluster.
        let since = if self.are_of_this_cluster(client)? {
            self.manifest.timestamp()
        } else {
            Timestamp { time: 0, increment: 0 }
        };
        page_through(client, &rawdoc! {"unmarkErasedOutcomes": self.name(), "since": since})
    }

    /// Comes before a lost group's documents are put back. They hold the effects of writes that the cluster may have no record of.
    pub(super) fn bar_repeats(self, client: &mut Client) -> Result<()> {
        let has_commits =
            |it: RawDocumentBuf| Ok((it.get("blocks")?.is_some() && it.get(FENCED)?.is_none()).then_some(it));
        self.send_each(client, &rawdoc! {"lost": true}, has_commits)
    }

    /// Makes the outcome unknown of the commits from before a loss that putting its documents back may not make whole: those
    /// that the backup lacks, or all if `leaves_some` of the documents. `lost_at` is the first loss since the backup.
    pub(super) fn mark_partial(self, client: &mut Client, lost_at: Timestamp, leaves_some: bool) -> Result<()> {
        if !leaves_some && self.are_of_this_cluster(client)? {
            self.send(client, Sent::Spared)?;
        }
        page_through(client, &rawdoc! {"markErasedOutcomes": self.name(), "lostAt": lost_at, "inPart": leaves_some})
    }

    /// Once every document of the backup that has been lost is back.
    pub(super) fn confirm_repaired(self, client: &mut Client) -> Result<()> {
        // Another cluster's commits are whole only if a restore of all of this backup has brought them.
        if self.are_of_this_cluster(client)? {
            self.send(client, Sent::Certain)?;
        }
        page_through(client, &rawdoc! {"unmarkErasedOutcomes": self.name()})
    }

    fn send(self, client: &mut Client, sent: Sent) -> Result<()> {
        let Some(file) = &self.manifest.outcomes else { return Ok(()) };
        let (name, are_own) = (self.name(), self.are_of_this_cluster(client)?);
        let (mut place, mut to_complete) = (0, None);
        self.send_each(client, &rawdoc! {}, |mut outcome| {
            let lacks_kinds = |block: &&RawDocument| block.get_binary(WRITTEN).is_err();
            if documents(&outcome, "blocks").unwrap_or_default().iter().any(lacks_kinds) {
                let count = to_complete.map_or_else(|| count_with_kinds(self.folder, self.sums, file), Ok)?;
                if place < *to_complete.insert(count) {
                    outcome = with_kinds(&outcome)?;
                }
            }
            place += 1;
            let is_mark = outcome.get(ERASED_BY)?.is_some();
            let is_certain = outcome.get_bool("certain").unwrap_or(false);
            let is_wanted = match sent {
                Sent::All => true,
                Sent::AllInDoubt | Sent::Unmarked => !is_mark,
                Sent::OnlyMarks => is_mark,
                Sent::Certain | Sent::Spared => is_certain,
            };
            // The cluster that had the loss knows which outcomes that has put in doubt.
            if !is_wanted || are_own && outcome.get_str("_id").is_ok_and(|id| id == INCOMPLETE) {
                return Ok(None);
            }
            let mut id = outcome.get_str("_id")?.to_owned();
            // That was another backup's word.
            if outcome.get("spared")?.is_some() {
                id = id.replace(".partial", ".possible");
            }
            let is_doubted = is_certain && !matches!(sent, Sent::All | Sent::Certain | Sent::OnlyMarks);
            // Under an `_id` of its own, lest it replace what a whole restore has made certain.
            let mut restated = rawdoc! {"_id": if is_doubted { format!("{id}.partial") } else { id }};
            for field in outcome.iter() {
                match field? {
                    (name, _) if ["_id", "backup", "spared"].contains(&name.as_str()) => {}
                    (name, _) if is_doubted && name.as_str() == "certain" => restated.append(name, false),
                    (name, value) => restated.append(name, value),
                }
            }
            restated.append(cstr!("backup"), name.as_str());
            if is_doubted {
                restated.append(cstr!("spared"), sent != Sent::AllInDoubt);
            }
            Ok(Some(restated))
        })
    }

    fn send_each(
        self,
        client: &mut Client,
        options: &RawDocument,
        mut restate: impl FnMut(RawDocumentBuf) -> Result<Option<RawDocumentBuf>>,
    ) -> Result<()> {
        let Some(file) = &self.manifest.outcomes else { return Ok(()) };
        let mut send = |batch: Batch| {
            let mut command = rawdoc! {"restoreOutcomes": batch.documents.iter().collect::<RawArrayBuf>()};
            options.iter().flatten().for_each(|(name, value)| command.append(name, value));
            client.change(ADMIN, &command)
        };
        let mut batch = Batch::default();
        read_file(self.folder, self.sums, file, |outcome| {
            let Some(outcome) = restate(outcome)? else { return Ok(()) };
            if !batch.has_room_for(&outcome) {
                send(std::mem::take(&mut batch))?;
            }
            batch.push(outcome);
            Ok(())
        })?;
        send(batch)
    }

    fn are_of_this_cluster(self, client: &mut Client) -> Result<bool> {
        let cluster = cluster_id(client)?;
        Ok(self.manifest.collections.iter().filter_map(|it| it.identity.as_ref()).any(|it| it.starts_with(&cluster)))
    }

    /// As errors will give it.
    fn name(self) -> String {
        let (seconds, increment) = self.manifest.time;
        format!("backup {seconds},{increment} of {}", self.manifest.date())
    }
}

/// Writes what has committed so far. It gives where `list_possible` may go on from, so that nothing is listed twice.
pub(super) fn list_certain(client: &mut Client, file: &mut FileWriter) -> Result<Option<RawBson>> {
    list(client, &rawdoc! {"listOutcomes": 1}, None, |page| file.extend(page))
}

/// Writes all else that may have committed by that time, and the IDs that had been called aborted.
pub(super) fn list_possible(
    client: &mut Client,
    time: Timestamp,
    sequel: Option<RawBson>,
    file: &mut FileWriter,
) -> Result<()> {
    list(client, &rawdoc! {"listOutcomes": 1, "readConcern": at(time)}, sequel, |page| file.extend(page))?;
    list_journaled(client, time, |outcome| file.extend(&[outcome]))?;
    list_fences(client, |page| page.iter().try_for_each(|it| file.extend(&[&named_by_bits(it)?]))).map(drop)
}

/// Passes on each page of the cluster's fences. False until its upgrade from format 32 is finalised, since it tells of no new ones before.
pub(super) fn list_fences(client: &mut Client, visit: impl FnMut(&[&RawDocument]) -> Result<()>) -> Result<bool> {
    list_only(client, ("fences", None), None, visit)
}

/// A document of fences, under an `_id` at which it cannot replace a later state of itself, or another cluster's.
pub(super) fn named_by_bits(fences: &RawDocument) -> Result<RawDocumentBuf> {
    let bits = fences.get_array("blocks")?.get_document(0)?.get_binary("bits")?.bytes;
    let mut named = rawdoc! {"_id": format!("{}-{}", fences.get_str("_id")?, hex(bits))};
    without(fences, "_id").iter().flatten().for_each(|(name, value)| named.append(name, value));
    Ok(named)
}

/// As `list`, with the command's option `only`. False if the cluster's upgrade from format 32 has not come far enough.
pub(super) fn list_only(
    client: &mut Client,
    (only, time): (&str, Option<Timestamp>),
    resume: Option<RawBson>,
    visit: impl FnMut(&[&RawDocument]) -> Result<()>,
) -> Result<bool> {
    let mut command = rawdoc! {"listOutcomes": 1, "only": only};
    time.into_iter().for_each(|time| command.append(cstr!("readConcern"), at(time)));
    match list(client, &command, resume, visit) {
        Err(error) if [UNKNOWN_FIELD, Code::CommandNotSupported.0].map(Some).contains(&code_of(&error)) => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

/// Passes on each page of a `listOutcomes`, and gives its `sequel`.
pub(super) fn list(
    client: &mut Client,
    first: &RawDocument,
    mut resume: Option<RawBson>,
    mut visit: impl FnMut(&[&RawDocument]) -> Result<()>,
) -> Result<Option<RawBson>> {
    loop {
        let mut command = first.to_owned();
        resume.into_iter().for_each(|resume| command.append(cstr!("resume"), resume));
        let reply = client.run(ADMIN, &command)?;
        visit(&documents(&reply, "documents")?)?;
        resume = reply.get("resume")?.map(RawBson::from);
        if resume.is_none() {
            return Ok(reply.get("sequel")?.map(RawBson::from));
        }
    }
}

/// With `written` in every block.
fn with_kinds(outcome: &RawDocument) -> Result<RawDocumentBuf> {
    let mut outcome = Document::try_from(outcome)?;
    for block in outcome.get_array_mut("blocks")?.iter_mut().filter_map(Bson::as_document_mut) {
        let none = || Binary { subtype: BinarySubtype::Generic, bytes: Vec::new() }.into();
        block.entry(WRITTEN.to_owned()).or_insert_with(none);
    }
    Ok(RawDocumentBuf::try_from(&outcome)?)
}

pub(super) fn page_through(client: &mut Client, first: &RawDocumentBuf) -> Result<()> {
    let mut command = first.clone();
    while let Some(resume) = client.change_with_reply(ADMIN, &command)?.get("resume")? {
        command = first.clone();
        command.append(cstr!("resume"), resume);
    }
    Ok(())
}

/// How many of the first outcomes mean "no retryable writes" if they lack `written`. One release left that field out when it was
/// empty, and those before it never had it. A backup begins with its own cluster's certain outcomes, among which the catalog's
/// always include writes. What follows them may have been inherited from any release.
fn count_with_kinds(folder: &Folder, sums: &Sums, file: &DataFile) -> Result<u64> {
    let (mut count, mut is_own, mut has_writes) = (0, true, false);
    read_file(folder, sums, file, |outcome| {
        is_own &= outcome.get_bool("certain").unwrap_or(false);
        if is_own {
            let mut blocks = outcome.get_array("blocks")?.into_iter().flatten().filter_map(RawBsonRef::as_document);
            has_writes |= blocks.any(|block| block.get_binary(WRITTEN).is_ok());
            count += 1;
        }
        Ok(())
    })?;
    Ok(if has_writes { count } else { 0 })
}
