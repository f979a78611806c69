//! Finding the collections that a vouched catalog has yet to take back, since it had forgotten their group too.

use std::collections::BTreeSet;

use super::Rounds;
use crate::reshape::census::Census;
use crate::reshape::jobs::Subject;

impl Rounds {
    pub(super) fn adopt_strays(&self, census: &Census) {
        if !self.worker.may_catalog_have_forgotten() {
            return;
        }
        let listed = BTreeSet::from_iter(census.entries.iter().map(|entry| entry.id));
        let owned = census.holdings.all().filter(|(_, held)| held.owns_keys).map(|(_, held)| held.collection.id);
        for id in owned.filter(|id| !id.is_system() && !listed.contains(id)) {
            let stray = (id, census.groups.len());
            if !self.memory.borrow().strays.contains(&stray) {
                self.start(Subject::Collection(id), async move |this| {
                    this.worker.adopt_stray(id).await?;
                    this.memory.borrow_mut().strays.insert(stray);
                    Ok(())
                });
            }
        }
    }
}
