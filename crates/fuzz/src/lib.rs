//! Coverage-guided fuzzing of the cores. A target takes any bytes, and must return without a panic, in
//! bounded memory, and in about as long as the work that the query engine counted should take.
//!
//! Targets keep up with the code by themselves: their vocabulary is every word that the source quotes, their seeds
//! are the golden cases and the router's own list of commands, and forged messages are edits of real traffic.
//!
//! `scripts/fuzz` runs them under libFuzzer. `tests/replay.rs` runs `findings` and `corpus` with no fuzzer.

mod documents;
mod edit;
#[path = "../../document/tests/memory_host/mod.rs"]
mod memory_host;
mod mutator;
mod seeds;
mod targets;

pub use mutator::Mutator;
pub use targets::{TARGETS, Target};
