use waybill_protocol::Rule::*;
#[test]
fn survey() {
    std::panic::set_hook(Box::new(|_| {}));
    let rules = [ReplicatePrepare,InheritLocks,WriteOnceVote,KeepOutcome,Ceiling,ReadRaisesClock,CommitRaisesClock,WaitForPrepared,HideOverlay,ConfirmLeadership,CountStatements,ReplayReceipts,ValidateAdvance,AbortOnlyOnRefusal,SyncBeforeAcknowledging,RestartGate,VoteFloor];
    std::thread::scope(|s| { for chunk in rules.chunks(2) { s.spawn(move || for &rule in chunk {
        waybill_protocol::Rule::switch_off(Some(rule));
        let caught: Vec<_> = (0..400).filter_map(|seed| Some((seed, waybill_sim::run(seed, false).err()?.promise))).take(4).collect();
        println!("{rule:?} {caught:?}");
    });}});
}
