//! The fields that any command may carry: its session, transaction, concerns and time limit.
//!
//! No concern weakens a promise: every write waits for a majority, and every read is of committed data, admitted by primaries.
//! So concerns are only checked, and one that asks for more than that is refused.

use std::time::Duration;

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Code, Error, Result, field};
use waybill_protocol::{SessionId, Timestamp, TransactionId};
use waybill_router::{Context, Mode, Owner, Permit, RecoveryToken};

use crate::arguments::{Arguments, LooseBool};
use crate::commands::Kind;
use crate::stable_api::Declared;

/// How many members are sure to have a write when it is acknowledged: a majority of three.
const ACKNOWLEDGING_MEMBERS: u64 = 2;

const API_VERSION_ERROR: Code = Code(322);
const NOT_A_RETRYABLE_WRITE_COMMAND: Code = Code(50768);

#[derive(Default)]
pub(crate) struct Options<'a> {
    pub(crate) database: Option<&'a str>,
    session: Option<SessionId>,
    /// As the client gave it, whoever its user is.
    pub(crate) given_session: Option<SessionId>,
    /// Stands in for the session of a user's command that has none, so that its cursors have an owner too.
    implicit_session: Option<SessionId>,
    pub(crate) transaction_number: Option<u64>,
    /// `autocommit: false`.
    pub(crate) in_transaction: bool,
    starts_transaction: bool,
    read_concern: Option<ReadConcern<'a>>,
    write_concern: Option<WriteConcern<'a>>,
    prefers_secondaries: bool,
    /// With its signature, which is looked at only if the time is news.
    cluster_time: Option<(Timestamp, &'a RawDocument)>,
    recovery_token: Option<&'a RawDocument>,
    pub(crate) time_limit: Option<Duration>,
    /// It has a `maxTimeMS`, even if that is zero.
    pub(crate) names_time_limit: bool,
    pub(crate) api: Declared,
    /// A database, and the number of its permit.
    permit: Option<(&'a str, u64)>,
    /// The serial of the mode that a standby's follower has set. It comes with the permit.
    pub(crate) follower: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct ReadConcern<'a> {
    level: Option<&'a str>,
    after: Option<Timestamp>,
    at: Option<Timestamp>,
}

#[derive(Clone, Copy)]
enum WriteConcern<'a> {
    Majority,
    Members(u64),
    Tag(&'a str),
}

impl<'a> Options<'a> {
    /// Whether this is a generic field, which is then no business of the command's handler.
    pub(crate) fn take(&mut self, name: &str, value: RawBsonRef<'a>, command: &Arguments<'a>) -> Result<bool> {
        match name {
            "$db" => self.database = Some(command.convert(name, value)?),
            "lsid" => {
                self.session = Some(command.convert(name, value)?);
                self.given_session = self.session;
            }
            "txnNumber" => self.transaction_number = Some(command.convert(name, value)?),
            "autocommit" if command.convert(name, value)? => return Err(invalid("autocommit may only be false")),
            "autocommit" => self.in_transaction = true,
            "startTransaction" if command.convert(name, value)? => self.starts_transaction = true,
            "startTransaction" => return Err(invalid("startTransaction may only be true")),
            "readConcern" => self.read_concern = Some(ReadConcern::read(command.convert(name, value)?, command)?),
            "writeConcern" => self.write_concern = Some(WriteConcern::read(command.convert(name, value)?, command)?),
            "$clusterTime" => {
                let signed = command.convert(name, value)?;
                let time = field(signed, "clusterTime").unwrap_or(RawBsonRef::Null);
                self.cluster_time = Some((command.convert("clusterTime", time)?, signed));
            }
            "recoveryToken" => self.recovery_token = Some(command.convert(name, value)?),
            "permit" => {
                let mut fields = command.nested("permit", command.convert(name, value)?)?;
                self.permit = Some((fields.required("db")?, fields.required("number")?));
                self.follower = fields.optional("follower")?;
                fields.finish()?;
            }
            "maxTimeMS" => {
                let millis: u64 = command.convert(name, value)?;
                if millis > i32::MAX as u64 {
                    return Err(Error::new(Code::BadValue, format!("{millis} value for maxTimeMS is out of range")));
                }
                (self.time_limit, self.names_time_limit) = ((millis > 0).then(|| Duration::from_millis(millis)), true);
            }
            "apiStrict" | "apiDeprecationErrors" if value == RawBsonRef::Null => {}
            "apiVersion" if command.convert::<&str>(name, value)? != "1" => {
                return Err(Error::new(API_VERSION_ERROR, "API version must be \"1\""));
            }
            "apiVersion" => self.api.has_version = true,
            "apiStrict" => self.api.is_strict = Some(command.convert(name, value)?),
            "apiDeprecationErrors" => self.api.refuses_deprecated = Some(command.convert(name, value)?),
            "$readPreference" => {
                let mode = value.as_document().and_then(|preference| field(preference, "mode")?.as_str());
                self.prefers_secondaries = matches!(mode, Some("secondary" | "secondaryPreferred" | "nearest"));
            }
            "comment" => {}
            _ => return Ok(false),
        }
        Ok(true)
    }

    pub(crate) fn may_use_backups(&self, kind: Kind) -> bool {
        self.prefers_secondaries && kind == Kind::Read && !self.in_transaction
    }

    /// Makes the session that the client named its user's own.
    pub(crate) fn bind_to(&mut self, owner: &Owner) {
        match &mut self.session {
            Some(session) => *session = owner.session(*session),
            None => self.implicit_session = Some(owner.session(SessionId([0; 16]))),
        }
    }

    /// The time that the client has seen, and then the one that it asks to read at or after.
    pub(crate) fn times(&self) -> impl Iterator<Item = (Timestamp, Option<&'a RawDocument>)> + use<'a> {
        let ReadConcern { after, at, .. } = self.read_concern.unwrap_or_default();
        let seen = self.cluster_time.map(|(time, signed)| (time, Some(signed)));
        seen.into_iter().chain(after.or(at).map(|time| (time, None)))
    }

    pub(crate) fn context(&self, time_shown: Timestamp) -> Result<Context> {
        let at = self.read_concern.and_then(|concern| concern.at);
        let mode = match self.transaction_number {
            _ if self.starts_transaction && !self.in_transaction => {
                return Err(invalid("startTransaction requires autocommit: false"));
            }
            None if self.in_transaction => return Err(invalid("autocommit requires a transaction number")),
            None if self.is_snapshot() => Mode::Snapshot { at },
            None => Mode::Plain,
            Some(_) if self.session.is_none() => return Err(invalid("a transaction number requires a session ID")),
            Some(number) if self.in_transaction => Mode::Transaction { number, start: self.starts_transaction, at },
            Some(number) => Mode::Retryable { number },
        };
        let client_time = self.cluster_time.map_or(time_shown, |(time, _)| time);
        let (session, given_session) = (self.session.or(self.implicit_session), self.given_session);
        Ok(Context { session, given_session, mode, time_limit: self.time_limit, client_time })
    }

    /// Refuses a command that cannot run as these options ask.
    pub(crate) fn check(&self, name: &str, kind: Kind, mode: Mode) -> Result<()> {
        match mode {
            Mode::Transaction { start, .. } => self.check_statement(name, kind, start),
            Mode::Retryable { .. } if kind != Kind::Write => {
                let message = format!("txnNumber may only be given for transactions and retryable writes, not {name}");
                Err(Error::new(NOT_A_RETRYABLE_WRITE_COMMAND, message))
            }
            _ if self.is_snapshot() && kind != Kind::Read => {
                Err(invalid(format!("{name} does not support read concern snapshot")))
            }
            _ => Ok(()),
        }
    }

    fn check_statement(&self, name: &str, kind: Kind, is_first: bool) -> Result<()> {
        if !matches!(kind, Kind::Read | Kind::Write) && !matches!(name, "create" | "createIndexes") {
            return Err(not_in_transaction(name));
        }
        if self.write_concern.is_some() {
            return Err(invalid("writeConcern is not allowed within a multi-statement transaction"));
        }
        match self.read_concern {
            Some(_) if !is_first => Err(invalid("Only the first command in a transaction may specify a readConcern")),
            Some(ReadConcern { level: Some("available" | "linearizable"), .. }) => {
                Err(invalid("The readConcern level must be 'local', 'majority' or 'snapshot' in a transaction"))
            }
            _ => Ok(()),
        }
    }

    /// Whether a read must tell the client what time it read at.
    pub(crate) fn is_snapshot(&self) -> bool {
        !self.in_transaction && self.read_concern.is_some_and(|concern| concern.level == Some("snapshot"))
    }

    pub(crate) fn read_level(&self) -> Option<&str> {
        self.read_concern?.level
    }

    pub(crate) fn is_linearizable(&self) -> bool {
        self.read_concern.is_some_and(|concern| concern.level == Some("linearizable"))
    }

    /// The transaction that a commit or an abort is for.
    pub(crate) fn transaction(&self, command: &str) -> Result<TransactionId> {
        match (self.session, self.transaction_number) {
            (Some(session), Some(number)) if self.in_transaction => Ok(TransactionId { session, number }),
            _ => Err(invalid(format!("{command} must be run within a transaction"))),
        }
    }

    pub(crate) fn permit(&self) -> Option<Permit> {
        self.permit.map(|(database, number)| Permit { database: database.to_owned(), number })
    }

    pub(crate) fn recovery_token(&self) -> Option<RecoveryToken> {
        RecoveryToken::from_document(self.recovery_token?)
    }

    /// As in MongoDB, the write has still been made, and the reply says that its concern was not met.
    pub(crate) fn unmet_write_concern(&self) -> Option<Error> {
        match self.write_concern? {
            WriteConcern::Majority | WriteConcern::Members(..=ACKNOWLEDGING_MEMBERS) => None,
            WriteConcern::Members(count) => Some(Error::new(
                Code::UnsatisfiableWriteConcern,
                format!("Not enough data-bearing nodes: Waybill waits for a majority of a group, not for {count}"),
            )),
            WriteConcern::Tag(tag) => {
                Some(Error::new(Code::UnknownReplWriteConcern, format!("No write concern mode named '{tag}' found")))
            }
        }
    }
}

impl<'a> ReadConcern<'a> {
    fn read(document: &'a RawDocument, command: &Arguments<'a>) -> Result<Self> {
        let mut fields = command.nested("readConcern", document)?;
        fields.refuse_null(&["level"])?;
        let concern = Self {
            level: fields.optional("level")?,
            after: fields.optional("afterClusterTime")?,
            at: fields.optional("atClusterTime")?,
        };
        fields.ignore::<&str>(&["provenance"])?;
        fields.finish()?;
        match concern {
            Self { after: Some(_), at: Some(_), .. } => {
                Err(invalid("afterClusterTime and atClusterTime cannot be given together"))
            }
            Self { level: Some("snapshot"), .. } => Ok(concern),
            Self { at: Some(_), .. } => Err(invalid("atClusterTime requires read concern snapshot")),
            Self { level: None | Some("local" | "majority" | "available" | "linearizable"), .. } => Ok(concern),
            Self { level: Some(level), .. } => {
                Err(Error::new(Code::FailedToParse, format!("'{level}' is not a read concern level")))
            }
        }
    }
}

impl<'a> WriteConcern<'a> {
    fn read(document: &'a RawDocument, command: &Arguments<'a>) -> Result<Self> {
        let mut fields = command.nested("writeConcern", document)?;
        let concern = match fields.optional("w")? {
            None | Some(RawBsonRef::String("majority")) => Self::Majority,
            Some(RawBsonRef::String(tag)) => Self::Tag(tag),
            Some(count) => Self::Members(fields.convert("w", count)?),
        };
        // Every write is synced. None is applied before a majority has it, so `wtimeout` has no wait to cut short.
        fields.ignore::<LooseBool>(&["j", "fsync"])?;
        fields.ignore::<RawBsonRef>(&["wtimeout"])?;
        fields.ignore::<&str>(&["provenance"])?;
        fields.finish()?;
        Ok(concern)
    }
}

pub(crate) fn not_in_transaction(name: &str) -> Error {
    let message = format!("Cannot run '{name}' in a multi-document transaction.");
    Error::new(Code::OperationNotSupportedInTransaction, message)
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(Code::InvalidOptions, message)
}
