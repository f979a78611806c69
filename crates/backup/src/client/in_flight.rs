//! Changes to MongoDB that nothing can make void, such as one to an index, and that may outlive their process.
//!
//! Invariant: a file names the server and this process from before such a change is sent until it is answered. It can
//! arrive only on a connection that the server has already, so it is over once the server has none of that process.
//!
//! Only a privileged user can see that. So a process that ends with every change answered removes the file.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use parking_lot::Mutex;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use waybill_client::{application_name, ask_if_listening};
use waybill_document::field;

use super::{ADMIN, Client, RETRY_PAUSE, Target, code_of, documents};
use crate::definition::UNAUTHORIZED;
use crate::directories::sync_path_to;

/// How long a signal to stop waits for the changes that are under way to be answered.
const STOPS_WITHIN: Duration = Duration::from_secs(3);

/// One process's notes. Clones share them, and they are locked for as long as any change is under way.
#[derive(Clone)]
pub(crate) struct InFlight(Arc<Mutex<Notes>>);

struct Notes {
    /// Each line has a server's address, a space, and a process's name.
    path: PathBuf,
    /// The server has no transactions, so any thread's write is such a change, and the file stays while the process runs.
    stands_alone: bool,
    /// Something will never be known to have ended, so the file stays for good.
    is_kept: bool,
}

impl Client {
    /// For a client of MongoDB. From now on the file names whatever it may have on its way, for `await_earlier_changes`.
    pub(crate) fn note_changes_in(&mut self, in_flight: &InFlight) -> Result<()> {
        let stands_alone = in_flight.0.lock().stands_alone;
        self.in_flight = Some(in_flight.clone());
        if stands_alone { self.change(ADMIN, &rawdoc! {"ping": 1}) } else { Ok(()) }
    }

    /// Runs `writes`, in which the process's other clients write. It must succeed only if all of those were answered.
    pub(crate) fn while_others_write<T>(&self, writes: impl FnOnce() -> Result<T>) -> Result<T> {
        let notes = self.in_flight.as_ref().map(|it| it.0.lock()).filter(|notes| notes.stands_alone);
        let outcome = writes();
        notes.into_iter().for_each(|mut notes| notes.is_kept |= outcome.is_err());
        outcome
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
        let Some(InFlight(notes)) = self.in_flight.clone().filter(|_| field(command, "collectionUUID").is_none())
        else {
            return self.run_with_permit(database, command, &[]);
        };
        let mut notes = notes.lock();
        let outcome = self.run_once_after(|server| notes.note(server), database, command, &[]);
        notes.is_kept |= outcome.as_ref().is_err_and(|error| code_of(error).is_none());
        if !notes.stands_alone {
            notes.remove_unless_kept();
        }
        outcome
    }
}

impl InFlight {
    /// For a process that migrates to the MongoDB of this client. From now on, a signal to stop first ends the notes.
    pub(crate) fn begin(target: &mut Client, path: PathBuf) -> Result<Self> {
        let notes = Notes { path, stands_alone: !target.has_retryable_writes()?, is_kept: false };
        let (notes, mut signals) = (Arc::new(Mutex::new(notes)), Signals::new([SIGINT, SIGTERM])?);
        let shared = notes.clone();
        std::thread::spawn(move || {
            for signal in &mut signals {
                // The lock is held to the end, so no further change begins.
                let notes = shared.try_lock_for(STOPS_WITHIN);
                notes.iter().for_each(|notes| notes.remove_unless_kept());
                signal_hook::low_level::emulate_default_handler(signal).expect("both signals end a process");
            }
        });
        Ok(Self(notes))
    }

    /// For a process that will make no further change.
    pub(crate) fn end(self) {
        self.0.lock().remove_unless_kept();
    }
}

impl Notes {
    fn remove_unless_kept(&self) {
        if !self.is_kept {
            // If it stays, the next run only asks the server needlessly.
            _ = fs::remove_file(&self.path);
        }
    }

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
