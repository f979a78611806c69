//! `hello`: what a driver learns on connecting, and the stream by which it watches the router afterwards.

use std::time::Duration;

use bson::oid::ObjectId;
use bson::{RawBsonRef, RawDocument, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, Error};
use waybill_router::Result;

use crate::call::{BATCH_WRITES_MAX, Call};
use crate::compression::Compressor;
use crate::drivers::Driver;
use crate::frame::MESSAGE_BYTES_MAX;
use crate::leaving::{self, Leaving};
use crate::reply;
use crate::writer::Writer;

/// MongoDB 8.0's: the first with `bulkWrite`. A higher one would only make drivers ask for features that we lack.
const WIRE_VERSION_MAX: i32 = 25;

/// Keeps a client that asks for no wait from making its stream spin.
const STREAM_PAUSE_MIN: Duration = Duration::from_millis(50);
const LEAVING_PAUSE_MS: u64 = 200;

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
    let process_id = reply::process_id(call.worker());
    if let Some(client) = client {
        call.connection.driver.set(Driver::of(client));
    }
    await_change(call, process_id).await?;
    leaving::steer(call, client).await;

    let session_minutes = call.worker().router().config().session_idle_limit.as_secs() / 60;
    let description = rawdoc! {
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
    reply::topology_version(call.reply, call.worker());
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

/// Holds a monitor's request for as long as it allows. A router's description never changes while it runs, so only a
/// client that last heard from another process is answered at once.
///
/// A router that is cut off from the nodes fails it, but never for a stock driver; see `leaving`.
async fn await_change(call: &mut Call<'_>, process_id: ObjectId) -> Result<()> {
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
    if call.connection.driver.get().is_stock() {
        leaving::await_news(call, wait).await;
        return Ok(());
    }
    call.worker().stay_in_touch(wait).await
}

/// From a handshake's `client` field.
pub(crate) fn application_name(client: &RawDocument) -> Option<String> {
    const NAME_BYTES_MAX: usize = 128;
    let name = client.get_document("application").ok()?.get_str("name").ok()?;
    Some(name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
}
