//! The sums that are kept for one shape, and what they tell an operator.

use std::sync::Arc;
use std::time::Duration;

use bson::{Bson, Document, doc};
use hdrhistogram::Histogram;
use waybill_document::{Code, trusted};
use waybill_protocol::{AccessPath, Effort, Timestamp};
use waybill_router::Cost;

use super::shape::Shape;
use crate::finished::{Finished, Outcome};

const MICROS_MAX: u64 = 600_000_000;
/// An index serves a query badly if it leads to this many documents, and this many times as many as match.
const WASTED_DOCUMENTS_MIN: u64 = 100;
const WASTE_RATIO: u64 = 10;

#[derive(Clone)]
pub(super) struct Figures {
    pub(super) shape: Arc<Shape>,
    /// Of each command, and so also of each `getMore`.
    pub(super) latencies: Histogram<u64>,
    pub(super) micros: u64,
    pub(super) last_seen: Timestamp,
    first_seen: Timestamp,
    calls: u64,
    failures: u64,
    conflicts: u64,
    micros_max: u64,
    effort: Effort,
    documents_matched: u64,
    groups_asked: u64,
    retries: u64,
    plan: Option<Plan>,
}

/// The latest, with counts of its own, so that advice ends once it has been taken.
#[derive(Clone)]
struct Plan {
    access_path: AccessPath,
    /// The collection's id and version.
    definition: Option<(u32, u64)>,
    summary: String,
    /// It is of another collection than the shape's own, whose filter therefore says nothing about it.
    is_joined: bool,
    shard_key: Option<Document>,
    groups: usize,
    calls: u64,
    calls_asking_every_group: u64,
    documents_examined: u64,
    documents_matched: u64,
}

impl Figures {
    pub(super) fn new(shape: Arc<Shape>, now: Timestamp) -> Self {
        Self {
            shape,
            latencies: Histogram::new_with_max(MICROS_MAX, 1).expect("the bounds are sound"),
            micros: 0,
            last_seen: now,
            first_seen: now,
            calls: 0,
            failures: 0,
            conflicts: 0,
            micros_max: 0,
            effort: Effort::default(),
            documents_matched: 0,
            groups_asked: 0,
            retries: 0,
            plan: None,
        }
    }

    pub(super) fn note(&mut self, command: &Finished, took: Duration, now: Timestamp) {
        let (cost, micros) = (&command.cost, took.as_micros() as u64);
        let calls = u64::from(command.cursor_shape.is_none());
        self.latencies.saturating_record(micros);
        (self.micros, self.micros_max, self.last_seen) = (self.micros + micros, self.micros_max.max(micros), now);
        self.calls += calls;
        self.failures += u64::from(command.outcome != Outcome::Succeeded);
        self.conflicts += u64::from(command.outcome == Outcome::Failed(Code::WriteConflict));
        self.effort.add(cost.effort);
        self.documents_matched += cost.documents_matched;
        self.groups_asked += calls * u64::from(cost.groups_asked);
        self.retries += u64::from(cost.retries);

        let (Some(access_path), route) = (cost.effort.access_path, cost.route.as_deref()) else { return };
        let definition = route.map(|route| (route.entry().id.0, route.entry().version));
        self.plan.take_if(|plan| (plan.access_path, plan.definition) != (access_path, definition));
        let plan = self.plan.get_or_insert_with(|| {
            let namespace = route.map_or(&self.shape.namespace, |route| &route.entry().namespace);
            let summary = command.plan_summary().unwrap_or_default();
            let is_joined = *namespace != self.shape.namespace;
            Plan {
                access_path,
                definition,
                is_joined,
                summary: if is_joined { format!("{summary} of {namespace}") } else { summary },
                shard_key: route.filter(|_| !is_joined).and_then(|it| it.shard_key()?.as_document().try_into().ok()),
                groups: route.map_or(1, |route| route.groups().len()),
                calls: 0,
                calls_asking_every_group: 0,
                documents_examined: 0,
                documents_matched: 0,
            }
        });
        plan.calls += calls;
        plan.calls_asking_every_group += calls * u64::from(cost.groups_asked as usize >= plan.groups.max(2));
        plan.documents_examined += cost.effort.documents_examined;
        plan.documents_matched += cost.documents_matched;
    }

    /// Adds another thread's.
    pub(super) fn merge(&mut self, other: &Self) {
        self.latencies.add(&other.latencies).expect("both have the same bounds");
        self.micros += other.micros;
        self.calls += other.calls;
        self.failures += other.failures;
        self.conflicts += other.conflicts;
        self.micros_max = self.micros_max.max(other.micros_max);
        self.effort.add(other.effort);
        self.documents_matched += other.documents_matched;
        self.groups_asked += other.groups_asked;
        self.retries += other.retries;
        if other.plan.is_some() && (self.plan.is_none() || other.last_seen > self.last_seen) {
            self.plan.clone_from(&other.plan);
        }
        (self.first_seen, self.last_seen) =
            (self.first_seen.min(other.first_seen), self.last_seen.max(other.last_seen));
    }

    /// With MongoDB's names, where it has them.
    pub(super) fn to_document(&self) -> Document {
        let sum = |count: u64| doc! { "sum": count as i64 };
        let date = |time: Timestamp| bson::DateTime::from_millis(time.to_unix().as_millis() as i64);
        let at = |quantile| self.latencies.value_at_quantile(quantile).min(self.micros_max) as i64;
        let Shape { command, namespace, text, .. } = &*self.shape;
        let (database, collection) = namespace.split_once('.').unwrap_or((namespace, ""));
        doc! {
            "key": { "queryShape": { "cmdNs": { "db": database, "coll": collection }, "command": *command, "shape": text } },
            "metrics": {
                "execCount": self.calls as i64,
                "totalExecMicros": {
                    "sum": self.micros as i64, "max": self.micros_max as i64, "p50": at(0.5), "p99": at(0.99),
                },
                "keysExamined": sum(self.effort.keys_examined),
                "docsExamined": sum(self.effort.documents_examined),
                "docsMatched": sum(self.documents_matched),
                "groupsAsked": sum(self.groups_asked),
                "retries": sum(self.retries),
                "lockWaits": sum(self.effort.lock_waits),
                "lockWaitMicros": sum(self.effort.lock_wait_micros),
                "writeConflicts": sum(self.conflicts),
                "failures": sum(self.failures),
                "firstSeenTimestamp": date(self.first_seen),
                "latestSeenTimestamp": date(self.last_seen),
            },
            "planSummary": self.plan.as_ref().map(|plan| &plan.summary),
            "advice": self.plan.as_ref().map(|plan| plan.advice(&self.shape)).unwrap_or_default(),
        }
    }
}

impl Plan {
    fn advice(&self, shape: &Shape) -> Vec<Bson> {
        let mut advice = Vec::new();
        let is_new = !shape.ideal_index.is_empty() && !self.summary.ends_with(&shape.ideal_index.to_string());
        let index = (!self.is_joined && is_new).then(|| shape.ideal_index.clone());
        let is_wasteful = self.documents_examined >= WASTED_DOCUMENTS_MIN * self.calls.max(1)
            && self.documents_examined / WASTE_RATIO > self.documents_matched;
        if self.access_path == AccessPath::CollectionScan {
            advice.push(doc! { "problem": "scansCollection", "suggestedIndex": index }.into());
        } else if is_wasteful {
            advice.push(doc! { "problem": "examinesTooMany", "suggestedIndex": index }.into());
        }
        // A batch or a list that has the shard key may reach every group too, and nothing would be better.
        let is_lacking = |key: &&Document| key.keys().next().is_some_and(|path| !shape.ideal_index.contains_key(path));
        if let Some(key) = self.shard_key.as_ref().filter(is_lacking)
            && 2 * self.calls_asking_every_group > self.calls
        {
            advice.push(doc! { "problem": "asksEveryGroup", "shardKey": key }.into());
        }
        advice
    }
}

pub(crate) fn plan_summary(cost: &Cost) -> Option<String> {
    Some(match cost.effort.access_path? {
        AccessPath::OneId => "IDHACK".into(),
        AccessPath::Union => "OR".into(),
        AccessPath::CollectionScan => "COLLSCAN".into(),
        AccessPath::Index(waybill_protocol::IndexId::PRIMARY) => format!("IXSCAN {}", doc! { "_id": 1 }),
        AccessPath::Index(id) => {
            let index = cost.route.as_ref()?.entry().indexes.iter().find(|index| index.id == id)?;
            format!("IXSCAN {}", Document::try_from(trusted(&index.spec).get_document("key").ok()?).ok()?)
        }
    })
}
