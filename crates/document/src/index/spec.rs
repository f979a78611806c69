//! What an index is, and which keys a document has in it.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use bson::{RawDocument, RawDocumentBuf, rawdoc};
use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    Contents, KeyPattern, KeyRange, bounds, collated, for_each_tuple,
    implication::implies,
    long, old_null,
    special::{self, Special},
    tuples::for_each_tuple_and_array,
};
use crate::{
    Collation, Error, FilterCache, KeptFilter, Result,
    filter::{Condition, Test},
    key,
    text::TextFields,
    trusted,
    value::{Kind, Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub struct IndexSpec {
    name: String,
    pattern: KeyPattern,
    unique: bool,
    /// `prepareUnique`: it may hold duplicates, but takes no more.
    refuses_new_duplicates: bool,
    sparse: bool,
    hidden: bool,
    /// Whether it has been pinned as a global index, or as a local one.
    global: Option<bool>,
    /// It changes nothing, since every index is built in the background, but tools compare what they asked for.
    background: Option<bool>,
    expire_after_seconds: Option<i32>,
    partial: Option<KeptFilter>,
    /// One that is asked for without it takes its collection's. One that is stored without it is simple.
    collation: Option<Collation>,
    special: Option<Arc<Special>>,
    /// Set if the partial filter tests for null, unless the index is older than this rule: see `old_null`.
    null_excludes_undefined: bool,
}

#[derive(Clone, Debug, Default)]
pub struct IndexKeys {
    /// Sorted and distinct. There are none if a sparse or partial index leaves the document out.
    pub keys: SmallVec<[Vec<u8>; 1]>,
    /// Whether an indexed path met an array, even one of a single item, or a key is too long to store whole. Plans must be
    /// told once that has happened.
    pub multikey: bool,
    /// Absent if a key is long, or the index is no ordinary one.
    pub contents: Option<Contents>,
    /// Of the whole keys.
    pub bytes: usize,
    /// What listing them took. It is the same every time.
    pub work: usize,
}

impl PartialEq for IndexKeys {
    fn eq(&self, other: &Self) -> bool {
        (&self.keys, self.multikey) == (&other.keys, other.multikey)
    }
}

/// Bounds one document's keys, which a long string beside a long array would otherwise multiply.
const KEY_BYTES_MAX: usize = 64 << 20;
/// An option that is stored and never listed.
const NULL_EXCLUDES_UNDEFINED: &str = "nullExcludesUndefined";
/// Another, of an index whose keys come from libraries.
const KEY_VERSION: &str = "keyVersion";
/// `tests/library_keys.rs` fails if any of those keys changes.
const LIBRARY_KEYS_VERSION: i32 = 1;

impl IndexSpec {
    /// From an entry of `createIndexes`.
    pub fn parse(spec: &RawDocument) -> Result<Self> {
        let mut index = Self::stored(&Bytes::copy_from_slice(spec.as_bytes()), &FilterCache::default())?;
        if let Some(filter) = &index.partial {
            let compiled = filter.compiled()?;
            index.null_excludes_undefined = old_null::tests_for_null(&compiled.root);
            ensure!(
                suits_partial_index(&compiled.root),
                CannotCreateIndex,
                "Expression not supported in partial index: {}",
                Value::from(filter.source())
            );
        }
        Ok(index)
    }

    /// From a specification that `parse` has accepted. Its filter is compiled only when it is needed.
    pub fn stored(bytes: &Bytes, cache: &FilterCache) -> Result<Self> {
        let spec = Value::from(trusted(bytes));
        let key = spec.get("key");
        ensure!(!key.is_missing(), FailedToParse, "The 'key' field is a required property of an index specification");
        let key = key.document().ok_or_else(|| error!(TypeMismatch, "The field 'key' must be an object"))?;
        let mut pattern = KeyPattern::of_index(key)?;
        let special = Special::parse(&mut pattern, spec)?.map(Arc::new);
        let (unique, sparse, hidden, global, background, expire_after_seconds, partial) = Default::default();
        let name = default_name(key);
        let mut index = Self {
            name,
            pattern,
            unique,
            refuses_new_duplicates: false,
            sparse,
            hidden,
            global,
            background,
            expire_after_seconds,
            partial,
            special,
            collation: Collation::of_options(trusted(bytes))?,
            null_excludes_undefined: false,
        };
        for (option, value) in spec.fields() {
            if option == "partialFilterExpression" {
                let filter =
                    value.document().ok_or_else(|| error!(TypeMismatch, "The field '{option}' must be an object"))?;
                index.partial =
                    Some(KeptFilter::new(bytes.slice_ref(filter.as_bytes()), cache).under(index.collation()));
            } else {
                index.set(option, value)?;
            }
        }
        ensure!(
            !(index.unique && index.pattern.is_hashed()),
            16764,
            "Currently hashed indexes cannot guarantee uniqueness. Use a regular index."
        );
        ensure!(
            !(index.sparse && index.partial.is_some()),
            CannotCreateIndex,
            "cannot mix \"partialFilterExpression\" and \"sparse\" options"
        );
        ensure!(
            index.lifetime().is_none() || index.pattern.fields.len() == 1,
            CannotCreateIndex,
            "TTL indexes are single-field indexes, compound indexes do not support TTL"
        );
        ensure!(
            !(index.pattern.paths().eq(["_id"]) && index.lifetime().is_some()),
            InvalidIndexSpecificationOption,
            "The field 'expireAfterSeconds' is not valid for an _id index specification"
        );
        index.check_kind().map(|()| index)
    }

    /// What depends on its collation, which it may inherit.
    pub fn check_kind(&self) -> Result<()> {
        if self.global == Some(true) && !self.is_plain() {
            return Err(Error::unsupported("a global index that is collated, geospatial, text or wildcard"));
        }
        let Some(kind) = self.special().map(Special::name) else { return Ok(()) };
        let takes_collation = self.collation().is_simple() || !matches!(kind, "text" | "2d");
        ensure!(
            takes_collation,
            CannotCreateIndex,
            "Index type '{kind}' does not support collation: give it the simple one"
        );
        let is_fit = kind != "wildcard" || !(self.unique || self.sparse || self.lifetime().is_some());
        ensure!(is_fit, CannotCreateIndex, "Index type 'wildcard' cannot be unique, sparse or a TTL index");
        if self.refuses_duplicates() || self.lifetime().is_some() {
            return Err(Error::unsupported(format_args!("a {kind} index that is unique or expires documents")));
        }
        Ok(())
    }

    /// Leaves out what MongoDB does not know either. An option that only Waybill lacks stays, to be refused.
    pub fn without_unknown_options(spec: &RawDocument) -> RawDocumentBuf {
        let mut trial = Self::primary().clone();
        let mut is_known = |option: &str, value: Value| {
            option == "partialFilterExpression"
                || !trial
                    .set(option, value)
                    .is_err_and(|error| error.code == crate::Code::InvalidIndexSpecificationOption)
        };
        let fields = spec.iter().flatten().zip(Value::from(spec).fields());
        fields.filter(|(_, (option, value))| is_known(option, *value)).map(|(field, _)| field).collect()
    }

    fn set(&mut self, option: &str, value: Value) -> Result<()> {
        let flag = || {
            let legal = value.kind == Kind::Bool || value.number().is_some();
            ensure!(legal, TypeMismatch, "The field '{option}' must be a boolean, but got {}", value.kind);
            Ok(value.is_true())
        };
        match option {
            "key" | "ns" => {}
            "name" => {
                let name = value.str().ok_or_else(|| error!(TypeMismatch, "The field 'name' must be a string"))?;
                ensure!(
                    !name.is_empty() && name != "*" && !name.contains('\0'),
                    CannotCreateIndex,
                    "{value} cannot name an index"
                );
                self.name = name.to_owned();
            }
            "unique" => self.unique = flag()?,
            "prepareUnique" => self.refuses_new_duplicates = flag()?,
            "sparse" => self.sparse = flag()?,
            "hidden" => {
                self.hidden =
                    value.boolean().ok_or_else(|| error!(TypeMismatch, "The field 'hidden' must be a boolean"))?
            }
            "global" if value.str() == Some("auto") => self.global = None,
            "global" => self.global = Some(flag()?),
            "background" => self.background = Some(flag()?),
            NULL_EXCLUDES_UNDEFINED => self.null_excludes_undefined = flag()?,
            "dropDups" => drop(flag()?),
            "expireAfterSeconds" => {
                let seconds = value.number().filter(|number| !number.is_nan() && !number.is_negative());
                let seconds = seconds.and_then(|seconds| i32::try_from(seconds.saturated()).ok());
                ensure!(seconds.is_some(), CannotCreateIndex, "'{option}' must be from 0 to {}, not {value}", i32::MAX);
                self.expire_after_seconds = seconds;
            }
            "v" => ensure!(matches!(value.integer(), Some(1 | 2)), CannotCreateIndex, "Invalid index version: {value}"),
            "collation" => ensure!(!value.is_empty(), BadValue, "The field 'collation' cannot be an empty object."),
            KEY_VERSION => ensure!(
                value.small_integer() == Some(LIBRARY_KEYS_VERSION),
                CannotCreateIndex,
                "the keys of index {} are of version {value}, which this release cannot make",
                self.name
            ),
            "weights" | "wildcardProjection" => {
                let kind = if option == "weights" { "text" } else { "wildcard" };
                let is_fit = self.special().is_some_and(|special| special.name() == kind);
                ensure!(is_fit, CannotCreateIndex, "The field '{option}' can only be specified with {kind} indexes");
            }
            // `Special` reads these, and they mean nothing to another kind of index.
            "default_language"
            | "language_override"
            | "textIndexVersion"
            | "2dsphereIndexVersion"
            | "bits"
            | "min"
            | "max"
            | "finestIndexedLevel"
            | "coarsestIndexedLevel" => {}
            "storageEngine" | "bucketSize" | "clustered" => {
                return Err(Error::unsupported(format_args!("the index option {option}")));
            }
            _ => bail!(InvalidIndexSpecificationOption, "The field '{option}' is not valid for an index specification"),
        }
        Ok(())
    }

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

    pub fn renamed(&self, name: &str) -> Self {
        Self { name: name.to_owned(), ..self.clone() }
    }

    /// The unique copy that `collMod` builds beside it.
    pub fn spare(&self) -> Self {
        Self { unique: true, ..self.renamed(&format!("{}.conversion", self.name)) }
    }

    /// Before the two have changed names, or after.
    pub fn is_spare_of(&self, other: &Self) -> bool {
        Self { unique: true, ..self.clone() } == other.spare()
    }

    /// As it would be made in a collection with this default.
    pub fn inheriting(&self, default: Collation) -> Self {
        let collation = self.collation.unwrap_or(default);
        Self { collation: Some(collation), partial: self.partial.clone().map(|it| it.under(collation)), ..self.clone() }
    }

    /// What to ask for, to make a listed index again in a collection with these options. One that shows no collation must not
    /// inherit any.
    pub fn to_make_again(listed: &RawDocument, options: &RawDocument) -> RawDocumentBuf {
        let mut spec = listed.to_owned();
        if crate::field(options, "collation").is_some() && crate::field(listed, "collation").is_none() {
            spec.append(bson::cstr!("collation"), Collation::SIMPLE.to_document());
        }
        spec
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

    pub fn is_sparse(&self) -> bool {
        self.sparse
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

    /// The form that is stored, which `stored` reads back.
    pub fn to_document(&self) -> RawDocumentBuf {
        let mut spec = Writer::new();
        spec.field("v", ValueBuf::from(2).view());
        spec.field("key", self.pattern.as_document().into());
        spec.field("name", ValueBuf::from(self.name()).view());
        let flags = [
            ("unique", self.unique),
            ("sparse", self.sparse),
            ("hidden", self.hidden),
            ("prepareUnique", self.refuses_new_duplicates && !self.unique),
        ];
        for (option, _) in flags.into_iter().filter(|(_, set)| *set) {
            spec.field(option, ValueBuf::from(true).view());
        }
        if let Some(global) = self.global {
            spec.field("global", ValueBuf::from(global).view());
        }
        if let Some(background) = self.background {
            spec.field("background", ValueBuf::from(background).view());
        }
        if let Some(seconds) = self.expire_after_seconds {
            spec.field("expireAfterSeconds", ValueBuf::from(seconds).view());
        }
        if let Some(document) = self.partial_filter() {
            spec.field("partialFilterExpression", document.into());
        }
        if !self.collation().is_simple() {
            spec.field("collation", (&self.collation().to_document()).into());
        }
        self.special.iter().for_each(|special| special.write_options(&mut spec));
        if !self.is_plain() {
            spec.field(KEY_VERSION, ValueBuf::from(LIBRARY_KEYS_VERSION).view());
        }
        if self.null_excludes_undefined {
            spec.field(NULL_EXCLUDES_UNDEFINED, ValueBuf::from(true).view());
        }
        spec.finish()
    }

    /// What `listIndexes` shows of a stored specification, which MongoDB would take too.
    pub fn listed(stored: &RawDocument) -> RawDocumentBuf {
        let mut listed = Writer::new();
        let shown = Value::from(stored)
            .elements()
            .filter(|option| ![NULL_EXCLUDES_UNDEFINED, KEY_VERSION].contains(&option.key()));
        shown.for_each(|option| listed.raw(option.raw));
        listed.finish()
    }

    /// As in `IndexKeys`, before it has any entry.
    pub fn no_contents(&self) -> Option<Contents> {
        self.special.is_none().then(|| Contents::empty(self.pattern.fields.len()))
    }

    /// As they are stored.
    pub fn keys(&self, document: &RawDocument) -> Result<IndexKeys> {
        self.keys_within(document, None)
    }

    /// As `keys`, but it may leave out those that are outside these ranges.
    pub fn keys_within(&self, document: &RawDocument, wanted: Option<&[KeyRange]>) -> Result<IndexKeys> {
        let mut listed = self.whole_keys(document, wanted)?;
        if listed.keys.iter().any(|key| long::is_long(key)) {
            listed.keys.iter_mut().for_each(|key| *key = long::stored_key(key).into());
            listed.keys.sort_unstable();
            listed.keys.dedup();
            (listed.multikey, listed.contents) = (true, None);
        }
        Ok(listed)
    }

    pub fn has_key_in(&self, document: &RawDocument, range: &KeyRange) -> Result<bool> {
        Ok(self.whole_keys(document, None)?.keys.iter().any(|key| range.contains(key)))
    }

    fn whole_keys(&self, document: &RawDocument, wanted: Option<&[KeyRange]>) -> Result<IndexKeys> {
        // Before the meter starts, since what it reads must not depend on the cache.
        let partial = self.partial.as_ref().map(KeptFilter::compiled).transpose()?;
        let meter = work::WorkMeter::start();
        self.collation().bounded(|| {
            if self.partial.is_some() {
                crate::faults::strike_if_marked(document.into());
            }
            if let Some(filter) = &partial
                && !if self.null_excludes_undefined {
                    filter.matches(document)?
                } else {
                    old_null::matches(&filter.root, document.into())?
                }
            {
                return Ok(IndexKeys { work: meter.read(), contents: self.no_contents(), ..IndexKeys::default() });
            }
            let mut keys = SmallVec::<[Vec<u8>; 1]>::new();
            let (mut bytes, mut contents) = (0, None);
            let multikey = if let Some(special) = &self.special {
                special.keys(document.into(), wanted, &mut |head, tail| {
                    work::charge(work::ENTRY_WORK + (head.len() + tail.len()) / 2);
                    bytes += head.len() + tail.len();
                    keys.extend((bytes <= KEY_BYTES_MAX).then(|| [head, tail].concat()));
                })
            } else {
                let id = Value::from(document).get("_id");
                let [mut seen, mut arrays] = [(); 2].map(|()| Contents::empty(self.pattern.fields.len()));
                let meet = &mut |field, reach| arrays.note_array(field, reach);
                let listed = for_each_tuple_and_array(
                    &self.pattern.fields,
                    document.into(),
                    &mut |values| {
                        seen.note_values(document.into(), values.iter().copied().chain([id]));
                        if bytes <= KEY_BYTES_MAX && !(self.sparse && values.iter().all(|value| value.is_missing())) {
                            work::charge(work::ENTRY_WORK);
                            let mut key = Vec::with_capacity(48);
                            self.pattern
                                .fields
                                .iter()
                                .zip(values)
                                .for_each(|(field, value)| field.append(*value, &mut key));
                            bytes += key.len();
                            keys.push(key);
                        }
                    },
                    meet,
                );
                contents.insert(seen).widen(&arrays);
                listed
            }?;
            ensure!(
                bytes <= KEY_BYTES_MAX,
                ExceededMemoryLimit,
                "the document has too many keys in index {}",
                self.name
            );
            ensure!(
                !(multikey && self.pattern.is_hashed()),
                16766,
                "hashed indexes do not currently support array values"
            );
            keys.sort_unstable();
            keys.dedup();
            Ok(IndexKeys { bytes: keys.iter().map(Vec::len).sum(), keys, multikey, contents, work: meter.read() })
        })
    }

    /// The error for a document that this index refuses. Of several keys, it shows the first.
    pub fn duplicate_key_error(&self, namespace: &str, document: &RawDocument) -> Error {
        let mut first = None;
        // A document whose keys cannot be listed is never a duplicate.
        let _ = work::bounded(|| {
            for_each_tuple(&self.pattern.fields, document.into(), &mut |values| {
                first.get_or_insert_with(|| {
                    ValueBuf::document(self.pattern.paths().zip(values.iter().map(|value| value.or_null())))
                });
            })
        });
        let key = first.unwrap_or_else(|| Value::EMPTY_DOCUMENT.into());
        let mut details = Writer::new();
        details.field("keyPattern", self.pattern.as_document().into());
        details.field("keyValue", key.view());
        error!(DuplicateKey, "E11000 duplicate key error collection: {namespace} index: {} dup key: {key}", self.name)
            .with_details(details.finish())
    }

    /// Whether a scan of this index finds every document that matches.
    pub(super) fn holds_all(&self, condition: &Condition, multikey: bool) -> bool {
        let is_present = |path: &str| {
            let absent = [key::of(Value::NULL), key::of(if multikey { Value::UNDEFINED } else { Value::NULL })];
            let limited = bounds::intervals(condition, path, multikey).is_some_and(|intervals| {
                !intervals.iter().any(|interval| absent.iter().any(|key| interval.range.contains(key)))
            });
            limited || implies(condition, &Condition::Path(path.into(), Test::Exists))
        };
        let holds_present = || !(multikey && self.would_seek_absent_key(condition));
        let has_keys = match &self.special {
            Some(special) => special.serves(condition, multikey),
            None => !self.sparse || self.pattern.paths().any(is_present) && holds_present(),
        };
        has_keys
            && self.partial.as_ref().is_none_or(|it| it.compiled().is_ok_and(|filter| implies(condition, &filter.root)))
    }

    /// Whether a scan would count on the key of an array's item that has none of the fields. A sparse index leaves that key
    /// out, even if it has the same document's others.
    fn would_seek_absent_key(&self, condition: &Condition) -> bool {
        let mut absent = Vec::new();
        self.pattern.fields.iter().for_each(|field| field.append(Value::MISSING, &mut absent));
        let scan = bounds::Scan::new(&self.pattern.fields, condition, true);
        (scan.listed > 0 || scan.bounded) && scan.ranges.iter().any(|range| range.contains(&absent))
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

fn default_name(key: &RawDocument) -> String {
    let part = |(path, order): (&str, Value)| match (order.str(), order.integer()) {
        (Some(kind), _) => format!("{path}_{kind}"),
        (_, Some(direction)) => format!("{path}_{direction}"),
        _ => format!("{path}_{order}"),
    };
    Value::from(key).fields().map(part).collect::<Vec<_>>().join("_")
}

fn suits_partial_index(condition: &Condition) -> bool {
    match condition {
        Condition::Or(conditions) if conditions.is_empty() => false,
        Condition::And(conditions) | Condition::Or(conditions) => conditions.iter().all(suits_partial_index),
        Condition::Path(_, Test::In(_, regexes)) => regexes.is_empty(),
        Condition::Path(_, test) => {
            matches!(test, Test::Compare(..) | Test::All(_) | Test::Exists | Test::Type(_) | Test::Geo(_))
        }
        _ => false,
    }
}

/// Filters that are too much work to compare count as different.
fn are_same(a: &RawDocument, b: &RawDocument) -> bool {
    a == b || crate::compare(a.into(), b.into()).is_ok_and(|order| order.is_eq())
}
