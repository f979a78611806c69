//! Short ways to say what a driver would, about one collection of stock that is sharded by `site`.

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::trusted;
use waybill_protocol::{Document, GroupId, Query, SessionId, TransactionId};
use waybill_router::*;

use crate::cluster::Cluster;

pub(crate) const STOCK: &str = "freight.stock";
pub(crate) const G0: GroupId = GroupId(0);
pub(crate) const G1: GroupId = GroupId(1);
pub(crate) const G2: GroupId = GroupId(2);

#[derive(Clone)]
pub(crate) struct Client {
    pub(crate) worker: Worker,
    pub(crate) context: Context,
}

pub(crate) fn bytes(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}

pub(crate) fn query(filter: RawDocumentBuf) -> Query {
    Query { filter: bytes(filter), sort: None, hint: None }
}

pub(crate) fn find(filter: RawDocumentBuf) -> Find {
    Find { query: query(filter), projection: None, skip: 0, limit: None }
}

pub(crate) fn insert(document: RawDocumentBuf) -> WriteOp {
    WriteOp::Insert(bytes(document))
}

pub(crate) fn update(filter: RawDocumentBuf, update: RawDocumentBuf, upsert: bool, multi: bool) -> WriteOp {
    WriteOp::Update { query: query(filter), update: bytes(rawdoc! { "u": update }), upsert, multi, image: None }
}

pub(crate) fn add(site: i32, amount: i32) -> WriteOp {
    update(rawdoc! { "site": site, "_id": site }, rawdoc! { "$inc": { "count": amount } }, false, false)
}

pub(crate) fn numbers(documents: &[Document], name: &str) -> Vec<i32> {
    documents.iter().map(|document| trusted(document).get_i32(name).unwrap()).collect()
}

pub(crate) fn id(session: u32) -> TransactionId {
    TransactionId { session: SessionId(u128::from(session).to_le_bytes()), number: 1 }
}

impl Cluster {
    /// Three groups, where `gN` owns site N.
    pub(crate) fn with_sites() -> Self {
        Cluster::new(3).split_by_site()
    }

    pub(crate) fn split_by_site(self) -> Self {
        let mut cluster = self;
        cluster.run(0, async |client| {
            let mut operation = client.begin().await.unwrap();
            operation.ddl().shard_collection(STOCK, bytes(rawdoc! { "site": 1 }), false).await.unwrap();
            for site in [1, 2] {
                operation.ddl().split(STOCK, bytes(rawdoc! { "site": site })).await.unwrap();
            }
            for site in 0..3 {
                let range = RangeChoice::Holding(bytes(rawdoc! { "site": site }));
                operation.ddl().move_range(STOCK, range, &format!("g{site}")).await.unwrap();
            }
        });
        cluster
    }

    pub(crate) fn with_stock() -> Self {
        Self::with_sites().stocked()
    }

    /// Each site has a document with its number for an `_id`, and a `count` of 0. Every router has the route.
    pub(crate) fn stocked(self) -> Self {
        let mut cluster = self;
        for site in 0..3 {
            let document = insert(rawdoc! { "_id": site, "site": site, "count": 0 });
            cluster.run(site as usize, async |client| client.write(document).await).unwrap();
        }
        cluster
    }

    /// In the order of their `_id`s, through the last router.
    pub(crate) fn counts(&mut self) -> Vec<i32> {
        let mut all = find(rawdoc! {});
        all.query.sort = Some(bytes(rawdoc! { "_id": 1 }));
        numbers(&self.run(2, async |client| client.find(all).await).unwrap(), "count")
    }

    pub(crate) fn status(&mut self, router: usize, id: TransactionId) -> Status {
        self.run(router, async move |client| client.worker.transaction_status(id, None).await).unwrap()
    }

    /// Gives the last recovery token.
    pub(crate) fn write_in(&mut self, router: usize, id: TransactionId, writes: Vec<WriteOp>) -> Result<RecoveryToken> {
        self.run(router, async move |client| {
            let mut operation = client.worker.begin_beside_claim(client.in_transaction(id).context, None).await?;
            let outcomes = operation.write(STOCK, writes, true).await;
            for outcome in operation.await_claim().await.and(outcomes)? {
                outcome.result?;
            }
            Ok(operation.succeed().unwrap())
        })
    }

    pub(crate) fn commit(&mut self, router: usize, id: TransactionId, token: Option<RecoveryToken>) -> Result<()> {
        self.run(router, async move |client| client.worker.commit_transaction(id, token, None).await)
    }
}

impl Client {
    pub(crate) fn new(worker: Worker) -> Self {
        Self { context: Context { client_time: worker.cluster_time(), ..Context::default() }, worker }
    }

    pub(crate) fn in_mode(&self, session: SessionId, mode: Mode) -> Self {
        Self { worker: self.worker.clone(), context: Context { session: Some(session), mode, ..self.context } }
    }

    pub(crate) fn in_transaction(&self, id: TransactionId) -> Self {
        self.in_mode(id.session, Mode::Transaction { number: id.number, start: true, at: None })
    }

    pub(crate) fn retryable(&self, id: TransactionId) -> Self {
        self.in_mode(id.session, Mode::Retryable { number: id.number })
    }

    pub(crate) async fn begin(&self) -> Result<Operation> {
        self.worker.begin(self.context).await
    }

    /// As a frontend does, before it begins a read or a write with this filter.
    pub(crate) async fn admitted(&self, tenant: u8, command: &str, filter: RawDocumentBuf) -> Result<Operation> {
        let (database, collection) = STOCK.split_once('.').unwrap();
        let tenant = std::net::IpAddr::from([10, 0, 0, tenant]).into();
        let (mut context, arrival) = (self.context, Arrival { tenant, command, database, collection });
        let place = self.worker.admit(&mut context, arrival, || Heading::Filter(&filter)).await?;
        let mut operation = self.worker.begin(context).await?;
        operation.keep_place(place);
        Ok(operation)
    }

    pub(crate) async fn write(&self, write: WriteOp) -> Result<Applied> {
        Ok(self.write_all(vec![write], true).await?.remove(0).result?)
    }

    /// These are as a frontend has bound them, so two copies may differ as their `$$NOW` does. The client sent the same in each.
    pub(crate) async fn write_all(&self, writes: Vec<WriteOp>, ordered: bool) -> Result<Vec<WriteOutcome>> {
        self.write_bound(vec![insert(rawdoc! {}); writes.len()], writes, ordered).await
    }

    pub(crate) async fn write_bound(
        &self,
        sent: Vec<WriteOp>,
        writes: Vec<WriteOp>,
        ordered: bool,
    ) -> Result<Vec<WriteOutcome>> {
        let mut operation = self.worker.begin_beside_claim(self.context, None).await?;
        operation.declare_writes([(STOCK, &sent[..])], None).await?;
        let outcomes = operation.write(STOCK, writes, ordered).await;
        let outcomes = operation.await_claim().await.and(outcomes)?;
        operation.succeed();
        Ok(outcomes)
    }

    /// Every document, in batches of seven.
    pub(crate) async fn find(&self, find: Find) -> Result<Vec<Document>> {
        let mut operation = self.worker.begin_beside_claim(self.context, None).await?;
        let batch = operation.find(STOCK, find, Batching { size: Some(7), ..Batching::default() }).await;
        let mut batch = operation.await_claim().await.and(batch)?;
        let mut documents = std::mem::take(&mut batch.documents);
        while let Some(cursor) = batch.cursor {
            batch = operation.get_more(STOCK, cursor, Some(7)).await?;
            documents.append(&mut batch.documents);
        }
        operation.succeed();
        Ok(documents)
    }
}
