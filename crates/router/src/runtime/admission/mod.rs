//! Who waits in a router under load, and in what order.

mod starts;
mod windows;

pub use self::starts::Admission;
pub(super) use self::windows::Windows;
