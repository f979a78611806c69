//! What every stored document must be, whichever write made it.
//!
//! A group asks this of the result of every statement, and `waybill restore --check` asks it of a backup. A restore's
//! insert is asked nothing more, so whatever a group holds can be inserted again elsewhere.

use bson::RawDocument;

use crate::validate::{Origin, check_id};
use crate::value::Value;
use crate::work::ALLOWANCE_MAX;
use crate::{Cap, DOCUMENT_BYTES_MAX, IndexKeys, KeyPattern, Result, WORK_MAX};

/// Of an `_id` as `key::encode` writes it. Its length must fit two bytes, with the six that a group may add to a twin's.
const ID_BYTES_MAX: usize = u16::MAX as usize - 6;
/// For all of one document's index entries.
const ENTRY_BYTES_MAX: usize = 32 << 20;
/// Each entry counts for this much beyond its key and its `_id`, so that the limit also bounds their number.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// For listing them. An update lists the keys of two versions within one budget.
const ENTRY_WORK_MAX: usize = WORK_MAX / 2;

pub fn check_stored(document: &RawDocument, shard_key: Option<&KeyPattern>) -> Result<()> {
    check_stored_as(Origin::Written, document, shard_key)
}

pub fn check_stored_as(origin: Origin, document: &RawDocument, shard_key: Option<&KeyPattern>) -> Result<()> {
    let (value, size) = (Value::from(document), document.as_bytes().len());
    ensure!(Cap::fits_without_position(document), BadValue, "the document has {size} bytes, over {DOCUMENT_BYTES_MAX}");
    origin.check_decodable(document)?;
    let Some(id) = value.elements().next().filter(|first| first.name == b"_id") else {
        bail!(InvalidIdField, "the document does not begin with its _id")
    };
    check_id(id.value)?;
    shard_key.map_or(Ok(()), |key| key.shard_key(document).map(drop))
}

/// The `_id` as a group's rows hold it. Equal values give equal bytes.
pub fn encode_id(id: bson::RawBsonRef<'_>) -> Result<Vec<u8>> {
    let mut encoded = Vec::with_capacity(32);
    crate::key::encode(id, &mut encoded)?;
    ensure!(encoded.len() <= ID_BYTES_MAX, InvalidIdField, "an _id may be at most 64 KiB long");
    Ok(encoded)
}

/// The size of one document's entries in all of its collection's indexes, each of which repeats its `_id`, and the work of
/// listing them.
#[derive(Clone, Copy)]
pub struct EntryBytes {
    id_bytes: usize,
    total: usize,
    work: usize,
    excused_work: usize,
}

impl EntryBytes {
    pub fn new(encoded_id: &[u8]) -> Self {
        Self { id_bytes: encoded_id.len(), total: 0, work: 0, excused_work: 0 }
    }

    /// Counts one more index, and fails if that is too much.
    pub fn add(&mut self, keys: &IndexKeys) -> Result<()> {
        self.total += keys.bytes + keys.keys.len() * (ENTRY_OVERHEAD_BYTES + self.id_bytes);
        let limit = ENTRY_BYTES_MAX >> 20;
        let fits = self.total <= ENTRY_BYTES_MAX;
        ensure!(fits, ExceededMemoryLimit, "the document's index entries would take more than {limit} MiB");
        self.work += keys.work;
        self.excused_work += keys.excused_work;
        let fits = self.work - self.excused_work.min(ALLOWANCE_MAX) <= ENTRY_WORK_MAX;
        ensure!(fits, ExceededMemoryLimit, "the collection's indexes would take too much work on this document");
        Ok(())
    }

    pub fn total(&self) -> usize {
        self.total
    }
}
