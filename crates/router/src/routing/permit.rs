//! Permits, with which a client makes sure that a command which it has given up on does nothing later.
//!
//! The catalog counts how often each database's permit has been revoked. A command may carry that number, and then
//! writes to the catalog only while it is current. The client revokes the permit before it repeats a command.
//!
//! Invariant: the permit is checked after an entry has been read, and before that revision of it is replaced. So a copy
//! that passed the check in time competes with the repeat for one revision, and does nothing once the repeat has won.
//! A write of documents checks it once it has found its collection, so it never reaches one that was made afterwards.
//! A change that is cut short is left as if its router had died. Any tool may revoke, and others just ask again.
//!
//! Accepting a group's loss voids every permit, since what a tool has loaded so far may have gone with it.

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::{Code, trusted};

use super::Routing;
use crate::error::{Cause, Result};

#[derive(Clone, Debug)]
pub struct Permit {
    pub database: String,
    /// The cluster's losses in its upper half, and the database's revocations in the lower.
    pub number: u64,
}

impl Permit {
    /// How many had been accepted when it was given.
    pub fn losses(&self) -> u64 {
        self.number >> 32
    }
}

impl Routing {
    /// Whether this is the work of a restore or an import, which alone take permits. They put back what a cluster once
    /// held, even if today's rules would not let it be made.
    pub(crate) fn is_tool(&self) -> bool {
        self.permit().is_some()
    }

    pub(crate) async fn check_permit(&self) -> Result<(), Cause> {
        match self.permit() {
            Some(permit) if self.permit_number(&permit.database).await? != permit.number => {
                Err(Cause::new(Code::PermitRevoked, "the command's permit has been revoked"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn permit_number(&self, database: &str) -> Result<u64, Cause> {
        let found = self.read_catalog(SystemCollection::Counters, counter_of(database)).await?;
        let mut number = found.first().map_or(Ok(0), |counter| trusted(counter).get_i64("used"))? as u64;
        for group in self.read_catalog(SystemCollection::Groups, rawdoc! { "losses": { "$gt": 0 } }).await? {
            number += u64::from(GroupEntry::from_document(trusted(&group))?.losses) << 32;
        }
        Ok(number)
    }
}

pub(crate) fn counter_of(database: &str) -> RawDocumentBuf {
    rawdoc! { "_id": format!("permits.{database}") }
}
