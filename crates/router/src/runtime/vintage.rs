//! Telling a group from what it once was. Machines that have been replaced can elect among themselves, with members whose disks
//! have gone back, and only someone who knows of the later membership can tell.

use waybill_protocol::Term;

/// The version of a membership, and a term in which the group has had it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Vintage {
    pub(crate) version: u32,
    pub(crate) term: Term,
}

impl Vintage {
    /// An operator who vouches for an old disk may give up memberships along with writes.
    pub(crate) fn is_outdated_by(self, other: Self) -> bool {
        self.version < other.version && !self.term.was_vouched_since(other.term)
    }
}
