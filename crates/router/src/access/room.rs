//! How much the users of one database may take.
//!
//! Routers hold every user that they have met, and read them all four times a second. Any database's owner can make
//! users, so without a limit one could fill every router, and put off the revoking of anybody's roles.
//!
//! A router lets one change into a database at a time, so changes that race pass the limit by a user for each router at most.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{SystemCollection, UserName};
use waybill_document::{Code, trusted};
use waybill_protocol::Document;

use crate::error::Cause;
use crate::operation::perform;
use crate::runtime::lock;
use crate::{Operation, Result, Worker};

/// As they are stored: about 8,000 ordinary users.
const DATABASE_BYTES_MAX: usize = 4 << 20;
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// The databases in which some `UserRoom` is held.
#[derive(Default)]
pub(super) struct Growing(Mutex<BTreeSet<String>>);

/// Keep it until the user has been stored.
pub struct UserRoom {
    worker: Worker,
    database: String,
}

impl Operation {
    /// Fails unless the user's database has room for `bytes` besides its other users.
    pub async fn reserve_user_room(&mut self, name: &UserName, bytes: usize) -> Result<UserRoom> {
        perform!(self, self.worker.reserve_user_room(name, bytes))
    }
}

impl Worker {
    async fn reserve_user_room(&self, name: &UserName, mut bytes: usize) -> Result<UserRoom, Cause> {
        let (database, key) = (&name.database, name.key());
        while !lock(&self.process().accounts.growing.0).insert(database.clone()) {
            self.sleep(LOOK_AGAIN).await;
        }
        let room = UserRoom { worker: self.clone(), database: database.clone() };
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
        self.walk_catalog(SystemCollection::Users, keys, count).await.map(|()| room)
    }
}

impl Drop for UserRoom {
    fn drop(&mut self) {
        lock(&self.worker.process().accounts.growing.0).remove(&self.database);
    }
}
