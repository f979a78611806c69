//! `waybill migrate`: copying a live cluster to another, and following it until the cut-over. Either may be MongoDB.
//!
//! Neither the copy nor the change stream carries documents. Each only names `_id`s, and `mirror` then makes the target's
//! documents under those `_id`s the same as the source's are by then. So any step can be repeated, in any order.
//!
//! Invariant: a document that differs is one that the copy has not reached, or has an event after the saved token, or is
//! listed as unsettled. The target shows no consistent time until the cut-over.

mod comparison;
mod cut_over;
mod mirror;
mod progress;
mod run;
mod schema;
mod state;
mod stream;
mod survey;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use waybill_client::{Deployment, UriDatabase};

use self::run::Migration;
use self::state::StateFile;
use self::survey::Selection;
use crate::client::{ADMIN, Client, InFlight, Target, may_restart};
use crate::local_path::local_path;

/// So many failures in a row, each soon after the last, end the run.
const RESTARTS_MAX: u32 = 5;
const CALM: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct MigrateArgs {
    /// The source: a MongoDB replica set or sharded cluster, or Waybill. It is only read
    #[arg(long, value_name = "URI", env = "WAYBILL_FROM", hide_env_values = true)]
    from: String,
    /// The target
    #[arg(long, value_name = "URI", env = "WAYBILL_TO", hide_env_values = true)]
    to: String,
    /// Where progress is kept. Give the same directory to resume
    #[arg(long, value_name = "DIR", value_parser = local_path())]
    state: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// Only list what cannot be carried
    #[arg(long, conflicts_with = "cut_over")]
    check: bool,
    /// Replace collections that the target has already
    #[arg(long)]
    drop: bool,
    /// Once nothing writes to the source: catch up, compare both sides, start expiry, and end
    #[arg(long)]
    cut_over: bool,
    // It is off because only a full comparison finds a change that the stream never named. Use it when the writers cannot
    // stay stopped for that long. See `journal/decisions/migrating-by-id.md`.
    /// At the cut-over compare only counts, which is quicker. Each document was read back when it was written
    #[arg(long, requires = "cut_over")]
    counts_only: bool,
    /// Connections to each side
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: u16,
}

impl MigrateArgs {
    pub fn run(self) -> Result<()> {
        let [from, to] = [&self.from, &self.to].map(|uri| Target::at(uri));
        for UriDatabase { name, is_for_login } in from.database()?.into_iter().chain(to.database()?) {
            ensure!(
                !self.drop || is_for_login || name == ADMIN,
                "a URI names the database {name}, but a migration carries every database, each under its own name; \
                 take it out of the URI, and choose with --collection"
            );
        }
        let (source, target) = (from.connect()?, to.connect()?);
        let survey = || survey::check(&self, &mut Client::new(&source, 0)?, &mut Client::new(&target, 0)?);
        if self.check {
            return survey();
        }
        let hosts = [Deployment::hosts_in(&self.from)?, Deployment::hosts_in(&self.to)?];
        let mut file = StateFile::open(&self.state, hosts, &self.selection)?;
        if file.state.is_cut_over {
            ensure!(self.cut_over, "this migration has been cut over; to begin another, use a new --state");
            return cut_over::confirm_again(&file, &source, &target);
        }
        Client::new(&target, 0)?.await_earlier_changes(&to, &file.in_flight_path())?;
        if file.state.token.is_none() {
            survey()?;
        }
        let mut client = Client::new(&target, 0)?;
        let in_flight =
            (!client.is_waybill()?).then(|| InFlight::begin(&mut client, file.in_flight_path())).transpose()?;
        let outcome = self.run_with_restarts([&source, &target], &mut file, in_flight.as_ref());
        in_flight.into_iter().for_each(InFlight::end);
        outcome
    }

    fn run_with_restarts(
        &self,
        sides: [&Deployment; 2],
        file: &mut StateFile,
        in_flight: Option<&InFlight>,
    ) -> Result<()> {
        let mut restarts = 0;
        loop {
            let began = Instant::now();
            let Err(error) = Migration::run(self, sides, file, in_flight) else { return Ok(()) };
            restarts = if began.elapsed() < CALM { restarts + 1 } else { 1 };
            if !may_restart(&error) || restarts > RESTARTS_MAX {
                return Err(error);
            }
            eprintln!("warning: {error:#}. Resuming.");
            std::thread::sleep(Duration::from_secs(1));
            file.reload()?;
        }
    }
}
