//! Freeing the locks of a session that is ended through a router which did not run its transaction.
//!
//! It is only a hint, and does nothing to a transaction that has been prepared. If it is lost, the transaction's lifetime ends it.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use waybill_protocol::{RouterMessage, SessionId, TransactionId};

use super::Coordinator;
use super::claims::MAJORITY;

/// Drivers end their sessions as they close, and wait for that.
const PATIENCE: Duration = Duration::from_millis(500);
const SESSIONS_AT_ONCE: usize = 64;

impl Coordinator {
    pub async fn abandon_transactions_of(&self, sessions: &[SessionId]) {
        let abandon = async |&session| {
            if let Some(id) = self.find_open_transaction(session).await {
                self.directory().groups().into_iter().for_each(|group| self.tell(group, RouterMessage::Abandon { id }));
            }
        };
        let all = pin!(stream::iter(sessions).for_each_concurrent(SESSIONS_AT_ONCE, abandon));
        self.until(self.now().instant + PATIENCE, all).await;
    }

    /// The session's latest number, unless its claim replicas have let that commit.
    async fn find_open_transaction(&self, session: SessionId) -> Option<TransactionId> {
        let (mut calls, mut rows) = (self.fetch_claims(session), Vec::new());
        while rows.len() < MAJORITY
            && let Some((_, answer)) = calls.next().await
        {
            rows.extend(answer.into_iter().flatten());
        }
        let latest = rows.into_iter().max_by_key(|row| row.number())?;
        let number = latest.number();
        (latest.highest_committable() != Some(number)).then_some(TransactionId { session, number })
    }
}
