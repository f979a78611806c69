//! `waybill certificates`.

use std::path::PathBuf;

use anyhow::ensure;
use waybill_server::SecretsDir;

pub(crate) const HELP: &str = "\
Copy DIR/MACHINE to that machine, and start its processes with --set secrets_dir=THAT --set tls=true --set auth=true. \
Drivers need DIR/ca.pem. Keep DIR itself off the servers. Run this again with the same DIR to add a machine, or to give \
one a new key. `waybill cluster up` does all this by itself.";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Holds the cluster's authority, which is made if it is not there
    #[arg(long)]
    dir: PathBuf,
    /// Each machine, as the names and addresses by which drivers and browsers reach it, such as db1,10.0.0.1
    #[arg(required = true, value_name = "HOST[,HOST...]")]
    machines: Vec<String>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let machines: Vec<Vec<String>> = args.machines.iter().map(|it| it.split(',').map(Into::into).collect()).collect();
    for host in machines.iter().flatten() {
        ensure!(rustls::pki_types::ServerName::try_from(&**host).is_ok(), "{host:?} is not a host's name or address");
    }
    let secrets = SecretsDir(args.dir.clone());
    secrets.create()?;
    for hosts in &machines {
        println!("{}", secrets.admit(&hosts[0], hosts)?.0.display());
    }
    eprintln!("{HELP}");
    Ok(())
}
