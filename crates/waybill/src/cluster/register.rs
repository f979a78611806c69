//! Telling the catalog about the groups, with the same `addShard` that an operator would send.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use anyhow::{Context, bail};
use bson::spec::BinarySubtype;
use bson::{Binary, Document, doc};
use waybill_protocol::GroupId;
use waybill_router::OPERATOR;
use waybill_server::GroupName;

use super::layout::Layout;

const OP_MSG: u32 = 2013;
/// A message's header, its flags, and the kind of its one section.
const PREFIX_BYTES: usize = 21;

pub(crate) type Connection = Box<dyn Socket>;

pub(crate) trait Socket: Read + Write + Send {}

impl<T: Read + Write + Send> Socket for T {}

/// An answer that asking again would not change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Refused(String);

/// Adds the groups that the catalog lacks, so that an interrupted first start is finished by the next. Returns those
/// that it has removed.
pub(crate) fn groups(layout: &Layout) -> anyhow::Result<Vec<GroupId>> {
    let removed = removed(layout)?;
    let mut router = connect(layout, layout.port)?;
    let listed = run(&mut router, doc! { "listShards": 1 }).context("cannot list the groups")?;
    let known: Vec<_> =
        listed.get_array("shards")?.iter().filter_map(|shard| shard.as_document()?.get_str("_id").ok()).collect();
    for group in layout.data_groups().filter(|group| !removed.contains(group)) {
        let name = GroupName(group).to_string();
        if !known.contains(&name.as_str()) {
            let members = layout.member_addresses(group).join(",");
            run(&mut router, doc! { "addShard": format!("{name}/{members}") })
                .with_context(|| format!("cannot add {name} to the catalog"))?;
        }
    }
    Ok(removed)
}

pub(crate) fn removed(layout: &Layout) -> anyhow::Result<Vec<GroupId>> {
    let listed = run(&mut connect(layout, layout.port)?, doc! { "listShards": 1 }).context("cannot list the groups")?;
    let names = listed.get_array("removed").map_or(&[][..], |names| names);
    Ok(layout.data_groups().filter(|&group| names.contains(&GroupName(group).to_string().into())).collect())
}

/// To the router on this port, with every privilege. Any cluster's may be listening there, so it is asked whose it is.
pub(crate) fn connect(layout: &Layout, port: u16) -> anyhow::Result<Connection> {
    let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
    socket.set_read_timeout(Some(Duration::from_secs(60)))?;
    socket.set_nodelay(true)?;
    let mut router: Connection = match layout.tls_secrets() {
        None => Box::new(socket),
        Some(secrets) => {
            let config = waybill_server::client_config(&secrets, &secrets.monitor())?;
            let session = rustls::ClientConnection::new(config, Ipv4Addr::LOCALHOST.into())?;
            Box::new(rustls::StreamOwned::new(session, socket))
        }
    };
    if let Some(secrets) = layout.secrets() {
        log_in(&mut router, &secrets.operator_password()?).context("cannot log in to the router")?;
    }
    if run(&mut router, doc! { "serverStatus": 1 })?.get_str("cluster").ok() != Some(&layout.name) {
        let dir = layout.dir.display();
        bail!(Refused(format!("port {port} is in use by another cluster than the one in {dir}, so it was not asked")));
    }
    Ok(router)
}

fn log_in(router: &mut Connection, password: &str) -> anyhow::Result<()> {
    let binary = |text: String| Binary { subtype: BinarySubtype::Generic, bytes: text.into() };
    let client = waybill_scram::Client::new(OPERATOR, password)?;
    let nonce = format!("{:x}{:x}", getrandom::u64()?, getrandom::u64()?);
    let start = doc! { "saslStart": 1, "mechanism": waybill_scram::MECHANISM, "payload": binary(client.open(&nonce)) };
    let proof = client.prove(&nonce, run(router, start)?.get_binary_generic("payload")?)?;
    let last = run(router, doc! { "saslContinue": 1, "payload": binary(proof.message.clone()) })?;
    Ok(proof.verify(last.get_binary_generic("payload")?)?)
}

pub(crate) fn run(router: &mut Connection, mut command: Document) -> anyhow::Result<Document> {
    command.insert("$db", "admin");
    let body = command.to_vec()?;
    let header = [(PREFIX_BYTES + body.len()) as u32, 1, 0, OP_MSG, 0].map(u32::to_le_bytes);
    router.write_all(&[header.as_flattened(), &[0], &body].concat())?;

    router.read_exact(&mut [0; PREFIX_BYTES])?;
    let reply = Document::from_reader(router)?;
    match reply.get_str("errmsg") {
        Ok(message) if reply.get_i32("code").is_ok_and(waybill_client::is_passing) => {
            bail!("{message}")
        }
        Ok(message) => Err(Refused(message.to_owned()).into()),
        Err(_) => Ok(reply),
    }
}
