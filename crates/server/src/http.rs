//! The small HTTP endpoint that every process has for operators and monitoring. One request a connection.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::{Settings, net, process};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const CONNECTIONS_MAX: usize = 32;
const PATIENCE: Duration = Duration::from_secs(5);

const CHALLENGE: &str = "WWW-Authenticate: Basic realm=\"Waybill\", charset=\"UTF-8\"\r\n";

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
    /// It showed a certificate from the cluster's authority, or the port does not use TLS.
    pub is_monitor: bool,
    /// It gave the operator's password as a bearer token, or the cluster has none.
    pub is_operator: bool,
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

    pub(crate) fn not_a_monitor() -> Self {
        Self::text("403 Forbidden", "Show a certificate from the cluster's authority, such as monitor.pem.")
    }

    pub(crate) fn not_an_operator() -> Self {
        Self::text("403 Forbidden", "Send the contents of operator.password as `Authorization: Bearer ...`.")
    }

    pub(crate) fn not_found() -> Self {
        Self::text("404 Not Found", "Try GET /status, /metrics, /health or /ready. A router has a console at /.")
    }
}

struct Port<F> {
    tls: Option<Arc<rustls::ServerConfig>>,
    operator_password: Option<String>,
    respond: F,
}

/// A socket whose caller has `PATIENCE` for its whole request, however it spaces the bytes.
struct Impatient(TcpStream, Instant);

pub(crate) fn serve(
    address: SocketAddr,
    settings: &Settings,
    respond: impl Fn(Request<'_>) -> Response + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let listener = net::bind(address)?;
    let tls = settings.secrets().filter(|_| settings.tls).as_ref().map(net::tls::for_http).transpose()?;
    let operator_password = settings.secrets().map(|secrets| secrets.operator_password()).transpose()?;
    let port = Arc::new(Port { tls, operator_password, respond });
    Ok(process::spawn("http", move || {
        for connection in listener.incoming() {
            let Ok(connection) = connection else {
                // Out of file descriptors, which the main listener reports.
                std::thread::sleep(Duration::from_millis(100));
                continue;
            };
            if Arc::strong_count(&port) <= (process::descriptors_max() / 16).clamp(2, CONNECTIONS_MAX) {
                let port = port.clone();
                // Whatever fails here, the caller sees its connection close.
                let _ = process::spawn("http-request", move || drop(port.exchange(connection)));
            }
        }
    })?)
}

impl<F: Fn(Request<'_>) -> Response> Port<F> {
    fn exchange(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_write_timeout(Some(PATIENCE))?;
        socket.set_nodelay(true)?;
        let mut socket = Impatient(socket, Instant::now() + PATIENCE);
        let Some(config) = &self.tls else { return self.answer(&mut socket, true) };
        let mut session = rustls::ServerConnection::new(config.clone()).map_err(io::Error::other)?;
        session.complete_io(&mut socket)?;
        let is_monitor = !session.is_handshaking() && session.peer_certificates().is_some();
        let mut stream = rustls::StreamOwned::new(session, socket);
        self.answer(&mut stream, is_monitor)?;
        stream.conn.send_close_notify();
        stream.flush()
    }

    fn answer(&self, connection: &mut (impl Read + Write), is_monitor: bool) -> io::Result<()> {
        let mut input = vec![0; REQUEST_BYTES_MAX];
        let mut filled = 0;
        let Response { status, content_type, body } = loop {
            let count = connection.read(&mut input[filled..])?;
            filled += count;
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            match request.parse(&input[..filled]) {
                Ok(httparse::Status::Complete(_)) => {
                    let cluster =
                        request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(CLUSTER_HEADER));
                    let token = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("Authorization"));
                    let token = token.and_then(|header| header.value.strip_prefix(b"Bearer ")).unwrap_or_default();
                    break (self.respond)(Request {
                        is_monitor,
                        is_operator: self
                            .operator_password
                            .as_ref()
                            .is_none_or(|it| waybill_scram::is_same(it.as_bytes(), token)),
                        method: request.method.unwrap_or_default(),
                        path: request.path.and_then(|target| target.split('?').next()).unwrap_or_default(),
                        cluster: cluster.map(|header| header.value),
                        headers: request.headers,
                    });
                }
                Ok(httparse::Status::Partial) if count > 0 => {}
                _ => {
                    break Response::text(
                        "400 Bad Request",
                        "This port speaks HTTP. Drivers connect to a router's own.",
                    );
                }
            }
        };
        let length = body.len();
        let challenge = if status.starts_with("401") { CHALLENGE } else { "" };
        let head = format!(
            "Content-Type: {content_type}\r\nContent-Length: {length}\r\nConnection: close\r\n{challenge}{GUARDS}"
        );
        connection.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
    }
}

impl Read for Impatient {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A timeout of zero is an error, as it should be here.
        self.0.set_read_timeout(Some(self.1.saturating_duration_since(Instant::now())))?;
        self.0.read(buffer)
    }
}

impl Write for Impatient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
