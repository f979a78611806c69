//! The stages that turn one document into another, which are also those that an update may use.

use bson::RawDocumentBuf;

use super::{
    Context,
    chain::{Locality, Reads, Stage},
    holes::{ANY, Touched, visible},
    stages,
};
use crate::{
    Filter, Projection, Result,
    expression::{Draws, Expression, Scope},
    path,
    projection::Dialect,
    value::{Value, ValueBuf},
};

#[derive(Clone, Debug)]
pub(crate) enum Reshape {
    Project(Projection),
    Replace(Expression),
}

impl Reshape {
    /// Nothing if the stage is of another kind.
    pub(super) fn parse(name: &str, operand: Value) -> Result<Option<Self>> {
        Ok(Some(match name {
            "$project" => {
                ensure!(operand.is_document(), 15969, "$project specification must be an object");
                ensure!(!operand.is_empty(), 51272, "projection specification must have at least one field");
                Self::Project(Projection::parse_as(operand, Dialect::Project)?)
            }
            "$addFields" | "$set" => {
                ensure!(
                    operand.is_document(),
                    40272,
                    "{name} specification stage must be an object, got {}",
                    operand.kind
                );
                Self::Project(Projection::parse_as(operand, Dialect::AddFields)?)
            }
            "$unset" => Self::Project(Projection::parse_as(exclusions(operand)?.view(), Dialect::Project)?),
            "$replaceWith" => Self::Replace(Expression::parse(operand)?),
            "$replaceRoot" => {
                ensure!(operand.is_document(), 40229, "expected an object as specification for $replaceRoot stage");
                ensure!(
                    operand.fields().all(|(name, _)| name == "newRoot"),
                    40415,
                    "$replaceRoot takes only 'newRoot'"
                );
                ensure!(
                    !operand.is_empty(),
                    40414,
                    "BSON field '$replaceRoot.newRoot' is missing but a required field"
                );
                Self::Replace(Expression::parse(operand.item(0))?)
            }
            _ => return Ok(None),
        }))
    }

    pub(crate) fn parse_update(pipeline: Value) -> Result<Vec<Self>> {
        let stage = |(name, operand)| match Self::parse(name, operand)? {
            Some(stage) => Ok(stage),
            None => {
                if !matches!(name, "$out" | "$merge") {
                    stages::parse(&[(name, operand)], &Context::outermost(Default::default()))?;
                }
                bail!(InvalidOptions, "{name} is not allowed to be used within an update")
            }
        };
        let mut stages = stages::split(pipeline)?.into_iter().map(stage).collect::<Result<Vec<_>>>()?;
        stages.iter_mut().skip_while(|stage| !stage.rewrites()).skip(1).for_each(|it| it.follow_rewriting(|| None));
        Ok(stages)
    }

    /// Whether MongoDB's result is no longer stored BSON, or a part of that.
    pub(super) fn rewrites(&self) -> bool {
        match self {
            Self::Project(projection) => !projection.is_bare(),
            Self::Replace(expression) => !matches!(expression, Expression::Path(..)),
        }
    }

    /// As `Projection::follow_rewriting`.
    pub(super) fn follow_rewriting(&mut self, whole: impl FnOnce() -> Option<Vec<String>>) {
        if let Self::Project(projection) = self {
            projection.follow_rewriting(whole);
        }
    }

    /// An update's stages. As in MongoDB, a field that one removes and a later one sets may return to its old place.
    pub(crate) fn apply_all(stages: &[Self], document: Value, now: bson::DateTime) -> Result<RawDocumentBuf> {
        let (mut current, mut with_holes) = (crate::trusted(document.bytes).to_owned(), None);
        let draws = Draws::of(document);
        for stage in stages {
            let scope = Scope::new((&current).into(), Some(now)).drawing(&draws);
            (current, with_holes) = if stages.len() > 1 {
                let next = stage.apply_with_holes(with_holes.as_ref().unwrap_or(&current).into(), &scope)?;
                (Value::from(&next).without_holes(), Some(next))
            } else {
                (stage.apply(&scope)?, None)
            };
        }
        Ok(current)
    }

    fn apply(&self, scope: &Scope) -> Result<RawDocumentBuf> {
        match self {
            Self::Project(projection) => projection.apply_in(scope, &Filter::default()),
            Self::Replace(expression) => new_root(expression.evaluate(scope)?),
        }
    }

    /// `scope` has the same document without its holes.
    fn apply_with_holes(&self, document: Value, scope: &Scope) -> Result<RawDocumentBuf> {
        match self {
            Self::Project(projection) => projection.apply_with_holes(document, scope),
            Self::Replace(expression) => new_root(expression.evaluate_with_holes(scope, document)?),
        }
    }
}

fn new_root(root: ValueBuf) -> Result<RawDocumentBuf> {
    let document = root.view().document().map(ToOwned::to_owned);
    document.ok_or_else(|| {
        error!(40228, "'newRoot' expression must evaluate to an object, but resulting value was: {root}")
    })
}

fn exclusions(paths: Value) -> Result<ValueBuf> {
    ensure!(paths.is_array() || paths.str().is_some(), 31002, "$unset specification must be a string or an array");
    ensure!(!paths.is_array() || !paths.is_empty(), 31119, "$unset specification must have at least one field");
    let paths: Option<Vec<_>> = paths.items_or_self().map(Value::str).collect();
    let paths = paths.ok_or_else(|| error!(31120, "$unset specification must contain only string values"))?;
    paths.iter().try_for_each(|path| path::check(path))?;
    let exclude = ValueBuf::from(false);
    Ok(ValueBuf::document(paths.into_iter().map(|path| (path, exclude.view()))))
}

/// One in an aggregation.
pub(super) struct Reshaping {
    reshape: Reshape,
    has_holes: bool,
}

impl From<Reshape> for Reshaping {
    fn from(reshape: Reshape) -> Self {
        Self { reshape, has_holes: false }
    }
}

impl Stage for Reshaping {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let input = visible(&document, self.has_holes);
        let scope = Scope::new((&*input).into(), None);
        if self.has_holes {
            self.reshape.apply_with_holes((&document).into(), &scope)
        } else {
            self.reshape.apply(&scope)
        }
        .map(Some)
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(match &self.reshape {
            Reshape::Project(projection) => Touched {
                leaves: projection.changed_names().collect(),
                fills: projection.set_names().collect(),
                copies: projection.expressions(),
            },
            Reshape::Replace(expression) => Touched {
                leaves: Vec::from_iter(expression.may_leave_holes().then_some(ANY)),
                fills: Vec::new(),
                copies: vec![(ANY, expression)],
            },
        })
    }

    fn expect_holes(&mut self) {
        self.has_holes = true;
    }

    fn whole_paths(&self, paths: &mut Vec<String>) -> bool {
        matches!(&self.reshape, Reshape::Project(projection) if projection.whole_paths(paths))
    }

    fn locality(&self) -> Locality {
        Locality::Anywhere
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        match &self.reshape {
            Reshape::Project(projection) if projection.keeps_others() => {
                Reads::AtLeast.if_known(projection.paths(visit))
            }
            Reshape::Project(projection) => Reads::Only.if_known(projection.paths(visit)),
            Reshape::Replace(expression) => Reads::Only.if_known(expression.paths(visit)),
        }
    }
}
