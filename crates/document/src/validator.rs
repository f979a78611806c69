//! A collection's rule for its documents, and the account of why one breaks it.

use std::borrow::Cow;

use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use bytes::Bytes;

use crate::{
    Collation, Error, FieldChange, Filter, FilterCache, KeptFilter, Result, UpdateContext, Variables, field, trusted,
    value::{Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub struct Validator {
    rule: KeptFilter,
    is_off: bool,
    /// `validationLevel: "moderate"`: a document that breaks the rule already may go on doing so.
    moderate: bool,
    /// `validationAction: "warn"`.
    only_warns: bool,
    may_name_now: bool,
    /// Whether the rule is only that a time series' measurements have dates.
    is_of_series: bool,
}

impl Validator {
    /// The names of the options that `parse` reads.
    pub const OPTIONS: [&str; 3] = ["validator", "validationLevel", "validationAction"];

    /// From a collection's options. There is none if they check nothing.
    pub fn parse(options: &RawDocument) -> Result<Option<Self>> {
        let Some(validator) = Self::read(&Bytes::copy_from_slice(options.as_bytes()), &FilterCache::default())? else {
            return Ok(None);
        };
        validator.rule.compiled()?;
        Ok(Some(validator).filter(Self::checks_anything))
    }

    /// From options that `parse` has accepted. The rule is compiled only when it is needed.
    pub fn stored(options: &Bytes, cache: &FilterCache) -> Result<Option<Self>> {
        Ok(Self::read(options, cache)?.filter(Self::checks_anything))
    }

    fn checks_anything(&self) -> bool {
        !self.is_off && !self.rule.source().is_empty()
    }

    fn read(bytes: &Bytes, cache: &FilterCache) -> Result<Option<Self>> {
        let options = Value::from(trusted(bytes));
        if let Some(time) = options.get("timeseries").get("timeField").str() {
            let rule =
                ValueBuf::document([(time, (&rawdoc! { "$type": "date", "$not": { "$type": "array" } }).into())]);
            let rule = KeptFilter::new(Bytes::copy_from_slice(rule.view().bytes), cache);
            let (is_off, moderate, only_warns, may_name_now) = Default::default();
            return Ok(Some(Self { rule, is_off, moderate, only_warns, may_name_now, is_of_series: true }));
        }
        let choice = |name: &str, legal: &[&'static str]| {
            let Some(value) = options.get(name).present() else { return Ok(legal[0]) };
            let given = value.str().ok_or_else(|| error!(TypeMismatch, "'{name}' must be a string"))?;
            let found = legal.iter().copied().find(|legal| *legal == given);
            found
                .ok_or_else(|| error!(BadValue, "Enumeration value '{given}' for field '{name}' is not a valid value."))
        };
        let level = choice("validationLevel", &["strict", "moderate", "off"])?;
        let only_warns = choice("validationAction", &["error", "warn"])? == "warn";
        let Some(rule) = options.get("validator").present() else { return Ok(None) };
        let rule = rule.document().ok_or_else(|| error!(TypeMismatch, "'validator' must be an object"))?;
        let may_name_now = rule.as_bytes().windows(5).any(|text| text == b"$$NOW");
        let collation = Collation::of_options(trusted(bytes))?.unwrap_or_default();
        let rule = KeptFilter::new(bytes.slice_ref(rule.as_bytes()), cache).under(collation);
        Ok(Some(Self {
            rule,
            is_off: level == "off",
            moderate: level == "moderate",
            only_warns,
            may_name_now,
            is_of_series: false,
        }))
    }

    pub fn kept_filter(&self) -> &KeptFilter {
        &self.rule
    }

    /// The same rule with `$$NOW` given its value. Without one, a rule that names it cannot be evaluated.
    pub fn at(&self, time: UpdateContext) -> Result<Cow<'_, Self>> {
        if !self.may_name_now {
            return Ok(Cow::Borrowed(self));
        }
        let Some(rule) = Variables::new(None, time)?.bind_filter(self.rule.source())? else {
            return Ok(Cow::Borrowed(self));
        };
        let rule = KeptFilter::new(rule.into_bytes().into(), &FilterCache::default()).under(self.rule.collation());
        Ok(Cow::Owned(Self { rule, may_name_now: false, ..*self }))
    }

    /// Whether it applies to a write, which may have `bypassDocumentValidation`. A time series' date is no rule of the user's.
    pub fn binds(&self, is_bypassed: bool) -> bool {
        !is_bypassed || self.is_of_series
    }

    pub fn is_of_series(&self) -> bool {
        self.is_of_series
    }

    pub fn only_warns(&self) -> bool {
        self.only_warns
    }

    /// As in MongoDB, a rule that cannot be evaluated is broken. One that is too much work is an error.
    pub fn accepts(&self, document: &RawDocument) -> Result<bool> {
        let filter = self.rule.compiled()?;
        crate::collation::sparing(usize::MAX, || work::bounded(|| Ok(filter.matches(document) == Ok(true))))
    }

    /// Whether it accepts whatever some increments can make of a document, provided that it accepts the result of each alone, and
    /// the document with its counters at their least and at their most. So it must judge each of these fields apart from all others,
    /// and leave no gap among a counter's values. It errs towards no.
    pub fn is_settled_by_extremes(&self, changes: &[(&str, FieldChange)]) -> bool {
        !self.may_name_now && self.rule.compiled().is_ok_and(|rule| rule.root.is_settled_by_extremes(changes))
    }

    /// Whether a write that puts `new` in place of `old` is within the rule.
    pub fn allows(&self, old: Option<&RawDocument>, new: &RawDocument) -> Result<bool> {
        // On a budget of its own, or whether a write is too much work would depend on the cache.
        self.rule.compiled()?;
        work::bounded(|| Ok(self.accepts(new)? || self.moderate && !old.map_or(Ok(true), |old| self.accepts(old))?))
    }

    /// The error for a document that it does not accept, with an `errInfo` that names the broken parts of the rule.
    pub fn refusal(&self, document: &RawDocument) -> Error {
        if let Some(time) = Value::from(self.rule.source()).first_key().filter(|_| self.is_of_series) {
            return error!(BadValue, "'{time}' must be present and contain a valid BSON UTC datetime value");
        }
        let details =
            work::within(EXPLAINING_WORK_MAX, || Ok(self.rule.collation().apply(|| self.broken_parts(document))));
        let mut info = RawDocumentBuf::new();
        info.append(cstr!("failingDocumentId"), field(document, "_id").unwrap_or(RawBsonRef::Null));
        let details = details.ok().filter(|details| details.as_bytes().len() <= DETAILS_BYTES_MAX);
        info.append(cstr!("details"), details.unwrap_or_else(|| rawdoc! { "truncated": true }));
        error!(DocumentValidationFailure, "Document failed validation").with_details(rawdoc! { "errInfo": info })
    }

    fn broken_parts(&self, document: &RawDocument) -> RawDocumentBuf {
        let mut broken = clauses(self.rule.source()).enumerate().filter(|(_, clause)| !holds(clause, document));
        if Value::from(self.rule.source()).len() == 1 {
            broken.next().map_or_else(RawDocumentBuf::new, |(_, clause)| explain(&clause, document))
        } else {
            let broken = broken.map(|(index, clause)| {
                rawdoc! { "index": index as i32, "details": explain(&clause, document) }
            });
            rawdoc! { "operatorName": "$and", "clausesNotSatisfied": broken.collect::<RawArrayBuf>() }
        }
    }
}

/// An error is stored as its statement's receipt, and a batch may have thousands.
const DETAILS_BYTES_MAX: usize = 16 << 10;
const EXPLAINING_WORK_MAX: usize = work::WORK_MAX / 16;

/// Each field as a document of its own.
fn clauses(document: &RawDocument) -> impl Iterator<Item = RawDocumentBuf> {
    document.iter().flatten().map(|field| RawDocumentBuf::from_iter([field]))
}

fn holds(filter: &RawDocument, document: &RawDocument) -> bool {
    work::charge(filter.as_bytes().len() + document.as_bytes().len());
    Filter::nested(filter).and_then(|filter| filter.matches(document)) == Ok(true)
}

fn explain(clause: &RawDocument, document: &RawDocument) -> RawDocumentBuf {
    let view = Value::from(clause);
    let name = view.first_key().unwrap_or_default();
    if let Some(schema) = view.get("$jsonSchema").document() {
        return rawdoc! { "operatorName": name, "schemaRulesNotSatisfied": explain_schema(schema, document.into()) };
    }
    let operator = [Some(name), view.item(0).document().and_then(|test| Value::from(test).first_key())];
    let operator = operator.into_iter().flatten().find(|name| name.starts_with('$')).unwrap_or("$eq");
    let mut details = rawdoc! { "operatorName": operator, "specifiedAs": clause.to_owned() };
    if let Some(value) = field(document, name) {
        details.append(cstr!("consideredValue"), value);
    }
    details
}

/// The keywords of a schema that a value breaks.
fn explain_schema(schema: &RawDocument, value: RawBsonRef) -> RawArrayBuf {
    let wrapped = RawDocumentBuf::from_iter([(cstr!("value"), value)]);
    let passes =
        |schema: RawDocumentBuf| holds(&rawdoc! { "$jsonSchema": { "properties": { "value": schema } } }, &wrapped);
    let all_but = |left_out: &str| schema.iter().flatten().filter(|(name, _)| name.as_str() != left_out).collect();
    let mut broken = RawArrayBuf::new();
    for (keyword, operand) in schema.iter().flatten() {
        let alone = RawDocumentBuf::from_iter([(keyword, operand)]);
        let is_kept = match keyword.as_str() {
            // These mean nothing without their neighbours.
            "additionalProperties" | "additionalItems" | "exclusiveMinimum" | "exclusiveMaximum" => {
                passes(schema.to_owned()) || !passes(all_but(keyword.as_str()))
            }
            _ => passes(alone.clone()),
        };
        if is_kept {
            continue;
        }
        let mut rule = rawdoc! { "operatorName": keyword.as_str() };
        match (keyword.as_str(), operand, value) {
            ("properties", RawBsonRef::Document(properties), RawBsonRef::Document(object)) => {
                rule.append(cstr!("propertiesNotSatisfied"), explain_properties(properties, object));
            }
            ("required", RawBsonRef::Array(names), RawBsonRef::Document(object)) => {
                let names = names.into_iter().flatten().filter_map(|name| name.as_str());
                let is_missing = |name: &&str| match name.contains('.') {
                    true => !passes(rawdoc! { "required": [*name] }),
                    false => field(object, name).is_none(),
                };
                let missing: RawArrayBuf = names.filter(is_missing).collect();
                rule.append(cstr!("specifiedAs"), alone);
                rule.append(cstr!("missingProperties"), missing);
            }
            _ => {
                rule.append(cstr!("specifiedAs"), alone);
                rule.append(cstr!("consideredValue"), value);
            }
        }
        broken.push(rule);
    }
    broken
}

fn explain_properties(properties: &RawDocument, object: &RawDocument) -> RawArrayBuf {
    let explained = properties.iter().flatten().filter_map(|(name, schema)| {
        let schema = schema.as_document()?;
        let details = Some(explain_schema(schema, field(object, name.as_str())?)).filter(|it| !it.is_empty())?;
        let mut property = rawdoc! { "propertyName": name.as_str() };
        if let Some(description) = field(schema, "description") {
            property.append(cstr!("description"), description);
        }
        property.append(cstr!("details"), details);
        Some(property)
    });
    explained.collect()
}
