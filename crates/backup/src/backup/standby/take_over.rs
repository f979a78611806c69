//! How a follower takes a cluster over.
//!
//! Invariant: it takes over only an empty cluster, or a standby of the same source. It makes no cluster writable, unless
//! it has itself just found that one so.

use anyhow::{Context, Result, bail, ensure};
use bson::rawdoc;
use waybill_client::{Deployment, without_password};
use waybill_protocol::ModeKind;

use super::follow::SourceLeft;
use super::reader::NOT_FINALISED;
use super::records::{ALL, CHECKPOINT, Checkpoint, Damage, ROUTERS, Routers, SOURCE, Source, consumer_of, record};
use super::target::{ModeChange, Standby, Status, read_record};
use super::users::choose_own;
use crate::backup::archive::Outline;
use crate::backup::snapshot::cluster_id;
use crate::client::{ADMIN, Client, documents};
use crate::definition::{STAGING, list_databases, list_names};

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

    // A vouched catalog may have forgotten whose standby this is. Its source still knows.
    let has_forgotten = resumed.is_none() && status.is_standby() && holds_changes_for(from, &own_cluster)?;
    // The standby keeps it, so that a promotion can find the source.
    let (address, hosts) = (without_password(uri)?, Deployment::hosts_in(uri)?);
    ensure!(Deployment::hosts_in(&address)? == hosts, "the source's connection string cannot be stored");

    let change = ModeChange::to_standby(has_served && resumed.is_none(), status.serial);
    change.make(client).context("nothing was changed")?;
    let mut standby = Standby::join(to, 0, change.serial)?;
    if resumed.is_none()
        && !has_forgotten
        && let Some(namespace) = any_collection(&mut standby.client, |_| true)?
    {
        // A client has made it since the router found none.
        if status.kind()? == ModeKind::Writable {
            ModeChange::new(ModeKind::Writable, standby.serial).make(&mut standby.client)?;
        }
        bail!("this cluster has {namespace}, and only an empty one can become a standby of this source");
    }
    let mut source = match resumed {
        Some(source) => source,
        None => begin(&mut standby, cluster, own_cluster, has_served, of_source.serial)?,
    };
    (source.uri, source.hosts) = (address, hosts.join(","));
    restate(&mut standby, &source)?;
    Ok((source, change.serial))
}

/// Stores whose standby this is. It is repeated before each copy, since a catalog that was vouched for may have forgotten it.
pub(super) fn restate(standby: &mut Standby, source: &Source) -> Result<()> {
    standby.keep(&[record(SOURCE, source)?])?;
    // The marker comes before any data, so that no transaction of the source's is ever called aborted here.
    standby.client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true, "backupTime": source.began})
}

/// Stores the routers that the source's status lists, for a promotion to try.
pub(super) fn note_routers(standby: &mut Standby, of_source: Status) -> Result<()> {
    let routers = Routers { addresses: of_source.routers };
    if routers.addresses.is_empty() || read_record(&mut standby.client, ROUTERS)?.as_ref() == Some(&routers) {
        return Ok(());
    }
    standby.keep(&[record(ROUTERS, &routers)?])
}

/// Whether the source has lost nothing since the standby's data was copied. If a vouched catalog has forgotten when that was, only a
/// source that has never lost anything will do.
pub(super) fn is_source_whole(standby: &mut Standby, held: Option<&Checkpoint>, now: Damage) -> Result<bool> {
    Ok(match held {
        Some(held) => held.damage.source == now.source,
        None => now.source == 0 || !holds_data(&mut standby.client)?,
    })
}

/// Other than the parts of a copy that is under way.
pub(super) fn holds_data(client: &mut Client) -> Result<bool> {
    Ok(any_collection(client, |database| database != STAGING)?.is_some())
}

fn any_collection(client: &mut Client, counts: impl Fn(&str) -> bool) -> Result<Option<String>> {
    for database in list_databases(client)?.into_iter().filter(|database| counts(database)) {
        if let Some(name) = list_names(client, &database)?.pop() {
            return Ok(Some(format!("{database}.{name}")));
        }
    }
    Ok(None)
}

fn holds_changes_for(source: &mut Client, standby: &str) -> Result<bool> {
    let (status, name) = (source.run(ADMIN, &rawdoc! {"changeStreamStatus": 1})?, consumer_of(standby));
    Ok(documents(&status, "consumers")?.iter().any(|consumer| consumer.get_str("name").is_ok_and(|it| it == name)))
}

/// For a cluster that has just become a standby, and so takes no more writes.
fn begin(
    standby: &mut Standby,
    cluster: String,
    own_cluster: String,
    has_served: bool,
    mode_serial: i64,
) -> Result<Source> {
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
