//! The catalog's record that the cluster has logins, which stops a router that would serve without them.
//!
//! Invariant: a router that must heed the record uses nothing else of the catalog, and so knows no data group, until it has found
//! that there is none. It then looks again twice a second, and once it has found one it refuses every command for good.
//!
//! Every router that enforces logins looks as often, and makes the record if it is missing, as it may be after a vouching.
//! Nothing removes it, so no order of starts and stops can open a cluster.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::Code;
use waybill_protocol::{Instant, VersionGate};

use super::{Chore, Routing};
use crate::error::Cause;
use crate::runtime::lock;

const ID: &str = "loginsRequired";
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// As long as a router that is cut off holds a driver's handshake.
const FIRST_LOOK_PATIENCE: Duration = Duration::from_secs(5);
const FIRST_LOOK_PAUSE: Duration = Duration::from_millis(10);
const UNSURE: &str = "this router was started without auth=true, and cannot reach the catalog to learn whether the cluster requires logins";
const REFUSAL: &str = "this cluster requires logins, and this router was started without auth=true; restart it with that, \
                       or see docs/operate/security.md to turn logins off";

#[derive(Default)]
pub(super) struct Logins {
    has_looked: AtomicBool,
    is_shut: AtomicBool,
    look_due: Mutex<Instant>,
}

impl Routing {
    /// Fails if this router may serve nobody, since it lacks the logins that its cluster requires.
    pub fn check_logins(&self) -> Result<(), Cause> {
        if self.process().logins.is_shut.load(SeqCst) { Err(Cause::new(Code::Unauthorized, REFUSAL)) } else { Ok(()) }
    }

    /// Whether this router has the cluster's secrets, and has yet to find that the cluster has no logins. One without secrets is not
    /// held back, so that it can describe an outage: whoever reaches it can reach the nodes, which then ask for nothing.
    pub fn may_need_logins(&self) -> bool {
        let access = &self.config().access;
        access.heeds_required_logins
            && access.operator_password.is_some()
            && !self.process().logins.has_looked.load(SeqCst)
    }

    /// Comes before each command while `may_need_logins`, since some describe the router and need nothing of the catalog.
    pub async fn await_word_on_logins(&self) -> Result<(), Cause> {
        let give_up_at = self.now().instant + FIRST_LOOK_PATIENCE;
        while self.may_need_logins() {
            if self.now().instant >= give_up_at {
                return Err(Cause::new(Code::HostUnreachable, UNSURE));
            }
            self.sleep(FIRST_LOOK_PAUSE).await;
        }
        self.check_logins()
    }

    pub(super) async fn learn_whether_logins_are_required(&self) -> Result<(), Cause> {
        if self.config().access.heeds_required_logins && !self.process().logins.has_looked.load(SeqCst) {
            self.note_logins(!self.read_unvetted(Settings, rawdoc! { "_id": ID }).await?.is_empty());
        }
        self.check_logins()
    }

    pub(crate) fn keep_logins_current(&self) {
        let (access, now) = (&self.config().access, self.now().instant);
        let mut due = lock(&self.process().logins.look_due);
        if now < *due || !access.is_enforced && !access.heeds_required_logins || self.check_logins().is_err() {
            return;
        }
        *due = now + LOOK_EVERY;
        self.start_chore(Chore::LookForLogins, async |worker| {
            let is_recorded = !worker.read_catalog(Settings, rawdoc! { "_id": ID }).await?.is_empty();
            if !worker.config().access.is_enforced {
                worker.note_logins(is_recorded);
            } else if !is_recorded && worker.may_record_logins().await? {
                worker.with_reserve().insert_in_catalog(Settings, rawdoc! { "_id": ID }).await?;
            }
            Ok(())
        });
    }

    /// A new cluster has its version only from its first group on, and its first user before that. No older build reads the record.
    async fn may_record_logins(&self) -> Result<bool, Cause> {
        Ok(self.directory().groups().is_empty()
            || VersionGate::REQUIRED_LOGINS.is_open_at(self.cluster_version().await?))
    }

    fn note_logins(&self, are_required: bool) {
        let logins = &self.process().logins;
        if are_required && !logins.is_shut.swap(true, SeqCst) {
            tracing::error!("refusing every command: {REFUSAL}");
        }
        logins.has_looked.store(true, SeqCst);
    }
}
