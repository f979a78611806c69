//! Snapshot isolation and session order, as one graph.
//!
//! Each operation has two points, its snapshot and then its commit. A snapshot comes after the commit of each version
//! that it holds, before the commit of the next, and after all that its session had seen. A writer's snapshot holds
//! the version that it replaces, so a lost update is a cycle like any other anomaly.

use std::collections::BTreeMap;
use std::fmt::Write;

use petgraph::algo::{astar, tarjan_scc, toposort};
use petgraph::graph::{DiGraph, NodeIndex};

use super::observations::Observation;
use super::versions::Versions;
use crate::history::{History, Point};
use crate::model::Key;
use crate::violation::{Promise, Violation, ensure, violation};

type Graph = DiGraph<Point, Reason>;

#[derive(Clone, Copy)]
enum Reason {
    Own,
    Session,
    Seen(Key),
    Unseen(Key),
}

pub(super) fn check(
    history: &History,
    versions: &Versions,
    mut observations: Vec<Observation>,
) -> Result<(), Violation> {
    // What the order rules out for an ambiguous observation may add to the order, so go round until nothing changes.
    loop {
        let graph = build(history, versions, &observations);
        let sorted = toposort(&graph, None).map_err(|_| describe_cycle(history, &graph))?;
        let mut bounds = BTreeMap::new();
        let mut narrowed = false;
        for Observation { operation, key, candidates } in observations.iter_mut().filter(|o| o.candidates.len() > 1) {
            let bounds = bounds.entry(*key).or_insert_with(|| bound_versions(&graph, &sorted, versions, *key));
            let (earliest, end) = bounds[node(Point::Snapshot(*operation)).index()];
            let before = candidates.len();
            candidates.retain(|place| (earliest..end).contains(place));
            narrowed |= candidates.len() < before;
            let operation = &history.operations[*operation];
            ensure!(!candidates.is_empty(), Promise::Snapshot, "{key:?} is missing from {operation:?}");
        }
        if !narrowed {
            return Ok(());
        }
    }
}

fn node(point: Point) -> NodeIndex {
    NodeIndex::new(match point {
        Point::Snapshot(operation) => 2 * operation,
        Point::Commit(operation) => 2 * operation + 1,
    })
}

fn build(history: &History, versions: &Versions, observations: &[Observation]) -> Graph {
    let mut graph = Graph::new();
    for (index, operation) in history.operations.iter().enumerate() {
        let (snapshot, commit) = (graph.add_node(Point::Snapshot(index)), graph.add_node(Point::Commit(index)));
        graph.add_edge(snapshot, commit, Reason::Own);
        for &earlier in &operation.follows {
            graph.add_edge(node(earlier), snapshot, Reason::Session);
        }
    }
    for Observation { operation, key, candidates } in observations {
        let commit = |place: usize| versions[key].get(place)?.writer.map(|writer| node(Point::Commit(writer)));
        let snapshot = node(Point::Snapshot(*operation));
        if let Some(seen) = commit(candidates[0]) {
            graph.add_edge(seen, snapshot, Reason::Seen(*key));
        }
        if let Some(unseen) = commit(candidates[candidates.len() - 1] + 1) {
            graph.add_edge(snapshot, unseen, Reason::Unseen(*key));
        }
    }
    graph
}

/// For each point, the last version of `key` that must precede it and the first that must follow it.
fn bound_versions(graph: &Graph, sorted: &[NodeIndex], versions: &Versions, key: Key) -> Vec<(usize, usize)> {
    let mut bounds = vec![(0, usize::MAX); sorted.len()];
    for (place, version) in versions[&key].iter().enumerate() {
        if let Some(writer) = version.writer {
            bounds[node(Point::Commit(writer)).index()] = (place, place);
        }
    }
    for &point in sorted {
        for later in graph.neighbors(point) {
            bounds[later.index()].0 = bounds[later.index()].0.max(bounds[point.index()].0);
        }
    }
    for &point in sorted.iter().rev() {
        for later in graph.neighbors(point) {
            bounds[point.index()].1 = bounds[point.index()].1.min(bounds[later.index()].1);
        }
    }
    bounds
}

fn describe_cycle(history: &History, graph: &Graph) -> Violation {
    let tangle = tarjan_scc(graph).into_iter().find(|points| points.len() > 1).expect("the sort met a cycle");
    let steps = tangle.iter().flat_map(|&from| graph.neighbors(from).map(move |to| (from, to)));
    let cycles = steps.take(200).filter_map(|(from, to)| astar(graph, to, |point| point == from, |_| 1, |_| 0));
    let (_, cycle) = cycles.min().expect("every point of a tangle is on a cycle");

    let mut story = String::new();
    for (place, &point) in cycle.iter().enumerate() {
        let edge = graph.find_edge(point, cycle[(place + 1) % cycle.len()]).expect("a path follows edges");
        let reason = match graph[edge] {
            Reason::Own => "its own commit".to_owned(),
            Reason::Session => "the same session's".to_owned(),
            Reason::Seen(key) => format!("a reader of its {key:?},"),
            Reason::Unseen(key) => format!("a write to {key:?} that it did not see,"),
        };
        let (Point::Snapshot(operation) | Point::Commit(operation)) = graph[point];
        let _ = write!(story, "\n  {:?} of {:?}\n    precedes {reason}", graph[point], history.operations[operation]);
    }
    violation!(Promise::Snapshot, "no order explains this cycle:{story} the first")
}
