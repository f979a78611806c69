//! TLS, between a stream's buffers and its socket.
//!
//! Invariant: on a link, no byte is passed on before the other end has shown a member's certificate from the cluster's
//! own authority. Members are known by a name that only their certificates hold, not by their addresses, which change.

use std::io::{self, BufRead, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

use super::invalid;
use crate::SecretsDir;

pub(crate) const MEMBER_NAME: &str = "member.waybill.invalid";

/// rustls takes at most 64 KiB before it is drained.
const SEALED_AT_ONCE_BYTES: usize = 32 << 10;

/// A process's certificates. Each new connection takes the latest, and one that is open keeps its own.
#[derive(Clone)]
pub(crate) struct Certificates {
    secrets: SecretsDir,
    loaded: Arc<RwLock<Loaded>>,
}

struct Loaded {
    calling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
    /// They prove themselves with passwords.
    drivers: Arc<ServerConfig>,
    /// A caller may show a certificate, and if it does, that must be from the cluster's authority.
    http: Arc<ServerConfig>,
    expiry_unix_s: i64,
    /// Why the authority here would not accept this machine's own certificate.
    mismatch: Option<rustls::Error>,
    /// Why no driver would accept the chain that it is shown.
    public_flaw: Option<&'static str>,
}

pub(crate) struct Session {
    connection: Connection,
    awaits_member: bool,
    /// Encrypted, and waiting for the socket.
    pub(super) sealed: Vec<u8>,
}

impl Certificates {
    pub(crate) fn load(secrets: SecretsDir) -> anyhow::Result<Self> {
        Ok(Self { loaded: Arc::new(Loaded::read(&secrets)?.into()), secrets })
    }

    /// Changes nothing if the files are unfit. Open links would hide that until the next failure, when it would do most harm.
    pub(crate) fn reload(&self) -> anyhow::Result<()> {
        let loaded = Loaded::read(&self.secrets)?;
        if let Some(error) = loaded.mismatch {
            bail!(
                "{} does not accept {}: {error}",
                self.secrets.authority().display(),
                self.secrets.member().display()
            );
        }
        if let Some(flaw) = loaded.public_flaw {
            bail!("{} holds a certificate that {flaw}", self.secrets.public().display());
        }
        *self.loaded.write() = loaded;
        Ok(())
    }

    /// Of the first to expire among those in use.
    pub(crate) fn expiry_unix_s(&self) -> i64 {
        self.loaded.read().expiry_unix_s
    }

    /// A caller that asks for a member is another router, which need not know the public certificate's names or its authority.
    pub(crate) fn for_http(&self, server_name: Option<&str>) -> Arc<ServerConfig> {
        let loaded = self.loaded.read();
        if server_name == Some(MEMBER_NAME) { &loaded.answering } else { &loaded.http }.clone()
    }

    pub(crate) fn serve_driver(&self) -> io::Result<Box<Session>> {
        Ok(Session::new(ServerConnection::new(self.loaded.read().drivers.clone()).map_err(invalid)?.into(), false))
    }

    pub(super) fn call(&self) -> io::Result<Box<Session>> {
        Ok(Session::new(self.call_member()?.into(), false))
    }

    pub(crate) fn call_member(&self) -> io::Result<ClientConnection> {
        ClientConnection::new(self.loaded.read().calling.clone(), member_name()).map_err(invalid)
    }

    pub(super) fn answer(&self) -> io::Result<Box<Session>> {
        Ok(Session::new(ServerConnection::new(self.loaded.read().answering.clone()).map_err(invalid)?.into(), true))
    }
}

impl Loaded {
    fn read(secrets: &SecretsDir) -> anyhow::Result<Self> {
        let callers = WebPkiClientVerifier::builder_with_provider(roots(secrets)?, provider());
        let (members, own) = (callers.clone().build()?, read_certificates(&secrets.member())?);
        let answerers = WebPkiServerVerifier::builder_with_provider(roots(secrets)?, provider()).build()?;
        let mut expiry_unix_s = i64::MAX;
        for path in [secrets.authority(), secrets.member(), secrets.public()] {
            for certificate in read_certificates(&path)? {
                let (_, parsed) = x509_parser::parse_x509_certificate(&certificate)
                    .with_context(|| format!("{} holds a malformed certificate", path.display()))?;
                expiry_unix_s = expiry_unix_s.min(parsed.validity().not_after.timestamp());
            }
        }
        Ok(Self {
            mismatch: members
                .verify_client_cert(&own[0], &own[1..], UnixTime::now())
                .and(answerers.verify_server_cert(&own[0], &own[1..], &member_name(), &[], UnixTime::now()))
                .err(),
            public_flaw: read_certificates(&secrets.public())?.iter().find_map(flaw_for_drivers),
            calling: client_config(secrets, &secrets.member())?,
            answering: server(&secrets.member(), members)?,
            drivers: server(&secrets.public(), WebPkiClientVerifier::no_client_auth())?,
            http: server(&secrets.public(), callers.allow_unauthenticated().build()?)?,
            expiry_unix_s,
        })
    }
}

/// Whether drivers trust its authority, and by which names they call, cannot be known here.
fn flaw_for_drivers(certificate: &CertificateDer<'_>) -> Option<&'static str> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let now = x509_parser::time::ASN1Time::now();
    let usage = parsed.extended_key_usage().ok().flatten();
    if parsed.validity().not_after < now {
        Some("has expired")
    } else if now < parsed.validity().not_before {
        Some("is not valid yet")
    } else {
        usage.filter(|usage| !usage.value.server_auth && !usage.value.any).map(|_| "is not for servers")
    }
}

impl Session {
    fn new(connection: Connection, awaits_member: bool) -> Box<Self> {
        Box::new(Self { connection, awaits_member, sealed: Vec::new() })
    }

    /// Takes all of `received`, and appends what it completes to `plain`.
    pub(super) fn open(&mut self, mut received: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        // rustls takes nothing after the other end's goodbye, and the socket's end follows.
        while !received.is_empty() && self.connection.read_tls(&mut received)? > 0 {
            self.connection.process_new_packets().map_err(|error| invalid(format!("TLS failed: {error}")))?;
            if self.awaits_member && !self.connection.is_handshaking() {
                self.check_member().ok_or_else(|| invalid("its certificate is not a member's"))?;
                self.awaits_member = false;
            }
            let mut reader = self.connection.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let count = chunk.len();
                plain.extend_from_slice(chunk);
                reader.consume(count);
            }
        }
        Ok(())
    }

    /// Moves `plain`, and whatever TLS itself has to say, to `sealed`. During the handshake, `plain` waits.
    pub(super) fn seal(&mut self, plain: &mut Vec<u8>) -> io::Result<()> {
        self.drain()?;
        if !self.connection.is_handshaking() && !self.awaits_member {
            for chunk in plain.chunks(SEALED_AT_ONCE_BYTES) {
                self.connection.writer().write_all(chunk)?;
                self.drain()?;
            }
            plain.clear();
        }
        Ok(())
    }

    /// Whether `seal` is needed although nothing has been written.
    pub(super) fn has_its_own_to_say(&self) -> bool {
        self.connection.wants_write()
    }

    fn drain(&mut self) -> io::Result<()> {
        while self.connection.wants_write() {
            if self.connection.write_tls(&mut self.sealed)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }

    fn check_member(&self) -> Option<()> {
        let certificate = ParsedCertificate::try_from(self.connection.peer_certificates()?.first()?).ok()?;
        rustls::client::verify_server_name(&certificate, &member_name()).ok()
    }
}

/// Trusts the cluster's authority, and shows the certificate in `identity`.
pub fn client_config(secrets: &SecretsDir, identity: &Path) -> anyhow::Result<Arc<ClientConfig>> {
    let (chain, key) = read_identity(identity)?;
    let config = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(config.with_root_certificates(roots(secrets)?).with_client_auth_cert(chain, key)?.into())
}

fn server(identity: &Path, callers: Arc<dyn ClientCertVerifier>) -> anyhow::Result<Arc<ServerConfig>> {
    let (chain, key) = read_identity(identity)?;
    let config = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    let mut config = config.with_client_cert_verifier(callers).with_single_cert(chain, key)?;
    // Connections last, so resuming would save little, and each then proves itself anew.
    (config.session_storage, config.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
    Ok(config.into())
}

fn roots(secrets: &SecretsDir) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    read_certificates(&secrets.authority())?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    Ok(roots.into())
}

fn read_identity(path: &Path) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let chain = read_certificates(path)?;
    Ok((chain, PrivateKeyDer::from_pem_file(path).with_context(|| format!("{} holds no key", path.display()))?))
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("cannot read {}; `waybill certificates` makes it", path.display()))?;
    ensure!(!all.is_empty(), "{} holds no certificate", path.display());
    Ok(all)
}

fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::aws_lc_rs::default_provider().into()
}

fn member_name() -> ServerName<'static> {
    MEMBER_NAME.try_into().expect("it is a host's name")
}

#[test]
fn a_reload_refuses_a_public_certificate_that_no_driver_would_accept() {
    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

    let directory = tempfile::tempdir().unwrap();
    let cluster = SecretsDir(directory.path().join("secrets"));
    cluster.create().unwrap();
    let machine = cluster.admit("db", &["db".into()]).unwrap();
    let (path, certificates) = (machine.0.join("public.pem"), Certificates::load(machine).unwrap());
    for (from, until, usage, is_fit) in [
        (2020, 2021, ServerAuth, false),
        (2190, 2200, ServerAuth, false),
        (2020, 2200, ClientAuth, false),
        (2020, 2200, ServerAuth, true),
    ] {
        let (key, mut public) = (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
        (public.not_before, public.not_after) = (rcgen::date_time_ymd(from, 1, 1), rcgen::date_time_ymd(until, 1, 1));
        public.extended_key_usages = vec![usage];
        std::fs::write(&path, public.self_signed(&key).unwrap().pem() + &key.serialize_pem()).unwrap();
        assert_eq!(certificates.reload().is_ok(), is_fit, "from {from} until {until}");
    }
}
