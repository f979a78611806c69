//! Writes to MongoDB that cannot outlive their run, though it has no permits.
//!
//! Invariant: each is a transaction, whose commit is sent only once its statement has been answered. So a late statement is never
//! committed, and a late commit finds its transaction aborted, if the next run has called `end_transactions`.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Result, ensure};
use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::field;

use super::{ADMIN, Client, PATIENCE, Patience, RETRY_PAUSE, Refusal, code_of, may_pass};

const TOO_LARGE_FOR_CACHE: i32 = 388;

impl Client {
    /// From now on, its unordered inserts, its replacements and its deletes are transactions of this session.
    pub(crate) fn write_in_transactions(&mut self, session: RawDocumentBuf) {
        (self.session, self.uses_transactions) = (session, true);
    }

    /// Returns once none of these sessions has a transaction that could still commit.
    pub(crate) fn end_transactions(&mut self, sessions: &[RawDocumentBuf]) -> Result<()> {
        let ids: RawArrayBuf = sessions.iter().filter_map(|session| field(session, "id")).collect();
        let open = rawdoc! {
            "aggregate": 1,
            "pipeline": [
                {"$currentOp": {"allUsers": true, "idleSessions": true}},
                {"$match": {"lsid.id": {"$in": ids}, "transaction.parameters.autocommit": false}},
                {"$limit": 1},
            ],
            "cursor": {},
        };
        self.run(ADMIN, &rawdoc! {"killSessions": RawArrayBuf::from_iter(sessions)})?;
        // That spares one that is prepared, or is another user's.
        let began = Instant::now();
        while !self.all(ADMIN, &open)?.is_empty() {
            ensure!(began.elapsed() < PATIENCE, "a transaction of an earlier run is still open in the target");
            sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    /// `command` lacks the statements, which go in its field `name`. One refusal aborts them all, so they are then taken in halves.
    pub(super) fn commit_each(
        &mut self,
        database: &str,
        (command, name): (&RawDocument, &bson::raw::CStr),
        statements: &[RawDocumentBuf],
    ) -> Result<Vec<(usize, Refusal)>> {
        let (mut whole, mut documents) = (command.to_owned(), statements);
        if name != "documents" {
            whole.append(name, RawArrayBuf::from_iter(std::mem::take(&mut documents)));
        }
        match self.commit(database, &[(&whole, documents)]) {
            Ok(refusals) if refusals.is_empty() || statements.len() == 1 => return Ok(refusals),
            Err(error) if code_of(&error) != Some(TOO_LARGE_FOR_CACHE) || statements.len() == 1 => return Err(error),
            _ => {}
        }
        let (first, second) = statements.split_at(statements.len() / 2);
        let mut refusals = self.commit_each(database, (command, name), first)?;
        let later = self.commit_each(database, (command, name), second)?;
        refusals.extend(later.into_iter().map(|(place, refusal)| (first.len() + place, refusal)));
        Ok(refusals)
    }

    /// Runs some commands, each with its documents, as one transaction. If it gives any refusal, nothing was written.
    pub(crate) fn commit(
        &mut self,
        database: &str,
        commands: &[(&RawDocument, &[RawDocumentBuf])],
    ) -> Result<Vec<(usize, Refusal)>> {
        let mut patience = Patience::default();
        let is_aborted = |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Refusal| it.is_transient);
        loop {
            self.writes += 1;
            let (outcome, may_succeed) = match self.run_statements(database, commands) {
                Ok((refusals, reply)) if refusals.is_empty() => {
                    let mut end =
                        self.in_transaction(rawdoc! {"commitTransaction": 1, "writeConcern": {"w": "majority"}});
                    field(&reply, "recoveryToken").into_iter().for_each(|it| end.append(cstr!("recoveryToken"), it));
                    let ended = self.run(ADMIN, &end).map(|_| refusals);
                    let may_succeed = ended.as_ref().is_err_and(is_aborted);
                    (ended, may_succeed)
                }
                failed => {
                    _ = self.run_once(ADMIN, &self.in_transaction(rawdoc! {"abortTransaction": 1}), &[]);
                    let may_succeed = match &failed {
                        Ok((refusals, _)) => refusals.iter().any(|(_, it)| may_pass(Some(it.code))),
                        Err(error) => is_aborted(error) || may_pass(code_of(error)),
                    };
                    (failed.map(|(refusals, _)| refusals), may_succeed)
                }
            };
            if !may_succeed || !patience.waits_out(None) {
                return outcome;
            }
        }
    }

    /// Gives the last reply, with its refusals. It stops at the first that has any.
    fn run_statements(
        &mut self,
        database: &str,
        commands: &[(&RawDocument, &[RawDocumentBuf])],
    ) -> Result<(Vec<(usize, Refusal)>, RawDocumentBuf)> {
        let mut last = (Vec::new(), RawDocumentBuf::new());
        for (place, &(command, documents)) in commands.iter().enumerate() {
            let mut statement = self.in_transaction(command.to_owned());
            if place == 0 {
                statement.append(cstr!("startTransaction"), true);
            }
            let reply = self.run_once(database, &statement, documents)?;
            last = (Refusal::of_documents(&reply)?, reply);
            if !last.0.is_empty() {
                break;
            }
        }
        Ok(last)
    }

    fn in_transaction(&self, mut command: RawDocumentBuf) -> RawDocumentBuf {
        command.append(cstr!("txnNumber"), self.writes);
        command.append(cstr!("autocommit"), false);
        command
    }
}
