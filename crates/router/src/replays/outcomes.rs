//! The outcomes of transactions that ran in a cluster whose backup has been restored here.
//!
//! Invariant: no transaction whose writes were restored is called aborted, and none whose writes were not, committed.
//!
//! Ledgers keep no times, so a backup lists them twice. What had committed before it picked its time is *certain*. What
//! had committed or was prepared just after is *possible*. Of an ID that is only that, the question is refused.
//! Whatever may have committed in a group that had been lost is possible too.
//!
//! The catalog keeps the documents of those listings as they are. Each `_id` says what it is, and ends in a digest:
//!
//! - `s.STEM`: some blocks of one session's numbers. If it is `lost`, they stand for all lower numbers too.
//!   One that is `erasedBy` a backup is not from that backup, but what its restore replaced; see `replays::erasure`.
//! - `o`: how that cluster named sessions, by the key for its stems and the groups that it had removed.
//! - `u.NAME`: a user's tag there.
//! - `unknown`, with no digest: the backup had no outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use waybill_catalog::{SystemCollection, UserName};
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Document, GroupId, Outcomes, ReadTime, SessionId, Timestamp, TransactionId, decode, encode, request,
};

use crate::access::Signer;
use crate::error::{Cause, unexpected_reply};
use crate::operation::perform;
use crate::{Operation, RecoveryToken, Result, SnapshotPage, Sought, Status, Worker};

pub(crate) const OUTCOMES: SystemCollection = SystemCollection::Outcomes;
const UNKNOWN: &str = "unknown";
pub(crate) const INHERITED_PER_PAGE: u64 = 100;
pub(crate) const WRITES_IN_FLIGHT_MAX: usize = 32;

/// A question about an ID, of which a restore may know more than this cluster's groups.
pub struct Inquiry {
    /// As its client gave it.
    pub given: TransactionId,
    pub sought: Sought,
    pub user: Option<UserName>,
    pub may_ask_of_others: bool,
    /// It is known to have been begun in this cluster.
    pub ran_here: bool,
}

/// How a cluster whose backup was restored named sessions.
pub(crate) struct Naming {
    stems: Signer,
    removed: Vec<GroupId>,
}

/// Where a listing goes on.
#[derive(Serialize, Deserialize)]
pub(crate) enum Place {
    /// The catalog's group comes last, since it takes over the ledger of any that is removed meanwhile.
    Group(GroupId, Option<Bytes>),
    /// Among the old numbers of lost groups.
    Lost(Option<i64>),
    /// After this `_id`, among the outcomes that were restored here.
    Inherited(String),
}

/// What the listings say of one number of one session.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    #[default]
    Absent,
    Possible,
    /// Certain, but an early release did not say whether it was a transaction's number or a retryable write's.
    OfEitherKind,
    Certain,
    /// It had committed, and then the backup of this name was restored over it.
    Erased(String),
}

impl Place {
    pub(crate) fn from_resume(resume: Option<Bytes>) -> Result<Self, Cause> {
        resume.map_or(Ok(Self::Group(GroupId(0), None)), |bytes| decode(&bytes).map_err(|_| Self::refusal()))
    }

    pub(crate) fn refusal() -> Cause {
        Cause::new(Code::BadValue, "'resume' must be as an earlier reply gave it")
    }
}

impl Finding {
    fn of(listing: &RawDocument) -> Result<Self, Cause> {
        let mut blocks = listing.get_array("blocks")?.into_iter().flatten().filter_map(RawBsonRef::as_document);
        let tells_kinds = blocks.any(|block| block.get_binary("written").is_ok());
        Ok(match listing.get_str("erasedBy") {
            Ok(backup) => Self::Erased(backup.to_owned()),
            Err(_) if !listing.get_bool("certain")? => Self::Possible,
            Err(_) if tells_kinds => Self::Certain,
            Err(_) => Self::OfEitherKind,
        })
    }
}

impl Operation {
    /// Lists what is certain or, at a snapshot, what is possible and all that is needed to read both.
    pub async fn list_outcomes(&mut self, resume: Option<Bytes>) -> Result<SnapshotPage> {
        perform!(self, async {
            let (time, worker) = (self.snapshot_time().ok(), &self.worker);
            let (documents, next) = match Place::from_resume(resume)? {
                Place::Group(group, resume) => self.list_in_group(group, resume, time).await?,
                Place::Lost(after) => match worker.list_loss_watermarks(after).await? {
                    Some((highest, last)) => (describe_lost(highest), Some(Place::Lost(Some(last)))),
                    None => (Vec::new(), Some(Place::Inherited(String::new()))),
                },
                Place::Inherited(after) => {
                    let filter = rawdoc! { "_id": { "$gt": after } };
                    let page = worker.read_catalog_page(OUTCOMES, filter, INHERITED_PER_PAGE).await?;
                    match page.last().map(|last| trusted(last).get_str("_id")).transpose()?.map(str::to_owned) {
                        Some(last) => (page, Some(Place::Inherited(last))),
                        None => (worker.describe_naming().await?, None),
                    }
                }
            };
            Ok(SnapshotPage { documents, resume: next.map(|place| encode(&place).into()) })
        })
    }

    /// Keeps documents that `list_outcomes` gave. It may be repeated.
    pub async fn restore_outcomes(&mut self, documents: Vec<Document>) -> Result<()> {
        self.read_only = false;
        perform!(self, async {
            // One that is there already must come to name this backup.
            let keep = async |document: &Document| {
                let filter = rawdoc! { "_id": trusted(document).get_str("_id")? };
                self.worker.upsert_in_catalog(OUTCOMES, filter, trusted(document).to_owned()).await
            };
            stream::iter(&documents).map(keep).buffer_unordered(WRITES_IN_FLIGHT_MAX).try_collect::<()>().await?;
            self.worker.count_restored_batch().await
        })
    }

    /// Whether data has been restored here without its outcomes, and someone may still ask about them.
    pub async fn set_outcomes_unknown(&mut self, are_unknown: bool) -> Result<()> {
        self.read_only = false;
        let marker = rawdoc! { "_id": UNKNOWN };
        perform!(self, async {
            match are_unknown {
                true => self.worker.insert_in_catalog(OUTCOMES, marker).await.map(drop),
                false => self.worker.delete_from_catalog(OUTCOMES, marker).await.map(drop),
            }
        })
    }

    /// From the first group that is left, of `from` and those after it.
    pub(crate) async fn list_in_group(
        &self,
        from: GroupId,
        resume: Option<Bytes>,
        time: Option<Timestamp>,
    ) -> Result<(Vec<Document>, Option<Place>), Cause> {
        loop {
            let mut groups = self.worker.load_groups().await?.into_iter().map(|group| group.id);
            let group = groups.find(|&group| group >= from).unwrap_or(GroupId::CATALOG);
            let page = self.ask_for_outcomes(group, resume.clone().filter(|_| group == from), time).await;
            if page.is_err() && self.worker.process().directory.is_removed(group) {
                continue;
            }
            let (blocks, resume) = page?;
            let next = match resume {
                Some(_) => Some(Place::Group(group, resume)),
                None if group != GroupId::CATALOG => Some(Place::Group(GroupId(group.0 + 1), None)),
                None => time.map(|_| Place::Lost(None)),
            };
            let describe = |blocks: &[Outcomes]| {
                let listed: RawArrayBuf = blocks.iter().map(block_to_document).collect();
                named(&session_prefix(blocks[0].session), &rawdoc! { "certain": time.is_none(), "blocks": listed })
            };
            return Ok((blocks.chunk_by(|a, b| a.session == b.session).map(describe).collect(), next));
        }
    }

    async fn ask_for_outcomes(
        &self,
        group: GroupId,
        resume: Option<Bytes>,
        time: Option<Timestamp>,
    ) -> Result<(Vec<Outcomes>, Option<Bytes>), Cause> {
        if let Some(time) = time.filter(|_| resume.is_none()) {
            // Whatever it prepares after this read commits at a later time.
            self.read_nothing(group, ReadTime::At(time)).await?;
        }
        self.worker.call(group, request::ListOutcomes { with_prepared: time.is_some(), resume }, None).await
    }
}

impl Worker {
    /// Whether this router ran it, or the token shows that one of this cluster's did.
    pub fn ran_here(&self, id: TransactionId, token: Option<&RecoveryToken>) -> bool {
        self.knows_transaction(id, None) || token.is_some_and(|token| token.proves(self, id))
    }

    /// What became of the ID before a restore. It is aborted if no backup knows of it.
    pub async fn restored_status(&self, inquiry: &Inquiry) -> Result<Status> {
        Ok(self.unless_electing(self.find_restored(inquiry)).await?.unwrap_or(Status::Pending))
    }

    pub(crate) async fn check_not_erased(&self, inquiry: &Inquiry) -> Result<(), Cause> {
        let found = self.find_namesakes(inquiry.given, inquiry.sought).await?;
        match self.own_among(&found, inquiry).await?.or(found.into_values().max()) {
            Some(Finding::Erased(backup)) => Err(erased_by(&backup)),
            _ => Ok(()),
        }
    }

    /// Whether a restored backup shows the session to be the user's, or has anyone's outcome for the number.
    pub(crate) async fn backup_speaks_for(&self, inquiry: &Inquiry) -> Result<bool, Cause> {
        let found = self.find_namesakes(inquiry.given, inquiry.sought).await?;
        Ok(found.values().any(|finding| *finding != Finding::Absent)
            || self.own_among(&found, inquiry).await?.is_some())
    }

    /// What was found of the session that is the user's own, if any is.
    async fn own_among(
        &self,
        found: &BTreeMap<SessionId, Finding>,
        inquiry: &Inquiry,
    ) -> Result<Option<Finding>, Cause> {
        let mut tags = Vec::new();
        if let Some(user) = inquiry.user.as_ref().filter(|_| !found.is_empty()) {
            for document in self.outcomes_under(&user_prefix(user)).await? {
                tags.push(trusted(&document).get_i64("tag")? as u64);
            }
        }
        Ok(found.iter().filter(|(session, _)| tags.contains(&session.tag())).map(|(_, finding)| finding).max().cloned())
    }

    async fn find_restored(&self, inquiry: &Inquiry) -> Result<Status, Cause> {
        let refuse = |why: &str| Err(unknown(why));
        let found = self.find_namesakes(inquiry.given, inquiry.sought).await?;
        let anyones = found.values().max().cloned().unwrap_or_default();
        let is_clear = anyones == Finding::Absent || inquiry.may_ask_of_others && found.len() == 1;
        match self.own_among(&found, inquiry).await?.or(is_clear.then_some(anyones)) {
            Some(Finding::Erased(backup)) => Err(erased_by(&backup)),
            Some(Finding::OfEitherKind) if inquiry.sought == Sought::Transaction => refuse(
                "its number has committed in the backup that was restored here, which is too old to say whether it was a \
                 retryable write's",
            ),
            Some(Finding::Certain | Finding::OfEitherKind) => Ok(Status::Committed),
            Some(Finding::Possible) => refuse(
                "it was committing just as the backup that was restored here was taken, or may have committed in a group \
                 that had been lost by then, or wrote to collections of that backup which were not restored",
            ),
            None => refuse("in the backup that was restored here, its session may be another user's"),
            Some(Finding::Absent) if inquiry.ran_here => Ok(Status::Aborted),
            Some(Finding::Absent) => match self.read_catalog(OUTCOMES, rawdoc! { "_id": UNKNOWN }).await?[..] {
                [] => Ok(Status::Aborted),
                _ => refuse(
                    "it may be in a backup that was restored here, and has no outcomes. Once nobody will ask about \
                     transactions from before that backup, run forgetUnknownOutcomes",
                ),
            },
        }
    }

    /// The sessions that clients had under this ID, as any user or as none.
    async fn find_namesakes(
        &self,
        given: TransactionId,
        sought: Sought,
    ) -> Result<BTreeMap<SessionId, Finding>, Cause> {
        let mut found = BTreeMap::<_, Finding>::new();
        let note = |block: Outcomes, finding: &Finding| {
            let best = found.entry(block.session).or_default();
            let counts = sought == Sought::TransactionOrWrite || !block.is_only_written(given.number);
            if block.contains(given.number) && counts && *finding > *best {
                *best = finding.clone();
            }
        };
        self.visit_namesakes(given, note).await?;
        Ok(found)
    }

    /// Fails if any of them had committed, or was committing, this number or a higher one.
    pub(crate) async fn check_unreached(&self, given: TransactionId) -> Result<(), Cause> {
        let (mut highest, mut gravest) = (None, Finding::Absent);
        let note = |block: Outcomes, finding: &Finding| {
            highest = highest.max(block.highest());
            if block.contains(given.number) && *finding > gravest {
                gravest = finding.clone();
            }
        };
        self.visit_namesakes(given, note).await?;
        match gravest {
            Finding::Erased(backup) => Err(erased_by(&backup)),
            _ if highest < Some(given.number) => Ok(()),
            _ => {
                let message =
                    format!("this session had reached number {} before a backup was restored here", given.number);
                Err(Cause::new(Code::TransactionTooOld, message))
            }
        }
    }

    async fn visit_namesakes(&self, id: TransactionId, mut visit: impl FnMut(Outcomes, &Finding)) -> Result<(), Cause> {
        let (namings, given) = (self.namings().await?, id.session);
        for (asked, index_shard) in namings.iter().flat_map(|naming| naming.places_of(given)).collect::<BTreeSet<_>>() {
            for document in self.outcomes_under(&session_prefix(as_kept(asked, index_shard))).await? {
                let finding = Finding::of(trusted(&document))?;
                let is_lost = trusted(&document).get_bool("lost").unwrap_or(false);
                for block in blocks_in(&document)? {
                    // A session that was only ever asked about has the number 0 too, and is no namesake of one that went further.
                    if is_lost && block.first == 0 && id.number > 0 {
                        continue;
                    }
                    let session = as_kept(block.session, index_shard);
                    let block = if is_lost && id.number < block.first { Outcomes::only(id) } else { block };
                    if asked != given || session == asked {
                        visit(Outcomes { session, ..block }, &finding);
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn namings(&self) -> Result<Vec<Naming>, Cause> {
        let read = |naming: &Document| {
            let key = trusted(naming).get_binary("stems")?.bytes.try_into().map_err(|_| unexpected_reply())?;
            let removed = trusted(naming).get_array("removed")?.into_iter().flatten().filter_map(RawBsonRef::as_i64);
            Ok(Naming { stems: Signer::new(key), removed: removed.map(|group| GroupId(group as u32)).collect() })
        };
        self.outcomes_under("o").await?.iter().map(read).collect()
    }

    /// Holds one page at a time.
    pub(crate) async fn walk_restored_blocks(&self, mut visit: impl FnMut(Outcomes)) -> Result<(), Cause> {
        let visit_all = async |document: Document| blocks_in(&document).map(|it| it.into_iter().for_each(&mut visit));
        self.walk_catalog(OUTCOMES, under("s"), visit_all).await
    }

    pub(crate) async fn outcomes_under(&self, prefix: &str) -> Result<Vec<Document>, Cause> {
        self.read_catalog(OUTCOMES, under(prefix)).await
    }

    pub(crate) async fn describe_naming(&self) -> Result<Vec<Document>, Cause> {
        self.load_groups().await?;
        let directory = &self.process().directory;
        let removed = directory.groups().into_iter().filter(|&group| directory.is_removed(group));
        let removed: RawArrayBuf = removed.map(|group| i64::from(group.0)).collect();
        let stems = binary(&self.load_key().await?.stems_key());
        let mut documents = vec![named("o", &rawdoc! { "stems": stems, "removed": removed })];
        for user in self.read_users(rawdoc! {}).await? {
            let tag = self.owner(&user.name).await?.number();
            documents.push(named(&user_prefix(&user.name), &rawdoc! { "tag": tag as i64 }));
        }
        Ok(documents)
    }
}

impl Naming {
    /// What the listings may call the session that a client calls `given`, but for its tag.
    pub(crate) fn names_of(&self, given: SessionId) -> impl Iterator<Item = SessionId> {
        self.places_of(given).map(|(session, index_shard)| as_kept(session, index_shard))
    }

    /// Each is a session without its tag, and a removed group for which the catalog's may have kept it.
    fn places_of(&self, given: SessionId) -> impl Iterator<Item = (SessionId, Option<GroupId>)> {
        let stem = SessionId(self.stems.sign(&given.0));
        let index_shards = self.removed.iter().copied().map(Some).chain([None]);
        index_shards.flat_map(move |index_shard| [(stem, index_shard), (given, index_shard)])
    }
}

fn unknown(why: &str) -> Cause {
    Cause::new(Code::OutcomeUnknown, format!("the transaction's outcome is unknown: {why}"))
}

fn erased_by(backup: &str) -> Cause {
    unknown(&format!("it had committed, but its writes may have been erased by the restore of {backup}"))
}

/// It is its own inverse.
pub(crate) fn as_kept(session: SessionId, index_shard: Option<GroupId>) -> SessionId {
    index_shard.map_or(session, |group| session.kept_for(group))
}

fn under(prefix: &str) -> RawDocumentBuf {
    // A slash is the character after a dot.
    rawdoc! { "_id": { "$gt": format!("{prefix}."), "$lt": format!("{prefix}/") } }
}

/// The same content has the same `_id`, and so is kept once however many backups have it.
pub(crate) fn named(prefix: &str, content: &RawDocument) -> Document {
    let mut document = rawdoc! { "_id": format!("{prefix}.{}", digest(content.as_bytes())) };
    content.iter().flatten().for_each(|(name, value)| document.append(name, value));
    document.into_bytes().into()
}

fn describe_lost(highest: Vec<TransactionId>) -> Vec<Document> {
    let describe = |id: TransactionId| {
        let content = rawdoc! { "certain": false, "lost": true, "blocks": [block_to_document(&Outcomes::only(id))] };
        named(&session_prefix(id.session), &content)
    };
    highest.into_iter().map(describe).collect()
}

pub(crate) fn session_prefix(session: SessionId) -> String {
    format!("s.{}", hex(&session.with_tag(0).0))
}

fn user_prefix(user: &UserName) -> String {
    format!("u.{}", digest(user.key().as_bytes()))
}

pub(crate) fn block_to_document(block: &Outcomes) -> RawDocumentBuf {
    let Outcomes { session, first, bits, written } = block;
    rawdoc! { "session": binary(&session.0), "first": *first as i64, "bits": binary(bits), "written": binary(written) }
}

pub(crate) fn blocks_in(document: &Document) -> Result<Vec<Outcomes>, Cause> {
    let blocks = trusted(document).get_array("blocks")?.into_iter();
    blocks.map(|block| block_from_document(block?.as_document().ok_or_else(unexpected_reply)?)).collect()
}

fn block_from_document(document: &RawDocument) -> Result<Outcomes, Cause> {
    // Backups by early releases never have it.
    let written = document.get("written")?.and_then(RawBsonRef::as_binary);
    Ok(Outcomes {
        written: written.map(|it| Bytes::copy_from_slice(it.bytes)).unwrap_or_default(),
        session: SessionId(document.get_binary("session")?.bytes.try_into().map_err(|_| unexpected_reply())?),
        first: document.get_i64("first")? as u64,
        bits: Bytes::copy_from_slice(document.get_binary("bits")?.bytes),
    })
}

fn binary(bytes: &[u8]) -> Binary {
    Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() }
}

fn digest(bytes: &[u8]) -> String {
    hex(&waybill_scram::sign(b"outcomes", bytes)[..16])
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}
