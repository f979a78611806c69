//! A change feed's event, with what the follower needs of it taken out.

use anyhow::{Context, Result};
use bson::{DateTime, RawDocument, RawDocumentBuf, Timestamp};
use waybill_protocol::{SessionId, TransactionId};

use crate::backup::archive::collection_of;
use crate::hex;

pub(super) struct Event {
    pub(super) time: Timestamp,
    order: Vec<u8>,
    pub(super) date: DateTime,
    pub(super) bytes: usize,
    /// The source's id. A view has none.
    pub(super) collection: Option<i64>,
    pub(super) author: Option<Author>,
    pub(super) change: Change,
}

#[derive(Clone, Copy)]
pub(super) struct Author {
    pub(super) id: TransactionId,
    /// Or else it is a retryable write.
    pub(super) is_transaction: bool,
}

pub(super) enum Change {
    /// `body` is the whole document, or an update's description.
    Document { op: String, key: RawDocumentBuf, body: Option<RawDocumentBuf> },
    /// The whole event.
    Definition(RawDocumentBuf),
}

impl Event {
    pub(super) fn read(event: &RawDocument) -> Result<Self> {
        let (mut time, mut order, mut date, mut op, mut key, mut body) = Default::default();
        let (mut session, mut number, mut is_transaction) = (None, None, false);
        for field in event {
            let (name, value) = field?;
            match name.as_str() {
                "clusterTime" => time = value.as_timestamp(),
                "order" => order = value.as_binary().map(|it| it.bytes.to_vec()),
                "wallTime" => date = value.as_datetime(),
                "operationType" => op = value.as_str(),
                "documentKey" => key = value.as_document(),
                "fullDocument" | "updateDescription" => body = value.as_document(),
                "lsid" => session = value.as_document().and_then(|it| it.get_binary("id").ok()?.bytes.try_into().ok()),
                "txnNumber" => number = value.as_i64(),
                "inTransaction" => is_transaction = true,
                _ => {}
            }
        }
        let id = session
            .zip(number)
            .map(|(id, number)| TransactionId { session: SessionId(id), number: number.cast_unsigned() });
        let (time, (order, date)) = time.zip(order.zip(date)).context("a malformed event")?;
        let change = match op.zip(key) {
            Some((op, key)) => {
                Change::Document { op: op.to_owned(), key: key.to_owned(), body: body.map(RawDocument::to_owned) }
            }
            None => Change::Definition(event.to_owned()),
        };
        let (collection, author) =
            (collection_of(event).map(u64::cast_signed), id.map(|id| Author { id, is_transaction }));
        Ok(Self { time, order, date, bytes: event.as_bytes().len(), collection, author, change })
    }

    /// These sort in the source's commit order.
    pub(super) fn place(&self) -> (Timestamp, &[u8]) {
        (self.time, &self.order)
    }

    /// They sort as places do.
    pub(super) fn place_as_text(&self) -> String {
        format!("{:08x}{:08x}{}", self.time.time, self.time.increment, hex(&self.order))
    }

    pub(super) fn is_drop(&self) -> bool {
        let Change::Definition(event) = &self.change else { return false };
        matches!(event.get_str("operationType"), Ok("drop" | "dropDatabase"))
    }

    pub(super) fn is_definition(&self) -> bool {
        matches!(self.change, Change::Definition(_))
    }
}
