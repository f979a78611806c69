//! The musters that this group takes as a donor, and the latest that it has been brought of each other group.

use waybill_protocol::{Founding, GroupId, Muster};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::halt::decode_row;
use crate::keys;
use crate::shard::Shard;

const ATTEMPTS_PER_ROW: usize = 64;

impl Shard {
    pub(crate) fn take_muster(&mut self, founding: Founding) -> Muster {
        let open = self.open.iter().map(|(attempt, _)| attempt);
        let present = open.chain(self.sealed.iter().map(|sealed| sealed.ballot.attempt)).collect();
        let muster = Muster { group: self.group, founding, term: self.term, time: self.tick(), present };
        self.effort += muster.present.len() / ATTEMPTS_PER_ROW;
        muster
    }

    pub(crate) fn keep_muster(&mut self, store: &dyn Store, muster: &Muster) -> Result<(), StoreError> {
        let kept = self.muster_of(store, muster.group, muster.founding)?;
        if kept.is_none_or(|kept| kept.moment() < muster.moment()) {
            self.overlay.put_record(keys::muster(muster.group, muster.founding), muster);
        }
        Ok(())
    }

    pub(crate) fn muster_of(
        &self,
        store: &dyn Store,
        group: GroupId,
        founding: Founding,
    ) -> Result<Option<Muster>, StoreError> {
        self.overlay.view(store).record(&keys::muster(group, founding))
    }

    pub(crate) fn kept_musters(&self, store: &dyn Store) -> Result<Vec<Muster>, StoreError> {
        let [start, end] = keys::MUSTERS;
        let scan = Scan { table: Table::Records, start, end, reverse: false, one_document: false };
        let (mut rows, mut musters) = (self.overlay.view(store).scan(scan), Vec::new());
        while rows.advance()? {
            musters.push(decode_row(rows.value())?);
        }
        Ok(musters)
    }
}
