//! `waybill cluster status --uri`: a cluster on any number of machines, as one of its routers finds it.

use anyhow::Context;
use bson::{Document, rawdoc};
use serde::Deserialize;
use serde_json::Value;
use waybill_server::NodeStatus;

use super::table::{self, Verdict};

#[derive(Deserialize)]
struct Group {
    name: String,
    members: Vec<Member>,
    refusal: Option<String>,
}

#[derive(Deserialize)]
struct Member {
    member: u64,
    address: String,
    #[serde(flatten)]
    status: NodeStatus,
}

pub(super) fn status(uri: &str, json: bool) -> anyhow::Result<Verdict> {
    let reply = waybill_client::ask_any_router(uri, &rawdoc! { "clusterStatus": 1 })?;
    let mut reply = Document::try_from(reply)?;
    for generic in ["ok", "$clusterTime", "operationTime"] {
        reply.remove(generic);
    }
    let mut reply = serde_json::to_value(reply)?;
    if json {
        return Ok(Verdict::of_json(reply.to_string()));
    }
    let groups = reply.get_mut("groups").map(Value::take).unwrap_or_default();
    let groups: Vec<Group> = serde_json::from_value(groups).context("cannot understand the router's answer")?;
    let members = || groups.iter().flat_map(|group| group.members.iter().map(|member| (group.name.as_str(), member)));
    let rows = members().map(|(group, Member { member, address, status })| {
        let first = [group.to_owned(), member.to_string(), status.state.name().to_owned(), address.clone()];
        first.into_iter().chain(table::cells(status)).collect()
    });
    let header = [&["GROUP", "MEMBER", "STATE", "ADDRESS"][..], &table::NODE_COLUMNS].concat();
    let refusals = groups.iter().filter_map(|group| Some((group.name.clone(), group.refusal.clone()?))).collect();
    let verdict = table::verdict(members().map(|(group, member)| (group, &member.status)), &refusals);
    Ok(Verdict { text: format!("{}\n\n{}", table::align(&header, rows), verdict.text), ..verdict })
}
