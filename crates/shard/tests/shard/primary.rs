use std::collections::BTreeMap;
use std::time::Duration;

use bson::RawDocumentBuf;
use waybill_protocol::request;
use waybill_protocol::*;
use waybill_shard::{Drafts, Shard, ShardConfig};
use waybill_storage::MemoryStore;

pub(crate) type Answer = Result<Reply, Failure>;

pub(crate) const GROUP: GroupId = GroupId(0);
pub(crate) const ROUTER: RouterId = RouterId(1);
pub(crate) const LINK: LinkId = LinkId(1);

pub(crate) struct Primary {
    pub(crate) store: MemoryStore,
    pub(crate) shard: Shard,
    pub(crate) collection: Collection,
    pub(crate) now: Now,
    /// What the router's pings ask to have kept.
    pub(crate) oldest_snapshot: Option<Timestamp>,
    pub(crate) config: ShardConfig,
    /// They go with the next message.
    pub(crate) next_drafts: Option<Drafts>,
    term: Term,
    serial: u64,
    /// The latest time on any reply, as a router would know it.
    clock: Timestamp,
    answers: BTreeMap<RequestId, Answer>,
}

/// A router's view of one transaction.
#[derive(Clone, Copy)]
pub(crate) struct Transaction {
    pub(crate) participation: Participation,
    pub(crate) snapshot: Timestamp,
    pub(crate) age: Timestamp,
    pub(crate) may_share: bool,
    pub(crate) wants_notice: bool,
    pub(crate) contended: bool,
}

pub(crate) fn bytes(document: RawDocumentBuf) -> Document {
    document.into_bytes().into()
}

pub(crate) fn query(filter: RawDocumentBuf) -> Query {
    Query { filter: bytes(filter), sort: None, hint: None }
}

pub(crate) fn update(filter: RawDocumentBuf, update: RawDocumentBuf) -> Change {
    let target = Target { query: query(filter), only: None };
    Change::Update { target, update: bytes(bson::rawdoc! { "u": update }), upsert: None, image: None }
}

pub(crate) fn delete(filter: RawDocumentBuf) -> Change {
    Change::Delete { target: Target { query: query(filter), only: None }, image: false }
}

impl Primary {
    pub(crate) fn new(config: ShardConfig) -> Self {
        let (store, term) = (MemoryStore::default(), Term(1));
        let now = Now { instant: Instant::default(), wall: Timestamp::new(1000, 0) };
        let collection = Collection {
            options: bson::RawDocumentBuf::new().into_bytes().into(),
            id: CollectionId(7),
            version: 1,
            namespace: "freight.pallets".into(),
            shard_key: None,
            indexes: Vec::new(),
            ownership: Default::default(),
            coming_shard_key: None,
            global_indexes: Vec::new(),
            placed_at: Timestamp::ZERO,
            dropped: false,
        };
        let shard = Shard::open(&store, config.clone(), GROUP, term, now).unwrap();
        let mut primary = Self {
            store,
            shard,
            collection,
            now,
            config,
            term,
            serial: 0,
            next_drafts: None,
            oldest_snapshot: None,
            clock: Timestamp::ZERO,
            answers: BTreeMap::new(),
        };
        primary.install();
        primary
    }

    pub(crate) fn install(&mut self) {
        self.call(Install {
            collection: self.collection.clone(),
            unless_empty: None,
            copy: None,
            floor: Default::default(),
        })
        .unwrap();
    }

    /// Starts the build, and returns the request that awaits it.
    pub(crate) fn add_index(&mut self, spec: RawDocumentBuf) -> Request {
        self.collection.version += 1;
        let index = IndexId(self.collection.version as u32);
        self.collection.indexes.push(Index { id: index, spec: bytes(spec) });
        self.install();
        Request::from(request::AwaitIndex { collection: self.collection.id, index })
    }

    /// Loses all that was not replicated.
    pub(crate) fn fail_over(&mut self) {
        self.term.0 += 1;
        self.shard = Shard::open(&self.store, self.config.clone(), GROUP, self.term, self.now).unwrap();
    }

    /// Stores an entry that another group's primary made, and says whether a successor would refuse the store.
    pub(crate) fn is_damaged_by_prepare_of(&mut self, forger: &mut Self, transaction: &Transaction) -> bool {
        forger.send(forger.prepare_request(transaction, &[GROUP, GroupId(1)], Vec::new()));
        let (_, entry) = forger.shard.take_entry(forger.now).unwrap();
        self.store.apply_entry(&entry).unwrap();
        Shard::open(&self.store, self.config.clone(), GROUP, Term(9), self.now).is_err()
    }

    pub(crate) fn tell(&mut self, message: RouterMessage) {
        let drafts = self.next_drafts.take().unwrap_or_default();
        self.shard.handle_drafted(&self.store, self.now, LINK, message, drafts).unwrap();
    }

    pub(crate) fn send(&mut self, request: impl Into<Request>) -> RequestId {
        let request = request.into();
        self.serial += 1;
        self.tell(RouterMessage::Request { id: RequestId(self.serial), request });
        RequestId(self.serial)
    }

    pub(crate) fn answer(&mut self, id: RequestId) -> Option<Answer> {
        while let Some((_, message)) = self.shard.poll_message() {
            if let NodeMessage::Reply { id, clock, result, .. } = message {
                self.clock = self.clock.max(clock);
                self.answers.insert(id, result);
            }
        }
        self.answers.remove(&id)
    }

    pub(crate) fn replicate(&mut self) {
        while let Some((number, entry)) = self.shard.take_entry(self.now) {
            self.store.apply_entry(&entry).unwrap();
            self.shard.handle_committed(number);
            self.shard.handle_applied(number);
        }
        if let Some(round) = self.shard.take_confirmation() {
            self.shard.handle_confirmed(round);
        }
    }

    /// Lets time pass with a live router and a healthy majority.
    pub(crate) fn pass(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            let step = Duration::from_millis(1);
            self.now = Now { instant: self.now.instant + step, wall: self.now.wall.after(step) };
            self.tell(RouterMessage::Ping {
                router: ROUTER,
                oldest_snapshot: self.oldest_snapshot,
                wall: Default::default(),
                reaches_catalog: true,
            });
            self.shard.handle_timeout(&self.store, self.now).unwrap();
            self.replicate();
        }
    }

    pub(crate) fn await_answer(&mut self, id: RequestId) -> Answer {
        (0..5000).find_map(|_| (self.pass(1), self.answer(id)).1).expect("no answer in five seconds")
    }

    pub(crate) fn call(&mut self, request: impl Into<Request>) -> Answer {
        let id = self.send(request);
        self.await_answer(id)
    }

    pub(crate) fn fresh_id(&mut self) -> TransactionId {
        self.serial += 1;
        TransactionId { session: SessionId(u128::from(self.serial).to_be_bytes()), number: 1 }
    }

    pub(crate) fn write_request(&self, scope: WriteScope, change: Change) -> Request {
        self.batch_request(scope, vec![change])
    }

    fn batch_request(&self, scope: WriteScope, changes: Vec<Change>) -> Request {
        let statements =
            (0..).zip(changes).map(|(number, change)| Statement { number, change, digest: None }).collect();
        Request::Write(Write {
            collection: self.collection.reference(),
            scope,
            statements,
            ordered: true,
            unvalidated: false,
            may_use_reserve: false,
            posted: Vec::new(),
        })
    }

    pub(crate) fn alone(&mut self, change: Change) -> Request {
        let id = self.fresh_id();
        self.write_request(WriteScope::Alone { id, floor: Timestamp::ZERO }, change)
    }

    pub(crate) fn write(&mut self, change: Change) -> StatementResult {
        let request = self.alone(change);
        result(self.call(request))
    }

    pub(crate) fn begin(&mut self) -> Transaction {
        self.pass(1);
        let (id, attempt) = (self.fresh_id(), Attempt { router: ROUTER, serial: self.serial });
        Transaction {
            participation: Participation { id, attempt, sequence: 0, term: None },
            snapshot: self.now.wall.max(self.clock),
            age: self.now.wall.max(self.clock),
            may_share: false,
            wants_notice: false,
            contended: false,
        }
    }

    pub(crate) fn send_in(&mut self, transaction: &mut Transaction, change: Change, may_refresh: bool) -> RequestId {
        self.send_batch_in(transaction, vec![change], may_refresh)
    }

    pub(crate) fn send_batch_in(
        &mut self,
        transaction: &mut Transaction,
        changes: Vec<Change>,
        may_refresh: bool,
    ) -> RequestId {
        let Transaction { participation, snapshot, .. } = *transaction;
        transaction.participation.sequence += 1;
        transaction.participation.term.get_or_insert(self.term);
        self.send(self.batch_request(
            WriteScope::Transaction {
                participation,
                snapshot,
                age: transaction.age,
                may_refresh,
                may_share: transaction.may_share,
                contended: transaction.contended,
                wounds_from: None,
                wants_notice: transaction.wants_notice,
                pins: Vec::new(),
                deferred: Vec::new(),
            },
            changes,
        ))
    }

    pub(crate) fn write_in(&mut self, transaction: &mut Transaction, change: Change) -> StatementResult {
        let id = self.send_in(transaction, change, false);
        result(self.await_answer(id))
    }

    pub(crate) fn prepare(&mut self, transaction: &Transaction, groups: &[GroupId]) -> Vote {
        self.prepare_with(transaction, groups, Vec::new())
    }

    pub(crate) fn prepare_with(
        &mut self,
        transaction: &Transaction,
        groups: &[GroupId],
        deferred: Vec<DeferredWrite>,
    ) -> Vote {
        vote(self.call(self.prepare_request(transaction, groups, deferred)))
    }

    pub(crate) fn prepare_request(
        &self,
        transaction: &Transaction,
        groups: &[GroupId],
        deferred: Vec<DeferredWrite>,
    ) -> Request {
        let Transaction { participation, snapshot, .. } = *transaction;
        Request::from(Prepare {
            receipt_elsewhere: None,
            contended: false,
            participation,
            groups: groups.to_vec(),
            snapshot,
            receipt: None,
            posted_at: Timestamp::ZERO,
            pinned_keys: Vec::new(),
            pins: Vec::new(),
            deferred,
        })
    }

    pub(crate) fn read_request(&self, query: Query, time: ReadTime, transaction: Option<&Transaction>) -> Read {
        Read {
            transaction: transaction.map(|transaction| transaction.participation),
            page_documents_max: 3,
            ..Read::new(self.collection.reference(), query, time)
        }
    }

    /// Every page, and whether they came in the query's order.
    pub(crate) fn read(&mut self, mut read: Read) -> (Vec<Document>, bool) {
        let mut documents = Vec::new();
        loop {
            let page = page(self.call(Request::Read(read.clone())));
            documents.extend(page.documents);
            (read.time, read.resume) = (ReadTime::At(page.time), page.resume);
            if read.resume.is_none() {
                return (documents, page.ordered);
            }
        }
    }
}

pub(crate) fn result(answer: Answer) -> StatementResult {
    match answer {
        Ok(Reply::Written(mut written)) => written.results.remove(0),
        Err(Failure::Error(error)) => StatementResult::Failed(error),
        other => panic!("{other:?}"),
    }
}

pub(crate) fn page(answer: Answer) -> Page {
    let Ok(Reply::Page(page)) = answer else { panic!("{answer:?}") };
    page
}

pub(crate) fn vote(answer: Answer) -> Vote {
    let Ok(Reply::Vote(vote)) = answer else { panic!("{answer:?}") };
    vote
}
