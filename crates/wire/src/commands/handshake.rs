//! `hello`: what a driver learns on connecting, and the stream by which it watches the router afterwards.

use std::time::Duration;

use bson::oid::ObjectId;
use bson::{RawBsonRef, RawDocument, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, Error};
use waybill_router::{Advice, Result};

use crate::call::{BATCH_WRITES_MAX, Call};
use crate::compression::Compressor;
use crate::drivers::{Driver, Role};
use crate::frame::MESSAGE_BYTES_MAX;
use crate::leaving::{self, Leaving};
use crate::writer::Writer;

/// MongoDB 8.0's: the first with `bulkWrite`. A higher one would only make drivers ask for features that we lack.
const WIRE_VERSION_MAX: i32 = 25;

/// Keeps a client that asks for no wait from making its stream spin.
const STREAM_PAUSE_MIN: Duration = Duration::from_millis(50);
const LEAVING_PAUSE_MS: u64 = 200;
/// Half of the shortest time that a stock driver gives a handshake.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(5);

/// Unknown fields are ignored here alone: drivers add them without asking, and rely on that.
pub(super) async fn hello(call: &mut Call<'_>) -> Result<()> {
    let client = call.arguments.optional("client")?;
    if let Some(name) = client.and_then(application_name) {
        let activity = &call.connection.tracker.activity;
        activity.set_peer(waybill_router::Peer { application: Some(name), ..*activity.peer() });
    }
    if call.arguments.optional::<RawBsonRef>("backpressure")?.is_some_and(|it| it != RawBsonRef::Boolean(false)) {
        call.connection.member.note_backs_off();
    }
    let mut process_id = [0; 12];
    process_id[4..].copy_from_slice(&call.worker().router().id().0.to_be_bytes());
    let process_id = ObjectId::from_bytes(process_id);
    if let Some(client) = client {
        call.connection.driver.set(Driver::of(client));
        outwait_cut(call, client).await?;
    }
    await_change(call, process_id, client.is_some()).await?;
    leaving::steer(call, client).await;

    let session_minutes = call.worker().router().config().session_idle_limit.as_secs() / 60;
    let description = rawdoc! {
        "topologyVersion": { "processId": process_id, "counter": 0_i64 },
        "maxBsonObjectSize": DOCUMENT_BYTES_MAX as i32,
        "maxMessageSizeBytes": MESSAGE_BYTES_MAX as i32,
        "maxWriteBatchSize": BATCH_WRITES_MAX as i32,
        "localTime": call.wall_clock(),
        "logicalSessionTimeoutMinutes": session_minutes.max(1) as i32,
        "minWireVersion": 0,
        "maxWireVersion": WIRE_VERSION_MAX,
    };
    call.reply.boolean(if call.name == "hello" { "isWritablePrimary" } else { "ismaster" }, true);
    let role = match &call.worker().router().config().replica_set {
        Some((name, me)) => {
            rawdoc! { "setName": &**name, "hosts": [&**me], "primary": &**me, "me": &**me, "secondary": false }
        }
        // This is what marks a mongos.
        None => rawdoc! { "msg": "isdbgrid" },
    };
    call.reply.fields(&role).fields(&description).count("connectionId", call.connection.serial);
    if call.arguments.loose_flag("helloOk")? {
        call.reply.boolean("helloOk", true);
    }
    if call.arguments.loose_flag("loadBalanced")? {
        call.connection.pinned.borrow_mut().get_or_insert_default();
        // After a network error, a driver drops only those of its connections that have this in common.
        call.reply.fields(&rawdoc! { "serviceId": process_id });
    }
    let mut compressors: Vec<&str> = call.arguments.optional("compression")?.unwrap_or_default();
    compressors.retain(|name| Compressor::NAMES.contains(name));
    if !compressors.is_empty() {
        call.reply.array("compression", compressors, Writer::string);
    }
    if call.is_repeat { Ok(()) } else { Box::pin(super::login::greet(call)).await }
}

/// A command may be waiting for this connection, and its driver spends that command's one retry, or gives it up, if the handshake
/// fails. Every other router may be as cut off as this one, so it first gives the nodes a while to return. A monitor that waits
/// here leaves the router unchosen meanwhile.
async fn outwait_cut(call: &Call<'_>, client: &RawDocument) -> Result<()> {
    let (worker, driver) = (call.worker(), Driver::of(client));
    // Waybill's tools try one router after another, and ask even a cut-off one for the cluster's status.
    if driver == Driver::Own || Role::of(call, client) == Role::Monitor {
        return Ok(());
    }
    leaving::await_nodes(call, CUT_OFF_PATIENCE).await;
    // Java's runs a transaction again after a closed connection, and not after an error. No label would be true of every command.
    let advice = if driver == Driver::Java { Advice::HangUp } else { Advice::None };
    worker.stay_in_touch(Duration::ZERO).await.map_err(|error| waybill_router::Error { advice, ..error })
}

/// Holds a monitor's request for as long as it allows. A router's description never changes while it runs, so only a
/// client that last heard from another process is answered at once.
///
/// A router that is cut off from the nodes fails it, and drivers then choose another.
async fn await_change(call: &mut Call<'_>, process_id: ObjectId, is_first: bool) -> Result<()> {
    let version: Option<&RawDocument> = call.arguments.optional("topologyVersion")?;
    let mut wait = Duration::ZERO;
    match (version, call.arguments.optional("maxAwaitTimeMS")?) {
        (None, None) => {}
        (Some(version), Some(millis)) => {
            call.streams = true;
            call.note_streaming_monitor(Duration::from_millis(millis));
            if call.is_repeat || version.get_object_id("processId").is_ok_and(|known| known == process_id) {
                // A driver acts on its timings only when its monitor hears something.
                let millis = if call.router_is(Leaving::Steering) { LEAVING_PAUSE_MS.min(millis) } else { millis };
                wait = Duration::from_millis(millis).max(STREAM_PAUSE_MIN);
            }
        }
        _ => return Err(Error::new(Code(31368), "topologyVersion and maxAwaitTimeMS must be given together").into()),
    }
    let outcome = call.worker().stay_in_touch(wait).await;
    // A connection's first has waited already.
    if outcome.is_err() && call.connection.driver.get() == Driver::Node && !is_first {
        leaving::await_diversions(call).await;
        return call.worker().stay_in_touch(Duration::ZERO).await;
    }
    outcome
}

/// From a handshake's `client` field.
pub(crate) fn application_name(client: &RawDocument) -> Option<String> {
    const NAME_BYTES_MAX: usize = 128;
    let name = client.get_document("application").ok()?.get_str("name").ok()?;
    Some(name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
}
