//! Version 1 of MongoDB's Stable API. A client that says `apiStrict` is refused whatever lies outside it.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Code, Error, Result};

use crate::call::Call;

/// By these names only, and not by their aliases.
const COMMANDS: &[&str] = &[
    "abortTransaction",
    "aggregate",
    "bulkWrite",
    "collMod",
    "commitTransaction",
    "count",
    "create",
    "createIndexes",
    "delete",
    "drop",
    "dropDatabase",
    "dropIndexes",
    "endSessions",
    "explain",
    "find",
    "findAndModify",
    "getMore",
    "hello",
    "insert",
    "killCursors",
    "listCollections",
    "listDatabases",
    "listIndexes",
    "ping",
    "refreshSessions",
    "renameCollection",
    "saslContinue",
    "saslStart",
    // Waybill's own. An application needs it to learn what became of a commit.
    "transactionStatus",
    "update",
];

const UNSTABLE_STAGES: [&str; 3] = ["$currentOp", "$indexStats", "$listLocalSessions"];

/// What a command's generic fields say.
#[derive(Clone, Copy, Default)]
pub(crate) struct Declared {
    pub(crate) has_version: bool,
    pub(crate) is_strict: Option<bool>,
    /// Version 1 deprecates nothing.
    pub(crate) refuses_deprecated: Option<bool>,
}

pub(crate) fn includes(command: &str) -> bool {
    COMMANDS.contains(&command)
}

pub(crate) fn check(call: &Call) -> Result<()> {
    let Declared { has_version, is_strict, refuses_deprecated } = call.options.api;
    if !has_version && is_strict.or(refuses_deprecated).is_some() {
        let message = "Provided apiStrict and/or apiDeprecationErrors without passing apiVersion";
        return Err(Error::new(Code(4886600), message));
    }
    if is_strict != Some(true) {
        return Ok(());
    }
    let refuse = |what: String| {
        Err(Error::new(Code::APIStrictError, format!("Provided apiStrict:true, but {what} is not in API Version 1")))
    };
    if !includes(call.name) {
        return refuse(format!("the command {}", call.name));
    }
    if let Some(field) = unstable_fields(call.name).iter().find(|field| call.arguments.peek(field).is_some()) {
        return refuse(format!("the field '{field}' of {}", call.name));
    }
    let first_stage = || call.arguments.peek("pipeline")?.as_array()?.get_document(0).ok();
    first_stage().and_then(unstable_stage).map_or(Ok(()), refuse)
}

fn unstable_fields(command: &str) -> &'static [&'static str] {
    match command {
        "find" => {
            &["awaitData", "max", "min", "noCursorTimeout", "oplogReplay", "returnKey", "showRecordId", "tailable"]
        }
        "aggregate" => &["explain"],
        "count" => &["fields"],
        "create" => &["flags", "indexOptionDefaults", "storageEngine"],
        _ => &[],
    }
}

/// These can only begin a pipeline.
fn unstable_stage(stage: &RawDocument) -> Option<String> {
    match stage.iter().next()?.ok()? {
        (name, RawBsonRef::Document(options)) if name.as_str() == "$collStats" => {
            let (option, _) = options.iter().flatten().find(|(option, _)| option.as_str() != "count")?;
            Some(format!("the option '{option}' of $collStats"))
        }
        (name, _) => UNSTABLE_STAGES.contains(&name.as_str()).then(|| format!("the {name} stage")),
    }
}
