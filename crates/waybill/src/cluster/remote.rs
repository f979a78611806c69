//! `waybill cluster status --uri`: a cluster on any number of machines, as one of its routers finds it.

use anyhow::Context;
use bson::{Document, RawDocumentBuf, rawdoc};
use serde::Deserialize;
use serde_json::Value;
use waybill_server::{NodeState, NodeStatus};

use super::jumbo::Inquiry;
use super::table::{self, Verdict};

/// A router's answer to `clusterStatus`.
#[derive(Deserialize)]
pub(super) struct Survey {
    pub groups: Vec<Group>,
}

#[derive(Deserialize)]
pub(super) struct Group {
    pub name: String,
    pub members: Vec<Member>,
    refusal: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Member {
    member: u64,
    pub address: String,
    #[serde(default)]
    pub zone: String,
    #[serde(default)]
    pub machine: String,
    #[serde(flatten)]
    pub status: NodeStatus,
}

impl Survey {
    pub(super) fn ask(uri: &str) -> anyhow::Result<Self> {
        Self::of(waybill_client::ask_any_router(uri, &rawdoc! { "clusterStatus": 1 })?)
    }

    pub(super) fn of(reply: RawDocumentBuf) -> anyhow::Result<Self> {
        serde_json::from_value(to_json(reply)?).context("cannot understand the router's answer")
    }

    /// All that keeps the cluster from sparing a member of any group.
    pub(super) fn complaints(&self) -> Vec<String> {
        let mut complaints = Vec::new();
        for Group { name, members, refusal } in &self.groups {
            complaints.extend(refusal.clone());
            for Member { address, status, .. } in members.iter().filter(|member| !member.status.is_ready()) {
                let trouble = status.wait().map_or("no answer".to_owned(), |wait| format!("it waits for {wait}"));
                complaints.push(format!("{name} at {address}: {trouble}"));
            }
            if members.iter().all(|member| member.status.state != NodeState::Primary) {
                complaints.push(format!("{name}: it has no primary"));
            }
        }
        complaints
    }
}

fn to_json(reply: RawDocumentBuf) -> anyhow::Result<Value> {
    let mut reply = Document::try_from(reply)?;
    for generic in ["ok", "$clusterTime", "operationTime"] {
        reply.remove(generic);
    }
    Ok(serde_json::to_value(reply)?)
}

pub(super) fn status(uri: &str, json: bool) -> anyhow::Result<Verdict> {
    let reply = waybill_client::ask_any_router(uri, &rawdoc! { "clusterStatus": 1 })?;
    if json {
        return Ok(Verdict::of_json(to_json(reply)?.to_string()));
    }
    let Survey { groups } = Survey::of(reply)?;
    let uri = uri.to_owned();
    let jumbos = Inquiry::begin(move |command| {
        Ok(waybill_client::ask_any_router(&uri, &RawDocumentBuf::try_from(&command)?)?.try_into()?)
    });
    let members = || groups.iter().flat_map(|group| group.members.iter().map(|member| (group.name.as_str(), member)));
    let rows = members().map(|(group, Member { member, address, status, .. })| {
        let first = [group.to_owned(), member.to_string(), status.state.name().to_owned(), address.clone()];
        first.into_iter().chain(table::cells(status)).collect()
    });
    let header = [&["GROUP", "MEMBER", "STATE", "ADDRESS"][..], &table::NODE_COLUMNS].concat();
    let refusals = groups.iter().filter_map(|group| Some((group.name.clone(), group.refusal.clone()?))).collect();
    let verdict = table::verdict(members().map(|(group, member)| (group, &member.status)), &refusals);
    let lines = [vec![table::align(&header, rows), String::new(), verdict.text], jumbos.lines()].concat();
    Ok(Verdict { text: lines.join("\n"), is_serving: verdict.is_serving })
}
