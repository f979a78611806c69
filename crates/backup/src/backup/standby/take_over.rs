//! How a follower takes a cluster over.
//!
//! Invariant: it takes over only an empty cluster, or a standby of the same source.

use anyhow::{Context, Result, bail, ensure};
use bson::rawdoc;
use waybill_client::Deployment;
use waybill_protocol::ModeKind;

use super::follow::SourceLeft;
use super::reader::NOT_FINALISED;
use super::records::{ALL, CHECKPOINT, Checkpoint, SOURCE, Source, record};
use super::target::{ModeChange, Standby, Status, read_record};
use super::users::choose_own;
use crate::backup::archive::Outline;
use crate::backup::snapshot::cluster_id;
use crate::client::{ADMIN, Client};
use crate::definition::{list_databases, list_names};

/// Gives the serial of the mode that it sets.
pub(super) fn take_over(uri: &str, from: &mut Client, to: &Deployment) -> Result<(Source, i64)> {
    let client = &mut Client::new(to, 0)?;
    let (status, of_source) = (Status::fetch(client)?, Status::fetch(from)?);
    let (cluster, own_cluster) = (cluster_id(from)?, cluster_id(client)?);
    ensure!(cluster != own_cluster, "--from and --to are the same cluster");
    ensure!(
        !of_source.is_standby(),
        "the source is a standby itself, and a standby cannot be followed; follow its source"
    );
    Outline::fetch(from, None)?.context(NOT_FINALISED)?;
    let (known, checkpoint) = (read_record::<Source>(client, SOURCE)?, read_record::<Checkpoint>(client, CHECKPOINT)?);
    let is_same_source = known.as_ref().is_some_and(|known| known.cluster == cluster);
    ensure!(
        status.state != "promoted" || !is_same_source,
        "this standby has been promoted, and takes nothing more from its old source"
    );
    let resumed = known.filter(|_| status.is_standby() && !checkpoint.is_some_and(|it| it.promoted));
    ensure!(
        resumed.is_none() || is_same_source,
        "this cluster is the standby of another source, and nothing was changed"
    );
    ensure!(of_source.kind()? == ModeKind::Writable, SourceLeft);
    let mut has_served = status.has_served();
    // A source that was lost, and has come back, does not know that its standby took over.
    if resumed.is_none() && !has_served && of_source.state == "promoted" {
        has_served = read_record::<Source>(from, SOURCE)?.is_some_and(|earlier| earlier.cluster == own_cluster);
    }

    let change = ModeChange::to_standby(has_served && resumed.is_none(), status.serial);
    change.make(client).context("nothing was changed")?;
    let mut standby = Standby::join(to, 0, change.serial)?;
    let mut source = match resumed {
        Some(source) => source,
        None => begin(&mut standby, cluster, own_cluster, has_served, of_source.serial)?,
    };
    (source.uri, source.hosts) = (without_password(uri), Deployment::hosts_in(uri)?.join(","));
    standby.keep(&[record(SOURCE, &source)?])?;
    // The marker comes before any data, so that no transaction of the source's is ever called aborted here.
    standby.client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true, "backupTime": source.began})?;
    Ok((source, change.serial))
}

/// For a cluster that has just become a standby, and so takes no more writes.
fn begin(
    standby: &mut Standby,
    cluster: String,
    own_cluster: String,
    has_served: bool,
    mode_serial: i64,
) -> Result<Source> {
    let client = &mut standby.client;
    for database in list_databases(client)? {
        if let Some(name) = list_names(client, &database)?.pop() {
            ModeChange::new(ModeKind::Writable, standby.serial).make(client)?;
            bail!("{database}.{name} has just been made, and only an empty cluster can become a standby");
        }
    }
    // The source's record goes first. Without it, a later run comes here again.
    standby.forget(SOURCE, |_| false)?;
    standby.forget(ALL, |_| false)?;
    let (own_principals, began) = (choose_own(standby, has_served)?, standby.client.cluster_time()?);
    Ok(Source {
        cluster,
        uri: String::new(),
        hosts: String::new(),
        standby: own_cluster,
        own_principals,
        began,
        mode_serial,
    })
}

/// The standby keeps it, so that a promotion can find the source.
fn without_password(uri: &str) -> String {
    let (scheme, rest) = uri.split_once("://").unwrap_or(("", uri));
    match rest.rsplit_once('@') {
        Some((login, rest)) => format!("{scheme}://{}@{rest}", login.split(':').next().unwrap_or_default()),
        None => uri.to_owned(),
    }
}

#[cfg(test)]
#[test]
fn the_stored_address_keeps_all_but_the_password() {
    assert_eq!(without_password("mongodb://ops:p%40ss:w@a:1,b:2/?tls=true"), "mongodb://ops@a:1,b:2/?tls=true");
    assert_eq!(without_password("mongodb://a:1/"), "mongodb://a:1/");
}
