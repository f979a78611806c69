//! What each command needs. One that has no row here is denied to everyone.

use waybill_catalog::Action::{self, *};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// Not even a login.
    Nothing,
    /// Any user. The command touches only what is that user's, or its handler asks for more with `Call::require`.
    Login,
    /// All of these, on the command's database.
    Database(&'static [Action]),
    /// This, on the database of the `database.collection` that is the command's subject.
    Namespace(Action),
    Cluster(Action),
    /// To go on reading a cursor.
    Cursor,
    /// Whatever the stages reach.
    Pipeline,
    /// Whatever the command inside would need.
    Explained,
    /// To write to each namespace in `nsInfo`.
    EachNamespace,
    /// To define collections under both names.
    Rename,
}

pub(crate) fn need_of(command: &str) -> Option<Need> {
    Some(match command {
        "find" | "distinct" | "count" => Need::Database(&[Read]),
        "insert" | "update" | "delete" => Need::Database(&[Write]),
        "findAndModify" => Need::Database(&[Read, Write]),
        "commitTransaction" | "abortTransaction" | "transactionStatus" => Need::Login,
        "getMore" => Need::Cursor,
        "aggregate" => Need::Pipeline,
        "explain" => Need::Explained,
        "bulkWrite" => Need::EachNamespace,
        "killCursors" => Need::Login,

        "startSession" | "refreshSessions" | "endSessions" | "killSessions" => Need::Login,
        "currentOp" | "killOp" => Need::Login,
        "killAllSessions" | "killAllSessionsByPattern" | "fsync" | "flushRouterConfig" => Need::Cluster(ManageHosts),

        "create" | "drop" | "createIndexes" | "dropIndexes" => Need::Database(&[Define]),
        "renameCollection" => Need::Rename,
        "listCollections" | "listIndexes" | "locate" | "collStats" | "dbStats" => Need::Database(&[List]),
        "dropDatabase" | "profile" | "collMod" | "validate" => Need::Database(&[Administer]),
        "listDatabases" => Need::Login,

        "enableSharding" | "shardCollection" => Need::Namespace(Shard),
        "addShard" | "removeShard" | "split" | "moveChunk" | "moveRange" => Need::Cluster(ManageCluster),
        "stopShardDraining" | "movePrimary" | "moveCollection" | "abortMove" => Need::Cluster(ManageCluster),
        "balancerStart" | "balancerStop" | "configureBalancer" => Need::Cluster(ManageCluster),
        "listShards" | "balancerStatus" | "balancerCollectionStatus" | "clusterStatus" => Need::Cluster(Monitor),

        "hello" | "isMaster" | "ping" | "buildInfo" | "connectionStatus" => Need::Nothing,
        "saslStart" | "saslContinue" | "logout" => Need::Nothing,
        "isdbgrid" | "listCommands" => Need::Login,
        "getCmdLineOpts" | "getLog" | "getParameter" | "hostInfo" | "serverStatus" | "getDefaultRWConcern" => {
            Need::Cluster(Monitor)
        }

        "createUser" | "updateUser" | "dropUser" | "dropAllUsersFromDatabase" => Need::Login,
        "grantRolesToUser" | "revokeRolesFromUser" | "usersInfo" => Need::Login,
        "rolesInfo" => Need::Database(&[ViewUsers]),
        "createRole" => Need::Database(&[ManageUsers]),

        "holdSnapshot" | "listSnapshot" | "listOutcomes" => Need::Cluster(Backup),
        "restoreOutcomes" | "markErasedOutcomes" | "forgetUnknownOutcomes" => Need::Cluster(Restore),
        "restoreBalancer" | "listLosses" | "noteLossRestored" => Need::Cluster(Restore),
        "readSnapshot" => Need::Database(&[Read]),
        "getPermit" => Need::Database(&[Define]),

        "configureFailPoint" => Need::Cluster(Test),
        _ => return None,
    })
}

#[test]
fn every_command_says_what_it_needs() {
    let unlisted: Vec<_> = crate::commands::NAMES.iter().filter(|name| need_of(name).is_none()).collect();
    assert!(unlisted.is_empty(), "{unlisted:?} would be denied to everyone: add rows to access/privileges.rs");
}
