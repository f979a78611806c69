//! The small HTTP endpoint that every process has for operators and monitoring. One request a connection.
//!
//! Invariant: no caller can keep a probe of `/health` from being answered. A connection has no thread until its whole
//! request has come, or while its reply leaves. A new connection displaces an old one rather than being refused, and
//! probes have threads of their own.

mod callers;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hyper::body::Incoming;
use hyper::header::{self, HeaderMap};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::net::{Certificates, Complaints};
use crate::{Settings, net, process};
use callers::{Callers, Seat};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const CONNECTIONS_MAX: usize = 1024;
/// For each of the handshake, the request, and taking the reply, however the caller spaces its bytes.
const PATIENCE: Duration = Duration::from_secs(5);
const PROBE_THREADS: usize = 4;
const OTHER_THREADS: usize = 32;
const WRONG_TOKEN_DELAY: Duration = Duration::from_secs(1);

/// Anyone may ask these.
pub(crate) const PROBES: [&str; 4] = ["/health", "/healthz", "/ready", "/readyz"];

const CHALLENGE: &str = "Basic realm=\"Waybill\", charset=\"UTF-8\"";

/// A browser may run and load only what this process serves, and may not be handed markup by a script.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// A request that changes anything must name the cluster in this header. That stops a slip of the address, and a web
/// page that would have an operator's browser post to loopback.
pub const CLUSTER_HEADER: &str = "Waybill-Cluster";

/// A request that can lose data must have this header, with the value `true`.
pub const CONSENT_HEADER: &str = "Waybill-Accept-Data-Loss";

pub(crate) struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub cluster: Option<&'a [u8]>,
    pub address: IpAddr,
    /// It showed a certificate from the cluster's authority, or the port does not use TLS.
    pub is_monitor: bool,
    /// It gave the operator's password as a bearer token, or the cluster has none.
    pub is_operator: bool,
    headers: &'a HeaderMap,
}

impl Request<'_> {
    pub(crate) fn header(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.headers.get(name)?.as_bytes()).ok()
    }

    /// For a port on loopback. Any other name that leads there is a web site's, which has pointed it here so that a
    /// browser takes this port for its own.
    pub(crate) fn names_another_host(&self) -> bool {
        self.header("Host").is_some_and(|host| {
            let name = host.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(host, |(name, _)| name);
            name != "localhost" && name.trim_matches(['[', ']']).parse::<IpAddr>().is_err()
        })
    }
}

pub(crate) struct Response {
    status: &'static str,
    content_type: &'static str,
    body: String,
    delay: Duration,
}

impl Response {
    pub(crate) fn ok(content_type: &'static str, body: String) -> Self {
        Self { status: "200 OK", content_type, body, delay: Duration::ZERO }
    }

    pub(crate) fn json(value: &impl serde::Serialize) -> Self {
        Self::ok("application/json", serde_json::to_string(value).expect("our types always serialize") + "\n")
    }

    pub(crate) fn text(status: &'static str, message: &str) -> Self {
        Self { status, ..Self::ok("text/plain; charset=utf-8", format!("{message}\n")) }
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

    /// It is held back for so long, which takes no thread.
    pub(crate) fn delayed(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }

    fn into_http(self) -> hyper::Response<String> {
        let mut head = hyper::Response::builder()
            .status(&self.status[..3])
            .header(header::CONTENT_TYPE, self.content_type)
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(header::CONTENT_SECURITY_POLICY, POLICY);
        if self.status.starts_with("401") {
            head = head.header(header::WWW_AUTHENTICATE, CHALLENGE);
        }
        head.body(self.body).expect("our statuses and headers are valid")
    }
}

struct Port {
    tls: Option<Certificates>,
    operator_password: Option<String>,
    /// It may block.
    respond: Box<dyn Fn(Request<'_>) -> Response + Send + Sync>,
    probe_threads: Arc<Semaphore>,
    other_threads: Arc<Semaphore>,
    complaints: Mutex<Complaints>,
}

pub(crate) fn serve(
    address: SocketAddr,
    settings: &Settings,
    certificates: Option<Certificates>,
    respond: impl Fn(Request<'_>) -> Response + Send + Sync + 'static,
) -> anyhow::Result<()> {
    let port = Arc::new(Port {
        tls: certificates.filter(|_| settings.tls),
        operator_password: settings.secrets().map(|secrets| secrets.operator_password()).transpose()?,
        respond: Box::new(respond),
        probe_threads: Arc::new(Semaphore::new(PROBE_THREADS)),
        other_threads: Arc::new(Semaphore::new(OTHER_THREADS)),
        complaints: Mutex::default(),
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("http-request").build()?;
    let listener = net::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    Ok(process::spawn("http", move || runtime.block_on(port.accept(listener)))?)
}

impl Port {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let callers = Callers::default();
        loop {
            let Ok((socket, peer)) = listener.accept().await else {
                // Out of file descriptors, which the main listener reports.
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            let seats = (process::descriptors_max() / 16).clamp(2, CONNECTIONS_MAX);
            // Whatever fails there, the caller sees its connection close.
            callers.admit(peer.ip().to_canonical(), seats, |seat| self.clone().greet(socket, seat));
            // A request that has come already is read before a flood of later callers can displace it.
            tokio::task::yield_now().await;
        }
    }

    async fn greet(self: Arc<Self>, socket: TcpStream, seat: Seat) {
        _ = socket.set_nodelay(true);
        let Some(tls) = &self.tls else { return self.exchange(socket, &seat, true).await };
        let handshake = async {
            let begun = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
            let config = tls.for_http(begun.client_hello().server_name());
            begun.into_stream(config).await
        };
        if let Ok(Ok(stream)) = timeout(PATIENCE, handshake).await {
            let is_monitor = stream.get_ref().1.peer_certificates().is_some();
            self.exchange(stream, &seat, is_monitor).await;
        }
    }

    async fn exchange(self: Arc<Self>, stream: impl AsyncRead + AsyncWrite + Unpin, seat: &Seat, is_monitor: bool) {
        let (asked, answered) = (Notify::new(), Notify::new());
        let service = service_fn(|request| async {
            asked.notify_one();
            seat.set_busy(true);
            let response = self.clone().answer(request, seat.address, is_monitor).await;
            seat.set_busy(false);
            if !response.delay.is_zero() {
                sleep(response.delay).await;
            }
            answered.notify_one();
            Ok::<_, Infallible>(response.into_http())
        });
        let mut server = hyper::server::conn::http1::Builder::new();
        server.keep_alive(false).half_close(true).title_case_headers(true).max_buf_size(REQUEST_BYTES_MAX);
        let too_slow = async {
            if timeout(PATIENCE, asked.notified()).await.is_ok() {
                answered.notified().await;
                sleep(PATIENCE).await;
            }
        };
        tokio::select! {
            _ = server.serve_connection(TokioIo::new(stream), service) => {}
            () = too_slow => {}
        }
    }

    async fn answer(self: Arc<Self>, request: hyper::Request<Incoming>, address: IpAddr, is_monitor: bool) -> Response {
        let (head, _) = request.into_parts();
        let token = head.headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let is_right = |password: &String| waybill_scram::is_same(password.as_bytes(), token.unwrap_or_default());
        let is_operator = self.operator_password.as_ref().is_none_or(is_right);
        let is_guess = token.is_some() && !is_operator && head.method != hyper::Method::GET;
        if is_guess
            && let Some(unlogged) = self.complaints.lock().expect("a panic ends the process").allow(Instant::now())
        {
            tracing::warn!(%address, unlogged, "a request gave a wrong operator's password");
        }
        let is_probe = head.method == hyper::Method::GET && PROBES.contains(&head.uri.path());
        let threads = if is_probe { &self.probe_threads } else { &self.other_threads };
        let permit = threads.clone().acquire_owned().await;
        let work = tokio::task::spawn_blocking(move || {
            let (_permit, headers) = (permit, &head.headers);
            let (method, path) = (head.method.as_str(), head.uri.path());
            let cluster = headers.get(CLUSTER_HEADER).map(|value| value.as_bytes());
            (self.respond)(Request { method, path, cluster, address, is_monitor, is_operator, headers })
        });
        let response =
            work.await.unwrap_or_else(|_| Response::text("500 Internal Server Error", "The request failed."));
        if is_guess { response.delayed(WRONG_TOKEN_DELAY) } else { response }
    }
}
