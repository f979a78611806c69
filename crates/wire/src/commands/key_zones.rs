//! Key zones, and turning one collection's balancing off.

use bson::{RawBsonRef, RawDocument, doc};
use waybill_catalog::{Action, GroupEntry, Misplaced, STAGING_DATABASE, database_of};
use waybill_document::{Error, trusted};
use waybill_protocol::Document;
use waybill_router::{Operation, Result};

use crate::audit::{Category, Change};
use crate::call::{Call, writable};
use crate::writer::Writer;

/// Keeps a reply within one document.
const MISPLACED_SHOWN_MAX: usize = 100;

pub(super) async fn add_shard(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (group, zone) = (call.subject()?, call.arguments.required("zone")?);
    call.finish_arguments()?;
    operation.ddl().add_group_to_key_zone(group, zone).await
}

pub(super) async fn remove_shard(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (group, zone) = (call.subject()?, call.arguments.required("zone")?);
    call.finish_arguments()?;
    operation.ddl().remove_group_from_key_zone(group, zone).await
}

pub(super) async fn update_range(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    require_placing(call)?;
    let namespace = writable(call.subject()?)?;
    let (min, max) = (call.arguments.required("min")?, call.arguments.required("max")?);
    // Only a null removes the range. A `zone` that was forgotten must not.
    let is_null = call.arguments.refuse_null(&["zone"]).is_err();
    let zone = if is_null { call.arguments.optional("zone")? } else { Some(call.arguments.required("zone")?) };
    call.finish_arguments()?;
    operation.ddl().set_zone_range(namespace, min, max, zone).await
}

pub(super) async fn configure_balancing(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    require_placing(call)?;
    let namespace = writable(call.subject()?)?;
    let is_on = call.arguments.optional("enableBalancing")?;
    call.finish_arguments()?;
    let is_on = is_on.ok_or_else(|| call.arguments.missing("enableBalancing"))?;
    operation.ddl().set_collection_balancing(namespace, is_on).await
}

/// A restore may place only what it is loading, and nobody else may, since a range makes its collection.
fn require_placing(call: &mut Call<'_>) -> Result<()> {
    let is_staged = call.subject().is_ok_and(|namespace| database_of(namespace) == STAGING_DATABASE);
    call.require(|user| user.may_on_cluster(if is_staged { Action::Restore } else { Action::ManageCluster }))?;
    Ok(())
}

/// What `sh.disableBalancing` and `sh.enableBalancing` send: `update` on `config.collections`.
pub(super) async fn update_collections(
    call: &mut Call<'_>,
    operation: &mut Operation,
    updates: &[Document],
) -> Result<()> {
    call.require(|user| user.may_on_cluster(Action::ManageCluster))?;
    call.arguments.ignore::<bool>(&["ordered"])?;
    call.finish_arguments()?;
    let changes: Option<Vec<_>> = updates.iter().map(|statement| balancing_change(trusted(statement))).collect();
    let other = || Error::unsupported("an update of config.collections that does not just set one _id's noBalance");
    let (mut matched, mut modified) = (0, 0);
    for (namespace, is_off) in changes.ok_or_else(other)? {
        let is_sharded =
            operation.ddl().describe_collection(writable(namespace)?).await?.is_some_and(|it| it.shard_key.is_some());
        let change = Change::found(Category::Cluster, call, doc! { "collection": namespace, "noBalance": is_off });
        // Even one that matches nothing needs its receipt.
        let is_modified =
            change.around(Box::pin(operation.ddl().update_collection_balancing(namespace, !is_off))).await?;
        matched += u64::from(is_sharded || is_modified);
        modified += u64::from(is_modified);
    }
    call.reply.count("n", matched).count("nModified", modified);
    Ok(())
}

fn balancing_change(statement: &RawDocument) -> Option<(&str, bool)> {
    let namespace = sole_field(statement.get_document("q").ok()?, "_id")?.as_str()?;
    let fields = sole_field(statement.get_document("u").ok()?, "$set")?.as_document()?;
    Some((namespace, sole_field(fields, "noBalance")?.as_bool()?))
}

fn sole_field<'a>(document: &'a RawDocument, name: &str) -> Option<RawBsonRef<'a>> {
    waybill_document::field(document, name).filter(|_| document.iter().count() == 1)
}

pub(super) fn write_misplaced(reply: &mut Writer, misplaced: &[(String, Misplaced)]) {
    reply.count("rangesOutOfPlace", misplaced.len() as u64);
    reply.array("outOfPlace", misplaced.iter().take(MISPLACED_SHOWN_MAX), |list, place, (namespace, it)| {
        list.object(place, |entry| {
            entry.string("ns", namespace).document("min", &it.range.min).document("max", &it.range.max);
            entry.string("zone", &it.range.zone).string("group", &GroupEntry::name_of(it.group));
        })
    });
}
