//! Counts and logs each refusal of a feature that Waybill lacks. Libraries swallow such errors: mongoose carries on
//! without a unique index that was refused, and then stores duplicates. So the operator must hear of them too.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use waybill_document::{Code, Error};
use waybill_protocol::Instant;

use crate::activity::lock;
use crate::connection::Connection;
use crate::frontend::Service;

/// Clients choose parts of the names, and each name is a series of a metric.
const FEATURES_MAX: usize = 100;
const NAME_BYTES_MAX: usize = 100;
const OVERFLOW: &str = "other features";
/// Between the lines about any one feature.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

/// MongoDB's commands that an application or its setup may rely on. Any other unknown name is a slip, or a shell's probe.
const COMMANDS: &[&str] = &[
    "authenticate",
    "compact",
    "convertToCapped",
    "createSearchIndexes",
    "dataSize",
    "dropRole",
    "dropSearchIndex",
    "filemd5",
    "grantPrivilegesToRole",
    "grantRolesToRole",
    "mapReduce",
    "mapreduce",
    "mergeChunks",
    "revokePrivilegesFromRole",
    "revokeRolesFromRole",
    "setDefaultRWConcern",
    "setParameter",
    "setQuerySettings",
    "setUserWriteBlockMode",
    "unshardCollection",
    "updateRole",
    "updateSearchIndex",
];

/// The error for a command that is not in the table.
pub(crate) fn no_such_command(name: &str) -> Error {
    match name {
        "reshardCollection" | "abortReshardCollection" => Error::unsupported(format_args!(
            "the command {name}; refine the shard key, or change it by a copy: see docs/operate/changing-a-shard-key.md"
        )),
        _ => Error::new(Code::CommandNotFound, format!("no such command: '{name}'")),
    }
}

pub(crate) struct MissingFeatures(Mutex<BTreeMap<String, Refusals>>);

#[derive(Default)]
struct Refusals {
    count: u64,
    log_due: Instant,
}

impl Default for MissingFeatures {
    /// So that the metric is there before any refusal.
    fn default() -> Self {
        Self(Mutex::new([(OVERFLOW.to_owned(), Refusals::default())].into()))
    }
}

impl MissingFeatures {
    pub(crate) fn counts(&self) -> Vec<(String, u64)> {
        lock(&self.0).iter().map(|(name, refusals)| (name.clone(), refusals.count)).collect()
    }

    /// Gives the count so far, if a line is due.
    fn count(&self, feature: &str, now: Instant) -> Option<u64> {
        let mut features = lock(&self.0);
        let name = if features.len() <= FEATURES_MAX || features.contains_key(feature) { feature } else { OVERFLOW };
        let refusals = features.entry(name.to_owned()).or_default();
        refusals.count += 1;
        (now >= refusals.log_due).then(|| {
            refusals.log_due = now + LOG_INTERVAL;
            refusals.count
        })
    }
}

impl Service {
    /// How often each has been refused since the router started, in the order of their names.
    pub fn refused_features(&self) -> Vec<(String, u64)> {
        self.0.missing_features.counts()
    }
}

impl Connection {
    /// For any error of a command, or of one of a batch's statements.
    pub(crate) fn note_if_missing(&self, command: &str, database: &str, error: &Error) {
        let feature = match error.missing_feature().or_else(|| waybill_catalog::missing_uniqueness(error)) {
            Some(feature) => feature,
            None if error.code == Code::CommandNotFound && COMMANDS.contains(&command) => {
                &format!("the command {command}")
            }
            None => return,
        };
        // Or anyone could use up the names.
        if self.is_unauthenticated_client() {
            return;
        }
        let feature = feature[..feature.floor_char_boundary(NAME_BYTES_MAX)].replace(needs_escape, "?");
        if let Some(count) = self.host.shared.missing_features.count(&feature, self.host.worker.now().instant) {
            let database = format!("{database:.64}");
            let application = self.tracker.activity.application();
            let message = "refused a feature that Waybill lacks; its client may have carried on without it";
            tracing::warn!(feature, command, database, application, connection = self.serial, count, "{message}");
        }
    }
}

/// In a metric's label, which is written as it is given.
fn needs_escape(character: char) -> bool {
    character.is_control() || matches!(character, '"' | '\\')
}

#[test]
fn names_and_lines_are_bounded_and_every_refusal_is_counted() {
    let (features, start) = (MissingFeatures::default(), Instant::default());
    let lines = (0..1000).filter_map(|n| features.count(&format!("feature {}", n % 500), start)).count();
    assert_eq!((lines, features.counts().len()), (FEATURES_MAX + 1, FEATURES_MAX + 1));
    assert_eq!(features.counts().iter().map(|(_, count)| count).sum::<u64>(), 1000);
    assert_eq!(features.count("feature 0", start + LOG_INTERVAL), Some(3));
}
