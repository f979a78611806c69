//! Text search, with MongoDB's words and scores. A *term* is a word in lower case, stemmed, and without its accents.
//!
//! Invariant: a match shares a term with its search. An index holds each term of a document, so it finds every match.

mod fields;
mod language;
mod search;
mod words;

pub(crate) use self::{fields::TextFields, search::TextSearch};
