//! `failCommand`, the fail point with which drivers' own test suites provoke errors. It exists only with the
//! `test_commands` setting, and holds for a whole router process.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bson::RawDocumentBuf;
use waybill_document::{Code, Error, Result};
use waybill_router::Advice;

use crate::arguments::Arguments;
use crate::call::Call;
use crate::commands::{self, Command, Kind};
use crate::dispatch::Answer;
use crate::labels::{Labels, Purpose, RETRYABLE_CODES};
use crate::reply;

/// The codes that MongoDB labels transient on any statement of a transaction, its commit included.
const TRANSIENT_CODES: [i32; 6] = [24, 112, 239, 246, 251, 267];

#[derive(Default)]
pub(crate) struct FailPoints {
    armed: Mutex<Option<(Schedule, Arc<Fault>)>>,
}

/// Which of the matching commands fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Schedule {
    pub(crate) skip: u64,
    pub(crate) times: u64,
}

pub(crate) struct Fault {
    commands: Vec<String>,
    application: Option<String>,
    block: Option<Duration>,
    close_connection: bool,
    code: Option<Code>,
    write_concern_error: Option<RawDocumentBuf>,
    /// If given, even empty, these replace the labels that the code would get.
    labels: Option<Vec<String>>,
    /// It stands for an error of the cursor itself, and is labelled as a real one is.
    fails_in_cursor: bool,
}

impl FailPoints {
    pub(crate) fn arm(&self, fault: Option<(Schedule, Fault)>) {
        *self.armed() = fault.map(|(schedule, fault)| (schedule, Arc::new(fault)));
    }

    /// What must go wrong with this call, if anything.
    pub(crate) fn fault(&self, command: &Command, call: &Call) -> Option<Arc<Fault>> {
        let mut armed = self.armed();
        let (schedule, fault) = armed.as_mut()?;
        let is_named = fault.commands.iter().any(|name| name == command.name) && command.kind != Kind::Test;
        if !is_named || fault.application.is_some() && fault.application != application(call) {
            return None;
        }
        if schedule.skip > 0 {
            schedule.skip -= 1;
            return None;
        }
        schedule.times = schedule.times.checked_sub(1)?;
        Some(fault.clone())
    }

    fn armed(&self) -> MutexGuard<'_, Option<(Schedule, Arc<Fault>)>> {
        self.armed.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The handshake that names an application can itself be made to fail.
fn application(call: &Call) -> Option<String> {
    let known = call.connection.tracker.activity.application();
    known.or_else(|| commands::application_name(call.arguments.peek("client")?.as_document()?))
}

impl Fault {
    pub(crate) fn read(mut data: Arguments) -> Result<Self> {
        let owned = |names: Vec<&str>| names.into_iter().map(str::to_owned).collect();
        let canonical = |name| commands::named(name).map_or(name, |command| command.name);
        let block_time = data.optional("blockTimeMS")?.map(Duration::from_millis);
        let fault = Self {
            commands: owned(data.required::<Vec<&str>>("failCommands")?.into_iter().map(canonical).collect()),
            application: data.optional::<&str>("appName")?.map(str::to_owned),
            block: if data.flag("blockConnection")? { block_time } else { None },
            close_connection: data.flag("closeConnection")?,
            code: data.optional::<i64>("errorCode")?.map(|code| Code(code as i32)),
            write_concern_error: data.optional::<&bson::RawDocument>("writeConcernError")?.map(ToOwned::to_owned),
            labels: data.optional("errorLabels")?.map(owned),
            fails_in_cursor: false,
        };
        // There are no internal clients to spare.
        data.ignore::<bool>(&["failInternalCommands"])?;
        data.finish()?;
        Ok(fault)
    }

    /// `failGetMoreAfterCursorCheckout`, which drivers' tests use only on change streams.
    pub(crate) fn read_for_get_more(mut data: Arguments) -> Result<Self> {
        let code = data.optional::<i64>("errorCode")?.map_or(Code::InternalError, |code| Code(code as i32));
        let close_connection = data.flag("closeConnection")?;
        data.finish()?;
        Ok(Self {
            commands: vec!["getMore".to_owned()],
            application: None,
            block: None,
            close_connection,
            code: Some(code),
            write_concern_error: None,
            labels: None,
            fails_in_cursor: true,
        })
    }

    /// What happens before the command runs. With an answer, it does not run at all.
    pub(crate) async fn strike(&self, command: &Command, call: &mut Call<'_>) -> Option<Answer> {
        if let Some(span) = self.block {
            call.worker().sleep(span).await;
        }
        if self.close_connection {
            return Some(Answer::HangUp);
        }
        let code = self.code?;
        let error = Error::new(code, "Failing command via 'failCommand' failpoint");
        let (labels, backoff) = self.labels(code, command, call);
        reply::failure(call.reply, &error, &labels, backoff);
        Some(Answer::Complete)
    }

    /// Whether it added a `writeConcernError` to the reply of a command that has run.
    pub(crate) fn spoil_write_concern(&self, command: &Command, call: &mut Call) -> bool {
        let Some(error) = &self.write_concern_error else { return false };
        let (mut labels, _) = self.labels(Code(error.get_i32("code").unwrap_or_default()), command, call);
        // A driver that saw this would run a committed transaction again.
        labels.retain(|label| *label != "TransientTransactionError");
        call.reply.document("writeConcernError", error.as_bytes());
        reply::error_labels(call.reply, &labels);
        true
    }

    /// As MongoDB would label the code, or for an overload, as a real refusal is. Only a stream's real errors are labelled by their code.
    fn labels(&self, code: Code, command: &Command, call: &Call) -> (Vec<&str>, Option<Duration>) {
        if let Some(labels) = &self.labels {
            return (labels.iter().map(String::as_str).collect(), None);
        }
        let is_statement = call.options.in_transaction && command.kind != Kind::EndTransaction;
        let is_retryable = RETRYABLE_CODES.contains(&code.0);
        let of =
            |advice, purpose| Labels::of(&waybill_router::Error { cause: Error::new(code, ""), advice }, purpose, None);
        let labels = if code == Code::IngressRequestRateLimitExceeded && self.code.is_some() {
            let advice = match command.kind {
                Kind::EndTransaction => Advice::None,
                _ if is_statement => Advice::RerunTransaction,
                _ => Advice::BackOff,
            };
            of(advice, Purpose::of(call.connection, call.message))
        } else if call.options.in_transaction && TRANSIENT_CODES.contains(&code.0) || is_statement && is_retryable {
            of(Advice::RerunTransaction, Purpose::Other)
        } else if is_retryable && call.options.transaction_number.is_some() {
            of(Advice::RepeatWrite, Purpose::Other)
        } else if self.fails_in_cursor {
            of(Advice::None, if call.connection.is_watching.get() { Purpose::Stream } else { Purpose::Other })
        } else {
            Labels::default()
        };
        (labels.names.to_vec(), labels.backoff)
    }
}
