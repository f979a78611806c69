//! What became of transactions, so that a restored cluster can still say. Only routers know what these documents mean.

use std::path::Path;

use anyhow::Result;
use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document, RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr, rawdoc};

use super::checksums::Sums;
use super::manifest::{DataFile, MANIFEST, Manifest};
use super::snapshot::cluster_id;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client};

pub(super) const OUTCOMES: &str = "outcomes.bson.zst";
/// The numbers of a block that were retryable writes'.
const WRITTEN: &str = "written";
/// The `_id` of the marker which says that a backup's outcomes are incomplete.
const INCOMPLETE: &str = "unknown";

#[derive(Clone, Copy, PartialEq)]
enum Sent {
    All,
    AllInDoubt,
    Certain,
}

/// If `is_partial`, only some collections are restored. Another cluster's commits may then have none of their writes here, so
/// they are restored as possible, and not as certain.
pub(super) fn restore_outcomes(
    client: &mut Client,
    directory: &Path,
    sums: &Sums,
    manifest: &Manifest,
    is_partial: bool,
) -> Result<()> {
    let Some(file) = &manifest.outcomes else {
        eprintln!(
            "warning: this backup has no outcomes of transactions, so transactionStatus will refuse to call one aborted \
             that may be in it, until you run forgetUnknownOutcomes"
        );
        let time = bson::Timestamp { time: manifest.time.0, increment: manifest.time.1 };
        return client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true, "backupTime": time});
    };
    let are_in_doubt = is_partial && !is_of_this_cluster(client, manifest)?;
    send_outcomes(client, directory, sums, manifest, file, if are_in_doubt { Sent::AllInDoubt } else { Sent::All })
}

/// Makes the outcome unknown of the transactions that committed between the backup and the loss of a group, since those that wrote
/// to it are now partial. The cluster's own account allows for the loss in every other way, so it is given only what is certain.
pub(super) fn mark_partial_outcomes(
    client: &mut Client,
    directory: &Path,
    sums: &Sums,
    manifest: &Manifest,
) -> Result<()> {
    if let Some(file) = &manifest.outcomes
        && is_of_this_cluster(client, manifest)?
    {
        send_outcomes(client, directory, sums, manifest, file, Sent::Certain)?;
    }
    mark(client, &rawdoc! {"markErasedOutcomes": name_of(sums, manifest), "beforeLoss": true})
}

fn send_outcomes(
    client: &mut Client,
    directory: &Path,
    sums: &Sums,
    manifest: &Manifest,
    file: &DataFile,
    sent: Sent,
) -> Result<()> {
    let send = |client: &mut Client, batch: Batch| {
        client.run(ADMIN, &rawdoc! {"restoreOutcomes": batch.documents.iter().collect::<RawArrayBuf>()}).map(drop)
    };
    let (name, mut batch) = (name_of(sums, manifest), Batch::default());
    let mut to_complete = count_with_kinds(directory, sums, file)?;
    read_file(directory, sums, file, |document| {
        let mut outcome = Document::try_from(document)?;
        if to_complete > 0 {
            to_complete -= 1;
            for block in outcome.get_array_mut("blocks")?.iter_mut().filter_map(Bson::as_document_mut) {
                block
                    .entry(WRITTEN.to_owned())
                    .or_insert_with(|| Binary { subtype: BinarySubtype::Generic, bytes: Vec::new() }.into());
            }
        }
        // The cluster that had the loss knows which outcomes that has put in doubt.
        if outcome.get_str("_id").is_ok_and(|id| id == INCOMPLETE) && is_of_this_cluster(client, manifest)? {
            return Ok(());
        }
        outcome.insert("backup", &name);
        let is_certain = outcome.get_bool("certain").unwrap_or(false);
        if sent == Sent::Certain && !is_certain {
            return Ok(());
        }
        if sent == Sent::AllInDoubt && is_certain {
            // Under an `_id` of its own, lest it replace what a whole restore has made certain.
            outcome.insert("_id", format!("{}.partial", outcome.get_str("_id")?));
            outcome.insert("certain", false);
        }
        let document = RawDocumentBuf::try_from(&outcome)?;
        if !batch.has_room_for(&document) {
            send(client, std::mem::take(&mut batch))?;
        }
        batch.push(document);
        Ok(())
    })?;
    send(client, batch)
}

/// Comes before a lost group's documents are put back. They hold the effects of writes that the cluster may have no record of.
pub(super) fn bar_repeats(client: &mut Client, directory: &Path, sums: &Sums, manifest: &Manifest) -> Result<()> {
    let Some(file) = &manifest.outcomes else { return Ok(()) };
    let mut send = |batch: Batch| {
        let outcomes = batch.documents.iter().collect::<RawArrayBuf>();
        client.run(ADMIN, &rawdoc! {"restoreOutcomes": outcomes, "lost": true}).map(drop)
    };
    let mut batch = Batch::default();
    read_file(directory, sums, file, |outcome| {
        if outcome.get("blocks")?.is_some() {
            if !batch.has_room_for(&outcome) {
                send(std::mem::take(&mut batch))?;
            }
            batch.push(outcome);
        }
        Ok(())
    })?;
    send(batch)
}

/// Makes the outcome unknown of whatever has committed in the cluster and is not in the backup. A restore that replaces data
/// calls it after `restore_outcomes`: before it replaces any, in case it is interrupted, and again for what commits meanwhile.
pub(super) fn mark_erased_outcomes(client: &mut Client, sums: &Sums, manifest: &Manifest) -> Result<()> {
    mark(client, &rawdoc! {"markErasedOutcomes": name_of(sums, manifest)})
}

fn mark(client: &mut Client, first: &RawDocumentBuf) -> Result<()> {
    let mut command = first.clone();
    while let Some(resume) = client.run(ADMIN, &command)?.get("resume")? {
        command = first.clone();
        command.append(cstr!("resume"), resume);
    }
    Ok(())
}

fn is_of_this_cluster(client: &mut Client, manifest: &Manifest) -> Result<bool> {
    let cluster = cluster_id(client)?;
    Ok(manifest.collections.iter().filter_map(|it| it.identity.as_ref()).any(|identity| identity.starts_with(&cluster)))
}

/// How many of the first outcomes mean "no retryable writes" if they lack `written`. One release left that field out when it was
/// empty, and those before it never had it. A backup begins with its own cluster's certain outcomes, among which the catalog's
/// always include writes. What follows them may have been inherited from any release.
fn count_with_kinds(directory: &Path, sums: &Sums, file: &DataFile) -> Result<u64> {
    let (mut count, mut is_own, mut has_writes) = (0, true, false);
    read_file(directory, sums, file, |outcome| {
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

/// As errors will give it.
fn name_of(sums: &Sums, manifest: &Manifest) -> String {
    format!("backup {} of {}", &sums.0[MANIFEST][..16], manifest.date())
}
