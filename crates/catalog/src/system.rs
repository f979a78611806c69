//! The collections that make up the catalog. Their definitions are fixed, so a router needs no catalog to find them.

use waybill_protocol::{CollectionId, GroupId};

use crate::{CollectionEntry, Route};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemCollection {
    /// A `GroupEntry` for each group.
    Groups,
    /// A `CollectionEntry` for each namespace that is in use, or was lately.
    Collections,
    /// The source of collections' ids, `Forgotten`, notes of replaced collections that a group may still hold, and `LostRanges`.
    Counters,
    /// The transactions that every group was asked to refuse, so that a group added later refuses them too.
    Fences,
    /// Always empty, and installed in any group: it stands in for collections that do not exist.
    Nothing,
    /// A `User` for each user.
    Users,
    /// The secret with which routers sign what they give to clients.
    Keys,
    /// The long operations of each router that has any.
    Bulletins,
    /// The balancer's settings.
    Settings,
    /// A ticket for each rename whose router is waiting to learn its outcome.
    Renames,
    /// What became of the transactions of clusters whose backups were restored here.
    Outcomes,
    /// A record of each `dropDatabase` that has collections or views still to drop.
    Drops,
    /// The one `ClaimPlacement`.
    ClaimPlacement,
    /// Pages of the highest numbers that sessions had used when a group was lost.
    LossWatermarks,
}

impl SystemCollection {
    pub const ALL: [Self; 14] = [
        Self::Groups,
        Self::Collections,
        Self::Counters,
        Self::Fences,
        Self::Nothing,
        Self::Users,
        Self::Keys,
        Self::Bulletins,
        Self::Settings,
        Self::Renames,
        Self::Outcomes,
        Self::Drops,
        Self::ClaimPlacement,
        Self::LossWatermarks,
    ];

    /// Users' collections have ids above this.
    pub const ID_MAX: u32 = CollectionId::SYSTEM_MAX.0;

    pub fn route(self) -> Route {
        let namespace = match self {
            Self::Groups => "catalog.groups",
            Self::Collections => "catalog.collections",
            Self::Counters => "catalog.counters",
            Self::Fences => "catalog.fences",
            Self::Nothing => "catalog.nothing",
            Self::Settings => "catalog.settings",
            Self::Outcomes => "catalog.outcomes",
            Self::ClaimPlacement => "catalog.seating",
            Self::Users => "catalog.users",
            Self::Keys => "catalog.keys",
            Self::Bulletins => "catalog.bulletins",
            Self::Renames => "catalog.renames",
            Self::LossWatermarks => "catalog.oldNumbers",
            Self::Drops => "catalog.drops",
        };
        let entry = CollectionEntry::new(namespace, CollectionId(self as u32 + 1), GroupId::CATALOG, None);
        for (collection, id) in [
            (Self::Groups, CollectionId::GROUPS),
            (Self::Collections, CollectionId::COLLECTIONS),
            (Self::Nothing, CollectionId::NOTHING),
            (Self::Drops, CollectionId::DROPS),
            (Self::Fences, CollectionId::FENCES),
            (Self::Outcomes, CollectionId::OUTCOMES),
            (Self::LossWatermarks, CollectionId::LOSS_WATERMARKS),
        ] {
            assert_eq!(self == collection, entry.id == id);
        }
        Route::new(entry).expect("an unsharded entry has nothing to parse")
    }
}
