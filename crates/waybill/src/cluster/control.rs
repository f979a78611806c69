//! `waybill cluster settings`, `reload-certificates`, `finalize`, `step-down` and `empty`. Each may be interrupted and repeated.

use std::time::{Duration, Instant};

use anyhow::ensure;
use bson::{Bson, Document, doc};
use waybill_protocol::NEWEST_FORMAT;
use waybill_server::{Setting, Settings};

use super::groups::Target;
use super::table;

const EMPTYING_TIME_MAX: Duration = Duration::from_secs(60);
const CHECK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = format!("These can change live: {}.", Settings::LIVE.join(", ")))]
pub(crate) struct SettingsArgs {
    #[command(flatten)]
    target: Target,
    /// Changes for every process. They last across restarts, and beat flags and files
    #[arg(value_name = "KEY=VALUE")]
    changes: Vec<Setting>,
    /// Go back to the value that each process was started with
    #[arg(long, value_name = "KEY")]
    reset: Vec<String>,
}

pub(super) fn settings(args: &SettingsArgs) -> anyhow::Result<()> {
    let value = |value: &toml::Value| value.as_integer().map_or_else(|| value.to_string().into(), Bson::Int64);
    let resets = args.reset.iter().map(|key| (key.clone(), Bson::Null));
    let changes: Document = resets.chain(args.changes.iter().map(|it| (it.key.clone(), value(&it.value)))).collect();
    if !changes.is_empty() {
        report_pending(&args.target.run(doc! { "changeSettings": changes })?);
    }
    let listed = args.target.run(doc! { "listSettings": 1 })?;
    let mut rows = Vec::new();
    for setting in documents(&listed, "settings") {
        let source = if setting.get_bool("changed")? { "the whole cluster's" } else { "this router's own" };
        rows.push(vec![setting.get_str("name")?.into(), setting.get_i64("value")?.to_string(), source.into()]);
    }
    println!("{}", table::align(&["SETTING", "VALUE", "WHOSE"], rows.into_iter()));
    let emptied = texts(&listed, "emptiedMachines");
    if !emptied.is_empty() {
        println!("\nEmptied of primaries: {}", emptied.join(", "));
    }
    Ok(())
}

pub(super) fn reload_certificates(target: &Target) -> anyhow::Result<()> {
    let reply = target.run(doc! { "rotateCertificates": 1 })?;
    texts(&reply, "reloaded").iter().for_each(|process| println!("{process}: reloaded"));
    report_pending(&reply);
    for failure in documents(&reply, "failed") {
        eprintln!("{}: {}", failure.get_str("process")?, failure.get_str("error")?);
    }
    ensure!(
        documents(&reply, "failed").count() == 0,
        "those have kept their old certificates; mend the files, and repeat this"
    );
    Ok(())
}

pub(super) fn finalize(target: &Target) -> anyhow::Result<()> {
    while target.run(doc! { "finalizeUpgrade": i64::from(NEWEST_FORMAT) })?.get_bool("rebuildingIndexes")? {
        println!("Indexes that an earlier release made are being built again. That goes on if this is interrupted.");
    }
    println!("The cluster's version is {NEWEST_FORMAT}. Builds of an older format can no longer join it.");
    Ok(())
}

pub(super) fn step_down(target: &Target, group: &str) -> anyhow::Result<()> {
    println!("The primary of {group} is now {}.", target.run(doc! { "stepDownPrimary": group })?.get_str("primary")?);
    Ok(())
}

pub(super) fn empty(target: &Target, machine: &str, undo: bool) -> anyhow::Result<()> {
    report_pending(&target.run(doc! { "emptyMachine": machine, "undo": undo })?);
    if undo {
        println!("{machine} may have primaries again.");
        return Ok(());
    }
    let began = Instant::now();
    loop {
        let status = target.run(doc! { "clusterStatus": 1 })?;
        let has = |member: &Document, name, value| member.get_str(name).is_ok_and(|found| found == value);
        // A member that does not answer may be on the machine.
        let is_safe = |group: &&Document| {
            let mut elsewhere = documents(group, "members").filter(|it| !has(it, "machine", machine));
            elsewhere.any(|member| has(member, "state", "primary"))
                || documents(group, "members").all(|it| it.contains_key("machine") && !has(it, "machine", machine))
        };
        let left = documents(&status, "groups").filter(|it| !is_safe(it)).filter_map(|it| it.get_str("name").ok());
        let left = Vec::from_iter(left).join(", ");
        if left.is_empty() {
            println!("{machine} has no primaries, and gets none until this is repeated with --undo.");
            return Ok(());
        }
        ensure!(
            began.elapsed() < EMPTYING_TIME_MAX,
            "no member on another machine is fit to take over {left}; see `waybill cluster status`. One will as soon as it is"
        );
        std::thread::sleep(CHECK_EVERY);
    }
}

fn report_pending(reply: &Document) {
    texts(reply, "pending").iter().for_each(|node| eprintln!("{node} did not answer, and will follow when it is back"));
}

fn documents<'a>(parent: &'a Document, name: &'a str) -> impl Iterator<Item = &'a Document> {
    parent.get_array(name).into_iter().flatten().filter_map(Bson::as_document)
}

fn texts<'a>(parent: &'a Document, name: &str) -> Vec<&'a str> {
    parent.get_array(name).into_iter().flatten().filter_map(Bson::as_str).collect()
}
