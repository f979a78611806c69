//! An array of documents that are made one by one, for a reply that has no cursor.

use bson::RawDocumentBuf;
use waybill_document::{Code, Error, Result, WorkMeter};
use waybill_router::Pacer;

use crate::call::Call;
use crate::frame::MESSAGE_BYTES_MAX;
use crate::writer::Writer;

/// Leaves room for the fields that end every reply.
pub(crate) const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX - (64 << 10);

pub(crate) struct LongReply {
    documents: Vec<RawDocumentBuf>,
    bytes: usize,
    pacer: Pacer,
}

impl LongReply {
    pub(crate) fn new(call: &Call) -> Self {
        Self { documents: Vec::new(), bytes: 0, pacer: call.worker().pacer() }
    }

    /// Lets other commands run, even if this document was left out. Fails as soon as no reply could hold them all.
    pub(crate) async fn push(&mut self, document: Option<RawDocumentBuf>) -> Result<()> {
        if let Some(document) = document {
            WorkMeter::note(document.as_bytes().len());
            self.bytes += document.as_bytes().len();
            self.documents.push(document);
        }
        if self.bytes > REPLY_BYTES_MAX {
            let message = format!("the reply would take more than {REPLY_BYTES_MAX} bytes: ask about fewer at once");
            return Err(Error::new(Code::BSONObjectTooLarge, message));
        }
        self.pacer.pause_if_due().await;
        Ok(())
    }

    pub(crate) fn write(self, reply: &mut Writer, name: &'static str) {
        reply.array(name, self.documents.iter().map(|it| it.as_bytes()), Writer::document);
    }
}
