//! What goes in the audit log: logins, refusals, and changes to users, collections and the cluster.
//!
//! Invariant: a record is made of names, and of the arguments that `changes` lists. So it never holds a password, a
//! document's value, or an error's message, which may quote either.

mod changes;

use std::net::IpAddr;

use bson::Document;

pub(crate) use self::changes::Change;
use crate::access::LoginAttempt;
use crate::connection::Connection;
use crate::frame::Message;
use crate::frontend::Shared;
use crate::outline::Outline;

#[derive(Clone, Debug)]
pub struct AuditRecord {
    pub category: Category,
    /// A command's name, or `login`.
    pub event: &'static str,
    pub outcome: &'static str,
    pub standing: Standing,
    pub user: Option<String>,
    pub client: IpAddr,
    pub details: Document,
}

/// What a record shows, which decides how much room it may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// A change that has been refused, or may yet be.
    Attempt,
    /// The end of one that may have taken effect, or may not.
    Unsure,
    Fact,
}

/// Each is kept apart, so that those which come in floods cannot displace the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    Logins,
    /// Failed logins too. Anyone who can reach the port can cause these.
    Refusals,
    Users,
    Collections,
    Cluster,
}

impl Category {
    pub const ALL: [Self; 5] = [Self::Logins, Self::Refusals, Self::Users, Self::Collections, Self::Cluster];

    pub fn name(self) -> &'static str {
        ["logins", "refusals", "users", "collections", "cluster"][self as usize]
    }
}

impl Shared {
    fn audit(&self, record: AuditRecord) {
        if let Some(process) = &self.process {
            process.audit(record);
        }
    }

    /// A browser has no `connection`.
    pub(crate) fn audit_login(&self, attempt: &LoginAttempt, connection: Option<&Connection>) {
        let (category, outcome) =
            if attempt.succeeded { (Category::Logins, "ok") } else { (Category::Refusals, "refused") };
        // A name that is nobody's may be a password that was typed in the wrong place.
        let user = attempt.user_exists.then(|| attempt.name.to_string());
        let mut details = connection.map(Connection::audit_details).unwrap_or_default();
        details.insert("through", attempt.through);
        self.audit(AuditRecord {
            category,
            event: "login",
            outcome,
            standing: Standing::Fact,
            user,
            client: attempt.address,
            details,
        });
    }
}

impl Connection {
    pub(crate) fn audit_refusal(&self, message: &Message) {
        self.host.shared.audit(self.audit_record(Category::Refusals, "refused", message));
    }

    fn audit_record(&self, category: Category, outcome: &'static str, message: &Message) -> AuditRecord {
        let (outline, mut details) = (Outline::of(message), self.audit_details());
        details.insert("namespace", outline.namespace());
        let user = self.login.borrow().account.as_ref().map(|account| account.name.to_string());
        AuditRecord {
            category,
            event: outline.name(),
            outcome,
            standing: Standing::Fact,
            user,
            client: self.address,
            details,
        }
    }

    fn audit_details(&self) -> Document {
        let mut details = bson::doc! { "connection": self.serial as i64 };
        if let Some(application) = self.tracker.activity.application() {
            details.insert("application", format!("{application:.128}"));
        }
        details
    }
}
