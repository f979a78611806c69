//! Views: named pipelines over another collection or view of the same database.
//!
//! A view has no documents and no groups. It is kept in the options of an entry that is `Dropped`, so to everything
//! that moves, measures or serves collections, its name is simply unused.

use bson::{RawDocument, RawDocumentBuf};
use waybill_document::{Result, trusted};
use waybill_protocol::Document;

use crate::fields::{list, shared};
use crate::{CollectionEntry, Stage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// A collection's name, without its database.
    pub source: String,
    pub stages: Vec<Document>,
}

impl View {
    /// As `listCollections` shows it.
    pub fn to_options(&self) -> RawDocumentBuf {
        let pipeline: bson::RawArrayBuf = self.stages.iter().map(|stage| trusted(stage)).collect();
        bson::rawdoc! { "viewOn": self.source.as_str(), "pipeline": pipeline }
    }

    fn from_options(options: &RawDocument) -> Result<Self> {
        let stages = list(options, "pipeline", |stage| stage.as_document().map(shared))?;
        Ok(Self { source: options.get_str("viewOn")?.to_owned(), stages })
    }
}

impl CollectionEntry {
    pub fn view(&self) -> Option<View> {
        (self.stage == Stage::Dropped).then(|| View::from_options(trusted(&self.options)).ok())?
    }

    /// Defines, changes or removes the view of an entry that is `Dropped`.
    pub fn with_view(&self, view: Option<&View>) -> Self {
        Self { options: shared(&view.map(View::to_options).unwrap_or_default()), ..self.revised() }
    }
}
