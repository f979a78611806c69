//! Changes to MongoDB that nothing can make void, such as one to an index, and that may outlive their process.
//!
//! Invariant: a file names the server and this process from before such a change is sent until it is answered. It can
//! arrive only on a connection that the server has already, so it is over once the server has none of that process.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread::sleep;

use anyhow::{Context, Result, ensure};
use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_client::{application_name, ask_if_listening};
use waybill_document::field;

use super::{ADMIN, Client, RETRY_PAUSE, Target, code_of, documents};
use crate::definition::UNAUTHORIZED;
use crate::directories::sync_path_to;

pub(super) struct InFlight {
    /// Each line has a server's address, a space, and a process's name.
    path: PathBuf,
    /// Something will never be known to have ended, so the file stays.
    is_kept: bool,
}

impl Client {
    /// For a client of MongoDB. From now on the file names whatever it may have on its way, for `await_earlier_changes`.
    pub(crate) fn note_changes_in(&mut self, path: PathBuf) -> Result<()> {
        // With no transactions, any thread's write is such a change.
        let stands_alone = !self.has_retryable_writes()?;
        self.in_flight = Some(InFlight { path, is_kept: stands_alone });
        if stands_alone { self.change(ADMIN, &rawdoc! {"ping": 1}) } else { Ok(()) }
    }

    /// Returns once nothing that the file names can take effect any more.
    pub(crate) fn await_earlier_changes(&mut self, target: &Target, path: &Path) -> Result<()> {
        let mut last_said = String::new();
        while let Some(notes) = read(path)? {
            let mut notes = notes.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')?.split_once(' '));
            let Err(error) = notes.try_for_each(|(server, name)| self.check_over(target, server, name)) else {
                return Ok(fs::remove_file(path)?);
            };
            // Without that right, it is shown no idle connection, not even its own.
            let listed = self.all(ADMIN, &operations_of(application_name(), rawdoc! {"allUsers": true}));
            ensure!(
                !listed.is_err_and(|error| code_of(&error) == Some(UNAUTHORIZED)),
                "the target's user needs `clusterMonitor`, to see that a stopped run's connections have closed"
            );
            let reason = format!("{error:#}");
            if reason != last_said {
                eprintln!(
                    "warning: waiting, since a stopped run's change may still take effect: {reason}. \
                     If that server is gone for good, delete {}",
                    path.display()
                );
                last_said = reason;
            }
            sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    fn check_over(&mut self, target: &Target, server: &str, name: &str) -> Result<()> {
        let mut connections =
            operations_of(name, rawdoc! {"allUsers": true, "idleConnections": true, "localOps": true});
        connections.append(cstr!("$readPreference"), rawdoc! {"mode": "primaryPreferred"});
        let reply = ask_if_listening(&target.uri, server, &connections);
        if let Some(reply) = reply.with_context(|| format!("cannot ask {server}"))? {
            let is_closed = documents(reply.get_document("cursor")?, "firstBatch")?.is_empty();
            ensure!(is_closed, "{server} still has a connection with the appName {name}");
        }
        // A shard carries on with what a router has passed to it.
        let running = self.all(ADMIN, &operations_of(name, rawdoc! {"allUsers": true}))?;
        ensure!(running.is_empty(), "a shard is still running an operation with the appName {name}");
        Ok(())
    }

    /// As `run_with_permit`, for a client that may be noting its changes.
    pub(super) fn run_change(&mut self, database: &str, command: &RawDocument) -> Result<RawDocumentBuf> {
        // One that names a collection's id spares any later collection.
        let Some(mut in_flight) = self.in_flight.take_if(|_| field(command, "collectionUUID").is_none()) else {
            return self.run_with_permit(database, command, &[]);
        };
        let outcome = self.run_once_after(|server| in_flight.note(server), database, command, &[]);
        in_flight.is_kept |= outcome.as_ref().is_err_and(|error| code_of(error).is_none());
        if !in_flight.is_kept {
            // If it stays, the next run only asks the server needlessly.
            _ = fs::remove_file(&in_flight.path);
        }
        self.in_flight = Some(in_flight);
        outcome
    }
}

impl InFlight {
    fn note(&self, server: &str) -> Result<()> {
        let line = format!("{server} {}\n", application_name());
        if read(&self.path)?.is_some_and(|notes| notes == line) {
            return Ok(());
        }
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.write_all(line.as_bytes())?;
        file.sync_all()?;
        sync_path_to(&self.path)
    }
}

fn read(path: &Path) -> Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        notes => notes.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// A command that finds one, if there is any. `options` are those of `$currentOp`.
fn operations_of(application: &str, options: RawDocumentBuf) -> RawDocumentBuf {
    rawdoc! {
        "aggregate": 1,
        "pipeline": [{"$currentOp": options}, {"$match": {"appName": application}}, {"$limit": 1}],
        "cursor": {},
    }
}
