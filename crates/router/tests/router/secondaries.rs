//! When a secondary's word confirms a read. Its machine may have been put back to before a vote.

use bson::rawdoc;
use waybill_protocol::{GroupId, MemberId, Now, Timestamp};
use waybill_router::NodeId;

use crate::client::*;
use crate::cluster::Cluster;

/// The router has been reading from three members. Then the primary is deposed, but a secondary still says that it leads.
fn is_answered_after(interlude: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::new(0);
    cluster.add_group_of(0, 3);
    cluster.run(0, async |it| it.write(insert(rawdoc! { "_id": 1 })).await).unwrap();
    cluster.pass(5000);
    let read = async |it: Client| it.find(find(rawdoc! { "_id": 1 })).await;
    for _ in 0..3 {
        cluster.run(0, read).unwrap();
    }
    interlude(&mut cluster);
    cluster.deposed = Some(GroupId(0));
    let pending = cluster.start(0, read);
    cluster.pass(500);
    pending.is_done()
}

#[test]
fn a_secondary_confirms_no_read_after_a_silence_or_on_a_new_link() {
    assert!(is_answered_after(|_| {}), "a secondary that has just been borne out spares the primary its check");
    assert!(!is_answered_after(|cluster| cluster.pass(250)));
    assert!(!is_answered_after(|cluster| {
        let now = Now { instant: cluster.instant(), wall: Timestamp::ZERO };
        for member in [2, 3].map(MemberId) {
            cluster.worker(0).handle_link_down(now, NodeId { group: GroupId(0), member });
            cluster.worker(0).handle_link_up(now, NodeId { group: GroupId(0), member });
        }
    }));
}
