//! Writes the audit log: one JSON object a line, in `audit_dir` or else on standard error.
//!
//! Invariant: no record goes missing unnoticed. Each category numbers its own, refusals that are left out are counted in
//! a later one, and the deletion of an old file is itself recorded.

mod attempts;
mod files;
mod ration;
mod scribe;

use std::collections::BTreeSet;
use std::io::Write;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bson::{Document, doc};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use waybill_wire::{AuditRecord, Category, Standing};

use self::attempts::Attempts;
use self::files::{Files, Room};
use self::ration::{Ration, Source};
use self::scribe::Scribe;
use crate::Settings;
use crate::log_file::LogFile;
use crate::metrics::Page;

/// A line's timestamp, category and sequence.
const HEADING_BYTES: usize = 110;
/// Room for any namespace.
const ABRIDGED_BYTES_MAX: usize = 300;
const RATION_SECONDS: u64 = 10;
/// A browser sends its password with every request, and is recorded once in so long.
const CONSOLE_VISIT_SECONDS: u64 = 600;

pub(super) struct AuditLog {
    router: String,
    /// In the order of `Category::ALL`.
    streams: Vec<Mutex<Stream>>,
    standard_error: LogFile,
    ration: Mutex<Ration>,
    console_visitors: Mutex<BTreeSet<(IpAddr, Option<String>)>>,
    left_out: Counter,
    files_deleted: Counter,
    write_failures: Counter,
}

struct Stream {
    files: Option<Scribe>,
    sequence: i64,
    attempts: Attempts,
}

impl AuditLog {
    pub(super) fn start(router: &str, settings: &Settings) -> anyhow::Result<Arc<Self>> {
        let log = Arc::new(Self::open(router, settings)?);
        let tended = log.clone();
        crate::process::spawn("audit", move || {
            for second in 1_u64.. {
                std::thread::sleep(Duration::from_secs(1));
                if second % RATION_SECONDS == 0 {
                    tended.record_left_out();
                }
                if second % CONSOLE_VISIT_SECONDS == 0 {
                    tended.console_visitors.lock().clear();
                }
                tended.sync();
            }
        })?;
        log.write(Category::Cluster, doc! { "event": "routerStarted", "auth": settings.auth, "tls": settings.tls });
        Ok(log)
    }

    fn open(router: &str, settings: &Settings) -> anyhow::Result<Self> {
        let stream = |category: Category| {
            let files = settings.audit_dir.as_ref().map(|dir| {
                let open =
                    |()| Files::open(dir.join(format!("{}.log", category.name())), settings.audit_file_mib << 20);
                let opened = std::fs::create_dir_all(dir).and_then(open).and_then(Scribe::start);
                opened.with_context(|| format!("cannot write the audit log in {}; see audit_dir", dir.display()))
            });
            let attempts = Attempts::new(settings.audit_file_mib << 20);
            Ok(Mutex::new(Stream { files: files.transpose()?, sequence: 0, attempts }))
        };
        Ok(Self {
            router: router.to_owned(),
            streams: Category::ALL.into_iter().map(stream).collect::<anyhow::Result<_>>()?,
            standard_error: LogFile::new(settings.log_file_mib << 20),
            ration: Mutex::default(),
            console_visitors: Mutex::default(),
            left_out: Counter::default(),
            files_deleted: Counter::default(),
            write_failures: Counter::default(),
        })
    }

    pub(super) fn record(&self, record: AuditRecord) {
        let is_wanted = match record.category {
            Category::Refusals => self.ration.lock().admits(&record),
            Category::Logins if record.details.get_str("through").is_ok_and(|way| way == "console") => {
                self.console_visitors.lock().insert((record.client, record.user.clone()))
            }
            _ => true,
        };
        if is_wanted {
            let AuditRecord { category, event, outcome, standing, user, client, details } = record;
            let mut fields = doc! { "event": event, "outcome": outcome, "user": &user, "client": client.to_string() };
            fields.extend(details);
            // Without the outcome, a change's two lines are of one size.
            let bytes = self.bytes_of(&fields) - outcome.len() as u64;
            let stream = &self.streams[category as usize];
            let is_admitted = stream.lock().attempts.admit(user, standing != Standing::Fact, bytes);
            if is_admitted {
                self.write(category, fields);
            } else {
                let record = self.numbered(&mut stream.lock(), category, fields.clone());
                self.write_to_standard_error(record);
                if standing == Standing::Unsure {
                    self.write(category, abridged(fields));
                }
            }
        }
    }

    pub(super) fn close(&self) {
        self.record_left_out();
        self.write(Category::Cluster, doc! { "event": "routerStopped" });
        self.sync();
    }

    pub(super) fn write_metrics(&self, page: &mut Page) {
        page.add("audit_refusals_counted", "Refusals that the audit log has only a count of", self.left_out.clone());
        page.add("audit_files_deleted", "Old files of the audit log that made way", self.files_deleted.clone());
        page.add("audit_write_failures", "Writes and syncs of the audit log that failed", self.write_failures.clone());
    }

    fn record_left_out(&self) {
        let ration = std::mem::take(&mut *self.ration.lock());
        for (source, count) in ration.into_left_out() {
            let mut fields = doc! { "event": "moreRefusals", "count": count as i64 };
            if let Some(Source { client, user, event }) = source {
                fields.extend(doc! { "of": event, "user": user, "client": client.to_string() });
            }
            self.left_out.inc_by(count);
            self.write(Category::Refusals, fields);
        }
    }

    fn write(&self, category: Category, fields: Document) {
        let bytes = self.bytes_of(&fields);
        let mut stream = self.streams[category as usize].lock();
        match stream.files.as_mut().map(|scribe| scribe.run(move |files| files.make_room(bytes))) {
            Some(Ok(Room::NewFile)) => stream.attempts.begin_file(),
            Some(Ok(Room::OldestDeleted)) => {
                stream.attempts.begin_file();
                self.files_deleted.inc();
                tracing::warn!(
                    category = category.name(),
                    "the audit log's oldest file was deleted; see audit_file_mib"
                );
                self.append(&mut stream, category, doc! { "event": "oldestFileDeleted" });
            }
            Some(Err(error)) => self.note_failure(&error),
            Some(Ok(Room::SameFile)) | None => {}
        }
        self.append(&mut stream, category, fields);
    }

    /// No fewer than its line takes.
    fn bytes_of(&self, fields: &Document) -> u64 {
        (line(fields).len() + self.router.len() + HEADING_BYTES) as u64
    }

    fn numbered(&self, stream: &mut Stream, category: Category, fields: Document) -> Document {
        stream.sequence += 1;
        // Of a fixed width, so that sorting the lines of several files puts them in order.
        let mut timestamp = String::new();
        SystemTime.format_time(&mut Writer::new(&mut timestamp)).expect("writing to memory cannot fail");
        let mut record = doc! {
            "timestamp": timestamp,
            "audit": category.name(),
            "sequence": stream.sequence,
            "router": &self.router,
        };
        record.extend(fields);
        record
    }

    fn append(&self, stream: &mut Stream, category: Category, fields: Document) {
        let record = self.numbered(stream, category, fields);
        let text = line(&record);
        match stream.files.as_mut().map(|scribe| scribe.run(move |files| files.append(&text))) {
            Some(Ok(())) => return,
            Some(Err(error)) => self.note_failure(&error),
            None => {}
        }
        self.write_to_standard_error(record);
    }

    fn write_to_standard_error(&self, mut record: Document) {
        // As every other line of a log in JSON has.
        record.extend(doc! { "level": "INFO", "message": "audit" });
        if self.standard_error.writer().write_all(line(&record).as_bytes()).is_err() {
            self.write_failures.inc();
        }
    }

    /// No lock is held meanwhile, so that no command waits for the disk.
    fn sync(&self) {
        for stream in &self.streams {
            let file = stream.lock().files.as_mut().and_then(|scribe| scribe.run(|it| Ok(it.take_unsynced())).ok()?);
            if let Some(Err(error)) = file.map(|file| file.sync_data()) {
                self.note_failure(&error);
            }
        }
    }

    fn note_failure(&self, error: &std::io::Error) {
        let failures = self.write_failures.inc() + 1;
        if failures.is_power_of_two() {
            tracing::error!(%error, failures, "cannot write the audit log, so its records go to this one");
        }
    }
}

/// Who tried which command on what, in few bytes.
fn abridged(mut fields: Document) -> Document {
    for (_, value) in fields.iter_mut().filter(|(_, value)| value.to_string().len() > ABRIDGED_BYTES_MAX) {
        *value = "(on standard error)".into();
    }
    fields
}

/// JSON lets through some characters that end a line for some readers, or that a terminal obeys.
fn line(record: &Document) -> String {
    let json = serde_json::to_string(record).expect("a document's keys are strings");
    let mut line = String::with_capacity(json.len() + 1);
    for character in json.chars() {
        match character {
            '\u{7f}'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
                line += &format!("\\u{:04x}", u32::from(character));
            }
            _ => line.push(character),
        }
    }
    line + "\n"
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use serde_json::Value;

    use super::*;

    fn open(dir: &Path) -> AuditLog {
        let settings = toml::from_str(&format!("audit_dir = {dir:?}\naudit_file_mib = 1")).unwrap();
        AuditLog::open("router", &settings).unwrap()
    }

    fn record(category: Category, client: u32, details: Document) -> AuditRecord {
        AuditRecord {
            category,
            event: "login",
            outcome: "ok",
            standing: Standing::Fact,
            user: None,
            client: client.to_be_bytes().into(),
            details,
        }
    }

    /// Oldest first.
    fn read(dir: &Path, name: &str) -> Vec<Value> {
        let files =
            [".4", ".3", ".2", ".1", ""].map(|age| std::fs::read_to_string(dir.join(format!("{name}.log{age}"))));
        files.iter().flatten().flat_map(|text| text.lines()).map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[test]
    fn a_flood_of_refusals_takes_few_lines_and_each_is_counted() {
        let dir = tempfile::tempdir().unwrap();
        let log = open(dir.path());
        (0..50_000).for_each(|_| log.record(record(Category::Refusals, 1, doc! {})));
        log.record(record(Category::Refusals, 2, doc! {}));
        (3..50_002).for_each(|client| log.record(record(Category::Refusals, client, doc! {})));
        log.close();
        let lines = read(dir.path(), "refusals");
        assert!(lines.len() <= 201, "{}", lines.len());
        assert_eq!(lines.iter().map(|line| line["count"].as_u64().unwrap_or(1)).sum::<u64>(), 100_000);
        assert!(lines.iter().any(|line| line["client"] == "0.0.0.2" && line["event"] == "login"));
    }

    #[test]
    fn a_disk_that_hangs_holds_no_command_and_is_used_again_when_it_answers() {
        let dir = tempfile::tempdir().unwrap();
        let (log, path) = (Arc::new(open(dir.path())), dir.path().join("logins.log"));
        log.sync();
        std::fs::remove_file(&path).unwrap();
        // Opening a pipe hangs until it has a reader.
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let ((done, is_done), writer) = (std::sync::mpsc::channel(), log.clone());
        std::thread::spawn(move || {
            (0..100).for_each(|_| writer.record(record(Category::Logins, 1, doc! {})));
            done.send(())
        });
        is_done.recv_timeout(Duration::from_secs(60)).unwrap();
        assert!(log.write_failures.get() >= 100);

        let _reader = std::fs::File::open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        let is_written = (0..6000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            log.sync();
            log.record(record(Category::Logins, 1, doc! {}));
            !read(dir.path(), "logins").is_empty()
        });
        assert!(is_written && read(dir.path(), "logins")[0]["sequence"].as_u64() > Some(100));
    }

    #[test]
    fn a_category_displaces_only_its_own_records_and_says_so() {
        let dir = tempfile::tempdir().unwrap();
        let log = open(dir.path());
        log.record(record(Category::Users, 1, doc! {}));
        (0..70).for_each(|_| log.record(record(Category::Logins, 1, doc! { "filler": "x".repeat(100_000) })));
        let logins = read(dir.path(), "logins");
        assert_eq!((read(dir.path(), "users").len(), log.files_deleted.get()), (1, 2));
        assert_eq!(logins.iter().filter(|line| line["event"] == "oldestFileDeleted").count(), 2);
        assert!(logins.iter().map(|line| line["sequence"].as_u64().unwrap()).eq(21..=72));
    }

    #[test]
    fn refused_changes_displace_nothing_however_many_they_are() {
        let dir = tempfile::tempdir().unwrap();
        let log = open(dir.path());
        let change = |user: &str, end, filler: usize| {
            for outcome in ["began", end] {
                let plain = record(Category::Collections, 1, doc! { "filler": "x".repeat(filler) });
                let standing = if outcome == "ok" { Standing::Fact } else { Standing::Attempt };
                log.record(AuditRecord { outcome, standing, user: Some(user.into()), ..plain });
            }
        };
        (0..500).for_each(|_| change("clerk", "ok", 0));
        (0..40).for_each(|_| change("clerk", "failed", 500));
        change("clerk", "ok", 500);
        change("other", "failed", 0);
        let lines = read(dir.path(), "collections");
        let count = |field, value| lines.iter().filter(|line| line[field] == value).count();
        assert_eq!((count("outcome", "ok"), count("user", "other")), (501, 2));
        assert!(count("outcome", "began") > 500 && count("outcome", "failed") < 30);
    }
}
