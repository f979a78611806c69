//! Comparing whole collections, once nothing writes to them.

use anyhow::Result;
use bson::rawdoc;
use waybill_client::Deployment;
use waybill_document::Digest;

use crate::client::Client;
use crate::definition::{Definition, count_in};
use crate::threads::share;

/// A count, and a digest unless only counts were asked for.
pub(super) type Summary = (u64, Option<String>);

/// Of each collection, in the source and in the target.
pub(super) fn summarise(
    collections: &[&Definition],
    sides: [&Deployment; 2],
    counts_only: bool,
    threads: u16,
) -> Result<Vec<[Summary; 2]>> {
    let jobs: Vec<_> = collections.iter().flat_map(|collection| [(*collection, 0), (*collection, 1)]).collect();
    let connect = |number| Ok([Client::new(sides[0], number)?, Client::new(sides[1], number)?]);
    let summaries = share(&jobs, threads.saturating_mul(2), connect, |clients, &(collection, side), _| {
        if counts_only { count(&mut clients[side], collection) } else { digest(&mut clients[side], collection) }
    })?;
    Ok(summaries.as_chunks().0.to_vec())
}

/// MongoDB's own `count` is an estimate, which takes in orphans.
fn count(client: &mut Client, collection: &Definition) -> Result<Summary> {
    let command = rawdoc! {"aggregate": collection.name.as_str(), "pipeline": [{"$count": "n"}], "cursor": {}};
    let counted = client.all(&collection.database, &command)?.pop();
    Ok((counted.map_or(Ok(0), |it| count_in(&it, "n"))?, None))
}

fn digest(client: &mut Client, collection: &Definition) -> Result<Summary> {
    let mut digest = Digest::default();
    client.each(&collection.database, &rawdoc! {"find": collection.name.as_str()}, |document| {
        digest.add(document);
        Ok(())
    })?;
    Ok((digest.documents, Some(digest.to_string())))
}
