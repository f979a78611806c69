//! The web console: one page, served from the binary, and the two calls that it makes.
//!
//! The calls run as ordinary commands, so they can do no more than a driver could. Documents' keys reach the page only
//! as JSON, it puts them only in text nodes, and the policy that `http` sends forbids it to do anything else.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bson::{Binary, Document, RawDocumentBuf, Uuid, rawdoc};
use serde_json::json;

use super::traffic::Traffic;
use super::visits::{Mail, visit};
use crate::CLUSTER_HEADER;
use crate::http::{Request, Response};
use crate::mailbox::Mailbox;

/// A transaction's status can wait on an election.
const PATIENCE: Duration = Duration::from_secs(40);

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console.css")),
    ("/console.js", SCRIPT, include_str!("console.js")),
    ("/dom.js", SCRIPT, include_str!("dom.js")),
    ("/panels.js", SCRIPT, include_str!("panels.js")),
    ("/plot.js", SCRIPT, include_str!("plot.js")),
    ("/icon.svg", "image/svg+xml", include_str!("icon.svg")),
];

pub(super) struct Console {
    pub cluster: String,
    /// Where drivers connect, and where this is served.
    pub listen: SocketAddr,
    pub http: SocketAddr,
    pub worker: Mailbox<Mail>,
    pub traffic: Arc<Traffic>,
}

impl Console {
    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        if self.http.ip().is_loopback() && request.header("Host").is_some_and(|host| !names_this_machine(host)) {
            return Response::text("403 Forbidden", "On loopback, open the console by its address or as localhost.");
        }
        match (request.method, request.path, request.path.strip_prefix("/api/transactions/")) {
            ("GET", "/api/overview", _) => self.overview(),
            // Asking settles a transaction, so another site's page must not be able to.
            ("POST", _, Some(id)) if request.cluster == Some(self.cluster.as_bytes()) => self.transaction(id),
            ("POST", _, Some(_)) => Response::text("403 Forbidden", &format!("Name the cluster in {CLUSTER_HEADER}.")),
            ("GET", path, _) => match FILES.iter().find(|file| file.0 == path) {
                Some(&(_, content_type, body)) => Response { status: "200 OK", content_type, body: body.to_owned() },
                None => Response::not_found(),
            },
            _ => Response::not_found(),
        }
    }

    fn overview(&self) -> Response {
        self.run(rawdoc! { "clusterStatus": 1, "$db": "admin" }, |status| {
            let (router, version) = (self.listen, env!("CARGO_PKG_VERSION"));
            let seconds = self.traffic.history();
            json!({ "cluster": self.cluster, "router": router, "version": version, "seconds": seconds, "status": status })
        })
    }

    fn transaction(&self, id: &str) -> Response {
        let parse = |(session, number): (&str, &str)| Some((Uuid::parse_str(session).ok()?, number.parse().ok()?));
        let Some((session, number)): Option<(_, i64)> = id.split_once(':').and_then(parse) else {
            return Response::text(
                "400 Bad Request",
                "Give the session's UUID, a colon, and the transaction's number.",
            );
        };
        let session = rawdoc! { "id": Binary::from_uuid(session) };
        let command =
            rawdoc! { "transactionStatus": 1, "sessionId": session, "transactionNumber": number, "$db": "admin" };
        self.run(command, |reply| json!({ "status": reply.get("status") }))
    }

    fn run(&self, command: RawDocumentBuf, present: impl FnOnce(Document) -> serde_json::Value) -> Response {
        let reply = visit(&self.worker, PATIENCE, |_, frontend, answer| {
            frontend.run_local(command, move |reply| drop(answer.send(reply)));
        });
        match reply.and_then(|reply| Document::from_reader(&reply[..]).ok()) {
            None => Response::text("503 Service Unavailable", "The router did not answer in time."),
            Some(reply) => match reply.get_str("errmsg") {
                Ok(message) => Response::text("400 Bad Request", message),
                Err(_) => Response::json(&present(reply)),
            },
        }
    }
}

/// Any other name that leads to loopback is a web site's, which has pointed it here so as to read the answers.
fn names_this_machine(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}
