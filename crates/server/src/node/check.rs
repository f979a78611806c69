//! `waybill node --check`: whatever a start demands, tried beside the running node and with no change to its files.

use std::net::TcpListener;

use anyhow::Context;

use super::disk::Disk;
use crate::config::NodeConfig;
use crate::control::Control;
use crate::{Settings, process};

pub(crate) fn check(config: &NodeConfig, settings: &Settings) -> anyhow::Result<()> {
    process::log_levels()?;
    admit(config, settings)?;
    super::check_restart(&config.data_dir)?;
    Disk::check(config, settings)
}

/// What a start and a check both demand of the settings. It comes before anything is done to the disk.
pub(super) fn admit(config: &NodeConfig, settings: &Settings) -> anyhow::Result<Control> {
    settings.check_exposure([config.listen, config.http], false)?;
    for address in [config.listen, config.http] {
        // The running node has the port itself.
        TcpListener::bind((address.ip(), 0)).with_context(|| format!("cannot listen on {address}"))?;
    }
    let control = Control::new(settings)?;
    settings.secrets().map(|secrets| secrets.operator_password()).transpose()?;
    Ok(control)
}
