//! The end of a transaction, its status, and the commands about sessions.

use bson::{RawArray, Uuid, rawdoc};
use waybill_document::Error;
use waybill_protocol::{SessionId, TransactionId};
use waybill_router::{Result, Status};

use crate::call::Call;

pub(super) async fn commit_transaction(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let id = call.options.transaction(call.name)?;
    call.worker().commit_transaction(id, call.options.recovery_token(), call.options.time_limit).await
}

pub(super) async fn abort_transaction(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    let id = call.options.transaction(call.name)?;
    call.worker().abort_transaction(id, call.options.recovery_token(), call.options.time_limit).await
}

pub(super) async fn transaction_status(call: &mut Call<'_>) -> Result<()> {
    let session = call.arguments.required("sessionId")?;
    let id = TransactionId { session, number: call.arguments.required("transactionNumber")? };
    call.finish_arguments()?;
    let status = match call.worker().transaction_status(id, call.options.recovery_token()).await? {
        Status::Committed => "committed",
        Status::Aborted => "aborted",
        Status::Pending => "pending",
    };
    call.reply.string("status", status);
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

/// There is nothing to keep alive: transactions and cursors have limits of their own, and outcomes outlive sessions.
pub(super) async fn refresh_sessions(call: &mut Call<'_>) -> Result<()> {
    call.subject::<Vec<SessionId>>()?;
    Ok(call.finish_arguments()?)
}

pub(super) async fn end_sessions(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    call.worker().end_sessions(&call.subject::<Vec<SessionId>>()?);
    Ok(())
}

/// An empty list means all of the caller's sessions, and without users that is everyone's.
pub(super) async fn kill_sessions(call: &mut Call<'_>) -> Result<()> {
    if call.subject::<&RawArray>()?.is_empty() { kill_all_sessions(call).await } else { end_sessions(call).await }
}

pub(super) async fn kill_all_sessions(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    if !call.subject::<&RawArray>()?.is_empty() {
        return Err(Error::unsupported("killAllSessions with a list of users").into());
    }
    call.worker().end_all_sessions();
    Ok(())
}
