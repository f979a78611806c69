//! Which of the documents that an `updateMany` has sought again by `_id` are the ones that it missed.
//!
//! Invariant: none that it has already updated, or has yet to come to, is taken for one of those.

use std::collections::{BTreeMap, BTreeSet};

use waybill_document::{Code, WorkMeter, field, key, trusted};
use waybill_protocol::Document;

use super::op::id_of;
use crate::error::Cause;

/// An encoded `_id` and shard key. No two documents have the same at one time.
pub(super) type Name = (Vec<u8>, Vec<u8>);

/// By encoded `_id`. Each document is as `Yield::Ids` gives it.
pub(super) struct Families(BTreeMap<Vec<u8>, Family>);

#[derive(Default)]
struct Family {
    missed: BTreeSet<Name>,
    /// The matches when the update began.
    scanned: Vec<Document>,
    /// The matches now.
    found: Vec<Document>,
}

impl Families {
    /// Fails if their names are too much work. The other methods make each at most twice more.
    pub(super) fn new(missed: &[Document], scanned: Vec<Document>, found: Vec<Document>) -> Result<Self, Cause> {
        let (mut families, meter) = (BTreeMap::<_, Family>::new(), WorkMeter::start());
        let name_of = |id: &Document| meter.check().map(|()| name_of(id));
        for id in missed {
            let name = name_of(id)?;
            families.entry(name.0.clone()).or_default().missed.insert(name);
        }
        for id in scanned {
            families.entry(name_of(&id)?.0).or_default().scanned.push(id);
        }
        for id in found {
            families.entry(name_of(&id)?.0).or_default().found.push(id);
        }
        Ok(Self(families))
    }

    pub(super) fn scanned_twins(&self) -> Vec<Document> {
        self.0.values().filter(|family| family.has_twins()).flat_map(|family| family.scanned.clone()).collect()
    }

    /// `stayed` are those of `scanned_twins` that are sure to have kept their shard keys.
    pub(super) fn unwritten(self, stayed: &BTreeSet<Name>) -> Result<Vec<Document>, Cause> {
        let (mut unwritten, has_stayed) = (Vec::new(), |id: &Document| stayed.contains(&name_of(id)));
        for family in self.0.into_values() {
            if !family.has_twins() {
                unwritten.extend(family.found);
                continue;
            }
            let (residents, arrivals): (Vec<_>, Vec<_>) = family.found.into_iter().partition(has_stayed);
            unwritten.extend(residents.into_iter().filter(|id| family.missed.contains(&name_of(id))));
            if family.missed.is_subset(stayed) {
                continue;
            }
            let departures = family.scanned.iter().filter(|id| !has_stayed(id)).count();
            if let Some(arrival) = arrivals.first().filter(|_| departures > 1 || arrivals.len() > 1) {
                let id = bson::Document::try_from(trusted(&id_of(arrival)?)).unwrap_or_default();
                let message = format!(
                    "several documents have {id}, and more than one was inserted, deleted or given a new shard key \
                     during the update, which has stopped part-way since it cannot tell which is which"
                );
                return Err(Cause::new(Code::QueryPlanKilled, message));
            }
            unwritten.extend(arrivals);
        }
        Ok(unwritten)
    }
}

impl Family {
    fn has_twins(&self) -> bool {
        self.scanned.len() > 1 || self.found.len() > 1
    }
}

pub(super) fn name_of(id: &Document) -> Name {
    let mut encoded = Vec::new();
    field(trusted(id), "_id").into_iter().for_each(|id| key::encode(id, &mut encoded).expect("a stored _id has a key"));
    (encoded, trusted(id).get_binary("key").map(|key| key.bytes.to_vec()).unwrap_or_default())
}
