//! `waybill standby promote`.
//!
//! Invariant: the standby is opened without a full drain only if nothing of the source answers, or with `--without-source`. A source that is
//! whole is stopped only once the standby has shown that it can take the rest. `model/promotion.rs` checks both.
//!
//! Invariant: the checkpoint that it prints is read after every group has fenced the follower. A batch that was only open has been aborted by
//! then, and the read waits for the outcome of one that was prepared. Any step may be repeated, so it can be run again after a crash.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bson::{Timestamp, rawdoc};
use serde_json::json;
use waybill_client::Deployment;
use waybill_document::Code;
use waybill_protocol::ModeKind;

use super::applier::Applier;
use super::follow::{AWAITING_BUILDS, Follower, Goal, Pace, ROUTER_SILENCE_MAX};
use super::install::{drop_parts, install};
use super::old_source::{OldSource, PartlySilent, Standing, TOO_FAR_BEHIND};
use super::records::{CHECKPOINT, Checkpoint, Followed, Position, ROUTERS, SOURCE, Source};
use super::take_over::holds_data;
use super::target::{ModeChange, Standby, Status, count_damage, read_record, read_records, spread_mode};
use super::{add_time, show_time};
use crate::client::{ADMIN, Client, Target, code_of, documents};
use crate::definition::{Definition, is_named_by_out, list_databases, list_names};

/// If the checkpoint stands still for this long, the promotion does the follower's work.
const STANDSTILL: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const NOT_DRAINED: &str = "the source answers, but was not stopped and drained (--without-source promotes all the same, and you must \
                           then see that no client reaches the source)";
const DAMAGED: &str = "lost a group, or had an old disk vouched for, so it holds some transactions in part";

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
    /// Do not try to reach the source, or to stop it. You must see that it takes no more writes
    #[arg(long)]
    without_source: bool,
    /// Open the standby though it has itself lost a group, or had an old disk vouched for, since it was copied
    #[arg(long)]
    accept_data_loss: bool,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

/// One run of the command.
struct Promotion<'a> {
    args: &'a PromoteArgs,
    to: &'a Deployment,
    client: &'a mut Client,
    source: &'a Source,
}

impl PromoteArgs {
    pub(super) fn run(self) -> Result<()> {
        let to = &self.target.connect_patiently()?;
        to.limit_silence(ROUTER_SILENCE_MAX);
        let client = &mut Client::new(to, 0)?;
        let status = Status::fetch(client)?;
        ensure!(
            status.is_standby() || status.state == "promoted",
            "this cluster is no standby, and nothing was changed"
        );
        let no_copy = "this standby holds no whole copy yet, so it has no time to be opened at; nothing was changed";
        let held: Option<Checkpoint> = read_record(client, CHECKPOINT)?;
        let (source, mut checkpoint) = match (read_record::<Source>(client, SOURCE)?, held) {
            (Some(source), Some(checkpoint)) if status.consistent_time.is_some() => (source, checkpoint),
            (source, held) => {
                ensure!(status.is_standby() && has_forgotten_its_copy(client)?, no_copy);
                return self.open_forgotten(to, client, source, held);
            }
        };
        let source = &source;
        let (mut promotion, mut drained) = (Promotion { args: &self, to, client, source }, None);
        if status.is_standby() {
            let unfinished = "the standby has NOT been opened; run this again";
            (checkpoint, drained) = promotion.open(&status, &checkpoint).context(unfinished)?;
        } else {
            spread_mode(promotion.client, &status)?;
        }
        // Opening it waits for every group, and one may have come back on an old disk meanwhile.
        if !promotion.may_be_opened(&checkpoint)? {
            ensure!(!status.is_standby(), "the standby is open, but has just {DAMAGED}");
            eprintln!("warning: since it was copied, this cluster has {DAMAGED}");
        }
        self.report(&checkpoint);
        clear_up(to, source, &checkpoint).unwrap_or_else(|error| eprintln!("warning: cannot clear up: {error:#}"));
        drained.into_iter().for_each(|old| old.release_changes(source.consumer()));
        if !status.is_standby() && !checkpoint.is_drained && !self.without_source {
            promotion.stop_returned().context("the standby is open, but the old source answers and was not stopped")?;
        }
        Ok(())
    }

    /// Nothing says where its source is, or which time it holds, but its data may be all that is left.
    fn open_forgotten(
        &self,
        to: &Deployment,
        client: &mut Client,
        source: Option<Source>,
        held: Option<Checkpoint>,
    ) -> Result<()> {
        ensure!(
            self.accept_data_loss && self.without_source,
            "the standby's catalog was vouched for, and has forgotten what it holds. Let `waybill standby follow` copy it again, or give \
             --accept-data-loss and --without-source; nothing was changed"
        );
        let standby = &mut Standby::join(to, 0, fence_follower(client, ModeKind::Promoting)?)?;
        let now = standby.client.cluster_time()?;
        standby.client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true, "backupTime": now})?;
        // The follower may have finished a copy just before it was fenced.
        let is_as_seen = read_record::<Checkpoint>(&mut standby.client, CHECKPOINT)?.is_some() == held.is_some();
        ensure!(is_as_seen, "the standby has NOT been opened; run this again");
        standby.forget(CHECKPOINT, |_| false)?;
        source.iter().try_for_each(|source| drop_parts(&mut standby.client, source))?;
        ModeChange::new(ModeKind::Writable, standby.serial).make(client)?;
        match self.json {
            true => println!("{}", json!({"state": "promoted", "drained": false, "time": null, "cluster_time": null})),
            false => println!("Promoted, at an unknown time. See that no client reaches the old source again"),
        }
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

impl Promotion<'_> {
    /// `seen` is from before the follower was fenced. It also gives the source, if it has drained that.
    fn open(&mut self, status: &Status, seen: &Checkpoint) -> Result<(Checkpoint, Option<OldSource>)> {
        // Once a promotion has begun no follower can copy the standby again, but a drain can.
        ensure!(
            status.state == "promoting" || self.may_be_opened(seen)?,
            "the standby has {DAMAGED}. Let `waybill standby follow` copy it again, or give --accept-data-loss"
        );
        let stopped = match self.args.without_source || seen.is_drained {
            true => None,
            false => self.stop_source(status, seen)?,
        };
        let mut serial = fence_follower(self.client, ModeKind::Promoting)?;
        if let Some((old, stop_serial)) = &stopped {
            eprintln!("The source's writes have been stopped for good. Draining");
            serial = self.catch_up(old, ModeKind::Promoting, serial, Some(*stop_serial)).context(NOT_DRAINED)?;
        }

        let standby = &mut Standby::join(self.to, 0, serial)?;
        let mut checkpoint: Checkpoint =
            read_record(&mut standby.client, CHECKPOINT)?.context("its checkpoint has gone")?;
        if checkpoint.is_installing {
            checkpoint = install(standby, self.source, checkpoint)?;
        }
        if !checkpoint.promoted || stopped.is_some() {
            if checkpoint.defining.is_some() {
                drop_unrecorded_outputs(&mut standby.client, &checkpoint)?;
            }
            let mut applier = Applier::new(standby, self.source, checkpoint)?;
            applier.seal(stopped.is_some())?;
            checkpoint = applier.checkpoint().clone();
        }
        // Each step above may have waited for a group, until that was vouched for.
        ensure!(self.may_be_opened(&checkpoint)?, "the standby has {DAMAGED}. To open it so, give --accept-data-loss");
        if checkpoint.is_drained {
            standby.client.change(ADMIN, &rawdoc! {"forgetUnknownOutcomes": 1, "backupTime": self.source.began})?;
        }
        ModeChange::new(ModeKind::Writable, serial).make(self.client)?;
        Ok((checkpoint, stopped.map(|(old, _)| old)))
    }

    fn may_be_opened(&mut self, checkpoint: &Checkpoint) -> Result<bool> {
        Ok(self.args.accept_data_loss || count_damage(self.client)? == checkpoint.damage.standby)
    }

    /// Gives the source with the serial of its stop, or nothing if it is lost.
    fn stop_source(&mut self, status: &Status, seen: &Checkpoint) -> Result<Option<(OldSource, i64)>> {
        // Stopping the source cannot be undone, so every group of the standby must first show that it can take a new mode.
        let latest = Status::fetch(self.client)?;
        spread_mode(self.client, &latest)?;
        let Some((old, standing)) = self.find_source().context(NOT_DRAINED)? else {
            ensure!(!self.args.planned, "the source cannot be stopped and drained: it does not answer");
            eprintln!("warning: going on without the source: it does not answer");
            return Ok(None);
        };
        let stop = || match standing {
            Standing::Serving(of_source) => {
                ensure!(status.state != "copying" || seen.is_installing, TOO_FAR_BEHIND);
                self.prove_drainable(&old, seen)?;
                old.stop(of_source)
            }
            Standing::Stopped(of_source) => old.stop(of_source),
            Standing::Renewed => bail!("it has since been emptied, and has followed another cluster"),
            Standing::IsTheStandby | Standing::Stranger => bail!("another cluster has its address; give --from"),
        };
        let serial = stop().context(NOT_DRAINED)?;
        Ok(Some((old, serial)))
    }

    /// Nothing if it does not answer.
    fn find_source(&mut self) -> Result<Option<(OldSource, Standing)>> {
        let routers = read_record(self.client, ROUTERS)?.unwrap_or_default();
        OldSource::find(self.args.from.as_deref(), self.source, &routers, self.args.planned)
    }

    /// For a source that was promoted over, and has come back. One that has been emptied and refilled since is no longer that source.
    fn stop_returned(&mut self) -> Result<()> {
        if let Some((old, Standing::Serving(status) | Standing::Stopped(status))) = self.find_source()? {
            old.stop(status)?;
            eprintln!("The old source has come back, and its writes have been stopped for good");
        }
        Ok(())
    }

    /// Brings the standby up to the present while the source still takes writes, so that little is left for after the stop.
    fn prove_drainable(&mut self, old: &OldSource, seen: &Checkpoint) -> Result<()> {
        check_room(self.client)?;
        match old.check_history(&seen.position) {
            // The operator has given such a source up, and its other groups must not go on without the standby.
            Err(error) if error.is::<PartlySilent>() && !self.args.planned => Ok(()),
            now => self.reach(old, now?).and_then(|()| check_room(self.client)),
        }
    }

    /// Returns once the standby has that time and has built its indexes.
    /// It leaves the work to a follower that is making progress, since one that is fenced may be started again at once.
    fn reach(&mut self, old: &OldSource, time: Timestamp) -> Result<()> {
        let (mut standstill, mut last) = (STANDSTILL + 2 * old.login_time, (None, Instant::now()));
        let mut has_told = false;
        loop {
            let status = Status::fetch(self.client)?;
            ensure!(status.is_standby(), "someone else has opened the standby");
            if status.consistent_time >= Some(time) {
                if read_record::<Checkpoint>(self.client, CHECKPOINT)?.is_none_or(|it| it.building.is_empty()) {
                    return Ok(());
                } else if !std::mem::replace(&mut has_told, true) {
                    eprintln!("{AWAITING_BUILDS}");
                }
            }
            if status.consistent_time != last.0 {
                last = (status.consistent_time, Instant::now());
            } else if last.1.elapsed() >= standstill {
                let serial = fence_follower(self.client, status.kind()?)?;
                match self.catch_up(old, status.kind()?, serial, None) {
                    Err(error) if code_of(&error) == Some(Code::FollowerFenced.0) => standstill *= 2,
                    outcome => _ = outcome.context("the standby cannot catch up")?,
                }
                last.1 = Instant::now();
            }
            sleep(LOOK_EVERY);
        }
    }

    /// Applies one round, in the mode that has this `serial`. Gives the serial that it ends with.
    fn catch_up(&self, old: &OldSource, kind: ModeKind, serial: i64, stop_serial: Option<i64>) -> Result<i64> {
        let (from, to, source, pace) = (&old.deployment, self.to, self.source, Pace::DEFAULT);
        let goal = Goal::CatchUp { patience: old.patience };
        let mut follower =
            Follower { from, to, source, pace, goal, accepts_source_loss: false, stop_serial, kind, serial };
        follower.run().map(|()| follower.serial)
    }
}

fn has_forgotten_its_copy(client: &mut Client) -> Result<bool> {
    Ok(holds_data(client)? && count_damage(client)? != 0)
}

/// A change of mode may use a group's reserve, and a round may bring some groups nothing, so neither shows this.
fn check_room(client: &mut Client) -> Result<()> {
    let survey = client.run(ADMIN, &rawdoc! {"clusterStatus": 1})?;
    for group in documents(&survey, "groups")? {
        let is_full = documents(group, "members")?.iter().any(|it| it.get_bool("refuses_writes").unwrap_or(false));
        ensure!(!is_full, "the standby's group {} has no room for writes", group.get_str("name")?);
    }
    Ok(())
}

/// Gives the serial of the new mode. The follower may take the standby over again just before it.
fn fence_follower(client: &mut Client, kind: ModeKind) -> Result<i64> {
    loop {
        let status = Status::fetch(client)?;
        ensure!(status.is_standby(), "someone else has opened the standby");
        let change = ModeChange::new(kind, status.serial);
        match change.make(client) {
            Err(error) if code_of(&error) == Some(Code::FollowerFenced.0) => {}
            outcome => return outcome.map(|()| change.serial),
        }
    }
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
