//! A command as logs and statistics may show it.
//!
//! Invariant: nothing that another crate gets from an `Outline` is a value from a document, a filter or a login. There are only
//! the names of commands, collections, operators and queried paths, and counts.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{field, first_field, nested_documents, trusted};

use crate::call::Call;
use crate::commands::{self, Command, Kind};
use crate::frame::{Message, Sequence};

const SHAPE_BYTES_MAX: usize = 400;
const SHAPE_DEPTH_MAX: usize = 4;

#[derive(Clone, Copy)]
pub struct Outline<'a> {
    pub(crate) command: Option<&'static Command>,
    pub(crate) message: &'a Message,
    pub(crate) found: Option<Found<'a>>,
}

/// The fields that a `Call` has found already.
#[derive(Clone, Copy)]
pub(crate) struct Found<'a> {
    database: &'a str,
    subject: Option<&'a str>,
    filter: Option<RawBsonRef<'a>>,
    sort: Option<RawBsonRef<'a>>,
}

impl<'a> Outline<'a> {
    pub(crate) fn of(message: &'a Message) -> Self {
        Self {
            command: first_field(trusted(&message.body)).and_then(|(name, _)| commands::named(name)),
            message,
            found: None,
        }
    }

    /// Before its handler has taken any argument.
    pub(crate) fn of_call(command: &'static Command, call: &Call<'a>) -> Self {
        let filter = call.arguments.peek(if command.name == "find" { "filter" } else { "query" });
        let (database, subject, sort) = (call.database, call.subject.peek().as_str(), call.arguments.peek("sort"));
        Self { command: Some(command), message: call.message, found: Some(Found { database, subject, filter, sort }) }
    }

    /// One of a fixed set, whatever the client sent.
    pub fn name(&self) -> &'static str {
        self.command.map_or("unknown", |command| command.name)
    }

    pub fn namespace(&self) -> String {
        let parts = [self.database(), self.collection()].into_iter().flatten();
        parts.map(|part| format!("{part:.255}")).collect::<Vec<_>>().join(".")
    }

    pub(crate) fn collection(&self) -> Option<&'a str> {
        let command = self.command?;
        let subject = || self.found.map_or_else(|| first_field(self.body())?.1, |found| found.subject);
        match command.name {
            "getMore" => field(self.body(), "collection")?.as_str(),
            "count" | "create" | "createIndexes" | "drop" | "dropIndexes" | "listIndexes" | "collMod" => subject(),
            _ => subject().filter(|_| matches!(command.kind, Kind::Read | Kind::Write)),
        }
    }

    pub(crate) fn database(&self) -> Option<&'a str> {
        self.found.map(|found| found.database).or_else(|| field(self.body(), "$db")?.as_str())
    }

    /// `session:number`, as the console's box takes it.
    pub fn transaction(&self) -> Option<String> {
        let session = self.body().get_document("lsid").ok()?.get_binary("id").ok()?.bytes.try_into().ok()?;
        Some(format!("{}:{}", bson::Uuid::from_bytes(session), self.body().get_i64("txnNumber").ok()?))
    }

    /// Enough to find the missing index, such as `{status: ?, weight: {$gt: ?}} sort {day: ?}`.
    pub fn shape(&self) -> String {
        let mut shape = String::new();
        if let Some(name) = self.batch_name() {
            let beside = self.sequences(name).flat_map(Sequence::documents);
            shape = format!("{} x ", items(field(self.body(), name)).count() + beside.count());
        }
        self.write_shape(&mut shape);
        shape.trim_end().to_owned()
    }

    /// A batch has the shape of its first statement. The bound on its length counts what `shape` holds already.
    pub(crate) fn write_shape(&self, shape: &mut String) {
        match self.name() {
            "aggregate" => stages(self.body(), shape),
            "find" | "count" | "distinct" | "findAndModify" | "update" | "delete" => {
                filter(self.filter(), 0, shape);
                if let Some(sort) = self.sort() {
                    shape.push_str(" sort ");
                    filter(Some(sort), 0, shape);
                }
            }
            _ => {}
        }
        shape.truncate(shape.floor_char_boundary(SHAPE_BYTES_MAX));
    }

    /// It has values, which must go no further.
    pub(crate) fn filter(&self) -> Option<&'a RawDocument> {
        let filter = match self.name() {
            "find" => self.found.map_or_else(|| field(self.body(), "filter"), |found| found.filter),
            "count" | "distinct" | "findAndModify" => {
                self.found.map_or_else(|| field(self.body(), "query"), |found| found.filter)
            }
            "aggregate" => field(items(field(self.body(), "pipeline")).next()?, "$match"),
            "update" | "delete" => field(self.first_statement()?, "q"),
            _ => None,
        };
        filter?.as_document()
    }

    /// That is a batch's first document, update or delete. It has values too.
    pub(crate) fn first_statement(&self) -> Option<&'a RawDocument> {
        let name = self.batch_name()?;
        self.sequences(name).find_map(Sequence::first).or_else(|| items(field(self.body(), name)).next())
    }

    pub(crate) fn sort(&self) -> Option<&'a RawDocument> {
        let sort = match self.name() {
            "find" | "findAndModify" => self.found.map_or_else(|| field(self.body(), "sort"), |found| found.sort),
            "aggregate" => {
                field(items(field(self.body(), "pipeline")).find(|stage| field(stage, "$match").is_none())?, "$sort")
            }
            _ => None,
        };
        sort?.as_document()
    }

    fn body(&self) -> &'a RawDocument {
        trusted(&self.message.body)
    }

    fn batch_name(&self) -> Option<&'static str> {
        match self.name() {
            "insert" => Some("documents"),
            "update" => Some("updates"),
            "delete" => Some("deletes"),
            _ => None,
        }
    }

    fn sequences(&self, name: &'static str) -> impl Iterator<Item = &'a Sequence> {
        self.message.sequences.iter().filter(move |sequence| sequence.name() == name)
    }
}

fn push_name(name: &str, bytes_max: usize, text: &mut String) {
    text.push_str(&name[..name.floor_char_boundary(bytes_max)]);
}

fn stages(command: &RawDocument, shape: &mut String) {
    for (name, stage) in items(field(command, "pipeline")).filter_map(|stage| stage.iter().next()?.ok()) {
        if shape.len() >= SHAPE_BYTES_MAX {
            return;
        }
        shape.push_str(if shape.is_empty() { "" } else { " " });
        push_name(name.as_str(), 40, shape);
        if matches!(name.as_str(), "$match" | "$sort") {
            shape.push(' ');
            filter(stage.as_document(), 0, shape);
        }
    }
}

/// The names inside an operand are a document's contents, so only logic and a path's operators are looked into.
fn filter(document: Option<&RawDocument>, depth: usize, shape: &mut String) {
    shape.push('{');
    for (place, (name, nested)) in document.into_iter().flat_map(nested_documents).enumerate() {
        if shape.len() >= SHAPE_BYTES_MAX {
            return;
        }
        shape.push_str(if place == 0 { "" } else { ", " });
        push_name(name, 80, shape);
        shape.push_str(": ");
        let only_operators = |inner: &&RawDocument| nested_documents(inner).all(|(it, _)| it.starts_with('$'));
        let operators = nested.filter(|_| !name.starts_with('$')).filter(only_operators);
        match name {
            _ if depth >= SHAPE_DEPTH_MAX => shape.push('?'),
            "$and" | "$or" | "$nor" => {
                shape.push('[');
                items(document.and_then(|it| field(it, name)))
                    .take(8)
                    .for_each(|branch| filter(Some(branch), depth + 1, shape));
                shape.push(']');
            }
            _ if operators.is_some() => filter(operators, SHAPE_DEPTH_MAX, shape),
            _ => shape.push('?'),
        }
    }
    shape.push('}');
}

pub(crate) fn items(array: Option<RawBsonRef<'_>>) -> impl Iterator<Item = &RawDocument> {
    array.and_then(RawBsonRef::as_array).into_iter().flatten().flatten().filter_map(RawBsonRef::as_document)
}

#[cfg(test)]
mod tests {
    use bson::{RawDocumentBuf, rawdoc};

    use super::*;

    fn described(body: RawDocumentBuf) -> String {
        let message = Message { body: body.into_bytes().into(), sequences: Default::default() };
        let it = Outline::of(&message);
        format!("{} {} {}", it.name(), it.namespace(), it.shape())
    }

    #[test]
    fn only_names_and_counts_are_shown() {
        let query = rawdoc! { "a": "secret", "b": { "$gt": 7, "$in": [{ "secret": 1 }] }, "c": { "secret": 1 } };
        let shape = "{a: ?, b: {$gt: ?, $in: ?}, c: ?}";
        let cases = [
            (
                rawdoc! { "find": "c", "filter": { "$or": [query.clone()] }, "sort": { "d": 1 }, "$db": "d" },
                format!("find d.c {{$or: [{shape}]}} sort {{d: ?}}"),
            ),
            (
                rawdoc! { "aggregate": "c", "pipeline": [{ "$match": query.clone() }, { "$set": { "secret": 1 } }] },
                format!("aggregate c $match {shape} $set"),
            ),
            (
                rawdoc! { "update": "c", "updates": [{ "q": query, "u": { "secret": 1 } }, {}] },
                format!("update c 2 x {shape}"),
            ),
            (rawdoc! { "insert": "c", "documents": [{ "q": { "secret": 1 } }] }, "insert c 1 x".into()),
            (rawdoc! { "secret": "secret", "pwd": "secret", "$db": "admin" }, "unknown admin ".into()),
        ];
        for (command, expected) in cases {
            assert_eq!(described(command), expected);
        }
    }
}
