//! Whether anything answers at an address. It needs no login, so a server that would refuse one still counts.
//!
//! Each step has its own patience, so a server that is far away is heard. A socket that is merely accepted is no answer: a kernel does that
//! for a process that hangs, and a load balancer for routers that are gone.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use bson::RawDocumentBuf;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::block_on;
use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::uri::Uri;

/// A server has this many round trips to answer in, beyond the caller's patience.
const ROUND_TRIPS: u32 = 4;

/// Whether any host of any of these connection strings answers.
pub fn is_anyone_at(uris: &[&str], patience: Duration) -> anyhow::Result<bool> {
    let mut hosts = Vec::new();
    for uri in uris {
        let uri = Uri { user: None, ..Uri::parse(uri)? };
        hosts.extend(uri.hosts.iter().map(|host| (host.clone(), Dialer::new(&uri).ok())));
    }
    block_on(async {
        let probes = hosts.iter().map(|(host, dialer)| answers(dialer.as_ref(), host, patience));
        Ok(FuturesUnordered::from_iter(probes).any(async |answers| answers).await)
    })
}

/// Without a `dialer`, as when the authority's file is missing, nothing can be asked, and whatever listens is taken to answer.
async fn answers(dialer: Option<&Dialer>, host: &str, patience: Duration) -> bool {
    let began = Instant::now();
    let Ok(Ok(socket)) = timeout(patience, TcpStream::connect(host)).await else { return false };
    let Some(dialer) = dialer else { return true };
    let patience = patience + ROUND_TRIPS * began.elapsed();
    let greet = async {
        let mut connection = Connection::over(timeout(patience, dialer.secure(socket, host)).await??);
        timeout(patience, connection.hello(&RawDocumentBuf::new(), &mut Vec::new())).await?
    };
    match greet.await {
        Ok(()) => true,
        // It has said something, such as a certificate that is not trusted.
        Err(error) => matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::Other),
    }
}
