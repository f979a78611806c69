//! Resume tokens. As in MongoDB, they are `{_data: hex}`, sort as their events do, and begin with `0x82` and the time, which
//! connectors decode. The rest is ours.
//!
//! A token needs no signature. It only says where to begin, and its time raises no clock.

use bson::{RawDocument, RawDocumentBuf, cstr};
use data_encoding::{HEXUPPER, HEXUPPER_PERMISSIVE};
use waybill_catalog::document_with_capacity;
use waybill_document::Code;
use waybill_protocol::{GroupIncarnation, Position, Timestamp};

use crate::error::Cause;

const TIME_TAG: u8 = 0x82;
const VERSION: u8 = 1;
/// Ends a token that has a digest after its part. It is no part's number.
const DIGEST_TAG: u8 = 0xFD;

/// All up to this part of the event at this position has been sent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ResumeToken {
    pub(crate) cluster: GroupIncarnation,
    pub(crate) position: Position,
    pub(crate) part: Part,
    /// Of a split event as far as this fragment, since a lookup or a pipeline may make it differently another time.
    pub(crate) digest: Option<u64>,
}

/// Between `NONE` and `WHOLE` it counts the fragments of a split event, of which the last is `WHOLE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Part(pub(crate) u8);

impl Part {
    pub(crate) const NONE: Self = Self(0);
    pub(crate) const WHOLE: Self = Self(0xF0);
    /// The `invalidate` that follows the event.
    pub(crate) const INVALIDATE: Self = Self(0xFE);
}

impl ResumeToken {
    pub(crate) fn start_of(cluster: GroupIncarnation, time: Timestamp) -> Self {
        Self { cluster, position: Position::start_of(time), part: Part::NONE, digest: None }
    }

    pub(crate) fn after(cluster: GroupIncarnation, event: &Position) -> Self {
        Self { cluster, position: event.clone(), part: Part::WHOLE, digest: None }
    }

    pub(crate) fn is_inside_event(&self) -> bool {
        Part::NONE < self.part && self.part < Part::WHOLE
    }

    pub(crate) fn with(&self, part: Part) -> Self {
        Self { part, ..self.clone() }
    }

    pub fn to_document(&self) -> RawDocumentBuf {
        let (time, cluster) = (self.position.time.0.to_be_bytes(), self.cluster.0.to_be_bytes());
        let (time_tag, version, part) = ([TIME_TAG], [VERSION], [self.part.0]);
        let digest = self.digest.map(|digest| [&digest.to_be_bytes()[..], &[DIGEST_TAG]].concat()).unwrap_or_default();
        let parts = [&time_tag[..], &time, &version, &cluster, &self.position.order, &part, &digest];
        let mut digits = String::with_capacity(parts.iter().map(|part| 2 * part.len()).sum());
        parts.into_iter().for_each(|part| HEXUPPER.encode_append(part, &mut digits));
        let mut document = document_with_capacity(digits.len() + 32);
        document.append(cstr!("_data"), digits.as_str());
        document
    }

    pub fn from_document(document: &RawDocument) -> Result<Self, Cause> {
        let parse = || {
            let bytes = HEXUPPER_PERMISSIVE.decode(document.get_str("_data").ok()?.as_bytes()).ok()?;
            let (time, rest) = bytes.strip_prefix(&[TIME_TAG])?.split_first_chunk()?;
            let (cluster, rest) = rest.strip_prefix(&[VERSION])?.split_first_chunk()?;
            let (rest, digest) = match rest.strip_suffix(&[DIGEST_TAG]) {
                Some(rest) => {
                    rest.split_last_chunk().map(|(rest, digest)| (rest, Some(u64::from_be_bytes(*digest))))?
                }
                None => (rest, None),
            };
            let (&part, order) = rest.split_last()?;
            let position = Position { time: Timestamp(u64::from_be_bytes(*time)), order: order.to_vec().into() };
            Some(Self { cluster: GroupIncarnation(u64::from_be_bytes(*cluster)), position, part: Part(part), digest })
        };
        parse().ok_or_else(|| {
            Cause::new(Code::InvalidResumeToken, "this is not a resume token that Waybill has given out")
        })
    }
}
