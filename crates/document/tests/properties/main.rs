//! What must hold for any input.

mod hostile;
mod keys;
mod plans;
mod random;
