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

#[derive(Clone, Copy)]
pub(crate) enum Handler {
    /// Reads or changes documents or the catalog, as an operation of the client's session.
    Operation(for<'a> fn(&'a mut Call<'_>, &'a mut Operation) -> LocalBoxFuture<'a, Result<()>>),
    /// Needs no operation, and so is no statement of any transaction that it is sent in.
    Direct(for<'a> fn(&'a mut Call<'_>) -> LocalBoxFuture<'a, Result<()>>),
}

macro_rules! commands {
    ($($name:literal $(| $alias:literal)*: $kind:ident, $database:ident, $style:ident($handler:path);)*) => {
        pub(crate) const NAMES: &[&str] = &[$($name),*];

        pub(crate) fn named(name: &str) -> Option<&'static Command> {
            match name {
                $($name $(| $alias)* => Some(&Command {
                    name: $name,
                    kind: Kind::$kind,
                    admin_only: commands!(@$database),
                    handler: commands!(@$style $handler),
                }),)*
                _ => None,
            }
        }
    };
    (@any) => { false };
    (@admin) => { true };
    (@operation $handler:path) => { Handler::Operation(|call, operation| in_box(move || $handler(call, operation))) };
    (@direct $handler:path) => { Handler::Direct(|call| in_box(move || $handler(call))) };
}

commands! {
    "find": Read, any, operation(reads::find);
    "getMore": Read, any, operation(reads::get_more);
    "aggregate": Read, any, operation(reads::aggregate);
    "distinct": Read, any, operation(reads::distinct);
    "count": Other, any, operation(reads::count);
    "killCursors": Other, any, direct(reads::kill_cursors);
    "explain": Other, any, operation(explain::explain);

    "insert": Write, any, operation(writes::insert);
    "update": Write, any, operation(writes::update);
    "delete": Write, any, operation(writes::delete);
    "findAndModify" | "findandmodify": Write, any, operation(writes::find_and_modify);
    "bulkWrite": Write, admin, operation(bulk_write::bulk_write);

    "commitTransaction": EndTransaction, admin, direct(sessions::commit_transaction);
    "abortTransaction": EndTransaction, admin, direct(sessions::abort_transaction);
    "transactionStatus": Other, admin, direct(sessions::transaction_status);
    "startSession": Other, any, direct(sessions::start_session);
    "refreshSessions": Other, any, direct(sessions::refresh_sessions);
    "endSessions": Other, any, direct(sessions::end_sessions);
    "killSessions": Other, any, direct(sessions::kill_sessions);
    "killAllSessions": Other, any, direct(sessions::kill_all_sessions);
    "killAllSessionsByPattern": Other, any, direct(sessions::kill_by_pattern);

    "create": Other, any, operation(collections::create);
    "drop": Other, any, operation(collections::drop);
    "dropDatabase": Other, any, operation(collections::drop_database);
    "renameCollection": Other, admin, operation(collections::rename_collection);
    "collMod": Other, any, operation(collections::modify);
    "listCollections": Other, any, operation(collections::list_collections);
    "listDatabases": Other, admin, operation(collections::list_databases);
    "dbStats" | "dbstats": Other, any, operation(statistics::db_stats);
    "collStats" | "collstats": Other, any, operation(statistics::coll_stats);
    "validate": Other, any, operation(statistics::validate);

    "createIndexes": Other, any, operation(indexes::create_indexes);
    "dropIndexes" | "deleteIndexes": Other, any, operation(indexes::drop_indexes);
    "listIndexes": Other, any, operation(indexes::list_indexes);

    "addShard" | "addshard": Other, admin, operation(sharding::add_shard);
    "listShards" | "listshards": Other, admin, operation(sharding::list_shards);
    "enableSharding" | "enablesharding": Other, admin, direct(sharding::enable_sharding);
    "shardCollection" | "shardcollection": Other, admin, operation(sharding::shard_collection);
    "refineCollectionShardKey": Other, admin, operation(sharding::refine_collection_shard_key);
    "split": Other, admin, operation(sharding::split);
    "moveChunk" | "movechunk": Other, admin, operation(sharding::move_chunk);
    "moveRange": Other, admin, operation(sharding::move_range);
    "movePrimary" | "moveprimary": Other, admin, operation(sharding::move_primary);
    "moveCollection": Other, admin, operation(sharding::move_collection);
    "abortMove": Other, admin, operation(sharding::abort_move);
    "removeShard" | "removeshard": Other, admin, operation(balancing::remove_shard);
    "stopShardDraining": Other, admin, operation(balancing::stop_shard_draining);
    "balancerStart": Other, admin, operation(balancing::start);
    "balancerStop": Other, admin, operation(balancing::stop);
    "balancerStatus": Other, admin, operation(balancing::status);
    "balancerCollectionStatus": Other, admin, operation(balancing::collection_status);
    "configureBalancer": Other, admin, operation(balancing::configure);
    "configureCollectionBalancing": Other, admin, operation(key_zones::configure_balancing);
    "addShardToZone": Other, admin, operation(key_zones::add_shard);
    "removeShardFromZone": Other, admin, operation(key_zones::remove_shard);
    "updateZoneKeyRange": Other, admin, operation(key_zones::update_range);
    "preferZone": Other, admin, operation(balancing::prefer_zone);
    "locate": Other, any, operation(sharding::locate);

    "configureChangeStreams": Other, admin, operation(changes::configure);
    "changeStreamStatus": Other, admin, operation(changes::status);
    "holdChanges": Other, admin, operation(changes::hold);
    "listChangeFeeds": Read, admin, operation(changes::list_feeds);
    "readChangeFeed": Read, admin, operation(changes::read_feed);
    "releaseChanges": Other, admin, operation(changes::release);

    "changeSettings": Other, admin, direct(control::change_settings);
    "listSettings": Other, admin, direct(control::list_settings);
    "getClusterParameter": Other, admin, direct(cluster_parameters::get);
    "setClusterParameter": Other, admin, direct(cluster_parameters::set);
    "rotateCertificates": Other, admin, direct(control::rotate_certificates);
    "shrinkGroup": Other, admin, direct(control::shrink_group);
    "stepDownPrimary": Other, admin, direct(control::step_down_primary);
    "emptyMachine": Other, admin, direct(control::empty_machine);
    "clusterVersion": Other, admin, operation(control::cluster_version);
    "finalizeUpgrade": Other, admin, operation(control::finalize_upgrade);

    "holdSnapshot": Read, admin, operation(backups::hold_snapshot);
    "listSnapshot": Read, admin, operation(backups::list_snapshot);
    "digestSnapshot": Read, any, operation(backups::digest_snapshot);
    "readSnapshot": Read, any, operation(backups::read_snapshot);
    "listOutcomes": Read, admin, operation(backups::list_outcomes);
    "outlineOutcomes": Read, admin, operation(backups::outline_outcomes);
    "followOutcomes": Read, admin, operation(backups::follow_outcomes);
    "noteBackup": Other, admin, direct(backups::note_backup);
    "restoreOutcomes": Other, admin, operation(backups::restore_outcomes);
    "markErasedOutcomes": Other, admin, operation(backups::mark_erased_outcomes);
    "unmarkErasedOutcomes": Other, admin, operation(backups::unmark_erased_outcomes);
    "lastSharedRestore": Other, admin, direct(backups::last_shared_restore);
    "forgetUnknownOutcomes": Other, admin, operation(backups::forget_unknown_outcomes);
    "restoreBalancer": Other, admin, operation(backups::restore_balancer);
    "listLosses": Other, admin, operation(backups::list_losses);
    "noteLossRestored": Other, admin, operation(backups::note_loss_restored);
    "listDeletions": Other, admin, operation(backups::list_deletions);
    "releaseDeletions": Other, admin, operation(backups::release_deletions);
    "getPermit": Other, any, operation(backups::get_permit);

    "standbyStatus": Other, admin, operation(standby::status);
    "changeClusterMode": Other, admin, operation(standby::change_mode);
    "applyStandbyChanges": Write, admin, operation(standby::apply_changes);
    "listStandbyRecords": Read, admin, operation(standby::list_records);
    "mergeStandbyOutcomes": Write, admin, operation(standby::merge_outcomes);
    "settleStandbyOutcomes": Other, admin, operation(standby::settle_outcomes);

    "hello": Handshake, any, direct(handshake::hello);
    "isMaster" | "ismaster": Handshake, any, direct(handshake::hello);

    "saslStart": Login, any, direct(login::sasl_start);
    "saslContinue": Login, any, direct(login::sasl_continue);
    "logout": Other, any, direct(login::logout);

    "createUser": Other, any, operation(users::create_user);
    "updateUser": Other, any, operation(users::update_user);
    "dropUser": Other, any, operation(users::drop_user);
    "dropAllUsersFromDatabase": Other, any, operation(users::drop_all_users);
    "grantRolesToUser": Other, any, operation(users::change_roles);
    "revokeRolesFromUser": Other, any, operation(users::change_roles);
    "usersInfo": Other, any, operation(users::users_info);

    "createRole": Other, any, operation(roles::create_role);
    "updateRole": Other, any, operation(roles::update_role);
    "dropRole": Other, any, operation(roles::drop_role);
    "dropAllRolesFromDatabase": Other, any, operation(roles::drop_all_roles);
    "grantPrivilegesToRole": Other, any, operation(roles::change_privileges);
    "revokePrivilegesFromRole": Other, any, operation(roles::change_privileges);
    "grantRolesToRole": Other, any, operation(roles::change_inherited);
    "revokeRolesFromRole": Other, any, operation(roles::change_inherited);
    "rolesInfo": Other, any, operation(roles::roles_info);

    "ping": Other, any, direct(diagnostics::ping);
    "buildInfo" | "buildinfo": Other, any, direct(diagnostics::build_info);
    "clusterStatus": Other, admin, direct(cluster_status::cluster_status);
    "connectionStatus": Other, any, direct(login::connection_status);
    "getCmdLineOpts": Other, admin, direct(diagnostics::get_cmd_line_opts);
    "getLog": Other, admin, direct(diagnostics::get_log);
    "getParameter": Other, admin, direct(diagnostics::get_parameter);
    "hostInfo": Other, any, direct(diagnostics::host_info);
    "isdbgrid": Other, any, direct(diagnostics::is_db_grid);
    "listCommands": Other, any, direct(diagnostics::list_commands);
    "serverStatus": Other, any, direct(diagnostics::server_status);
    "getDefaultRWConcern": Other, admin, direct(diagnostics::get_default_concerns);
    "fsync": Other, admin, direct(diagnostics::fsync);
    "profile": Other, any, direct(diagnostics::profile);
    "flushRouterConfig": Other, admin, direct(diagnostics::flush_router_config);
    "currentOp": Other, admin, direct(operations::current_op);
    "killOp": Other, admin, direct(operations::kill_op);

    "configureFailPoint": Test, admin, direct(testing::configure_fail_point);
}
