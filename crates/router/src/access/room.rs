//! How much the users of one database may take.
//!
//! Routers hold every user that they have met, and read them all four times a second. Any database's owner can make
//! users, so without a limit one could fill every router, and put off the revoking of anybody's roles.
//!
//! A router lets one change into a database at a time, so changes that race pass the limit by a user for each router at most.

use bson::rawdoc;
use waybill_catalog::{SystemCollection, UserName};
use waybill_document::{Code, trusted};
use waybill_protocol::Document;

use super::Access;
use crate::error::{Cause, Result};
use crate::operation::{Operation, perform};
use crate::runtime::DatabaseTurn;

/// As they are stored: about 8,000 ordinary users.
const DATABASE_BYTES_MAX: usize = 4 << 20;

impl Operation {
    /// Fails unless the user's database has room for `bytes` besides its other users. Keep the turn until the user is stored.
    pub async fn reserve_user_room(&mut self, name: &UserName, bytes: usize) -> Result<DatabaseTurn> {
        perform!(self, Access::of(&self.worker).reserve_user_room(name, bytes))
    }
}

impl Access {
    async fn reserve_user_room(&self, name: &UserName, mut bytes: usize) -> Result<DatabaseTurn, Cause> {
        let (database, key) = (&name.database, name.key());
        let turn = self.process().accounts.growing.turn(self, database).await;
        let count = async |user: Document| {
            bytes += if trusted(&user).get_str("_id")? == key { 0 } else { user.len() };
            if bytes <= DATABASE_BYTES_MAX {
                return Ok(());
            }
            let message = format!(
                "the users of {database} may take {DATABASE_BYTES_MAX} bytes in all; only userAdminAnyDatabase may add more"
            );
            Err(Cause::new(Code::BadValue, message))
        };
        let keys = rawdoc! { "_id": { "$gte": format!("{database}."), "$lt": format!("{database}/") } };
        self.walk_catalog(SystemCollection::Users, keys, count).await.map(|()| turn)
    }
}
