//! The end of a transaction, its status, and the commands about sessions.

use std::collections::BTreeSet;

use bson::{RawArray, RawBsonRef, Uuid, rawdoc};
use waybill_catalog::{Action, UserName};
use waybill_document::{Code, Error};
use waybill_protocol::{SessionId, TransactionId};
use waybill_router::{Advice, Asker, Inquiry, Owner, Result, Sought, Status};

use super::operations::{Reach, kill_sessions_where, sessions_listed_as};
use crate::call::Call;

pub(super) async fn commit_transaction(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let id = call.options.transaction(call.name)?;
    pace_inquiry(call, Some(id)).await?;
    let (worker, token) = (call.worker(), call.options.recovery_token());
    let is_repeat = !worker.has_open(id);
    let outcome = loop {
        let epoch = worker.recovery().epoch_began();
        let outcome = worker.commit_transaction(id, token.clone(), call.options.time_limit).await;
        if !is_repeat || outcome.is_err() {
            break outcome;
        }
        Box::pin(check_not_erased(call, id, Advice::RepeatCommit)).await?;
        if worker.recovery().epoch_began() == epoch {
            break outcome;
        }
    };
    let is_aborted = outcome.as_ref().is_err_and(|error| error.cause.code == Code::NoSuchTransaction);
    if is_aborted && Box::pin(was_restored(call, id, Advice::RepeatCommit)).await? { Ok(()) } else { outcome }
}

pub(super) async fn abort_transaction(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let id = call.options.transaction(call.name)?;
    pace_inquiry(call, Some(id)).await?;
    let outcome = call.worker().abort_transaction(id, call.options.recovery_token(), call.options.time_limit).await;
    if outcome.as_ref().is_err_and(|error| error.cause.code == Code::TransactionCommitted) {
        Box::pin(check_not_erased(call, id, Advice::None)).await?;
    }
    let is_aborted = outcome.as_ref().err().is_none_or(|error| error.cause.code == Code::NoSuchTransaction);
    if is_aborted && Box::pin(was_restored(call, id, Advice::None)).await? {
        return Err(Error::new(Code::TransactionCommitted, format!("transaction {} has committed", id.number)).into());
    }
    outcome
}

/// A client that is told that a transaction has aborted runs it again, so it must not be one whose writes were restored.
async fn was_restored(call: &Call<'_>, id: TransactionId, if_pending: Advice) -> Result<bool> {
    let inquiry = inquiry_about(call, id);
    // What ran here may have been a replay.
    if inquiry.ran_here && !call.worker().may_be_restored_for(inquiry.given, inquiry.user.as_deref()) {
        return Ok(false);
    }
    is_committed(call.worker().restored_status(&inquiry).await?, if_pending)
}

/// A client that is told again that a transaction has committed counts on its writes, so a restore must not have erased them.
async fn check_not_erased(call: &Call<'_>, id: TransactionId, if_pending: Advice) -> Result<()> {
    is_committed(call.worker().confirm_commit(&inquiry_about(call, id)).await?, if_pending).map(drop)
}

/// Every advice to run a transaction again passes here, since it says that the ID has not committed.
pub(crate) async fn confirm_rerun(call: &Call<'_>, error: waybill_router::Error) -> waybill_router::Error {
    let Ok(id) = call.options.transaction(call.name) else { return error };
    match call.worker().check_not_put_back(id).await {
        Ok(()) => error,
        Err(cause) => {
            let advice = match cause.code {
                _ if call.name == "commitTransaction" => Advice::RepeatCommit,
                Code::HostUnreachable => Advice::HangUp,
                _ => Advice::None,
            };
            waybill_router::Error { cause, advice }
        }
    }
}

fn inquiry_about(call: &Call<'_>, id: TransactionId) -> Inquiry {
    let given = TransactionId { session: call.options.given_session.unwrap_or(id.session), ..id };
    let (user, ran_here) =
        (call.connection.user_name(), call.worker().ran_here(id, call.options.recovery_token().as_ref()));
    Inquiry { given, sought: Sought::Transaction, may_ask_of_others: user.is_none(), user, ran_here }
}

fn is_committed(status: Status, if_pending: Advice) -> Result<bool> {
    if status == Status::Pending {
        let cause = Error::new(Code::HostUnreachable, "the catalog's group has no primary");
        return Err(waybill_router::Error { cause, advice: if_pending });
    }
    Ok(status == Status::Committed)
}

/// `{transactionStatus: 1, sessionId, transactionNumber}` gives a `status`: `committed`, `aborted`, or `pending` while
/// a group that is needed has no primary. Asking aborts a transaction that is still open. With `settle: false` it only
/// looks, and may say `unsettled`. A `recoveryToken` spares asking every group. The session is the one that `user:
/// {user, db}` or `asStored` points to, or else that of whoever has used its ID.
pub(super) async fn transaction_status(call: &mut Call<'_>) -> Result<()> {
    let given = call.arguments.required("sessionId")?;
    let mut whose = call.connection.user_name();
    let mut is_anothers = false;
    let named = match call.arguments.optional("user")? {
        // As `clusterStatus` shows it. That may be anyone's, and cannot be turned back into the ID that its client used.
        None if call.arguments.optional("asStored")? == Some(true) => {
            call.require(|user| user.may_on_cluster(Action::ManageHosts))?;
            Some(given)
        }
        None => None,
        Some(user) => match &named_owners(call, user).await?[..] {
            [(name, owner)] => {
                is_anothers = whose.replace(name.clone().into()).as_deref() != Some(name);
                // `currentOp` and `clusterStatus` show an open transaction's session as it is stored, with its user's tag.
                Some(if owner.owns(given) { given } else { owner.session(given) })
            }
            _ => return Err(Error::new(Code::BadValue, "name one user").into()),
        },
    };
    let id = TransactionId { session: named.unwrap_or(given), number: call.arguments.required("transactionNumber")? };
    let settles = call.arguments.optional("settle")?.unwrap_or(true);
    call.finish_arguments()?;
    pace_inquiry(call, None).await?;
    let (worker, token) = (call.worker(), call.options.recovery_token());
    // A user who has been named is the only one meant.
    let may_ask_of_others =
        named.is_none_or(|it| it == given) && call.user_may(|it| it.may_on_cluster(Action::ManageHosts));
    let own = TransactionId { session: named.unwrap_or_else(|| call.connection.own_session(given)), ..id };
    let (given, ran_here) = (TransactionId { session: given, ..id }, worker.ran_here(own, token.as_ref()));
    let inquiry = Inquiry { given, sought: Sought::TransactionOrWrite, user: whose, may_ask_of_others, ran_here };
    let is_in_session = call.options.given_session == Some(given.session);
    let asker = Asker { owner: call.connection.owner(), is_in_session, settles };
    let here = loop {
        let epoch = worker.recovery().epoch_began();
        let here = if named.is_some() {
            Box::pin(worker.status_as_asked(asker, id, token.clone())).await
        } else {
            Box::pin(worker.status_for(asker, &inquiry, token.clone())).await
        };
        if here != Ok(Status::Committed) {
            break here;
        }
        let confirmed = Box::pin(worker.confirm_commit(&inquiry)).await?;
        if worker.recovery().epoch_began() == epoch {
            break Ok(confirmed);
        }
    };
    let status = match here {
        Ok(here @ (Status::Aborted | Status::Unsettled)) => match Box::pin(worker.restored_status(&inquiry)).await? {
            Status::Aborted if is_anothers => {
                Box::pin(worker.unless_user_is_unknown(here, &inquiry, id.session)).await?
            }
            Status::Aborted => here,
            restored => restored,
        },
        // Nobody has used the session here, so only a backup can tell whose it is.
        // One may know what a lost group knew, too.
        Err(refusal) if matches!(refusal.cause.code, Code::Unauthorized | Code::OutcomeUnknown) => {
            Box::pin(worker.restored_status(&inquiry))
                .await
                .ok()
                .filter(|it| *it == Status::Committed)
                .ok_or(refusal)?
        }
        here => here?,
    };
    let status = match status {
        Status::Committed => "committed",
        Status::Aborted => "aborted",
        Status::Pending => "pending",
        Status::Unsettled => "unsettled",
    };
    call.reply.string("status", status);
    Ok(())
}

/// Settling a transaction leaves a record for good, so a user who cannot otherwise fill a disk must do it slowly. Ending
/// one that this router has in hand leaves none.
async fn pace_inquiry(call: &Call<'_>, ending: Option<TransactionId>) -> Result<()> {
    let (connection, worker) = (call.connection, call.worker());
    let is_in_hand = |id| worker.knows_transaction(id, call.options.recovery_token().as_ref());
    if !connection.may_change_anything() && !ending.is_some_and(is_in_hand) {
        worker.sleep(connection.host.shared.inquiries.take_turn(worker.now().instant)?).await;
    }
    Ok(())
}

/// Drivers invent their own IDs, and a session begins with its first use. This only invents one for other clients.
pub(super) async fn start_session(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let worker = call.worker();
    let id = Uuid::from_bytes((u128::from(worker.random()) << 64 | u128::from(worker.random())).to_be_bytes());
    call.reply.fields(&rawdoc! { "id": { "id": bson::Binary::from_uuid(id) } });
    call.reply.count("timeoutMinutes", worker.router().config().session_idle_limit.as_secs() / 60);
    Ok(())
}

/// This keeps `noCursorTimeout` cursors alive. Transactions have a limit of their own, and outcomes outlive sessions.
pub(super) async fn refresh_sessions(call: &mut Call<'_>) -> Result<()> {
    let given: Vec<SessionId> = call.subject()?;
    call.finish_arguments()?;
    let sessions: Vec<_> = given.into_iter().map(|id| call.connection.own_session(id)).collect();
    call.worker().refresh_sessions(&sessions, call.options.time_limit).await
}

pub(super) async fn end_sessions(call: &mut Call<'_>) -> Result<()> {
    let given: Vec<SessionId> = call.subject()?;
    call.finish_arguments()?;
    let sessions: Vec<_> = given.into_iter().map(|id| call.connection.own_session(id)).collect();
    call.worker().end_sessions(&sessions);
    Box::pin(call.worker().abandon_transactions_of(&sessions)).await;
    Ok(())
}

/// An empty list means all of the caller's sessions, and without users that is everyone's.
pub(super) async fn kill_sessions(call: &mut Call<'_>) -> Result<()> {
    let (given, owner) = (call.subject::<Vec<SessionId>>()?, call.connection.owner());
    call.finish_arguments()?;
    if given.is_empty() {
        return kill_sessions_where(call, Reach::Posted, |session| owner.is_none_or(|it| it.owns(session))).await;
    }
    kill_named(call, &given).await
}

/// Those of the users that it lists, or with an empty list everyone's.
pub(super) async fn kill_all_sessions(call: &mut Call<'_>) -> Result<()> {
    let users: &RawArray = call.subject()?;
    call.finish_arguments()?;
    let owners = if users.is_empty() { Vec::new() } else { owners(call, call.subject.get()).await? };
    if owners.is_empty() {
        return kill_sessions_where(call, Reach::Posted, |_| true).await;
    }
    kill_sessions_where(call, Reach::All, |session| owners.iter().any(|owner| owner.owns(session))).await
}

/// A pattern is `{lsid}`. As for `killAllSessions`, an empty list or an empty pattern means every session.
pub(super) async fn kill_by_pattern(call: &mut Call<'_>) -> Result<()> {
    let patterns: Vec<&bson::RawDocument> = call.subject()?;
    call.finish_arguments()?;
    let mut sessions = Vec::new();
    for pattern in patterns {
        let mut fields = call.arguments.nested("pattern", pattern)?;
        sessions.push(fields.optional::<SessionId>("lsid")?);
        fields.finish()?;
    }
    match sessions.into_iter().collect::<Option<Vec<_>>>().filter(|given| !given.is_empty()) {
        Some(given) => kill_named(call, &given).await,
        None => kill_sessions_where(call, Reach::Posted, |_| true).await,
    }
}

/// The caller's sessions go by the IDs that it chose. Who may kill others' names those as `currentOp` shows them.
async fn kill_named(call: &Call<'_>, given: &[SessionId]) -> Result<()> {
    let mut sessions: BTreeSet<_> = given.iter().map(|id| call.connection.own_session(*id)).collect();
    if call.connection.enforces_access() && call.user_may(|user| user.may_run(Action::ManageHosts, "killAnySession")) {
        sessions.extend(given.iter().chain(&sessions_listed_as(call, given).await?));
    }
    kill_sessions_where(call, Reach::All, |session| sessions.contains(&session)).await
}

async fn owners<'a>(call: &Call<'a>, users: RawBsonRef<'a>) -> Result<Vec<Owner>> {
    Ok(named_owners(call, users).await?.into_iter().map(|(_, owner)| owner).collect())
}

async fn named_owners<'a>(call: &Call<'a>, users: RawBsonRef<'a>) -> Result<Vec<(UserName, Owner)>> {
    if !call.connection.enforces_access() {
        return Err(Error::new(Code::InvalidOptions, "without auth=true, sessions do not belong to users").into());
    }
    let mut owners = Vec::new();
    for (user, database) in super::users::one_or_many(call, users, "user")? {
        let name = UserName::new(user, database);
        call.require(|user| user.name == name || user.may_run(Action::ManageHosts, "killAnySession"))?;
        let owner = call.worker().owner(&name).await?;
        owners.push((name, owner));
    }
    Ok(owners)
}
