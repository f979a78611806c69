//! The process's links to nodes: a task that reads each, and one that writes whatever has gathered for all of them.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;
use waybill_protocol::{FORMAT_VERSION, MemberId};
use waybill_router::{Effect, Locked, NodeId, Worker};

use crate::net::greeting::{Answer, Greeting};
use crate::net::{Party, SCRATCH_BYTES, dial, frame};
use crate::process::Clocks;

const REDIAL_PAUSE: Duration = Duration::from_millis(40);
const MESSAGE_BYTES_MAX: usize = 1 << 30;
const UNSENT_BYTES_MAX: usize = 64 << 20;

pub(super) struct Nodes {
    pub(super) core: Worker,
    pub(super) clocks: Clocks,
    pub(super) cluster: String,
    pub(super) own_ip: IpAddr,
    pub(super) links: Locked<FxHashMap<NodeId, Arc<Link>>>,
}

pub(super) struct Link {
    socket: OwnedWriteHalf,
    output: Locked<Vec<u8>>,
    clogged: Notify,
}

impl Nodes {
    pub(super) async fn pump(self: Arc<Self>) {
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        let (mut dirty, mut calls, mut comes_at) = (Vec::new(), FxHashMap::default(), None);
        loop {
            let now = self.clocks.read().1;
            self.core.run(now);
            {
                let links = self.links.borrow();
                self.core.drain_effects(|effect| match effect {
                    Effect::Dial { group, addresses } => {
                        for (member, address) in (1..).map(MemberId).zip(addresses) {
                            let node = NodeId { group, member };
                            let call = tokio::spawn(self.clone().keep_link(node, address.clone()));
                            calls.insert(node, call).inspect(|earlier| earlier.abort());
                        }
                    }
                    Effect::Send { to, message } => {
                        let Some(link) = links.get(&to) else { return };
                        let mut output = link.output.borrow_mut();
                        if output.is_empty() {
                            dirty.push(link.clone());
                        }
                        if output.len() < UNSENT_BYTES_MAX {
                            frame::append(message, &mut output);
                        }
                    }
                });
            }
            for link in dirty.drain(..) {
                if !link.flush().unwrap_or(false) {
                    link.clogged.notify_one();
                }
            }
            // Moving a timer can wake the thread that polls, so it is moved only when it must be.
            let due = self.core.poll_timeout().expect("pings are always due");
            let at = comes_at.filter(|&at| at <= due && !alarm.is_elapsed()).unwrap_or(due);
            if comes_at.replace(at) != Some(at) || alarm.is_elapsed() {
                alarm.as_mut().reset(self.clocks.to_machine(at).expect("a ping is due soon").into());
            }
            let mut slept = false;
            std::future::poll_fn(|context| {
                if std::mem::replace(&mut slept, true) {
                    return Poll::Ready(());
                }
                self.core.watch(context.waker(), at);
                alarm.as_mut().poll(context)
            })
            .await;
            // Otherwise this task runs straight after the one that woke it, and writes one message at a time.
            tokio::task::yield_now().await;
        }
    }

    async fn keep_link(self: Arc<Self>, node: NodeId, address: String) {
        let mut destination = dial::Destination::new(&address, Instant::now());
        loop {
            if let Err(error) = self.link(node, &mut destination).await {
                tracing::debug!(%error, address, "lost a link");
            }
            if self.links.borrow_mut().remove(&node).is_some() {
                self.core.handle_link_down(self.clocks.read().1, node);
            }
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
    }

    async fn link(&self, node: NodeId, destination: &mut dial::Destination) -> io::Result<()> {
        let Some(address) = destination.next_address(Instant::now())? else { return Ok(()) };
        let socket = dial::connect(self.own_ip, address)?;
        dial::fail_when_silent(&socket)?;
        socket.set_nodelay(true)?;
        let (mut reader, mut writer) = TcpStream::from_std(socket.into())?.into_split();
        let (cluster, callee) = (self.cluster.clone(), Party::Node(node.group, node.member));
        let mut greeting = Vec::new();
        frame::append(
            &Greeting { format_version: FORMAT_VERSION, cluster, caller: Party::Router, callee },
            &mut greeting,
        );
        writer.write_all(&greeting).await?;
        let link = Arc::new(Link { socket: writer, output: Locked::default(), clogged: Notify::new() });
        let read = async {
            let (mut input, mut greeted) = (BytesMut::new(), false);
            loop {
                input.reserve(SCRATCH_BYTES);
                if reader.read_buf(&mut input).await? == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                let (mut rest, now) = (&input[..], self.clocks.read().1);
                while let Some(payload) = frame::take(&mut rest, MESSAGE_BYTES_MAX)? {
                    if std::mem::replace(&mut greeted, true) {
                        self.core.handle_message(now, node, frame::decode(payload)?);
                    } else {
                        frame::decode::<Answer>(payload)?.map_err(frame::invalid)?;
                        self.links.borrow_mut().insert(node, link.clone());
                        self.core.handle_link_up(now, node);
                    }
                }
                input.advance(input.len() - rest.len());
            }
        };
        let unclog = async {
            loop {
                link.clogged.notified().await;
                while !link.flush()? {
                    link.socket.writable().await?;
                }
            }
        };
        tokio::select! { biased; result = read => result, result = unclog => result }
    }
}

impl Link {
    /// Whether all was sent.
    fn flush(&self) -> io::Result<bool> {
        let mut output = self.output.borrow_mut();
        while !output.is_empty() {
            match self.socket.try_write(&output) {
                Ok(count) => drop(output.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }
}
