//! A receipt answers only the statement that it was written for.
//!
//! Stock drivers can send other statements under a number that they have used. So each statement of a retryable write is sent with
//! its digest, and its receipt keeps that wherever it goes. The write's claim has a digest too, for a copy that is bound elsewhere.
//!
//! Each digest covers the write's *head* as well. Otherwise a write that shares one statement with the last would have that answered
//! from its receipt, while the rest ran in groups that have none.
//!
//! Invariant: every result that may come of a client's receipt passes `Digests::open`. One that has not is no outcome to `Applied`.

use std::rc::Rc;

use bson::RawDocument;
use waybill_document::{trusted, unordered_hash};
use waybill_protocol::{
    Document, GroupId, Image, NameHash, Statement, StatementDigest, StatementResult, VersionGate, WriteDigest, request,
};

use super::op::WriteOp;
use crate::error::{Cause, Result, number_reused};
use crate::operation::{Operation, Scope, perform_noted};
use crate::runtime::Calls;

/// A write's head is its statements that begin within so many bytes, which is all of most writes. A driver may cut a retry at
/// another statement, but only to fill a message of 48 MB. Both copies then have all but 16 MiB of that, and so the same head.
const HEAD_BYTES: usize = 8 << 20;

pub(super) type Receipts = Vec<(u32, StatementResult)>;

/// Those of a command's statements, by their numbers. Only a client's retryable write has any.
#[derive(Clone, Default)]
pub(crate) struct Digests {
    statements: Option<Rc<[StatementDigest]>>,
    /// Until the cluster's version allows it, they are only compared with those that receipts have.
    may_be_sent: bool,
}

impl Operation {
    /// Call it once, with all that the command will give to `write`, in that order, but before `variables` are bound: a retry has
    /// another `$$NOW`. A retryable write then claims its number.
    pub async fn declare_writes<'a>(
        &mut self,
        writes: impl IntoIterator<Item = (&'a str, &'a [WriteOp])>,
        variables: Option<&RawDocument>,
    ) -> Result<()> {
        if self.retryable_id().is_none() {
            return Ok(());
        }
        let variables = variables.map_or(0, |variables| unordered_hash(variables, 0));
        let (mut digester, mut pacer) = (Digester::default(), self.worker.pacer());
        for (namespace, writes) in writes {
            let name = NameHash::of(namespace);
            for write in writes {
                digester.add(write, name, variables);
                pacer.pause_if_due().await;
            }
        }
        perform_noted!(self, async {
            let may_be_sent = self.worker.has_found_open(VersionGate::WRITE_DIGESTS)
                || VersionGate::WRITE_DIGESTS.is_open_at(Box::pin(self.worker.recent_cluster_version()).await);
            self.digests = Digests { statements: Some(digester.finish()), may_be_sent };
            self.claim_unless_carried().await
        })
    }

    /// What each group has of some statements, and its refusal if it would run none.
    pub(super) fn list_receipts(&self, groups: &[GroupId], request: &request::ListReceipts) -> Listings<'_> {
        Listings { calls: self.worker.call_each(groups, |_| request.clone()), digests: &self.digests }
    }

    /// For sending one of its statements apart from its own rounds.
    pub(super) fn on_its_behalf(&self) -> Self {
        let mut other = self.worker.operation(Scope::Plain);
        other.digests = self.digests.clone();
        other
    }
}

pub(super) struct Listings<'a> {
    calls: Calls<'a, request::ListReceipts>,
    digests: &'a Digests,
}

impl Listings<'_> {
    pub(super) async fn next(&mut self) -> Option<(GroupId, Result<(Receipts, Option<Cause>), Cause>)> {
        let (group, answer) = self.calls.next().await?;
        let open = |(mut receipts, refusal): (Receipts, _)| {
            receipts.iter_mut().try_for_each(|(number, receipt)| self.digests.open(*number, receipt))?;
            Ok((receipts, refusal))
        };
        Some((group, answer.and_then(open)))
    }
}

impl Digests {
    pub(crate) fn of_write(&self) -> WriteDigest {
        self.statements.as_deref().filter(|_| self.may_be_sent).map_or(WriteDigest::UNKNOWN, WriteDigest::of)
    }

    /// What the statement's receipt is to be stored with.
    pub(super) fn to_send(&self, number: u32) -> Option<StatementDigest> {
        self.of(number).filter(|_| self.may_be_sent)
    }

    pub(super) fn attach(&self, statements: &mut [Statement]) {
        statements.iter_mut().for_each(|statement| statement.digest = self.to_send(statement.number));
    }

    /// Takes the digest off a receipt. It fails if that is another statement's.
    pub(super) fn open(&self, number: u32, receipt: &mut StatementResult) -> Result<(), Cause> {
        if !receipt.answers(self.of(number)) {
            return Err(number_reused());
        }
        receipt.unbind();
        Ok(())
    }

    fn of(&self, number: u32) -> Option<StatementDigest> {
        self.statements.as_deref()?.get(number as usize).copied()
    }
}

#[derive(Default)]
struct Digester {
    statements: Vec<u64>,
    head: u64,
    bytes: usize,
}

impl Digester {
    fn add(&mut self, write: &WriteOp, name: NameHash, variables: u64) {
        let (hash, bytes) = hash_and_size(write, name, variables);
        if self.bytes < HEAD_BYTES {
            self.head = (self.head ^ hash).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32);
        }
        self.bytes += bytes;
        self.statements.push(hash);
    }

    fn finish(self) -> Rc<[StatementDigest]> {
        self.statements.iter().map(|hash| StatementDigest((hash ^ self.head).to_le_bytes())).collect()
    }
}

fn hash_and_size(write: &WriteOp, name: NameHash, variables: u64) -> (u64, usize) {
    let (kind, parts): (u8, [Option<&Document>; 4]) = match write {
        WriteOp::Insert(document) => (0, [Some(document), None, None, None]),
        WriteOp::Update { query, update, upsert, multi, image } => {
            let image = image.map_or(0, |image| if image == Image::Before { 1 } else { 2 });
            let kind = 1 | u8::from(*multi) << 2 | u8::from(*upsert) << 3 | image << 4;
            (kind, [Some(&query.filter), query.sort.as_ref(), query.hint.as_ref(), Some(update)])
        }
        WriteOp::Delete { query, multi, image } => {
            let kind = 2 | u8::from(*multi) << 2 | u8::from(*image) << 4;
            (kind, [Some(&query.filter), query.sort.as_ref(), query.hint.as_ref(), None])
        }
    };
    // An insert is the same whatever the variables are.
    let seed = name.bits().wrapping_add(kind.into()) ^ if kind == 0 { 0 } else { variables };
    let add =
        |seed: u64, part: Option<&Document>| part.map_or(seed.rotate_left(1), |it| unordered_hash(trusted(it), seed));
    (parts.into_iter().fold(seed, add), parts.into_iter().flatten().map(|part| part.len()).sum())
}

/// Receipts outlive an upgrade, so a retry that another build is sent must get the same digests.
#[test]
fn digests_never_change() {
    use bson::{RawDocumentBuf, rawdoc};

    let document = |it: RawDocumentBuf| Document::from(it.into_bytes());
    let filter = document(rawdoc! {"_id": 7, "at": {"port": "Oslo", "bays": [1, 2]}});
    let query = waybill_protocol::Query { filter: filter.clone(), sort: Some(document(rawdoc! {"n": 1})), hint: None };
    let update = document(rawdoc! {"u": {"$inc": {"n": 1}}});
    let writes = [
        WriteOp::Insert(filter),
        WriteOp::Update { query: query.clone(), update, upsert: true, multi: false, image: Some(Image::After) },
        WriteOp::Delete { query, multi: false, image: true },
    ];
    let mut digester = Digester::default();
    writes.iter().for_each(|write| digester.add(write, NameHash::of("freight.pallets"), 5));
    let digests = digester.finish();
    assert_eq!(
        format!(
            "{:x?} {:x?}",
            Vec::from_iter(digests.iter().map(|it| u64::from_le_bytes(it.0))),
            WriteDigest::of(&digests)
        ),
        "[55e302897f486e32, 3e5134e79d01d3c8, 45329d71706ae202] WriteDigest(80330289648738ee)"
    );
}
