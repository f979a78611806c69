//! The last day, for the console: the worst of each minute, and when what was wrong.
//!
//! A router surveys the members every few seconds, and keeps this in its own memory. So it needs no group to serve, and is
//! there after an outage of them all.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use waybill_protocol::GroupId;
use waybill_router::GroupSurvey;

use super::traffic::{Second, Traffic};
use super::visits::{Mail, run_task};
use crate::mailbox::Mailbox;
use crate::{NodeState, NodeStatus};

const SURVEY_EVERY: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(2);
const MINUTE_MS: i64 = 60_000;
const MINUTES_KEPT: usize = 24 * 60;
const TROUBLES_KEPT: usize = 1000;

#[derive(Default)]
pub(super) struct History(Mutex<Day>);

#[derive(Clone, Copy, Serialize)]
struct Standby {
    state: &'static str,
    /// Absent until the first copy is whole.
    lag_ms: Option<i64>,
    read_unix_ms: i64,
}

#[derive(Default, Serialize)]
struct Day {
    minutes: VecDeque<Minute>,
    /// In the order of their beginnings.
    troubles: Vec<Trouble>,
    last_backup_unix_ms: Option<i64>,
    /// The catalog has answered, so that no backup means none.
    knows_backup: bool,
    archived_unix_ms: Option<i64>,
    /// Absent unless the cluster is a standby, or has handed over to one.
    standby: Option<Standby>,
    #[serde(skip)]
    primaries: FxHashMap<GroupId, Report>,
    #[serde(skip)]
    traffic_until_ms: u64,
}

/// The highest that each figure was. Those of nodes are of the node in which it was highest.
#[derive(Default, Serialize)]
struct Minute {
    unix_ms: i64,
    reads_per_s: u64,
    statements_per_s: u64,
    failures_per_s: f32,
    /// Reads, writes and commits.
    p99_ms: [Option<f32>; 3],
    disk_percent: u64,
    memory_percent: u64,
    /// Of one core.
    processor_percent: u64,
    lag_entries: u64,
}

#[derive(Serialize)]
struct Trouble {
    what: String,
    /// Clients could have noticed.
    is_outage: bool,
    began_unix_ms: i64,
    ended_unix_ms: Option<i64>,
}

/// The default is that of a member that did not answer.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Report {
    #[serde(flatten)]
    status: NodeStatus,
    uptime_ms: u64,
    statements: u64,
    reads: u64,
    disk_free_bytes: u64,
    disk_size_bytes: u64,
    cores_used: f64,
    resident_bytes: u64,
    memory_bytes: u64,
}

impl History {
    pub(super) fn start(worker: Mailbox<Mail>, traffic: Arc<Traffic>) -> std::io::Result<Arc<Self>> {
        let history = Arc::<Self>::default();
        let kept = history.clone();
        crate::process::spawn("history", move || {
            loop {
                std::thread::sleep(SURVEY_EVERY);
                if let Some(groups) = run_task(&worker, PATIENCE, async |worker| worker.survey().await) {
                    kept.0.lock().note(&groups, &traffic.history(), bson::DateTime::now().timestamp_millis());
                }
                if let Some(Ok(last)) = run_task(&worker, PATIENCE, async |worker| worker.last_backup().await) {
                    let mut day = kept.0.lock();
                    (day.last_backup_unix_ms, day.knows_backup) = (last.taken.map(|it| it.timestamp_millis()), true);
                    day.archived_unix_ms = last.archived.map(|it| it.timestamp_millis());
                }
                if let Some(Ok(status)) =
                    run_task(&worker, PATIENCE, async |worker| worker.standby_status(Some(PATIENCE)).await)
                {
                    let (state, lag_ms) = (status.state.name(), status.lag.map(|lag| lag.as_millis() as i64));
                    let standby = Standby { state, lag_ms, read_unix_ms: bson::DateTime::now().timestamp_millis() };
                    kept.0.lock().standby = Some(standby).filter(|_| !status.mode.is_writable());
                }
            }
        })?;
        Ok(history)
    }

    /// A catalog that does not answer takes no batches either, so the lag grows while the next reading is overdue.
    pub(super) fn standby_lag(&self) -> Option<Duration> {
        let Standby { lag_ms, read_unix_ms, .. } = self.0.lock().standby?;
        let overdue_ms = bson::DateTime::now().timestamp_millis() - read_unix_ms - 2 * SURVEY_EVERY.as_millis() as i64;
        Some(Duration::from_millis((lag_ms? + overdue_ms.max(0)).cast_unsigned()))
    }

    pub(super) fn last_backup_unix_ms(&self) -> Option<i64> {
        self.0.lock().last_backup_unix_ms
    }

    pub(super) fn archived_unix_ms(&self) -> Option<i64> {
        self.0.lock().archived_unix_ms
    }

    pub(super) fn to_json(&self) -> serde_json::Value {
        serde_json::json!(*self.0.lock())
    }
}

impl Day {
    fn note(&mut self, groups: &[GroupSurvey], seconds: &[Second], now_ms: i64) {
        let unix_ms = now_ms - now_ms % MINUTE_MS;
        let current = self.minutes.pop_back_if(|minute| minute.unix_ms == unix_ms);
        let mut minute = current.unwrap_or(Minute { unix_ms, ..Minute::default() });
        seconds.iter().filter(|second| second.unix_ms > self.traffic_until_ms).for_each(|it| minute.note_traffic(it));
        self.traffic_until_ms = seconds.last().map_or(0, |second| second.unix_ms);

        let (mut troubles, mut reads, mut statements) = (BTreeSet::new(), 0, 0);
        for group in groups {
            let read = |report: &[u8]| bson::deserialize_from_slice(report).ok();
            let reports =
                group.members.iter().map(|member| member.report.as_deref().and_then(read).unwrap_or_default());
            let reports: Vec<Report> = reports.collect();
            for (member, report) in group.members.iter().zip(&reports) {
                minute.note_member(report);
                troubles
                    .extend(report.trouble().map(|it| (false, format!("{} at {}: {it}", group.name, member.address))));
            }
            let primary =
                reports.into_iter().filter(|it| it.status.state == NodeState::Primary).max_by_key(|it| it.status.term);
            let outage = match &primary {
                None => Some("no primary"),
                Some(_) if group.refusal.is_some() => Some("refused by this router"),
                Some(primary) => primary.status.refuses_writes.then_some("no room for writes"),
            };
            troubles.extend(outage.map(|outage| (true, format!("{}: {outage}", group.name))));
            let Some(primary) = primary else { continue };
            if let Some(last) = self.primaries.get(&group.id).filter(|last| last.status.term == primary.status.term) {
                let span_ms = primary.uptime_ms.saturating_sub(last.uptime_ms).max(1);
                reads += 1000 * primary.reads.saturating_sub(last.reads) / span_ms;
                statements += 1000 * primary.statements.saturating_sub(last.statements) / span_ms;
            }
            self.primaries.insert(group.id, primary);
        }
        minute.reads_per_s = minute.reads_per_s.max(reads);
        minute.statements_per_s = minute.statements_per_s.max(statements);
        if self.minutes.len() == MINUTES_KEPT {
            self.minutes.pop_front();
        }
        self.minutes.push_back(minute);
        self.note_troubles(troubles, now_ms);
    }

    fn note_troubles(&mut self, mut present: BTreeSet<(bool, String)>, now_ms: i64) {
        for trouble in self.troubles.iter_mut().filter(|trouble| trouble.ended_unix_ms.is_none()) {
            if !present.remove(&(trouble.is_outage, trouble.what.clone())) {
                trouble.ended_unix_ms = Some(now_ms);
            }
        }
        let begun = |(is_outage, what)| Trouble { what, is_outage, began_unix_ms: now_ms, ended_unix_ms: None };
        self.troubles.extend(present.into_iter().map(begun));
        self.troubles
            .retain(|it| it.ended_unix_ms.is_none_or(|ended| now_ms - ended < MINUTES_KEPT as i64 * MINUTE_MS));
        // A member that comes and goes all night must not displace an outage.
        let worth = |trouble: &Trouble| (trouble.ended_unix_ms.is_none(), trouble.is_outage);
        while self.troubles.len() > TROUBLES_KEPT {
            let least = (0..self.troubles.len()).min_by_key(|&place| worth(&self.troubles[place]));
            self.troubles.remove(least.unwrap_or(0));
        }
    }
}

impl Minute {
    fn note_traffic(&mut self, second: &Second) {
        self.failures_per_s = self.failures_per_s.max(second.failures_per_s as f32);
        for (worst, rate) in self.p99_ms.iter_mut().zip([&second.reads, &second.writes, &second.commits]) {
            *worst = rate.p99_ms.map(|p99| (p99 as f32).max(worst.unwrap_or(0.0))).or(*worst);
        }
    }

    fn note_member(&mut self, report: &Report) {
        let percent = |part: u64, whole: u64| 100 * part / whole.max(1);
        let disk_used = report.disk_size_bytes.saturating_sub(report.disk_free_bytes);
        self.disk_percent = self.disk_percent.max(percent(disk_used, report.disk_size_bytes));
        self.memory_percent = self.memory_percent.max(percent(report.resident_bytes, report.memory_bytes));
        self.processor_percent = self.processor_percent.max((100.0 * report.cores_used) as u64);
        self.lag_entries = self.lag_entries.max(report.status.lag_entries);
    }
}

impl Report {
    fn trouble(&self) -> Option<&'static str> {
        match self.status.state {
            NodeState::Unreachable => Some("unreachable"),
            _ if self.status.disk_full => Some("disk full"),
            NodeState::Recovering => Some("recovering"),
            _ => self.status.fallen_behind.then_some("fallen behind"),
        }
    }
}

#[test]
fn a_day_is_kept_and_an_outage_outlasts_a_flapping_member() {
    let group = |states: [Option<&str>; 2]| {
        let report = |state| bson::rawdoc! { "state": state }.into_bytes().into();
        let member = |state: Option<&str>| waybill_router::MemberSurvey {
            member: 1,
            address: "a".into(),
            report: state.map(|it| report(it.to_owned())),
        };
        [GroupSurvey { id: GroupId(0), name: "g0".into(), members: states.map(member).into(), refusal: None }]
    };
    let mut day = Day::default();
    for second in (0..36 * 3600).step_by(30) {
        let is_out = [1, 20].contains(&(second / 3600));
        let states = [Some(if is_out { "backup" } else { "primary" }), (second % 60 == 0).then_some("backup")];
        day.note(&group(states), &[], 1000 * second);
    }
    assert_eq!((day.minutes.len(), day.minutes[0].unix_ms, day.troubles.len()), (1440, 12 * 3_600_000, TROUBLES_KEPT));
    let outages = day.troubles.iter().filter(|it| it.is_outage).map(|it| (it.began_unix_ms, it.ended_unix_ms));
    assert_eq!(Vec::from_iter(outages), [(20 * 3_600_000, Some(21 * 3_600_000))]);
}
