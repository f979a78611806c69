//! The cluster that a tool is pointed at, and finding its routers.

use std::thread::sleep;
use std::time::Instant;

use anyhow::Result;
use waybill_client::{Deployment, NoServer, UriDatabase};

use super::{PATIENCE, RETRY_PAUSE};

#[derive(clap::Args)]
pub(crate) struct Target {
    /// The cluster. For a login, name the user alone and put the password in WAYBILL_PASSWORD:
    /// mongodb://USER@HOST:PORT/?tls=true&tlsCAFile=ca.pem
    #[arg(long, env = "WAYBILL_URI", hide_env_values = true, default_value = "mongodb://127.0.0.1:27017/")]
    pub(super) uri: String,
}

impl Target {
    pub(crate) fn at(uri: &str) -> Self {
        Self { uri: uri.into() }
    }

    pub(crate) fn database(&self) -> Result<Option<UriDatabase>> {
        Deployment::database_in(&self.uri)
    }

    pub(crate) fn connect(&self) -> Result<Deployment> {
        let login = self.uri.trim_start_matches("mongodb://").split('/').next().and_then(|it| it.rsplit_once('@'));
        if login.is_some_and(|(login, _)| login.contains(':')) && std::env::args().any(|it| it.ends_with(&self.uri)) {
            eprintln!("warning: other users can read a command line; put the password in WAYBILL_PASSWORD");
        }
        Deployment::discover(&self.uri)
    }

    /// Waits for a router as long as a command would, so that it does not matter whether they fail just before the start or just after.
    pub(crate) fn connect_patiently(&self) -> Result<Deployment> {
        let may_pass = |error: &&anyhow::Error| error.downcast_ref().is_some_and(|it: &NoServer| it.may_pass);
        let (began, mut found) = (Instant::now(), self.connect());
        if let Some(error) = found.as_ref().err().filter(may_pass) {
            eprintln!("warning: {error}. Trying for {} s.", PATIENCE.as_secs());
        }
        while found.as_ref().err().filter(may_pass).is_some() && began.elapsed() < PATIENCE {
            sleep(RETRY_PAUSE);
            found = Deployment::discover(&self.uri);
        }
        found
    }
}
