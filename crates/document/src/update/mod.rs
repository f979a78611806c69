//! Updates: a replacement, a list of operators, or a pipeline.
//!
//! Invariants: the result has the same `_id`, in first place, and is within the limits for a stored document. An
//! update that changes nothing returns the same bytes, which is how callers count modifications.

mod arrays;
pub(crate) mod described;
mod modifications;
mod operators;
mod positional;
mod splice;

use bson::{RawBsonRef, RawDocument, RawDocumentBuf, oid::ObjectId};

use self::modifications::Modifications;
pub(crate) use self::positional::identifier;
use crate::{
    Collation, DOCUMENT_BYTES_MAX, Error, Filter, MetaField, Result,
    filter::{Condition, for_each_expression},
    pipeline::Reshape,
    validate::{check_depth, check_id, with_id},
    value::{Kind, Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub struct Update {
    form: Form,
    supplied: Option<RawDocumentBuf>,
    collation: Option<Collation>,
    meta_field: Option<MetaField>,
}

#[derive(Clone, Debug)]
enum Form {
    Replacement(RawDocumentBuf),
    Operators(Modifications),
    Pipeline(Vec<Reshape>),
    /// Of a result of `$merge` whose names are no paths. It can still be inserted.
    Malformed(crate::Error),
}

/// The time, for `$currentDate`, `$$NOW` and `$$CLUSTER_TIME`.
#[derive(Clone, Copy, Debug)]
pub struct UpdateContext {
    pub now: bson::DateTime,
    pub timestamp: bson::Timestamp,
}

const SHOWN: &bson::raw::CStr = bson::cstr!("shown");

impl Update {
    /// A field of a statement of `$merge`'s, which no client may give: the document that it inserts as an upsert.
    pub const SUPPLIED: &str = "$supplied";
    /// Another: an empty filter that bears the collation of its pipeline, in place of that of its own filter.
    pub(crate) const COLLATION: &str = "$collated";
    /// And the name of a `MetaField`, if its collection has one.
    pub(crate) const META_FIELD: &str = "$metaField";

    /// Reads `u` and `arrayFilters` from an update statement, and those three.
    pub fn parse(statement: &RawDocument) -> Result<Self> {
        let statement = Value::from(statement);
        let collation = statement.get(Self::COLLATION).document().and_then(Collation::of_filter);
        collation.unwrap_or_else(Collation::current).bounded(|| {
            let (update, array_filters) = (statement.get("u"), statement.get("arrayFilters"));
            let form = match update.kind {
                Kind::Document if !update.is_operator() => Form::Replacement(crate::trusted(update.bytes).to_owned()),
                Kind::Document => match Modifications::parse(update, array_filters) {
                    Err(error) if statement.get(Self::SUPPLIED).is_document() => Form::Malformed(error),
                    parsed => Form::Operators(parsed?),
                },
                Kind::Array => {
                    ensure!(
                        array_filters.is_empty(),
                        FailedToParse,
                        "arrayFilters may not be specified for pipeline-style updates"
                    );
                    Form::Pipeline(Reshape::parse_update(update)?)
                }
                Kind::Missing => bail!(40414, "BSON field 'update.updates.u' is missing but a required field"),
                _ => bail!(FailedToParse, "Update argument must be either an object or an array"),
            };
            let supplied = statement.get(Self::SUPPLIED).document().map(ToOwned::to_owned);
            Ok(Self {
                form,
                supplied,
                collation,
                meta_field: statement.get(Self::META_FIELD).str().map(MetaField::named),
            })
        })
    }

    /// Notes in a statement that its client is shown only these top-level fields of the document.
    pub fn showing_only<'a>(statement: &RawDocument, names: impl Iterator<Item = &'a str>) -> RawDocumentBuf {
        let mut statement = statement.to_owned();
        statement.append(SHOWN, names.collect::<bson::RawArrayBuf>());
        statement
    }

    /// Those fields, if the statement names them.
    pub fn shown_fields(statement: &RawDocument) -> Option<impl Iterator<Item = &str>> {
        let names = crate::field(statement, SHOWN.as_str())?.as_array()?;
        Some(names.into_iter().flatten().filter_map(|name| name.as_str()))
    }

    /// As `parse`, under the collation of the filter that it will be applied with.
    pub fn of_query(statement: &RawDocument, filter: &RawDocument) -> Result<Self> {
        Collation::of_filter(filter).unwrap_or_default().apply(|| Self::parse(statement))
    }

    pub fn is_replacement(&self) -> bool {
        matches!(self.form, Form::Replacement(_))
    }

    /// Whether MongoDB counts it as a modification even if the result is the same: a replacement, unless it is written
    /// just as the document is.
    pub fn rewrites(&self, document: &RawDocument) -> bool {
        matches!(&self.form, Form::Replacement(replacement) if replacement.as_bytes() != document.as_bytes())
    }

    /// Whether it stores the time as a timestamp, which must differ from one document to the next.
    pub fn stores_timestamp(&self) -> bool {
        matches!(&self.form, Form::Operators(modifications) if modifications.stores_timestamp())
    }

    /// Errs towards yes: any pipeline may use `$$NOW`.
    pub fn may_read_clock(&self) -> bool {
        match &self.form {
            Form::Operators(modifications) => modifications.reads_clock(),
            form => matches!(form, Form::Pipeline(..)),
        }
    }

    /// Whether it has `$currentDate`, without parsing it. `statement` is as in `parse`.
    pub fn has_current_date(statement: &RawDocument) -> bool {
        let operators = crate::field(statement, "u").and_then(|u| u.as_document());
        operators.is_some_and(|operators| crate::field(operators, "$currentDate").is_some())
    }

    /// An upsert's filter may have no `$expr`: it would insert whenever that is false of the document that was meant.
    pub fn check_upsert_filter(filter: &RawDocument) -> Result<()> {
        let refusal = || error!(QueryFeatureNotAllowed, "$expr is not allowed in the query predicate for an upsert");
        work::bounded(|| for_each_expression(filter.into(), &mut |_| Err(refusal())))
    }

    /// The filter is the one that the document matched, which the positional operator consults.
    pub fn apply(&self, document: &RawDocument, filter: &Filter, context: &UpdateContext) -> Result<RawDocumentBuf> {
        self.collation.unwrap_or(filter.collation()).bounded_on(document, || {
            let updated = self.run(document.into(), Some(filter), context)?;
            check_size(self.sorted(updated))
        })
    }

    /// The document to insert when nothing matched: the update, applied to the filter's equalities.
    pub fn upsert(&self, filter: &Filter, context: &UpdateContext, new_id: ObjectId) -> Result<RawDocumentBuf> {
        if let Some(supplied) = &self.supplied {
            return Ok(self.sorted(crate::storable(supplied, || new_id)?.into_owned()));
        }
        filter.collation().bounded(|| {
            // MongoDB has simplified such a filter to `false` by now, and so finds no equalities in it.
            let is_false =
                filter.root.conjuncts().iter().any(|part| matches!(part, Condition::Or(it) if it.is_empty()));
            let part = filter.equalities().find(|(path, _)| crate::path::beneath(path, "_id").is_some());
            if let Some((path, _)) = part.filter(|_| !is_false && self.is_replacement()) {
                bail!(111, "field at '_id' must be exactly specified, but the filter gives the part '{path}'");
            }
            let wanted = |path: &str| !is_false && (!self.is_replacement() || path == "_id");
            let seed = Modifications::seed(filter.equalities().filter(|(path, _)| wanted(path)), context)?;
            let created = self.run((&seed).into(), None, context)?;
            let new_id = ValueBuf::from(RawBsonRef::ObjectId(new_id));
            let id = Value::from(&created).get("_id").present().unwrap_or(new_id.view());
            check_id(id)?;
            check_size(self.sorted(with_id(id, (&created).into())))
        })
    }

    fn sorted(&self, made: RawDocumentBuf) -> RawDocumentBuf {
        self.meta_field.as_ref().and_then(|field| field.sort_measurement(&made)).unwrap_or(made)
    }

    /// There is no filter when inserting.
    fn run(&self, document: Value, filter: Option<&Filter>, context: &UpdateContext) -> Result<RawDocumentBuf> {
        match &self.form {
            Form::Malformed(error) => Err(error.clone()),
            Form::Replacement(replacement) => {
                // A pipeline may make such names, since it has `$setField` to show that they are meant.
                Value::from(replacement).fields().try_for_each(|(name, _)| check_top_level_name(name))?;
                // MongoDB holds an upsert's new document only to the rules of an insert.
                if filter.is_some() {
                    check_references(replacement.into())?;
                }
                replace(document, replacement.into())
            }
            Form::Operators(modifications) => modifications.apply(document, filter, context),
            Form::Pipeline(stages) => {
                let output = Reshape::apply_all(stages, document, context.now)?;
                replace(document, (&output).into())
            }
        }
    }
}

fn replace(old: Value, new: Value) -> Result<RawDocumentBuf> {
    check_depth(new, 0)?;
    let id = new.get("_id").present().unwrap_or(old.get("_id"));
    check_id(id)?;
    ensure_id_kept(old.get("_id").present().is_none_or(|old| Collation::SIMPLE.apply(|| old.equals(id))))?;
    Ok(with_id(id, new))
}

fn ensure_id_kept(kept: bool) -> Result<()> {
    ensure!(kept, ImmutableField, "Performing an update on the path '_id' would modify the immutable field '_id'");
    Ok(())
}

fn check_top_level_name(name: &str) -> Result<()> {
    let legal = !name.starts_with('$') || matches!(name, "$ref" | "$id" | "$db");
    ensure!(
        legal,
        DollarPrefixedFieldName,
        "The dollar ($) prefixed field '{name}' is not allowed in an update's result"
    );
    Ok(())
}

/// At the top of what an update leaves, those three names may only spell a DBRef.
fn check_references(document: Value) -> Result<()> {
    let mut fields = document.fields().peekable();
    while let Some((name, value)) = fields.next() {
        let mut next = |wanted| fields.next_if(|(name, _)| *name == wanted).map(|(_, value)| value);
        let is_sound = match name {
            "$ref" => value.str().is_some() && next("$id").is_some() && next("$db").is_none_or(|it| it.str().is_some()),
            _ => !matches!(name, "$id" | "$db"),
        };
        ensure!(is_sound, 55, "A DBRef must be a string $ref, then $id, and then perhaps a string $db");
    }
    Ok(())
}

fn check_size(document: RawDocumentBuf) -> Result<RawDocumentBuf> {
    if document.as_bytes().len() > DOCUMENT_BYTES_MAX { Err(too_large()) } else { Ok(document) }
}

fn too_large() -> Error {
    error!(17419, "Resulting document after update is larger than {DOCUMENT_BYTES_MAX}")
}
