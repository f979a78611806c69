//! Inserting the documents of a sharded collection's dump, which may share keys that an ordinary insert refuses.
//!
//! Two groups of the dumped cluster may have held one `_id` under different shard keys, and a prepared index may have been younger
//! than some duplicates. A refused document is therefore sent again, naming the dump's own documents that hold its keys. The group
//! refuses it once more if any other holder has such a key.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result};
use bson::{RawArrayBuf, RawBson, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Collation, field};

use crate::client::{Batch, Client, InsertMode, Refusal, code_of, insert_some};
use crate::definition::Definition;
use crate::prepared_index::PreparedIndex;

type Refusals = Vec<(usize, Refusal)>;

/// The `_id`s of the dump's documents that hold keys of another, by those documents' hashes.
type Sharers = BTreeMap<u64, RawBson>;

pub(super) struct Twins {
    database: String,
    collection: String,
    mode: InsertMode,
    prepared: Vec<PreparedIndex>,
    is_collated: bool,
    /// A hash of each inserted document that could be a sharer. One that an application changes is no longer known as the dump's.
    inserted: BTreeSet<u64>,
    hasher: RandomState,
}

impl Twins {
    /// The `target` must be empty, and have no rule for keys that the dumped collection lacked.
    pub(super) fn new(client: &mut Client, target: &Definition, mode: InsertMode) -> Result<Self> {
        assert!(!mode.restores, "a dump's documents are first held to every rule");
        Ok(Self {
            database: target.database.clone(),
            collection: target.name.clone(),
            mode,
            prepared: PreparedIndex::list(client, &target.database, &target.name)?,
            is_collated: Collation::of_options(&target.options)?.is_some(),
            inserted: BTreeSet::new(),
            hasher: RandomState::new(),
        })
    }

    /// Admitting a twin takes a further right, so that is asked for only if need be.
    pub(super) fn insert(&mut self, client: &mut Client, batch: &Batch) -> Result<Refusals> {
        let (documents, end) = (&batch.documents, batch.documents.len());
        let mut refusals = client.insert((&self.database, &self.collection), batch, self.mode)?;
        self.remember(documents, &Vec::from_iter(0..end), &refusals);
        if !self.mode.ordered {
            return self.admit(client, documents, refusals);
        }
        while let Some(&(first, _)) = refusals.first() {
            refusals = self.admit(client, documents, refusals)?;
            if !refusals.is_empty() || first + 1 == end {
                break;
            }
            // Where only an equal `_id` can be in the way, the rest need not stop at each twin.
            let nobody = Sharers::new();
            let sharers = (self.prepared.is_empty() && !self.is_collated).then_some(&nobody);
            refusals = self.send(client, documents, &Vec::from_iter(first + 1..end), sharers)?;
        }
        Ok(refusals)
    }

    /// Gives the refusals that stand. A document is tried again only if it has gained a sharer, so the rounds end.
    fn admit(&mut self, client: &mut Client, documents: &[RawDocumentBuf], refusals: Refusals) -> Result<Refusals> {
        let (mut standing, mut tried) = (BTreeMap::from_iter(refusals), BTreeMap::<usize, Sharers>::new());
        loop {
            let mut by_sharers = BTreeMap::<Vec<u64>, Vec<usize>>::new();
            for (&place, _) in standing.iter().filter(|(_, refusal)| self.may_be_excused(refusal)) {
                let count_before = tried.get(&place).map(Sharers::len);
                let sharers = tried.entry(place).or_default();
                if !self.has_rival(client, &documents[place], sharers)? && count_before != Some(sharers.len()) {
                    by_sharers.entry(sharers.keys().copied().collect()).or_default().push(place);
                }
            }
            if by_sharers.is_empty() {
                return Ok(standing.into_iter().collect());
            }
            for places in by_sharers.into_values() {
                let refusals = match self.send(client, documents, &places, Some(&tried[&places[0]])) {
                    Err(error) if code_of(&error) == Some(Code::Unauthorized.0) => {
                        return Ok(standing.into_iter().collect());
                    }
                    refusals => refusals?,
                };
                places.iter().for_each(|place| _ = standing.remove(place));
                standing.extend(refusals);
            }
        }
    }

    fn may_be_excused(&self, refusal: &Refusal) -> bool {
        refusal.is_of_a_taken_id() || self.prepared.iter().any(|it| Some(it.name()) == refusal.index_of_taken_key())
    }

    /// Whether something that the dump did not bring holds one of its keys. The holders that it did bring are added to `sharers`.
    fn has_rival(&self, client: &mut Client, document: &RawDocument, sharers: &mut Sharers) -> Result<bool> {
        for index in &self.prepared {
            for key in index.keys_of(document) {
                let mut is_held = false;
                let own = index.find_holder(client, (document, &key), |holder| {
                    is_held = true;
                    self.inserted.contains(&self.hash(holder))
                })?;
                match own {
                    Some(own) => _ = sharers.insert(self.hash(&own), id_of(&own)?),
                    None if is_held => return Ok(true),
                    None => {}
                }
            }
        }
        if self.has_collated_id(document) {
            let find = rawdoc! {"find": self.collection.as_str(), "filter": {"_id": {"$eq": id_of(document)?}}};
            let mut cursor = client.open(&self.database, &find)?;
            while let Some(namesakes) = cursor.next(client, &rawdoc! {})? {
                for namesake in namesakes {
                    if !self.inserted.contains(&self.hash(namesake)) {
                        cursor.close(client);
                        return Ok(true);
                    }
                    sharers.insert(self.hash(namesake), id_of(namesake)?);
                }
            }
        }
        Ok(false)
    }

    /// Inserts the documents at these places, as they were stored if it is given `sharers`.
    fn send(
        &mut self,
        client: &mut Client,
        documents: &[RawDocumentBuf],
        places: &[usize],
        sharers: Option<&Sharers>,
    ) -> Result<Refusals> {
        let names = (self.database.as_str(), self.collection.as_str());
        let refusals = insert_some(documents, places, |batch| match sharers {
            Some(sharers) => {
                client.insert_beside(names, batch, self.mode, &RawArrayBuf::from_iter(sharers.values()), None)
            }
            None => client.insert(names, batch, self.mode),
        })?;
        self.remember(documents, places, &refusals);
        Ok(refusals)
    }

    /// Notes which of the documents that were sent have been inserted.
    fn remember(&mut self, documents: &[RawDocumentBuf], sent: &[usize], refusals: &Refusals) {
        let refused = BTreeSet::from_iter(refusals.iter().map(|(place, _)| *place));
        let stop = refused.first().filter(|_| self.mode.ordered);
        for place in sent.iter().take_while(|&place| Some(place) != stop).filter(|place| !refused.contains(place)) {
            if !self.prepared.is_empty() || self.has_collated_id(&documents[*place]) {
                self.inserted.insert(self.hash(&documents[*place]));
            }
        }
    }

    fn has_collated_id(&self, document: &RawDocument) -> bool {
        use bson::RawBsonRef::{Document, String, Symbol};
        self.is_collated && matches!(field(document, "_id"), Some(String(_) | Symbol(_) | Document(_)))
    }

    fn hash(&self, document: &RawDocument) -> u64 {
        self.hasher.hash_one(document.as_bytes())
    }
}

fn id_of(document: &RawDocument) -> Result<RawBson> {
    Ok(field(document, "_id").context("a document has no _id")?.into())
}
