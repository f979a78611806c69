//! What a node and a router both do about operators' directives.

use parking_lot::Mutex;
use waybill_protocol::Directives;

use crate::Settings;
use crate::metrics::Page;
use crate::net::Certificates;

pub(crate) struct Control {
    started_with: Settings,
    certificates: Option<Certificates>,
    obeyed: Mutex<Obeyed>,
}

#[derive(Clone)]
pub(crate) struct Obeyed {
    pub directives: Directives,
    /// Those in force.
    pub settings: Settings,
    /// Why the last reload failed, if it did.
    pub certificate_error: Option<String>,
}

impl Control {
    pub(crate) fn new(settings: &Settings) -> anyhow::Result<Self> {
        let obeyed = Obeyed { directives: Directives::default(), settings: settings.clone(), certificate_error: None };
        Ok(Self { started_with: settings.clone(), certificates: settings.certificates()?, obeyed: obeyed.into() })
    }

    pub(crate) fn started_with(&self) -> &Settings {
        &self.started_with
    }

    pub(crate) fn certificates(&self) -> Option<Certificates> {
        self.certificates.clone()
    }

    pub(crate) fn certificate_expiry_unix_s(&self) -> Option<i64> {
        self.certificates.as_ref().map(Certificates::expiry_unix_s)
    }

    pub(crate) fn obeyed(&self) -> Obeyed {
        self.obeyed.lock().clone()
    }

    /// For one thread only. Gives what the caller must apply, unless these are no news.
    pub(crate) fn obey(&self, directives: Directives) -> Option<Obeyed> {
        let mut obeyed = Some(self.obeyed()).filter(|obeyed| obeyed.directives.revision < directives.revision)?;
        if directives.settings != obeyed.directives.settings {
            match self.started_with.changed_by(&directives.settings) {
                Ok(settings) => {
                    tracing::info!(settings = ?directives.settings, "these settings now override the process's own");
                    obeyed.settings = settings;
                }
                Err(error) => tracing::error!(%error, "cannot take the cluster's settings"),
            }
        }
        if let Some(certificates) = &self.certificates
            && directives.certificates_revision > obeyed.directives.certificates_revision
        {
            obeyed.certificate_error = certificates.reload().err().map(|error| format!("{error:#}"));
            match &obeyed.certificate_error {
                Some(error) => tracing::error!(error, "cannot reload the certificates, so the old ones stay in use"),
                None => tracing::info!("reloaded the certificates"),
            }
        }
        obeyed.directives = directives;
        self.obeyed.lock().clone_from(&obeyed);
        Some(obeyed)
    }

    pub(crate) fn write_metrics(&self, page: &mut Page) {
        let expiry = self.certificate_expiry_unix_s().unwrap_or(0) as u64;
        page.gauge(
            "certificate_expiry_timestamp_seconds",
            "When the first that is in use expires; 0 if it has none",
            expiry,
        );
    }
}
