//! Operators' directives, which are one document in the catalog. Every router's process reads it each second, and passes it on to
//! the nodes with each survey. So a process that was down, or is new, catches up by itself.

use std::pin::pin;
use std::time::Duration;

use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use waybill_catalog::SystemCollection::Settings;
use waybill_document::trusted;
use waybill_protocol::{Directives, Document};

use super::Admin;
use crate::error::{Cause, Result};
use crate::runtime::lock;

const ID: &str = "directives";
/// By then, every router that reaches the catalog has read a change.
const SPREADING_TIME: Duration = Duration::from_millis(1500);
const NODES_PATIENCE: Duration = Duration::from_secs(5);
const CATALOG_PATIENCE: Duration = Duration::from_secs(3);
pub(super) const SURVEY_GAP: Duration = Duration::from_millis(200);

/// How one process took a change.
pub struct Obedience {
    /// Such as `g0 at db1:7400`.
    pub process: String,
    pub has_answered: bool,
    /// Why it kept its old certificates.
    pub certificate_error: Option<String>,
}

impl Admin {
    pub async fn read_directives(&self) -> Result<Directives> {
        let stored = self.time_limit(Some(CATALOG_PATIENCE)).apply(pin!(self.stored_directives())).await?;
        self.note_directives(parse(stored.as_ref())?);
        Ok(self.known_directives())
    }

    /// Stores a change, and gives it time to spread. Routers are among the results only if they were to reload their certificates.
    pub async fn direct(&self, limit: Option<Duration>, change: impl Fn(&mut Directives)) -> Result<Vec<Obedience>> {
        let stored = self.time_limit(limit).apply(pin!(self.store_directives(change))).await?;
        let began = self.now().instant;
        loop {
            let (mut results, mut is_awaited) = (Vec::new(), false);
            for group in self.survey().await {
                for member in group.members {
                    let report = member.report.as_deref().map(trusted);
                    let revision = report.and_then(|report| report.get_i64("directives_revision").ok());
                    let has_answered = revision.is_some_and(|revision| revision as u64 >= stored.revision);
                    is_awaited |= report.is_some() && !has_answered;
                    let error = report.filter(|_| has_answered).and_then(|it| it.get_str("certificate_error").ok());
                    let process = format!("{} at {}", group.name, member.address);
                    results.push(Obedience { process, has_answered, certificate_error: error.map(Into::into) });
                }
            }
            if self.now().instant - began >= if is_awaited { NODES_PATIENCE } else { SPREADING_TIME } {
                if stored.certificates_revision == stored.revision {
                    results.extend(self.routers_reloads().await?);
                }
                return Ok(results);
            }
            self.sleep(SURVEY_GAP).await;
        }
    }

    /// Each router says for itself that it has reloaded its certificates.
    pub async fn report_reload(&self, revision: u64, address: &str, error: Option<&str>) -> Result<()> {
        let mut reload = rawdoc! { "router": address };
        error.into_iter().for_each(|error| reload.append(bson::cstr!("error"), error));
        let current = rawdoc! { "_id": ID, "certificatesRevision": revision as i64 };
        self.replace_in_catalog(Settings, current, rawdoc! { "$addToSet": { "reloads": reload } }).await?;
        Ok(())
    }

    pub(super) fn known_directives(&self) -> Directives {
        lock(&self.process().directives).clone()
    }

    fn note_directives(&self, read: Directives) {
        let mut known = lock(&self.process().directives);
        if read.revision > known.revision {
            *known = read;
        }
    }

    async fn stored_directives(&self) -> Result<Option<Document>, Cause> {
        Ok(self.read_catalog(Settings, rawdoc! { "_id": ID }).await?.pop())
    }

    async fn store_directives(&self, change: impl Fn(&mut Directives)) -> Result<Directives, Cause> {
        self.insert_in_catalog(Settings, to_document(&Directives::default())).await?;
        loop {
            let mut directives = parse(self.stored_directives().await?.as_ref())?;
            let unchanged = rawdoc! { "_id": ID, "revision": directives.revision as i64 };
            directives.revision = self.tick().0.max(directives.revision + 1);
            change(&mut directives);
            if self.replace_in_catalog(Settings, unchanged, to_document(&directives)).await? {
                self.note_directives(directives.clone());
                return Ok(directives);
            }
        }
    }

    async fn routers_reloads(&self) -> Result<Vec<Obedience>, Cause> {
        let stored = self.stored_directives().await?;
        let reloads = stored.iter().filter_map(|it| trusted(it).get_array("reloads").ok()).flatten().flatten();
        let obedience = |reload: &RawDocument| Obedience {
            process: format!("router at {}", reload.get_str("router").unwrap_or_default()),
            has_answered: true,
            certificate_error: reload.get_str("error").ok().map(Into::into),
        };
        Ok(reloads.filter_map(|reload| reload.as_document()).map(obedience).collect())
    }
}

fn to_document(directives: &Directives) -> RawDocumentBuf {
    let settings = directives.settings.iter().map(|(name, value)| rawdoc! { "name": name.as_str(), "value": *value });
    rawdoc! {
        "_id": ID,
        "revision": directives.revision as i64,
        "settings": settings.collect::<RawArrayBuf>(),
        "emptiedMachines": directives.emptied_machines.iter().map(String::as_str).collect::<RawArrayBuf>(),
        "certificatesRevision": directives.certificates_revision as i64,
    }
}

fn parse(stored: Option<&Document>) -> Result<Directives, Cause> {
    let Some(stored) = stored.map(|stored| trusted(stored)) else { return Ok(Directives::default()) };
    let settings = stored.get_array("settings")?.into_iter().flatten().filter_map(|setting| setting.as_document());
    let settings = settings.map(|setting| Ok((setting.get_str("name")?.to_owned(), setting.get_i64("value")?)));
    let machines = stored.get_array("emptiedMachines")?.into_iter().flatten().filter_map(|name| name.as_str());
    Ok(Directives {
        revision: stored.get_i64("revision")? as u64,
        settings: settings.collect::<Result<_, Cause>>()?,
        emptied_machines: machines.map(Into::into).collect(),
        certificates_revision: stored.get_i64("certificatesRevision")? as u64,
    })
}
