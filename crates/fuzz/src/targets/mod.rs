//! Every target. Some run one layer, thousands of times a second; the others run a whole simulated cluster.

mod cluster;
mod cost;
mod language;
mod log;
mod wire;

use std::path::Path;

pub(crate) use self::cluster::call;
use crate::seeds;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// First inputs, given the repository's root.
    pub seeds: fn(&Path) -> Vec<Vec<u8>>,
    /// The share of mutations that treat the input as BSON documents; the rest treat it as bytes.
    pub structured_percent: u32,
}

pub const TARGETS: &[Target] = &[
    Target { name: "wire", run: wire::frames, seeds: seeds::frames, structured_percent: 0 },
    Target { name: "commands", run: cluster::commands, seeds: seeds::commands, structured_percent: 97 },
    Target { name: "bson", run: language::bytes, seeds: seeds::questions, structured_percent: 20 },
    Target { name: "query", run: language::question, seeds: seeds::questions, structured_percent: 80 },
    Target { name: "inflated", run: cost::inflated, seeds: seeds::questions, structured_percent: 100 },
    Target { name: "regex", run: cost::regex, seeds: seeds::edits, structured_percent: 0 },
    Target { name: "messages", run: cluster::messages, seeds: seeds::edits, structured_percent: 0 },
    Target { name: "log", run: log::recover, seeds: seeds::edits, structured_percent: 0 },
    Target { name: "restart", run: cluster::restart, seeds: seeds::edits, structured_percent: 0 },
];
