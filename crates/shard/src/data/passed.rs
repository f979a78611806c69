//! The costly documents that a scan of a multikey index has done with.
//!
//! A document is met once for each of its keys in range, and judging it lists all its keys. Unless the later meetings
//! are skipped, an array of 70,000 items holds a query for half an hour. This travels in the scan's bookmark, since
//! judging one such document fills a page.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::base::keys::DocumentKey;

/// A document that takes less cost to judge is simply judged again.
const ROWS_MIN: usize = 16;
/// So is one that there is no room for.
const BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Passed {
    documents: BTreeSet<DocumentKey>,
    bytes: usize,
}

impl Passed {
    pub(crate) fn contains(&self, document: &DocumentKey) -> bool {
        self.documents.contains(document)
    }

    /// For a document that none of the entries to come can offer. `rows` is the cost that it took to find that out.
    pub(crate) fn note(&mut self, document: DocumentKey, rows: usize) {
        if rows >= ROWS_MIN && self.bytes < BYTES_MAX {
            self.bytes += document.bytes().len();
            self.documents.insert(document);
        }
    }
}
