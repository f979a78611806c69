//! Taking a group out of a set that must keep one: the active groups, or a zone.
//!
//! Other routers may be taking out other groups. Each claims its own, cancels any claim on the one that is to stay, and
//! goes on only if its own claim has survived. So the group that the latest of them relies on does stay. A claim
//! binds nobody, so it does no harm if its router dies.

use std::time::Duration;

use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::SystemCollection;
use waybill_protocol::GroupId;

use super::Ddl;
use crate::error::Cause;

/// Two can cancel each other's claims, so each tries again after a random pause.
const RIVAL_PAUSE_MILLIS_MAX: u64 = 100;

impl Ddl {
    /// The set is the groups that match the filter `set`, and `leave` is the update that takes one out. If false, look again.
    pub(crate) async fn leave_if_other_stays(
        &self,
        group: GroupId,
        staying: GroupId,
        set: &RawDocument,
        leave: RawDocumentBuf,
    ) -> Result<bool, Cause> {
        self.leave_if(group, set, leave, self.rely_on(staying, set)).await
    }

    /// As that, for any condition whose breaker would call `rely_on` for this group.
    pub(super) async fn leave_if(
        &self,
        group: GroupId,
        set: &RawDocument,
        mut leave: RawDocumentBuf,
        may_leave: impl Future<Output = Result<bool, Cause>>,
    ) -> Result<bool, Cause> {
        let claim = self.random() as i64;
        leave.append(cstr!("$unset"), rawdoc! { "claim": 1 });
        let has_left = self.update_group(group, set.to_owned(), rawdoc! { "$set": { "claim": claim } }).await?
            && may_leave.await?
            && self.update_group(group, rawdoc! { "claim": claim }, leave).await?;
        if !has_left {
            self.sleep(Duration::from_millis(self.random() % RIVAL_PAUSE_MILLIS_MAX)).await;
        }
        Ok(has_left)
    }

    /// Whether the group is in the set. If so, it leaves only by a condition that is tested after this.
    pub(super) async fn rely_on(&self, group: GroupId, set: &RawDocument) -> Result<bool, Cause> {
        self.update_group(group, set.to_owned(), rawdoc! { "$unset": { "claim": 1 } }).await
    }

    async fn update_group(
        &self,
        group: GroupId,
        mut filter: RawDocumentBuf,
        update: RawDocumentBuf,
    ) -> Result<bool, Cause> {
        filter.append(cstr!("_id"), i64::from(group.0));
        self.replace_in_catalog(SystemCollection::Groups, filter, update).await
    }
}
