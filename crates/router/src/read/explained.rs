//! From a command that is to be explained, perhaps on a view, to the query that it would send to the groups.

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Collation, Needs, Source, Variables, trusted};
use waybill_protocol::{Document, Yield};

use super::commands::{Find, values_at};
use super::results::shared;
use super::views::stages_of;
use crate::error::Result;
use crate::operation::{Operation, perform};

/// What a command does with the matches of its query.
pub enum Purpose {
    Find,
    Count,
    Distinct(String),
    /// The query then has only a hint and a collation.
    Aggregate(Vec<Document>),
}

pub enum Explained {
    Query {
        /// Of a collection.
        namespace: String,
        find: Find,
        needs: Needs,
        /// As in `Source`, if it runs as a pipeline.
        split: Option<[Vec<RawDocumentBuf>; 2]>,
    },
    /// The user may read the view, but not its collection. Which groups are asked, which plan wins and how much it examines
    /// all depend on what the view hides, so there is only the command itself, as stages on the view.
    View { stages: Vec<Document>, collation: Option<Collation> },
}

impl Operation {
    pub async fn explained(&mut self, namespace: &str, find: Find, purpose: Purpose) -> Result<Explained> {
        perform!(self, async {
            let view = match self.current_route(namespace).await {
                Err(it) if it.code == Code::CommandNotSupportedOnView => Some(self.resolve_met_view(namespace).await?),
                route => route.map(|_| None)?,
            };
            let projected = |find: &Find| find.projection.clone().map_or(Yield::Documents, Yield::Projected);
            let mut stages = stages_of(&find.query, find.skip, find.limit);
            let yields = match &purpose {
                Purpose::Find => {
                    stages.extend(
                        find.projection.as_ref().map(|it| shared(rawdoc! { "$project": trusted(it).to_owned() })),
                    );
                    Some(projected(&find))
                }
                Purpose::Count => {
                    stages.push(shared(rawdoc! { "$count": "n" }));
                    Some(Yield::Total)
                }
                Purpose::Distinct(path) => Some(values_at(path)?),
                Purpose::Aggregate(own) => {
                    stages.clone_from(own);
                    None
                }
            };
            let (mut namespace, mut collation) =
                (namespace.to_owned(), Collation::of_filter(trusted(&find.query.filter)));
            let (mut all, mut hint) = (RawArrayBuf::new(), find.query.hint.clone());
            match (view, yields) {
                (None, Some(yields)) => {
                    return Ok(Explained::Query { namespace, find: find.clone(), needs: yields.needs(), split: None });
                }
                (None, None) => {}
                (Some(view), _) => {
                    hint = self.hint_beneath(&view, hint)?;
                    if !self.sees_beneath(&view) {
                        stages.truncate(stages.len() - usize::from(matches!(purpose, Purpose::Count)));
                        return Ok(Explained::View { stages, collation });
                    }
                    all = super::aggregate::bind(&Variables::new(None, self.time())?, &self.stages_of_view(&view))?;
                    (collation, namespace) = (view.collation_for(collation)?, view.source);
                }
            }
            stages.iter().for_each(|stage| all.push(trusted(stage)));
            let mut source = Source::of(&namespace, &all)?;
            source.filter = collation.map(|it| it.attach(&source.filter)).unwrap_or(source.filter);
            let split = Some(std::mem::take(&mut source.split));
            let (find, saving) = Find::of_source(source, hint);
            Ok(Explained::Query { namespace, needs: saving.applied_to(projected(&find)).needs(), find, split })
        })
    }
}
