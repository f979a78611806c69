//! Where the handles' state is kept: one field for each folder, which no other folder can see into.

use waybill_protocol::Now;

use crate::config::Config;
use crate::router::Router;

/// What the threads of one process share.
pub(crate) struct Process {
    pub(crate) runtime: crate::runtime::Shared,
    pub(crate) routing: crate::routing::Shared,
    pub(crate) recovery: crate::commit::recovery::Shared,
    pub(crate) commit: crate::commit::Shared,
    pub(crate) transaction: crate::transaction::Shared,
    pub(crate) replays: crate::replays::Shared,
    pub(crate) changes: crate::changes::Shared,
    pub(crate) read: crate::read::Shared,
    pub(crate) write: crate::write::Shared,
    pub(crate) operation: crate::operation::Shared,
    pub(crate) ddl: crate::ddl::Shared,
    pub(crate) reshape: crate::reshape::Shared,
    pub(crate) access: crate::access::Shared,
    pub(crate) admin: crate::admin::Shared,
}

/// What one thread has to itself. Every handle on that thread points to it.
pub(crate) struct Core {
    pub(crate) router: Router,
    pub(crate) runtime: crate::runtime::Local,
    pub(crate) routing: crate::routing::Local,
    pub(crate) recovery: crate::commit::recovery::Local,
    pub(crate) commit: crate::commit::Local,
    pub(crate) transaction: crate::transaction::Local,
    pub(crate) replays: crate::replays::Local,
    pub(crate) changes: crate::changes::Local,
    pub(crate) read: crate::read::Local,
    pub(crate) write: crate::write::Local,
    pub(crate) ddl: crate::ddl::Local,
    pub(crate) reshape: crate::reshape::Local,
    pub(crate) access: crate::access::Local,
    pub(crate) admin: crate::admin::Local,
}

impl Process {
    pub(crate) fn new(config: Config, seed: u64) -> Self {
        Self {
            routing: Default::default(),
            recovery: Default::default(),
            commit: Default::default(),
            transaction: crate::transaction::Shared::new(&config),
            replays: Default::default(),
            changes: Default::default(),
            read: Default::default(),
            write: Default::default(),
            operation: crate::operation::Shared::new(&config),
            ddl: Default::default(),
            reshape: Default::default(),
            access: Default::default(),
            admin: Default::default(),
            runtime: crate::runtime::Shared::new(config, seed),
        }
    }
}

impl Core {
    pub(crate) fn new(router: Router, now: Now) -> Self {
        Self {
            runtime: crate::runtime::Local::new(&router.0.runtime, now),
            router,
            routing: Default::default(),
            recovery: Default::default(),
            commit: Default::default(),
            transaction: Default::default(),
            replays: Default::default(),
            changes: Default::default(),
            read: Default::default(),
            write: Default::default(),
            ddl: Default::default(),
            reshape: Default::default(),
            access: Default::default(),
            admin: Default::default(),
        }
    }
}
