//! All that one generator measured, in a form that adds up over several.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::record::Record;
use crate::silence::Silence;

#[derive(Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(crate) generators: u32,
    pub(crate) clients: usize,
    pub(crate) threads: usize,
    pub(crate) load: Duration,
    pub(crate) started_unix_ms: u64,
    pub(crate) length: Duration,
    pub(crate) record: Record,
    pub(crate) is_placement_known: bool,
    /// By the numbers that the record's moves use.
    pub(crate) groups: Vec<(String, Silence)>,
    pub(crate) audit: Audit,
    pub(crate) server_cpu_s: Option<f64>,
    pub(crate) pids_exited: Vec<u32>,
    pub(crate) generator_cpu_s: f64,
}

impl Findings {
    pub(crate) fn merge(&mut self, mut other: Findings) {
        // Generators that asked while a range was moving may have met the groups in different orders.
        let mut numbers = BTreeMap::new();
        for (theirs, (name, silence)) in (0u16..).zip(other.groups) {
            let ours = self.groups.iter().position(|(known, _)| *known == name);
            numbers.insert(theirs, ours.unwrap_or(self.groups.len()) as u16);
            match ours {
                Some(ours) => self.groups[ours].1.merge(&silence),
                None => self.groups.push((name, silence)),
            }
        }
        other.record.moves.iter_mut().for_each(|sample| sample.groups.renumber(|group| numbers[&group]));
        self.record.merge(other.record);
        self.audit.merge(other.audit);
        self.generators += other.generators;
        self.clients += other.clients;
        self.threads += other.threads;
        self.load = self.load.max(other.load);
        self.length = self.length.max(other.length);
        self.server_cpu_s = self.server_cpu_s.into_iter().chain(other.server_cpu_s).reduce(|a, b| a + b);
        self.pids_exited.extend(other.pids_exited);
        self.generator_cpu_s += other.generator_cpu_s;
    }
}
