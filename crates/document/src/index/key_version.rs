//! An index keeps the rules that made its stored keys: see "Keys that libraries make" in CONTRIBUTING.md.

use crate::{
    Result,
    value::{Value, ValueBuf, Writer},
};

/// Of an index that is not plain, or whose filter tests places. `tests/library_keys.rs` fails if the keys of any version change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyVersion {
    #[default]
    First = 1,
    /// Text is parted and folded at a few more characters, and a wildcard leaves out a capped collection's positions.
    Second = 2,
    /// A partial filter's places are matched as they have been since release 0.4.0. The keys are those of `Second`.
    Third = 3,
}

impl KeyVersion {
    /// It is stored, and never listed.
    pub(crate) const OPTION: &str = "keyVersion";

    pub(crate) fn of_options(options: Value) -> Result<Self> {
        let Some(given) = options.get(Self::OPTION).present() else { return Ok(Self::First) };
        let found =
            [Self::First, Self::Second, Self::Third].into_iter().find(|it| given.small_integer() == Some(*it as i32));
        found.ok_or_else(|| error!(CannotCreateIndex, "this release cannot make an index's keys of version {given}"))
    }

    pub(crate) fn write(self, options: &mut Writer) {
        options.field(Self::OPTION, ValueBuf::from(self as i32).view());
    }
}
