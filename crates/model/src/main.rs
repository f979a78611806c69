//! The protocol, abstracted and checked exhaustively with stateright. It shares no code with the server.
//!
//! The models are layered. `group` shows that three members with failing disks keep one growing, majority-committed
//! prefix of a log. `commit` assumes that much, and checks two-phase commit across elections, rollbacks and dead
//! coordinators. `escrow` assumes that in turn, and checks increments that share a document, as
//! `read_locks` checks updates that a router answers by itself. `replacement` checks that a member's place can pass to a new node.
//! `five` checks the gate of a larger group, and changes of its size, and `returning` that machines which were replaced cannot form the group again.
//! `claims` checks that only one attempt at an ID gets as far as `commit`, `anchors` that a rival can still stop it, and `claim_replicas` that its arbiters can move.
//! `riders` checks that a retryable write may ask only three of them, and `claiming_writes` that it may carry its claim to a group with all five.
//! `loss` checks what becomes of a commit when one of its groups is lost for good, `epochs` of a snapshot, and `lost_claim_replicas` of a claim.
//! `founding` checks that `waybill cluster init` founds no group twice.
//! `freshness` checks that a transaction misses no earlier write, though it asks only the groups that it touches.
//! `spanning` checks that a unique index holds across groups.
//! `standby`, `switch` and `promotion` check that a standby opens at one time, with all that a source which answered had acknowledged.
//!
//! `cargo test` checks small bounds, and that each rule is needed. `cargo run --release` checks larger ones.

mod anchors;
mod claim_replicas;
mod claiming_writes;
mod claims;
mod commit;
mod epochs;
mod escrow;
mod five;
mod founding;
mod freshness;
mod group;
mod loss;
mod lost_claim_replicas;
mod promotion;
mod read_locks;
mod replacement;
mod returning;
mod riders;
mod spanning;
mod standby;
mod switch;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, Model};

fn main() {
    report(claims::Claims { claim_replicas: 5, routers: &claims::EVERY_ERRAND[1..], without: None });
    report(claims::Claims { claim_replicas: 5, routers: &claims::EVERY_ERRAND[..3], without: None });
    report(claims::Claims { claim_replicas: 5, routers: &claims::WITH_WRITES[..3], without: None });
    report(anchors::Anchors { claim_replicas: 5, without: None });
    report(claim_replicas::ClaimReplicas { groups: 3, moves_max: 4, claims_max: 3, without: None });
    report(riders::Riders { without: None });
    report(standby::Standby { without: None });
    report(switch::Switch { without: None });
    report(promotion::Promotion { without: None });
    report(claiming_writes::ClaimingWrites { moves_max: 5, without: None });
    report(commit::Commit { groups: 2, elections_max: 3, without: None });
    report(commit::Commit { groups: 3, elections_max: 2, without: None });
    report(loss::Loss { groups: 4, without: None });
    report(epochs::Epochs { time_max: 12, without: None });
    report(lost_claim_replicas::LostClaimReplicas { without: None });
    report(escrow::Escrow { transactions: 4, other_writers: false, without: None });
    report(escrow::Escrow { transactions: 4, other_writers: true, without: None });
    report(founding::WHOLE);
    report(freshness::Freshness { jump: 6, without: None });
    report(read_locks::ReadLocks { without: None });
    spanning::THREE.into_iter().for_each(report);
    report(group::SMALL);
    let prompt = group::Group { syncs_late: false, ..group::SMALL };
    report(group::Group { restarts_max: 3, ..prompt });
    report(group::Group { term_max: 3, ..prompt });
    report(group::Group { disk_losses_max: 2, ..prompt });
    for beyond in [group::Beyond::RestoredMachine, group::Beyond::TwoOldDisks].map(Some) {
        report(group::Group { term_max: 3, disk_losses_max: 0, beyond, ..prompt });
    }
    report(five::RIVALS);
    for model in [five::TWO_DISKS, five::Five { frail: &[0, 1], ..five::TWO_DISKS }, five::IN_TURN] {
        report(five::Five { lowers_floors: false, ..model });
    }
    for model in [five::GROWING, five::SHRINKING] {
        report(five::Five { frail: &[2], ..model });
    }
    let slow = &[0, 1, 2, 3, 4];
    for frail in [&[0, 1], &[1, 2], &[0, 3], &[1, 3], &[0, 4], &[1, 4]] {
        report(five::Five { frail, slow, ..five::FRAIL_GROWTH });
    }
    for frail in [&[0, 1], &[1, 2]] {
        report(five::Five { frail, slow, ..five::FRAIL_SHRINK });
    }
    report(five::Five { frail: &[0, 3], slow: &[0], ..five::FRAIL_SHRINK });
    for frail in [&[0, 1, 2], &[0, 1, 3], &[0, 1, 4]] {
        report(five::Five { frail, frail_after: 2, ..five::FRAIL_GROWTH });
    }
    report(replacement::Replacement { takes_name: false, term_max: 2, restarts_max: 1, without: None });
    report(replacement::Replacement { takes_name: true, term_max: 2, restarts_max: 1, without: None });
    returning::STORIES.into_iter().for_each(report);
}

fn report<M: Checkable>(model: M) {
    let description = format!("{model:?}");
    let (states, broken) = check(model);
    assert_eq!(broken, None, "{description}");
    println!("{description}: {states} states, every property holds");
}

trait Checkable:
    Model<State: Hash + Send + Sync + Debug + Clone + PartialEq, Action: Debug + Clone + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
}
impl Checkable for claiming_writes::ClaimingWrites {}
impl Checkable for claims::Claims {}
impl Checkable for commit::Commit {}
impl Checkable for epochs::Epochs {}
impl Checkable for escrow::Escrow {}
impl Checkable for founding::Founding {}
impl Checkable for freshness::Freshness {}
impl Checkable for group::Group {}
impl Checkable for five::Five {}
impl Checkable for anchors::Anchors {}
impl Checkable for loss::Loss {}
impl Checkable for lost_claim_replicas::LostClaimReplicas {}
impl Checkable for read_locks::ReadLocks {}
impl Checkable for replacement::Replacement {}
impl Checkable for riders::Riders {}
impl Checkable for spanning::Spanning {}
impl Checkable for standby::Standby {}
impl Checkable for switch::Switch {}
impl Checkable for promotion::Promotion {}
impl Checkable for returning::Returning {}
impl Checkable for claim_replicas::ClaimReplicas {}

/// Returns how many states there are, and a property that fails: an invariant with the steps that break it, or else an
/// interesting state that is never reached.
fn check<M: Checkable>(model: M) -> (usize, Option<String>) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker =
        model.checker().threads(threads).finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    let properties = checker.model().properties();
    let (invariants, sought): (Vec<_>, Vec<_>) =
        properties.iter().partition(|it| it.expectation == Expectation::Always);
    let broken =
        invariants.iter().find_map(|it| Some(format!("{}: {:?}", it.name, checker.discovery(it.name)?.into_actions())));
    let unreached =
        sought.iter().find(|it| checker.discovery(it.name).is_none()).map(|it| format!("never {}", it.name));
    (checker.unique_state_count(), broken.or(unreached))
}

#[cfg(test)]
fn assert_breaks<M: Checkable>(model: M) {
    let description = format!("{model:?}");
    let broken = check(model).1.filter(|broken| !broken.starts_with("never"));
    println!("{description}\n  {}", broken.unwrap_or_else(|| panic!("{description} breaks no invariant")));
}
