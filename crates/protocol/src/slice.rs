//! Reading one group's documents of a collection in *slices*: runs of the store's own keys, which a backup copies side by side.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_document::{KeyPattern, trusted};

use crate::{Document, Timestamp};

/// The documents whose keys are from `from` up to but not including `until`. Only a group knows what is in a key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub from: Bytes,
    pub until: Option<Bytes>,
}

/// As `Yield::Stored`, for one slice. A primary that may leave the work to a secondary gives only a `Page::read_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceRead {
    pub slice: Slice,
    pub task: SliceTask,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SliceTask {
    /// `Page::later_parts` has rising keys that cut it into a few slices of one size, none much smaller than this.
    Cut { bytes_min: u64 },
    /// The page's first document is `{stamps: BINARY}`, with a `Stamp` for each document, and the rest are their bodies.
    /// A group may leave out the body of a version that is no later than `since`. `Page::resume` is the next page's `from`.
    Copy { since: Option<Timestamp> },
    /// The page's one document is `{digest: TEXT}`, of the `Page::matched` documents that have these keys. It goes on as `Copy` does.
    Digest(OwnedKeys),
}

/// The shard keys that one group owns, by the catalog. The group's own definition may be stale, if its collection has been dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnedKeys {
    #[serde(deserialize_with = "crate::well_formed")]
    pub shard_key: Option<Document>,
    /// Encoded keys, rising: where its first run of ranges begins, where that ends, where the next begins, and so on.
    pub bounds: Vec<Bytes>,
}

/// Names one version of one document, within one group's part of a collection. Whatever has the same stamp has the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp<'a> {
    pub key: &'a [u8],
    pub time: Timestamp,
    pub has_body: bool,
}

impl Slice {
    /// The slices that these rising keys divide it into.
    pub fn cut_at(&self, cuts: &[Bytes]) -> Vec<Self> {
        let starts = std::iter::once(&self.from).chain(cuts).cloned();
        let ends = cuts.iter().cloned().map(Some).chain([self.until.clone()]);
        starts.zip(ends).map(|(from, until)| Self { from, until }).collect()
    }
}

impl OwnedKeys {
    /// A document with no valid key, such as an orphan from before the key was refined, goes by `KeyPattern::placing_key`.
    pub fn test(&self) -> waybill_document::Result<impl Fn(&[u8]) -> bool> {
        let pattern = self.shard_key.as_ref().map(|key| KeyPattern::parse(trusted(key))).transpose()?;
        Ok(move |body: &[u8]| {
            let key = pattern.as_ref().map(|it| it.placing_key(trusted(body))).unwrap_or_default();
            self.bounds.partition_point(|bound| bound[..] <= key[..]) % 2 == 1
        })
    }
}

impl<'a> Stamp<'a> {
    /// A header has the time, the flag and the length of the key, which follows it. Backups store stamps in this form.
    pub const HEADER_BYTES: usize = 13;

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.time.0.to_be_bytes());
        bytes.push(self.has_body.into());
        bytes.extend((self.key.len() as u32).to_be_bytes());
        bytes.extend(self.key);
    }

    pub fn key_bytes_after(header: &[u8; Stamp::HEADER_BYTES]) -> usize {
        u32::from_be_bytes(*header.last_chunk().expect("a header ends with a length")) as usize
    }

    /// Takes the first off these bytes. It gives nothing if they are empty or cut short.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk()?;
        let (key, rest) = rest.split_at_checked(Self::key_bytes_after(header))?;
        *bytes = rest;
        Some(Self { key, time: Timestamp(u64::from_be_bytes(*header.first_chunk()?)), has_body: header[8] != 0 })
    }
}

#[test]
fn stamps_keep_the_form_that_backups_store() {
    let (stamp, mut bytes) = (Stamp { key: b"pallet", time: Timestamp(0x0102), has_body: true }, Vec::new());
    stamp.append_to(&mut bytes);
    assert_eq!(bytes, b"\0\0\0\0\0\0\x01\x02\x01\0\0\0\x06pallet");
    assert_eq!(Stamp::take(&mut &bytes[..]), Some(stamp));
    assert!((0..bytes.len()).all(|length| Stamp::take(&mut &bytes[..length]).is_none()));
}
