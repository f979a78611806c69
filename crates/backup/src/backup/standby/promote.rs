//! `waybill standby promote`.
//!
//! Invariant: the checkpoint that it prints is read after every group has fenced the follower. A batch that was only open has been aborted by
//! then, and the read waits for the outcome of one that was prepared. Any step may be repeated, so it can be run again after a crash.

use std::net::{TcpStream, ToSocketAddrs};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::rawdoc;
use serde_json::json;
use waybill_client::{Deployment, NoServer};
use waybill_document::Code;
use waybill_protocol::ModeKind;

use super::applier::Applier;
use super::follow::{Follower, Pace, ROUTER_SILENCE_MAX, SourceLeft};
use super::install::{drop_parts, install};
use super::reader::SourceSilent;
use super::records::{CHECKPOINT, Checkpoint, Followed, Position, SOURCE, Source};
use super::target::{ModeChange, Standby, Status, count_damage, read_record, read_records, spread_mode};
use super::{add_time, show_time};
use crate::backup::snapshot::{cluster_id, pick_time};
use crate::client::{ADMIN, Client, HISTORY_LOST, Target, code_of, may_pass};
use crate::definition::{Definition, is_named_by_out, list_databases, list_names};
use crate::feed::FeedList;

/// For a source to answer at all; and then for all its groups to stop. It outlasts an election there, and leaves time to open within 10 s.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
const STOP_PATIENCE: Duration = Duration::from_secs(4);
/// With `--planned`, in place of each.
const PLANNED_PATIENCE: Duration = Duration::from_secs(60);
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const WITHOUT_SOURCE: &str = "--without-source promotes all the same, and leaves the source taking writes";

#[derive(clap::Args)]
pub struct PromoteArgs {
    #[command(flatten)]
    target: Target,
    /// The source [default: the address that `follow` was last given, with the password in WAYBILL_PASSWORD]
    #[arg(long, value_name = "URI", env = "WAYBILL_FROM", hide_env_values = true)]
    from: Option<String>,
    /// Fail, and do not open the standby, unless the source can be stopped and drained
    #[arg(long, conflicts_with = "without_source")]
    planned: bool,
    /// Do not try to reach the source. You must see that it takes no more writes
    #[arg(long)]
    without_source: bool,
    /// Open the standby though it has itself lost a group, or had an old disk vouched for, since it was copied
    #[arg(long)]
    accept_data_loss: bool,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

/// How far the thread that stops the source has come.
enum Stopping {
    Answered,
    /// With the serial of its mode.
    Stopped(Deployment, i64),
    /// It is as good as gone, for this reason.
    Unavailable(anyhow::Error),
}

impl PromoteArgs {
    pub(super) fn run(self) -> Result<()> {
        let to = self.target.connect_patiently()?;
        to.limit_silence(ROUTER_SILENCE_MAX);
        let client = &mut Client::new(&to, 0)?;
        let status = Status::fetch(client)?;
        ensure!(
            status.is_standby() || status.state == "promoted",
            "this cluster is no standby, and nothing was changed"
        );
        let no_copy = "this standby holds no whole copy yet, so it has no time to be opened at; nothing was changed";
        ensure!(status.consistent_time.is_some(), no_copy);
        let source: Source = read_record(client, SOURCE)?.context(no_copy)?;
        let mut checkpoint: Checkpoint = read_record(client, CHECKPOINT)?.context(no_copy)?;
        if status.is_standby() {
            let unfinished = "the standby has NOT been opened; run this again";
            checkpoint = self.promote(&to, client, &status, &source, &checkpoint).context(unfinished)?;
        } else {
            spread_mode(client, &status)?;
        }
        self.report(&checkpoint);
        clear_up(&to, &source, &checkpoint).unwrap_or_else(|error| eprintln!("warning: cannot clear up: {error:#}"));
        Ok(())
    }

    /// `seen` is from before the follower was fenced.
    fn promote(
        &self,
        to: &Deployment,
        client: &mut Client,
        status: &Status,
        source: &Source,
        seen: &Checkpoint,
    ) -> Result<Checkpoint> {
        ensure!(
            self.accept_data_loss || seen.promoted || count_damage(client)? == seen.damage.standby,
            "the standby has lost a group, or had an old disk vouched for, so it holds some transactions in part. Let \
             `waybill standby follow` copy it again, or give --accept-data-loss"
        );
        let can_drain = status.state != "copying" || seen.is_installing;
        let mut stopped = None;
        if !self.without_source && !seen.promoted {
            // Stopping the source cannot be undone, so every group of the standby must first show that it can take a new mode.
            let latest = Status::fetch(client)?;
            spread_mode(client, &latest)?;
            stopped = self.stop_source(source, seen, can_drain)?;
        }
        let mut serial = fence_follower(client)?;
        let mut is_drained = false;
        if let Some((from, stop_serial)) = &stopped {
            eprintln!("The source's writes have been stopped for good. Draining");
            let (pace, kind) = (Pace::DEFAULT, ModeKind::Promoting);
            let mut follower = Follower {
                from,
                to,
                source,
                pace,
                accepts_source_loss: false,
                stop_serial: Some(*stop_serial),
                kind,
                serial,
            };
            match follower.run() {
                Ok(()) => (serial, is_drained) = (follower.serial, true),
                Err(error) if error.is::<SourceSilent>() || error.is::<SourceLeft>() => {
                    self.go_without(error)?;
                    serial = fence_follower(client)?;
                }
                Err(error) => return Err(error),
            }
        }

        let standby = &mut Standby::join(to, 0, serial)?;
        let mut checkpoint: Checkpoint =
            read_record(&mut standby.client, CHECKPOINT)?.context("its checkpoint has gone")?;
        if checkpoint.is_installing {
            checkpoint = install(standby, source, checkpoint)?;
        }
        if !checkpoint.promoted {
            if checkpoint.defining.is_some() {
                drop_unrecorded_outputs(&mut standby.client, &checkpoint)?;
            }
            let mut applier = Applier::new(standby, source, checkpoint)?;
            applier.seal(is_drained)?;
            checkpoint = applier.checkpoint().clone();
        }
        if checkpoint.is_drained {
            standby.client.change(ADMIN, &rawdoc! {"forgetUnknownOutcomes": 1, "backupTime": source.began})?;
        }
        ModeChange::new(ModeKind::Writable, serial).make(client)?;
        if let Some((from, _)) = stopped.filter(|_| is_drained) {
            release_changes(from, source.consumer());
        }
        Ok(checkpoint)
    }

    /// Nothing if it cannot be reached. It fails if the source is there, and would go on taking writes.
    fn stop_source(&self, source: &Source, seen: &Checkpoint, can_drain: bool) -> Result<Option<(Deployment, i64)>> {
        let (sender, news) = mpsc::channel();
        let (uri, source, position) =
            (self.from.clone().unwrap_or(source.uri.clone()), source.clone(), seen.position.clone());
        // It is not joined: it may wait minutes for a source that is gone.
        thread::spawn(move || {
            let answered = || _ = sender.send(Ok(Stopping::Answered));
            _ = sender.send(stop(&uri, &source, Some(&position).filter(|_| can_drain), answered));
        });
        let mut waits =
            [(ANSWER_PATIENCE, "it does not answer"), (STOP_PATIENCE, "some of its groups do not answer")].into_iter();
        let cause = loop {
            let Some((patience, silence)) = waits.next() else { bail!("the source has answered twice") };
            match news.recv_timeout(if self.planned { PLANNED_PATIENCE } else { patience }) {
                Ok(Ok(Stopping::Answered)) => {}
                Ok(Ok(Stopping::Stopped(from, serial))) => return Ok(Some((from, serial))),
                Ok(Ok(Stopping::Unavailable(cause))) => break cause,
                Ok(Err(error)) => {
                    return Err(error.context(format!("the source is up, but was not stopped ({WITHOUT_SOURCE})")));
                }
                Err(_) => break anyhow!(silence),
            }
        };
        self.go_without(cause).map(|()| None)
    }

    fn go_without(&self, cause: anyhow::Error) -> Result<()> {
        ensure!(!self.planned, "the source cannot be stopped and drained: {cause:#}");
        eprintln!("warning: going on without the source: {cause:#}");
        Ok(())
    }

    fn report(&self, checkpoint: &Checkpoint) {
        let Checkpoint { position: Position { time, date, .. }, is_drained, defining, .. } = checkpoint;
        if self.json {
            let mut fields = json!({"state": "promoted", "drained": is_drained, "may_also_hold": defining});
            add_time(&mut fields, Some((*time, *date)));
            return println!("{fields}");
        }
        println!("Promoted at {}", show_time(*time, *date));
        defining.iter().for_each(|change| println!("It may also hold {change}, which came next"));
        match is_drained {
            true => println!("Nothing was lost. The old source is read-only for good"),
            false => {
                println!("Whatever the old source committed later is not here. See that no client reaches it again")
            }
        }
    }
}

/// `position` is absent if the standby is being copied again.
fn stop(uri: &str, source: &Source, position: Option<&Position>, answered: impl Fn()) -> Result<Stopping> {
    let from = match Target::at(uri).connect() {
        Err(error) if error.downcast_ref().is_some_and(|it: &NoServer| it.may_pass) || !is_listening(uri) => {
            return Ok(Stopping::Unavailable(error));
        }
        from => from?,
    };
    answered();
    from.limit_silence(DIAL_PATIENCE);
    let client = &mut Client::new(&from, 0)?;
    if cluster_id(client)? != source.cluster {
        return Ok(Stopping::Unavailable(anyhow!("another cluster has its addresses")));
    }
    let status = Status::fetch(client)?;
    if status.kind()? == ModeKind::Stopped {
        return spread_mode(client, &status).map(|()| Stopping::Stopped(from, status.serial));
    } else if !source.is_served_by(&status)? {
        return Ok(Stopping::Unavailable(SourceLeft.into()));
    }
    let behind = "the standby is too far behind to be drained; let `waybill standby follow` copy it again first";
    let Position { history, time, .. } = position.context(behind)?;
    let now = pick_time(client)?.0;
    match FeedList::fetch(client, now, Some((history, *time))) {
        Err(error) if code_of(&error) == Some(HISTORY_LOST) => return Err(error.context(behind)),
        listed => _ = listed?,
    }
    let change = ModeChange::new(ModeKind::Stopped, status.serial);
    match change.make(client) {
        Err(error) if may_pass(code_of(&error)) => Ok(Stopping::Unavailable(error)),
        outcome => outcome.map(|()| Stopping::Stopped(from, change.serial)),
    }
}

/// For when no login can even be tried, as without a password. A source that is gone must not need one.
fn is_listening(uri: &str) -> bool {
    let Ok(hosts) = Deployment::hosts_in(uri) else { return true };
    let mut addresses = hosts.iter().flat_map(|host| host.to_socket_addrs()).flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, DIAL_PATIENCE).is_ok())
}

/// Gives the serial of the new mode. The follower may take the standby over again just before it.
fn fence_follower(client: &mut Client) -> Result<i64> {
    loop {
        let change = ModeChange::new(ModeKind::Promoting, Status::fetch(client)?.serial);
        match change.make(client) {
            Err(error) if code_of(&error) == Some(Code::FollowerFenced.0) => {}
            outcome => return outcome.map(|()| change.serial),
        }
    }
}

/// The old source takes no more writes, so it does no harm if this fails.
fn release_changes(from: Deployment, consumer: String) {
    let (sender, released) = mpsc::channel();
    thread::spawn(move || {
        sender.send(Client::new(&from, 0).and_then(|mut it| it.run(ADMIN, &rawdoc! {"releaseChanges": consumer})))
    });
    _ = released.recv_timeout(DIAL_PATIENCE);
}

/// The follower may have made the collection of a `$out`, and been fenced before it recorded that. Once the standby is open, such a
/// collection could be one of its own.
fn drop_unrecorded_outputs(client: &mut Client, checkpoint: &Checkpoint) -> Result<()> {
    let recorded: Vec<Followed> = read_records(client, &Followed::prefix(&checkpoint.copy))?;
    for database in list_databases(client)? {
        for name in list_names(client, &database)?.into_iter().filter(|name| is_named_by_out(name)) {
            let namespace = format!("{database}.{name}");
            if recorded.iter().all(|it| it.ns != namespace) {
                Definition::named(&namespace).drop(client)?;
            }
        }
    }
    Ok(())
}

/// Drops what nobody will finish: a new copy, and the results that a `$out` was gathering.
fn clear_up(to: &Deployment, source: &Source, checkpoint: &Checkpoint) -> Result<()> {
    let client = &mut Client::new(to, 0)?;
    drop_parts(client, source)?;
    let collections: Vec<Followed> = read_records(client, &Followed::prefix(&checkpoint.copy))?;
    collections.iter().filter(|it| it.is_temporary).try_for_each(|it| Definition::named(&it.ns).drop(client))
}
