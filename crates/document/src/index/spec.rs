//! What an index is, and when two are the same.

mod eligibility;
mod keys;
mod options;
mod renewal;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use bson::{RawDocument, rawdoc};

pub use self::keys::IndexKeys;
use super::{
    KeyPattern, KeyVersion, Order, collated,
    special::{self, Special},
};
use crate::{Collation, KeptFilter, Result, filter::Condition, text::TextFields, work};

const SPARE_SUFFIX: &str = ".conversion";

#[derive(Clone, Debug)]
pub struct IndexSpec {
    name: String,
    pattern: KeyPattern,
    unique: bool,
    /// `prepareUnique`: it may hold duplicates, but takes no more.
    refuses_new_duplicates: bool,
    sparse: bool,
    hidden: bool,
    clustered: bool,
    /// Whether it has been pinned as a global index, or as a local one.
    global: Option<bool>,
    /// It changes nothing, since every index is built in the background, but tools compare what they asked for.
    background: Option<bool>,
    expire_after_seconds: Option<i32>,
    partial: Option<KeptFilter>,
    tests_places: bool,
    /// One that is asked for without it takes its collection's. One that is stored without it is simple.
    collation: Option<Collation>,
    special: Option<Arc<Special>>,
    /// Set if the partial filter tests for null, unless the index is older than this rule: see `old_null`.
    null_excludes_undefined: bool,
    key_version: KeyVersion,
}

impl IndexSpec {
    /// The index on `_id` that every collection has.
    pub fn primary() -> &'static Self {
        static PRIMARY: LazyLock<IndexSpec> = LazyLock::new(|| {
            work::for_free(|| IndexSpec::parse(&rawdoc! { "key": { "_id": 1 }, "name": "_id_" }))
                .expect("a legal specification")
        });
        &PRIMARY
    }

    /// Documents are stored by the bytes of their `_id`s. So a collection with a default collation has this index too, which
    /// is listed in place of `primary`.
    pub fn collated_id(collation: Collation) -> Self {
        Self::primary().inheriting(collation)
    }

    pub fn is_collated_id(&self) -> bool {
        !self.collation().is_simple() && self.name == Self::primary().name
    }

    pub fn made_unique(&self) -> Self {
        Self { unique: true, ..self.clone() }
    }

    /// An index that can be built only if this one has no duplicates, and that does nothing else.
    pub fn trial(&self) -> Self {
        let name = format!("{}{SPARE_SUFFIX}", self.name);
        Self { name, hidden: true, global: Some(false), expire_after_seconds: None, ..self.made_unique() }
    }

    /// Release 0.3.0 made an index unique by building a copy, which then changed names with it. The *spare* is whichever
    /// has the copy's name.
    pub fn is_spare_of(&self, other: &Self) -> bool {
        self.name.strip_suffix(SPARE_SUFFIX) == Some(&other.name) && self.made_unique() == other.trial()
    }

    /// Only its name can tell, since its original may have been dropped, or be another collection's.
    pub fn may_be_spare(&self) -> bool {
        Self::is_spares_name(&self.name)
    }

    pub fn is_spares_name(name: &str) -> bool {
        name.ends_with(SPARE_SUFFIX)
    }

    /// Fails for a specification whose lifetime would mean nothing, as a spare's does.
    pub fn check_may_expire(spec: &RawDocument) -> Result<()> {
        let name = spec.get_str("name").unwrap_or_default();
        ensure!(
            !Self::is_spares_name(name) || crate::field(spec, "expireAfterSeconds").is_none(),
            CannotCreateIndex,
            "the index {name} cannot expire documents, since its name ends in {SPARE_SUFFIX}: give it another"
        );
        Ok(())
    }

    /// As it would be made in a collection with this default.
    pub fn inheriting(&self, default: Collation) -> Self {
        let collation = self.collation.unwrap_or(default);
        Self { collation: Some(collation), partial: self.partial.clone().map(|it| it.under(collation)), ..self.clone() }
    }

    pub fn collation(&self) -> Collation {
        self.collation.unwrap_or_default()
    }

    /// Whether its keys are just the values at its paths, as `key::encode` writes them.
    pub fn is_plain(&self) -> bool {
        self.collation().is_simple() && self.special.is_none()
    }

    /// Whether its keys may depend on fields that its pattern does not name.
    pub fn reads_other_paths(&self) -> bool {
        self.special().is_some_and(|special| !matches!(special.kind, special::Kind::Geo(_)))
    }

    pub fn is_text(&self) -> bool {
        self.text_fields().is_some()
    }

    pub fn is_geospatial(&self) -> bool {
        self.special().is_some_and(|special| matches!(special.kind, special::Kind::Geo(_)))
    }

    /// Whether a `$geoNear` with no `key` goes by this index, and without it would go by another field, which is the other's.
    pub fn outranks(&self, other: &Self) -> bool {
        let flat = self.pattern.fields.first().filter(|field| field.order == Order::Flat);
        flat.is_some_and(|flat| other.pattern.fields.iter().any(|it| it.order == Order::Sphere && it.path != flat.path))
    }

    pub(crate) fn text_fields(&self) -> Option<&TextFields> {
        if let special::Kind::Text(fields) = &self.special()?.kind { Some(fields) } else { None }
    }

    pub(super) fn special(&self) -> Option<&Special> {
        self.special.as_deref()
    }

    /// Runs `task` under this index's collation, with as much of the condition as its keys can serve.
    pub(super) fn keyed<T>(&self, condition: &Condition, task: impl FnOnce(&Condition) -> T) -> T {
        collated::under(self.collation(), &self.pattern.fields, condition, task)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn pattern(&self) -> &KeyPattern {
        &self.pattern
    }

    /// Whether it was declared unique, as `primary` is not.
    pub fn is_unique(&self) -> bool {
        self.unique
    }

    /// Whether a write may not give a key to a second document. Unless it `is_unique`, a move may still bring two together.
    pub fn refuses_duplicates(&self) -> bool {
        self.unique || self.refuses_new_duplicates || self.is_collated_id()
    }

    /// Whether all the documents that have one of its keys have one shard key too, and so are in one group.
    pub fn is_confined_by(&self, shard_key: &KeyPattern) -> bool {
        let mut paths = self.pattern.paths();
        shard_key.paths().all(|path| paths.next() == Some(path)) && self.is_plain()
    }

    /// Whether it is unique, and no group can keep it so alone.
    pub fn spans_groups(&self, shard_key: &KeyPattern) -> bool {
        self.unique && !self.is_confined_by(shard_key)
    }

    pub fn is_sparse(&self) -> bool {
        self.sparse
    }

    /// Only a request can be: it names a clustered collection's index on `_id`, which is never stored.
    pub fn is_clustered(&self) -> bool {
        self.clustered
    }

    /// A hidden index is kept and enforced, but serves no query.
    pub fn is_hidden(&self) -> bool {
        self.hidden
    }

    /// What the option `global` says, unless the choice is left to the cluster.
    pub fn pinned_global(&self) -> Option<bool> {
        self.global
    }

    /// How long after the date that it holds a document expires, if this is a TTL index.
    pub fn lifetime(&self) -> Option<Duration> {
        self.expire_after_seconds.map(|seconds| Duration::from_secs(seconds.unsigned_abs().into()))
    }

    pub fn partial_filter(&self) -> Option<&RawDocument> {
        self.partial.as_ref().map(KeptFilter::source)
    }

    pub fn kept_filter(&self) -> Option<&KeptFilter> {
        self.partial.as_ref()
    }

    /// Whether the two have the same entries, and refuse the same documents.
    pub fn is_equivalent(&self, other: &Self) -> Result<bool> {
        work::bounded(|| {
            Ok((self.unique, self.sparse, self.collation()) == (other.unique, other.sparse, other.collation())
                && self.special == other.special
                && are_same(self.pattern.as_document(), other.pattern.as_document())
                && match (self.partial_filter(), other.partial_filter()) {
                    (Some(a), Some(b)) => are_same(a, b),
                    (a, b) => a.is_none() && b.is_none(),
                })
        })
    }
}

impl PartialEq for IndexSpec {
    fn eq(&self, other: &Self) -> bool {
        let have_one_filter = || match (self.partial_filter(), other.partial_filter()) {
            (Some(a), Some(b)) => are_same(a, b),
            (a, b) => a.is_none() && b.is_none(),
        };
        (&self.name, &self.pattern, self.unique, self.sparse)
            == (&other.name, &other.pattern, other.unique, other.sparse)
            && (self.collation(), &self.special) == (other.collation(), &other.special)
            && have_one_filter()
    }
}

impl Eq for IndexSpec {}

/// Filters that are too much work to compare count as different.
fn are_same(a: &RawDocument, b: &RawDocument) -> bool {
    a == b || crate::compare(a.into(), b.into()).is_ok_and(|order| order.is_eq())
}
