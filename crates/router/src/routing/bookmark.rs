//! Keeping the place that a long copy has reached in the catalog, so that a router that takes over goes on from there.
//!
//! Invariant: a place is stored only once all before it is done, and counts only for the same task. So any stored place
//! will do, however stale, and to lose one costs only time.

use std::pin::pin;
use std::time::Duration;

use bson::raw::CString;
use bson::spec::BinarySubtype;
use bson::{Binary, RawDocumentBuf, rawdoc};
use serde::Serialize;
use serde::de::DeserializeOwned;
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_protocol::{GroupId, Instant, decode, encode};

use super::{Chore, Routing};

/// About as much work as a router's death undoes.
const STORED_EVERY: Duration = Duration::from_millis(200);
/// A copy between two groups does not wait for the catalog's election.
const LOADED_WITHIN: Duration = Duration::from_millis(500);

/// How many pages of a long copy may be waiting for their recipient to replicate them.
pub(crate) const PAGES_AT_ONCE: usize = 4;

/// It is a field of some group's entry.
pub(crate) struct Bookmark<'a> {
    worker: &'a Routing,
    group: GroupId,
    field: String,
    task: Vec<u8>,
    /// Absent until the stored place has been looked for.
    due: Option<Instant>,
}

impl<'a> Bookmark<'a> {
    /// `task` is everything that a place depends on, beside the group and the name.
    pub(crate) fn new(worker: &'a Routing, group: GroupId, name: &str, task: &impl Serialize) -> Self {
        Self { worker, group, field: format!("bookmark_{name}"), task: encode(task), due: None }
    }

    /// Notes that all before `place` is done, and gives the place to go on from. The first time, that may be further on.
    pub(crate) async fn reach<T: Serialize + DeserializeOwned>(&mut self, place: T) -> T {
        let now = self.worker.now().instant;
        let Some(due) = &mut self.due else {
            self.due = Some(now + STORED_EVERY);
            return self.worker.until(now + LOADED_WITHIN, pin!(self.load())).await.flatten().unwrap_or(place);
        };
        if now >= *due {
            *due = now + STORED_EVERY;
            self.store(&place);
        }
        place
    }

    async fn load<T: DeserializeOwned>(&self) -> Option<T> {
        let entries = self.worker.read_catalog(SystemCollection::Groups, self.filter()).await.ok()?;
        let stored = trusted(entries.first()?).get_binary(&self.field).ok()?;
        let (task, place): (Vec<u8>, T) = decode(stored.bytes).ok()?;
        (task == self.task).then_some(place)
    }

    fn store(&self, place: &impl Serialize) {
        let (filter, mut fields) = (self.filter(), RawDocumentBuf::new());
        let name = CString::try_from(self.field.clone()).expect("a bookmark's name has no NUL");
        fields.append(name, Binary { subtype: BinarySubtype::Generic, bytes: encode(&(&self.task, place)) });
        self.worker.start_chore(Chore::StoreBookmark(self.group), async move |worker| {
            worker.replace_in_catalog(SystemCollection::Groups, filter, rawdoc! { "$set": fields }).await.map(drop)
        });
    }

    fn filter(&self) -> RawDocumentBuf {
        rawdoc! { "_id": i64::from(self.group.0) }
    }
}
