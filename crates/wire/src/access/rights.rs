//! A user as a command sees it: each right that the command finds is noted, since what it leaves open rests on those.

use std::cell::RefCell;
use std::ops::Deref;

use waybill_catalog::{Action, User};
use waybill_router::{Grounds, Right};

use crate::commands::CONFIG_DATABASE;

pub(crate) struct Rights<'a> {
    pub(super) user: &'a User,
    pub(super) used: &'a RefCell<Grounds>,
}

impl Rights<'_> {
    pub(crate) fn may(&self, action: Action, database: &str) -> bool {
        // The wider right first: it is one for all databases, and none of their owners can take it away.
        database != CONFIG_DATABASE && self.may_on_any_database(action)
            || self.has(Right::OnDatabase(action, database.to_owned()))
    }

    pub(crate) fn may_on_any_database(&self, action: Action) -> bool {
        self.has(Right::OnAnyDatabase(action))
    }

    pub(crate) fn may_on_cluster(&self, action: Action) -> bool {
        self.has(Right::OnCluster(action))
    }

    fn has(&self, right: Right) -> bool {
        let is_held = right.is_held_by(self.user);
        if is_held {
            self.used.borrow_mut().add(right);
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
