//! A machine that is loaded from a snapshot with its node running.

use crate::gate::waits_for;
use crate::harness::Group;

/// The snapshot is a paused member that is set aside. A copy of its disk and mark goes on, and acknowledges writes while the
/// third member is cut off. Then the primary dies, and the snapshot wakes. Returns the holder of the writes, and that member.
fn restore_beside_a_laggard(seed: u64, is_told: bool) -> (Group, [usize; 2]) {
    let mut group = Group::new(seed, |_| {});
    group.write(10);
    group.settle();
    let [holder, restored, laggard] = group.roles();
    let snapshot = std::mem::take(&mut group.members[restored]);
    group.members[restored].disk.0.replace(snapshot.disk.0.borrow().clone());
    group.members[restored].mark.0.replace(*snapshot.mark.0.borrow());
    group.start(restored);
    group.isolate(laggard);
    group.write(10);
    group.crash(holder);
    snapshot.mark.1.set(is_told);
    group.members[restored] = snapshot;
    group.heal();
    group.write_every_ms = Some(10);
    group.run(5000);
    (group, [holder, restored])
}

#[test]
fn a_run_whose_machine_is_restored_ends_and_the_next_waits_as_after_a_reboot() {
    for seed in 0..10 {
        let (mut group, [holder, restored]) = restore_beside_a_laggard(seed, true);
        assert!(group.members[restored].replica.is_none());
        group.start(restored);
        group.run(5000);
        assert_eq!(group.primary(), None);
        waits_for(&group, restored, "no mark");
        group.start(holder);
        group.write(10);
        group.write_every_ms = None;
        group.settle();
    }
}

#[test]
#[should_panic(expected = "lost writes")]
fn without_word_from_the_hypervisor_writes_are_lost() {
    restore_beside_a_laggard(0, false);
}
