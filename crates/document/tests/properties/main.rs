//! What must hold for any input.

mod hostile;
mod keys;
#[path = "../memory_host/mod.rs"]
mod memory_host;
mod pipelines;
mod plans;
mod random;
