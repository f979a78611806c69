//! Every command that Waybill answers. To add one, write its handler in the file of its family and add a row below.
//!
//! A handler whose comment begins with the form of its command is described to users, in docs/reference/commands.md.

mod backups;
mod balancing;
pub(crate) mod buckets;
mod bulk_write;
mod changes;
mod cluster_parameters;
mod cluster_status;
mod collections;
mod config;
mod control;
mod diagnostics;
mod explain;
mod handshake;
mod indexes;
mod key_zones;
mod login;
mod operations;
mod reads;
mod roles;
mod sessions;
mod sharding;
mod sources;
pub(crate) mod standby;
mod statistics;
mod testing;
mod users;
mod variables;
mod writes;

use futures::future::LocalBoxFuture;
use waybill_router::{Operation, Result, in_box};

pub(crate) use self::config::CONFIG_DATABASE;
pub(crate) use self::handshake::application_name;
pub(crate) use self::operations::{long_operations, post_long_operations, stored_session};
pub(crate) use self::sessions::confirm_rerun;
use crate::call::Call;

pub(crate) struct Command {
    pub(crate) name: &'static str,
    pub(crate) kind: Kind,
    pub(crate) admin_only: bool,
    pub(crate) changes: Changes,
    pub(crate) handler: Handler,
}

/// Decides where a command may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Also in a transaction, and at a snapshot.
    Read,
    /// Also in a transaction, and as a retryable write.
    Write,
    /// Only at the end of a transaction.
    EndTransaction,
    /// Also as OP_QUERY.
    Handshake,
    /// A step of logging in.
    Login,
    /// Only with the `test_commands` setting.
    Test,
    Other,
}

/// What a command may change, which decides who refuses it in a standby, and in a cluster that has handed over to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Changes {
    /// The source's. Each group judges the writes that reach it.
    Documents,
    /// Whatever else a standby has from its source: collections, indexes, zone ranges, users, roles and restored outcomes. See `standby::define`.
    Definitions,
    /// Nothing, or what is this cluster's alone, such as its groups, ranges and settings. The catalog still refuses it a new collection.
    Own,
}

#[derive(Clone, Copy)]
pub(crate) enum Handler {
    /// Reads or changes documents or the catalog, as an operation of the client's session.
    Operation(for<'a> fn(&'a mut Call<'_>, &'a mut Operation) -> LocalBoxFuture<'a, Result<()>>),
    /// Needs no operation, and so is no statement of any transaction that it is sent in.
    Direct(for<'a> fn(&'a mut Call<'_>) -> LocalBoxFuture<'a, Result<()>>),
}

macro_rules! commands {
    ($($name:literal $(| $alias:literal)*: $kind:ident, $database:ident, $changes:ident, $style:ident($handler:path);)*) => {
        pub(crate) const NAMES: &[&str] = &[$($name),*];

        $(const _: () = assert!(
            matches!(Changes::$changes, Changes::Own | Changes::Documents) || commands!(@is_operation $style),
            "only an operation can name its writer"
        );)*

        pub(crate) fn named(name: &str) -> Option<&'static Command> {
            match name {
                $($name $(| $alias)* => Some(&Command {
                    name: $name,
                    kind: Kind::$kind,
                    admin_only: commands!(@$database),
                    changes: Changes::$changes,
                    handler: commands!(@$style $handler),
                }),)*
                _ => None,
            }
        }
    };
    (@is_operation operation) => { true };
    (@is_operation direct) => { false };
    (@any) => { false };
    (@admin) => { true };
    (@operation $handler:path) => { Handler::Operation(|call, operation| in_box(move || $handler(call, operation))) };
    (@direct $handler:path) => { Handler::Direct(|call| in_box(move || $handler(call))) };
}

commands! {
    "find": Read, any, Own, operation(reads::find);
    "getMore": Read, any, Own, operation(reads::get_more);
    "aggregate": Read, any, Documents, operation(reads::aggregate);
    "distinct": Read, any, Own, operation(reads::distinct);
    "count": Other, any, Own, operation(reads::count);
    "killCursors": Other, any, Own, direct(reads::kill_cursors);
    "explain": Other, any, Own, operation(explain::explain);

    "insert": Write, any, Documents, operation(writes::insert);
    "update": Write, any, Documents, operation(writes::update);
    "delete": Write, any, Documents, operation(writes::delete);
    "findAndModify" | "findandmodify": Write, any, Documents, operation(writes::find_and_modify);
    "bulkWrite": Write, admin, Documents, operation(bulk_write::bulk_write);

    "commitTransaction": EndTransaction, admin, Documents, direct(sessions::commit_transaction);
    "abortTransaction": EndTransaction, admin, Own, direct(sessions::abort_transaction);
    "transactionStatus": Other, admin, Own, direct(sessions::transaction_status);
    "startSession": Other, any, Own, direct(sessions::start_session);
    "refreshSessions": Other, any, Own, direct(sessions::refresh_sessions);
    "endSessions": Other, any, Own, direct(sessions::end_sessions);
    "killSessions": Other, any, Own, direct(sessions::kill_sessions);
    "killAllSessions": Other, any, Own, direct(sessions::kill_all_sessions);
    "killAllSessionsByPattern": Other, any, Own, direct(sessions::kill_by_pattern);

    "create": Other, any, Definitions, operation(collections::create);
    "drop": Other, any, Definitions, operation(collections::drop);
    "dropDatabase": Other, any, Definitions, operation(collections::drop_database);
    "renameCollection": Other, admin, Definitions, operation(collections::rename_collection);
    "collMod": Other, any, Definitions, operation(collections::modify);
    "listCollections": Other, any, Own, operation(collections::list_collections);
    "listDatabases": Other, admin, Own, operation(collections::list_databases);
    "dbStats" | "dbstats": Other, any, Own, operation(statistics::db_stats);
    "collStats" | "collstats": Other, any, Own, operation(statistics::coll_stats);
    "validate": Other, any, Own, operation(statistics::validate);

    "createIndexes": Other, any, Definitions, operation(indexes::create_indexes);
    "dropIndexes" | "deleteIndexes": Other, any, Definitions, operation(indexes::drop_indexes);
    "listIndexes": Other, any, Own, operation(indexes::list_indexes);

    "addShard" | "addshard": Other, admin, Own, operation(sharding::add_shard);
    "listShards" | "listshards": Other, admin, Own, operation(sharding::list_shards);
    "enableSharding" | "enablesharding": Other, admin, Own, direct(sharding::enable_sharding);
    "shardCollection" | "shardcollection": Other, admin, Definitions, operation(sharding::shard_collection);
    "refineCollectionShardKey": Other, admin, Definitions, operation(sharding::refine_collection_shard_key);
    "split": Other, admin, Own, operation(sharding::split);
    "moveChunk" | "movechunk": Other, admin, Own, operation(sharding::move_chunk);
    "moveRange": Other, admin, Own, operation(sharding::move_range);
    "movePrimary" | "moveprimary": Other, admin, Own, operation(sharding::move_primary);
    "moveCollection": Other, admin, Own, operation(sharding::move_collection);
    "abortMove": Other, admin, Own, operation(sharding::abort_move);
    "removeShard" | "removeshard": Other, admin, Own, operation(balancing::remove_shard);
    "stopShardDraining": Other, admin, Own, operation(balancing::stop_shard_draining);
    "balancerStart": Other, admin, Own, operation(balancing::start);
    "balancerStop": Other, admin, Own, operation(balancing::stop);
    "balancerStatus": Other, admin, Own, operation(balancing::status);
    "balancerCollectionStatus": Other, admin, Own, operation(balancing::collection_status);
    "configureBalancer": Other, admin, Own, operation(balancing::configure);
    "configureCollectionBalancing": Other, admin, Own, operation(key_zones::configure_balancing);
    "addShardToZone": Other, admin, Own, operation(key_zones::add_shard);
    "removeShardFromZone": Other, admin, Own, operation(key_zones::remove_shard);
    "updateZoneKeyRange": Other, admin, Definitions, operation(key_zones::update_range);
    "preferZone": Other, admin, Own, operation(balancing::prefer_zone);
    "locate": Other, any, Own, operation(sharding::locate);

    "configureChangeStreams": Other, admin, Own, operation(changes::configure);
    "changeStreamStatus": Other, admin, Own, operation(changes::status);
    "holdChanges": Other, admin, Own, operation(changes::hold);
    "listChangeFeeds": Read, admin, Own, operation(changes::list_feeds);
    "readChangeFeed": Read, admin, Own, operation(changes::read_feed);
    "releaseChanges": Other, admin, Own, operation(changes::release);

    "changeSettings": Other, admin, Own, direct(control::change_settings);
    "listSettings": Other, admin, Own, direct(control::list_settings);
    "getClusterParameter": Other, admin, Own, direct(cluster_parameters::get);
    "setClusterParameter": Other, admin, Own, direct(cluster_parameters::set);
    "rotateCertificates": Other, admin, Own, direct(control::rotate_certificates);
    "shrinkGroup": Other, admin, Own, direct(control::shrink_group);
    "stepDownPrimary": Other, admin, Own, direct(control::step_down_primary);
    "emptyMachine": Other, admin, Own, direct(control::empty_machine);
    "clusterVersion": Other, admin, Own, operation(control::cluster_version);
    "finalizeUpgrade": Other, admin, Own, operation(control::finalize_upgrade);

    "holdSnapshot": Read, admin, Own, operation(backups::hold_snapshot);
    "listSnapshot": Read, admin, Own, operation(backups::list_snapshot);
    "digestSnapshot": Read, any, Own, operation(backups::digest_snapshot);
    "readSnapshot": Read, any, Own, operation(backups::read_snapshot);
    "listOutcomes": Read, admin, Own, operation(backups::list_outcomes);
    "outlineOutcomes": Read, admin, Own, operation(backups::outline_outcomes);
    "followOutcomes": Read, admin, Own, operation(backups::follow_outcomes);
    "noteBackup": Other, admin, Own, direct(backups::note_backup);
    "restoreOutcomes": Other, admin, Definitions, operation(backups::restore_outcomes);
    "markErasedOutcomes": Other, admin, Definitions, operation(backups::mark_erased_outcomes);
    "unmarkErasedOutcomes": Other, admin, Definitions, operation(backups::unmark_erased_outcomes);
    "lastSharedRestore": Other, admin, Own, direct(backups::last_shared_restore);
    "forgetUnknownOutcomes": Other, admin, Definitions, operation(backups::forget_unknown_outcomes);
    "restoreBalancer": Other, admin, Own, operation(backups::restore_balancer);
    "listLosses": Other, admin, Own, operation(backups::list_losses);
    "noteLossRestored": Other, admin, Own, operation(backups::note_loss_restored);
    "listDeletions": Other, admin, Own, operation(backups::list_deletions);
    "releaseDeletions": Other, admin, Own, operation(backups::release_deletions);
    "getPermit": Other, any, Own, operation(backups::get_permit);

    "standbyStatus": Other, admin, Own, operation(standby::status);
    "changeClusterMode": Other, admin, Own, operation(standby::change_mode);
    "applyStandbyChanges": Write, admin, Own, operation(standby::apply_changes);
    "listStandbyRecords": Read, admin, Own, operation(standby::list_records);
    "mergeStandbyOutcomes": Write, admin, Own, operation(standby::merge_outcomes);
    "settleStandbyOutcomes": Other, admin, Own, operation(standby::settle_outcomes);

    "hello": Handshake, any, Own, direct(handshake::hello);
    "isMaster" | "ismaster": Handshake, any, Own, direct(handshake::hello);

    "saslStart": Login, any, Own, direct(login::sasl_start);
    "saslContinue": Login, any, Own, direct(login::sasl_continue);
    "logout": Other, any, Own, direct(login::logout);

    "createUser": Other, any, Definitions, operation(users::create_user);
    "updateUser": Other, any, Definitions, operation(users::update_user);
    "dropUser": Other, any, Definitions, operation(users::drop_user);
    "dropAllUsersFromDatabase": Other, any, Definitions, operation(users::drop_all_users);
    "grantRolesToUser": Other, any, Definitions, operation(users::change_roles);
    "revokeRolesFromUser": Other, any, Definitions, operation(users::change_roles);
    "usersInfo": Other, any, Own, operation(users::users_info);

    "createRole": Other, any, Definitions, operation(roles::create_role);
    "updateRole": Other, any, Definitions, operation(roles::update_role);
    "dropRole": Other, any, Definitions, operation(roles::drop_role);
    "dropAllRolesFromDatabase": Other, any, Definitions, operation(roles::drop_all_roles);
    "grantPrivilegesToRole": Other, any, Definitions, operation(roles::change_privileges);
    "revokePrivilegesFromRole": Other, any, Definitions, operation(roles::change_privileges);
    "grantRolesToRole": Other, any, Definitions, operation(roles::change_inherited);
    "revokeRolesFromRole": Other, any, Definitions, operation(roles::change_inherited);
    "rolesInfo": Other, any, Own, operation(roles::roles_info);

    "ping": Other, any, Own, direct(diagnostics::ping);
    "buildInfo" | "buildinfo": Other, any, Own, direct(diagnostics::build_info);
    "clusterStatus": Other, admin, Own, direct(cluster_status::cluster_status);
    "connectionStatus": Other, any, Own, direct(login::connection_status);
    "getCmdLineOpts": Other, admin, Own, direct(diagnostics::get_cmd_line_opts);
    "getLog": Other, admin, Own, direct(diagnostics::get_log);
    "getParameter": Other, admin, Own, direct(diagnostics::get_parameter);
    "hostInfo": Other, any, Own, direct(diagnostics::host_info);
    "isdbgrid": Other, any, Own, direct(diagnostics::is_db_grid);
    "listCommands": Other, any, Own, direct(diagnostics::list_commands);
    "serverStatus": Other, any, Own, direct(diagnostics::server_status);
    "getDefaultRWConcern": Other, admin, Own, direct(diagnostics::get_default_concerns);
    "fsync": Other, admin, Own, direct(diagnostics::fsync);
    "profile": Other, any, Own, direct(diagnostics::profile);
    "flushRouterConfig": Other, admin, Own, direct(diagnostics::flush_router_config);
    "currentOp": Other, admin, Own, direct(operations::current_op);
    "killOp": Other, admin, Own, direct(operations::kill_op);

    "configureFailPoint": Test, admin, Own, direct(testing::configure_fail_point);
}
