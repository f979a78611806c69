//! Whether anything answers at an address. It needs no login, so a server that would refuse one still counts.
//!
//! Each step has its own patience, so a server that is far away is heard. A socket that is merely accepted is no answer: a kernel does that
//! for a process that hangs, and a load balancer for routers that are gone. But a router that is full hangs up without a word, so
//! at a router's own address that counts.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use bson::RawDocumentBuf;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::block_on;
use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::uri::Uri;

/// A server has this many round trips to answer in, beyond the caller's patience.
const ROUND_TRIPS: u32 = 4;
/// A process that is dying hangs up too, and then takes no more connections.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(PartialEq)]
enum Heard {
    Nothing,
    HangUp,
    Answer,
}

/// Whether any host of any of these connection strings answers.
pub fn is_anyone_at(uris: &[&str], patience: Duration) -> anyhow::Result<bool> {
    let mut hosts = Vec::new();
    for uri in uris {
        let uri = Uri { user: None, ..Uri::parse(uri)? };
        hosts.extend(uri.hosts.iter().map(|host| (host.clone(), Dialer::new(&uri).ok())));
    }
    block_on(async {
        let probes = hosts.iter().map(|(host, dialer)| ask(dialer.as_ref(), host, patience));
        Ok(FuturesUnordered::from_iter(probes).any(async |heard| heard == Heard::Answer).await)
    })
}

/// Whether a router is running at the connection string's first host, which is the router's own address and no load balancer's.
pub fn is_router_at(uri: &str, patience: Duration) -> anyhow::Result<bool> {
    let uri = Uri { user: None, ..Uri::parse(uri)? };
    let (dialer, host) = (Dialer::new(&uri).ok(), &uri.hosts[0]);
    block_on(async {
        let mut heard = ask(dialer.as_ref(), host, patience).await;
        if heard == Heard::HangUp {
            sleep(ASK_AGAIN_AFTER).await;
            heard = ask(dialer.as_ref(), host, patience).await;
        }
        Ok(heard != Heard::Nothing)
    })
}

/// Without a `dialer`, as when the authority's file is missing, nothing can be asked, and whatever listens is taken to answer.
async fn ask(dialer: Option<&Dialer>, host: &str, patience: Duration) -> Heard {
    let began = Instant::now();
    let Ok(Ok(socket)) = timeout(patience, TcpStream::connect(host)).await else { return Heard::Nothing };
    let Some(dialer) = dialer else { return Heard::Answer };
    let patience = patience + ROUND_TRIPS * began.elapsed();
    let greet = async {
        let mut connection = Connection::over(timeout(patience, dialer.secure(socket, host)).await??);
        timeout(patience, connection.hello(&RawDocumentBuf::new(), &mut Vec::new())).await?
    };
    match greet.await.map_err(|error| error.kind()) {
        // An error of these kinds has said something, such as a certificate that is not trusted.
        Ok(()) | Err(ErrorKind::InvalidData | ErrorKind::Other) => Heard::Answer,
        Err(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => Heard::HangUp,
        Err(_) => Heard::Nothing,
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn hanging_up_again_and_again_is_an_answer_only_at_a_routers_own_address() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (uri, patience) = (format!("mongodb://{}/", listener.local_addr().unwrap()), Duration::from_secs(60));
        let full = std::thread::spawn(move || listener.incoming().take(3).for_each(drop));
        assert!(!is_anyone_at(&[&uri], patience).unwrap());
        assert!(is_router_at(&uri, patience).unwrap());
        full.join().unwrap();
    }
}
