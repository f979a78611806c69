//! Reading what has changed in the groups' ledgers, from all groups at once.
//!
//! Invariant: a `Listing` has every outcome that had changed, since its first bookmarks, when it was last read into.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use data_encoding::HEXLOWER;
use parking_lot::Mutex;
use waybill_client::Deployment;

use super::chunks::{Chunk, ChunkWriter};
use super::layout::{Archive, Bookmarks, Harm};
use crate::backup::outcomes::{list_fences, named_by_bits};
use crate::backup::snapshot::at;
use crate::client::{ADMIN, Client, Courier, documents};
use crate::definition::count_in;
use crate::threads::{Failure, share};

pub(in crate::backup) const CATALOG: &str = "catalog";

/// What the cluster says of all its outcomes at once.
pub(in crate::backup) struct Outline {
    pub(in crate::backup) groups: Vec<String>,
    pub(super) harm: Harm,
    /// Only at a time: those that are needed to read the others.
    pub(in crate::backup) documents: Vec<RawDocumentBuf>,
}

/// Outcomes that have been stored. A group that has no bookmark in it is listed whole.
#[derive(Clone, Default)]
pub(super) struct Listing {
    pub(super) bookmarks: Bookmarks,
    pub(super) certain: Vec<Chunk>,
    pub(super) packed: Vec<Chunk>,
    pub(super) relistings: Bookmarks,
    pub(super) possible: Vec<Chunk>,
    pub(super) documents: Vec<Chunk>,
    pub(super) prepared: Vec<Chunk>,
    /// Some of it was read while a loss was unrepaired, and so calls fewer commits certain than a later listing might.
    pub(super) is_understated: bool,
}

pub(super) struct LedgerReader {
    deployment: Deployment,
    /// Kept from one segment to the next, since a login is slow.
    clients: Mutex<BTreeMap<String, Courier>>,
}

/// One for each of a reply's arrays.
type Writers<'a> = [(&'static str, Mutex<ChunkWriter<'a>>); 5];

impl Outline {
    /// Nothing until the cluster's upgrade to format 32 is finalised.
    pub(in crate::backup) fn fetch(client: &mut Client, time: Option<Timestamp>) -> Result<Option<Self>> {
        let mut command = rawdoc! {"outlineOutcomes": 1};
        time.into_iter().for_each(|time| command.append(cstr!("readConcern"), at(time)));
        let reply = client.run_if_known(ADMIN, &command)?;
        let Some(reply) = reply.filter(|reply| reply.get_array("groups").is_ok()) else { return Ok(None) };
        let groups = reply.get_array("groups")?.into_iter().flatten().filter_map(|name| name.as_str());
        Ok(Some(Self {
            groups: groups.map(str::to_owned).collect(),
            harm: Harm { losses: count_in(&reply, "losses")?, is_unrepaired: reply.get_bool("hasUnrepairedLoss")? },
            documents: documents(&reply, "documents")?.into_iter().map(ToOwned::to_owned).collect(),
        }))
    }
}

impl LedgerReader {
    pub(super) fn new(deployment: Deployment) -> Self {
        Self { deployment, clients: Mutex::default() }
    }

    /// Adds what has committed since the listing's bookmarks or, with a time, all that may have by then. Its chunks get this number.
    pub(super) fn read_on(
        &self,
        archive: &Archive,
        number: u64,
        outline: &Outline,
        time: Option<Timestamp>,
        mut listing: Listing,
    ) -> Result<Listing> {
        let writers: Writers = ["certain", "packed", "possible", "documents", "prepared"]
            .map(|name| (name, Mutex::new(ChunkWriter::new(archive, number))));
        let relistings = Mutex::new(std::mem::take(&mut listing.relistings));
        let follow = |(): &mut (), (place, group): &(usize, &str), failure: &Failure| {
            let kept = self.clients.lock().remove(*group);
            let client = kept.unwrap_or_else(|| Courier::start(self.deployment.clone(), *place));
            let bookmark = follow_outcomes(&client, group, listing.bookmarks.get(*group), time, |reply| {
                for (name, writer) in &writers {
                    let records = documents(reply, name)?;
                    writer.lock().extend(&records)?;
                    if *name == "documents" {
                        store_fences(&mut writer.lock(), &documents(reply, "fences").unwrap_or_default())?;
                    }
                }
                let relisting = reply.get_binary("relisting").map(|it| (group.to_string(), HEXLOWER.encode(it.bytes)));
                relistings.lock().extend(relisting);
                failure.check()
            })?;
            self.clients.lock().extend(bookmark.is_some().then(|| (group.to_string(), client)));
            Ok(bookmark.map(|bookmark| (group.to_string(), bookmark)))
        };
        let groups = Vec::from_iter(outline.groups.iter().map(String::as_str).enumerate());
        let mut bookmarks = share(&groups, u16::MAX, |_| Ok(()), follow)?;
        // It comes last, since it has taken over the ledger of any group that has been removed meanwhile.
        bookmarks.push(follow(&mut (), &(0, CATALOG), &Failure::default())?);
        listing.bookmarks = bookmarks.into_iter().flatten().collect();
        self.clients.lock().retain(|group, _| listing.bookmarks.contains_key(group));
        let lists = [
            &mut listing.certain,
            &mut listing.packed,
            &mut listing.possible,
            &mut listing.documents,
            &mut listing.prepared,
        ];
        let finishing = writers.map(|(_, writer)| Mutex::new(Some(writer.into_inner())));
        let finish = |(): &mut (), writer: &Mutex<Option<ChunkWriter>>, _: &Failure| {
            writer.lock().take().expect("each job is done once").finish()
        };
        for (list, chunks) in lists.into_iter().zip(share(&finishing, u16::MAX, |_| Ok(()), finish)?) {
            list.extend(chunks);
        }
        listing.relistings = relistings.into_inner();
        listing.is_understated |= outline.harm.is_unrepaired;
        Ok(listing)
    }
}

impl Listing {
    /// Ends a whole listing, since the catalog tells only of the fences that change after its bookmark.
    pub(super) fn with_all_fences(mut self, client: &mut Client, archive: &Archive, number: u64) -> Result<Self> {
        let mut chunks = ChunkWriter::new(archive, number);
        list_fences(client, |page| store_fences(&mut chunks, page))?;
        self.documents.extend(chunks.finish()?);
        Ok(self)
    }
}

fn store_fences(chunks: &mut ChunkWriter, fences: &[&RawDocument]) -> Result<()> {
    fences.iter().try_for_each(|it| chunks.extend(&[&named_by_bits(it)?]))
}

/// Passes on each reply. Gives the next bookmark, or nothing if the group has been removed.
pub(in crate::backup) fn follow_outcomes(
    client: &Courier,
    group: &str,
    bookmark: Option<&String>,
    time: Option<Timestamp>,
    mut visit: impl FnMut(&RawDocument) -> Result<()>,
) -> Result<Option<String>> {
    let mut bookmark = bookmark.map(|digits| HEXLOWER.decode(digits.as_bytes())).transpose()?;
    loop {
        let mut command = rawdoc! {"followOutcomes": group};
        time.into_iter().for_each(|time| command.append(cstr!("readConcern"), at(time)));
        if let Some(bytes) = &bookmark {
            command.append(cstr!("resume"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes });
        }
        let reply = client.run(command).with_context(|| format!("cannot list the outcomes of {group}"))?;
        visit(&reply)?;
        bookmark = reply.get_binary("resume").ok().map(|it| it.bytes.to_vec());
        if !reply.get_bool("hasMore")? {
            return Ok(bookmark.map(|bytes| HEXLOWER.encode(&bytes)));
        }
    }
}
