//! A client's command at the gate: what is known of it there, and the place that it then holds.

use std::hash::{BuildHasher, Hash, Hasher};

use bson::{RawBsonRef, RawDocument};
use rustc_hash::{FxBuildHasher, FxHasher};
use waybill_catalog::Groups;
use waybill_document::{Code, trusted};
use waybill_protocol::{Change, GroupId, Request, TransactionId};

use super::{Context, Mode, Operation, Operations};
use crate::error::{Advice, Error, Result};
use crate::runtime::{Entrant, Hotspot, Place, Tenant};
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
        let rerun = match id.map(|id| self.start_of(id)) {
            Some(Start::Repeated) => return Ok(None),
            Some(Start::Rerun(rerun)) => Some(rerun),
            Some(Start::Fresh) | None => None,
        };
        let Arrival { tenant, command, database, collection } = arrival;
        let kind = FxBuildHasher.hash_one((tenant, command, database, collection, id.is_some()));
        let (entrant, limit) =
            (Entrant { tenant, kind, begins_transaction: id.is_some(), rerun }, self.time_limit(context.time_limit));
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

    /// It is a guess from the cached route, and a wrong one costs only time.
    fn groups_for(&self, database: &str, collection: &str, heading: Heading<'_>) -> Groups {
        let Some(route) = self.routes().get(&[database, ".", collection].concat()) else { return Groups::new() };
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
            match value {
                RawBsonRef::Int32(number) => i64::from(number).hash(&mut hasher),
                RawBsonRef::Int64(number) => number.hash(&mut hasher),
                RawBsonRef::String(text) => text.hash(&mut hasher),
                RawBsonRef::ObjectId(id) => id.hash(&mut hasher),
                RawBsonRef::Binary(binary) => binary.bytes.hash(&mut hasher),
                _ => {}
            }
        }
    }
    Some(Hotspot { group, document: hasher.finish() })
}
