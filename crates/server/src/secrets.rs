//! A cluster's secrets, which live in one directory: the setting `secrets_dir`.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

pub const ADMIN_PASSWORD_VARIABLE: &str = "WAYBILL_ADMIN_PASSWORD";

const OPERATOR_PASSWORD: &str = "operator.password";

#[derive(Clone, Debug)]
pub struct SecretsDir(pub PathBuf);

impl SecretsDir {
    /// Makes whatever is missing.
    pub fn create(&self) -> anyhow::Result<()> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot create {}", self.0.display()))?;
        if !self.0.join(OPERATOR_PASSWORD).exists() {
            let password = waybill_scram::to_base64(&crate::process::secret_bytes());
            write(&self.0.join(OPERATOR_PASSWORD), &password, 0o600)?;
        }
        Ok(())
    }

    /// What the cluster's own tools prove themselves with, to a router and to a node's HTTP port.
    pub fn operator_password(&self) -> anyhow::Result<String> {
        let path = self.0.join(OPERATOR_PASSWORD);
        let password = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(password.trim().len() >= 16, "{} must hold at least 16 characters", path.display());
        Ok(password.trim().to_owned())
    }
}

/// For the first user. It comes from the environment, which unlike a command line other users cannot read.
pub fn admin_password() -> anyhow::Result<Option<String>> {
    let password = std::env::var(ADMIN_PASSWORD_VARIABLE).ok().filter(|password| !password.is_empty());
    password.iter().try_for_each(|it| waybill_scram::Client::new("", it).map(drop)).context(ADMIN_PASSWORD_VARIABLE)?;
    Ok(password)
}

/// Whole or not at all, and never readable by more than `mode` allows.
fn write(path: &Path, content: &str, mode: u32) -> anyhow::Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
