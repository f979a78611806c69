//! The equality that a join rests on, by which many documents' matches are fetched in one search and then told apart.

use std::{collections::BTreeMap, sync::Arc};

use bson::RawDocumentBuf;

use super::{
    Context, Host,
    stages::{Spec, wanted},
};
use crate::{
    FirstOfEach, Reservation, Result, Variables,
    accumulator::ENTRY_BYTES,
    filter::Parser,
    key, path,
    value::{Kind, Value, ValueBuf},
    work,
};

pub(super) struct JoinKey {
    foreign: String,
    local: Local,
    /// A filter that every match passes, whatever it is joined to.
    common: ValueBuf,
    /// Present if the join keeps only so many matches, with the order in which it takes them.
    first: Option<(u64, Option<ValueBuf>)>,
}

enum Local {
    Field(String),
    /// As in `{$eq: ["$foreign", "$$variable"]}`, or with an expression on variables.
    Equals(ValueBuf),
    /// As in `{$in: ["$foreign", "$$variable"]}`.
    Contains(ValueBuf),
}

/// The documents that a batch can match.
pub(super) struct Candidates {
    pub documents: Arc<Vec<RawDocumentBuf>>,
    places: BTreeMap<Vec<u8>, Vec<usize>>,
    memory: Reservation,
}

const CANDIDATE_BYTES_MAX: usize = 16 << 20;

impl JoinKey {
    pub(super) fn of(fields: Option<&(String, String)>, specs: &[Spec]) -> Option<Self> {
        let filter = specs.first().filter(|(name, _)| *name == "$match").map_or(Value::MISSING, |(_, filter)| *filter);
        let (foreign, local) = match fields {
            Some((local, foreign)) => (foreign.clone(), Local::Field(local.clone())),
            None => in_filter(filter)?,
        };
        let common = ValueBuf::document(filter.fields().filter(|(name, _)| !name.starts_with('$')));
        let is_all = match &local {
            Local::Field(_) => filter.len() == common.view().len(),
            Local::Equals(_) | Local::Contains(_) => {
                filter.len() == common.view().len() + 1
                    && filter.get("$expr").first_key().is_some_and(|it| it != "$and")
            }
        };
        let first = is_all.then(|| first_of(&specs[usize::from(!filter.is_missing())..])).flatten();
        // In an array, a number is both a position and a name.
        foreign.split('.').all(|name| path::index(name).is_none()).then_some(Self { foreign, local, common, first })
    }

    /// For a join on a field, with a filter that has no variables.
    pub(super) fn restricted(foreign: &str, common: ValueBuf) -> Option<Self> {
        Self::of(Some(&(String::new(), foreign.to_owned())), &[]).map(|key| Self { common, ..key })
    }

    /// A group merges only so many sorted scans, and otherwise reads every match of each.
    pub(super) fn batch_max(&self) -> usize {
        if matches!(self.first, Some((_, Some(_)))) { 128 } else { 2048 }
    }

    /// Every match has one of these values. For a `localField`, all that have one match. Nothing if they are of a kind
    /// that cannot be looked up by its key.
    pub(super) fn values(&self, document: Value, variables: &Variables) -> Option<Vec<ValueBuf>> {
        let values = match &self.local {
            Local::Field(path) => local_values(document, path),
            Local::Equals(value) => vec![variables.evaluate(value.view()).ok()??.view().or_null().into()],
            Local::Contains(list) => {
                let list = variables.evaluate(list.view()).ok()?.filter(|list| list.view().is_array())?;
                list.view().items().map(ValueBuf::from).collect()
            }
        };
        values.iter().all(is_plain).then_some(values)
    }

    /// Nothing if there are too many to hold, or their keys are too much work.
    pub(super) async fn fetch(
        &self,
        values: &[ValueBuf],
        namespace: &str,
        context: &Context,
        host: &mut dyn Host,
    ) -> Result<Option<Candidates>> {
        let mut filter = any_of(&self.foreign, values);
        // A null may stand for a missing variable, which in an expression equals undefined.
        let takes_undefined = matches!(self.local, Local::Equals(_)) && values.contains(&ValueBuf::null());
        if takes_undefined {
            let undefined = test_of(&self.foreign, "$type", ValueBuf::from("undefined").view());
            filter = ValueBuf::document([("$or", ValueBuf::array([filter.view(), undefined.view()]).view())]);
        }
        let filter = all_of([filter.view(), self.common.view()]);
        let key_of = |value: Value| key::of(if takes_undefined && value.is_nullish() { Value::NULL } else { value });
        let is_null = Parser::path(&self.foreign, Value::NULL)?;
        let Ok(keys) = keys_of(values) else { return Ok(None) };
        let mut places: BTreeMap<_, _> = keys.into_iter().map(|key| (key, Vec::new())).collect();
        // To an expression, null and absence differ, though they have one key.
        let has_one_key_each = matches!(self.local, Local::Field(_)) || !values.contains(&ValueBuf::null());
        let mut search = match self.first.as_ref().filter(|_| has_one_key_each) {
            Some((count, sort)) => {
                let first = FirstOfEach { path: self.foreign.clone(), count: *count, is_of_items: false };
                context.find_first(namespace, filter.view(), sort.as_ref().map(ValueBuf::view), first)?
            }
            None => context.find(namespace, filter.view())?,
        };
        let (mut documents, mut memory) = (Vec::new(), context.reserve());
        while let Some(document) = search.pull(host).await? {
            let is_null = work::bounded(|| is_null.matches((&document).into()))?;
            let keys = work::bounded(|| {
                let mut keys = Vec::from_iter(is_null.then(|| key::of(Value::NULL)));
                path::each_value((&document).into(), Some(&self.foreign), &mut |value| keys.push(key_of(value)));
                Ok(keys)
            });
            let Ok(keys) = keys else { return Ok(None) };
            let size = document.as_bytes().len() + ENTRY_BYTES + keys.len() * size_of::<usize>();
            if memory.bytes() > CANDIDATE_BYTES_MAX || memory.grow(size as isize).is_err() {
                return Ok(None);
            }
            for key in keys {
                places.get_mut(&key).into_iter().for_each(|places| places.push(documents.len()));
            }
            documents.push(document);
        }
        Ok(Some(Candidates { documents: Arc::new(documents), places, memory }))
    }
}

impl Candidates {
    pub(super) fn bytes(&self) -> usize {
        self.memory.bytes()
    }

    /// The places of those that have any of these values, in order.
    pub(super) fn having(&self, values: &[ValueBuf]) -> Result<Vec<usize>> {
        let mut keys = keys_of(values)?;
        keys.sort_unstable();
        keys.dedup();
        let mut places: Vec<_> = keys.iter().filter_map(|key| self.places.get(key)).flatten().copied().collect();
        places.sort_unstable();
        places.dedup();
        Ok(places)
    }
}

fn first_of(specs: &[Spec]) -> Option<(u64, Option<ValueBuf>)> {
    match specs {
        [("$sort", sort), rest @ ..] => Some((wanted(rest)?, Some((*sort).into()))),
        _ => Some((wanted(specs)?, None)),
    }
}

/// Whether all that equal it can be found by its key.
pub(super) fn is_plain(value: &ValueBuf) -> bool {
    !matches!(value.kind(), Kind::Array | Kind::Undefined) && is_listable(value)
}

fn keys_of(values: &[ValueBuf]) -> Result<Vec<Vec<u8>>> {
    work::bounded(|| Ok(values.iter().map(|value| key::of(value.view())).collect()))
}

fn in_filter(filter: Value) -> Option<(String, Local)> {
    in_expression(filter.get("$expr")).or_else(|| filter.get("$and").items().find_map(in_filter))
}

fn in_expression(expression: Value) -> Option<(String, Local)> {
    let (operator, operands) = expression.fields().next().filter(|_| expression.is_document())?;
    if operator == "$and" {
        return operands.items().find_map(in_expression);
    }
    let names_variable = |value: Value| value.bytes.windows(2).any(|pair| pair == b"$$");
    let (a, b) = (operands.item(0), operands.item(1));
    let (field, local) = if operator == "$eq" && names_variable(a) { (b, a) } else { (a, b) };
    let field = field.str()?.strip_prefix('$').filter(|field| !field.starts_with('$') && names_variable(local))?;
    match operator {
        "$eq" => Some((field.to_owned(), Local::Equals(local.into()))),
        "$in" => Some((field.to_owned(), Local::Contains(local.into()))),
        _ => None,
    }
}

/// What a `localField` joins on. A document with nothing there joins on null.
pub(super) fn local_values(document: Value, path: &str) -> Vec<ValueBuf> {
    let mut values = Vec::new();
    path::each_value(document, Some(path), &mut |value| values.push(value.into()));
    if values.is_empty() { vec![ValueBuf::null()] } else { values }
}

/// A filter for equality with any of the values.
pub(super) fn any_of(path: &str, values: &[ValueBuf]) -> ValueBuf {
    if values.iter().all(is_listable) {
        return test_of(path, "$in", ValueBuf::array(values.iter().map(ValueBuf::view)).view());
    }
    let each: Vec<_> = values.iter().map(|value| test_of(path, "$eq", value.view())).collect();
    ValueBuf::document([("$or", ValueBuf::array(each.iter().map(ValueBuf::view)).view())])
}

fn test_of(path: &str, operator: &str, operand: Value) -> ValueBuf {
    ValueBuf::document([(path, ValueBuf::document([(operator, operand)]).view())])
}

pub(super) fn all_of<const N: usize>(filters: [Value; N]) -> ValueBuf {
    ValueBuf::document([("$and", ValueBuf::array(filters).view())])
}

/// Whether `$in` takes it for a value.
fn is_listable(value: &ValueBuf) -> bool {
    value.kind() != Kind::Regex && !value.view().is_operator()
}
