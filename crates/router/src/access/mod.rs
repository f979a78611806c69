//! Users, and the secret by which routers know what another router has given out. docs/security.md has the threat model.

mod accounts;
mod grounds;
mod key;
mod owner;
mod room;
mod stale;
mod times;
mod users;

pub use accounts::Account;
pub(crate) use accounts::Accounts;
pub use grounds::{Grounds, Right};
pub(crate) use key::{Secrets, Signer};
pub use owner::{Asker, Owner};
pub use times::Signature;
pub(crate) use users::without_vacancies;

pub use waybill_catalog::OPERATOR;

#[derive(Clone, Default)]
pub struct AccessConfig {
    /// Every command is denied unless a role of its connection's user allows it.
    pub is_enforced: bool,
    /// Unpredictable bytes, from which salts, nonces and keys are drawn. The router's seed will not do: clients see
    /// what is drawn from that.
    pub entropy: [u8; 32],
    /// The password of the user `admin`, who is created if the catalog has no users.
    pub admin_password: Option<String>,
    /// The password of [`OPERATOR`].
    pub operator_password: Option<String>,
    /// How long a user's roles are honoured while the catalog serves other routers and not this one.
    pub stale_roles_max: Option<std::time::Duration>,
}

impl std::fmt::Debug for AccessConfig {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("AccessConfig").field("is_enforced", &self.is_enforced).finish_non_exhaustive()
    }
}
