//! One command in progress, as its handler sees it.

use std::cell::{Cell, RefCell};

use bson::RawBsonRef;
use smallvec::SmallVec;
use waybill_catalog::Action;
use waybill_document::{Code, Error, Result};
use waybill_protocol::Document;
use waybill_router::{Grounds, Worker};

use crate::access::Rights;
use crate::arguments::{Argument, Arguments};
use crate::connection::Connection;
use crate::frame::{Message, Sequence};
use crate::options::Options;
use crate::writer::Writer;

/// The `maxWriteBatchSize` that the handshake advertises.
pub(crate) const BATCH_WRITES_MAX: usize = 100_000;

const DATABASE_BYTES_MAX: usize = 63;
const NAMESPACE_BYTES_MAX: usize = 255;

pub(crate) struct Call<'a> {
    pub(crate) connection: &'a Connection,
    pub(crate) message: &'a Message,
    pub(crate) name: &'a str,
    pub(crate) subject: Subject<'a>,
    pub(crate) database: &'a str,
    pub(crate) options: Options<'a>,
    pub(crate) arguments: Arguments<'a>,
    pub(crate) sequences: SmallVec<[&'a Sequence; 2]>,
    /// A handler writes its own fields. `ok` and those that every reply has are added afterwards.
    pub(crate) reply: &'a mut Writer,
    /// The request has been answered before, and this is the next reply of its stream.
    pub(crate) is_repeat: bool,
    /// The client takes further replies unasked.
    pub(crate) may_stream: bool,
    /// Set by a handler that has more replies to give.
    pub(crate) streams: bool,
    /// The rights of its user that it has used.
    pub(crate) grounds: RefCell<Grounds>,
    pub(crate) work_on_rights: Cell<usize>,
}

/// The value under the command's name: usually a collection. If the handler has no use for it, it must be 1, so that
/// `{dropAllUsersFromDatabase: "other"}` does not act on this database, nor `{balancerStart: false}` start anything.
pub(crate) struct Subject<'a> {
    value: RawBsonRef<'a>,
    is_read: Cell<bool>,
}

impl<'a> Subject<'a> {
    pub(crate) fn new(value: RawBsonRef<'a>) -> Self {
        Self { value, is_read: Cell::new(false) }
    }

    pub(crate) fn get(&self) -> RawBsonRef<'a> {
        self.is_read.set(true);
        self.value
    }

    /// Unlike `get`, it does not count as a use.
    pub(crate) fn peek(&self) -> RawBsonRef<'a> {
        self.value
    }

    /// For a command that changes nothing, and that MongoDB runs with any value.
    pub(crate) fn ignore(&self) {
        self.is_read.set(true);
    }

    fn is_accounted_for(&self) -> bool {
        use RawBsonRef::{Boolean, Double, Int32, Int64};
        self.is_read.get() || matches!(self.value, Int32(1) | Int64(1) | Double(1.0) | Boolean(true))
    }
}

impl<'a> Call<'a> {
    pub(crate) fn worker(&self) -> &'a Worker {
        &self.connection.host.worker
    }

    /// For `$rand`, if the command may use it.
    pub(crate) fn seed(&self) -> Option<u64> {
        self.message.may_be_random().then(|| self.worker().random())
    }

    pub(crate) fn wall_clock(&self) -> bson::DateTime {
        bson::DateTime::from_millis(self.worker().now().wall.to_unix().as_millis() as i64)
    }

    pub(crate) fn subject<T: Argument<'a>>(&self) -> Result<T> {
        self.arguments.convert(self.name, self.subject.get())
    }

    /// `database.collection`, for a command whose subject is a collection.
    pub(crate) fn namespace(&self) -> Result<String> {
        let not_a_name = || Error::new(Code::InvalidNamespace, "a collection's name must be a string");
        let collection = self.subject.get().as_str().ok_or_else(not_a_name)?;
        check_namespace(self.database, collection)?;
        Ok([self.database, ".", collection].concat())
    }

    /// As `namespace`, for a command that may create or change the collection.
    pub(crate) fn writable_namespace(&self) -> Result<String> {
        check_writable(self.database)?;
        self.namespace()
    }

    /// A batch of statements, which may come inside the command or as a sequence beside it.
    pub(crate) fn batch(&mut self, name: &str) -> Result<Vec<Document>> {
        let documents: Vec<_> = match self.sequences.iter().position(|sequence| sequence.name() == name) {
            Some(place) => self.sequences.swap_remove(place).documents().take(BATCH_WRITES_MAX + 1).collect(),
            None => self.arguments.required(name)?,
        };
        if !(1..=BATCH_WRITES_MAX).contains(&documents.len()) {
            let message = format!("Write batch sizes must be between 1 and {BATCH_WRITES_MAX}.");
            return Err(Error::new(Code::InvalidLength, message));
        }
        Ok(documents)
    }

    /// Takes `bypassDocumentValidation`, which is for those who could as well remove the validator.
    pub(crate) fn bypasses_validation(&mut self) -> Result<bool> {
        self.bypasses_validation_in(None)
    }

    /// Takes `bypassEmptyTsReplacement`, which restoring tools send.
    pub(crate) fn fills_timestamps(&mut self) -> Result<bool> {
        Ok(!self.arguments.loose_flag("bypassEmptyTsReplacement")?)
    }

    /// As `bypasses_validation`, for a command that writes to another collection than its subject.
    pub(crate) fn bypasses_validation_in(&mut self, namespace: Option<&str>) -> Result<bool> {
        let bypasses = self.arguments.loose_flag("bypassDocumentValidation")?;
        self.grant_bypass(bypasses, namespace)
    }

    /// Takes `allowTwins`, which needs the same right: it bypasses the check that an `_id` is unique in its group.
    pub(crate) fn allows_twins(&mut self) -> Result<bool> {
        let allows = self.arguments.flag("allowTwins")?;
        self.grant_bypass(allows, None)
    }

    pub(crate) fn grant_bypass(&self, bypasses: bool, namespace: Option<&str>) -> Result<bool> {
        let is_allowed = |user: &Rights| match namespace {
            Some(namespace) => user.may_on(Action::BypassValidation, namespace),
            None => user.may_use(Action::BypassValidation, self.database, self.subject.get().as_str().unwrap_or("")),
        };
        if bypasses {
            self.require(|user| is_allowed(user) || user.may_on_cluster(Action::Restore))?;
        }
        Ok(bypasses)
    }

    /// Refuses any field that the handler has not taken. It must be called before the command has any effect.
    pub(crate) fn finish_arguments(&self) -> Result<()> {
        if !self.subject.is_accounted_for() {
            return Err(Error::new(Code::BadValue, format!("{0} takes only the value 1, as {{{0}: 1}}", self.name)));
        }
        match self.sequences.first() {
            Some(sequence) => Err(self.arguments.unknown(sequence.name())),
            None => self.arguments.finish(),
        }
    }
}

/// Checks a `database.collection` that was given whole, as the name of a collection to change.
pub(crate) fn writable(namespace: &str) -> Result<&str> {
    let (database, collection) = namespace.split_once('.').unwrap_or((namespace, ""));
    check_namespace(database, collection)?;
    check_writable(database)?;
    Ok(namespace)
}

pub(crate) fn check_database(name: &str) -> Result<()> {
    let is_illegal = |byte| matches!(byte, b'/' | b'\\' | b'.' | b' ' | b'"' | b'$' | 0);
    if name.is_empty() || name.len() > DATABASE_BYTES_MAX || name.bytes().any(is_illegal) {
        return Err(Error::new(Code::InvalidNamespace, format!("Invalid database name: {name:?}")));
    }
    Ok(())
}

fn check_namespace(database: &str, collection: &str) -> Result<()> {
    check_database(database)?;
    if collection.is_empty()
        || collection.starts_with('.')
        || collection.bytes().any(|byte| matches!(byte, b'$' | 0))
        || database.len() + 1 + collection.len() > NAMESPACE_BYTES_MAX
    {
        return Err(Error::new(Code::InvalidNamespace, format!("Invalid collection name: {collection:?}")));
    }
    Ok(())
}

fn check_writable(database: &str) -> Result<()> {
    if database == crate::commands::CONFIG_DATABASE {
        return Err(Error::unsupported("writing to the config database, which is a view of the catalog"));
    }
    Ok(())
}
