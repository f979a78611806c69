//! What each command needs. One that has no row here is denied to everyone.

use waybill_catalog::Action::{self, *};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Not even a login.
    Nothing,
    /// Any user. The command touches only what is that user's, or its handler asks for more with `Call::require`.
    Login,
    /// This, on the whole of the command's database.
    Database(Action),
    /// Any one of these, on the collection that is the command's subject.
    Collection(&'static [Action]),
    /// To read that collection, and to take backups: the name may have been another's, which this user was never meant to see.
    FormerCollection,
    /// To read that collection, and to write it somehow.
    Modify,
    /// This, on the `database.collection` that is the command's subject.
    Namespace(Action),
    /// This, or MongoDB's action for the one command.
    Cluster(Action),
    /// To go on reading a cursor.
    Cursor,
    /// Whatever the stages reach.
    Pipeline,
    /// Whatever the command inside would need.
    Explained,
    /// To write somehow to each namespace in `nsInfo`.
    EachNamespace,
    /// To rename within the database, or else to copy and to drop.
    Rename,
}

pub(crate) fn need_of(command: &str) -> Option<Need> {
    Some(match command {
        "find" | "distinct" | "count" => Need::Collection(&[Read]),
        // The handlers ask for what each statement needs: see `Call::require_for_writes`.
        "insert" => Need::Collection(&[Insert]),
        "update" => Need::Collection(&[Update]),
        "delete" => Need::Collection(&[Remove]),
        "findAndModify" => Need::Modify,
        "commitTransaction" | "abortTransaction" | "transactionStatus" => Need::Login,
        "getMore" => Need::Cursor,
        "aggregate" => Need::Pipeline,
        "explain" => Need::Explained,
        "bulkWrite" => Need::EachNamespace,
        "killCursors" => Need::Login,

        "startSession" | "refreshSessions" | "endSessions" | "killSessions" => Need::Login,
        "currentOp" | "killOp" => Need::Login,
        "killAllSessions" | "killAllSessionsByPattern" | "fsync" | "flushRouterConfig" => Need::Cluster(ManageHosts),

        "create" => Need::Collection(&[CreateCollection, Insert]),
        "drop" => Need::Collection(&[DropCollection]),
        "createIndexes" => Need::Collection(&[CreateIndex]),
        "dropIndexes" => Need::Collection(&[DropIndex]),
        "renameCollection" => Need::Rename,
        "listIndexes" => Need::Collection(&[ListIndexes]),
        "locate" | "collStats" => Need::Collection(&[CollStats]),
        "collMod" => Need::Collection(&[CollMod]),
        "validate" => Need::Collection(&[Validate]),
        "dbStats" => Need::Database(DbStats),
        "dropDatabase" => Need::Database(DropDatabase),
        "profile" => Need::Database(Profile),
        "listCollections" | "listDatabases" => Need::Login,

        "enableSharding" | "shardCollection" => Need::Namespace(Shard),
        "refineCollectionShardKey" => Need::Namespace(RefineKey),
        "addShard" | "removeShard" | "split" | "moveChunk" | "moveRange" => Need::Cluster(ManageCluster),
        "stopShardDraining" | "movePrimary" | "moveCollection" | "abortMove" => Need::Cluster(ManageCluster),
        "balancerStart" | "balancerStop" | "configureBalancer" | "preferZone" => Need::Cluster(ManageCluster),
        "addShardToZone" | "removeShardFromZone" => Need::Cluster(ManageCluster),
        // What these need depends on the collection, so they check it themselves.
        "updateZoneKeyRange" | "configureCollectionBalancing" => Need::Login,
        "changeSettings" | "stepDownPrimary" | "shrinkGroup" | "emptyMachine" | "finalizeUpgrade" => {
            Need::Cluster(ManageCluster)
        }
        "getClusterParameter" | "setClusterParameter" => Need::Cluster(ManageCluster),
        "rotateCertificates" => Need::Cluster(ManageHosts),
        "listSettings" | "clusterVersion" => Need::Cluster(Monitor),
        "listShards" | "balancerStatus" | "balancerCollectionStatus" | "clusterStatus" => Need::Cluster(Monitor),

        "hello" | "isMaster" | "ping" | "buildInfo" | "connectionStatus" => Need::Nothing,
        "saslStart" | "saslContinue" | "logout" => Need::Nothing,
        "isdbgrid" | "listCommands" => Need::Login,
        "getCmdLineOpts" | "getLog" | "getParameter" | "hostInfo" | "serverStatus" | "getDefaultRWConcern" => {
            Need::Cluster(Monitor)
        }

        "createUser" => Need::Database(CreateUser),
        "dropUser" | "dropAllUsersFromDatabase" => Need::Database(DropUser),
        "updateUser" | "grantRolesToUser" | "revokeRolesFromUser" | "usersInfo" => Need::Login,
        "createRole" => Need::Database(CreateRole),
        "updateRole" => Need::Database(RevokeRole),
        "dropRole" | "dropAllRolesFromDatabase" => Need::Database(DropRole),
        "grantPrivilegesToRole" | "revokePrivilegesFromRole" => Need::Login,
        "grantRolesToRole" | "revokeRolesFromRole" | "rolesInfo" => Need::Login,

        "holdSnapshot" | "listSnapshot" | "listOutcomes" | "noteBackup" => Need::Cluster(Backup),
        "outlineOutcomes" | "followOutcomes" => Need::Cluster(Backup),
        "restoreOutcomes" | "markErasedOutcomes" | "forgetUnknownOutcomes" => Need::Cluster(Restore),
        "digestSnapshot" | "restoreBalancer" | "listLosses" | "noteLossRestored" => Need::Cluster(Restore),
        "listDeletions" | "releaseDeletions" | "unmarkErasedOutcomes" | "lastSharedRestore" => Need::Cluster(Restore),
        "holdChanges" | "releaseChanges" | "listChangeFeeds" | "readChangeFeed" => Need::Cluster(Backup),
        "configureChangeStreams" => Need::Cluster(ManageCluster),
        "changeStreamStatus" => Need::Cluster(Monitor),
        "readSnapshot" => Need::FormerCollection,
        "getPermit" => Need::Database(CreateCollection),

        "standbyStatus" => Need::Cluster(Monitor),
        "changeClusterMode" => Need::Cluster(ManageCluster),
        "applyStandbyChanges" | "listStandbyRecords" => Need::Cluster(Restore),
        "mergeStandbyOutcomes" | "settleStandbyOutcomes" => Need::Cluster(Restore),

        "configureFailPoint" => Need::Cluster(Test),
        _ => return None,
    })
}

/// MongoDB's action for a command on the cluster. Most have the command's own name.
pub(crate) fn narrow_action(command: &'static str) -> &'static str {
    match command {
        "killAllSessions" | "killAllSessionsByPattern" => "killAnySession",
        "moveRange" | "movePrimary" => "moveChunk",
        "split" => "splitChunk",
        _ => command,
    }
}

#[test]
fn every_command_says_what_it_needs() {
    let unlisted: Vec<_> = crate::commands::NAMES.iter().filter(|name| need_of(name).is_none()).collect();
    assert!(unlisted.is_empty(), "{unlisted:?} would be denied to everyone: add rows to access/privileges.rs");
}
