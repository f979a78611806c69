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
//!   If it is `fenced`, they have not committed: the cluster that listed them had promised that they never would.
//!   One that is `erasedBy` a backup is not from that backup, but what its restore replaced; see `replays::erasure`.
//! - `o`: how that cluster named sessions, by the key for its stems and the groups that it had removed.
//! - `u.NAME`: a user's tag there. Format 20 has an `o` for each user instead; see `format_20`.
//! - `unknown.TIME`, with no digest, or just `unknown`: the backup of that time had no outcomes.
//! - `unknown.ledger`: a catalog that was vouched for had forgotten a removed group's.
//!
//! Those that begin with `h` are from no listing; see `stored_highest`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::sync::Arc;

use bson::spec::BinarySubtype;
use bson::{Binary, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use bytes::Bytes;
use waybill_catalog::{SystemCollection, UserName};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, GroupId, Outcomes, SessionId, TransactionId};

use super::Replays;
use super::format_20::key_and_prefix;
use crate::commit::{RecoveryToken, Sought, Status};
use crate::error::{Cause, Result, unexpected_reply};
use crate::routing::Signer;

pub(crate) const OUTCOMES: SystemCollection = SystemCollection::Outcomes;
pub(crate) const UNKNOWN: &str = "unknown";
pub(crate) const UNKNOWN_LEDGER: &str = "unknown.ledger";
pub(crate) const INHERITED_PER_PAGE: u64 = 100;
pub(crate) const WRITES_IN_FLIGHT_MAX: usize = 32;

/// A question about an ID, of which a restore may know more than this cluster's groups.
pub struct Inquiry {
    /// As its client gave it.
    pub given: TransactionId,
    pub sought: Sought,
    pub user: Option<Arc<UserName>>,
    pub may_ask_of_others: bool,
    /// It is known to have been begun in this cluster.
    pub ran_here: bool,
}

/// How a cluster whose backup was restored named sessions.
pub(crate) struct Naming {
    stems: Signer,
    /// It replaces the start of each stem. Empty but for format 20.
    prefix: Vec<u8>,
    removed: Vec<GroupId>,
    /// Format 20's, which gives the naming of any user.
    secret: Option<Vec<u8>>,
    /// Some sessions may be of users who have no naming, and so are found only if the question names the user.
    lacks_users: bool,
}

/// What the listings say of one number of one session.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    #[default]
    Absent,
    /// It must never commit.
    Fenced,
    Possible,
    /// Certain, but an early release did not say whether it was a transaction's number or a retryable write's.
    OfEitherKind,
    Certain,
    /// It had committed, and then the backup of this name was restored over it.
    Erased(String),
}

impl Finding {
    fn of(listing: &RawDocument) -> Result<Self, Cause> {
        let mut blocks = listing.get_array("blocks")?.into_iter().flatten().filter_map(RawBsonRef::as_document);
        let tells_kinds = blocks.any(|block| block.get_binary("written").is_ok());
        Ok(match listing.get_str("erasedBy") {
            Ok(backup) => Self::Erased(backup.to_owned()),
            Err(_) if listing.get_bool("fenced").unwrap_or(false) => Self::Fenced,
            Err(_) if !listing.get_bool("certain")? => Self::Possible,
            Err(_) if tells_kinds => Self::Certain,
            Err(_) => Self::OfEitherKind,
        })
    }
}

impl Replays {
    /// Whether this router ran it, or the token shows that one of this cluster's did.
    pub fn ran_here(&self, id: TransactionId, token: Option<&RecoveryToken>) -> bool {
        self.knows_transaction(id, None) || token.is_some_and(|token| token.proves(self, id))
    }

    /// What became of the ID before a restore. It is aborted if no backup knows of it.
    pub async fn restored_status(&self, inquiry: &Inquiry) -> Result<Status> {
        Ok(self.unless_electing(self.find_restored(inquiry)).await?.unwrap_or(Status::Pending))
    }

    pub(super) async fn check_not_erased(&self, inquiry: &Inquiry) -> Result<(), Cause> {
        let found = self.find_namesakes(inquiry).await?;
        match self.own_among(&found, inquiry).await?.or(found.into_values().max()) {
            Some(Finding::Erased(backup)) => Err(erased_by(&backup)),
            _ => Ok(()),
        }
    }

    /// Whether a restored backup shows the session to be the user's, or has anyone's outcome for the number.
    pub(crate) async fn backup_speaks_for(&self, inquiry: &Inquiry) -> Result<bool, Cause> {
        let found = self.find_namesakes(inquiry).await?;
        Ok(found.values().any(|finding| *finding != Finding::Absent)
            || self.own_among(&found, inquiry).await?.is_some())
    }

    /// Whether a restored backup has the inquiry's session as its user's.
    pub(crate) async fn backup_speaks_for_user(&self, inquiry: &Inquiry) -> Result<bool, Cause> {
        Ok(self.own_among(&self.find_namesakes(inquiry).await?, inquiry).await?.is_some())
    }

    /// What was found of the session that is the user's own, if any is.
    async fn own_among(
        &self,
        found: &BTreeMap<SessionId, Finding>,
        inquiry: &Inquiry,
    ) -> Result<Option<Finding>, Cause> {
        let Some(user) = inquiry.user.as_deref().filter(|_| !found.is_empty()) else { return Ok(None) };
        let tags = self.tags_of(user).await?;
        let prefixes =
            Vec::from_iter(Naming::all_for(Some(user), &self.namings().await?).into_iter().map(|it| it.prefix));
        let is_own =
            |session: &SessionId| tags.contains(&session.tag()) || prefixes.iter().any(|it| session.0.starts_with(it));
        Ok(found.iter().filter(|(session, _)| is_own(session)).map(|(_, finding)| finding).max().cloned())
    }

    /// In the clusters whose outcomes are here.
    async fn tags_of(&self, user: &UserName) -> Result<Vec<u64>, Cause> {
        let documents = self.outcomes_under(&user_prefix(user)).await?;
        documents.iter().map(|it| Ok(trusted(it).get_i64("tag")?.cast_unsigned())).collect()
    }

    async fn find_restored(&self, inquiry: &Inquiry) -> Result<Status, Cause> {
        let refuse = |why: &str| Err(unknown(why));
        let found = self.find_namesakes(inquiry).await?;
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
            Some(Finding::Absent | Finding::Fenced) if inquiry.ran_here => Ok(Status::Aborted),
            Some(Finding::Absent | Finding::Fenced) => match self.unknown_markers().await?[..] {
                [] => Ok(Status::Aborted),
                [ref only] if trusted(only).get_str("_id")? == UNKNOWN_LEDGER => refuse(
                    "it may have committed in a removed group, whose records were given up by vouching for the catalog. \
                     Once nobody will ask about transactions from before that removal, run forgetUnknownOutcomes",
                ),
                _ => refuse(
                    "it may be in a backup that was restored here, and has no outcomes, or have committed at a standby's source. \
                     Once nobody will ask about transactions from before that backup or promotion, run forgetUnknownOutcomes",
                ),
            },
        }
    }

    pub(crate) async fn unknown_markers(&self) -> Result<Vec<Document>, Cause> {
        self.read_catalog(OUTCOMES, rawdoc! { "_id": { "$gte": UNKNOWN, "$lt": format!("{UNKNOWN}/") } }).await
    }

    /// The sessions that clients had under this ID, as any user or as none.
    async fn find_namesakes(&self, inquiry: &Inquiry) -> Result<BTreeMap<SessionId, Finding>, Cause> {
        let &Inquiry { given, sought, .. } = inquiry;
        let mut found = BTreeMap::<_, Finding>::new();
        let note = |block: Outcomes, finding: &Finding| {
            // Anyone may ask about an ID, so a fence does not show whose the session is.
            if *finding == Finding::Fenced {
                return;
            }
            let best = found.entry(block.session).or_default();
            let counts = sought == Sought::TransactionOrWrite || !block.is_only_written(given.number);
            if block.contains(given.number) && counts && *finding > *best {
                *best = finding.clone();
            }
        };
        self.visit_namesakes(given, inquiry.user.as_deref(), note).await?;
        Ok(found)
    }

    /// For a question that names no user, and so cannot find the sessions of one that format 20 had dropped.
    pub(crate) async fn check_all_users_known(&self) -> Result<(), Cause> {
        if self.namings().await?.iter().any(|naming| naming.lacks_users) {
            return Err(unknown(
                "its session may be of a user who was dropped before the backup that was restored here. Say whose it is, \
                 with `user: {user, db}`, or with `asStored: true` for one that had no user",
            ));
        }
        Ok(())
    }

    /// Fails if any of them had committed, or was committing, this number or a higher one; or if this very ID was fenced.
    pub(crate) async fn check_unreached(&self, given: TransactionId, user: Option<&UserName>) -> Result<(), Cause> {
        let (mut highest, mut gravest, mut fenced) = (None, Finding::Absent, Vec::new());
        let note = |block: Outcomes, finding: &Finding| {
            if *finding == Finding::Fenced {
                return fenced.extend(block.contains(given.number).then_some(block.session));
            }
            highest = highest.max(block.highest());
            if block.contains(given.number) && *finding > gravest {
                gravest = finding.clone();
            }
        };
        self.visit_namesakes(given, user, note).await?;
        // One user's question stops no other's transaction.
        if let Some(user) = user.filter(|_| !fenced.is_empty()) {
            let tags = self.tags_of(user).await?;
            fenced.retain(|it| tags.contains(&it.tag()) || [given.session, it.anyones()].contains(it));
        }
        match gravest {
            Finding::Erased(backup) => Err(erased_by(&backup)),
            _ if !fenced.is_empty() => Err(Cause::new(
                Code::TransactionTooOld,
                "the status of its number has been asked for, in the cluster that this one has taken over from",
            )),
            _ if highest < Some(given.number) => Ok(()),
            _ => {
                let message =
                    format!("this session had reached number {} before a backup was restored here", given.number);
                Err(Cause::new(Code::TransactionTooOld, message))
            }
        }
    }

    async fn visit_namesakes(
        &self,
        id: TransactionId,
        user: Option<&UserName>,
        mut visit: impl FnMut(Outcomes, &Finding),
    ) -> Result<(), Cause> {
        let (mut namings, given) = (self.namings().await?, id.session);
        namings.extend(Naming::all_for(user, &namings));
        for (asked, index_shard) in namings.iter().flat_map(|naming| naming.places_of(given)).collect::<BTreeSet<_>>() {
            let has_prefix = namings.iter().any(|it| !it.prefix.is_empty() && asked.0.starts_with(&it.prefix));
            let has_namesakes = asked != given && !has_prefix;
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
                    if has_namesakes || session == asked {
                        visit(Outcomes { session, ..block }, &finding);
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) async fn namings(&self) -> Result<Vec<Naming>, Cause> {
        let read = |naming: &Document| {
            let key = trusted(naming).get_binary("stems")?.bytes.try_into().map_err(|_| unexpected_reply())?;
            let removed = trusted(naming).get_array("removed")?.into_iter().flatten().filter_map(RawBsonRef::as_i64);
            Ok(Naming {
                stems: Signer::new(key),
                prefix: bytes_in(naming, "prefix").unwrap_or_default(),
                secret: bytes_in(naming, "secret"),
                lacks_users: trusted(naming).get_bool("lacksUsers").unwrap_or(false),
                removed: removed.map(|group| GroupId(group as u32)).collect(),
            })
        };
        self.outcomes_under("o").await?.iter().map(read).collect()
    }

    pub(super) async fn outcomes_under(&self, prefix: &str) -> Result<Vec<Document>, Cause> {
        self.read_catalog(OUTCOMES, under(prefix)).await
    }
}

impl Naming {
    /// The user's own in each cluster of format 20.
    pub(super) fn all_for(user: Option<&UserName>, namings: &[Self]) -> Vec<Self> {
        let clusters = BTreeSet::from_iter(namings.iter().filter_map(|it| Some((it.secret.as_ref()?, &it.removed))));
        let own = clusters.into_iter().filter_map(|(secret, removed)| {
            let (key, prefix) = key_and_prefix(secret, user?);
            Some(Self { stems: Signer::new(&key), prefix, removed: removed.clone(), secret: None, lacks_users: false })
        });
        own.collect()
    }

    /// What the listings may call the session that a client calls `given`, but for its tag.
    pub(super) fn names_of(&self, given: SessionId) -> impl Iterator<Item = SessionId> {
        self.places_of(given).map(|(session, index_shard)| as_kept(session, index_shard))
    }

    /// Each is a session without its tag, and a removed group for which the catalog's may have kept it.
    fn places_of(&self, given: SessionId) -> impl Iterator<Item = (SessionId, Option<GroupId>)> {
        let mut stem = SessionId(self.stems.sign(&given.0));
        stem.0.iter_mut().zip(&self.prefix).for_each(|(byte, fixed)| *byte = *fixed);
        let index_shards = self.removed.iter().copied().map(Some).chain([None]);
        index_shards.flat_map(move |index_shard| [(stem, index_shard), (given, index_shard)])
    }
}

fn bytes_in(document: &Document, name: &str) -> Option<Vec<u8>> {
    Some(trusted(document).get_binary(name).ok()?.bytes.to_vec())
}

fn unknown(why: &str) -> Cause {
    Cause::new(Code::OutcomeUnknown, format!("the transaction's outcome is unknown: {why}"))
}

fn erased_by(backup: &str) -> Cause {
    unknown(&format!("it had committed, but its writes may have been erased by the restore of {backup}"))
}

/// It is its own inverse.
pub(super) fn as_kept(session: SessionId, index_shard: Option<GroupId>) -> SessionId {
    index_shard.map_or(session, |group| session.kept_for(group))
}

pub(super) fn under(prefix: &str) -> RawDocumentBuf {
    // A slash is the character after a dot.
    rawdoc! { "_id": { "$gt": format!("{prefix}."), "$lt": format!("{prefix}/") } }
}

/// The same content has the same `_id`, and so is kept once however many backups have it.
pub(crate) fn named(prefix: &str, content: &RawDocument) -> Document {
    let mut document = rawdoc! { "_id": format!("{prefix}.{}", digest(content.as_bytes())) };
    content.iter().flatten().for_each(|(name, value)| document.append(name, value));
    document.into_bytes().into()
}

pub(crate) fn session_prefix(session: SessionId) -> String {
    format!("s.{}", hex(&session.with_tag(0).0))
}

pub(crate) fn user_prefix(user: &UserName) -> String {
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

pub(crate) fn binary(bytes: &[u8]) -> Binary {
    Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() }
}

fn digest(bytes: &[u8]) -> String {
    hex(&waybill_scram::sign(b"outcomes", bytes)[..16])
}

pub(super) fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}
