//! One write as a client asks for it, where it must go, and what came of it.

use std::borrow::Cow;

use bson::RawDocumentBuf;
use bson::oid::ObjectId;
use waybill_catalog::Route;
use waybill_document::{Code, Filter, Update, UpdateContext, storable, trusted};
use waybill_protocol::{Change, Document, GroupId, Image, Query, StatementResult, Target};

use crate::Worker;
use crate::error::{Cause, unexpected_reply};

/// `findAndModify` is a lone update or delete with an `image`, which the caller projects.
#[derive(Clone, Debug)]
pub enum WriteOp {
    /// Valid BSON. The router checks that it is fit to store, and gives it an `_id` if it has none.
    Insert(Document),
    Update {
        query: Query,
        /// As in `Change::Update`: `{u: ..., arrayFilters?: [...]}`, with other fields ignored.
        update: Document,
        upsert: bool,
        multi: bool,
        image: Option<Image>,
    },
    Delete {
        query: Query,
        multi: bool,
        image: bool,
    },
}

#[derive(Clone, Debug)]
pub struct WriteOutcome {
    /// Its place among the writes passed in.
    pub index: usize,
    pub result: Result<Applied, waybill_document::Error>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// Documents inserted, deleted, or matched by an update. An upsert that inserted does not count.
    pub matched: u64,
    pub modified: u64,
    /// `{_id}`.
    pub upserted_id: Option<Document>,
    pub image: Option<Document>,
}

pub(super) enum Path {
    /// Only this group can hold its document.
    Direct(GroupId),
    /// Its document must be found first.
    Search,
    Many,
}

impl WriteOp {
    pub(super) fn query(&self) -> Option<&Query> {
        match self {
            WriteOp::Insert(_) => None,
            WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } => Some(query),
        }
    }

    pub(super) fn is_upsert(&self) -> bool {
        matches!(self, WriteOp::Update { upsert: true, .. })
    }

    pub(super) fn may_insert(&self) -> bool {
        self.is_upsert() || matches!(self, WriteOp::Insert(_))
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            WriteOp::Insert(document) => document.len(),
            WriteOp::Update { query, update, .. } => query.filter.len() + update.len(),
            WriteOp::Delete { query, .. } => query.filter.len(),
        }
    }

    /// For when no group will look at it: a malformed write is an error even if nothing matches.
    pub(super) fn check(&self) -> Result<(), Cause> {
        self.query().map(|query| Filter::parse(trusted(&query.filter))).transpose()?;
        if let WriteOp::Update { update, multi, .. } = self
            && Update::parse(trusted(update))?.is_replacement()
            && *multi
        {
            return Err(Cause::new(Code::FailedToParse, "multi update is not supported for replacement-style update"));
        }
        Ok(())
    }

    /// Also makes an insert's document fit to store.
    pub(super) fn path(&mut self, route: &Route, new_id: impl FnOnce() -> [u8; 12]) -> Result<Path, Cause> {
        let targets = match self {
            WriteOp::Insert(document) => {
                if let Cow::Owned(fit) = storable(trusted(document), || ObjectId::from_bytes(new_id()))? {
                    *document = fit.into_bytes().into();
                }
                return Ok(Path::Direct(route.owner(trusted(document))?));
            }
            WriteOp::Update { query, update, upsert: true, multi, .. } if route.shard_key().is_some() => {
                let upsert = Upsert::parse(query, update, route)?;
                let targets = route.targets_of(&upsert.filter);
                return Ok(match targets[..] {
                    _ if *multi => Path::Many,
                    [group] if upsert.names_shard_key => Path::Direct(group),
                    _ => Path::Search,
                });
            }
            WriteOp::Update { multi: true, .. } | WriteOp::Delete { multi: true, .. } => return Ok(Path::Many),
            WriteOp::Update { query, .. } | WriteOp::Delete { query, .. } => route.targets(trusted(&query.filter))?,
        };
        Ok(if let [group] = targets[..] { Path::Direct(group) } else { Path::Search })
    }

    /// The group in which this upsert would insert, if it is one.
    pub(super) fn upsert_group(&self, worker: &Worker, route: &Route, id: [u8; 12]) -> Result<Option<GroupId>, Cause> {
        let WriteOp::Update { query, update, upsert: true, .. } = self else { return Ok(None) };
        let upsert = Upsert::parse(query, update, route)?;
        route.owner(&upsert.document(worker, id)?).map(Some)
    }

    /// With `only`, the search has been done, so its sort and hint are left out.
    pub(super) fn change(&self, only: Option<Document>, upsert: Option<[u8; 12]>) -> Change {
        let target = |query: &Query| match only {
            Some(_) => Target { query: Query { filter: query.filter.clone(), sort: None, hint: None }, only },
            None => Target { query: query.clone(), only },
        };
        match self {
            WriteOp::Insert(document) => Change::Insert(document.clone()),
            WriteOp::Update { query, update, image, .. } => {
                Change::Update { target: target(query), update: update.clone(), upsert, image: *image }
            }
            WriteOp::Delete { query, image, .. } => Change::Delete { target: target(query), image: *image },
        }
    }
}

impl Applied {
    pub(crate) fn from_result(result: StatementResult) -> Result<Self, Cause> {
        match result {
            StatementResult::Done { matched, modified, upserted_id, image } => {
                Ok(Self { matched: matched.into(), modified: modified.into(), upserted_id, image })
            }
            StatementResult::Failed(cause) => Err(cause),
            StatementResult::SearchTooLong => Err(unexpected_reply()),
        }
    }
}

struct Upsert {
    filter: Filter,
    update: Update,
    names_shard_key: bool,
}

impl Upsert {
    /// Two upserts with one filter must meet in one group, or each could insert a document.
    fn parse(query: &Query, update: &Document, route: &Route) -> Result<Self, Cause> {
        let (filter, update) = (Filter::parse(trusted(&query.filter))?, Update::parse(trusted(update))?);
        let missing = route.shard_key().and_then(|key| key.paths().find(|path| filter.equality(path).is_none()));
        if let Some(path) = missing.filter(|_| !update.is_replacement()) {
            let namespace = &route.entry().namespace;
            let message =
                format!("an upsert on {namespace} must match its whole shard key exactly, and lacks `{path}`");
            return Err(Cause::new(Code::ShardKeyNotFound, message));
        }
        Ok(Self { names_shard_key: missing.is_none(), filter, update })
    }

    fn document(&self, worker: &Worker, id: [u8; 12]) -> Result<RawDocumentBuf, Cause> {
        let wall = worker.now().wall;
        let timestamp = bson::Timestamp { time: wall.seconds(), increment: wall.increment() };
        self.update.upsert(&self.filter, &UpdateContext { now: worker.date(), timestamp }, ObjectId::from_bytes(id))
    }
}
