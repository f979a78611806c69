//! How a write's statements are encoded.
//!
//! Those of an `updateMany` or `deleteMany` differ only in the document that they name, and their filter may list every
//! one of those documents. So a statement that repeats the one before it is sent as its number and its document alone,
//! and shares that one's bytes again when it is decoded.

use std::borrow::Cow;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Change, Document, Statement, StatementDigest, Target};

#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    Whole(Cow<'a, Statement>),
    Repeat {
        number: u32,
        #[serde(deserialize_with = "crate::well_formed")]
        only: Document,
    },
    Digested(Cow<'a, Statement>, StatementDigest),
}

pub(crate) fn serialize<S: Serializer>(statements: &[Statement], output: S) -> Result<S::Ok, S::Error> {
    output.collect_seq(statements.iter().enumerate().map(|(place, statement)| {
        if let Some(digest) = statement.digest {
            return Encoded::Digested(Cow::Borrowed(statement), digest);
        }
        match statements[..place].last().and_then(|last| difference(&last.change, &statement.change)) {
            Some(only) => Encoded::Repeat { number: statement.number, only: only.clone() },
            None => Encoded::Whole(Cow::Borrowed(statement)),
        }
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Statement>, D::Error> {
    let encoded = Vec::<Encoded>::deserialize(input)?;
    let mut statements = Vec::<Statement>::with_capacity(encoded.len());
    for statement in encoded {
        statements.push(match statement {
            Encoded::Whole(statement) => statement.into_owned(),
            Encoded::Digested(statement, digest) => Statement { digest: Some(digest), ..statement.into_owned() },
            Encoded::Repeat { number, only } => {
                let change = statements.last().and_then(|last| repeat(&last.change, only));
                Statement { number, change: change.ok_or_else(|| D::Error::custom("nothing to repeat"))?, digest: None }
            }
        });
    }
    Ok(statements)
}

/// The document that `next` names, if it differs from `last` in nothing else.
fn difference<'a>(last: &Change, next: &'a Change) -> Option<&'a Document> {
    let (last, next) = match (last, next) {
        (Change::Delete { target: last, image: false }, Change::Delete { target: next, image: false }) => (last, next),
        (
            Change::Update { target: last, update: last_update, upsert: None, image: None },
            Change::Update { target: next, update: next_update, upsert: None, image: None },
        ) if is_shared(last_update, next_update) => (last, next),
        _ => return None,
    };
    let is_plain = |Target { query, .. }: &Target| query.sort.is_none() && query.hint.is_none();
    next.only.as_ref().filter(|_| is_plain(last) && is_plain(next) && is_shared(&last.query.filter, &next.query.filter))
}

/// Comparing their bytes would take as long as sending them.
fn is_shared(one: &Document, other: &Document) -> bool {
    std::ptr::eq(&one[..], &other[..])
}

fn repeat(last: &Change, only: Document) -> Option<Change> {
    let mut change = last.clone();
    let (Change::Update { target, .. } | Change::Delete { target, .. }) = &mut change else { return None };
    target.only = Some(only);
    Some(change)
}
