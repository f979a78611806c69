//! The routers that have run lately, so that one which is cut off knows whom to ask whether the others are too.
//! A standby keeps its source's list, so that a promotion looks for every router before it takes the source for lost.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::{RawDocument, rawdoc};
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::VersionGate;

use super::{Admin, AdminCommand};
use crate::error::{Cause, Result};
use crate::operation::perform;

const RENEWED_AFTER: Duration = Duration::from_secs(60);
const KEPT_FOR: Duration = Duration::from_secs(150);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouterAddress {
    pub machine: String,
    /// Where it answers `/ready`.
    pub http: String,
    /// Where it answers clients.
    pub listen: String,
}

impl Admin {
    /// Keeps `own` in the list, and gives the others. `None` until the upgrade has been finalized, since older routers are not listed.
    pub async fn other_routers(&self, own: &RouterAddress) -> Result<Option<Vec<RouterAddress>>> {
        if !self.is_open(VersionGate::ROUTER_ROSTER).await? {
            return Ok(None);
        }
        let ago = |span| i64::from(self.tick().seconds()) - Duration::as_secs(&span) as i64;
        let (mut others, mut is_listed) = (Vec::new(), false);
        for entry in self.read_catalog(Settings, rawdoc! { "routerSeenAt": { "$gte": ago(KEPT_FOR) } }).await? {
            let (address, seen_at) = parse(trusted(&entry))?;
            if address == *own {
                is_listed = seen_at >= ago(RENEWED_AFTER);
            } else {
                others.push(address);
            }
        }
        if !is_listed {
            let id = rawdoc! { "_id": format!("router {} {}", own.machine, own.http) };
            let entry = rawdoc! { "machine": &*own.machine, "http": &*own.http, "listen": &*own.listen, "routerSeenAt": ago(Duration::ZERO) };
            self.upsert_in_catalog(Settings, id, rawdoc! { "$set": entry }).await?;
            self.delete_from_catalog(Settings, rawdoc! { "routerSeenAt": { "$lt": ago(KEPT_FOR) } }).await?;
        }
        Ok(Some(others))
    }
}

impl AdminCommand<'_> {
    /// Where each answers clients, in order.
    pub async fn list_routers(&mut self) -> Result<Vec<String>> {
        perform!(self.operation, async {
            let (worker, mut routers) = (&self.operation.worker, BTreeSet::new());
            if worker.is_open(VersionGate::ROUTER_ROSTER).await? {
                for entry in worker.read_catalog(Settings, rawdoc! { "routerSeenAt": { "$exists": true } }).await? {
                    routers.insert(parse(trusted(&entry))?.0.listen);
                }
            }
            Ok(Vec::from_iter(routers))
        })
    }
}

fn parse(entry: &RawDocument) -> Result<(RouterAddress, i64), Cause> {
    let text = |name| entry.get_str(name).map(str::to_owned);
    let address = RouterAddress { machine: text("machine")?, http: text("http")?, listen: text("listen")? };
    Ok((address, entry.get_i64("routerSeenAt")?))
}
