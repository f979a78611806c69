//! A client's command at the gate: what is known of it there, and the place that it then holds.

use std::hash::{BuildHasher, Hash, Hasher};

use bson::{RawBsonRef, RawDocument};
use rustc_hash::{FxBuildHasher, FxHasher};
use waybill_catalog::Groups;
use waybill_document::{Code, field, first_field, trusted};
use waybill_protocol::{Change, GroupId, Request, TransactionId};

use super::{Context, Mode, Operation, Operations};
use crate::error::{Advice, Error, Result};
use crate::runtime::{Awaited, Entrant, Hotspot, Place, Rerun, Tenant};
use crate::transaction::Start;

/// A longer filter is not parsed before it has been admitted.
const FILTER_BYTES_MAX: usize = 1 << 10;

/// A read or a write, before anything has been done for it.
pub struct Arrival<'a> {
    pub tenant: Tenant,
    pub command: &'a str,
    pub database: &'a str,
    pub collection: &'a str,
}

/// What shows which groups a command will use. Its first statement stands for a batch.
pub enum Heading<'a> {
    Filter(&'a RawDocument),
    Insert(&'a RawDocument),
    Unknown,
}

impl Operations {
    /// Waits until there is room for the command, and takes that time off the limit in its `context`. It comes before `begin`, and
    /// the place goes to `Operation::keep_place`. A command of a transaction that has begun needs none, and never waits.
    pub async fn admit<'a>(
        &self,
        context: &mut Context,
        arrival: Arrival<'_>,
        heading: impl FnOnce() -> Heading<'a>,
    ) -> Result<Option<Place>> {
        let id = match (context.mode, context.session) {
            (Mode::Transaction { start: false, .. }, _) => return Ok(None),
            (Mode::Transaction { number, .. }, Some(session)) => Some(TransactionId { session, number }),
            _ => None,
        };
        let (age, lost_over) = match id.map(|id| self.start_of(id)) {
            Some(Start::Repeated) => return Ok(None),
            Some(Start::Rerun { age, lost_over }) => (Some(age), lost_over),
            Some(Start::Fresh) | None => (None, None),
        };
        let rerun = age.zip(lost_over).map(|(age, hotspot)| Rerun { age, hotspot });
        let Arrival { tenant, command, database, collection } = arrival;
        let kind = FxBuildHasher.hash_one((tenant, command, database, collection, id.is_some()));
        let (entrant, limit) = (
            Entrant { tenant, kind, begins_transaction: id.is_some(), age, rerun },
            self.time_limit(context.time_limit),
        );
        let entered =
            self.enter_gate(entrant, limit.clone(), || self.groups_for(database, collection, heading())).await;
        context.time_limit = limit.left();
        let cause = match entered {
            Ok(place) => return Ok(Some(place)),
            Err(cause) => cause,
        };
        let advice = match id {
            _ if cause.code != Code::IngressRequestRateLimitExceeded => Advice::None,
            Some(id) if Box::pin(self.abort_for_failure(id, context.time_limit)).await => Advice::RerunTransaction,
            Some(_) => Advice::HangUp,
            None => Advice::BackOff,
        };
        Err(Error { cause, advice })
    }

    /// It is a guess from the cached route, and a wrong one costs only time. A view, or a collection whose route has yet to be read,
    /// may be anywhere.
    fn groups_for(&self, database: &str, collection: &str, heading: Heading<'_>) -> Groups {
        let Some(route) = self.routes().get(&[database, ".", collection].concat()) else {
            return self.directory().groups().into();
        };
        let groups = match heading {
            Heading::Filter(filter) if filter.as_bytes().len() <= FILTER_BYTES_MAX => route.owners(filter).ok(),
            Heading::Insert(document) => route.owner(document).ok().map(|group| Groups::from_iter([group])),
            Heading::Filter(_) | Heading::Unknown => None,
        };
        groups.unwrap_or_else(|| route.groups().into())
    }
}

impl Operation {
    /// A transaction keeps it until it ends.
    pub fn keep_place(&mut self, place: Option<Place>) {
        match self.transaction_mut() {
            Some(transaction) => transaction.place = transaction.place.take().or(place),
            None => self.place = place,
        }
        self.note_awaited(Awaited::Work);
    }

    /// Comes before a request that it will wait for.
    pub(super) fn note_asking(&self, group: GroupId) {
        if self.transaction().is_some() {
            self.note_awaited(if self.worker.is_troubled(group) { Awaited::Election } else { Awaited::Answer(group) });
        }
    }

    pub(super) fn note_awaited(&self, awaited: Awaited) {
        self.place().inspect(|place| place.note_awaited(awaited, self.worker.now().instant));
    }

    pub(super) fn place(&self) -> Option<&Place> {
        self.transaction().map_or(self.place.as_ref(), |transaction| transaction.place.as_ref())
    }
}

/// The document that a write is after. Only the fields that its filter equates count, since guards differ from one statement to the next.
pub(super) fn hotspot_of(group: GroupId, request: &Request) -> Option<Hotspot> {
    let Request::Write(write) = request else { return None };
    let mut hasher = FxHasher::default();
    write.collection.id.hash(&mut hasher);
    if let Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } =
        &write.statements.first()?.change
        && target.query.filter.len() <= FILTER_BYTES_MAX
    {
        for (_, value) in trusted(&target.query.filter).iter().flatten() {
            match value.as_document().and_then(|operators| field(operators, "$eq")).unwrap_or(value) {
                RawBsonRef::Int32(number) => i64::from(number).hash(&mut hasher),
                RawBsonRef::Int64(number) => number.hash(&mut hasher),
                RawBsonRef::String(text) => text.hash(&mut hasher),
                RawBsonRef::ObjectId(id) => id.hash(&mut hasher),
                RawBsonRef::Binary(binary) => binary.bytes.hash(&mut hasher),
                RawBsonRef::Double(number) => number.to_bits().hash(&mut hasher),
                RawBsonRef::Decimal128(number) => number.bytes().hash(&mut hasher),
                RawBsonRef::DateTime(date) => date.timestamp_millis().hash(&mut hasher),
                RawBsonRef::Document(whole) if first_field(whole).is_some_and(|(name, _)| !name.starts_with('$')) => {
                    whole.as_bytes().hash(&mut hasher)
                }
                _ => {}
            }
        }
    }
    Some(Hotspot { group, document: hasher.finish() })
}
