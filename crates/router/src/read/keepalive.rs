//! The sessions that have `noCursorTimeout` cursors here. Such a cursor lives for as long as its session is used on this
//! router, or refreshed on any: a driver sends `refreshSessions` to whichever router it likes.
//!
//! So a router that has such sessions lists them in the catalog, and looks there every so often for those that others
//! have marked. A refresh stores nothing about any other session, so the cursors' own limit bounds these lists too.
//!
//! While the catalog is away, a router holds its refreshes back, and one that cannot look presumes that there are some.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bson::{Binary, RawArrayBuf, RawBsonRef, RawDocumentBuf, Uuid, rawdoc};
use rustc_hash::FxHashSet;
use waybill_catalog::SystemCollection::Bulletins;
use waybill_document::trusted;
use waybill_protocol::{Document, GroupId, Instant, SessionId};

use super::{Chore, Reads};
use crate::config::Config;
use crate::error::{Cause, Result, is_outage};
use crate::runtime::{Sharded, lock};

/// How often a router looks at its list, within a session's idle limit.
const LOOKS_PER_LIMIT: u32 = 30;
/// Beyond this, a refresh waits for the catalog.
const HELD_BACK_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct KeptSessions {
    last_used: Sharded<SessionId, Instant>,
    /// Spares every command a lock, when there are none.
    is_any: AtomicBool,
    /// The catalog may have a list of this router's.
    is_listed: AtomicBool,
    look_due: Mutex<Instant>,
    /// Refreshed here, and not yet marked in other routers' lists.
    held_back: Mutex<FxHashSet<SessionId>>,
}

impl KeptSessions {
    pub(super) fn note_use(&self, session: SessionId, now: Instant) {
        if self.is_any.load(Relaxed)
            && let Some(used) = self.last_used.shard(&session).get_mut(&session)
        {
            *used = now.max(*used);
        }
    }

    /// Gives those of `sessions` that have been idle for too long, and forgets all that are not among them.
    pub(super) fn review(
        &self,
        sessions: &FxHashSet<SessionId>,
        now: Instant,
        config: &Config,
    ) -> FxHashSet<SessionId> {
        if !self.is_any.swap(!sessions.is_empty(), Relaxed) && sessions.is_empty() {
            return FxHashSet::default();
        }
        self.last_used.shards().for_each(|mut shard| shard.retain(|session, _| sessions.contains(session)));
        // A refresh elsewhere is heard of a look late, and not at all if it comes before the session is listed.
        let limit = config.session_idle_limit + 2 * look_interval(config);
        let is_idle =
            |session: &SessionId| *self.last_used.shard(session).entry(*session).or_insert(now) + limit <= now;
        sessions.iter().copied().filter(is_idle).collect()
    }

    /// Says whether there was room.
    fn hold_back(&self, sessions: &[SessionId]) -> bool {
        let mut held = lock(&self.held_back);
        let has_room = held.len() + sessions.len() <= HELD_BACK_MAX;
        held.extend(sessions.iter().filter(|_| has_room));
        has_room
    }

    fn all(&self) -> Vec<SessionId> {
        self.last_used.shards().flat_map(|shard| shard.keys().copied().collect::<Vec<_>>()).collect()
    }
}

impl Reads {
    /// `refreshSessions`.
    pub async fn refresh_sessions(&self, sessions: &[SessionId], time_limit: Option<Duration>) -> Result<()> {
        let now = self.now().instant;
        sessions.iter().for_each(|&session| self.process().kept_sessions.note_use(session, now));
        let pass_on = async {
            if self.with_catalog(self.mark_refreshed(sessions)).await?
                || self.process().kept_sessions.hold_back(sessions)
            {
                return Ok(());
            }
            self.mark_refreshed(sessions).await
        };
        Ok(self.time_limit(time_limit).apply(std::pin::pin!(pass_on)).await?)
    }

    /// Says whether the catalog was there for it.
    async fn with_catalog(&self, work: impl Future<Output = Result<(), Cause>>) -> Result<bool, Cause> {
        match self.unless_silent(&[GroupId::CATALOG], work).await {
            Some(Err(cause)) if !is_outage(cause.code) => Err(cause),
            outcome => Ok(outcome.is_some_and(|it| it.is_ok())),
        }
    }

    async fn mark_refreshed(&self, sessions: &[SessionId]) -> Result<(), Cause> {
        let wanted: FxHashSet<_> = sessions.iter().collect();
        let of_others = rawdoc! { "_id": { "$ne": self.list_id() }, "sessions": { "$exists": true } };
        for list in self.read_catalog(Bulletins, of_others).await? {
            let listed: Vec<_> = sessions_in(&list, "sessions").filter(|session| wanted.contains(session)).collect();
            if !listed.is_empty() {
                let mark = rawdoc! { "$addToSet": { "refreshed": { "$each": to_array(&listed) } } };
                self.replace_in_catalog(Bulletins, rawdoc! { "_id": trusted(&list).get_str("_id")? }, mark).await?;
            }
        }
        Ok(())
    }

    pub(crate) fn look_for_refreshes_if_due(&self) {
        let (kept, now) = (&self.process().kept_sessions, self.now().instant);
        let mut due = lock(&kept.look_due);
        let looks = kept.is_any.load(Relaxed) || kept.is_listed.load(Relaxed);
        if now >= *due && (looks || !lock(&kept.held_back).is_empty()) {
            *due = now + look_interval(self.config());
            self.start_chore(Chore::LookForRefreshes, async |worker| worker.exchange_refreshes().await);
        }
    }

    async fn exchange_refreshes(&self) -> Result<(), Cause> {
        let kept = &self.process().kept_sessions;
        if self.with_catalog(self.look_for_refreshes()).await != Ok(true) {
            kept.all().into_iter().for_each(|session| kept.note_use(session, self.now().instant));
        }
        let held = Vec::from_iter(lock(&kept.held_back).iter().copied());
        if !held.is_empty() && self.with_catalog(self.mark_refreshed(&held)).await? {
            let mut left = lock(&kept.held_back);
            held.iter().for_each(|session| _ = left.remove(session));
        }
        Ok(())
    }

    async fn look_for_refreshes(&self) -> Result<(), Cause> {
        let (kept, own) = (&self.process().kept_sessions, || rawdoc! { "_id": self.list_id() });
        let (sessions, seconds) = (kept.all(), i64::from(self.tick().seconds()));
        if sessions.is_empty() {
            self.delete_from_catalog(Bulletins, own()).await?;
            kept.is_listed.store(false, Relaxed);
            return Ok(());
        }
        if !kept.is_listed.swap(true, Relaxed) {
            let since = self.recovery().time_before(self.tick(), self.config().session_idle_limit);
            while self.delete_from_catalog(Bulletins, of_dead_router(since.seconds().into())).await? {}
        }
        let list = self.read_catalog(Bulletins, own()).await?;
        let refreshed: Vec<_> = list.iter().flat_map(|list| sessions_in(list, "refreshed")).collect();
        refreshed.iter().for_each(|&session| kept.note_use(session, self.now().instant));
        let renewal = rawdoc! {
            "$set": { "sessions": to_array(&sessions), "renewed": seconds },
            "$pullAll": { "refreshed": to_array(&refreshed) },
        };
        self.upsert_in_catalog(Bulletins, own(), renewal).await
    }

    fn list_id(&self) -> String {
        format!("sessions.{}", self.router_id().0)
    }
}

fn look_interval(config: &Config) -> Duration {
    config.session_idle_limit / LOOKS_PER_LIMIT
}

fn of_dead_router(renewed_before: i64) -> RawDocumentBuf {
    rawdoc! { "renewed": { "$lt": renewed_before } }
}

fn to_array(sessions: &[SessionId]) -> RawArrayBuf {
    sessions.iter().map(|session| Binary::from_uuid(Uuid::from_bytes(session.0))).collect()
}

fn sessions_in<'a>(list: &'a Document, name: &str) -> impl Iterator<Item = SessionId> + use<'a> {
    let values = trusted(list).get_array(name).into_iter().flatten().flatten();
    values.filter_map(RawBsonRef::as_binary).filter_map(|id| id.bytes.try_into().ok().map(SessionId))
}
