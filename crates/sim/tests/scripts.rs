//! The golden scripts. To record new output, set `UPDATE_GOLDENFILES=1`, and read the difference as closely as code.

macro_rules! scripts {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() -> std::io::Result<()> {
            goldenscript::run(&mut waybill_sim::Script::default(), concat!("tests/scripts/", stringify!($name)))
        }
    )*};
}

scripts!(
    election,
    rollback,
    deposed_primary,
    deposed_primary_in_a_transaction,
    replaced_secondary,
    secondary_under_a_reused_name,
    restarting_secondary,
    silent_secondary,
    late_read,
    late_miss,
    late_locking_read,
    deposed_keeper,
    deposed_keeper_in_a_transaction,
    lost_keepers,
    new_generation,
    retiring_generation,
    inherited_prepare,
    fresh_after_decision,
    dead_coordinator,
    resync,
    restart_gate,
    lost_locks,
    lost_parcel,
    wounded_leaseholder,
    read_before_failover,
    stray_transactions,
    failed_sync,
    starved_resync,
    silent_primary,
    unreachable_primary
);
