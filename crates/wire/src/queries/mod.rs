//! Statistics by query shape, for `$queryStats`, `latencyStats` and the console.
//!
//! Invariant: they take bounded memory, and a command of a shape that has been seen allocates nothing here. Each thread
//! has a table of its own, whose lock it takes once a turn and others take only when someone asks.

mod figures;
mod shape;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::{Document, doc};
use hashlink::LinkedHashMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use waybill_document::Code;
use waybill_protocol::{Instant, Timestamp};
use waybill_router::CursorId;

use self::figures::Figures;
pub(crate) use self::figures::plan_summary;
pub(crate) use self::shape::{Shape, ShapeKey};
use crate::activity::lock;
use crate::finished::{Finished, Outcome};

/// Of one thread. Each takes about 5 KB.
const SHAPES_MAX: usize = 1000;
const CURSORS_MAX: usize = 10_000;
const COLLECTIONS_MAX: usize = 10_000;
/// A shape that has not been seen for this long is dropped first, whatever it cost.
const STALE_AFTER: Duration = Duration::from_secs(24 * 60 * 60);
/// As `latencyStats` names them. A commit is of no one collection, so the last stays at zero, as in MongoDB.
const CLASSES: [&str; 4] = ["reads", "writes", "commands", "transactions"];

/// Those of a whole process.
#[derive(Default)]
pub(crate) struct QueryStats {
    tables: Mutex<Vec<Arc<Mutex<Table>>>>,
    /// A `getMore` may come to any thread, and counts towards the query that opened its cursor.
    cursors: Mutex<LinkedHashMap<CursorId, Arc<Shape>, FxBuildHasher>>,
}

#[derive(Default)]
pub(crate) struct Table {
    shapes: FxHashMap<ShapeKey, Figures>,
    /// By namespace, what the dropped shapes had counted, so that a collection's sums do not fall.
    dropped: LinkedHashMap<String, [Latency; CLASSES.len()], FxBuildHasher>,
    dropped_shapes: u64,
}

#[derive(Clone, Copy, Default)]
struct Latency {
    commands: u64,
    micros: u64,
}

impl QueryStats {
    pub(crate) fn add_table(&self) -> Arc<Mutex<Table>> {
        let table = Arc::<Mutex<Table>>::default();
        lock(&self.tables).push(table.clone());
        table
    }

    pub(crate) fn record(&self, table: &mut Table, command: &mut Finished, ended: Instant, wall: Timestamp) {
        if command.outcome == Outcome::Failed(Code::Unauthorized) {
            return;
        }
        let is_continued = command.outline().name() == "getMore";
        if let Some(cursor) = command.cursor.filter(|_| is_continued) {
            command.cursor_shape = lock(&self.cursors).to_back(&cursor).cloned();
        }
        let Some(key) = command.cursor_shape.as_ref().map(|shape| shape.key).or(command.shape_key) else { return };
        let figures = match table.shapes.get_mut(&key) {
            Some(figures) => figures,
            None => table.add(key, command, wall),
        };
        figures.note(command, ended - command.started, wall);
        if let Some(cursor) = command.cursor.filter(|_| !is_continued) {
            let mut cursors = lock(&self.cursors);
            if cursors.len() == CURSORS_MAX {
                cursors.pop_front();
            }
            cursors.insert(cursor, figures.shape.clone());
        }
    }

    /// Those that have taken most time come first.
    pub(crate) fn documents(&self) -> Vec<Document> {
        let mut merged = BTreeMap::<ShapeKey, Figures>::new();
        self.each_table(|table| {
            for (key, figures) in &table.shapes {
                merged.entry(*key).and_modify(|sum| sum.merge(figures)).or_insert_with(|| figures.clone());
            }
        });
        let mut all = Vec::from_iter(merged.values());
        all.sort_by_key(|figures| std::cmp::Reverse(figures.micros));
        all.into_iter().map(Figures::to_document).collect()
    }

    pub(crate) fn latency_stats(&self, namespace: &str, with_histograms: bool) -> Document {
        let mut sums = [Latency::default(); CLASSES.len()];
        let mut histograms = CLASSES.map(|_| BTreeMap::<u64, u64>::new());
        self.each_table(|table| {
            for (sum, dropped) in sums.iter_mut().zip(table.dropped.get(namespace).into_iter().flatten()) {
                sum.add(dropped.commands, dropped.micros);
            }
            for Figures { shape, latencies, micros, .. } in table.shapes.values() {
                if shape.namespace != namespace {
                    continue;
                }
                sums[class_of(shape)].add(latencies.len(), *micros);
                for step in latencies.iter_recorded() {
                    let floor = step.value_iterated_to().checked_ilog2().map_or(0, |power| 1 << power);
                    *histograms[class_of(shape)].entry(floor).or_default() += step.count_at_value();
                }
            }
        });
        let classes = CLASSES.into_iter().zip(sums).zip(histograms).map(|((name, sum), histogram)| {
            let mut class = doc! { "latency": sum.micros as i64, "ops": sum.commands as i64 };
            if with_histograms {
                let bucket = |(micros, count)| doc! { "micros": micros as i64, "count": count as i64 };
                class.insert("histogram", Vec::from_iter(histogram.into_iter().map(bucket)));
            }
            (name.to_owned(), class.into())
        });
        classes.collect()
    }

    pub(crate) fn dropped_shapes(&self) -> u64 {
        lock(&self.tables).iter().map(|table| lock(table).dropped_shapes).sum()
    }

    fn each_table(&self, mut look: impl FnMut(&Table)) {
        lock(&self.tables).iter().for_each(|table| look(&lock(table)));
    }
}

impl Table {
    fn add(&mut self, key: ShapeKey, command: &Finished, now: Timestamp) -> &mut Figures {
        if self.shapes.len() >= SHAPES_MAX {
            self.drop_cheapest(now);
        }
        let shape = command.cursor_shape.clone().unwrap_or_else(|| Arc::new(Shape::new(command.outline(), key)));
        self.shapes.entry(key).or_insert(Figures::new(shape, now))
    }

    /// Not the least recent: a program that puts values in its fields' names would then push out last night's slow report.
    /// A quarter goes at once, which gives newcomers time to show their cost.
    fn drop_cheapest(&mut self, now: Timestamp) {
        let mut all = Vec::from_iter(self.shapes.drain());
        all.sort_by_cached_key(|(_, it)| (it.last_seen.to_unix() + STALE_AFTER > now.to_unix(), it.micros));
        self.shapes.extend(all.drain(SHAPES_MAX / 4..));
        for (_, Figures { shape, latencies, micros, .. }) in all {
            self.dropped_shapes += 1;
            let sums = self.dropped.entry(shape.namespace.clone()).or_insert_with(Default::default);
            sums[class_of(&shape)].add(latencies.len(), micros);
            if self.dropped.len() > COLLECTIONS_MAX {
                self.dropped.pop_front();
            }
        }
    }
}

impl Latency {
    fn add(&mut self, commands: u64, micros: u64) {
        self.commands += commands;
        self.micros += micros;
    }
}

/// A place in `CLASSES`.
fn class_of(shape: &Shape) -> usize {
    match shape.command {
        "find" | "getMore" | "aggregate" | "count" | "distinct" | "readSnapshot" => 0,
        "insert" | "update" | "delete" | "findAndModify" => 1,
        _ => 2,
    }
}
