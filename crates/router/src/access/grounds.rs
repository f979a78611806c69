//! The rights that a cursor or an open transaction rests on.
//!
//! Invariant: neither outlasts one of those rights, and the loss of any other right leaves it alone. A command notes its
//! rights and then looks at its user; a refresh changes the user and then looks at what has been noted. So one of the two
//! sees the other, however they interleave.

use waybill_catalog::{Action, User};

use super::Account;
use crate::Operation;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Right {
    OnDatabase(Action, String),
    OnAnyDatabase(Action),
    OnCluster(Action),
}

/// Each comes from one of a user's roles, which bounds their number.
#[derive(Clone, Debug, Default)]
pub struct Grounds(Vec<Right>);

impl Right {
    pub fn is_held_by(&self, user: &User) -> bool {
        match self {
            Self::OnDatabase(action, database) => user.may(*action, database),
            Self::OnAnyDatabase(action) => user.may_on_any_database(*action),
            Self::OnCluster(action) => user.may_on_cluster(*action),
        }
    }
}

impl Grounds {
    pub fn add(&mut self, right: Right) {
        if !self.0.contains(&right) {
            self.0.push(right);
        }
    }

    pub(crate) fn extend(&mut self, more: &Self) {
        more.0.iter().for_each(|right| self.add(right.clone()));
    }

    /// Never for a user who has been dropped.
    pub(crate) fn hold_for(&self, account: &Account) -> bool {
        account.with_user(|user| self.0.iter().all(|right| right.is_held_by(user))) == Some(true)
    }
}

impl Operation {
    /// For a command that has done its work by these rights. Its transaction, and the cursor that it has opened, end if
    /// the user loses one of them, or has lost it meanwhile.
    pub fn rest_on(&self, account: &Account, grounds: &Grounds) {
        let transaction = self.transaction().map(|transaction| transaction.id);
        if let Some(id) = transaction {
            self.worker.process().sessions.rest_on(id, grounds);
        }
        if let Some(cursor) = self.opened_cursor {
            self.worker.process().cursors.rest_on(cursor, grounds);
        }
        if (transaction.is_some() || self.opened_cursor.is_some()) && !grounds.hold_for(account) {
            transaction.into_iter().for_each(|id| self.worker.abort_open(id, LOST_A_RIGHT));
            self.opened_cursor.into_iter().for_each(|cursor| _ = self.worker.kill_cursor(cursor));
        }
    }
}

pub(super) const LOST_A_RIGHT: &str = "its user was dropped, or lost a role that it had used";
