//! The rights that a cursor or an open transaction rests on; see `access::grounds`.

use std::collections::BTreeMap;

use waybill_catalog::{Action, User};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// On a database and a collection. An empty name stands for all.
    OnData(Action, String, String),
    OnCluster(Action),
}

/// Each right that was needed, and the widest that the user had it by.
#[derive(Clone, Debug, Default)]
pub struct Grounds(BTreeMap<Right, Right>);

/// Past this only the widest are kept. Each of those comes from one of the user's roles or privileges, which bounds their number.
const NEEDED_MAX: usize = 256;

impl Right {
    pub fn is_held_by(&self, user: &User) -> bool {
        match self {
            Self::OnData(action, database, collection) => user.may(*action, database, collection),
            Self::OnCluster(action) => user.may_on_cluster(*action),
        }
    }

    /// Those that bring it with them, the widest first.
    fn wider(&self) -> Vec<Self> {
        let Self::OnData(action, database, _) = self else { return Vec::new() };
        let databases = (database != "config").then_some("").into_iter().chain([database.as_str()]);
        databases.map(|database| Self::OnData(*action, database.to_owned(), String::new())).collect()
    }
}

impl Grounds {
    /// For a right that the user has.
    pub fn add(&mut self, needed: Right, user: &User) {
        if self.0.contains_key(&needed) {
            return;
        }
        let wider = needed.wider();
        if self.0.len() < NEEDED_MAX || !wider.iter().any(|right| self.0.contains_key(right)) {
            self.insert(&needed, wider.iter().find(|right| right.is_held_by(user)).unwrap_or(&needed).clone());
        }
    }

    fn insert(&mut self, needed: &Right, widest: Right) {
        let is_kept = self.0.len() < NEEDED_MAX || self.0.contains_key(needed);
        self.0.insert(if is_kept { needed } else { &widest }.clone(), widest);
    }

    pub(crate) fn extend(&mut self, more: &Self) {
        more.0.iter().for_each(|(needed, widest)| self.insert(needed, widest.clone()));
    }

    pub(crate) fn are_held_by(&self, user: &User) -> bool {
        self.0.keys().all(|right| right.is_held_by(user))
    }
}
