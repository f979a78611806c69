//! Giving the groups new copies of all entries, after the catalog has been vouched for; see `routing::copies`.

use bson::rawdoc;
use waybill_catalog::{Stage, SystemCollection};
use waybill_document::trusted;
use waybill_protocol::{Document, Term};

use super::{Chore, Ddl};
use crate::error::Cause;
use crate::runtime::lock;

impl Ddl {
    /// It waits until every group is well, or it would begin again and again.
    pub(crate) fn renew_copies_if_due(&self) {
        let term = self.routes().catalog_term();
        if term.was_vouched_since(*lock(&self.process().copies_renewed_in)) && !self.any_troubled() {
            self.start_chore(Chore::RenewCopies, async move |worker| {
                worker.renew_copies(term).await?;
                *lock(&worker.process().copies_renewed_in) = term;
                Ok(())
            });
        }
    }

    /// The catalog notes that it has been done, for the routers that start later.
    async fn renew_copies(&self, term: Term) -> Result<(), Cause> {
        let (counters, note) = (SystemCollection::Counters, rawdoc! { "_id": "copies" });
        if let Some(found) = self.read_catalog(counters, note.clone()).await?.first()
            && !term.was_vouched_since(Term(trusted(found).get_i64("renewed_in")?.cast_unsigned()))
        {
            return Ok(());
        }
        let renew = async |document: Document| {
            let Some(route) = self.load_route(trusted(&document).get_str("_id")?).await? else { return Ok(()) };
            match route.entry() {
                entry if entry.stage == Stage::Ready => self.install_everywhere(entry).await,
                entry => self.tell_view_holders(entry).await,
            }
        };
        let in_use = rawdoc! { "$or": [{ "stage": "ready" }, { "sponsors": { "$exists": true } }] };
        self.walk_catalog(SystemCollection::Collections, in_use, renew).await?;
        self.upsert_in_catalog(counters, note, rawdoc! { "$max": { "renewed_in": term.0.cast_signed() } }).await
    }
}
