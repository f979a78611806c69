//! Changes that carry a permit, which is revoked before one is repeated so that its earlier copy is void.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};

use super::{Client, Patience, code_of};
use crate::definition::list_names;

impl Client {
    /// Makes void whatever an earlier run on this database has left on its way, and takes a permit.
    pub(crate) fn begin_changes(&mut self, database: &str) -> Result<()> {
        self.take_permit(database, &rawdoc! {"getPermit": 1, "revoke": true, "fence": true})
    }

    /// For the other threads of a run that has begun.
    pub(crate) fn join_changes(&mut self, database: &str) -> Result<()> {
        self.take_permit(database, &rawdoc! {"getPermit": 1})
    }

    /// As `join_changes`, but its changes fail once that collection has gone and the permit has been revoked.
    pub(crate) fn join_changes_while(&mut self, database: &str, needed: &str) -> Result<()> {
        self.needed = vec![needed.to_owned()];
        self.join_changes(database)
    }

    /// If so, it gets no further permit once a group's loss has been accepted, which voids the one that it has. So its
    /// changes fail from then on, as does `join_changes`.
    pub(crate) fn stop_at_losses(&mut self, stops: bool) {
        self.stops_at_losses = stops;
    }

    /// Revokes the database's permit, and stops `changes` if any of these collections of it has gone. So a rival that takes one
    /// away, and then calls this, knows that no more of them will begin.
    pub(crate) fn only_while(
        &mut self,
        database: &str,
        needed: Vec<String>,
        changes: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.needed = needed;
        let outcome =
            self.take_permit(database, &rawdoc! {"getPermit": 1, "revoke": true}).and_then(|()| changes(self));
        self.needed.clear();
        outcome
    }

    fn take_permit(&mut self, database: &str, request: &RawDocument) -> Result<()> {
        self.permit = match self.run_if_known(database, request)? {
            None => None,
            Some(reply) => {
                let losses = reply.get_i64("losses").ok();
                let has_lost = self.losses.zip(losses).is_some_and(|(before, now)| before != now);
                ensure!(!self.stops_at_losses || !has_lost, "a group was lost meanwhile, with what it had been given");
                self.losses = losses.or(self.losses);
                let mut permit = reply.get_document("permit")?.to_owned();
                self.follower.into_iter().for_each(|serial| permit.append(cstr!("follower"), serial));
                Some(permit)
            }
        };
        if !self.needed.is_empty() {
            let names = BTreeSet::from_iter(list_names(self, database)?);
            ensure!(self.needed.iter().all(|name| names.contains(name)), "another restore has begun");
        }
        Ok(())
    }

    /// For a command that may be repeated at once, but must not run after those that follow it.
    pub(crate) fn change(&mut self, database: &str, command: &RawDocument) -> Result<()> {
        self.change_with_reply(database, command).map(drop)
    }

    pub(crate) fn change_with_reply(&mut self, database: &str, command: &RawDocument) -> Result<RawDocumentBuf> {
        let mut patience = Patience::default();
        loop {
            let error = match self.run_change(database, command) {
                Err(error) => error,
                reply => return reply,
            };
            if self.permit.is_none() && code_of(&error).is_none() {
                return Err(error.context("a change was not answered, and may still take effect"));
            }
            if !patience.waits_out(code_of(&error)) {
                return Err(error);
            }
            self.renew_permit()?;
        }
    }

    pub(super) fn run_with_permit(
        &mut self,
        database: &str,
        command: &RawDocument,
        documents: &[RawDocumentBuf],
    ) -> Result<RawDocumentBuf> {
        let mut command = command.to_owned();
        self.permit.iter().for_each(|permit| command.append(cstr!("permit"), permit));
        self.run_once(database, &command, documents)
    }

    /// Makes the last command's permit void, unless someone else has. To revoke theirs in turn could go on for ever.
    pub(super) fn renew_permit(&mut self) -> Result<()> {
        let Some(used) = self.permit.clone() else { return Ok(()) };
        self.join_changes(used.get_str("db")?)?;
        if self.permit.as_ref() == Some(&used) {
            self.take_permit(used.get_str("db")?, &rawdoc! {"getPermit": 1, "revoke": true})?;
        }
        Ok(())
    }
}
