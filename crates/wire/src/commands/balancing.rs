//! The balancer, and draining groups.

use std::time::Duration;

use bson::{RawBsonRef, RawDocument, doc};
use waybill_catalog::{Action, GroupEntry, JumboRange, JumboReason};
use waybill_document::{Code, Error, field, trusted};
use waybill_protocol::Document;
use waybill_router::{ActiveWindow, BalancerChange, MoveProgress, Operation, RemovalState, Result, Share};

use super::key_zones::write_misplaced;
use crate::audit::{Category, Change};
use crate::call::Call;
use crate::writer::Writer;

/// Keeps a reply within one document, even with a thousand groups.
const COLLECTIONS_MAX: u64 = 100;
const JUMBOS_MAX: usize = 1000;
const REFINE: &str = "Add a field to the key with refineCollectionShardKey, so that the balancer can divide it.";

pub(super) async fn start(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    operation.ddl().set_balancer_stopped(false).await
}

pub(super) async fn stop(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    operation.ddl().set_balancer_stopped(true).await
}

/// `{configureBalancer: 1, chunkSize: <MiB>}` sets the size at which ranges are split, as `chunksize` in
/// `config.settings` does.
pub(super) async fn configure(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let mib = call.arguments.required("chunkSize")?;
    call.finish_arguments()?;
    operation.ddl().set_range_mib(mib).await
}

/// `{preferZone: <name>}` has every group led from that zone, while its member there is well. `{preferZone: ""}` ends that.
pub(super) async fn prefer_zone(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let zone: &str = call.subject()?;
    call.finish_arguments()?;
    operation.balancer().set_primary_zone((!zone.is_empty()).then(|| zone.to_owned())).await
}

/// MongoDB's way to give the same settings: `update` on `config.settings`.
pub(super) async fn update_settings(
    call: &mut Call<'_>,
    operation: &mut Operation,
    updates: &[Document],
) -> Result<()> {
    call.require(|user| user.may_on_cluster(Action::ManageCluster))?;
    call.arguments.ignore::<bool>(&["ordered"])?;
    call.finish_arguments()?;
    let (mut wanted, mut details) = (BalancerChange::default(), doc! {});
    for statement in updates.iter().map(|statement| trusted(statement)) {
        let (filter, update) = (statement.get_document("q").map_err(Error::from)?, document(statement, "u"));
        let setting = filter.get_str("_id").unwrap_or_default();
        for (name, value) in update.into_iter().flatten().flatten() {
            match (name.as_str(), value.as_document()) {
                (operator @ ("$set" | "$unset"), Some(fields)) => {
                    for (name, value) in fields.into_iter().flatten() {
                        take_setting(&mut wanted, setting, name.as_str(), (operator == "$set").then_some(value))?;
                    }
                }
                (name, _) => take_setting(&mut wanted, setting, name, Some(value))?,
            }
        }
    }
    details.extend(wanted.range_mib.map_or(doc! {}, |mib| doc! { "chunkSize": mib }));
    details.extend(wanted.stopped.map_or(doc! {}, |stopped| doc! { "stopped": stopped }));
    if let Some(window) = wanted.active_window {
        details.insert("activeWindow", window.and_then(|window| bson::Document::try_from(window.to_document()).ok()));
    }
    let change = Change::found(Category::Cluster, call, details);
    change.around(Box::pin(operation.ddl().update_balancer(wanted))).await?;
    call.reply.count("n", updates.len() as u64).count("nModified", updates.len() as u64);
    Ok(())
}

/// With no `value`, the setting is being unset.
fn take_setting(
    wanted: &mut BalancerChange,
    setting: &str,
    name: &str,
    value: Option<RawBsonRef>,
) -> Result<(), Error> {
    match (setting, name, value) {
        (_, "_id", _) => {}
        ("chunksize", "value", Some(value)) => wanted.range_mib = Some(number(value)?),
        ("balancer", "stopped", Some(value)) => {
            wanted.stopped = Some(value.as_bool().map_or_else(|| number(value).map(|it| it != 0), Ok)?);
        }
        ("balancer", "activeWindow", None) => wanted.active_window = Some(None),
        ("balancer", "activeWindow", Some(RawBsonRef::Document(window))) => {
            wanted.active_window = Some(Some(ActiveWindow::parse(window)?));
        }
        ("balancer", "activeWindow", Some(_)) => {
            return Err(Error::new(Code::TypeMismatch, "activeWindow takes a document with start and stop"));
        }
        _ => return Err(Error::unsupported(format_args!("that change to the setting {setting}.{name}"))),
    }
    Ok(())
}

fn number(value: RawBsonRef) -> Result<i64, Error> {
    let whole = value.as_f64().filter(|number| number.fract() == 0.0).map(|number| number as i64);
    let number = value.as_i64().or(value.as_i32().map(i64::from)).or(whole);
    number.ok_or_else(|| Error::new(Code::TypeMismatch, "that setting takes a whole number"))
}

fn document<'a>(parent: &'a RawDocument, name: &str) -> Option<&'a RawDocument> {
    field(parent, name).and_then(RawBsonRef::as_document)
}

pub(super) async fn status(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let collections_max: Option<u64> = call.arguments.optional("collections")?;
    call.finish_arguments()?;
    let status = operation
        .balancer()
        .balancer_status_with_shares(collections_max.unwrap_or(0).min(COLLECTIONS_MAX) as usize)
        .await?;
    let is_running = status.is_active && !status.uneven.is_empty();
    call.reply.string("mode", if status.settings.stopped { "off" } else { "full" });
    call.reply.boolean("inBalancerRound", is_running).count("chunkSize", status.settings.range_mib.into());
    if let Some(zone) = &status.settings.primary_zone {
        call.reply.string("preferredZone", zone);
    }
    if let Some(window) = status.settings.active_window {
        call.reply.document("activeWindow", window.to_document().as_bytes());
    }
    call.reply.boolean("balanced", status.uneven.is_empty());
    call.reply.count("bytesToMove", status.uneven.iter().map(|(_, bytes)| bytes).sum());
    call.reply.count("orphanSweeps", status.sweeps as u64).array("moves", &status.moves, write_move);
    seconds_left(call.reply, status.time_left);
    write_misplaced(call.reply, &status.misplaced);
    write_jumbos(call.reply, &status.jumbos);
    if collections_max.is_some() {
        call.reply.count("collectionsLeftOut", status.collections_left_out as u64);
        call.reply.array("collections", &status.collections, |list, place, collection| {
            list.object(place, |entry| {
                entry.string("ns", &collection.namespace).array("groups", &collection.shares, write_share);
                if let Some(key) = &collection.shard_key {
                    entry.document("key", key);
                }
            })
        });
    }
    Ok(())
}

fn write_jumbos(reply: &mut Writer, jumbos: &[(String, JumboRange)]) {
    if jumbos.is_empty() {
        return;
    }
    let words = |reason: &JumboReason| match reason {
        JumboReason::Large => "has more data than a range should",
        JumboReason::Busy => "makes its group busy",
        JumboReason::Uneven => "gives its group more than its share",
    };
    reply.array("jumbo", jumbos.iter().take(JUMBOS_MAX), |list, place, (namespace, jumbo)| {
        list.object(place, |entry| {
            entry.string("ns", namespace).string("shard", &GroupEntry::name_of(jumbo.group));
            if let Some((key, _)) = &jumbo.key {
                entry.document("key", key);
            }
            entry.array("reasons", jumbo.reasons.iter().map(|reason| reason.name()), Writer::string);
            let problems = Vec::from_iter(jumbo.reasons.iter().map(words)).join(", ");
            entry.string("problem", &format!("{problems}, and cannot be divided"));
            if jumbo.is_refinable {
                entry.string("advice", REFINE);
            }
        })
    });
}

fn write_share<'a>(list: &'a mut Writer, place: usize, share: &Share) -> &'a mut Writer {
    list.object(place, |entry| {
        entry.string("group", &share.group).count("bytes", share.bytes).count("documents", share.documents);
        entry.count("requestsPerSecond", share.requests_per_second).boolean("settled", share.settled);
    })
}

fn write_move<'a>(list: &'a mut Writer, place: usize, progress: &MoveProgress) -> &'a mut Writer {
    list.object(place, |entry| {
        entry.string("ns", &progress.namespace).string("from", &progress.from).string("to", &progress.to);
        entry.document("min", &progress.min).document("max", &progress.max).string("phase", progress.phase);
        entry.count("bytesCopied", progress.bytes_copied).double("fraction", progress.fraction);
        seconds_left(entry, progress.time_left);
    })
}

fn seconds_left(reply: &mut Writer, time: Option<Duration>) {
    match time {
        Some(time) => reply.double("secondsLeft", (time.as_secs_f64() * 10.0).ceil() / 10.0),
        None => reply.null("secondsLeft"),
    };
}

pub(super) async fn collection_status(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace: &str = call.subject()?;
    call.finish_arguments()?;
    let Some(collection) = operation.ddl().describe_collection(namespace).await?.filter(|it| it.shard_key.is_some())
    else {
        return Err(Error::new(Code::NamespaceNotSharded, format!("{namespace} is not sharded")).into());
    };
    let mut status = operation.balancer().balancer_status().await?;
    status.misplaced.retain(|(other, _)| other == namespace);
    let groups = operation.ddl().list_groups().await?;
    let drains = groups.iter().any(|group| group.draining && collection.ranges.iter().any(|it| it.group == group.name));
    let is_even = !drains && status.misplaced.is_empty() && status.uneven.iter().all(|(uneven, _)| uneven != namespace);
    call.reply.count("chunkSize", status.settings.range_mib.into()).boolean("balancerCompliant", is_even);
    if !is_even {
        let other = if status.misplaced.is_empty() { "chunksImbalance" } else { "zoneViolation" };
        call.reply.string("firstComplianceViolation", if drains { "draining" } else { other });
    }
    call.reply.boolean("noBalance", collection.is_balancing_off);
    write_misplaced(call.reply, &status.misplaced);
    status.jumbos.retain(|(other, _)| other == namespace);
    write_jumbos(call.reply, &status.jumbos);
    let shares = operation.balancer().shares().await?;
    call.reply.array("groups", shares.iter().filter(|share| share.namespace == namespace), write_share);
    Ok(())
}

pub(super) async fn remove_shard(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name: &str = call.subject()?;
    call.finish_arguments()?;
    let removal = operation.balancer().remove_group(name).await?;
    let (state, message) = match removal.state {
        RemovalState::Started => ("started", "draining started successfully"),
        RemovalState::Ongoing => ("ongoing", "draining ongoing"),
        RemovalState::Completed => ("completed", "removeshard completed successfully"),
    };
    call.reply.string("msg", message).string("state", state).string("shard", name);
    if removal.state == RemovalState::Completed {
        return Ok(());
    }
    // The balancer moves unsharded collections too, so nothing is left for the operator to move.
    call.reply.array("dbsToMove", [""; 0], Writer::string).array("collectionsToMove", [""; 0], Writer::string);
    call.reply.object("remaining", |remaining| {
        remaining.long("chunks", removal.ranges as i64).long("dbs", 0).long("jumboChunks", 0);
        remaining.long("collectionsToMove", removal.unsharded as i64).long("bytes", removal.bytes as i64);
    });
    seconds_left(call.reply, removal.time_left);
    if let Some(obstacle) = &removal.obstacle {
        call.reply.string("note", obstacle);
    }
    Ok(())
}

pub(super) async fn stop_shard_draining(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = call.subject()?;
    call.finish_arguments()?;
    operation.balancer().stop_draining(name).await
}
