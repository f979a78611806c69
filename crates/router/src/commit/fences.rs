//! What the catalog keeps for good of single IDs; see `status` for why. Each fact is one bit, as in the groups' own ledgers.
//!
//! Invariant: no bit is ever cleared, and every document has the field of `Bit::Fenced`, which `pass_on_fences` reads.

use std::collections::{BTreeMap, VecDeque};

use bson::raw::CString;
use bson::spec::BinarySubtype;
use bson::{Binary, RawBsonRef, RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Document, GroupId, ModeKind, Outcomes, SessionId, TransactionId, Writer, decode, encode, request,
};

use super::Coordinator;
use crate::error::{Cause, unexpected_reply};
use crate::routing::Routing;

pub(super) const FENCED: &str = "the status of its number has been asked for";
const FENCES_PER_DOCUMENT: u64 = i64::BITS as u64;
const FENCES_IN_FLIGHT_MAX: usize = 1000;

/// The catalog's documents of fences, read and written on the terms of this handle.
#[derive(Clone, Copy)]
pub(super) struct Fences<'r>(pub(super) &'r Routing);

#[derive(Clone, Copy)]
pub(super) enum Bit {
    /// Groups that are listed later refuse the ID.
    Fenced,
    /// A retryable write had used the number when it was fenced, so the fence stops only transactions.
    Written,
    /// No group has committed it, and none will.
    Proven,
    /// Its outcome has been called unknown.
    Unknown,
    /// It began as a transaction while some router had not reported on a loss.
    Begun,
}

impl Bit {
    fn field(self) -> &'static str {
        match self {
            Self::Fenced => "numbers",
            Self::Written => "written",
            Self::Proven => "aborted",
            Self::Unknown => "unknown",
            Self::Begun => "begun",
        }
    }
}

impl Fences<'_> {
    pub(super) async fn add(self, id: TransactionId, is_beside_write: bool) -> Result<(), Cause> {
        let (filter, bit) = fence_of(id);
        let change = match is_beside_write {
            true => rawdoc! { "$bit": { "numbers": { "or": bit }, "written": { "or": bit } } },
            false => rawdoc! { "$bit": { "numbers": { "or": bit } } },
        };
        self.0.upsert_in_catalog(SystemCollection::Fences, filter, change).await
    }

    /// Follows `add`. A standby drains its source only after the stop, and so gets every fence from before that, but maybe no later one.
    pub(super) async fn check_travels(self, id: TransactionId) -> Result<(), Cause> {
        let mode = self.0.cluster_mode().await?;
        if mode.kind == ModeKind::Stopped && !self.has_own(id, Bit::Proven).await? {
            mode.admit(Writer::Client)?;
        }
        Ok(())
    }

    /// It fences nothing.
    pub(super) async fn set(self, id: TransactionId, fact: Bit) -> Result<(), Cause> {
        let ((filter, bit), field) = (fence_of(id), CString::try_from(fact.field())?);
        let mark = rawdoc! { "$bit": { "numbers": { "or": 0_i64 }, (field): { "or": bit } } };
        self.0.upsert_in_catalog(SystemCollection::Fences, filter, mark).await
    }

    /// Whether the ID has the bit for its own user, or for all users.
    pub(super) async fn has(self, id: TransactionId, fact: Bit) -> Result<bool, Cause> {
        Ok(self.has_own(id, fact).await?
            || self.has_own(TransactionId { session: id.session.anyones(), ..id }, fact).await?)
    }

    pub(super) async fn has_own(self, id: TransactionId, fact: Bit) -> Result<bool, Cause> {
        let (filter, bit) = fence_of(id);
        Ok(self.read(filter, fact.field()).await?.is_some_and(|bits| bits & bit != 0))
    }

    /// Only a session's highest refused number matters; see `recovery::loss_watermarks`.
    pub(super) async fn raise_refused_number(self, id: TransactionId) -> Result<(), Cause> {
        let number = id.number.try_into().unwrap_or(i64::MAX);
        let change = rawdoc! { "$bit": { "numbers": { "or": 0_i64 } }, "$max": { "refused": number } };
        self.0.upsert_in_catalog(SystemCollection::Fences, first_of(id.session), change).await
    }

    pub(super) async fn refused_numbers(self) -> Result<BTreeMap<SessionId, u64>, Cause> {
        let mut refused = BTreeMap::new();
        let note = async |fences: Document| {
            refused.insert(first_id_in(&fences)?.session, trusted(&fences).get_i64("refused")?.cast_unsigned());
            Ok(())
        };
        self.0.walk_catalog(SystemCollection::Fences, rawdoc! { "refused": { "$exists": true } }, note).await?;
        Ok(refused)
    }

    /// For a transaction that began in this epoch, and has asked to commit; see `recovery::new_numbers`.
    pub(super) async fn lower_first_commit(self, id: TransactionId, epoch: bson::Timestamp) -> Result<(), Cause> {
        let (field, number) = (CString::try_from(field_of(epoch))?, i64::try_from(id.number).unwrap_or(i64::MAX));
        let change = rawdoc! { "$bit": { "numbers": { "or": 0_i64 } }, "$min": { (field): number } };
        self.0.upsert_in_catalog(SystemCollection::Fences, first_of(id.session), change).await
    }

    /// The lowest number that the session is known to have begun in this epoch, and asked to commit.
    pub(super) async fn first_commit(self, session: SessionId, epoch: bson::Timestamp) -> Result<Option<u64>, Cause> {
        Ok(self.read(first_of(session), &field_of(epoch)).await?.map(i64::cast_unsigned))
    }

    async fn read(self, filter: RawDocumentBuf, field: &str) -> Result<Option<i64>, Cause> {
        let found = Box::pin(self.0.read_catalog(SystemCollection::Fences, filter)).await?;
        let Some(fences) = found.first() else { return Ok(None) };
        Ok(trusted(fences).get(field)?.and_then(RawBsonRef::as_i64))
    }
}

impl Coordinator {
    /// On behalf of a group that may not have the fences yet.
    pub(crate) async fn check_fence(&self, id: TransactionId) -> Result<(), Cause> {
        if self.is_fenced(id).await? { Err(Cause::new(Code::TransactionTooOld, FENCED)) } else { Ok(()) }
    }

    /// As `check_fence`, but for a write, which may have been applied in part before a transaction's commit fenced its number.
    pub(crate) async fn check_not_called_aborted(&self, id: TransactionId) -> Result<(), Cause> {
        match self.check_fence(id).await {
            Err(cause) if cause.code == Code::TransactionTooOld && Fences(self).has(id, Bit::Written).await? => Ok(()),
            checked => checked,
        }
    }

    pub(crate) async fn is_fenced(&self, id: TransactionId) -> Result<bool, Cause> {
        Fences(self).has(id, Bit::Fenced).await
    }

    /// Makes a new group refuse every ID that was reported aborted before it was listed.
    pub(crate) async fn pass_on_fences(&self, group: GroupId) -> Result<(), Cause> {
        let mut polls = VecDeque::new();
        let pass_on = async |fences: Document| {
            let (first, numbers) = (first_id_in(&fences)?, trusted(&fences).get_i64(Bit::Fenced.field())?);
            for place in (0..FENCES_PER_DOCUMENT).filter(|place| numbers >> place & 1 == 1) {
                let id = TransactionId { number: first.number | place, ..first };
                polls.push_back(self.call(group, request::Poll { id, attempt: None }, None));
            }
            while polls.len() > FENCES_IN_FLIGHT_MAX
                && let Some(oldest) = polls.pop_front()
            {
                oldest.await?;
            }
            Ok(())
        };
        self.walk_catalog(SystemCollection::Fences, rawdoc! {}, pass_on).await?;
        for poll in polls {
            poll.await?;
        }
        Ok(())
    }
}

/// The IDs that one of the catalog's documents keeps from ever committing.
pub(crate) fn fenced_in(fences: &Document) -> Result<Outcomes, Cause> {
    let bits = |bit: Bit| trusted(fences).get_i64(bit.field()).unwrap_or(0);
    let (first, fenced) = (first_id_in(fences)?, bits(Bit::Fenced) & !bits(Bit::Written));
    Ok(Outcomes { bits: fenced.to_le_bytes().to_vec().into(), ..Outcomes::only(first) })
}

fn first_id_in(fences: &Document) -> Result<TransactionId, Cause> {
    decode(trusted(fences).get_binary("_id")?.bytes).map_err(|_| unexpected_reply())
}

/// The filter that finds its document, and its bit there.
fn fence_of(id: TransactionId) -> (RawDocumentBuf, i64) {
    let place = id.number % FENCES_PER_DOCUMENT;
    let first = TransactionId { number: id.number - place, ..id };
    (rawdoc! { "_id": Binary { subtype: BinarySubtype::Generic, bytes: encode(&first) } }, 1 << place)
}

/// The filter that finds a session's first document, which also keeps what is known of the whole session.
fn first_of(session: SessionId) -> RawDocumentBuf {
    fence_of(TransactionId { session, number: 0 }).0
}

fn field_of(epoch: bson::Timestamp) -> String {
    format!("new_in_{}_{}", epoch.time, epoch.increment)
}
