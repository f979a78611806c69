//! Whose a session is.
//!
//! A client chooses its sessions' IDs, so the cluster never uses one as it came: it uses a keyed hash of the ID, and a
//! secret tag for the user's name. Two users who send one ID get two sessions, and so everything that is found by session
//! (transactions, receipts, status, cursors) is private with no check on the way, and with nothing more in the log.
//!
//! Invariant: a status is not "aborted" merely because the ID was another user's, or is from when logins were off or on.

use std::collections::BTreeSet;

use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_document::Code;
use waybill_protocol::{SessionId, TransactionId, request};

use super::Access;
use super::users::not_found;
use crate::commit::{RecoveryToken, Status};
use crate::error::{Cause, Result};
use crate::replays::Inquiry;
use crate::routing::Owner;

/// Who asks for the status of an ID, and how.
#[derive(Clone, Copy)]
pub struct Asker {
    /// Absent without logins.
    pub owner: Option<Owner>,
    /// The question was sent in the session that it is about.
    pub is_in_session: bool,
    /// If not, it only looks.
    pub settles: bool,
}

impl Access {
    /// The status of an ID as its client gave it. That is the asker's own, unless the session turns out to be another's.
    pub async fn status_for(&self, asker: Asker, inquiry: &Inquiry, token: Option<RecoveryToken>) -> Result<Status> {
        let given = inquiry.given;
        let own = asker.owner.map_or(given.session, |owner| owner.session(given.session));
        assert!(asker.owner.is_none_or(|owner| owner.owns(own)), "{own:?} lacks the tag of the user who asks about it");
        let id = |session| TransactionId { session, ..given };
        let is_proven_own = token.as_ref().is_some_and(|token| token.proves(self, id(own)));
        let status = self.status_as_asked(asker, id(own), token).await;
        let is_unknown = status.as_ref().is_err_and(|error| error.cause.code == Code::OutcomeUnknown);
        if !(is_unknown || matches!(status, Ok(Status::Aborted | Status::Unsettled))) || is_proven_own {
            return status;
        }
        let Some(used) = self.unless_electing(self.users_of(asker, inquiry)).await? else {
            return Ok(Status::Pending);
        };
        match used.as_deref() {
            Some(&[only]) if only != own && inquiry.may_ask_of_others => {
                return self.status_as_asked(asker, id(only), None).await;
            }
            Some(used) if used.iter().all(|&session| session == own) => return status,
            None if is_unknown => return status,
            None if !asker.settles => return Ok(Status::Unsettled),
            _ => {}
        }
        let message = "this session may be another user's, or be from when logins were off. Say whose it is, with \
                       `user: {user, db}`, or with `asStored: true` for one that had no user";
        Err(Cause::new(Code::Unauthorized, message).into())
    }

    /// For an ID as it is stored.
    pub async fn status_as_asked(
        &self,
        asker: Asker,
        id: TransactionId,
        token: Option<RecoveryToken>,
    ) -> Result<Status> {
        if asker.settles { self.transaction_status(id, token).await } else { self.look_at_transaction(id).await }
    }

    /// For the `status` of a named user's `session`, which has not committed. If the name is misspelt, that says nothing of the
    /// transaction that was meant. A user who has been dropped is known by having used the session.
    pub async fn unless_user_is_unknown(
        &self,
        status: Status,
        inquiry: &Inquiry,
        session: SessionId,
    ) -> Result<Status> {
        let Some(name) = inquiry.user.as_deref() else { return Ok(status) };
        let check = async {
            let is_known = self.read_user(name).await?.is_some()
                || self.used_as(inquiry.given.session).await?.contains(&session)
                || self.backup_speaks_for_user(inquiry).await?;
            if is_known { Ok(status) } else { Err(not_found(name)) }
        };
        Ok(self.unless_electing(check).await?.unwrap_or(Status::Pending))
    }

    /// As `used_as`. If there are none, the ID's first statement may yet come from any user. "Aborted" would then be true only
    /// if it stopped them all, which nobody may do to another. So that gives `None`, unless something shows whose is meant.
    async fn users_of(&self, asker: Asker, inquiry: &Inquiry) -> Result<Option<Vec<SessionId>>, Cause> {
        let given = inquiry.given;
        let used = self.used_as(given.session).await?;
        if !used.is_empty() || asker.is_in_session {
            return Ok(Some(used));
        }
        let Some(owner) = asker.owner else {
            if !inquiry.ran_here
                && let Err(doubt) = self.check_all_users_known().await
                && !self.backup_speaks_for(inquiry).await?
            {
                return Err(doubt);
            }
            return Ok(Some(used));
        };
        if self.backup_speaks_for(inquiry).await? {
            return Ok(Some(used));
        } else if !asker.settles
            || self.read_catalog_page(SystemCollection::Users, rawdoc! { "role": { "$exists": false } }, 2).await?.len()
                > 1
        {
            return Ok(None);
        }
        self.check_all_users_known().await?;
        // The only user may be about to make another, and hand it the session.
        self.settle_id(TransactionId { session: owner.session(given.session).anyones(), ..given }, None).await?;
        // One that came before its group's fence may have committed.
        self.used_as(given.session).await.map(Some)
    }

    /// The sessions that clients have written or begun a transaction in under this ID, as any user or as none.
    /// The catalog's group need not be asked: of three claim replicas that have answered a claim, two are in data groups.
    async fn used_as(&self, given: SessionId) -> Result<Vec<SessionId>, Cause> {
        let stem = SessionId(self.load_key().await?.stems.sign(&given.0));
        let groups = self.directory().groups();
        let mut used = BTreeSet::new();
        for asked in [stem, given] {
            let mut answers = self.call_each(&groups, |_| request::Namesakes(asked));
            while let Some((_, answer)) = answers.next().await {
                let found = answer?.into_iter().map(|difference| asked.with_tag(asked.tag() ^ difference));
                used.extend(found.filter(|&session| asked == stem || session == given));
            }
        }
        Ok(used.into_iter().collect())
    }
}
