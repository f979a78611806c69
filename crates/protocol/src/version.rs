//! Which versions a build speaks, and the gates that hold back whatever the build before could not read.

use crate::FORMAT_VERSION;

/// Earlier formats speak only themselves, so leaving one takes a stop and a start.
pub const FIRST_ROLLING_FORMAT: u32 = 30;

/// The feature `next-format` makes a stand-in for the next release, which the upgrade drill runs beside this one.
pub const NEWEST_FORMAT: u32 = FORMAT_VERSION + cfg!(feature = "next-format") as u32;

/// What this build writes until its cluster has been finalised.
pub const OLDEST_FORMAT: u32 = if NEWEST_FORMAT > FIRST_ROLLING_FORMAT { NEWEST_FORMAT - 1 } else { NEWEST_FORMAT };

/// The version from which something may be stored or sent. CONTRIBUTING.md says how to add one.
#[derive(Clone, Copy, Debug)]
pub struct VersionGate(u32);

impl VersionGate {
    /// Resume tokens name the histories that have begun again since a vouching.
    pub const HISTORY_ERAS: Self = Self(31);
    /// The group of a provisional collection records its creation, at its first write.
    pub const ANNOUNCED_CREATIONS: Self = Self(31);
    /// A capped collection's positions say which document found it empty.
    pub const FIRST_POSITIONS: Self = Self(31);
    /// The token of a split event's fragment has a digest of the fragments so far.
    pub const FRAGMENT_DIGESTS: Self = Self(31);
    /// A prepare, and the changes that it makes, may have the session's ID as its client gave it.
    pub const GIVEN_SESSIONS: Self = Self(31);
    /// A prepare record says which shard keys its pins cover.
    pub const PINNED_KEYS: Self = Self(31);
    /// `validate` asks for an index as it is stored. Before, it counts one by an ordinary hint, which must then be obeyed.
    pub const VALIDATION_ASKS_FOR_STORED: Self = Self(31);
    /// A node withdraws its suspicion of a request.
    pub const ACQUITTALS: Self = Self(31);
    /// A primary that is behind tells routers how much to send.
    pub const WINDOWS: Self = Self(31);
    /// An index may hold shapes that are too large for format 30 to read.
    pub const LARGE_SHAPES: Self = Self(31);
    /// A view's entry says which of its view holders had been vouched for already.
    pub const VIEW_HOLDER_ERAS: Self = Self(31);
    /// A row says how much of a group's history it took over from removed groups.
    pub const INHERITANCES: Self = Self(31);
    /// A row lists the capped collections that have evictions to come.
    pub const OVERFULL: Self = Self(31);
    /// A capped document's position may take it past the limit on size.
    pub const UNCOUNTED_POSITIONS: Self = Self(31);
    /// An upsert may carry the document that it is to insert.
    pub const SUPPLIED_UPSERTS: Self = Self(31);
    /// An index may be made unique where it stands, by way of a trial.
    pub const CONVERSIONS_IN_PLACE: Self = Self(31);
    /// A row says since when a `$geoNear` with no `key` may go by an index.
    pub const INDEX_PROMOTIONS: Self = Self(31);
    /// A new time series is marked as one that sorts its `metaField`, and its updates say so.
    pub const SORTED_SERIES: Self = Self(31);
    /// New text and wildcard indexes have `KeyVersion::Second`.
    pub const SECOND_KEYS: Self = Self(31);
    /// Every router registers in the catalog before it commits anything.
    pub const ROUTERS_REGISTER: Self = Self(31);
    /// A group's `roster_term`, in the catalog.
    pub const MEMBERSHIP_TERMS: Self = Self(31);
    /// A group is told of each that joins, and a row lists them.
    pub const KNOWN_GROUPS: Self = Self(31);
    /// A row for each replacement of a member that has been made.
    pub const PAST_REPLACEMENTS: Self = Self(31);
    /// A donor keeps a range while a member of its recipient lacks it.
    pub const KEPT_RANGES: Self = Self(31);
    #[cfg(feature = "next-format")]
    pub const SURVEY_COUNTS: Self = Self(NEWEST_FORMAT);

    /// A primary gives its group's version, and a router the cluster's.
    pub fn is_open_at(self, version: u32) -> bool {
        version >= self.0
    }
}
