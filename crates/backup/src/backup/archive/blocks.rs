//! Merging the blocks that segments have listed, so that a restore writes each once, however many groups and segments had it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_protocol::SessionId;

use super::outcomes::{Ids, places_of, restated, session_prefix, start_of};

const BLOCK_BYTES: usize = 64;
const BLOCKS_PER_DOCUMENT: usize = 500;

/// By the session, and the first number in the block.
#[derive(Default)]
pub(super) struct MergedBlocks(BTreeMap<(SessionId, u64), Block>);

struct Block {
    certain: Numbers,
    /// These include the certain ones.
    possible: Numbers,
}

/// A number is in both if one group has committed it for a transaction, and another for a retryable write.
#[derive(Clone, Copy)]
struct Numbers {
    transactions: [u8; BLOCK_BYTES],
    writes: [u8; BLOCK_BYTES],
}

impl MergedBlocks {
    pub(super) fn add(&mut self, listed: &RawDocument, is_certain: bool) -> Result<()> {
        let block =
            self.0.entry(start_of(listed)?).or_insert(Block { certain: Numbers::NONE, possible: Numbers::NONE });
        let (bits, written) = (listed.get_binary("bits")?.bytes, listed.get_binary("written")?.bytes);
        ensure!(bits.len() <= BLOCK_BYTES, "a malformed block");
        block.possible.add(bits, written);
        if is_certain {
            block.certain.add(bits, written);
        }
        Ok(())
    }

    /// The events show that the `whole` IDs are restored, and that the `absent` transactions are not.
    pub(super) fn into_documents(mut self, whole: &Ids, absent: &Ids) -> Vec<RawDocumentBuf> {
        for (&start, Block { certain, possible }) in &mut self.0 {
            for (byte, bit) in places_of(absent, start, BLOCK_BYTES) {
                possible.transactions[byte] &= !bit;
            }
            for (byte, bit) in places_of(whole, start, BLOCK_BYTES) {
                certain.transactions[byte] |= possible.transactions[byte] & bit;
                certain.writes[byte] |= possible.writes[byte] & bit;
            }
        }
        let (blocks, mut documents) = (Vec::from_iter(&self.0), Vec::new());
        let sessions = blocks.chunk_by(|((one, _), _), ((other, _), _)| one == other);
        for some in sessions.flat_map(|of_session| of_session.chunks(BLOCKS_PER_DOCUMENT)) {
            let prefix = session_prefix(some[0].0.0);
            let possible = some.iter().map(|(place, block)| block.possible.to_document(**place));
            documents.push(restated(&prefix, false, possible.collect()));
            let certain = some.iter().filter(|(_, block)| !block.certain.bits().is_empty());
            let certain: RawArrayBuf = certain.map(|(place, block)| block.certain.to_document(**place)).collect();
            if !certain.is_empty() {
                documents.push(restated(&prefix, true, certain));
            }
        }
        documents
    }
}

impl Numbers {
    const NONE: Self = Self { transactions: [0; BLOCK_BYTES], writes: [0; BLOCK_BYTES] };

    fn add(&mut self, bits: &[u8], written: &[u8]) {
        for (place, byte) in bits.iter().enumerate() {
            let written = written.get(place).unwrap_or(&0);
            self.transactions[place] |= byte & !written;
            self.writes[place] |= byte & written;
        }
    }

    fn bits(&self) -> Vec<u8> {
        self.combined(|transactions, writes| transactions | writes)
    }

    fn combined(&self, combine: impl Fn(u8, u8) -> u8) -> Vec<u8> {
        let mut bytes =
            Vec::from_iter(self.transactions.iter().zip(self.writes).map(|(&it, writes)| combine(it, writes)));
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    fn to_document(self, (session, first): (SessionId, u64)) -> RawDocumentBuf {
        let (bits, written) = (self.bits(), self.combined(|transactions, writes| writes & !transactions));
        let [session, bits, written] =
            [session.0.to_vec(), bits, written].map(|bytes| Binary { subtype: BinarySubtype::Generic, bytes });
        rawdoc! {"session": session, "first": first.cast_signed(), "bits": bits, "written": written}
    }
}
