//! The small HTTP endpoint that every process has for operators and monitoring. One request a connection.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use crate::{net, process};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const CONNECTIONS_MAX: usize = 32;
const PATIENCE: Duration = Duration::from_secs(5);

/// A browser may run and load only what this process serves, and may not be handed markup by a script.
const GUARDS: &str = "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: \
    default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// A request that changes anything must name the cluster in this header. That stops a slip of the address, and a web
/// page that would have an operator's browser post to loopback.
pub const CLUSTER_HEADER: &str = "Waybill-Cluster";

pub(crate) struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub cluster: Option<&'a [u8]>,
    headers: &'a [httparse::Header<'a>],
}

impl Request<'_> {
    pub(crate) fn header(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?.value).ok()
    }
}

pub(crate) struct Response {
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

impl Response {
    pub(crate) fn json(value: &impl serde::Serialize) -> Self {
        let body = serde_json::to_string(value).expect("our types always serialize");
        Self { status: "200 OK", content_type: "application/json", body: body + "\n" }
    }

    pub(crate) fn text(status: &'static str, message: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{message}\n") }
    }

    pub(crate) fn not_found() -> Self {
        Self::text("404 Not Found", "Try GET /status, /metrics, /health or /ready. A router has a console at /.")
    }
}

pub(crate) fn serve(
    address: SocketAddr,
    respond: impl Fn(Request<'_>) -> Response + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let listener = net::bind(address)?;
    let respond = Arc::new(respond);
    Ok(process::spawn("http", move || {
        for connection in listener.incoming() {
            let Ok(connection) = connection else {
                // Out of file descriptors, which the main listener reports.
                std::thread::sleep(Duration::from_millis(100));
                continue;
            };
            if Arc::strong_count(&respond) <= CONNECTIONS_MAX {
                let respond = respond.clone();
                // Whatever fails here, the caller sees its connection close.
                let _ = process::spawn("http-request", move || drop(exchange(connection, &*respond)));
            }
        }
    })?)
}

fn exchange(mut connection: TcpStream, respond: &impl Fn(Request<'_>) -> Response) -> io::Result<()> {
    connection.set_read_timeout(Some(PATIENCE))?;
    connection.set_write_timeout(Some(PATIENCE))?;
    let mut input = vec![0; REQUEST_BYTES_MAX];
    let mut filled = 0;
    let Response { status, content_type, body } = loop {
        let count = connection.read(&mut input[filled..])?;
        filled += count;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&input[..filled]) {
            Ok(httparse::Status::Complete(_)) => {
                let cluster = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(CLUSTER_HEADER));
                break respond(Request {
                    method: request.method.unwrap_or_default(),
                    path: request.path.and_then(|target| target.split('?').next()).unwrap_or_default(),
                    cluster: cluster.map(|header| header.value),
                    headers: request.headers,
                });
            }
            Ok(httparse::Status::Partial) if count > 0 => {}
            _ => break Response::text("400 Bad Request", "This port speaks HTTP. Drivers connect to a router's own."),
        }
    };
    let length = body.len();
    let head = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\nConnection: close\r\n{GUARDS}");
    connection.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}
