//! What must hold for any input.

mod hostile;
mod keys;
#[path = "../memory_host/mod.rs"]
mod memory_host;
mod plans;
mod random;
