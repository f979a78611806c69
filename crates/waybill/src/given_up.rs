//! Prints the writes that a group gave up when an operator vouched for an old disk.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use bson::{Bson, Document, RawDocument, Timestamp, Uuid, doc};
use waybill_rocks::SetAside;
use waybill_shard::{Salvage, SalvagedWrite};
use waybill_storage::LogDirectory;

pub(crate) const HELP: &str = "\
Each line is canonical Extended JSON, and has the last state of one document:
  ns, time   its collection, and when it was written
  op         `put`, or `delete`
  document   as it was left, or as it was before the deletion; `error` takes its place if it cannot be read
  prepared   the transaction that was to write it, if this member never learnt the outcome

Without --all, the node may be running. Nothing is changed: remove the directory once you have what you need.";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A node's data directory, or one of the directories in its `store/given-up`
    path: PathBuf,
    /// Print every document of a stopped node instead, such as one that was replaced and so cannot rejoin
    #[arg(long)]
    all: bool,
}

pub(crate) fn run(Args { path, all }: Args) -> anyhow::Result<()> {
    if all {
        ensure!(path.join("log").exists(), "{} is not a node's data directory", path.display());
        let claim = File::open(&path)?;
        claim.try_lock_shared().context("the node is running; stop it first")?;
        print(&SetAside::of_stopped_member(&path.join("store"), LogDirectory::open(path.join("log"))?)?)?;
        for history in SetAside::list(&path.join("store"))? {
            eprintln!("{} holds more writes, which were set aside earlier: read them without --all", history.display());
        }
        return Ok(());
    }
    let is_one = path.join("entries").exists();
    let histories = if is_one { vec![path.clone()] } else { SetAside::list(&path.join("store"))? };
    ensure!(!histories.is_empty(), "nothing has been set aside in {}; see --all", path.display());
    for path in histories {
        let history = SetAside::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        match history.given_up.first {
            Some(first) => {
                eprintln!("{}: the writes of log entries {first} to {}", path.display(), history.given_up.end.index);
            }
            None => eprintln!(
                "{}: the logs did not reach back to where the histories parted, so this is every document that the \
                 member held; compare their times with that of the failure",
                path.display()
            ),
        }
        print(&history)?;
    }
    Ok(())
}

fn print(history: &SetAside) -> anyhow::Result<()> {
    if let Some(why) = &history.log_damage {
        eprintln!("warning: the log is damaged ({why}), so some writes may be missing, or show only in part");
    }
    let mut output = BufWriter::new(std::io::stdout().lock());
    Salvage::new(history, &history.entries, history.given_up.first)?
        .visit(&mut |write| anyhow::Ok(writeln!(output, "{}", describe(write).into_canonical_extjson())?))?;
    Ok(output.flush()?)
}

fn describe(SalvagedWrite { namespace, time, prepared, deletes, document }: SalvagedWrite<'_>) -> Bson {
    let mut line = doc! {
        "ns": namespace,
        "time": Timestamp { time: time.seconds(), increment: time.increment() },
        "op": if deletes { "delete" } else { "put" },
    };
    let parse = |bytes: &[u8]| anyhow::Ok(Document::try_from(RawDocument::from_bytes(bytes)?)?);
    match document.map_err(anyhow::Error::from).and_then(|bytes| parse(&bytes)) {
        Ok(document) => line.insert("document", document),
        Err(error) => line.insert("error", error.to_string()),
    };
    if let Some(ballot) = prepared {
        let groups: Vec<_> = ballot.groups.iter().map(|group| i64::from(group.0)).collect();
        let (session, number) = (Uuid::from_bytes(ballot.id.session.0), ballot.id.number as i64);
        line.insert("prepared", doc! { "sessionId": session, "transactionNumber": number, "groups": groups });
    }
    line.into()
}
