//! A user as a command sees it: each right that the command finds is noted, since what it leaves open rests on those.

use std::cell::RefCell;
use std::ops::Deref;

use waybill_catalog::Action::{self, *};
use waybill_catalog::{STAGING_DATABASE, STAGING_PROGRESS, User};
use waybill_document::WorkMeter;
use waybill_router::{Grounds, Right};

pub(crate) struct Rights<'a> {
    pub(super) user: &'a User,
    pub(super) used: &'a RefCell<Grounds>,
    /// Nothing is allowed once the meter has passed that much work.
    pub(super) budget: Option<(WorkMeter, usize)>,
}

impl Rights<'_> {
    /// On all of the database's collections.
    pub(crate) fn may(&self, action: Action, database: &str) -> bool {
        self.has_on_data(action, database, "")
    }

    /// MongoDB keeps users in a `system.` collection. Waybill does not, but such names stay closed to ordinary roles.
    pub(crate) fn may_use(&self, action: Action, database: &str, collection: &str) -> bool {
        if (action, database, collection) == (Read, STAGING_DATABASE, STAGING_PROGRESS) && self.may_on_cluster(Restore)
        {
            return true;
        }
        let is_reserved = collection.starts_with("system.") && !matches!(collection, "system.js" | "system.views");
        let looks = matches!(action, Read | Watch | ListIndexes | CollStats | IndexStats);
        self.has_on_data(action, database, collection)
            && (!is_reserved || self.may_on_cluster(if looks { Backup } else { Restore }))
    }

    /// As `may_use`, for a `database.collection`.
    pub(crate) fn may_on(&self, action: Action, namespace: &str) -> bool {
        let (database, collection) = namespace.split_once('.').unwrap_or((namespace, ""));
        self.may_use(action, database, collection)
    }

    pub(crate) fn may_on_any_database(&self, action: Action) -> bool {
        self.has(Right::OnData(action, String::new(), String::new()))
    }

    /// By a built-in role's `wide` action on the cluster, or by the action of this name in a custom role.
    pub(crate) fn may_run(&self, wide: Action, narrow: &'static str) -> bool {
        self.may_on_cluster(wide) || self.may_on_cluster(Other(narrow))
    }

    pub(crate) fn may_on_cluster(&self, action: Action) -> bool {
        self.has(Right::OnCluster(action))
    }

    /// Whatever is put in the staging database passes for an unfinished restore, which stops backups.
    fn has_on_data(&self, action: Action, database: &str, collection: &str) -> bool {
        let stages = database == STAGING_DATABASE
            && matches!(action, CreateCollection | CreateIndex | Insert | Update | Remove | Shard);
        self.has(Right::OnData(action, database.to_owned(), collection.to_owned()))
            && (!stages || self.may_on_cluster(Restore))
    }

    fn has(&self, right: Right) -> bool {
        let is_held =
            self.budget.as_ref().is_none_or(|(meter, work)| meter.read() <= *work) && right.is_held_by(self.user);
        if is_held {
            self.used.borrow_mut().add(right, self.user);
        }
        is_held
    }
}

impl Deref for Rights<'_> {
    type Target = User;

    fn deref(&self) -> &User {
        self.user
    }
}
