//! Which cluster a group is part of.
//!
//! Invariant: a group only ever holds one catalog's collections. Each catalog numbers its own from the same start, so a
//! second would take the first's documents for its own. `addShard` enrols a group before it lists it.

use waybill_document::{Code, Error};
use waybill_protocol::GroupIncarnation;
use waybill_storage::{Store, StoreError};

use crate::base::keys;
use crate::log::Log;
use crate::log::overlay::Overlay;

/// The incarnation of that catalog.
pub(crate) struct Enrolment(Option<GroupIncarnation>);

impl Enrolment {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Overlay::default().view(store).record(keys::ENROLMENT).map(Self)
    }

    pub(crate) fn cluster(&self) -> Option<GroupIncarnation> {
        self.0
    }

    pub(crate) fn enrol(&mut self, log: &mut Log, cluster: GroupIncarnation) -> Result<(), Error> {
        match self.0 {
            None => {
                self.0 = Some(cluster);
                log.put_record(keys::ENROLMENT, &cluster);
                Ok(())
            }
            Some(own) if own == cluster => Ok(()),
            Some(_) => Err(Error::new(Code::IllegalOperation, "the group has been added to another cluster")),
        }
    }
}
