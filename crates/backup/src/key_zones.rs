//! Putting a collection's key zones in place before its documents are loaded.
//!
//! A zone range is `{min, max, zone}`. Which groups are in a zone is never restored: their names do not say where they are.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::Sharding;
use waybill_catalog::ZoneRange;
use waybill_document::KeyPattern;

use crate::client::{ADMIN, Client, code_of, documents};
use crate::definition::{Definition, UNAUTHORIZED, count_in};

/// By namespace.
pub(crate) type ZoneRanges = BTreeMap<String, Vec<RawDocumentBuf>>;

impl Definition {
    /// Those that the cluster has under this one's name. Absent if our roles do not let us see them.
    pub(crate) fn zone_ranges(&self, client: &mut Client) -> Result<Option<Vec<RawDocumentBuf>>> {
        let tags = match client.all("config", &rawdoc! {"find": "tags", "filter": {"ns": self.namespace()}}) {
            Err(error) if code_of(&error) == Some(UNAUTHORIZED) => return Ok(None),
            tags => tags?,
        };
        tags.iter().map(range_of).collect::<Result<_>>().map(Some)
    }

    /// For one that is empty, and not yet sharded.
    pub(crate) fn set_zone_ranges(&self, client: &mut Client, ranges: &[RawDocumentBuf]) -> Result<()> {
        ranges.iter().try_for_each(|range| {
            let mut command = rawdoc! {"updateZoneKeyRange": self.namespace()};
            range.iter().flatten().for_each(|(name, value)| command.append(name, value));
            client.change(ADMIN, &command)
        })
    }

    pub(crate) fn check_in_zones(&self, client: &mut Client) -> Result<()> {
        let status = client.run(ADMIN, &rawdoc! {"balancerCollectionStatus": self.namespace()})?;
        ensure!(count_in(&status, "rangesOutOfPlace")? == 0, "some of its ranges are outside their zones");
        Ok(())
    }

    pub(crate) fn turn_balancing_off(&self, client: &mut Client) -> Result<()> {
        client.change(ADMIN, &rawdoc! {"configureCollectionBalancing": self.namespace(), "enableBalancing": false})
    }
}

/// All the cluster's, each with its namespace.
pub(crate) fn list_zone_ranges(client: &mut Client) -> Result<Vec<(String, RawDocumentBuf)>> {
    let tags = client.all("config", &rawdoc! {"find": "tags"})?;
    tags.iter().map(|tag| Ok((tag.get_str("ns")?.to_owned(), range_of(tag)?))).collect()
}

fn range_of(tag: &RawDocumentBuf) -> Result<RawDocumentBuf> {
    let (min, max) = (tag.get_document("min")?.to_owned(), tag.get_document("max")?.to_owned());
    Ok(rawdoc! {"min": min, "max": max, "zone": tag.get_str("tag")?})
}

pub(crate) fn check_zones_fit(shard_key: &Sharding, ranges: &[RawDocumentBuf]) -> Result<()> {
    let key = KeyPattern::parse(shard_key.key())?;
    for range in ranges {
        let [min, max] = ["min", "max"].map(|name| range.get_document(name).map(|it| it.as_bytes().to_vec().into()));
        ZoneRange { min: min?, max: max?, zone: String::new() }.extended_to(&key)?;
    }
    Ok(())
}

pub(crate) fn check_zones_have_groups(client: &mut Client, namespace: &str, ranges: &[RawDocumentBuf]) -> Result<()> {
    let listing = client.run(ADMIN, &rawdoc! {"listShards": 1})?;
    let mut groups = documents(&listing, "shards")?;
    groups.retain(|group| !group.get_bool("draining").unwrap_or(false));
    let tags = groups.iter().flat_map(|group| group.get_array("tags")).flatten().flatten();
    let present: Vec<_> = tags.filter_map(|tag| tag.as_str()).collect();
    for range in ranges {
        let zone = range.get_str("zone")?;
        ensure!(
            present.contains(&zone),
            "{namespace} keeps documents in zone {zone}, which has no group here; give it one with addShardToZone"
        );
    }
    Ok(())
}
