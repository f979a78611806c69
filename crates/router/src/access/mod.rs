//! Users, their roles, and whose a session is. docs/operate/security.md has the threat model.
//!
//! Invariant: a user reaches only sessions that bear that user's tag, unless a role allows asking about others'. And no cursor or
//! transaction outlasts a right that it rests on.

mod accounts;
mod grounds;
mod owner;
mod revocations;
mod roles;
mod room;
mod stale;
mod users;

pub use self::accounts::Account;
use self::accounts::{Accounts, Part};
pub use self::owner::Asker;
use self::revocations::Revocations;
pub use self::room::UserRoom;
pub(crate) use self::users::without_vacancies;
use crate::handle::{command, handle, own_state};
use crate::reshape::Balancer;
use crate::runtime::Chores;

handle! {
    /// Users, their roles, and whose a session is.
    Access after Balancer
}
own_state!(Access in access);

command! {
    /// An `Operation` that reads or changes users and roles.
    AccessCommand through Access
}

#[derive(Default)]
pub(crate) struct Shared {
    accounts: Accounts,
    revocations: Revocations,
}

#[derive(Default)]
pub(crate) struct Local {
    chores: Chores<Chore>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Chore {
    Review(Part),
    GiveRevocationsBack,
}
