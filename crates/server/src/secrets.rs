//! A cluster's secrets, as files.
//!
//! ```text
//! DIR/ca.key               signs certificates; no server needs it
//! DIR/ca.pem               what drivers, browsers and processes trust
//! DIR/monitor.pem          lets its holder read /status and /metrics, and nothing more
//! DIR/operator.password    what the cluster's own tools prove themselves with
//! DIR/MACHINE/             one machine's `secrets_dir`: ca.pem, operator.password, and member.pem with its key
//! ```

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::net::MEMBER_NAME;

pub const ADMIN_PASSWORD_VARIABLE: &str = "WAYBILL_ADMIN_PASSWORD";

const OPERATOR_PASSWORD: &str = "operator.password";
const AUTHORITY_KEY: &str = "ca.key";
const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
const AUTHORITY_YEARS: u32 = 20;
const MEMBER_YEARS: u32 = 10;

/// The whole cluster's directory, or one machine's.
#[derive(Clone, Debug)]
pub struct SecretsDir(pub PathBuf);

impl SecretsDir {
    /// Makes the cluster's directory, and whatever it lacks.
    pub fn create(&self) -> anyhow::Result<()> {
        self.make_dir()?;
        // Or two commands might each make an authority.
        let turn = File::open(&self.0)?;
        turn.lock()?;
        let key = self.0.join(AUTHORITY_KEY);
        if !self.0.join(OPERATOR_PASSWORD).exists() {
            ensure!(
                key.symlink_metadata().is_err(),
                "{} has an authority but no {OPERATOR_PASSWORD}; copy that back from any machine's secrets_dir",
                self.0.display()
            );
            let password = waybill_scram::to_base64(&crate::process::secret_bytes());
            write_whole(&self.0.join(OPERATOR_PASSWORD), &password, 0o600)?;
        }
        if !self.authority().exists() {
            if key.symlink_metadata().is_err() {
                write_whole(&key, &KeyPair::generate()?.serialize_pem(), 0o600)?;
            }
            // With the same name and key it accepts all that an earlier copy did.
            write_whole(&self.authority(), &authority()?.self_signed(&self.authority_key()?)?.pem(), 0o644)?;
        }
        if !self.monitor().exists() {
            let mut monitor = description("monitor", Vec::new(), MEMBER_YEARS)?;
            monitor.extended_key_usages = vec![ClientAuth];
            self.issue(monitor, &self.monitor())?;
        }
        Ok(())
    }

    /// Makes a machine's directory inside the cluster's, with a new key. `hosts` are the names and addresses by which
    /// drivers and browsers reach it.
    pub fn admit(&self, machine: &str, hosts: &[String]) -> anyhow::Result<SecretsDir> {
        let own = Self(self.0.join(machine));
        own.make_dir()?;
        let mut member = description(machine, [hosts, &[MEMBER_NAME.into()]].concat(), MEMBER_YEARS)?;
        member.extended_key_usages = vec![ServerAuth, ClientAuth];
        self.issue(member, &own.member())?;
        write_whole(&own.authority(), &read(&self.authority())?, 0o644)?;
        write_whole(&own.0.join(OPERATOR_PASSWORD), &self.operator_password()?, 0o600)?;
        Ok(own)
    }

    /// Whether `admit` has made all of that machine's files.
    pub fn has_admitted(&self, machine: &str) -> bool {
        Self(self.0.join(machine)).machine_files().iter().all(|file| file.exists())
    }

    /// What `admit` puts in a machine's directory.
    pub fn machine_files(&self) -> [PathBuf; 3] {
        [self.member(), self.authority(), self.0.join(OPERATOR_PASSWORD)]
    }

    pub fn operator_password(&self) -> anyhow::Result<String> {
        let path = self.0.join(OPERATOR_PASSWORD);
        let password = read(&path)?.trim().to_owned();
        ensure!(password.len() >= 16, "{} must hold at least 16 characters", path.display());
        Ok(password)
    }

    pub fn authority(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn monitor(&self) -> PathBuf {
        self.0.join("monitor.pem")
    }

    pub(crate) fn member(&self) -> PathBuf {
        self.0.join("member.pem")
    }

    /// What drivers and browsers are shown: a certificate from an authority of the operator's own, if there is one.
    pub(crate) fn public(&self) -> PathBuf {
        Some(self.0.join("public.pem")).filter(|path| path.exists()).unwrap_or_else(|| self.member())
    }

    fn authority_key(&self) -> anyhow::Result<KeyPair> {
        Ok(KeyPair::from_pem(&read(&self.0.join(AUTHORITY_KEY))?)?)
    }

    fn issue(&self, mut description: CertificateParams, path: &Path) -> anyhow::Result<()> {
        let issuer = Issuer::new(authority()?, self.authority_key()?);
        description.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        description.use_authority_key_identifier_extension = true;
        description.is_ca = IsCa::ExplicitNoCa;
        let key = KeyPair::generate()?;
        write_whole(path, &(description.signed_by(&key, &issuer)?.pem() + &key.serialize_pem()), 0o600)
    }

    fn make_dir(&self) -> anyhow::Result<()> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot create {}", self.0.display()))
    }
}

/// For the first user. It comes from the environment, which unlike a command line other users cannot read.
pub fn admin_password() -> anyhow::Result<Option<String>> {
    let password = std::env::var(ADMIN_PASSWORD_VARIABLE).ok().filter(|password| !password.is_empty());
    password.iter().try_for_each(|it| waybill_scram::Client::new("", it).map(drop)).context(ADMIN_PASSWORD_VARIABLE)?;
    Ok(password)
}

fn authority() -> anyhow::Result<CertificateParams> {
    let mut authority = description("Waybill cluster authority", Vec::new(), AUTHORITY_YEARS)?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(authority)
}

/// It is valid from long ago, so that a machine whose clock is behind is not cut off.
fn description(name: &str, hosts: Vec<String>, years: u32) -> anyhow::Result<CertificateParams> {
    let mut description = CertificateParams::new(hosts)?;
    description.distinguished_name = DistinguishedName::new();
    description.distinguished_name.push(DnType::CommonName, name);
    description.not_after = (SystemTime::now() + YEAR * years).into();
    Ok(description)
}

fn read(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Whole or not at all, and never readable by more than `mode` allows.
pub fn write_whole(path: &Path, content: &str, mode: u32) -> anyhow::Result<()> {
    let write = || {
        let draft = path.with_added_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        // The umask would keep even a public certificate from the programs that need it.
        file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(mode))?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
