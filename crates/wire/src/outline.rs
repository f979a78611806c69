//! A command as logs and statistics may show it.
//!
//! Invariant: nothing that can be had from an `Outline` is a value from a document, a filter or a login. There are only
//! the names of commands, collections, operators and queried paths, and counts.

use std::fmt::Write;

use bson::{RawBsonRef, RawDocument};
use waybill_document::{field, trusted};

use crate::commands::{self, Command, Kind};
use crate::frame::Message;

const SHAPE_BYTES_MAX: usize = 400;
const SHAPE_DEPTH_MAX: usize = 4;

#[derive(Clone, Copy)]
pub struct Outline<'a> {
    pub(crate) command: Option<&'static Command>,
    pub(crate) message: &'a Message,
}

impl<'a> Outline<'a> {
    pub(crate) fn of(message: &'a Message) -> Self {
        let first = trusted(&message.body).iter_elements().next().and_then(Result::ok);
        Self { command: first.and_then(|element| commands::named(element.key().as_str())), message }
    }

    /// One of a fixed set, whatever the client sent.
    pub fn name(&self) -> &'static str {
        self.command.map_or("unknown", |command| command.name)
    }

    pub fn namespace(&self) -> String {
        let collection = match self.name() {
            "getMore" => field(self.body(), "collection"),
            "count" | "create" | "createIndexes" | "drop" | "dropIndexes" | "listIndexes" => self.subject(),
            _ => self
                .subject()
                .filter(|_| self.command.is_some_and(|command| matches!(command.kind, Kind::Read | Kind::Write))),
        };
        let parts = [field(self.body(), "$db"), collection].into_iter().flatten().filter_map(RawBsonRef::as_str);
        parts.map(|part| format!("{part:.255}")).collect::<Vec<_>>().join(".")
    }

    /// `session:number`, as the console's box takes it.
    pub fn transaction(&self) -> Option<String> {
        let session = self.body().get_document("lsid").ok()?.get_binary("id").ok()?.bytes.try_into().ok()?;
        Some(format!("{}:{}", bson::Uuid::from_bytes(session), self.body().get_i64("txnNumber").ok()?))
    }

    /// Enough to find the missing index, such as `{status: ?, weight: {$gt: ?}} sort {day: ?}`.
    pub fn shape(&self) -> String {
        let (mut shape, body) = (String::new(), self.body());
        match self.name() {
            "find" | "count" | "distinct" | "findAndModify" => {
                let document = |name| field(body, name).and_then(RawBsonRef::as_document);
                filter(document("filter").or_else(|| document("query")), 0, &mut shape);
                if let Some(sort) = document("sort") {
                    shape.push_str(" sort ");
                    filter(Some(sort), 0, &mut shape);
                }
            }
            "aggregate" => stages(body, &mut shape),
            "insert" => self.batch("documents", &mut shape),
            "update" => self.batch("updates", &mut shape),
            "delete" => self.batch("deletes", &mut shape),
            _ => {}
        }
        shape.truncate(shape.floor_char_boundary(SHAPE_BYTES_MAX));
        shape
    }

    fn body(&self) -> &RawDocument {
        trusted(&self.message.body)
    }

    fn subject(&self) -> Option<RawBsonRef<'_>> {
        Some(self.body().iter().next()?.ok()?.1)
    }

    fn batch(&self, name: &str, shape: &mut String) {
        let inside = items(field(self.body(), name)).map(|statement| self.message.body.slice_ref(statement.as_bytes()));
        let beside = self.message.sequences.iter().filter(|sequence| sequence.name() == name);
        let mut statements = inside.chain(beside.flat_map(|sequence| sequence.documents()));
        let Some(first) = statements.next() else { return };
        let _ = write!(shape, "{} x", 1 + statements.count());
        // An inserted document may have a field called `q` too.
        if name != "documents" {
            shape.push(' ');
            filter(trusted(&first).get_document("q").ok(), 0, shape);
        }
    }
}

fn stages(command: &RawDocument, shape: &mut String) {
    for (name, stage) in items(field(command, "pipeline")).filter_map(|stage| stage.iter().next()?.ok()) {
        if shape.len() >= SHAPE_BYTES_MAX {
            return;
        }
        let _ = write!(shape, "{}{:.40}", if shape.is_empty() { "" } else { " " }, name.as_str());
        if matches!(name.as_str(), "$match" | "$sort") {
            shape.push(' ');
            filter(stage.as_document(), 0, shape);
        }
    }
}

/// The names inside an operand are a document's contents, so only logic and a path's operators are looked into.
fn filter(document: Option<&RawDocument>, depth: usize, shape: &mut String) {
    shape.push('{');
    for (place, (name, value)) in document.into_iter().flatten().flatten().enumerate() {
        if shape.len() >= SHAPE_BYTES_MAX {
            return;
        }
        let name = name.as_str();
        let _ = write!(shape, "{}{name:.80}: ", if place == 0 { "" } else { ", " });
        let only_operators = |inner: &&RawDocument| inner.iter().flatten().all(|(it, _)| it.as_str().starts_with('$'));
        let operators = value.as_document().filter(|_| !name.starts_with('$')).filter(only_operators);
        match name {
            _ if depth >= SHAPE_DEPTH_MAX => shape.push('?'),
            "$and" | "$or" | "$nor" => {
                shape.push('[');
                items(Some(value)).take(8).for_each(|branch| filter(Some(branch), depth + 1, shape));
                shape.push(']');
            }
            _ if operators.is_some() => filter(operators, SHAPE_DEPTH_MAX, shape),
            _ => shape.push('?'),
        }
    }
    shape.push('}');
}

fn items(array: Option<RawBsonRef<'_>>) -> impl Iterator<Item = &RawDocument> {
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
