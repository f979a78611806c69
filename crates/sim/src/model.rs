//! The documents that workloads use, and what each of their statements means.
//!
//! Every write adds its own number to its document's *log*, so a document names all the writes that made it. An item's
//! log is an array. An account's is one new field for each write, since increments can share a document with that.
//! *Accounts* are never deleted, and their final logs give the order of their versions. *Items* come and go, and each
//! has one writer, whose own order is the item's.

use std::fmt;
use std::ops::RangeInclusive;

use bson::{Document, doc};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Collection {
    Accounts,
    Items,
}

impl Collection {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Accounts => "accounts",
            Self::Items => "items",
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub collection: Collection,
    pub id: i32,
}

impl Key {
    /// The usual shard key. Items have few sites, so that they compete for the codes that are unique within one.
    pub(crate) fn site(self) -> i32 {
        match self.collection {
            Collection::Accounts => self.id % 8,
            Collection::Items => self.id % 3,
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.collection.name(), self.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct WriteId(pub u16);

impl WriteId {
    const MARKER: [u8; 4] = *b"WrId";

    /// A marker, so that the number can be found on a disk without knowing the log's format, and the number twice, so
    /// that one copy survives a delta that leaves out a common suffix.
    fn stored(self) -> i64 {
        (i64::from(self.0) * 0x1_0001) << 32 | i64::from(u32::from_le_bytes(Self::MARKER))
    }

    pub(crate) fn found_in(bytes: &[u8]) -> impl Iterator<Item = WriteId> {
        memchr::memmem::find_iter(bytes, &Self::MARKER)
            .filter_map(|at| Some(WriteId(u16::from_le_bytes(*bytes[at + Self::MARKER.len()..].first_chunk()?))))
    }

    pub(crate) fn log_of(document: &Document) -> Option<Vec<WriteId>> {
        let parse = |stored: i64| Some(WriteId((stored >> 32) as u16)).filter(|id| id.stored() == stored);
        let fields = document.iter().filter(|(name, _)| name.starts_with('w')).map(|(_, entry)| entry);
        document.get_array("log").ok()?.iter().chain(fields).map(|entry| parse(entry.as_i64()?)).collect()
    }
}

/// A document's contents, with its log reduced to a length and a hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Row {
    pub balance: i32,
    pub tag: i32,
    pub code: i32,
    writes: u32,
    log_hash: u32,
}

impl Row {
    pub(crate) const NEW_ACCOUNT: Row = Row { balance: 20, tag: 0, code: 0, writes: 0, log_hash: 0 };

    pub(crate) fn parse(collection: Collection, document: &Document) -> Option<(Key, Row)> {
        let field = |name| document.get_i32(name).ok();
        let key = Key { collection, id: field("_id")? };
        let row = Row { balance: field("balance")?, tag: field("tag")?, code: field("code")?, ..Row::default() };
        (field("site")? == key.site()).then_some((key, WriteId::log_of(document)?.into_iter().fold(row, Row::logged)))
    }

    pub(crate) fn document(self, key: Key, log: Option<WriteId>) -> Document {
        let log = Vec::from_iter(log.map(WriteId::stored));
        doc! {"_id": key.id, "site": key.site(), "balance": self.balance, "tag": self.tag, "code": self.code, "log": log}
    }

    fn logged(self, write: WriteId) -> Row {
        Row {
            writes: self.writes + 1,
            log_hash: (self.log_hash ^ !u32::from(write.0)).wrapping_mul(0x9e37_79b1),
            ..self
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Filter {
    pub collection: Collection,
    pub ids: Option<RangeInclusive<i32>>,
    pub site: Option<i32>,
    pub code: Option<i32>,
    pub tags: Option<RangeInclusive<i32>>,
    pub balance_min: Option<i32>,
    pub balance_max: Option<i32>,
}

impl Filter {
    pub(crate) fn all(collection: Collection) -> Self {
        Self { collection, ids: None, site: None, code: None, tags: None, balance_min: None, balance_max: None }
    }

    pub(crate) fn one(key: Key, with_site: bool) -> Self {
        Self { ids: Some(key.id..=key.id), site: with_site.then(|| key.site()), ..Self::all(key.collection) }
    }

    /// To those whose `_id`, balance or tag is also in this range.
    pub(crate) fn narrowed(mut self, field: &str, to: RangeInclusive<i32>) -> Self {
        if field == "balance" {
            let balance_max = Some(self.balance_max.unwrap_or(i32::MAX).min(*to.end()));
            return Self { balance_min: self.balance_min.max(Some(*to.start())), balance_max, ..self };
        }
        let range = if field == "_id" { &mut self.ids } else { &mut self.tags };
        let old = range.take().unwrap_or(to.clone());
        *range = Some(*old.start().max(to.start())..=*old.end().min(to.end()));
        self
    }

    /// The only document that this could match, if it names one.
    pub(crate) fn key(&self) -> Option<Key> {
        let ids = self.ids.as_ref().filter(|ids| ids.start() == ids.end())?;
        Some(Key { collection: self.collection, id: *ids.start() })
    }

    /// Whether some version of the document could match.
    pub(crate) fn covers(&self, key: Key) -> bool {
        key.collection == self.collection
            && self.ids.as_ref().is_none_or(|ids| ids.contains(&key.id))
            && self.site.is_none_or(|site| site == key.site())
    }

    pub(crate) fn select(&self, key: Key, row: Option<Row>) -> Option<Row> {
        row.filter(|row| {
            self.covers(key)
                && self.code.is_none_or(|code| code == row.code)
                && self.tags.as_ref().is_none_or(|tags| tags.contains(&row.tag))
                && self.balance_min.is_none_or(|least| row.balance >= least)
                && self.balance_max.is_none_or(|most| row.balance <= most)
        })
    }

    pub(crate) fn document(&self) -> Document {
        let mut filter = Document::new();
        let [site, code] = [self.site, self.code].map(|value| value.map(|value| value..=value));
        for (field, range) in [("_id", &self.ids), ("site", &site), ("code", &code), ("tag", &self.tags)] {
            match range.as_ref().map(|range| (*range.start(), *range.end())) {
                Some((low, high)) if low == high => filter.insert(field, low),
                Some((low, high)) if field == "tag" && high - low == 1 => {
                    filter.insert(field, doc! {"$in": [low, high]})
                }
                Some((low, high)) => filter.insert(field, doc! {"$gte": low, "$lte": high}),
                None => None,
            };
        }
        let bounds = [("$gte", self.balance_min), ("$lte", self.balance_max)];
        let bounds: Document =
            bounds.iter().filter_map(|&(name, bound)| Some((name.to_owned(), bound?.into()))).collect();
        if !bounds.is_empty() {
            filter.insert("balance", bounds);
        }
        filter
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub id: WriteId,
    pub filter: Filter,
    pub effect: Effect,
    pub many: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Effect {
    Insert { tag: i32, code: i32 },
    Upsert { tag: i32, code: i32 },
    Add { amount: i32, tag: Option<i32> },
    SetBalance(i32),
    Delete,
}

impl Write {
    /// What the document becomes, if the statement changes it.
    pub(crate) fn apply(&self, key: Key, before: Option<Row>) -> Option<Option<Row>> {
        let after = match (self.effect, self.filter.select(key, before)) {
            _ if !self.filter.covers(key) => return None,
            (Effect::Insert { .. }, Some(_)) => return None,
            (Effect::Insert { tag, code } | Effect::Upsert { tag, code }, row) => {
                Row { tag, code, ..row.unwrap_or_default() }
            }
            (_, None) => return None,
            (Effect::Add { amount, tag }, Some(row)) => {
                Row { balance: row.balance + amount, tag: tag.unwrap_or(row.tag), ..row }
            }
            (Effect::SetBalance(balance), Some(row)) => Row { balance, ..row },
            (Effect::Delete, Some(_)) => return Some(None),
        };
        Some(Some(after.logged(self.id)))
    }

    /// An `insert`, `update` or `delete` command.
    pub(crate) fn command(&self) -> Document {
        let (collection, filter) = (self.filter.collection.name(), self.filter.document());
        match (self.effect, self.filter.key()) {
            (Effect::Insert { tag, code }, Some(key)) => {
                doc! {"insert": collection, "documents": [Row { tag, code, ..Row::default() }.document(key, Some(self.id))]}
            }
            (Effect::Delete, _) => {
                doc! {"delete": collection, "deletes": [{"q": filter, "limit": i32::from(!self.many)}]}
            }
            _ => doc! {"update": collection, "updates": [self.update_statement()]},
        }
    }

    pub(crate) fn update_statement(&self) -> Document {
        let upsert = matches!(self.effect, Effect::Upsert { .. });
        doc! {"q": self.filter.document(), "u": self.operators(), "multi": self.many, "upsert": upsert}
    }

    /// The same update as a `findAndModify` that returns the new document.
    pub(crate) fn find_and_modify(&self) -> Document {
        let (collection, upsert) = (self.filter.collection.name(), matches!(self.effect, Effect::Upsert { .. }));
        doc! {
            "findAndModify": collection, "query": self.filter.document(), "update": self.operators(),
            "new": true, "upsert": upsert,
        }
    }

    fn operators(&self) -> Document {
        let (added, mut set) = match self.effect {
            Effect::Upsert { tag, code } => (Some(0), doc! {"tag": tag, "code": code}),
            Effect::Add { amount, tag } => (Some(amount), tag.map_or_else(Document::new, |tag| doc! {"tag": tag})),
            Effect::SetBalance(balance) => (None, doc! {"balance": balance}),
            Effect::Insert { .. } | Effect::Delete => unreachable!("{self:?} is not an update"),
        };
        let mut operators = added.map_or_else(Document::new, |added| doc! {"$inc": {"balance": added}});
        match self.filter.collection {
            Collection::Accounts => set.insert(format!("w{}", self.id.0), self.id.stored()),
            Collection::Items => operators.insert("$push", doc! {"log": self.id.stored()}),
        };
        if !set.is_empty() {
            operators.insert("$set", set);
        }
        operators
    }
}
