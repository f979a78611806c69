//! The web console: one page, served from the binary, and the few calls that it makes.
//!
//! The calls run as ordinary commands of the user who has logged in, so they can do no more than a driver could. Documents' keys reach the page only
//! as JSON, it puts them only in text nodes, and the policy that `http` sends forbids it to do anything else.

mod login;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bson::raw::cstr;
use bson::{Binary, Bson, Document, RawDocumentBuf, Uuid, rawdoc};
use serde_json::{Value, json};
use waybill_router::{Account, Router};

pub(super) use login::Logins;

use super::history::History;
use super::traffic::Traffic;
use super::visits::{Mail, visit};
use crate::CLUSTER_HEADER;
use crate::control::Control;
use crate::http::{Request, Response};
use crate::mailbox::Mailbox;

/// A transaction's status can wait on an election.
const PATIENCE: Duration = Duration::from_secs(40);

const QUERIES_SHOWN: i32 = 50;
const COLLECTIONS_SHOWN: i32 = 50;

/// Whose session is asked about, in Base64, if it is not the caller's.
const USER_HEADER: &str = "Waybill-User";

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/collections.js", SCRIPT, include_str!("collections.js")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console.css")),
    ("/console.js", SCRIPT, include_str!("console.js")),
    ("/day.js", SCRIPT, include_str!("day.js")),
    ("/dom.js", SCRIPT, include_str!("dom.js")),
    ("/nodes.js", SCRIPT, include_str!("nodes.js")),
    ("/panels.js", SCRIPT, include_str!("panels.js")),
    ("/plot.js", SCRIPT, include_str!("plot.js")),
    ("/queries.js", SCRIPT, include_str!("queries.js")),
    ("/icon.svg", "image/svg+xml", include_str!("icon.svg")),
];

pub(super) struct Console {
    pub cluster: String,
    /// Where drivers connect, and where this is served.
    pub listen: SocketAddr,
    pub http: SocketAddr,
    pub router: Router,
    pub worker: Mailbox<Mail>,
    pub traffic: Arc<Traffic>,
    pub history: Arc<History>,
    pub control: Arc<Control>,
    /// Absent without authentication.
    pub logins: Option<Logins>,
}

struct Caller {
    /// Absent without authentication.
    account: Option<Arc<Account>>,
    address: IpAddr,
}

impl Console {
    pub(super) fn respond(&self, request: &Request<'_>) -> Response {
        let is_open_to_loopback = self.logins.is_none() && self.http.ip().is_loopback();
        if is_open_to_loopback && request.names_another_host() {
            return Response::text("403 Forbidden", "On loopback, open the console by its address or as localhost.");
        }
        let caller = |account| Caller { account, address: request.address };
        match self.logins.as_ref().map(|logins| logins.admit(request, &self.worker)) {
            None => self.serve(request, caller(None)),
            Some(Ok((account, delay))) => self.serve(request, caller(Some(account))).delayed(delay),
            Some(Err(refusal)) => refusal,
        }
    }

    fn serve(&self, request: &Request<'_>, caller: Caller) -> Response {
        match (request.method, request.path, request.path.strip_prefix("/api/transactions/")) {
            ("GET", "/api/overview", _) => self.overview(caller),
            // Apart from the overview, since only this needs the catalog.
            ("GET", "/api/moves", _) => self.balancer(caller),
            // The command is only for the sake of the privilege that it needs.
            ("GET", "/api/history", _) => {
                self.run(caller, rawdoc! { "hostInfo": 1, "$db": "admin" }, |_| self.history.to_json())
            }
            ("GET", "/api/queries", _) => self.queries(caller),
            // Another site's page must not be able to settle a transaction.
            ("POST", _, Some(id)) if request.cluster == Some(self.cluster.as_bytes()) => {
                let looked_at = id.strip_suffix("/look");
                match status_command(looked_at.unwrap_or(id), request.header(USER_HEADER), looked_at.is_none()) {
                    Some(command) => self.run(caller, command, |reply| json!({ "status": reply.get("status") })),
                    None => Response::text("400 Bad Request", "Give the session's UUID, a colon, and a number."),
                }
            }
            ("POST", _, Some(_)) => Response::text("403 Forbidden", &format!("Name the cluster in {CLUSTER_HEADER}.")),
            ("GET", path, _) => match FILES.iter().find(|file| file.0 == path) {
                Some(&(_, content_type, body)) => Response::ok(content_type, body.to_owned()),
                None => Response::not_found(),
            },
            _ => Response::not_found(),
        }
    }

    fn overview(&self, caller: Caller) -> Response {
        let user = caller.account.as_ref().map(|account| account.name.to_string());
        self.run(caller, rawdoc! { "clusterStatus": 1, "$db": "admin" }, |status| {
            json!({
                "cluster": self.cluster,
                "router": self.listen,
                "version": env!("CARGO_PKG_VERSION"),
                "user": user,
                "certificate_expiry_unix_s": self.control.certificate_expiry_unix_s(),
                "seconds": self.traffic.history(),
                "groups": status.get("groups"),
                "lines": super::gate::to_json(&self.router.gate_status()),
            })
        })
    }

    fn balancer(&self, caller: Caller) -> Response {
        let command =
            rawdoc! { "balancerStatus": 1, "collections": COLLECTIONS_SHOWN, "maxTimeMS": 3000, "$db": "admin" };
        self.run(caller, command, |reply| {
            // A key goes as text, since JavaScript would round a hash, and reorder fields whose names are numbers.
            let with_keys_as_text = |name| {
                let items = reply.get_array(name).into_iter().flatten().filter_map(Bson::as_document).cloned();
                Vec::from_iter(items.map(|mut item| {
                    if let Ok(key) = item.get_document("key") {
                        item.insert("key", key.to_string());
                    }
                    item
                }))
            };
            json!({
                "moves": reply.get("moves"),
                "outOfPlace": reply.get("outOfPlace"),
                "jumbo": with_keys_as_text("jumbo"),
                "collections": with_keys_as_text("collections"),
                "collectionsLeftOut": reply.get("collectionsLeftOut"),
            })
        })
    }

    fn queries(&self, caller: Caller) -> Response {
        let command = rawdoc! {
            "aggregate": 1,
            "pipeline": [{ "$queryStats": {} }, { "$limit": QUERIES_SHOWN }],
            "cursor": { "batchSize": QUERIES_SHOWN + 1 },
            "maxTimeMS": 3000,
            "$db": "admin",
        };
        self.run(caller, command, |reply| json!(reply.get_document("cursor").ok().and_then(|it| it.get("firstBatch"))))
    }

    fn run(&self, caller: Caller, command: RawDocumentBuf, present: impl FnOnce(Document) -> Value) -> Response {
        let reply = visit(&self.worker, PATIENCE, move |_, frontend, answer| {
            frontend.run_local(caller.account, caller.address, command, move |reply| drop(answer.send(reply)));
        });
        let Some(reply) = reply.and_then(|reply| Document::from_reader(&reply[..]).ok()) else {
            return Response::text("503 Service Unavailable", "The router did not answer in time.");
        };
        match (reply.get_str("codeName"), reply.get_str("errmsg")) {
            (Ok("Unauthorized"), Ok(message)) => Response::text("403 Forbidden", message),
            (_, Ok(message)) => Response::text("400 Bad Request", message),
            _ => Response::json(&present(reply)),
        }
    }
}

/// `SESSION:NUMBER` as a client knows it, or with `@` before it as the groups do.
fn status_command(id: &str, user: Option<&str>, settles: bool) -> Option<RawDocumentBuf> {
    let (session, number) = id.trim_start_matches('@').split_once(':')?;
    let session = rawdoc! { "id": Binary::from_uuid(Uuid::parse_str(session).ok()?) };
    let number: i64 = number.parse().ok()?;
    let mut command =
        rawdoc! { "transactionStatus": 1, "sessionId": session, "transactionNumber": number, "settle": settles };
    if id.starts_with('@') {
        command.append(cstr!("asStored"), true);
    } else if let Some(encoded) = user {
        let name = login::user_name(&String::from_utf8(waybill_scram::from_base64(encoded).ok()?).ok()?);
        command.append(cstr!("user"), rawdoc! { "user": name.user, "db": name.database });
    }
    command.append(cstr!("$db"), "admin");
    Some(command)
}
