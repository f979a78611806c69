//! `waybill standby`: a read-only copy of a cluster, which can take its place.
//!
//! The *follower* copies the source at one time, and from then on applies what the groups' change feeds give. Each *batch* is every change up
//! to some time of the source's, and is one transaction of the standby's, which also moves the *checkpoint* there. So readers see one time,
//! and a batch that is half applied is only a transaction that has not committed. Whoever takes the standby over changes its mode, which
//! aborts that transaction and fences the follower in every group.
//!
//! Invariant: the standby's records are all the state there is. After any failure the follower forgets what it was doing, and starts from them.

mod applier;
mod comparison;
mod copy;
mod definitions;
mod events;
mod follow;
mod indexes;
mod install;
mod old_source;
mod outcomes;
mod promote;
mod reader;
mod records;
mod take_over;
mod target;
mod users;

use anyhow::Result;
use bson::{DateTime, Timestamp};
use serde_json::json;

use self::follow::FollowArgs;
pub(super) use self::outcomes::list_journaled;
use self::promote::PromoteArgs;
use self::target::Status;
use crate::client::{Client, Target};

#[derive(clap::Subcommand)]
pub enum StandbyCommand {
    /// Fill an empty cluster, and keep it a read-only copy of another until SIGTERM. Run again, it resumes
    Follow(FollowArgs),
    /// Say whether a standby is copying, following or promoted, and how far behind it is
    Status(StatusArgs),
    /// Open a standby for writes. If its source answers, first stop that one's writes for good, and lose nothing
    Promote(PromoteArgs),
}

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    target: Target,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

impl StandbyCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Follow(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Promote(args) => args.run(),
        }
    }
}

impl StatusArgs {
    fn run(self) -> Result<()> {
        let status = Status::fetch(&mut Client::new(&self.target.connect()?, 0)?)?;
        let consistent = status.consistent_time.zip(status.consistent_date);
        if self.json {
            let mut fields = json!({"state": status.state, "lag_s": status.lag_seconds, "source": status.source});
            add_time(&mut fields, consistent);
            println!("{fields}");
            return Ok(());
        }
        let source = status.source.unwrap_or_default();
        match status.state.as_str() {
            "none" => println!("This cluster is no standby"),
            "stopped" => println!("This cluster has handed over to its standby, and is read-only for good"),
            "promoting" => println!("A promotion has begun. If it has stopped, run `waybill standby promote` again"),
            "promoted" => println!("Promoted. It had followed {source}"),
            "copying" => println!("Copying {source}"),
            _ => println!("Following {source}"),
        }
        if let Some((time, date)) = consistent.filter(|_| status.state != "stopped") {
            let lag = status.lag_seconds.map(|seconds| format!(", {seconds:.1} s behind")).unwrap_or_default();
            println!("It has the source as of {}{lag}", show_time(time, date));
        }
        Ok(())
    }
}

fn add_time(fields: &mut serde_json::Value, consistent: Option<(Timestamp, DateTime)>) {
    fields["time"] = json!(consistent.map(|(_, date)| show_date(date)));
    fields["cluster_time"] = json!(consistent.map(|(time, _)| [time.time, time.increment]));
}

fn show_time(time: Timestamp, date: DateTime) -> String {
    format!("{} (cluster time {},{})", show_date(date), time.time, time.increment)
}

fn show_date(date: DateTime) -> String {
    jiff::Timestamp::from_millisecond(date.timestamp_millis()).map(|it| format!("{it:.3}")).unwrap_or_default()
}
