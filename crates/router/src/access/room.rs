//! How much the users and roles of one database may take.
//!
//! Routers hold every user that they have met, and read them all four times a second. Any database's owner can make
//! users, so without a limit one could fill every router, and put off the revoking of anybody's roles.
//!
//! A router lets one change into a database at a time, so changes that race pass the limit by a user for each router at most.

use bson::rawdoc;
use waybill_catalog::{RoleName, SystemCollection, database_of};
use waybill_document::{Code, trusted};
use waybill_protocol::Document;

use super::Access;
use crate::error::{Cause, Result};
use crate::runtime::DatabaseTurn;

/// As they are stored: about 8,000 ordinary users.
const DATABASE_BYTES_MAX: usize = 4 << 20;
/// The least that a role counts for. Following each user's roles takes time by their number.
const ROLE_BYTES_MIN: usize = 16 << 10;

fn weight(key: &str, bytes: usize) -> usize {
    if RoleName::is_key(key) { bytes.max(ROLE_BYTES_MIN) } else { bytes }
}

/// Whether the limit binds whoever makes a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UserRoom {
    Limited,
    Unlimited,
}

impl Access {
    /// Fails unless the database has room for what is under this user's or role's key to go from one size to the other. One that
    /// is over its limit can still revoke. Keep the turn until that is stored.
    pub(super) async fn reserve_user_room(
        &self,
        room: UserRoom,
        key: &str,
        bytes_before: usize,
        bytes: usize,
    ) -> Result<Option<DatabaseTurn>, Cause> {
        if room == UserRoom::Unlimited || bytes <= bytes_before {
            return Ok(None);
        }
        let (database, mut bytes) = (database_of(key), weight(key, bytes));
        let turn = self.process().accounts.growing.turn(self, database).await;
        let count = async |user: Document| {
            let other = trusted(&user).get_str("_id")?;
            bytes += if other == key { 0 } else { weight(other, user.len()) };
            if bytes <= DATABASE_BYTES_MAX {
                return Ok(());
            }
            let message = format!(
                "the users and roles of {database} may take {DATABASE_BYTES_MAX} bytes in all; only userAdminAnyDatabase may add more"
            );
            Err(Cause::new(Code::BadValue, message))
        };
        let keys = rawdoc! { "_id": { "$gte": format!("{database}."), "$lt": format!("{database}/") } };
        self.walk_catalog(SystemCollection::Users, keys, count).await.map(|()| Some(turn))
    }
}
