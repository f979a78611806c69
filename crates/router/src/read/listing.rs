//! A list of definitions, gathered for a cursor. Each may take megabytes, and nothing limits their number.

use bson::RawDocumentBuf;
use waybill_document::{Reservation, Resources};

use super::buffer::Buffer;
use super::cursor::{Batch, Batching};
use super::results::{Results, shared};
use crate::error::{Cause, Result};
use crate::operation::Operation;

/// A longer list goes to the disk, if there is one.
const IN_MEMORY_BYTES_MAX: usize = 8 << 20;

pub struct Listing {
    buffer: Buffer,
    share: Resources,
    memory: Reservation,
}

impl Listing {
    pub fn push(&mut self, document: RawDocumentBuf) -> Result<(), Cause> {
        let bytes = document.as_bytes().len();
        if !self.buffer.is_spilled() && self.memory.bytes() + bytes > IN_MEMORY_BYTES_MAX {
            self.buffer.spill(&self.share);
        }
        let held = if self.buffer.is_spilled() { self.buffer.memory_bytes() } else { self.memory.bytes() + bytes };
        self.memory.resize(held)?;
        self.buffer.push(shared(document))
    }
}

impl Operation {
    pub fn begin_listing(&self) -> Listing {
        Listing { buffer: Buffer::default(), memory: self.share().reserve(), share: self.share() }
    }

    pub async fn cursor_over_listing(
        &mut self,
        namespace: &str,
        listing: Listing,
        batching: Batching,
    ) -> Result<Batch> {
        drop(listing.memory);
        self.cursor_over_results(namespace, Results::of_list(listing.buffer), batching).await
    }
}
