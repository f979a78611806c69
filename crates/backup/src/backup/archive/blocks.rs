//! Merging the packs that segments have listed, so that a restore writes each block once, however many groups and segments had it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bson::spec::BinarySubtype;
use bson::{Binary, RawDocument, RawDocumentBuf, rawdoc};
use waybill_protocol::{BLOCK_NUMBERS, Bitmap, Fates, PACK_BLOCKS, Pack, SessionId};

use super::outcomes::{Ids, restated, session_prefix, start_of};

const PACKS_PER_DOCUMENT: usize = 15;

/// By the session, and the first number in the pack. Each says whether it is certain. They stay packed until they are written.
#[derive(Default)]
pub(super) struct MergedBlocks(BTreeMap<(SessionId, u64), Vec<(Pack, bool)>>);

#[derive(Clone, Copy, Default)]
pub(in crate::backup) struct Block {
    pub(in crate::backup) certain: Numbers,
    /// These include the certain ones.
    pub(in crate::backup) possible: Numbers,
}

/// A number is in both if one group has committed it for a transaction, and another for a retryable write.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::backup) struct Numbers {
    pub(in crate::backup) transactions: Bitmap,
    pub(in crate::backup) writes: Bitmap,
}

impl MergedBlocks {
    pub(super) fn add(&mut self, listed: &RawDocument, is_certain: bool) -> Result<()> {
        let pack = Pack::from_bytes(listed.get_binary("pack")?.bytes).context("a malformed pack of outcomes")?;
        self.0.entry(start_of(listed)?).or_default().push((pack, is_certain));
        Ok(())
    }

    /// The events show that the `whole` IDs are restored, and that the `absent` transactions are not.
    pub(super) fn write(
        self,
        whole: &Ids,
        absent: &Ids,
        mut write: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let packs = Vec::from_iter(self.0);
        let sessions = packs.chunk_by(|((one, _), _), ((other, _), _)| one == other);
        for (place, some) in sessions.flat_map(|of_session| of_session.chunks(PACKS_PER_DOCUMENT)).enumerate() {
            let blocks = Vec::from_iter(some.iter().flat_map(|(start, listed)| merge(*start, listed, whole, absent)));
            // A restore takes the certain documents that begin a file to be of one release; see `count_with_kinds`.
            let in_doubt = blocks.iter().filter(|(_, block)| place == 0 || block.possible != block.certain);
            let possible = Vec::from_iter(in_doubt.map(|(start, block)| block.possible.to_document(*start)));
            let certain = blocks.iter().filter(|(_, block)| block.certain != Numbers::default());
            let certain = Vec::from_iter(certain.map(|(start, block)| block.certain.to_document(*start)));
            for (is_certain, blocks) in [(false, possible), (true, certain)].into_iter().filter(|it| !it.1.is_empty()) {
                write(&restated(&session_prefix(some[0].0.0), is_certain, blocks.into_iter().collect()))?;
            }
        }
        Ok(())
    }
}

/// The blocks of one pack that had any commit, each with its session and its first number.
fn merge(
    (session, first): (SessionId, u64),
    listed: &[(Pack, bool)],
    whole: &Ids,
    absent: &Ids,
) -> impl Iterator<Item = ((SessionId, u64), Block)> {
    let mut blocks = [Block::default(); PACK_BLOCKS as usize];
    for (pack, is_certain) in listed {
        for (place, fates) in pack.blocks() {
            blocks[place as usize].possible.add(&fates);
            if *is_certain {
                blocks[place as usize].certain.add(&fates);
            }
        }
    }
    let blocks = (0..).zip(blocks).filter(|(_, block)| block.possible != Numbers::default());
    blocks.map(move |(place, Block { mut certain, mut possible })| {
        let first = first.saturating_add(place * BLOCK_NUMBERS);
        let span = (session, first)..=(session, first.saturating_add(BLOCK_NUMBERS - 1));
        let [whole, absent] = [whole, absent].map(|ids| Bitmap::from_iter(ids.range(span.clone()).map(|it| it.1)));
        possible.transactions = possible.transactions & !absent;
        certain.transactions = certain.transactions | possible.transactions & whole;
        certain.writes = certain.writes | possible.writes & whole;
        ((session, first), Block { certain, possible })
    })
}

impl Numbers {
    pub(in crate::backup) fn add(&mut self, fates: &Fates) {
        self.transactions = self.transactions | fates.committed & !fates.written;
        self.writes = self.writes | fates.committed & fates.written;
    }

    pub(in crate::backup) fn to_document(self, (session, first): (SessionId, u64)) -> RawDocumentBuf {
        let (bits, written) = (self.transactions | self.writes, self.writes & !self.transactions);
        let [session, bits, written] = [session.0.to_vec(), bits.to_vec(), written.to_vec()]
            .map(|bytes| Binary { subtype: BinarySubtype::Generic, bytes });
        rawdoc! {"session": session, "first": first.cast_signed(), "bits": bits, "written": written}
    }
}
