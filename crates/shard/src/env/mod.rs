//! Settings, time, counters and the work budget.

pub(crate) mod activity;
pub(crate) mod cache;
pub(crate) mod config;
pub(crate) mod dating;
pub(crate) mod deference;
pub(crate) mod effort;
pub(crate) mod halt;
pub(crate) mod rota;
pub(crate) mod turns;
