//! Views: named pipelines over another collection or view of the same database.
//!
//! A view has no documents and no groups. It is kept in the options of an entry that is `Dropped`, so to everything
//! that moves, measures or serves collections, its name is simply unused.

use std::collections::{BTreeMap, BTreeSet};

use bson::raw::CStr;
use bson::{DateTime, RawArray, RawArrayBuf, RawDocument, RawDocumentBuf, cstr};
use waybill_document::{
    Access, Code, Collation, Environment, Error, NO_METADATA, Pipeline, Resources, Result, UpdateContext, Variables,
    namespaces, trusted,
};
use waybill_protocol::{Collection, CollectionId, CollectionRef, Document, GroupId, Install, Term, Timestamp};

use crate::fields::{list, shared};
use crate::packing::check_new_options;
use crate::{CollectionEntry, Stage, check_namespace, database_of};

const WAS_VIEW: &CStr = cstr!("wasView");

const UNKNOWN_STAGE: Code = Code(40324);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// A collection's name, without its database.
    pub source: String,
    pub stages: Vec<Document>,
    /// It does not inherit its collection's, and no query may give another.
    pub collation: Collation,
}

/// The groups that can each tell a router, in the catalog's place, that a view is still as it was. They all drop `token`,
/// the id of a collection that is never written, before the view is changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewHolders {
    pub groups: BTreeSet<GroupId>,
    pub token: CollectionId,
    /// For each that had been vouched for before it was given the token: a term that it had reached by then.
    pub eras: BTreeMap<GroupId, Term>,
}

impl ViewHolders {
    /// Whether a group that answers in this term may have dropped the token, and forgotten that.
    pub fn may_have_forgotten(&self, group: GroupId, term: Term) -> bool {
        term.was_vouched_since(self.eras.get(&group).copied().unwrap_or_default())
    }

    /// The token's only version.
    pub fn reference(&self) -> CollectionRef {
        CollectionRef { id: self.token, version: 1 }
    }
}

impl View {
    pub fn new(source: impl Into<String>, stages: Vec<Document>) -> Self {
        Self { source: source.into(), stages, collation: Collation::SIMPLE }
    }

    /// As `listCollections` shows it.
    pub fn to_options(&self) -> RawDocumentBuf {
        let pipeline: RawArrayBuf = self.stages.iter().map(|stage| trusted(stage)).collect();
        let mut options = bson::rawdoc! { "viewOn": self.source.as_str(), "pipeline": pipeline };
        if !self.collation.is_simple() {
            options.append(cstr!("collation"), self.collation.to_document());
        }
        options
    }

    /// Whether it may be defined under this name. The time and the resources are only for parsing its stages.
    pub fn check(&self, namespace: &str, time: UpdateContext, resources: Resources) -> Result<()> {
        check_new_options(&self.to_options())?;
        self.check_stages(namespace, time, resources)
    }

    /// Whether it can be read.
    pub fn check_stages(&self, namespace: &str, time: UpdateContext, resources: Resources) -> Result<()> {
        self.check_reach(namespace)?;
        match self.parse(namespace, &self.stages_at(time)?, resources) {
            Err(error) if error.code == NO_METADATA => Ok(()),
            checked => checked,
        }
    }

    /// Whether it may come back from a backup. Stages that parsed at another time, or in an earlier release, may not parse
    /// now. That must fail only those who read the view, so it is enough that each is a known kind of stage.
    pub fn check_restored(&self, namespace: &str, resources: Resources) -> Result<()> {
        self.check_reach(namespace)?;
        let time =
            UpdateContext { now: DateTime::from_millis(0), timestamp: bson::Timestamp { time: 0, increment: 0 } };
        match self.stages_at(time).and_then(|stages| self.parse(namespace, &stages, resources)) {
            Err(error) if error.code == UNKNOWN_STAGE => Err(error),
            _ => Ok(()),
        }
    }

    fn check_reach(&self, namespace: &str) -> Result<()> {
        let database = database_of(namespace);
        let source = format!("{database}.{}", self.source);
        check_namespace(namespace).and_then(|()| check_namespace(&source))?;
        // Whoever may read a view's database may read all that the view does.
        let mut reached = namespaces(database, self.stages.iter().map(|stage| trusted(stage)));
        reached.push((source.clone(), Access::Read));
        let is_open = |name: &str| database_of(name) == database && !name[database.len()..].starts_with(".system.");
        if let Some((name, _)) = reached.iter().find(|(name, access)| *access != Access::Read || !is_open(name)) {
            let message = format!("a view may only read the ordinary collections of its own database, not use {name}");
            return Err(Error::new(Code::OptionNotSupportedOnView, message));
        }
        Ok(())
    }

    fn stages_at(&self, time: UpdateContext) -> Result<RawArrayBuf> {
        let (variables, mut stages) = (Variables::new(None, time)?, RawArrayBuf::new());
        for stage in &self.stages {
            stages.push(variables.bind_stage(trusted(stage))?.as_deref().unwrap_or(trusted(stage)));
        }
        Ok(stages)
    }

    fn parse(&self, namespace: &str, stages: &RawArray, resources: Resources) -> Result<()> {
        let database = database_of(namespace).to_owned();
        let source = format!("{database}.{}", self.source);
        let environment = Environment { database, resources, collation: self.collation, ..Environment::default() };
        Pipeline::parse(Some(&source), stages, environment).map(drop)
    }

    pub fn from_options(options: &RawDocument) -> Result<Self> {
        let stages = list(options, "pipeline", |stage| stage.as_document().map(shared))?;
        let collation = Collation::of_options(options)?.unwrap_or_default();
        Ok(Self { source: options.get_str("viewOn")?.to_owned(), stages, collation })
    }
}

impl CollectionEntry {
    /// Absent if the entry is abridged, too.
    pub fn view(&self) -> Option<View> {
        (self.stage == Stage::Dropped && !self.is_abridged).then(|| View::from_options(trusted(&self.options)).ok())?
    }

    /// What its view is on. Even an abridged entry has this.
    pub fn view_source(&self) -> Option<&str> {
        trusted(&self.options).get_str("viewOn").ok().filter(|_| self.stage == Stage::Dropped)
    }

    /// Defines or changes the view of an entry that is `Dropped`. Each new view has a new version.
    pub fn with_view(&self, view: &View) -> Self {
        let next = if self.view().is_none() { self.redefined() } else { self.revised() };
        Self { options: shared(&view.to_options()), view_holders: None, ..next }
    }

    /// Gives one of its view's view holders the token, and with it a copy of this entry, which must have been stored.
    pub fn install_token(&self, view_holders: &ViewHolders) -> Install {
        let (CollectionRef { id, version }, namespace) = (view_holders.reference(), self.namespace.clone());
        // It owns no key, so it takes no write, and does not keep its group from closing.
        let token = Collection { version, namespace, ..Collection::blank(id) };
        Install { copy: Some(self.to_copy()), ..Install::of(token) }
    }

    /// The view may still be read at later times than `time`, until this is stored; see `was_view`.
    pub fn without_view(&self, time: Timestamp) -> Self {
        let options = shared(&RawDocumentBuf::from_iter([(WAS_VIEW, true)]));
        Self { options, view_holders: None, placed_at: self.placed_at.max(time), ..self.revised() }
    }

    /// If so, a collection that takes the name must be placed at a time from after this entry was read.
    pub fn was_view(&self) -> bool {
        trusted(&self.options).get_bool(WAS_VIEW).is_ok()
    }
}
