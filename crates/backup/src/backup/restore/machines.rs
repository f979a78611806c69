//! How the other machines of a restore learn what the first is doing.
//!
//! The staging database is missing both before a restore and after it. So the cluster remembers the last shared restore that
//! was finished, and the first machine withdraws that as it starts, before it spends any time on checking its share.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use bson::{RawDocument, rawdoc};
use waybill_client::Deployment;

use super::LOOK_EVERY;
use super::plan::Plan;
use super::staging::{Staging, find_loading};
use crate::backup::loading::Digests;
use crate::backup::share::Share;
use crate::client::{ADMIN, Client};
use crate::definition::{STAGING, list_names};

/// The machines of a second restore of one backup may be started in any order, within this.
const START_WAIT: Duration = Duration::from_secs(5);

/// Loads this machine's share. False if the restore has been finished without it.
pub(super) fn help(plan: Plan, deployment: &Deployment, digests: &Digests) -> Result<bool> {
    let client = &mut Client::new(deployment, 0)?;
    while let Some(run) = await_first(client, plan)? {
        let helped = Staging::new(plan, deployment, client, digests.clone()).help(&run);
        if helped.is_ok() || find_loading(client, plan)? == Some(run) {
            return helped.map(|()| true);
        }
    }
    Ok(false)
}

/// The run to help. Nothing if the restore has been finished.
fn await_first(client: &mut Client, plan: Plan) -> Result<Option<String>> {
    eprintln!("Waiting for part 1/{}", plan.args.part.machines());
    let began = Instant::now();
    loop {
        if let Some(run) = find_loading(client, plan)? {
            return Ok(Some(run));
        } else if began.elapsed() >= START_WAIT
            && exchange(client, &rawdoc! {"lastSharedRestore": 1})? == plan.backup()
            && list_names(client, STAGING)?.is_empty()
        {
            return Ok(None);
        }
        sleep(LOOK_EVERY);
    }
}

/// Around all that the first machine does. If that fails, the last restore to be finished is still the same.
pub(super) fn lead(client: &mut Client, restore: impl FnOnce() -> Result<()>) -> Result<()> {
    let earlier = replace(client, "")?;
    restore().inspect_err(|_| {
        if exchange(client, &rawdoc! {"lastSharedRestore": 1}).is_ok_and(|noted| noted.is_empty()) {
            replace(client, &earlier).ok();
        }
    })
}

pub(super) fn note_finished(client: &mut Client, plan: Plan) -> Result<()> {
    if plan.args.part == Share::ALL { Ok(()) } else { replace(client, &plan.backup()).map(drop) }
}

fn replace(client: &mut Client, backup: &str) -> Result<String> {
    exchange(client, &rawdoc! {"lastSharedRestore": 1, "set": backup})
}

fn exchange(client: &mut Client, command: &RawDocument) -> Result<String> {
    let reply = client.run_if_known(ADMIN, command)?;
    reply.map_or(Ok(String::new()), |reply| Ok(reply.get_str("backup")?.to_owned()))
}
