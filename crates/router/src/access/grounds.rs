//! The rights that a cursor or an open transaction rests on.
//!
//! Invariant: neither outlasts one of those rights, and the loss of any other right leaves it alone. A command notes its
//! rights and then looks at its user; a refresh changes the user and then looks at what has been noted. So one of the two
//! sees the other, however they interleave.

use super::AccessCommand;
use super::accounts::Account;
use crate::transaction::Grounds;

impl Grounds {
    /// Never for a user who has been dropped.
    pub(super) fn hold_for(&self, account: &Account) -> bool {
        account.with_user(|user| self.are_held_by(user)) == Some(true)
    }
}

impl AccessCommand<'_> {
    /// For a command that has done its work by these rights. Its transaction, and the cursor that it has opened, end if
    /// the user loses one of them, or has lost it meanwhile.
    pub fn rest_on(&self, account: &Account, grounds: &Grounds) {
        let transaction = self.operation.transaction().map(|transaction| transaction.id);
        if let Some(id) = transaction {
            self.operation.worker.rest_transaction_on(id, grounds);
        }
        if let Some(cursor) = self.operation.opened_cursor {
            self.operation.worker.rest_cursor_on(cursor, grounds);
        }
        if (transaction.is_some() || self.operation.opened_cursor.is_some()) && !grounds.hold_for(account) {
            transaction.into_iter().for_each(|id| self.operation.worker.abort_open(id, LOST_A_RIGHT));
            self.operation.opened_cursor.into_iter().for_each(|cursor| _ = self.operation.worker.kill_cursor(cursor));
        }
    }
}

pub(super) const LOST_A_RIGHT: &str = "its user was dropped, or lost a role that it had used";
