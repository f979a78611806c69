//! The figures of collections and databases are those of one moment.

use bson::rawdoc;
use waybill_protocol::{DefinitionRequest, Request, Yield};
use waybill_router::*;

use crate::client::*;
use crate::cluster::{Cluster, Lose, Pending};

const SHIPPED: &str = "freight.shipped";

/// Held up by the requests to `g1` that `is_held` picks. Gives the numbers of collections and of documents.
fn start_figures(
    cluster: &mut Cluster,
    extent: Extent<'static>,
    is_held: fn(&Request) -> bool,
) -> Pending<(usize, u64)> {
    cluster.lose(move |group, request| if group == G1 && is_held(request) { Lose::Request } else { Lose::Nothing });
    let figures = cluster.start(0, async move |client| {
        let measured = client.begin().await.unwrap().admin().figures(extent).await.unwrap();
        let sizes = measured.collections.iter().flat_map(|(_, sizes)| sizes);
        (measured.collections.len(), sizes.map(|size| size.tally.documents).sum())
    });
    cluster.pass(20);
    assert!(!figures.is_done());
    figures
}

const ROUNDS: [fn(&Request) -> bool; 2] = [
    |request| matches!(request, Request::Definition(DefinitionRequest::TallyNow(_))),
    |request| matches!(request, Request::Definition(DefinitionRequest::TallyAt(_))),
];

fn has_read_documents(cluster: &Cluster) -> bool {
    cluster.requests.iter().any(|(_, it)| matches!(it, Request::Read(read) if matches!(read.yields, Yield::Stored)))
}

#[test]
fn a_collections_figures_count_a_document_once_while_it_changes_groups() {
    for (is_held, fails_over) in ROUNDS.into_iter().flat_map(|round| [(round, false), (round, true)]) {
        let mut cluster = Cluster::with_stock();
        let figures = start_figures(&mut cluster, Extent::Collection(STOCK), is_held);
        let to_g1 = update(rawdoc! { "site": 0, "_id": 0 }, rawdoc! { "$set": { "site": 1 } }, false, false);
        cluster.run(1, async |client| client.write(to_g1).await).unwrap();
        cluster.heal();
        if fails_over {
            cluster.elect(G1);
        }
        assert_eq!(cluster.finish(figures), (1, 3));
        assert!(!has_read_documents(&cluster));
    }
}

#[test]
fn a_databases_figures_count_all_of_a_transaction_or_none() {
    for is_held in ROUNDS {
        let mut cluster = Cluster::with_stock();
        cluster.run(1, async |client| client.begin().await?.ddl().create_collection(SHIPPED).await).unwrap();
        let figures = start_figures(&mut cluster, Extent::Database("freight"), is_held);
        let token = cluster.run(1, async |client| {
            let mut operation = client.in_transaction(id(1)).begin().await.unwrap();
            let leaves = WriteOp::Delete { query: query(rawdoc! { "site": 1 }), multi: false, image: false };
            operation.write(STOCK, vec![leaves], true).await.unwrap();
            operation.write(SHIPPED, vec![insert(rawdoc! { "_id": 1 })], true).await.unwrap();
            operation.succeed()
        });
        cluster.commit(1, id(1), token).unwrap();
        cluster.heal();
        assert_eq!(cluster.finish(figures), (2, 3));
    }
}

#[test]
fn a_databases_figures_count_a_collection_that_is_renamed_or_moved_meanwhile() {
    for (is_held, is_moved) in ROUNDS.into_iter().flat_map(|round| [(round, false), (round, true)]) {
        let mut cluster = Cluster::with_stock();
        let figures = start_figures(&mut cluster, Extent::Database("freight"), is_held);
        let changed = cluster.run(1, async move |client| {
            let mut operation = client.begin().await?;
            match is_moved {
                true => {
                    operation.ddl().move_range(STOCK, RangeChoice::Holding(bytes(rawdoc! { "site": 1 })), "g0").await
                }
                false => operation.ddl().rename_collection(STOCK, SHIPPED, false).await,
            }
        });
        changed.unwrap();
        cluster.heal();
        assert_eq!(cluster.finish(figures), (1, 3));
    }
}

#[test]
fn figures_are_given_though_every_tally_is_lost_to_an_election() {
    let mut cluster = Cluster::with_stock();
    let figures = start_figures(&mut cluster, Extent::Database("freight"), ROUNDS[1]);
    for _ in 0..2 {
        cluster.elect(G1);
        cluster.heal();
        cluster.pass(2);
        cluster.lose(|group, it| if group == G1 && ROUNDS[1](it) { Lose::Request } else { Lose::Nothing });
        cluster.pass(50);
    }
    assert!(figures.is_done() && has_read_documents(&cluster));
    assert_eq!(cluster.finish(figures), (1, 3));
}
