//! What a role can allow, under MongoDB's names.

use waybill_document::{Code, Error, Result};

macro_rules! actions {
    ($($action:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Action {
            $($action,)*
            /// One of `NARROW`, which allows one command on the cluster, or of `UNUSED`.
            Other(&'static str),

            // Each of the rest stands for many commands on the cluster. They have no names, so only built-in roles have them.
            Monitor,
            /// Groups, members, ranges and the balancer.
            ManageCluster,
            /// Other users' sessions, cursors and operations; a process's parameters.
            ManageHosts,
            Backup,
            Restore,
            /// Fail points.
            Test,
        }

        const NAMED: &[(Action, &str)] = &[$((Action::$action, $name),)*];
    };
}

actions! {
    Read "find",
    Watch "changeStream",
    Insert "insert",
    Update "update",
    Remove "remove",
    BypassValidation "bypassDocumentValidation",
    ListCollections "listCollections",
    ListIndexes "listIndexes",
    CollStats "collStats",
    DbStats "dbStats",
    IndexStats "indexStats",
    CreateCollection "createCollection",
    DropCollection "dropCollection",
    CreateIndex "createIndex",
    DropIndex "dropIndex",
    RenameInDatabase "renameCollectionSameDB",
    CollMod "collMod",
    Validate "validate",
    Profile "enableProfiler",
    DropDatabase "dropDatabase",
    Shard "enableSharding",
    RefineKey "refineCollectionShardKey",
    ViewUser "viewUser",
    ViewRole "viewRole",
    CreateUser "createUser",
    DropUser "dropUser",
    ChangePassword "changePassword",
    ChangeCustomData "changeCustomData",
    ChangeOwnPassword "changeOwnPassword",
    ChangeOwnCustomData "changeOwnCustomData",
    CreateRole "createRole",
    DropRole "dropRole",
    GrantRole "grantRole",
    RevokeRole "revokeRole",
    ListDatabases "listDatabases",
}

const NARROW: &str = "addShard flushRouterConfig fsync getCmdLineOpts getDefaultRWConcern getLog getParameter hostInfo inprog \
    killAnyCursor killAnySession killop listShards moveChunk moveCollection queryStatsRead removeShard rotateCertificates \
    serverStatus setParameter splitChunk bypassDefaultMaxTimeMS getClusterParameter setClusterParameter";

/// These guard commands that Waybill lacks, or lets any user run. They are kept, so that MongoDB's roles carry over whole.
const UNUSED: &str = "analyzeShardKey appendOplogNote applicationMessage authSchemaUpgrade \
    bypassWriteBlockingMode checkMetadataConsistency cleanupOrphaned cleanupStructuredEncryptionData clearJumboFlag \
    closeAllDatabases compact compactStructuredEncryptionData connPoolStats connPoolSync convertToCapped cpuProfiler \
    createSearchIndexes dbHash dropConnections dropSearchIndex forceUUID getDatabaseVersion getShardMap \
    getShardVersion invalidateUserCache killCursors listClusterCatalog listSearchIndexes listSessions logRotate netstat \
    oidReset planCacheIndexFilter planCacheRead planCacheWrite querySettings queryStatsReadTransformed reIndex \
    replSetConfigure replSetGetConfig replSetGetStatus replSetHeartbeat replSetStateChange \
    reshardCollection resync setAuthenticationRestriction setDefaultRWConcern \
    setFeatureCompatibilityVersion setUserWriteBlockMode shardedDataDistribution shardingState shutdown splitVector \
    storageDetails top touch unlock unshardCollection updateSearchIndex useUUID";

impl Action {
    pub const WRITES: [Self; 3] = [Self::Insert, Self::Update, Self::Remove];

    pub fn named(name: &str) -> Result<Self> {
        let mut others = NARROW.split(' ').chain(UNUSED.split(' '));
        let found = NAMED.iter().find(|(_, known)| *known == name).map(|(action, _)| *action);
        found.or_else(|| others.find(|known| *known == name).map(Self::Other)).ok_or_else(|| match name {
            "anyAction" | "internal" | "impersonate" => Error::unsupported(format_args!("the action {name}")),
            _ => Error::new(Code::BadValue, format!("Unrecognized action: {name}")),
        })
    }

    pub fn name(self) -> Option<&'static str> {
        match self {
            Self::Other(name) => Some(name),
            _ => NAMED.iter().find(|(action, _)| *action == self).map(|(_, name)| *name),
        }
    }
}
