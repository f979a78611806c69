//! Parsing filters no more often than need be.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use waybill_document::{Error, Filter, PatternMeter, trusted};
use waybill_protocol::{Document, Rule};

use crate::env::budget::rows_in;

const KEPT_MAX: usize = 32;
/// A longer filter is kept too, but alone.
const KEPT_BYTES_MAX: usize = 8 << 20;
/// A shorter one is parsed in less time than its statement takes anyway.
const KEPT_BYTES_MIN: usize = 512;

/// A search's filter. Once a worker has found its one match, the parsed form is seldom needed again. A read's is far cheaper
/// to free there than on another thread, and is parsed anew if it is needed after all.
#[derive(Clone)]
pub(crate) enum SearchFilter {
    Parsed(Arc<Filter>),
    Matched { body: Document, source: Document, parsed: OnceLock<Arc<Filter>> },
}

impl SearchFilter {
    /// It was parsed from `source`.
    pub(crate) fn note_match(&mut self, source: &Document, body: Document) {
        if self.is_plain() {
            *self = Self::Matched { body, source: source.clone(), parsed: Arc::clone(self).into() };
        }
    }

    pub(crate) fn free_if_matched(&mut self) {
        if let Self::Matched { parsed, .. } = self {
            parsed.take();
        }
    }

    /// A document is never changed in place while this holds it, so its address tells.
    pub(crate) fn is_known_to_match(&self, document: &Document) -> bool {
        match self {
            Self::Parsed(filter) => filter.is_empty(),
            Self::Matched { body, .. } => std::ptr::eq(&body[..], &document[..]) || !Rule::CheckDraft.holds(),
        }
    }

    pub(crate) fn is_plain(&self) -> bool {
        !matches!(self, Self::Parsed(filter) if !filter.is_plain())
    }
}

impl Deref for SearchFilter {
    type Target = Arc<Filter>;

    fn deref(&self) -> &Arc<Filter> {
        match self {
            Self::Parsed(filter) => filter,
            Self::Matched { source, parsed, .. } => {
                parsed.get_or_init(|| Filter::parse(trusted(source)).expect("it has been parsed before").into())
            }
        }
    }
}

/// The filters of the `updateMany`s and `deleteMany`s under way, parsed once for all their statements.
/// The most recently used comes first. Each has a guess at its size.
#[derive(Default)]
pub(crate) struct ParsedFilters(VecDeque<(Document, Arc<Filter>, usize)>);

impl ParsedFilters {
    /// Also returns the cost, in rows.
    pub(crate) fn parse(&mut self, bytes: &Document) -> Result<(Arc<Filter>, usize), Error> {
        if bytes.len() < KEPT_BYTES_MIN {
            return Ok((Filter::parse(trusted(bytes))?.into(), 0));
        }
        // The statements of one request share their bytes, so only the first has to compare them.
        let shared = self.0.iter().position(|(kept, ..)| std::ptr::eq(&kept[..], &bytes[..]));
        let place = shared.or_else(|| self.0.iter().position(|(kept, ..)| kept == bytes));
        let meter = PatternMeter::start();
        let (filter, size, cost) = match place.and_then(|place| self.0.remove(place)) {
            Some((_, filter, size)) => (filter, size, 0),
            None => (Filter::parse(trusted(bytes))?.into(), bytes.len() + meter.bytes(), rows_in(bytes.len())),
        };
        self.0.truncate(KEPT_MAX - 1);
        while self.0.iter().map(|(.., size)| size).sum::<usize>() > KEPT_BYTES_MAX.saturating_sub(size) {
            self.0.pop_back();
        }
        self.0.push_front((bytes.clone(), filter.clone(), size));
        Ok((filter, cost))
    }
}
