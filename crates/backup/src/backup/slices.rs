//! Reading one group's documents of one collection in slices, which the group's secondaries serve.

use anyhow::{Context, Result, ensure};
use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, RawDocumentBuf, Timestamp, cstr};
use parking_lot::Mutex;
use waybill_client::Deployment;
use waybill_document::{Code, Digest};
use waybill_protocol::{Slice, Stamp};

use super::snapshot::at;
use crate::client::{Client, UNKNOWN_FIELD, code_of, documents};
use crate::definition::{Definition, count_in};
use crate::threads::{Failure, in_turn, share};

/// A smaller slice would spend much of its time in being begun and ended.
pub(super) const SLICE_BYTES_MIN: u64 = 16 << 20;
const DIGESTS_PER_GROUP: usize = 2;

/// One group's documents of one collection, at one time.
#[derive(Clone, Copy)]
pub(super) struct GroupPart<'a> {
    /// `readSnapshot`, or `digestSnapshot` for a restore's part.
    command: &'static bson::raw::CStr,
    collection: &'a Definition,
    group: &'a str,
    time: Timestamp,
}

pub(super) struct Cut {
    pub(super) slices: Vec<Slice>,
    /// It is the same at two times only if the group owned the same documents of the collection at both.
    pub(super) ownership: String,
}

/// Some of a slice, in the order of its keys.
pub(super) struct SlicePage(RawDocumentBuf);

impl<'a> GroupPart<'a> {
    pub(super) fn to_read(collection: &'a Definition, group: &'a str, time: Timestamp) -> Self {
        Self { command: cstr!("readSnapshot"), collection, group, time }
    }

    /// It gives nothing until the cluster's upgrade to format 32 has been finalised.
    pub(super) fn cut(&self, client: &mut Client, slice: &Slice, bytes_min: u64) -> Result<Option<Cut>> {
        let mut command = self.request(slice);
        command.append(cstr!("cutBytes"), bytes_min.cast_signed());
        let too_old = [UNKNOWN_FIELD, Code::CommandNotSupported.0];
        let reply = match client.run(&self.collection.database, &command) {
            Err(error) if code_of(&error).is_some_and(|code| too_old.contains(&code)) => return Ok(None),
            reply => reply.with_context(|| self.failure())?,
        };
        let cuts = reply.get_array("cuts")?.into_iter();
        let cuts = cuts.map(|cut| Ok(cut?.as_binary().context("a malformed reply")?.bytes.to_vec().into()));
        let (cuts, ownership) = (cuts.collect::<Result<Vec<_>>>()?, reply.get_str("ownership")?.to_owned());
        Ok(Some(Cut { slices: slice.cut_at(&cuts), ownership }))
    }

    /// The slice's first page. It may leave out the bodies of the documents that have not changed after `since`.
    pub(super) fn page(&self, client: &mut Client, slice: &Slice, since: Option<Timestamp>) -> Result<SlicePage> {
        let mut command = self.request(slice);
        since.into_iter().for_each(|since| command.append(cstr!("since"), since));
        client.run(&self.collection.database, &command).map(SlicePage).with_context(|| self.failure())
    }

    /// Passes on each page of the slice's documents.
    pub(super) fn each_page(
        &self,
        client: &mut Client,
        slice: &Slice,
        mut visit: impl FnMut(&[&RawDocument]) -> Result<()>,
    ) -> Result<()> {
        self.each_reply(client, slice, |reply| visit(&documents(reply, "documents")?))
    }

    fn each_reply(
        &self,
        client: &mut Client,
        slice: &Slice,
        mut visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let mut next = Some(slice.clone());
        while let Some(rest) = next {
            let reply = client.run(&self.collection.database, &self.request(&rest)).with_context(|| self.failure())?;
            visit(&reply).with_context(|| self.failure())?;
            next = resume_of(&reply)?.map(|from| Slice { from: from.to_vec().into(), ..rest });
        }
        Ok(())
    }

    fn request(&self, Slice { from, until }: &Slice) -> RawDocumentBuf {
        let (mut command, mut bounds) = (RawDocumentBuf::new(), RawDocumentBuf::new());
        bounds.append(cstr!("from"), binary(from));
        until.iter().for_each(|until| bounds.append(cstr!("until"), binary(until)));
        command.append(self.command, self.collection.name.as_str());
        command.append(cstr!("group"), self.group);
        command.append(cstr!("readConcern"), at(self.time));
        command.append(cstr!("slice"), bounds);
        command
    }

    fn failure(&self) -> String {
        format!("cannot copy {} from {}", self.collection.namespace(), self.group)
    }
}

impl SlicePage {
    /// A stamp without a body may be an orphan's.
    pub(super) fn entries(&self) -> Result<Vec<(Stamp<'_>, Option<&RawDocument>)>> {
        let (mut stamps, mut bodies) =
            (self.0.get_binary("stamps")?.bytes, documents(&self.0, "documents")?.into_iter());
        let mut entries = Vec::new();
        while let Some(stamp) = Stamp::take(&mut stamps) {
            entries.push((stamp, stamp.has_body.then(|| bodies.next().context("a malformed reply")).transpose()?));
        }
        ensure!(stamps.is_empty() && bodies.next().is_none(), "a malformed reply");
        Ok(entries)
    }

    /// The key at which the rest begins, if there is any.
    pub(super) fn resume(&self) -> Result<Option<&[u8]>> {
        resume_of(&self.0)
    }
}

/// For a restore's part, in these groups. It gives nothing if the cluster reads no slices.
pub(super) fn digest_in_slices(
    deployment: &Deployment,
    collection: &Definition,
    groups: &[&str],
    time: Timestamp,
    jobs: u16,
) -> Result<Option<Digest>> {
    let part_of = |group| GroupPart { command: cstr!("digestSnapshot"), collection, group, time };
    let (parts, connect) =
        (Vec::from_iter(groups.iter().copied().map(part_of)), |number| Client::new(deployment, number));
    let cuts =
        share(&parts, u16::MAX, connect, |client, part, _| part.cut(client, &Slice::default(), SLICE_BYTES_MIN))?;
    let Some(cuts) = cuts.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
    let slices = in_turn(parts.iter().zip(cuts).map(|(part, cut)| cut.slices.into_iter().map(move |it| (part, it))));
    let digest = Mutex::new(Digest::default());
    let add_slice = |client: &mut Client, (part, slice): &(&GroupPart, Slice), failure: &Failure| {
        part.each_reply(client, slice, |reply| {
            let some = Digest::parse(count_in(reply, "n")?, reply.get_str("digest")?).context("a malformed reply")?;
            digest.lock().merge(some);
            failure.check()
        })
    };
    // These jobs only wait, so each group has a few whatever this machine's cores.
    share(&slices, jobs.max((DIGESTS_PER_GROUP * parts.len()).try_into().unwrap_or(u16::MAX)), connect, add_slice)?;
    Ok(Some(digest.into_inner()))
}

fn resume_of(reply: &RawDocument) -> Result<Option<&[u8]>> {
    reply.get("resume")?.map(|it| Ok(it.as_binary().context("a malformed reply")?.bytes)).transpose()
}

fn binary(bytes: &[u8]) -> RawBinaryRef<'_> {
    RawBinaryRef { subtype: BinarySubtype::Generic, bytes }
}
