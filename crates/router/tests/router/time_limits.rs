//! What a write leaves behind, and says of itself, when its time runs out or its group is overloaded.

use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Request};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose};

fn recount(site: i32) -> WriteOp {
    update(rawdoc! { "site": site, "_id": site }, rawdoc! { "$set": { "count": 10 } }, false, false)
}

/// Each outcome's place, and its error's code.
fn write_in_time(
    cluster: &mut Cluster,
    writes: Vec<WriteOp>,
    (ordered, is_retryable): (bool, bool),
) -> Result<Vec<(usize, Option<Code>)>> {
    cluster.run(1, async move |client| {
        let mut client = if is_retryable { client.retryable(id(2)) } else { client };
        client.context.time_limit = Some(Duration::from_millis(100));
        let mut operation = client.begin().await?;
        operation.count_writes_on_timeout();
        let outcomes = operation.write(STOCK, writes, ordered).await?;
        Ok(outcomes.into_iter().map(|it| (it.index, it.result.err().map(|cause| cause.code))).collect())
    })
}

const KINDS: [(bool, bool); 4] = [(true, true), (true, false), (false, true), (false, false)];
const LATE: Option<Code> = Some(Code::MaxTimeMSExpired);

#[test]
fn a_batch_that_runs_out_of_time_says_which_writes_were_made_and_no_late_copy_makes_another() {
    for kind @ (ordered, _) in KINDS {
        let mut cluster = Cluster::with_stock();
        let token = cluster.write_in(0, id(1), vec![recount(1)]).unwrap();
        cluster.requests.clear();
        let parcel = |id| insert(rawdoc! { "_id": id, "site": 1, "count": 7 });
        let writes = vec![add(0, 1), parcel(3), add(1, 1), parcel(4), add(2, 1)];
        let expected = [(0, None), (1, None), (2, LATE), (3, LATE), (4, None)];
        assert_eq!(write_in_time(&mut cluster, writes, kind).unwrap(), expected[..if ordered { 3 } else { 5 }]);
        let sent = std::mem::take(&mut cluster.requests);
        cluster.commit(0, id(1), Some(token)).unwrap();
        cluster.pass(10);
        for (group, request) in sent.into_iter().filter(|(_, request)| matches!(request, Request::Write(_))) {
            cluster.deliver_again(group, request);
        }
        assert_eq!(cluster.counts(), [1, 10, i32::from(!ordered), 7]);
    }
}

#[test]
fn a_write_whose_reply_was_late_is_counted() {
    for kind in KINDS {
        let mut cluster = Cluster::with_stock();
        let mut is_first = true;
        cluster.lose(move |to, request| {
            let is_lost = to == G1 && matches!(request, Request::Write(_)) && std::mem::take(&mut is_first);
            if is_lost { Lose::Reply } else { Lose::Nothing }
        });
        assert_eq!(write_in_time(&mut cluster, vec![add(0, 1), add(1, 1)], kind).unwrap(), [(0, None), (1, None)]);
        assert_eq!(cluster.counts(), [1, 1, 0]);
    }
}

#[test]
fn a_batch_gives_no_counts_if_a_write_may_or_may_not_have_been_made() {
    let mut cluster = Cluster::with_stock();
    cluster.write_in(0, id(1), vec![recount(1)]).unwrap();
    let everywhere = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
    let error = write_in_time(&mut cluster, vec![add(0, 1), everywhere], (true, false)).unwrap_err();
    assert_eq!(Some(error.cause.code), LATE);

    cluster
        .lose(|to, request| if to == G2 && matches!(request, Request::Write(_)) { Lose::Reply } else { Lose::Nothing });
    let began = cluster.instant();
    let error = write_in_time(&mut cluster, vec![add(0, 1), add(2, 1)], (true, true)).unwrap_err();
    assert!(Some(error.cause.code) == LATE && cluster.instant() - began < Duration::from_millis(400));
}

#[test]
fn an_overloaded_update_many_may_be_repeated_only_if_it_has_sent_no_write() {
    for (refuses_reads, follows_a_write, advice) in
        [(true, false, Advice::BackOff), (true, true, Advice::None), (false, false, Advice::None)]
    {
        let mut cluster = Cluster::with_stock();
        cluster.lose(move |to, request| {
            let is_refused =
                if refuses_reads { matches!(request, Request::Read(_)) } else { matches!(request, Request::Write(_)) };
            if is_refused && to == GroupId(1) { Lose::ToOverload } else { Lose::Nothing }
        });
        let everywhere = update(rawdoc! {}, rawdoc! { "$inc": { "count": 1 } }, false, true);
        let writes = follows_a_write.then(|| add(0, 1)).into_iter().chain([everywhere]).collect();
        let error = cluster.run(1, async move |client| client.write_all(writes, true).await).unwrap_err();
        assert_eq!((error.cause.code, error.advice), (Code::IngressRequestRateLimitExceeded, advice));
        cluster.heal();
        assert_eq!(cluster.counts() == [0; 3], advice == Advice::BackOff);
    }
}
