//! What drivers, shells and monitors ask about the router itself. These change nothing, so the options that would only
//! trim or extend their replies are ignored.

use std::env::consts::{ARCH, OS};
use std::sync::atomic::Ordering;

use bson::{RawBsonRef, RawDocumentBuf, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, Error};
use waybill_router::{HoldPoint, Result};

use super::{Kind, NAMES, named};
use crate::activity::{COUNTERS, OPCOUNTERS};
use crate::call::Call;
use crate::stable_api;
use crate::writer::Writer;

/// The MongoDB release whose behaviour drivers should expect.
const COMPATIBLE_VERSION: &str = "8.0.0";

pub(super) async fn ping(_: &mut Call<'_>) -> Result<()> {
    Ok(())
}

pub(super) async fn build_info(call: &mut Call<'_>) -> Result<()> {
    call.reply.fields(&rawdoc! {
        "version": COMPATIBLE_VERSION,
        "versionArray": [8, 0, 0, 0],
        "waybillVersion": env!("CARGO_PKG_VERSION"),
        "modules": [],
        "bits": usize::BITS as i32,
        "debug": cfg!(debug_assertions),
        "maxBsonObjectSize": DOCUMENT_BYTES_MAX as i32,
    });
    Ok(())
}

pub(super) async fn get_cmd_line_opts(call: &mut Call<'_>) -> Result<()> {
    let test_commands = if call.worker().router().config().test_commands { "1" } else { "0" };
    let mut parsed = rawdoc! { "setParameter": { "enableTestCommands": test_commands } };
    if call.connection.enforces_access() {
        parsed.append(bson::cstr!("security"), rawdoc! { "authorization": "enabled" });
    }
    call.reply.fields(&rawdoc! { "argv": [], "parsed": parsed });
    Ok(())
}

pub(super) async fn get_log(call: &mut Call<'_>) -> Result<()> {
    match call.subject()? {
        "*" => call.reply.fields(&rawdoc! { "names": ["global", "startupWarnings"] }),
        "global" => {
            let (total, lines) =
                call.connection.host.shared.process.as_ref().map(|it| it.recent_log()).unwrap_or_default();
            call.reply.count("totalLinesWritten", total).array("log", lines.iter().map(String::as_str), Writer::string)
        }
        "startupWarnings" => call.reply.fields(&rawdoc! { "totalLinesWritten": 0, "log": [] }),
        name => return Err(Error::unsupported(format_args!("reading the log '{name}' with getLog")).into()),
    };
    Ok(())
}

pub(super) async fn get_parameter(call: &mut Call<'_>) -> Result<()> {
    let config = call.worker().router().config();
    let parameters = rawdoc! {
        "featureCompatibilityVersion": { "version": "8.0" },
        "enableTestCommands": config.test_commands,
        "authenticationMechanisms": [waybill_scram::MECHANISM],
        "requireApiVersion": false,
        "transactionLifetimeLimitSeconds": call.worker().router().tuning().transaction_lifetime.as_secs() as i64,
        "cursorTimeoutMillis": config.cursor_idle_limit.as_millis() as i64,
    };
    let wants_all = match call.subject.get() {
        RawBsonRef::Document(options) => options.get_bool("allParameters").unwrap_or(false),
        subject => subject.as_str() == Some("*"),
    };
    let wanted: RawDocumentBuf = (parameters.iter().flatten())
        .filter(|(name, _)| wants_all || call.arguments.peek(name.as_str()).is_some())
        .collect();
    if wanted.is_empty() {
        return Err(Error::new(Code::InvalidOptions, "no option found to get").into());
    }
    call.reply.fields(&wanted);
    Ok(())
}

pub(super) async fn host_info(call: &mut Call<'_>) -> Result<()> {
    let machine = &call.connection.host.shared.machine;
    let system = rawdoc! {
        "currentTime": call.wall_clock(),
        "hostname": machine.address.as_str(),
        "cpuAddrSize": usize::BITS as i32,
        "memSizeMB": (machine.memory_bytes >> 20) as i64,
        "numCores": machine.cores as i32,
        "cpuArch": ARCH,
    };
    call.reply.fields(&rawdoc! { "system": system, "os": { "type": OS }, "extra": {} });
    Ok(())
}

/// These are not defaults so much as the only concerns that Waybill has.
pub(super) async fn get_default_concerns(call: &mut Call<'_>) -> Result<()> {
    call.reply.fields(&rawdoc! {
        "defaultReadConcern": { "level": "majority" },
        "defaultWriteConcern": { "w": "majority", "wtimeout": 0 },
        "defaultReadConcernSource": "implicit",
        "defaultWriteConcernSource": "implicit",
    });
    Ok(())
}

/// Every acknowledged write has been synced already.
pub(super) async fn fsync(call: &mut Call<'_>) -> Result<()> {
    if call.arguments.loose_flag("lock")? {
        return Err(Error::unsupported("fsync with lock; `waybill backup` needs no lock").into());
    }
    Ok(())
}

/// As on a mongos, the profiler is always off.
pub(super) async fn profile(call: &mut Call<'_>) -> Result<()> {
    if call.subject::<i64>()? > 0 || call.arguments.finish().is_err() {
        return Err(Error::unsupported("the profiler; use $queryStats, or the slow log and slow_command_ms").into());
    }
    call.reply.int("was", 0);
    Ok(())
}

/// A group turns a stale route away, so there is never a reason to drop one.
pub(super) async fn flush_router_config(_: &mut Call<'_>) -> Result<()> {
    Ok(())
}

pub(super) async fn is_db_grid(call: &mut Call<'_>) -> Result<()> {
    call.reply.int("isdbgrid", 1);
    Ok(())
}

pub(super) async fn list_commands(call: &mut Call<'_>) -> Result<()> {
    let test_commands = call.worker().router().config().test_commands;
    let commands = NAMES.iter().filter_map(|name| named(name));
    call.reply.object("commands", |list| {
        for command in commands.filter(|command| test_commands || command.kind != Kind::Test) {
            list.object(command.name, |entry| {
                entry.string("help", "").boolean("adminOnly", command.admin_only);
                entry.array("apiVersions", stable_api::includes(command.name).then_some("1"), Writer::string);
            });
        }
    });
    Ok(())
}

pub(super) async fn server_status(call: &mut Call<'_>) -> Result<()> {
    let (router, shared) = (call.worker().router(), &call.connection.host.shared);
    let (stats, uptime) = (router.stats(), call.worker().now().instant.0);
    let (machine, connections) = (&shared.machine, shared.connections_open.load(Ordering::Relaxed));
    let status = rawdoc! {
        "host": machine.address.as_str(),
        "version": COMPATIBLE_VERSION,
        "process": "mongos",
        "cluster": machine.cluster.as_str(),
        "pid": i64::from(machine.pid),
        // A double, but mongostat fails on a fraction.
        "uptime": uptime.as_secs() as f64,
        "uptimeMillis": uptime.as_millis() as i64,
        "uptimeEstimate": uptime.as_secs() as i64,
        "localTime": call.wall_clock(),
        "mem": { "bits": usize::BITS as i32, "resident": machine.resident_bytes.map_or(0, |it| it() >> 20) as i64 },
        "connections": {
            "current": connections as i64,
            "available": (machine.connections_max as u64).saturating_sub(connections) as i64,
            "active": shared.activities.started_by(call.worker().now().instant).len() as i64,
            "totalCreated": shared.connections_opened.load(Ordering::Relaxed) as i64,
        },
        "logicalSessionRecordCache": { "activeSessionsCount": stats.sessions as i64 },
        "metrics": {
            "cursor": { "open": { "total": stats.open_cursors as i64 } },
            "queryStats": { "numEvicted": shared.queries.dropped_shapes() as i64 },
        },
        "transactions": {
            "currentOpen": stats.open_transactions as i64,
            "totalCommitted": stats.transactions_committed as i64,
            "totalAborted": stats.transactions_aborted as i64,
            "snapshotsAdvanced": stats.snapshots_advanced as i64,
            "rerunsHeld": stats.reruns_held as i64,
            "doubtsSettled": stats.doubts_settled as i64,
        },
    };
    call.reply.fields(&status);
    let counts = shared.activities.counts();
    for (section, places) in [("opcounters", 0..OPCOUNTERS), ("network", OPCOUNTERS..COUNTERS.len())] {
        call.reply.object(section, |counters| {
            for place in places {
                counters.long(COUNTERS[place], counts[place] as i64);
            }
        });
    }
    let refused = shared.missing_features.counts().into_iter().filter(|(_, count)| *count > 0);
    call.reply.array("refusedFeatures", refused, |array, place, (feature, count)| {
        array.object(place, |entry| {
            entry.string("feature", &feature).count("count", count);
        })
    });
    if router.config().test_commands {
        call.reply.object("parked", |parked| {
            for point in HoldPoint::ALL {
                parked.count(point.name(), router.parked(point));
            }
        });
    }
    Ok(())
}
