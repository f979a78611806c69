//! Finding the groups that hold a collection.
//!
//! Invariant: a cached route may be stale, but a group serves only the version that it holds, so a stale route never
//! gives a wrong answer. The catalog is asked only when a group objects or nothing is cached, and while it is
//! silent the groups are asked too. No group is known before the cluster's key, so whatever is said of one can be signed.

mod bookmark;
mod call;
mod catalog;
mod cluster_version;
mod collection_ids;
mod copies;
mod dating;
mod directory;
mod first_contact;
mod group_incarnations;
mod key;
mod logins;
mod memberships;
mod mode;
mod overtaken;
mod owner;
mod permit;
mod restores;
mod routes;
mod silence;
mod transfer;
mod upward;
mod views;

use std::cell::RefCell;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, AtomicU64};

use waybill_protocol::{CollectionId, GroupId};

pub(crate) use self::bookmark::{Bookmark, PAGES_AT_ONCE};
pub(crate) use self::catalog::update as catalog_update;
pub(crate) use self::cluster_version::CLUSTER_VERSION_ID;
use self::directory::Directory;
use self::first_contact::FirstContact;
use self::group_incarnations::GroupIncarnations;
pub(crate) use self::group_incarnations::LossMark;
use self::key::Secrets;
pub use self::key::Signature;
pub(crate) use self::key::Signer;
use self::logins::Logins;
use self::memberships::Memberships;
pub(crate) use self::overtaken::WayOut;
pub use self::owner::Owner;
pub use self::permit::Permit;
pub(crate) use self::permit::counter_of;
use self::routes::{Loads, Routes};
pub(crate) use self::routes::{OR_MOVED_TOO_OFTEN, check_not_view, is_served, is_view, replaced};
pub(crate) use self::transfer::called_off;
pub(crate) use self::upward::{CatalogAccess, CatalogWrite, LossRecords, Repair};
pub(crate) use self::views::Resolved;
pub(crate) use self::views::{DEPTH_MAX, conflicting_collations, too_deep};
use crate::handle::own_state;
use crate::runtime::{Chores, Runtime};
use crate::stats::Stats;

/// Groups, routes, the cluster's key, and the catalog's documents.
#[derive(Clone)]
pub struct Routing {
    runtime: Runtime,
    terms: Terms,
}
own_state!(Routing in routing);

/// What binds the work that is done through one handle, and those that are made from it.
#[derive(Clone, Default)]
struct Terms {
    permit: Option<Rc<Permit>>,
    /// Absent for the router's own upkeep, which goes on in any mode.
    writer: Option<waybill_protocol::Writer>,
    has_quota: bool,
    may_use_reserve: bool,
}

#[derive(Default)]
pub(crate) struct Shared {
    secrets: Secrets,
    first_contact: FirstContact,
    logins: Logins,
    directory: Directory,
    group_incarnations: GroupIncarnations,
    memberships: Memberships,
    routes: Routes,
    /// When `recent_cluster_version` may ask again.
    version_due: std::sync::Mutex<waybill_protocol::Instant>,
    /// The latest count that this router has read.
    restored_batches: AtomicU64,
    /// The highest that it has read.
    cluster_version: AtomicU32,
}

#[derive(Default)]
pub(crate) struct Local {
    loads: RefCell<Loads>,
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    ConfirmRoutes,
    LearnVersion,
    LookForLogins,
    RecordMembership(GroupId),
    RefreshRoute(CollectionId),
    StoreBookmark(GroupId),
}

impl Shared {
    pub(crate) fn report(&self, stats: &mut Stats) {
        stats.cached_routes = self.routes.count();
    }
}

impl Deref for Routing {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        &self.runtime
    }
}

impl Routing {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, terms: Terms::default() }
    }

    pub(crate) fn of(routing: &Self) -> Self {
        routing.clone()
    }

    pub(crate) fn routes(&self) -> &Routes {
        &self.process().routes
    }

    pub(crate) fn directory(&self) -> &Directory {
        &self.process().directory
    }

    pub(crate) fn group_incarnations(&self) -> &GroupIncarnations {
        &self.process().group_incarnations
    }

    /// The same core, for work that may write to the catalog only while this permit is current.
    pub(crate) fn under(&self, permit: Option<Permit>) -> Self {
        self.on(Terms { permit: permit.map(Rc::new), ..Terms::default() })
    }

    pub(crate) fn with_quota(&self, has_quota: bool) -> Self {
        self.on(Terms { has_quota, ..self.terms.clone() })
    }

    /// For the steps that end a change to the catalog. A full catalog lets none begin, so they are few.
    pub(crate) fn with_reserve(&self) -> Self {
        self.on(Terms { may_use_reserve: true, ..self.terms.clone() })
    }

    pub(crate) fn may_use_reserve(&self) -> bool {
        self.terms.may_use_reserve
    }

    pub(crate) fn has_quota(&self) -> bool {
        self.terms.has_quota
    }

    pub(crate) fn permit(&self) -> Option<&Permit> {
        self.terms.permit.as_deref()
    }

    fn on(&self, terms: Terms) -> Self {
        Self { runtime: self.runtime.clone(), terms }
    }
}
