//! `$jsonSchema`: draft 4 of JSON Schema, with MongoDB's `bsonType`. A keyword about one type of value accepts values
//! of every other type. As in MongoDB, a property's name is a path.

use std::collections::BTreeSet;

use super::{Comparison, FieldChange, all, any};
use crate::{
    Error, Result, key, path,
    regex::Regex,
    value::{Kind, Kinds, Number, Value},
    work,
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Schema(Vec<Keyword>);

#[derive(Clone, Debug)]
enum Keyword {
    Type(Kinds),
    /// The values' `unordered` keys.
    Enum(BTreeSet<Vec<u8>>),
    AllOf(Vec<Schema>),
    AnyOf(Vec<Schema>),
    OneOf(Vec<Schema>),
    Not(Schema),
    Bound(Comparison, Number),
    MultipleOf(Number),
    /// The length of a string, an array or a document.
    Length(Kind, Comparison, usize),
    Pattern(Regex),
    Items {
        leading: Vec<Schema>,
        others: Schema,
    },
    UniqueItems,
    Required(Vec<String>),
    Properties {
        named: Vec<(String, Schema)>,
        patterns: Vec<(Regex, Schema)>,
        others: Schema,
    },
    /// The properties whose names are dotted.
    Paths(Vec<(String, Schema)>),
    /// If a document has that field, it must fit the schema.
    Dependencies(Vec<(String, Schema)>),
}

impl Schema {
    pub(super) fn parse(schema: Value) -> Result<Self> {
        work::charge(4 * work::ENTRY_WORK);
        ensure!(schema.is_document(), TypeMismatch, "a $jsonSchema must be an object, not {}", schema.kind);
        let mut keywords = Vec::new();
        for (name, operand) in schema.fields() {
            keywords.extend(Operand { name, value: operand }.keyword(schema)?);
        }
        let operand = |name| Operand { name, value: schema.get(name) };
        keywords.push(items(operand("items"), operand("additionalItems").schema_or_flag()?)?);
        let patterns = operand("patternProperties").named(Self::parse)?.into_iter();
        let mut named = operand("properties").named(Self::parse)?;
        // A field that has such a name itself is not checked, but nor is it an additional one.
        let dotted = named.iter_mut().filter(|(name, _)| is_dotted(name));
        let paths: Vec<_> = dotted.map(|(name, schema)| (name.clone(), std::mem::take(schema))).collect();
        keywords.extend((!paths.is_empty()).then_some(Keyword::Paths(paths)));
        keywords.push(Keyword::Properties {
            named,
            patterns: patterns
                .map(|(pattern, schema)| Ok((Regex::new(&pattern, "")?, schema)))
                .collect::<Result<_>>()?,
            others: operand("additionalProperties").schema_or_flag()?,
        });
        Ok(Self(keywords))
    }

    pub(super) fn accepts(&self, value: Value) -> Result<bool> {
        all(&self.0, |keyword| keyword.accepts(value))
    }

    /// This is for a whole document's schema; see `Validator::is_settled_by_extremes`.
    pub(super) fn is_settled_by_extremes(&self, changes: &[(&str, FieldChange)]) -> bool {
        let is_changed = |path: &str| changes.iter().any(|(name, _)| *name == path::split(path).0);
        self.0.iter().all(|keyword| match keyword {
            Keyword::Type(_) | Keyword::Items { .. } => true,
            Keyword::Required(paths) => !paths.iter().any(|path| is_dotted(path) && is_changed(path)),
            Keyword::Paths(paths) => !paths.iter().any(|(path, _)| is_changed(path)),
            Keyword::AllOf(schemas) => schemas.iter().all(|schema| schema.is_settled_by_extremes(changes)),
            Keyword::Properties { named, patterns, others } => {
                changes.iter().filter(|(_, change)| *change == FieldChange::AddedTo).all(|(counter, _)| {
                    let mut own = named.iter().filter(|(name, _)| name == counter).map(|(_, it)| it).peekable();
                    let others = own.peek().is_none().then_some(others);
                    own.chain(others).chain(patterns.iter().map(|(_, it)| it)).all(Self::accepts_every_sum)
                })
            }
            _ => false,
        })
    }

    /// Whether it accepts a number with any of some amounts added, if it accepts the least and the greatest such sums, and
    /// the number with each amount alone.
    fn accepts_every_sum(&self) -> bool {
        self.0.iter().all(|keyword| match keyword {
            Keyword::AllOf(schemas) => schemas.iter().all(Self::accepts_every_sum),
            Keyword::Enum(_) | Keyword::AnyOf(_) | Keyword::OneOf(_) | Keyword::Not(_) => false,
            Keyword::Type(_) | Keyword::Bound(..) | Keyword::MultipleOf(_) => true,
            Keyword::Length(..) | Keyword::Pattern(_) | Keyword::Items { .. } | Keyword::UniqueItems => true,
            Keyword::Required(_) | Keyword::Properties { .. } | Keyword::Paths(_) | Keyword::Dependencies(_) => true,
        })
    }

    /// For the values at a path through arrays. As in MongoDB, each keyword is content with any one that it is about.
    fn accepts_some(&self, values: &[Value]) -> Result<bool> {
        // A schema that names one type ignores its keywords about others.
        let only_type = self.0.iter().find_map(|keyword| match keyword {
            Keyword::Type(kinds) if kinds.0.len() == 1 || kinds.0 == Kinds::NUMBERS => Some(kinds),
            _ => None,
        });
        all(&self.0, |keyword| {
            work::charge(work::STEP_WORK * values.len());
            let count = |schemas: &[Schema]| {
                schemas.iter().map(|schema| schema.accepts_some(values).map(usize::from)).sum::<Result<usize>>()
            };
            Ok(match keyword {
                Keyword::AllOf(schemas) => count(schemas)? == schemas.len(),
                Keyword::AnyOf(schemas) => count(schemas)? > 0,
                Keyword::OneOf(schemas) => count(schemas)? == 1,
                Keyword::Not(schema) => !schema.accepts_some(values)?,
                Keyword::Dependencies(dependencies) => all(dependencies, |(name, schema)| {
                    work::charge(work::STEP_WORK * values.len());
                    Ok(!values.iter().any(|value| value.is_document() && has(*value, name))
                        || schema.accepts_some(values)?)
                })?,
                Keyword::Type(kinds) => values.iter().any(|value| kinds.contains(value.kind)),
                _ => {
                    let is_about = |value: &Value| keyword.is_about(*value);
                    let arrays = values.iter().filter(|value| value.is_array() && keyword.looks_into_arrays());
                    let candidates = values.iter().copied().chain(arrays.flat_map(|array| array.items()));
                    let mut typed = values.iter().filter(|value| only_type.is_none_or(|it| it.contains(value.kind)));
                    !typed.any(is_about) || any(candidates.filter(is_about), |value| keyword.accepts(value))?
                }
            })
        })
    }
}

/// The values at a path. It goes through arrays, but takes one at its end whole.
fn values_at<'a>(document: Value<'a>, path: &str) -> Vec<Value<'a>> {
    let mut values = vec![document];
    for name in path.split('.') {
        work::charge(work::STEP_WORK * (1 + values.len()));
        let beneath = |value: Value<'a>| {
            let items = value.items().filter(move |item| value.is_array() && item.is_document());
            std::iter::once(value).chain(items).filter_map(|holder| holder.get(name).present())
        };
        values = values.into_iter().flat_map(beneath).collect();
    }
    values
}

fn has(document: Value, name: &str) -> bool {
    if is_dotted(name) { !values_at(document, name).is_empty() } else { !document.get(name).is_missing() }
}

fn is_dotted(name: &str) -> bool {
    path::split(name).1.is_some()
}

fn items(items: Operand, additional: Schema) -> Result<Keyword> {
    Ok(match items.value.kind {
        Kind::Missing => Keyword::Items { leading: Vec::new(), others: Schema::default() },
        Kind::Array => Keyword::Items {
            leading: items.value.items().map(Schema::parse).collect::<Result<_>>()?,
            others: additional,
        },
        _ => Keyword::Items { leading: Vec::new(), others: Schema::parse(items.value)? },
    })
}

impl Keyword {
    fn is_about(&self, value: Value) -> bool {
        match self {
            Self::Bound(..) | Self::MultipleOf(_) => value.number().is_some(),
            Self::Length(kind, ..) => value.kind == *kind,
            Self::Pattern(_) => value.kind == Kind::String,
            Self::Items { .. } | Self::UniqueItems => value.is_array(),
            Self::Required(_) | Self::Properties { .. } | Self::Paths(_) | Self::Dependencies(_) => value.is_document(),
            Self::Type(_) | Self::Enum(_) | Self::AllOf(_) | Self::AnyOf(_) | Self::OneOf(_) | Self::Not(_) => true,
        }
    }

    /// Whether, once it is about one of a path's values, an item of another will satisfy it.
    fn looks_into_arrays(&self) -> bool {
        matches!(self, Self::Bound(..) | Self::MultipleOf(_) | Self::Length(Kind::String, ..) | Self::Pattern(_))
    }

    fn accepts(&self, value: Value) -> Result<bool> {
        Ok(match self {
            Self::Type(kinds) => kinds.contains(value.kind),
            Self::Enum(values) => values.contains(&unordered(value)),
            Self::AllOf(schemas) => all(schemas, |schema| schema.accepts(value))?,
            Self::AnyOf(schemas) => any(schemas, |schema| schema.accepts(value))?,
            Self::OneOf(schemas) => {
                schemas.iter().map(|schema| schema.accepts(value).map(usize::from)).sum::<Result<usize>>()? == 1
            }
            Self::Not(schema) => !schema.accepts(value)?,
            Self::Bound(comparison, bound) => value
                .number()
                .is_none_or(|number| number.is_nan() == bound.is_nan() && comparison.accepts(number.compare(*bound))),
            Self::MultipleOf(divisor) => {
                value.number().is_none_or(|number| number.to_decimal().remainder(divisor.to_decimal()).is_zero())
            }
            Self::Length(kind, comparison, bound) if value.kind == *kind => {
                comparison.accepts(value.str().map_or_else(|| value.len(), |text| text.chars().count()).cmp(bound))
            }
            Self::Pattern(regex) => value.str().map_or(Ok(true), |text| regex.is_match(text))?,
            Self::Items { leading, others } if value.is_array() => {
                all(value.items().enumerate(), |(index, item)| leading.get(index).unwrap_or(others).accepts(item))?
            }
            Self::UniqueItems if value.is_array() => {
                value.items().map(unordered).collect::<BTreeSet<_>>().len() == value.len()
            }
            Self::Required(names) if value.is_document() => names.iter().all(|name| has(value, name)),
            Self::Paths(paths) if value.is_document() => all(paths, |(path, schema)| {
                let values = values_at(value, path);
                Ok(values.is_empty() || schema.accepts_some(&values)?)
            })?,
            Self::Properties { named, patterns, others } if value.is_document() => {
                all(value.fields(), |(name, field)| {
                    work::charge(work::STEP_WORK + named.len() * (2 + name.len() / 32));
                    let mut schemas: Vec<_> =
                        named.iter().filter(|(known, _)| known == name).map(|(_, schema)| schema).collect();
                    for (pattern, schema) in patterns {
                        schemas.extend(pattern.is_match(name)?.then_some(schema));
                    }
                    if schemas.is_empty() {
                        others.accepts(field)
                    } else {
                        all(schemas, |schema| schema.accepts(field))
                    }
                })?
            }
            Self::Dependencies(dependencies) if value.is_document() => {
                all(dependencies, |(name, schema)| Ok(!has(value, name) || schema.accepts(value)?))?
            }
            _ => true,
        })
    }
}

/// A key by which documents are equal whatever the order of their fields, as JSON's are.
fn unordered(value: Value) -> Vec<u8> {
    if !value.is_container() {
        return key::of(value);
    }
    work::charge(2 * work::ENTRY_WORK + value.bytes.len());
    let mut fields: Vec<_> =
        value.elements().map(|element| [&[1], element.name, &[0], &unordered(element.value)].concat()).collect();
    fields.sort_unstable();
    [&[value.kind.rank()][..], &fields.concat(), &[0]].concat()
}

/// A keyword as written.
#[derive(Clone, Copy)]
struct Operand<'a> {
    name: &'a str,
    value: Value<'a>,
}

impl<'a> Operand<'a> {
    /// Nothing for one that means nothing alone, or that `Schema::parse` reads together with others.
    fn keyword(self, schema: Value) -> Result<Option<Keyword>> {
        let Self { name, value } = self;
        let bound = |exclusive: &str, comparisons: [Comparison; 2]| {
            Ok::<_, Error>(Keyword::Bound(
                comparisons[usize::from(schema.get(exclusive).is_true())],
                self.expect(value.number(), "a number")?,
            ))
        };
        Ok(Some(match name {
            "bsonType" => Keyword::Type(self.kinds(Kinds::parse)?),
            "type" if schema.get("bsonType").is_missing() => Keyword::Type(self.kinds(json_kinds)?),
            "type" => bail!(FailedToParse, "Cannot specify both $jsonSchema keywords 'type' and 'bsonType'"),
            "enum" => Keyword::Enum(self.distinct()?.into_iter().map(unordered).collect()),
            "allOf" => Keyword::AllOf(self.schemas()?),
            "anyOf" => Keyword::AnyOf(self.schemas()?),
            "oneOf" => Keyword::OneOf(self.schemas()?),
            "not" => Keyword::Not(Schema::parse(value)?),
            "minimum" => bound("exclusiveMinimum", [Comparison::Gte, Comparison::Gt])?,
            "maximum" => bound("exclusiveMaximum", [Comparison::Lte, Comparison::Lt])?,
            "exclusiveMinimum" | "exclusiveMaximum" => {
                let bound = name["exclusive".len()..].to_ascii_lowercase();
                ensure!(
                    !schema.get(&bound).is_missing(),
                    FailedToParse,
                    "$jsonSchema keyword '{name}' needs '{bound}'"
                );
                return self.expect(value.boolean(), "a boolean").map(|_| None);
            }
            "multipleOf" => {
                let divisor = self.expect(value.number(), "a number")?;
                ensure!(
                    !divisor.is_negative() && !divisor.is_zero(),
                    FailedToParse,
                    "$jsonSchema keyword 'multipleOf' must be positive"
                );
                let is_finite = divisor.is_decimal() && !divisor.is_nan() || divisor.to_double().is_finite();
                ensure!(is_finite, BadValue, "$jsonSchema keyword 'multipleOf' must be finite");
                Keyword::MultipleOf(divisor)
            }
            "minLength" => self.length(Kind::String, Comparison::Gte)?,
            "maxLength" => self.length(Kind::String, Comparison::Lte)?,
            "minItems" => self.length(Kind::Array, Comparison::Gte)?,
            "maxItems" => self.length(Kind::Array, Comparison::Lte)?,
            "minProperties" => self.length(Kind::Document, Comparison::Gte)?,
            "maxProperties" => self.length(Kind::Document, Comparison::Lte)?,
            "pattern" => Keyword::Pattern(Regex::new(self.expect(value.str(), "a string")?, "")?),
            "uniqueItems" => return Ok(self.expect(value.boolean(), "a boolean")?.then_some(Keyword::UniqueItems)),
            "required" => self.required()?,
            "dependencies" => Keyword::Dependencies(self.named(|value| match value.is_array() {
                true => Ok(Schema(vec![Operand { name, value }.required()?])),
                false => Schema::parse(value),
            })?),
            "title" | "description" => return self.expect(value.str(), "a string").map(|_| None),
            "items" | "additionalItems" | "properties" | "patternProperties" | "additionalProperties" => {
                return Ok(None);
            }
            "encrypt" | "encryptMetadata" => {
                return Err(Error::unsupported(format_args!("the $jsonSchema keyword {name}")));
            }
            _ => bail!(FailedToParse, "Unknown or unsupported $jsonSchema keyword: {name}"),
        }))
    }

    fn expect<T>(self, read: Option<T>, wanted: &str) -> Result<T> {
        read.ok_or_else(|| error!(TypeMismatch, "$jsonSchema keyword '{}' must be {wanted}", self.name))
    }

    fn kinds(self, parse: fn(Value) -> Result<Kinds>) -> Result<Kinds> {
        let names = if self.value.is_array() { self.distinct()? } else { vec![self.value] };
        names.iter().try_for_each(|name| self.expect(name.str(), "a string or an array of strings").map(drop))?;
        let is_integer = names.iter().any(|name| name.str() == Some("integer"));
        ensure!(!is_integer, FailedToParse, "$jsonSchema type 'integer' is not currently supported.");
        parse(self.value)
    }

    fn length(self, kind: Kind, comparison: Comparison) -> Result<Keyword> {
        let length = self.value.integer().and_then(|length| length.try_into().ok());
        let length = length.ok_or_else(|| {
            error!(FailedToParse, "$jsonSchema keyword '{}' must be a non-negative integer", self.name)
        })?;
        Ok(Keyword::Length(kind, comparison, length))
    }

    fn required(self) -> Result<Keyword> {
        let name = |name: Value| self.expect(name.str(), "an array of strings").map(str::to_owned);
        self.distinct()?.into_iter().map(name).collect::<Result<_>>().map(Keyword::Required)
    }

    fn schemas(self) -> Result<Vec<Schema>> {
        self.expect(self.value.is_array().then_some(()), "an array")?;
        ensure!(!self.value.is_empty(), BadValue, "$jsonSchema keyword '{}' must be a non-empty array", self.name);
        self.value.items().map(Schema::parse).collect()
    }

    fn schema_or_flag(self) -> Result<Schema> {
        match self.value.boolean() {
            Some(false) => Ok(Schema(vec![Keyword::AnyOf(Vec::new())])),
            None if !self.value.is_missing() => Schema::parse(self.value),
            _ => Ok(Schema::default()),
        }
    }

    fn named(self, parse: impl Fn(Value) -> Result<Schema>) -> Result<Vec<(String, Schema)>> {
        self.expect((self.value.is_document() || self.value.is_missing()).then_some(()), "an object")?;
        self.value.fields().map(|(name, schema)| Ok((name.to_owned(), parse(schema)?))).collect()
    }

    fn distinct(self) -> Result<Vec<Value<'a>>> {
        self.expect(self.value.is_array().then_some(()), "an array")?;
        let legal = !self.value.is_empty() && Keyword::UniqueItems.accepts(self.value)?;
        ensure!(
            legal,
            FailedToParse,
            "$jsonSchema keyword '{}' cannot be empty or contain duplicate values",
            self.name
        );
        Ok(self.value.items().collect())
    }
}

fn json_kinds(names: Value) -> Result<Kinds> {
    let mut kinds = Vec::new();
    for name in names.items_or_self() {
        match name.str() {
            Some("boolean") => kinds.push(Kind::Bool),
            Some("object" | "array" | "number" | "string" | "null") => kinds.extend(Kinds::parse(name)?.0),
            _ => bail!(BadValue, "Unknown type name alias: {name}"),
        }
    }
    Ok(Kinds(kinds))
}
