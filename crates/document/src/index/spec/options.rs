//! An index's specification as a document: reading and checking its options, and writing them back.

use std::sync::Arc;

use bson::{RawDocument, RawDocumentBuf};
use bytes::Bytes;

use super::{IndexSpec, renewal::tests_places};
use crate::{
    Collation, Error, FilterCache, KeptFilter, Result,
    filter::{Condition, Test},
    index::{KeyPattern, KeyVersion, old_null, special::Special},
    trusted,
    value::{Kind, Value, ValueBuf, Writer},
};

/// An option that is stored and never listed.
const NULL_EXCLUDES_UNDEFINED: &str = "nullExcludesUndefined";
/// Likewise. Each key ends in its document's position, so equal ones lie in the order of insertion.
pub(super) const TIES_BY_POSITION: &str = "tiesByPosition";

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

    /// For an index that has yet to be built.
    pub fn with_key_version(self, key_version: KeyVersion) -> Result<Self> {
        let next = Self { key_version, ..self };
        let special = Special::parse(&mut next.pattern.clone(), (&next.to_document()).into())?.map(Arc::new);
        Ok(Self { special, ..next })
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
            clustered: false,
            global,
            background,
            expire_after_seconds,
            partial,
            tests_places: tests_places(spec.get("partialFilterExpression").bytes),
            special,
            collation: Collation::of_options(trusted(bytes))?,
            null_excludes_undefined: false,
            key_version: KeyVersion::of_options(spec)?,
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
        let ties_by_position = spec.get(TIES_BY_POSITION).is_true();
        ensure!(
            !ties_by_position || index.may_tie_by_position(),
            InvalidIndexSpecificationOption,
            "The field '{TIES_BY_POSITION}' is not valid for this index"
        );
        index.pattern.set_ends_in_position(ties_by_position);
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
            "key" | "ns" | KeyVersion::OPTION | TIES_BY_POSITION => {}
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
            "clustered" => self.clustered = flag()?,
            "storageEngine" | "bucketSize" => {
                return Err(Error::unsupported(format_args!("the index option {option}")));
            }
            _ => bail!(InvalidIndexSpecificationOption, "The field '{option}' is not valid for an index specification"),
        }
        Ok(())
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
        if !self.is_plain() || self.key_version != KeyVersion::First {
            self.key_version.write(&mut spec);
        }
        if self.null_excludes_undefined {
            spec.field(NULL_EXCLUDES_UNDEFINED, ValueBuf::from(true).view());
        }
        if self.ties_by_position() {
            spec.field(TIES_BY_POSITION, ValueBuf::from(true).view());
        }
        spec.finish()
    }

    /// What `listIndexes` shows of a stored specification, which MongoDB would take too.
    pub fn listed(stored: &RawDocument) -> RawDocumentBuf {
        let mut listed = Writer::new();
        let shown = Value::from(stored)
            .elements()
            .filter(|option| ![NULL_EXCLUDES_UNDEFINED, TIES_BY_POSITION, KeyVersion::OPTION].contains(&option.key()));
        shown.for_each(|option| listed.raw(option.raw));
        listed.finish()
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
}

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
