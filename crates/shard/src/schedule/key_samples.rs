//! Sampling the shard keys that requests name, so that the balancer can tell which value makes a group busy.
//!
//! Invariant: nothing is sampled until the balancer asks, and then only a bounded number of one collection's requests.

use std::sync::Arc;

use bson::{RawDocument, RawDocumentBuf};
use waybill_document::{Filter, KeyPattern, trusted};
use waybill_protocol::{Change, Document, Request, Sample};

const REQUESTS_MAX: u64 = 256;
/// They are spread over about this many seconds, so that one client's burst does not make up the sample.
const SECONDS: u64 = 2;
/// A larger filter is not worth parsing, and a larger key cannot be stored in the catalog.
const BYTES_MAX: usize = 2 << 10;

pub(crate) struct KeySampler {
    key: Arc<KeyPattern>,
    one_in: u64,
    seen: u64,
    keys: Vec<Document>,
}

impl KeySampler {
    pub(crate) fn new(key: Arc<KeyPattern>, requests_per_second: u64) -> Self {
        Self { key, one_in: (SECONDS * requests_per_second / REQUESTS_MAX).max(1), seen: 0, keys: Vec::new() }
    }

    pub(super) fn note(&mut self, request: &Request) {
        if self.seen == self.one_in * REQUESTS_MAX {
            return;
        }
        // The place within each stride varies, since clients often go round their keys in step.
        let (stride, place) = (self.seen / self.one_in, self.seen % self.one_in);
        if place == (stride.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % self.one_in {
            self.keys.extend(self.key_of(request, stride as usize).map(|key| Document::from(key.into_bytes())));
        }
        self.seen += 1;
    }

    /// The samples, each of weight one, and how many requests were looked at. Some of those name no single key.
    pub(crate) fn finish(self) -> (Vec<Sample>, u64) {
        (self.keys.into_iter().map(|bound| Sample { bound, bytes: 1 }).collect(), self.seen.div_ceil(self.one_in))
    }

    /// Of a batch, `choice` picks one statement.
    fn key_of(&self, request: &Request, choice: usize) -> Option<RawDocumentBuf> {
        let key = match request {
            Request::Read(read) => self.key_in_filter(&read.query.filter),
            Request::Write(write) => match &write.statements[choice.checked_rem(write.statements.len())?].change {
                Change::Insert(document) => self.key.bound_of(trusted(document)).ok(),
                Change::Update { target, .. } | Change::Delete { target, .. } | Change::Lock { target, .. } => {
                    self.key_in_filter(&target.query.filter)
                }
                _ => None,
            },
            _ => None,
        };
        key.filter(|key| key.as_bytes().len() <= BYTES_MAX)
    }

    fn key_in_filter(&self, filter: &Document) -> Option<RawDocumentBuf> {
        let filter: &RawDocument = Some(trusted(filter)).filter(|it| it.as_bytes().len() <= BYTES_MAX)?;
        self.key.bound_given_by(&Filter::parse(filter).ok()?)
    }
}
