//! The rights that a cursor or an open transaction rests on; see `access::grounds`.

use waybill_catalog::{Action, User};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Right {
    /// On a database and a collection. An empty name stands for all.
    OnData(Action, String, String),
    OnCluster(Action),
}

/// Each comes from one of a user's roles or privileges, which bounds their number.
#[derive(Clone, Debug, Default)]
pub struct Grounds(Vec<Right>);

impl Right {
    pub fn is_held_by(&self, user: &User) -> bool {
        match self {
            Self::OnData(action, database, collection) => user.may(*action, database, collection),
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

    pub(crate) fn are_held_by(&self, user: &User) -> bool {
        self.0.iter().all(|right| right.is_held_by(user))
    }
}
