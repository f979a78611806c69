//! Drivers' `withTransaction`.

use std::time::{Duration, Instant};

use crate::session::Role;
use crate::{Command, Error, Session};

/// Why a transaction's body failed: a command's error, or a reason of its own.
pub trait BodyFailure: From<Error> {
    fn as_error(&self) -> Option<&Error>;
}

pub enum Outcome<F> {
    Committed,
    /// No commit was sent, or the server said that it can never succeed.
    Aborted(F),
    Unknown(Error),
}

impl Session {
    /// Runs `body` again after a transient error, and repeats only the commit while its result is unknown.
    /// Returns how many times `body` ran, too.
    pub async fn with_transaction<F: BodyFailure>(
        &mut self,
        mut body: impl AsyncFnMut(&mut Session) -> Result<(), F>,
    ) -> (Outcome<F>, u32) {
        let mut attempts = 0;
        loop {
            attempts += 1;
            self.txn_number += 1;
            (self.has_started, self.pinned) = (false, None);
            self.recovery_token.clear();

            let transient = match body(self).await {
                Ok(()) => match self.commit().await {
                    Ok(()) => return (Outcome::Committed, attempts),
                    Err(error) if error.is_labelled_transient() && !error.allows_commit_retry() => error.into(),
                    Err(error) => return (Outcome::Unknown(error), attempts),
                },
                Err(failure) if failure.as_error().is_some_and(Error::allows_transaction_retry) => {
                    self.pinned = None;
                    self.abort().await;
                    failure
                }
                Err(failure) => {
                    self.abort().await;
                    return (Outcome::Aborted(failure), attempts);
                }
            };
            if Instant::now() >= self.deadline {
                return (Outcome::Aborted(transient), attempts);
            }
            self.back_off(backoff_limit(attempts)).await;
        }
    }

    /// Runs a command inside the open transaction.
    pub async fn statement(&mut self, command: Command<'_>) -> Result<(), Error> {
        let has_started = std::mem::replace(&mut self.has_started, true);
        self.execute(command, if has_started { Role::Statement } else { Role::FirstStatement }).await
    }

    async fn commit(&mut self) -> Result<(), Error> {
        let mut is_repeat = false;
        loop {
            let commit = Command::Admin(&|w| _ = w.int("commitTransaction", 1));
            match self.execute(commit, Role::Ending { is_repeat }).await {
                Err(error) if error.allows_commit_retry() && Instant::now() < self.deadline => {
                    (self.pinned, is_repeat) = (None, true);
                }
                result => return result,
            }
        }
    }

    /// Errors are ignored, as in drivers: without a commit, the transaction can only abort.
    async fn abort(&mut self) {
        let abort = Command::Admin(&|w| _ = w.int("abortTransaction", 1));
        _ = self.execute(abort, Role::Ending { is_repeat: false }).await;
    }
}

fn backoff_limit(attempts: u32) -> Duration {
    Duration::from_secs_f64((0.005 * 1.5f64.powf(f64::from(attempts - 1))).min(0.5))
}
