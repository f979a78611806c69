//! Logging in with SCRAM-SHA-256: by `saslStart` and `saslContinue`, or with the first step inside `hello`.
//!
//! An unknown name is challenged like a known one and fails in the same way, so an unauthenticated client cannot list the users.

use std::time::Duration;

use bson::{RawArrayBuf, RawBsonRef, RawDocument, rawdoc};
use waybill_catalog::{Inherited, UserName};
use waybill_document::{Code, Error};
use waybill_router::Result;
use waybill_scram::{MECHANISM, Opening, to_base64};

use crate::access::{Exchange, LoginAttempt};
use crate::arguments::{Arguments, LooseBool};
use crate::call::Call;
use crate::writer::Writer;

/// A handshake must not wait out an election in the catalog. Without an answer, the driver starts again afterwards.
const SPECULATION_TIME_MAX: Duration = Duration::from_secs(1);

pub(super) async fn sasl_start(call: &mut Call<'_>) -> Result<()> {
    let (opening, skips_last_round) = read_start(&mut call.arguments)?;
    call.finish_arguments()?;
    let challenge = begin(call, opening, call.database, skips_last_round, call.options.time_limit).await?;
    step(call.reply, &challenge, false);
    Ok(())
}

/// The parts of `hello` that are about logging in.
pub(super) async fn greet(call: &mut Call<'_>) -> Result<()> {
    if call.arguments.peek("saslSupportedMechs").is_some() {
        call.reply.array("saslSupportedMechs", [MECHANISM], Writer::string);
    }
    let Some(start) = call.arguments.optional::<&RawDocument>("speculativeAuthenticate")? else { return Ok(()) };
    let mut start = call.arguments.nested("speculativeAuthenticate", start)?;
    if let (Ok(database), Ok((opening, skips))) = (start.required("db"), read_start(&mut start))
        && let Ok(challenge) = begin(call, opening, database, skips, Some(SPECULATION_TIME_MAX)).await
    {
        call.reply.object("speculativeAuthenticate", |reply| step(reply, &challenge, false));
    }
    Ok(())
}

pub(super) async fn sasl_continue(call: &mut Call<'_>) -> Result<()> {
    let exchange = call.connection.login.borrow_mut().exchange.take();
    let proof = payload(&mut call.arguments)?;
    call.arguments.ignore::<RawBsonRef>(&["conversationId", "mechanism"])?;
    call.finish_arguments()?;
    let (challenge, name, account, skips_last_round) = match exchange.map(|exchange| *exchange) {
        Some(Exchange::Challenged { challenge, name, account, skips_last_round }) => {
            (challenge, name, account, skips_last_round)
        }
        Some(Exchange::Proven) => {
            step(call.reply, "", true);
            return Ok(());
        }
        None => return Err(Error::new(Code::ProtocolError, "No SASL session state found").into()),
    };
    // The password may have been changed since the challenge.
    let is_current = account.as_ref().and_then(|it| it.with_user(|user| user.verifier == *challenge.verifier()));
    let last = challenge.verify(&proof).ok().filter(|_| is_current == Some(true));
    let (address, user_exists) = (call.connection.address, account.is_some());
    let attempt = LoginAttempt { address, name: &name, user_exists, succeeded: last.is_some(), through: "driver" };
    call.connection.host.shared.audit_login(&attempt, Some(call.connection));
    let worker = call.worker();
    worker.sleep(call.connection.host.shared.logins.record(&attempt, worker.now().instant)).await;
    let last = last.ok_or_else(failed)?;
    let mut login = call.connection.login.borrow_mut();
    (login.account, login.exchange) = (account, (!skips_last_round).then(|| Box::new(Exchange::Proven)));
    step(call.reply, &last, skips_last_round);
    Ok(())
}

pub(super) async fn logout(call: &mut Call<'_>) -> Result<()> {
    call.finish_arguments()?;
    call.connection.login.take();
    Ok(())
}

pub(super) async fn connection_status(call: &mut Call<'_>) -> Result<()> {
    let (mut users, mut granted, mut inherited) = (RawArrayBuf::new(), Vec::new(), Inherited::default());
    if let Some(account) = &call.connection.login.borrow().account {
        account.with_user(|user| {
            users.push(rawdoc! { "user": user.name.user.as_str(), "db": user.name.database.as_str() });
            (granted, inherited) = (user.roles.clone(), user.inherited.clone());
        });
    }
    let roles = inherited.roles(&granted);
    let mut info = rawdoc! { "authenticatedUsers": users, "authenticatedUserRoles": super::roles::listed(&roles) };
    if call.arguments.loose_flag("showPrivileges")? {
        info.append(bson::cstr!("authenticatedUserPrivileges"), inherited.privileges(&granted).to_array());
    }
    call.reply.fields(&rawdoc! { "authInfo": info });
    Ok(())
}

/// The client's first message, and whether it will do without the empty last round.
fn read_start(arguments: &mut Arguments) -> Result<(Opening, bool), Error> {
    if arguments.required::<&str>("mechanism")? != MECHANISM {
        return Err(Error::new(Code::MechanismUnavailable, format!("the only mechanism is {MECHANISM}")));
    }
    let options = arguments.optional::<&RawDocument>("options")?;
    arguments.ignore::<LooseBool>(&["autoAuthorize"])?;
    let opening = Opening::parse(&payload(arguments)?).map_err(|_| failed())?;
    Ok((opening, options.is_some_and(|options| options.get_bool("skipEmptyExchange").unwrap_or(false))))
}

async fn begin(
    call: &Call<'_>,
    opening: Opening,
    database: &str,
    skips_last_round: bool,
    limit: Option<Duration>,
) -> Result<String> {
    crate::call::check_database(database).map_err(|_| failed())?;
    let (worker, name) = (call.worker(), UserName::new(&opening.user, database));
    let account = worker.find_account(&name, limit).await?;
    let verifier = match account.as_ref().and_then(|account| account.with_user(|user| user.verifier.clone())) {
        Some(verifier) => verifier,
        None => worker.decoy_verifier(&name).await?,
    };
    let challenge = opening.challenge(verifier, &to_base64(&worker.secret_bytes()[..24]));
    let message = challenge.message().to_owned();
    let exchange = Exchange::Challenged { challenge, name, account, skips_last_round };
    call.connection.login.borrow_mut().exchange = Some(Box::new(exchange));
    Ok(message)
}

fn payload(arguments: &mut Arguments) -> Result<Vec<u8>, Error> {
    match arguments.required("payload")? {
        RawBsonRef::Binary(binary) => Ok(binary.bytes.to_vec()),
        RawBsonRef::String(text) => waybill_scram::from_base64(text).map_err(|_| failed()),
        _ => Err(failed()),
    }
}

fn step(reply: &mut Writer, message: &str, done: bool) {
    reply.int("conversationId", 1).boolean("done", done).binary("payload", message.as_bytes());
}

fn failed() -> Error {
    Error::new(Code::AuthenticationFailed, "Authentication failed.")
}
