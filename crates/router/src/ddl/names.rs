//! Which databases a new collection or view may be put in: not one whose name differs from another's only in case.
//!
//! Only what is new is checked, so whatever a cluster already holds stays in use under its name. Two databases that are
//! both begun at one moment can both pass. That spares every new database a lock, and they then work as any others do.

use bson::{cstr, rawdoc};
use waybill_catalog::{
    ADMIN_DATABASE, CollectionEntry, LOCAL_DATABASE, STAGING_DATABASE, SystemCollection, check_unreserved, database_of,
    next_spelling,
};
use waybill_document::{Code, trusted};

use super::Ddl;
use super::describe::{in_use, within};
use crate::error::Cause;

const MONGODB_DATABASES: [&str; 3] = [ADMIN_DATABASE, "config", LOCAL_DATABASE];

impl Ddl {
    /// For a new collection or view, or the target of a rename. A tool may bring any name back.
    pub(super) async fn admit_new_name(&self, namespace: &str) -> Result<(), Cause> {
        if self.is_tool() {
            return Ok(());
        }
        check_unreserved(namespace)?;
        Box::pin(self.check_spelling(database_of(namespace))).await
    }

    /// An import's database is the operator's choice, and so may be mistyped. That of a restore's placeholder is the backup's.
    pub(super) async fn admit_import(&self, new: &CollectionEntry) -> Result<(), Cause> {
        if !self.is_tool() || new.is_restoring() || database_of(&new.namespace) == STAGING_DATABASE {
            return Ok(());
        }
        Box::pin(self.check_spelling(database_of(&new.namespace))).await
    }

    async fn check_spelling(&self, database: &str) -> Result<(), Cause> {
        if self.first_name(within(Some(database), in_use())).await?.is_some() {
            return Ok(());
        }
        let differs = |other: &str| {
            let message =
                format!("can't have 2 databases that just differ on case: have {other}, want to add {database}");
            Err(Cause::new(Code::DatabaseDifferCase, message))
        };
        if let Some(other) = MONGODB_DATABASES.iter().find(|it| **it != database && it.eq_ignore_ascii_case(database)) {
            return differs(other);
        }
        let (prefix, mut reached) = (format!("{database}."), String::new());
        while let Some(spelling) = next_spelling(&prefix, &reached) {
            if reached.starts_with(&spelling) {
                // Its own name has come into use since the first look.
                return if spelling == prefix { Ok(()) } else { differs(database_of(&reached)) };
            }
            let mut filter = in_use();
            filter.append(cstr!("_id"), rawdoc! { "$gte": spelling });
            let Some(next) = self.first_name(filter).await? else { break };
            reached = next;
        }
        Ok(())
    }

    async fn first_name(&self, filter: bson::RawDocumentBuf) -> Result<Option<String>, Cause> {
        let found = self.read_catalog_page(SystemCollection::Collections, filter, 1).await?;
        found.first().map(|entry| Ok(trusted(entry).get_str("_id")?.to_owned())).transpose()
    }
}
