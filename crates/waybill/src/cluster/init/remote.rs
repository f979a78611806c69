//! How `init` speaks to the processes of a plan: to nodes over HTTP, and to routers as a client with every privilege.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bson::{Bson, Document, RawDocumentBuf, doc};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use waybill_router::OPERATOR;
use waybill_server::{CLUSTER_HEADER, FoundingStatus, NodeIdentity, RUN_HEADER, RouterStatus, SecretsDir};

use super::plan::{Endpoint, Group, Plan};
use crate::cluster::remote::Survey;
use crate::cluster::status;
use crate::cluster::wait::{in_parallel, router_complaints};

const PATIENCE: Duration = Duration::from_secs(5);
const ESCAPED_IN_PATH: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

pub(super) struct Remote {
    cluster: String,
    routers: Vec<Endpoint>,
    turn: AtomicUsize,
    agent: ureq::Agent,
    secrets: Option<SecretsDir>,
    password: String,
}

/// A process that waiting will not mend, since it is not the one that the plan has there.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Stranger(String);

/// The groups that the catalog knows of.
pub(super) struct Listing {
    pub serving: BTreeSet<String>,
    pub joining: BTreeSet<String>,
    pub removed: BTreeSet<String>,
}

impl Remote {
    pub(super) fn new(plan: &Plan, secrets: Option<SecretsDir>) -> anyhow::Result<Self> {
        Ok(Self {
            cluster: plan.cluster.clone(),
            routers: plan.routers.clone(),
            turn: AtomicUsize::new(0),
            agent: status::agent_with(secrets.as_ref(), PATIENCE)?,
            password: secrets.as_ref().map(SecretsDir::operator_password).transpose()?.unwrap_or_default(),
            secrets,
        })
    }

    /// The connection string for applications and operators, without a password.
    pub(super) fn public_uri(&self) -> String {
        self.uri("admin", &self.router_addresses().join(","))
    }

    fn operator_uri(&self, hosts: &str) -> String {
        self.uri(&format!("{OPERATOR}:{}", utf8_percent_encode(&self.password, NON_ALPHANUMERIC)), hosts)
    }

    fn uri(&self, login: &str, hosts: &str) -> String {
        let Some(secrets) = &self.secrets else { return format!("mongodb://{hosts}/") };
        let authority = secrets.authority().display().to_string();
        format!("mongodb://{login}@{hosts}/?tls=true&tlsCAFile={}", utf8_percent_encode(&authority, ESCAPED_IN_PATH))
    }

    fn url(&self, at: &Endpoint, page: &str) -> String {
        format!("{}://{}/{page}", if self.secrets.is_some() { "https" } else { "http" }, at.http_address())
    }

    /// Gives the answers of each group's members, in their order. Each error names its node.
    pub(super) fn ask_members(&self, groups: &[&Group]) -> Vec<Vec<anyhow::Result<FoundingStatus>>> {
        let members = groups.iter().flat_map(|&group| (0..group.members.len()).map(move |place| (group, place)));
        let ask = |&(group, place): &(&Group, usize)| {
            let node = || format!("{} at {}", group.name, group.members[place].at.address());
            self.ask_member(group, place).with_context(node)
        };
        let mut answers = in_parallel(&Vec::from_iter(members), ask).into_iter();
        groups.iter().map(|group| answers.by_ref().take(group.members.len()).collect()).collect()
    }

    fn fetch<T: DeserializeOwned>(&self, at: &Endpoint, page: &str) -> anyhow::Result<T> {
        let mut response = self.agent.get(self.url(at, page)).call().map_err(|error| {
            let error = error.to_string();
            if error.contains("UnknownIssuer") || error.contains("BadSignature") {
                let remedy =
                    "Give --out the directory that its settings came from. If that is lost, see docs/operate/deploying.md. To start over, stop the old processes first";
                return Stranger(format!("its certificate is from another authority than this directory's. {remedy}"))
                    .into();
            }
            anyhow!("no answer on port {} ({})", at.port + 1, error.trim_start_matches("io: "))
        })?;
        let body = response.body_mut().read_to_string()?;
        ensure!(response.status() != 404, "what answers there is another kind of process, or of an earlier release");
        ensure!(response.status().is_success(), "it says: {:.200}", body.trim_end());
        serde_json::from_str(&body).context("what answers there is another kind of process")
    }

    fn ask_member(&self, group: &Group, place: usize) -> anyhow::Result<FoundingStatus> {
        let answer: FoundingStatus = self.fetch(&group.members[place].at, "founding")?;
        let expected =
            NodeIdentity { cluster: self.cluster.clone(), group: group.name.clone(), member: place as u64 + 1 };
        if answer.identity != expected {
            let NodeIdentity { cluster, group, member } = answer.identity;
            let causes = "Are two names in the topology one machine, or has a machine been given another's files?";
            bail!(Stranger(format!("member {member} of {group} in the cluster {cluster:?} answers there. {causes}")));
        }
        Ok(answer)
    }

    /// Tells that run of a node that its group is new.
    pub(super) fn found(&self, at: &Endpoint, run: u64) -> anyhow::Result<()> {
        let request = self.agent.post(self.url(at, "found")).header(CLUSTER_HEADER, &self.cluster);
        let request = request.header("Authorization", format!("Bearer {}", self.password));
        let mut response = request.header(RUN_HEADER, run.to_string()).send_empty()?;
        ensure!(response.status().is_success(), "it says: {:.200}", response.body_mut().read_to_string()?.trim_end());
        Ok(())
    }

    /// Gives each router's address, and how many groups it knows. A login would need the catalog, so this asks over HTTP.
    pub(super) fn ask_routers(&self) -> Vec<anyhow::Result<(String, usize)>> {
        let ask = |at: &Endpoint| {
            let RouterStatus { cluster, groups, .. } = self.fetch(at, "status")?;
            ensure!(cluster == self.cluster, "it belongs to another cluster, or runs an earlier release");
            ensure!(groups > 0, "it is busy");
            Ok((at.address(), groups))
        };
        in_parallel(&self.routers, |at| ask(at).with_context(|| format!("the router at {}", at.address())))
    }

    /// One of this cluster's routers that answers. They take turns, so that one which is cut off holds nothing up for long.
    pub(super) fn find_router(&self) -> anyhow::Result<Router> {
        let (mut found, mut errors) = (Vec::new(), Vec::new());
        for answer in self.ask_routers() {
            answer.map_or_else(|error| errors.push(error), |(address, _)| found.push(address));
        }
        match self.turn.fetch_add(1, Relaxed).checked_rem(found.len()) {
            Some(place) => Ok(Router { uri: self.operator_uri(&found[place]) }),
            None => Err(errors.swap_remove(0)),
        }
    }

    pub(super) fn router_complaints(&self) -> Vec<String> {
        let addresses = self.router_addresses();
        router_complaints(&self.operator_uri(&addresses.join(",")), &addresses)
    }

    fn router_addresses(&self) -> Vec<String> {
        self.routers.iter().map(Endpoint::address).collect()
    }
}

pub(super) struct Router {
    uri: String,
}

impl Router {
    pub(super) fn run(&self, command: Document) -> anyhow::Result<Document> {
        Ok(waybill_client::run_on_admin(&self.uri, &RawDocumentBuf::try_from(&command)?)?.try_into()?)
    }

    pub(super) fn list(&self) -> anyhow::Result<Listing> {
        let reply = self.run(doc! { "listShards": 1 }).context("the catalog's list of groups")?;
        let names =
            |key| reply.get_array(key).into_iter().flatten().filter_map(Bson::as_str).map(str::to_owned).collect();
        let shards = reply.get_array("shards")?.iter().filter_map(|shard| shard.as_document()?.get_str("_id").ok());
        Ok(Listing {
            serving: shards.map(str::to_owned).collect(),
            joining: names("joining"),
            removed: names("removed"),
        })
    }

    /// A router knows every group only once it has listed them.
    pub(super) fn survey(&self) -> anyhow::Result<Survey> {
        self.list()?;
        Survey::ask(&self.uri)
    }
}
