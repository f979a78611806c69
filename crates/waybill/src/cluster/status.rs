//! What each process says of itself. All are asked at once, so that the silent ones cost one time-out together.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, TlsConfig, parse_pem};
use waybill_protocol::GroupId;
use waybill_server::{GroupName, NodeState, NodeStatus, RouterStatus, SecretsDir};

use super::layout::{Kind, Layout, Process};
use super::{launch, table};

const PATIENCE: Duration = Duration::from_secs(1);
const CUT_OFF: &str = "cut off";

#[derive(Serialize)]
pub(crate) struct ClusterStatus {
    pub uri: String,
    pub processes: Vec<ProcessStatus>,
    /// Nodes that are not listed, but may still be members.
    being_replaced: Vec<String>,
}

#[derive(Serialize)]
pub(crate) struct ProcessStatus {
    #[serde(skip)]
    pub process: Process,
    name: String,
    pub pid: Option<i32>,
    ip: Ipv4Addr,
    http: String,
    log_file: PathBuf,
    #[serde(flatten)]
    detail: Detail,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Detail {
    Node {
        group: String,
        data_dir: PathBuf,
        mark_file: PathBuf,
        #[serde(flatten)]
        status: NodeStatus,
    },
    Router {
        port: u16,
        state: &'static str,
        connections: Option<i64>,
        refusals: BTreeMap<String, String>,
        #[serde(skip)]
        drain_s: Option<u64>,
    },
}

impl ClusterStatus {
    pub(crate) fn gather(layout: &Layout) -> Self {
        let processes = std::thread::scope(|scope| {
            let asked =
                layout.processes().into_iter().map(|process| scope.spawn(|| ProcessStatus::ask(layout, process)));
            asked.collect::<Vec<_>>().into_iter().map(|answer| answer.join().expect("asking cannot panic")).collect()
        });
        let being_replaced = layout.unfinished_replacements().into_iter().map(|(old, _)| old.name).collect();
        Self { uri: layout.uri(), processes, being_replaced }
    }

    pub(crate) fn has_primary(&self, group: GroupId) -> bool {
        self.processes.iter().any(|one| one.is_primary() && one.process.group() == Some(group))
    }

    /// With its verdict.
    pub(crate) fn table(&self) -> table::Verdict {
        self.table_with(&[])
    }

    /// Each of the `notes` is a line after the verdict.
    pub(super) fn table_with(&self, notes: &[String]) -> table::Verdict {
        let header = [&["NAME", "STATE", "PID", "ADDRESS"][..], &table::NODE_COLUMNS].concat();
        let rows = table::align(&header, self.processes.iter().map(row));
        let (mut members, mut refused) = (Vec::new(), BTreeMap::new());
        for process in &self.processes {
            match &process.detail {
                Detail::Node { group, status, .. } => members.push((group.as_str(), status)),
                Detail::Router { refusals, .. } => refused.extend(refusals.clone()),
            }
        }
        let verdict = table::verdict(members.into_iter(), &refused);
        let console = self.console().map(|address| format!("\nConsole: {address}")).unwrap_or_default();
        let cut_off = self.processes.iter().filter(|it| it.is_cut_off());
        let cut_off: String = cut_off.map(|router| format!(" {} IS CUT OFF from the nodes.", router.name)).collect();
        let unfinished = |old| format!(" {old} may be a member until `cluster replace {old}` has finished.");
        let unfinished: String = self.being_replaced.iter().map(unfinished).collect();
        let notes: String = notes.iter().map(|note| format!("\n{note}")).collect();
        let text = format!("{rows}\n\n{}{cut_off}{unfinished}{notes}{console}\n{}", verdict.text, self.uri);
        table::Verdict { text, ..verdict }
    }

    /// That of the first router which is up.
    pub(crate) fn console(&self) -> Option<String> {
        let router = self.processes.iter().find(|process| process.node().is_none() && process.is_healthy())?;
        Some(format!("{}/", router.http))
    }
}

impl ProcessStatus {
    pub(crate) fn ask(layout: &Layout, process: Process) -> Self {
        let pid = launch::pid(layout, &process);
        let http = layout.url(&process);
        let fetch = |_| {
            agent(layout, PATIENCE).ok()?.get(format!("{http}/status")).call().ok()?.body_mut().read_to_string().ok()
        };
        let answer = pid.and_then(fetch).unwrap_or_default();
        let detail = match process.kind {
            Kind::Node { group, member } => Detail::Node {
                group: GroupName(group).to_string(),
                data_dir: layout.data_dir(&process),
                mark_file: layout.mark_file(&process, group, member),
                status: serde_json::from_str(&answer).unwrap_or_default(),
            },
            Kind::Router { port } => {
                let status: Option<RouterStatus> = serde_json::from_str(&answer).ok();
                let state = status.as_ref().map_or("unreachable", |status| match status {
                    RouterStatus { cut_off: true, .. } => CUT_OFF,
                    RouterStatus { lacks_auth: true, .. } => "lacks auth",
                    _ => "up",
                });
                let connections = status.as_ref().map(|status| status.connections);
                let (refusals, drain_s) = status.map(|it| (it.refusals, it.drain_s)).unwrap_or_default();
                Detail::Router { port, state, connections, refusals, drain_s }
            }
        };
        let (name, ip, log_file) = (process.name.clone(), process.ip, layout.log_file(&process));
        Self { process, name, pid, ip, http, log_file, detail }
    }

    pub(crate) fn node(&self) -> Option<&NodeStatus> {
        match &self.detail {
            Detail::Node { status, .. } => Some(status),
            Detail::Router { .. } => None,
        }
    }

    pub(crate) fn drain_s(&self) -> Option<u64> {
        match self.detail {
            Detail::Node { .. } => None,
            Detail::Router { drain_s, .. } => drain_s,
        }
    }

    pub(crate) fn wait(&self) -> Option<String> {
        self.node()?.wait()
    }

    /// Why it is not healthy.
    pub(crate) fn complaint(&self) -> String {
        match (self.pid, self.wait()) {
            (None, _) => format!("{} is not running", self.name),
            _ if self.is_cut_off() => format!("{} is cut off from the nodes", self.name),
            (_, None) => format!("{} does not answer", self.name),
            (_, Some(wait)) => format!("{} is waiting for {wait}", self.name),
        }
    }

    pub(crate) fn is_primary(&self) -> bool {
        self.node().is_some_and(|node| node.state == NodeState::Primary)
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        matches!(self.detail, Detail::Router { state: CUT_OFF, .. })
    }

    pub(crate) fn is_healthy(&self) -> bool {
        match &self.detail {
            Detail::Node { status, .. } => status.is_ready(),
            Detail::Router { connections, .. } => connections.is_some(),
        }
    }
}

/// An HTTP client for a cluster's own processes.
pub(crate) fn agent(layout: &Layout, patience: Duration) -> anyhow::Result<ureq::Agent> {
    agent_with(layout.tls_secrets().as_ref(), patience)
}

/// With these secrets it speaks TLS, and shows the monitor's certificate.
pub(super) fn agent_with(secrets: Option<&SecretsDir>, patience: Duration) -> anyhow::Result<ureq::Agent> {
    let mut config =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(patience));
    if let Some(secrets) = secrets {
        let (authority, monitor) = (std::fs::read(secrets.authority())?, std::fs::read(secrets.monitor())?);
        let identity = ClientCert::new_with_certs(&[Certificate::from_pem(&monitor)?], PrivateKey::from_pem(&monitor)?);
        // There are two while the authority is being changed.
        let mut roots = Vec::new();
        for item in parse_pem(&authority) {
            if let PemItem::Certificate(root) = item? {
                roots.push(root);
            }
        }
        let tls = TlsConfig::builder().root_certs(roots.into()).client_cert(Some(identity));
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        config = config.tls_config(tls.unversioned_rustls_crypto_provider(provider).build());
    }
    Ok(config.build().into())
}

fn row(status: &ProcessStatus) -> Vec<String> {
    let (state, address) = match &status.detail {
        Detail::Node { status: node, .. } => (node.state.name(), status.ip.to_string()),
        Detail::Router { port, state, .. } => (*state, format!("127.0.0.1:{port}")),
    };
    let pid = status.pid.map_or("-".into(), |pid| pid.to_string());
    let first = [status.name.clone(), state.into(), pid, address];
    first.into_iter().chain(status.node().into_iter().flat_map(table::cells)).collect()
}
