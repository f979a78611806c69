//! Opening a connection as its connection string asks: with TLS, and with a login.

use std::io;
use std::pin::Pin;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, RawDocumentBuf, rawdoc};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use waybill_scram::MECHANISM;

use crate::connection::{Connection, body, frame};
use crate::uri::Uri;

/// For a connection string that names a user alone: a command line is no place for a password.
const PASSWORD_VARIABLE: &str = "WAYBILL_PASSWORD";

pub(crate) struct Dialer {
    tls: Option<TlsConnector>,
    /// With the database that the user is of.
    login: Option<(waybill_scram::Client, String)>,
}

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send {}

impl<T: AsyncRead + AsyncWrite + Send> Socket for T {}

impl Dialer {
    pub(crate) fn new(uri: &Uri) -> anyhow::Result<Self> {
        let login = uri.user.as_ref().map(|user| {
            let password = uri.password.clone().or_else(|| std::env::var(PASSWORD_VARIABLE).ok());
            let password = password.with_context(|| format!("put the password of {user} in {PASSWORD_VARIABLE}"))?;
            anyhow::Ok((waybill_scram::Client::new(user, &password)?, uri.auth_source.clone()))
        });
        let tls = uri.ca_file.as_deref().map(|path| connector(path).with_context(|| format!("cannot use {path}")));
        Ok(Self { tls: tls.transpose()?, login: login.transpose()? })
    }

    pub(crate) async fn connect(&self, address: &str) -> io::Result<Pin<Box<dyn Socket>>> {
        self.secure(TcpStream::connect(address).await?, address).await
    }

    pub(crate) async fn secure(&self, socket: TcpStream, address: &str) -> io::Result<Pin<Box<dyn Socket>>> {
        socket.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::pin(socket)) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::pin(tls.connect(name, socket).await?))
    }

    pub(crate) async fn log_in(&self, connection: &mut Connection) -> anyhow::Result<()> {
        let Some((client, database)) = &self.login else { return Ok(()) };
        let mut nonce = [0; 24];
        getrandom::fill(&mut nonce)?;
        let nonce = waybill_scram::to_base64(&nonce);
        let start = rawdoc! { "saslStart": 1, "mechanism": MECHANISM, "options": { "skipEmptyExchange": true } };
        let challenge = step(connection, database, start, client.open(&nonce)).await?;
        let proof = client.prove(&nonce, challenge.get_binary("payload")?.bytes)?;
        let next = rawdoc! { "saslContinue": 1, "conversationId": challenge.get_i32("conversationId")? };
        let last = step(connection, database, next, proof.message.clone()).await?;
        ensure!(last.get_bool("done")?, "the server did not end the login");
        Ok(proof.verify(last.get_binary("payload")?.bytes)?)
    }
}

async fn step(
    connection: &mut Connection,
    database: &str,
    mut command: RawDocumentBuf,
    payload: String,
) -> anyhow::Result<RawDocumentBuf> {
    command.append(bson::cstr!("payload"), Binary { subtype: BinarySubtype::Generic, bytes: payload.into() });
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    frame(&mut request, |w| _ = w.fields_of(&command).str("$db", database), None);
    connection.round_trip(&mut request, &mut reply).await?;
    let reply = body(&reply)?;
    if let Ok(message) = reply.get_str("errmsg") {
        bail!("cannot log in: {message}");
    }
    Ok(reply.to_owned())
}

fn connector(ca_file: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(ca_file)? {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "it holds no certificate");
    let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    Ok(Arc::new(config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
        .into())
}
