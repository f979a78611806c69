//! Users, and the secret by which routers know what another router has given out. docs/security.md has the threat model.

mod accounts;
mod grounds;
mod owner;
mod room;
mod stale;
mod users;

pub use self::accounts::Account;
use self::accounts::Accounts;
pub use self::owner::Asker;
pub(crate) use self::users::without_vacancies;
use crate::handle::{handle, own_state};
use crate::reshape::Balancer;
use crate::runtime::Chores;

handle! {
    /// Users, their roles, and whose a session is.
    Access after Balancer
}
own_state!(Access in access);

#[derive(Default)]
pub(crate) struct Shared {
    accounts: Accounts,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    RefreshAccounts,
}
