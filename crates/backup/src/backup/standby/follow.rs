//! `waybill standby follow`.
//!
//! Invariant: after any failure it takes the standby over again, from its own last mode,
//! which fences whatever it had left on its way. If someone else has changed the mode meanwhile, it ends.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bson::DateTime;
use signal_hook::consts::{SIGINT, SIGTERM};
use waybill_client::Deployment;
use waybill_document::Code;
use waybill_protocol::ModeKind;

use super::applier::Applier;
use super::copy::Copier;
use super::events::Event;
use super::install::install;
use super::reader::{SourceSilent, Step, Steps};
use super::records::{CHECKPOINT, COPY, Checkpoint, CopyUnderWay, Damage, Source};
use super::show_time;
use super::take_over::{is_source_whole, note_routers, restate, take_over};
use super::target::{ModeChange, Standby, Status, count_damage, read_record};
use crate::backup::snapshot::cluster_id;
use crate::client::{Client, HISTORY_LOST, Target, code_of, may_pass};
use crate::definition::UNAUTHORIZED;
use crate::progress::positive;

/// So that a router which hangs costs a few seconds of lag.
pub(super) const ROUTER_SILENCE_MAX: Duration = Duration::from_secs(3);
/// A refusal that should not pass is given this long to do so all the same, since the cure is a whole copy.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(10)];
const REPORT_EVERY: Duration = Duration::from_secs(10);
const SOURCE_PATIENCE: Duration = Duration::from_secs(10);
pub(super) const AWAITING_BUILDS: &str = "Waiting for the standby to build its indexes";

#[derive(clap::Args)]
pub struct FollowArgs {
    /// The source. A password may be in the URI, or in WAYBILL_PASSWORD
    #[arg(long, value_name = "URI", env = "WAYBILL_FROM", hide_env_values = true)]
    from: String,
    /// The standby: an empty cluster, or one that already follows this source
    #[arg(long, value_name = "URI", env = "WAYBILL_TO", hide_env_values = true)]
    to: String,
    #[command(flatten)]
    pace: Pace,
    /// Copy the source again though it has lost a group, or had an old disk vouched for. The standby's data, which may be the better, is replaced
    #[arg(long)]
    accept_source_loss: bool,
}

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Pace {
    /// How often to fetch the latest changes
    #[arg(long, value_name = "SECONDS", default_value_t = Pace::DEFAULT.every_s, value_parser = period)]
    every_s: f64,
    /// In a whole copy, how many groups' parts of collections to read at once
    #[arg(long, default_value_t = Pace::DEFAULT.jobs, value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: u16,
    /// Make a whole copy no faster than this. Groups give way to live traffic in any case
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

/// Only a whole copy can get past this.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct NeedsCopy(pub(super) &'static str);

impl NeedsCopy {
    pub(super) const COLLECTION_LOST: Self = Self("the standby has lost one of its collections");
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the source has been stopped for a standby to be promoted, and may have been emptied since. This one keeps what it has"
)]
pub(super) struct SourceLeft;

/// A failure that trying again would not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Fatal(&'static str);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Goal {
    KeepUp,
    /// For a promotion: apply one round and return. It fails if the source gives nothing for that long.
    CatchUp {
        patience: Duration,
    },
}

pub(super) struct Follower<'a> {
    pub(super) from: &'a Deployment,
    pub(super) to: &'a Deployment,
    pub(super) source: &'a Source,
    pub(super) pace: Pace,
    pub(super) goal: Goal,
    pub(super) accepts_source_loss: bool,
    /// The serial of the source's mode, if that has been stopped and is to be drained.
    pub(super) stop_serial: Option<i64>,
    /// `Promoting` once no other follower may take the standby over.
    pub(super) kind: ModeKind,
    /// Of the mode that it has set.
    pub(super) serial: i64,
}

impl Pace {
    pub(super) const DEFAULT: Self = Self { every_s: 0.5, jobs: 16, mib_per_s: None };
}

impl FollowArgs {
    pub(super) fn run(self) -> Result<()> {
        // It may be stopped at any moment, as it may be killed.
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(true.into()))?;
        }
        let to = Target::at(&self.to).connect_patiently().context("cannot reach the standby")?;
        let from = Target::at(&self.from).connect_patiently().context("cannot reach the source")?;
        [&from, &to].into_iter().for_each(|side| side.limit_silence(ROUTER_SILENCE_MAX));
        let (source, serial) = take_over(&self.from, &mut Client::new(&from, 0)?, &to)?;
        eprintln!("The standby follows {}, as the consumer {}", source.hosts, source.consumer());
        let (pace, accepts_source_loss, kind) = (self.pace, self.accept_source_loss, ModeKind::Standby);
        let (from, to, source, goal) = (&from, &to, &source, Goal::KeepUp);
        Follower { from, to, source, pace, goal, accepts_source_loss, stop_serial: None, kind, serial }.run()
    }
}

impl Follower<'_> {
    /// Unless it is draining, it returns only if it fails for good.
    pub(super) fn run(&mut self) -> Result<()> {
        let (mut needs_copy, mut refused_since, mut pause) = (false, None::<Instant>, RETRY_PAUSES[0]);
        loop {
            let mut has_progressed = false;
            let Err(error) = self.follow(&mut needs_copy, &mut has_progressed) else { return Ok(()) };
            if has_progressed {
                (refused_since, pause) = (None, RETRY_PAUSES[0]);
            }
            let code = code_of(&error);
            let is_lost =
                code == Some(HISTORY_LOST) || code == Some(Code::StandbyDiverged.0) || error.is::<NeedsCopy>();
            let is_outage = may_pass(code) && !is_lost;
            if error.is::<Fatal>()
                || error.is::<SourceLeft>()
                || code == Some(UNAUTHORIZED)
                // Until the source has been stopped, a promotion loses nothing by giving up.
|| self.goal != Goal::KeepUp && (is_outage || self.stop_serial.is_none())
            {
                return Err(error);
            }
            let is_refused = !is_outage && ![Code::OutOfDiskSpace.0, Code::FollowerFenced.0].map(Some).contains(&code);
            refused_since = is_refused.then(|| refused_since.unwrap_or_else(Instant::now));
            needs_copy |= is_lost || refused_since.is_some_and(|since| since.elapsed() >= REFUSAL_PATIENCE);
            self.take_over_again()?;
            match needs_copy {
                true => {
                    eprintln!("warning: the standby must be copied again, and keeps what it has meanwhile: {error:#}")
                }
                false => eprintln!("warning: the standby is falling behind: {error:#}"),
            }
            sleep(pause);
            pause = RETRY_PAUSES[1].min(2 * pause);
        }
    }

    fn take_over_again(&mut self) -> Result<()> {
        let (change, client) = (ModeChange::new(self.kind, self.serial), &mut Client::new(self.to, 0)?);
        loop {
            match change.make(client) {
                Err(error) if may_pass(code_of(&error)) => eprintln!("warning: cannot reach the standby: {error:#}"),
                Err(error) if code_of(&error) == Some(Code::FollowerFenced.0) => match Status::fetch(client)?.kind()? {
                    ModeKind::Standby => bail!("another follower has taken the standby over"),
                    _ => bail!("the standby has been promoted, and takes nothing more from its old source"),
                },
                outcome => break outcome?,
            }
        }
        self.serial = change.serial;
        Ok(())
    }

    /// Starts from the standby's records.
    fn follow(&self, needs_copy: &mut bool, has_progressed: &mut bool) -> Result<()> {
        let standby = &mut Standby::join(self.to, 0, self.serial)?;
        restate(standby, self.source)?;
        let mut held = read_record::<Checkpoint>(&mut standby.client, CHECKPOINT)?;
        if let Some(whole) = held.take_if(|it| it.is_installing) {
            (held, *needs_copy) = (Some(install(standby, self.source, whole)?), false);
        }
        let unfinished = read_record::<CopyUnderWay>(&mut standby.client, COPY)?;
        let client = &mut Client::new(self.from, 0)?;
        ensure!(cluster_id(client)? == self.source.cluster, Fatal("another cluster now has the source's addresses"));
        note_routers(standby, Status::fetch(client)?)?;
        let damage = Damage { source: count_damage(client)?, standby: count_damage(&mut standby.client)? };
        let checkpoint = match held {
            Some(held) if !*needs_copy && unfinished.is_none() && held.damage.standby == damage.standby => held,
            earlier => {
                ensure!(!self.check_source(client)?.is_being_emptied(), SourceLeft);
                ensure!(
                    self.accepts_source_loss || is_source_whole(standby, earlier.as_ref(), damage)?,
                    Fatal(
                        "the source has lost a group, or had an old disk vouched for, so the standby may hold data that the source \
                         lacks. It is kept as it is. Promote it, or give --accept-source-loss to replace it by a new copy"
                    )
                );
                let (from, source, Pace { jobs, mib_per_s, .. }) = (self.from, self.source, self.pace);
                let copier = Copier { from, standby, source, earlier: earlier.as_ref(), jobs, mib_per_s };
                let whole = copier.run(unfinished, damage)?;
                (*needs_copy, *has_progressed) = (false, true);
                install(standby, self.source, whole)?
            }
        };
        self.apply(Applier::new(standby, self.source, checkpoint)?, has_progressed)
    }

    fn apply(&self, mut applier: Applier<'_>, has_progressed: &mut bool) -> Result<()> {
        let (first, period) = (applier.checkpoint().position.clone(), Duration::from_secs_f64(self.pace.every_s));
        let steps = Steps::start(self.from, self.source.consumer(), first, period);
        let (mut reported, mut has_reached) = ((Instant::now(), 0), false);
        let source = &mut Client::new(self.from, 0)?;
        let patience = if let Goal::CatchUp { patience } = self.goal { patience } else { SOURCE_PATIENCE };
        loop {
            let mut step = match steps.next(patience) {
                Err(error) if error.is::<SourceSilent>() && self.goal == Goal::KeepUp => {
                    eprintln!("warning: the standby is falling behind: {error}");
                    applier.merge_outcomes()?;
                    let is_ours = Status::fetch(&mut applier.standby().client)?.serial == self.serial;
                    ensure!(is_ours, "the standby's mode has changed");
                    has_reached = false;
                    continue;
                }
                step => step?,
            };
            let ends_round = matches!(&step, Step::Changes(stretch) if stretch.end.is_some());
            let is_settled = matches!(&step, Step::Changes(it) if it.end.as_ref().is_some_and(|end| end.is_settled));
            self.leave_out_emptying(source, &mut step)?;
            applier.apply(step)?;
            let Checkpoint { position, reached, damage, .. } = applier.checkpoint().clone();
            steps.note_applied(position.time);
            *has_progressed |= ends_round;
            if ends_round && self.goal != Goal::KeepUp {
                let is_first = !std::mem::replace(&mut has_reached, true);
                let is_building = !applier.checkpoint().building.is_empty();
                match self.stop_serial {
                    // A stopped source's feeds have waited for whatever was prepared, so a second round finds every outcome settled.
                    Some(_) if is_first && !is_settled => {}
                    // It is better to wait for them while the source takes writes.
                    None if is_building && is_first => eprintln!("{AWAITING_BUILDS}"),
                    None if is_building => {}
                    _ => return Ok(()),
                }
            } else if ends_round && !std::mem::replace(&mut has_reached, true) {
                eprintln!("Following: the standby has reached {}", show_time(position.time, position.date));
            }
            if reported.0.elapsed() >= REPORT_EVERY {
                let rate = (applier.changes_applied() - reported.1) as f64 / reported.0.elapsed().as_secs_f64();
                let lag = DateTime::now().saturating_duration_since(reached).as_secs_f64();
                eprintln!("Following: {lag:.1} s behind, {rate:.0} changes a second");
                reported = (Instant::now(), applier.changes_applied());
                let is_whole = count_damage(&mut applier.standby().client)? == damage.standby;
                ensure!(is_whole, NeedsCopy("the standby has lost a group, or had an old disk vouched for"));
                if self.kind == ModeKind::Standby {
                    note_routers(applier.standby(), self.check_source(source)?)?;
                }
            }
        }
    }

    /// A stopped source takes only drops, which empty it so that it can follow another. Neither those nor what it is then given may
    /// reach a standby that was not promoted in time.
    fn leave_out_emptying(&self, source: &mut Client, step: &mut Step) -> Result<()> {
        match step {
            Step::Changes(stretch) if stretch.events.iter().any(Event::is_definition) => {
                let status = self.check_source(source)?;
                stretch.events.retain(|event| !(event.is_drop() && status.was_emptied_by(event.time)));
            }
            Step::Users(_) => _ = self.check_source(source)?,
            Step::Changes(_) | Step::Outcomes(_) => {}
        }
        Ok(())
    }

    /// Gives its status, unless its mode has changed since the standby began to follow it, or to drain it.
    fn check_source(&self, source: &mut Client) -> Result<Status> {
        let status = Status::fetch(source)?;
        ensure!(self.stop_serial == Some(status.serial) || self.source.is_served_by(&status)?, SourceLeft);
        Ok(status)
    }
}

impl Source {
    /// Whether it has taken writes ever since the standby began to follow it.
    pub(super) fn is_served_by(&self, status: &Status) -> Result<bool> {
        Ok(status.kind()? == ModeKind::Writable && status.serial == self.mode_serial)
    }
}

fn period(text: &str) -> Result<f64, String> {
    Some(positive(text)?).filter(|seconds| *seconds <= 5.0).ok_or_else(|| "it must be at most 5".to_owned())
}
