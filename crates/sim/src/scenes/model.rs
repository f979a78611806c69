//! A few documents, the statements that a transaction may send about them, and what each must then answer.

use std::collections::BTreeMap;

use bson::{Document, doc};

pub(super) const SITES: i32 = 2;
/// Sharded by `site`, with a group for each. Two of its documents may share an `_id`.
pub(super) const ITEMS: &str = "items";
/// Unsharded, and sometimes replaced. Its documents are those of one more site.
pub(super) const NOTES: &str = "notes";
pub(super) const NOTES_SITE: i32 = SITES;
pub(super) const CURSOR_LIMIT: usize = 2;

/// A site and an `_id`.
pub(super) type Key = (i32, i32);
pub(super) type State = BTreeMap<Key, Row>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub ready: bool,
    pub stock: i32,
    /// No two writes give the same one.
    pub stamp: i32,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Statement {
    Get(Key),
    /// Any one of a site's ready documents.
    GetAny(i32),
    /// The first batch of a limited cursor over them.
    Open(i32),
    /// All the rest of that cursor.
    Finish,
    Set(Key, Row),
    /// An update that changes nothing.
    Touch(Key),
    /// The same, of any one of a site's ready documents.
    TouchAny(i32),
    /// Takes the ready document with the latest stamp, and gives it this site.
    Claim {
        from: i32,
        to: i32,
    },
    /// A guarded increment.
    Take(Key),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// As they were before any change.
    Rows(Vec<(Key, Row)>),
    Matched(bool),
    Duplicate,
}

/// A transaction that runs alone on one state.
pub(super) struct Replay {
    pub state: State,
    /// Every version that it could have been shown.
    versions: Vec<(Key, Row)>,
    pub written: Vec<Key>,
    /// Otherwise "any one" must be the first, as it is at one snapshot.
    takes_any_match: bool,
}

impl Row {
    pub(super) fn update(self) -> Document {
        doc! {"$set": {"ready": self.ready, "stock": self.stock, "stamp": self.stamp}}
    }

    pub(super) fn parse(document: &Document) -> Option<(Key, Self)> {
        let number = |name| document.get_i32(name).ok();
        let row = Self { ready: document.get_bool("ready").ok()?, stock: number("stock")?, stamp: number("stamp")? };
        Some(((number("site")?, number("_id")?), row))
    }
}

impl Statement {
    pub(super) fn command(self, cursor: (i32, i64)) -> Document {
        let ready = |site| doc! {"site": site, "ready": true};
        let modify = |site, query, update| doc! {"findAndModify": name_of(site), "query": query, "update": update};
        let no_change = || doc! {"$unset": {"absent": 1}};
        match self {
            Self::Get(key) => doc! {"find": name_of(key.0), "filter": filter_on(key)},
            Self::GetAny(site) => doc! {"find": name_of(site), "filter": ready(site), "limit": 1},
            Self::Open(site) => {
                doc! {"find": name_of(site), "filter": ready(site), "limit": CURSOR_LIMIT as i32, "batchSize": 1}
            }
            Self::Finish => doc! {"getMore": cursor.1, "collection": name_of(cursor.0)},
            Self::Set(key, row) => modify(key.0, filter_on(key), row.update()),
            Self::Touch(key) => modify(key.0, filter_on(key), no_change()),
            Self::TouchAny(site) => modify(site, ready(site), no_change()),
            Self::Claim { from, to } => {
                let mut command = modify(from, ready(from), doc! {"$set": {"site": to, "ready": false}});
                command.insert("sort", doc! {"stamp": -1});
                command
            }
            Self::Take(key) => {
                let mut filter = filter_on(key);
                filter.insert("stock", doc! {"$gte": 1});
                doc! {"update": name_of(key.0), "updates": [{"q": filter, "u": {"$inc": {"stock": -1}}}]}
            }
        }
    }
}

impl Replay {
    /// Absent if some answer is not what this state gives.
    pub(super) fn of(state: &State, told: &[(Statement, Answer)], takes_any_match: bool) -> Option<Self> {
        let versions = state.clone().into_iter().collect();
        let mut replay = Self { state: state.clone(), versions, written: Vec::new(), takes_any_match };
        told.iter().all(|(statement, answer)| replay.explains(*statement, answer)).then_some(replay)
    }

    fn explains(&mut self, statement: Statement, answer: &Answer) -> bool {
        let shows = |row: Option<(Key, Row)>| *answer == Answer::Rows(row.into_iter().collect());
        match (statement, answer) {
            (Statement::Get(key) | Statement::Touch(key), _) => shows(self.get(key)),
            (Statement::GetAny(site) | Statement::TouchAny(site) | Statement::Open(site), _) => {
                shows(self.ready(site).next()) || self.takes_any_match && self.ready(site).any(|row| shows(Some(row)))
            }
            // A later batch may or may not show the writes made since the first.
            (Statement::Finish, Answer::Rows(rows)) => rows.iter().all(|row| self.versions.contains(row)),
            (Statement::Finish, _) => false,
            (Statement::Set(key, new), _) => shows(self.get(key).inspect(|_| self.write(key, Some(new)))),
            (Statement::Claim { from, to }, _) => {
                let Some((key, row)) = self.ready(from).max_by_key(|(_, row)| row.stamp) else { return shows(None) };
                self.write(key, None);
                if self.get((to, key.1)).is_some() {
                    return *answer == Answer::Duplicate;
                }
                self.write((to, key.1), Some(Row { ready: false, ..row }));
                shows(Some((key, row)))
            }
            (Statement::Take(key), _) => {
                let found = self.get(key).filter(|(_, row)| row.stock >= 1);
                found.inspect(|&(_, row)| self.write(key, Some(Row { stock: row.stock - 1, ..row })));
                *answer == Answer::Matched(found.is_some())
            }
        }
    }

    fn get(&self, key: Key) -> Option<(Key, Row)> {
        Some((key, *self.state.get(&key)?))
    }

    fn ready(&self, site: i32) -> impl Iterator<Item = (Key, Row)> {
        self.state.iter().filter(move |(key, row)| key.0 == site && row.ready).map(|(&key, &row)| (key, row))
    }

    fn write(&mut self, key: Key, row: Option<Row>) {
        self.written.push(key);
        self.versions.extend(row.map(|row| (key, row)));
        put(&mut self.state, key, row);
    }
}

pub(super) fn put(state: &mut State, key: Key, row: Option<Row>) {
    match row {
        Some(row) => state.insert(key, row),
        None => state.remove(&key),
    };
}

pub(super) fn name_of(site: i32) -> &'static str {
    if site == NOTES_SITE { NOTES } else { ITEMS }
}

pub(super) fn filter_on((site, id): Key) -> Document {
    doc! {"_id": id, "site": site}
}
