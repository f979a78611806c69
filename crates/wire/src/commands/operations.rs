//! `currentOp` and `killOp`, over the commands and open transactions of every router.
//!
//! An `opid` is `router:connection-number` for a command, and `router:session` for a transaction. Users see and kill
//! their own; anything more takes a role on the cluster. With logins, `storedSession` is the session as the cluster
//! knows it, which is not the ID that its client chose.

use std::collections::BTreeMap;
use std::time::Duration;

use bson::{Binary, RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, Uuid, cstr, rawdoc};
use waybill_catalog::{Action, UserName};
use waybill_document::{Filter, field, is_deeper_than, trusted};
use waybill_protocol::{Instant, RouterId, SessionId};
use waybill_router::{OpenTransaction, Result};

use super::collections::matching;
use crate::access::Rights;
use crate::activity::{Activity, InProgress};
use crate::arguments::{Arguments, LooseBool};
use crate::call::Call;
use crate::frontend::Host;
use crate::writer::Writer;

/// Other routers hear of what has run for this long.
const LONG: Duration = Duration::from_millis(400);
const POSTED_MAX: usize = 32;
/// By then a router has posted whatever was under way when the wait began.
const POSTED_WITHIN: Duration = Duration::from_millis(1200);
/// A dead router's operations stay listed for a while, and nobody is there to kill them.
const KILL_PATIENCE: Duration = Duration::from_secs(3);
const KILL_PAUSE: Duration = Duration::from_millis(200);
/// A field of a command that would take it past either is named and left out. So no command can make its router's
/// bulletin too large or too deep to be stored.
const COMMAND_BYTES_MAX: usize = 2 << 10;
const COMMAND_DEPTH_MAX: usize = 64;
const LEFT_OUT_BYTES_MAX: usize = 512;
const OPID_BYTES_MAX: usize = 80;
const REPLY_BYTES_MAX: usize = 15 << 20;

pub(super) async fn current_op(call: &mut Call<'_>) -> Result<()> {
    let all_users = !call.arguments.loose_flag("$ownOps")?;
    call.arguments.ignore::<LooseBool>(&["$all", "$truncateOps"])?;
    let filter = Filter::parse(&call.arguments.take_rest()?)?;
    call.finish_arguments()?;
    let mut bytes = 0;
    let operations = matching(visible(call, all_users, true).await?, &filter)?;
    let fitting = operations.iter().take_while(|operation| {
        bytes += operation.len();
        bytes <= REPLY_BYTES_MAX
    });
    call.reply.array("inprog", fitting.map(|operation| &operation[..]), Writer::document);
    Ok(())
}

/// The documents of a `$currentOp` stage.
pub(super) async fn current_op_stage(call: &Call<'_>, mut options: Arguments<'_>) -> Result<Vec<RawDocumentBuf>> {
    let (all_users, is_local) = (options.flag("allUsers")?, options.flag("localOps")?);
    let wants_idle = options.optional("idleSessions")?.unwrap_or(true);
    options.ignore::<bool>(&["idleConnections", "idleCursors", "backtrace", "truncateOps", "targetAllNodes"])?;
    options.finish()?;
    let mut operations = visible(call, all_users, !is_local).await?;
    operations.retain(|operation| wants_idle || operation.get_bool("active").unwrap_or(true));
    Ok(operations)
}

/// The documents of a `$listLocalSessions` stage: the sessions with a command or a transaction under way here.
pub(super) async fn local_sessions_stage(call: &Call<'_>, mut options: Arguments<'_>) -> Result<Vec<RawDocumentBuf>> {
    let all_users = options.flag("allUsers")?;
    options.finish()?;
    let operations = visible(call, all_users, false).await?;
    let mut sessions: Vec<_> = operations.iter().filter_map(|it| it.get_document("lsid").ok()).collect();
    sessions.sort_by_key(|session| session.as_bytes());
    sessions.dedup();
    Ok(sessions.into_iter().map(|it| rawdoc! { "_id": it.to_owned(), "lastUse": call.wall_clock() }).collect())
}

/// As in MongoDB, it succeeds whether or not there is such an operation, and does not wait for its end.
pub(super) async fn kill_op(call: &mut Call<'_>) -> Result<()> {
    let opid = match call.arguments.required("op")? {
        RawBsonRef::String(opid) => opid,
        // No operation has a number for its ID.
        number => call.arguments.convert::<i64>("op", number).map(|_| "")?,
    };
    call.finish_arguments()?;
    let may_kill_any = |user: &Rights| user.may_run(Action::ManageHosts, "killop");
    if !call.user_may(may_kill_any)
        && !visible(call, false, true).await?.iter().any(|it| it.get_str("opid").ok() == Some(opid))
    {
        call.require(may_kill_any)?;
    }
    if !kill_here(&call.connection.host, opid) {
        request_kill(&call.connection.host, opid).await?;
    }
    call.reply.string("info", "attempting to kill op");
    Ok(())
}

/// Which of other routers' operations a kill is to reach.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    /// Those that they have posted already. Test suites kill all sessions between tests, and must not wait each time.
    Posted,
    All,
}

/// Interrupts the sessions' commands and aborts their transactions on every router, and closes their cursors on this.
pub(super) async fn kill_sessions_where(
    call: &Call<'_>,
    reach: Reach,
    is_doomed: impl Fn(SessionId) -> bool,
) -> Result<()> {
    let (host, worker) = (&call.connection.host, call.worker());
    let doomed = |operations: Vec<RawDocumentBuf>| -> Vec<String> {
        let unwarned = operations.iter().filter(|it| it.get_bool("killPending").ok() != Some(true));
        let doomed = unwarned.filter(|it| stored_session(it).is_some_and(&is_doomed));
        doomed.filter_map(|it| it.get_str("opid").ok().map(str::to_owned)).collect()
    };
    for opid in doomed(all_local(host)) {
        kill_here(host, &opid);
    }
    worker.end_sessions_where(&is_doomed);

    if reach == Reach::All {
        worker.sleep(POSTED_WITHIN).await;
    }
    let give_up_at = worker.now().instant + KILL_PATIENCE;
    loop {
        let left = doomed(worker.others_operations().await.unwrap_or_default());
        if left.is_empty() || worker.now().instant >= give_up_at {
            return Ok(());
        }
        for opid in left {
            request_kill(host, &opid).await?;
        }
        worker.sleep(KILL_PAUSE).await;
    }
}

/// The sessions, anyone's, whose commands are listed with one of these for their `lsid`.
pub(super) async fn sessions_listed_as(call: &Call<'_>, shown: &[SessionId]) -> Result<Vec<SessionId>> {
    call.require(|user| user.may_run(Action::ManageHosts, "killAnySession"))?;
    let mut operations = all_local(&call.connection.host);
    operations.extend(call.worker().others_operations().await.into_iter().flatten());
    let listed = operations.iter().filter(|it| session_under(it, "lsid").is_some_and(|id| shown.contains(&id)));
    Ok(listed.filter_map(|it| stored_session(it)).collect())
}

pub(crate) fn stored_session(operation: &RawDocument) -> Option<SessionId> {
    session_under(operation, "storedSession").or_else(|| session_under(operation, "lsid"))
}

fn session_under(document: &RawDocument, name: &str) -> Option<SessionId> {
    document.get_document(name).ok()?.get_binary("id").ok()?.bytes.try_into().ok().map(SessionId)
}

/// This router's commands and transactions that have been running for a while.
pub(crate) fn long_operations(host: &Host, each_max: usize) -> Vec<RawDocumentBuf> {
    local(host, Instant(host.worker.now().instant.0.saturating_sub(LONG)), each_max)
}

/// Returns whether the catalog may now hold a bulletin of this router's.
pub(crate) async fn post_long_operations(host: &Host, had_posted: bool) -> bool {
    let long = long_operations(host, POSTED_MAX);
    if long.is_empty() && !had_posted {
        return false;
    }
    let has_any = !long.is_empty();
    let long = long.into_iter().map(|operation| without_zoned_values(host, operation));
    let Ok(doomed) = host.worker.post_operations(long.collect()).await else { return true };
    for opid in doomed {
        kill_here(host, &opid);
    }
    has_any
}

/// The catalog's disks are outside every key zone, so they get only the name of a command that may have a zone's values.
fn without_zoned_values(host: &Host, operation: RawDocumentBuf) -> RawDocumentBuf {
    let command = operation.get_document("command").ok();
    let command =
        command.filter(|_| operation.get_str("ns").is_ok_and(|namespace| host.worker.may_be_zoned(namespace)));
    let Some((name, subject)) = command.and_then(|command| command.iter().flatten().next()) else { return operation };
    let bare = RawDocumentBuf::from_iter([(name, subject.as_str().map_or(RawBsonRef::Int32(1), RawBsonRef::String))]);
    let fields = operation.iter().flatten();
    fields.map(|(name, value)| (name, if name == "command" { RawBsonRef::Document(&bare) } else { value })).collect()
}

/// Whether the operation is this router's.
fn kill_here(host: &Host, opid: &str) -> bool {
    let Some(name) = opid.strip_prefix(&opid_prefix(host)) else { return false };
    let command = || name.split_once('-').and_then(|(connection, n)| connection.parse().ok().zip(n.parse().ok()));
    let transaction =
        || name.split_once('/').and_then(|(session, n)| Uuid::parse_str(session).ok().zip(n.parse().ok()));
    if let Some((session, number)) = transaction() {
        host.worker.kill_transaction(waybill_protocol::TransactionId { session: SessionId(session.bytes()), number });
    } else if let Some((connection, number)) = command() {
        host.shared.activities.kill(connection, number);
    }
    true
}

async fn request_kill(host: &Host, opid: &str) -> Result<()> {
    let router = opid.split_once(':').filter(|_| opid.len() <= OPID_BYTES_MAX);
    match router.and_then(|(router, _)| u64::from_str_radix(router, 16).ok()) {
        Some(router) => host.worker.request_kill(RouterId(router), opid).await,
        None => Ok(()),
    }
}

fn opid_prefix(host: &Host) -> String {
    format!("{:016x}:", host.worker.router().id().0)
}

async fn visible(call: &Call<'_>, all_users: bool, everywhere: bool) -> Result<Vec<RawDocumentBuf>> {
    if all_users {
        call.require(|user| user.may_run(Action::Monitor, "inprog"))?;
    }
    let mut operations = all_local(&call.connection.host);
    if everywhere {
        operations.extend(call.worker().others_operations().await.into_iter().flatten());
    }
    if !all_users && call.connection.enforces_access() {
        let own = call.connection.login.borrow().account.as_deref().map(users);
        let owner = call.connection.owner();
        operations.retain(|operation| match operation.get_array("effectiveUsers") {
            Ok(users) => Some(users) == own.as_deref(),
            Err(_) => owner.zip(stored_session(operation)).is_some_and(|(owner, session)| owner.owns(session)),
        });
    }
    Ok(operations)
}

fn all_local(host: &Host) -> Vec<RawDocumentBuf> {
    // Another thread's clock may be a little ahead of this one's.
    local(host, host.worker.now().instant + LONG, usize::MAX)
}

/// The commands, and then the transactions, that had begun by `time`.
fn local(host: &Host, time: Instant, each_max: usize) -> Vec<RawDocumentBuf> {
    let mut commands = host.shared.activities.started_by(time);
    commands.sort_by_key(|(.., running)| running.started);
    let mut transactions = host.worker.idle_transactions(time);
    transactions.sort_by_key(|transaction| transaction.began);
    keep_fair_share(&mut commands, each_max, |(.., running)| {
        running.account.as_ref().map(|it| UserName::clone(&it.name))
    });
    if transactions.len() > each_max {
        let user_of = host.worker.users_by_session();
        keep_fair_share(&mut transactions, each_max, |transaction| user_of(transaction.id.session));
    }
    let commands = commands.iter().map(|(serial, activity, it)| of_command(host, *serial, activity, it));
    commands.chain(transactions.iter().map(|it| of_transaction(host, it))).collect()
}

/// Shares the places evenly among databases, whose owners can make any number of users, and then among each one's users.
fn keep_fair_share<T>(items: &mut Vec<T>, count_max: usize, user: impl Fn(&T) -> Option<UserName>) {
    if items.len() > count_max {
        interleave(items, &user);
        interleave(items, |item| user(item).map(|user| user.database));
        items.truncate(count_max);
    }
}

/// Each holder's first, then each holder's second, and so on.
fn interleave<T, H: Ord>(items: &mut [T], holder: impl Fn(&T) -> H) {
    let mut counts = BTreeMap::new();
    items.sort_by_cached_key(|item| *counts.entry(holder(item)).and_modify(|count| *count += 1).or_insert(0_usize));
}

fn of_command(host: &Host, connection: u64, activity: &Activity, running: &InProgress) -> RawDocumentBuf {
    let (body, age) = (trusted(&running.body), host.worker.now().instant.0.saturating_sub(running.started.0));
    let kind = match running.command.name {
        "find" => "query",
        "getMore" => "getmore",
        "delete" => "remove",
        name @ ("insert" | "update") => name,
        _ => "command",
    };
    let subject =
        if kind == "getmore" { field(body, "collection") } else { body.iter().flatten().next().map(|it| it.1) };
    let collection = subject.and_then(RawBsonRef::as_str).unwrap_or("$cmd");
    let mut entry = rawdoc! {
        "type": "op",
        "host": host.shared.machine.address.as_str(),
        "desc": format!("conn{connection}"),
        "connectionId": connection as i64,
        "active": true,
        "opid": format!("{}{connection}-{}", opid_prefix(host), running.number),
        "secs_running": age.as_secs() as i64,
        "microsecs_running": age.as_micros() as i64,
        "op": kind,
        "ns": format!("{:.64}.{collection:.255}", body.get_str("$db").unwrap_or("admin")),
        "command": abridged(body),
        "killPending": activity.is_killed(),
    };
    describe_peer(&activity.peer(), &mut entry);
    if let Some(account) = &running.account {
        entry.append(cstr!("effectiveUsers"), users(account));
        if let Some(given) = session_under(body, "lsid").filter(|_| host.worker.router().config().access.is_enforced) {
            let stored = Uuid::from_bytes(account.owner.session(given).0);
            entry.append(cstr!("storedSession"), rawdoc! { "id": Binary::from_uuid(stored) });
        }
    }
    if let Some(session) = session_under(body, "lsid") {
        entry.append(cstr!("lsid"), rawdoc! { "id": Binary::from_uuid(Uuid::from_bytes(session.0)) });
    }
    if let (Ok(number), Some(_)) = (body.get_i64("txnNumber"), field(body, "autocommit")) {
        entry.append(cstr!("transaction"), rawdoc! { "parameters": { "txnNumber": number, "autocommit": false } });
    }
    entry
}

fn of_transaction(host: &Host, transaction: &OpenTransaction) -> RawDocumentBuf {
    let (session, number) = (Uuid::from_bytes(transaction.id.session.0), transaction.id.number);
    let age = host.worker.now().instant.0.saturating_sub(transaction.began.0);
    let mut entry = rawdoc! {
        "type": "idleSession",
        "host": host.shared.machine.address.as_str(),
        "desc": "inactive transaction",
        "active": false,
        "opid": format!("{}{session}/{number}", opid_prefix(host)),
        "lsid": { "id": Binary::from_uuid(session) },
        "transaction": {
            "parameters": { "txnNumber": number as i64, "autocommit": false },
            "timeOpenMicros": age.as_micros() as i64,
        },
    };
    transaction.peer.iter().for_each(|peer| describe_peer(peer, &mut entry));
    entry
}

fn describe_peer(peer: &waybill_router::Peer, entry: &mut RawDocumentBuf) {
    entry.append(cstr!("client"), peer.address.to_string());
    peer.application.iter().for_each(|name| entry.append(cstr!("appName"), name.as_str()));
}

fn users(account: &waybill_router::Account) -> RawArrayBuf {
    [rawdoc! { "user": account.name.user.as_str(), "db": account.name.database.as_str() }].into_iter().collect()
}

/// Without secrets, and small enough to list by the thousand.
fn abridged(command: &RawDocument) -> RawDocumentBuf {
    let (mut shown, mut left_out) = (RawDocumentBuf::new(), String::new());
    for (name, value) in command.iter().flatten() {
        if matches!(
            name.as_str(),
            "pwd" | "credentials" | "payload" | "speculativeAuthenticate" | "users" | "$clusterTime" | "recoveryToken"
        ) {
            continue;
        }
        let alone = RawDocumentBuf::from_iter([(name, value)]);
        let fits = shown.as_bytes().len() + alone.as_bytes().len() <= COMMAND_BYTES_MAX;
        if fits && !is_deeper_than(&alone, COMMAND_DEPTH_MAX) {
            shown.append(name, value);
        } else if left_out.len() < LEFT_OUT_BYTES_MAX {
            left_out += &format!("{:.32} ", name.as_str());
        } else {
            break;
        }
    }
    if !left_out.is_empty() {
        shown.append(cstr!("$truncated"), left_out.trim_end());
    }
    shown
}

#[test]
fn one_databases_many_users_hide_nobody_else() {
    let alice = UserName::new("alice", "freight");
    let mut users: Vec<_> = (0..100).map(|n| UserName::new(&format!("u{n}"), "shop")).chain([alice.clone()]).collect();
    keep_fair_share(&mut users, POSTED_MAX, |user| Some(user.clone()));
    assert!(users.len() == POSTED_MAX && users.contains(&alice));
}
