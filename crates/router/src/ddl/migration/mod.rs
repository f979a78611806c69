//! Moving a range from one group to another. `reshape` chooses which.
//!
//! Invariant: as for every change to the catalog, a router may die at any step. A move that has lost its router holds
//! up no request, and is resumed by the balancer, or by whoever wants to move the same keys.

mod active_window;
mod carry;
mod holdings;
mod moves;
mod precedence;
mod settings;
mod spacing;
mod survey;

pub use self::active_window::ActiveWindow;
pub(crate) use self::holdings::HOLDINGS_PER_PAGE;
pub(crate) use self::moves::is_carried;
pub use self::settings::{BalancerChange, BalancerSettings};
pub(crate) use self::spacing::Spacing;
pub(crate) use self::survey::Survey;

/// How many of the balancer's moves a group takes part in at once, not counting those of small collections.
pub(crate) const MOVES_PER_GROUP: usize = 4;
