//! From a projection document to rules.

use super::{Level, Projection, Rule};
use crate::{
    Filter, Result,
    expression::Expression,
    filter::Parser as FilterParser,
    path,
    validate::DEPTH_MAX,
    value::{Kind, Value},
    work,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dialect {
    /// Adds `$slice`, `$elemMatch` and the positional operator to `Project`.
    Find,
    Project,
    /// Every value is an expression, and all other fields stay.
    AddFields,
}

/// Each field of a document is looked up among the rules in turn, so their number must be bounded.
const RULES_MAX: usize = 10_000;

struct Parser {
    dialect: Dialect,
    root: Level,
    /// Whether the projection lists what to drop. Unknown until a field other than `_id` shows it.
    excludes: Option<bool>,
    positional: Option<Box<str>>,
    has_item_match: bool,
    has_slice: bool,
    has_measure: bool,
}

impl Projection {
    pub(crate) fn parse_as(projection: Value, dialect: Dialect) -> Result<Self> {
        let mut parser = Parser {
            dialect,
            root: Level::default(),
            excludes: None,
            positional: None,
            has_item_match: false,
            has_slice: false,
            has_measure: false,
        };
        for (path, value) in projection.fields() {
            parser.field(path, value)?;
        }
        let Parser { mut root, excludes, positional, has_item_match, has_slice, has_measure, .. } = parser;
        ensure!(!(has_item_match && positional.is_some()), 31255, "Cannot specify positional operator and $elemMatch.");
        let includes_id = matches!(root.rule(b"_id"), Some(Rule::Include));
        // By itself, metadata is added to the whole of a found document, and replaces the whole of a pipeline's.
        let excludes = excludes.or((has_measure && dialect == Dialect::Project).then_some(false));
        let keeps_others =
            dialect == Dialect::AddFields || excludes.unwrap_or(!includes_id && (has_slice || !has_item_match));
        if !keeps_others && root.rule(b"_id").is_none() {
            root.rules.push(("_id".into(), Rule::Include));
        }
        Ok(Self { root, keeps_others, positional, follows_rewriting: false })
    }
}

impl Parser {
    fn field(&mut self, path: &str, value: Value) -> Result<()> {
        work::charge(work::ENTRY_WORK + 2 * path.len());
        if self.dialect == Dialect::Find {
            if let Some(array) = path.strip_suffix(".$") {
                return self.positional(array, value);
            }
            ensure!(
                !path.contains(".$."),
                31394,
                "As of 4.4, it's illegal to specify positional operator in the middle of a path."
            );
        }
        path::check(path)?;
        let adds = self.dialect == Dialect::AddFields;
        if value.is_document() && !value.is_operator() && !(adds && value.is_empty()) {
            ensure!(
                !value.is_empty(),
                51270,
                "An empty sub-projection is not a valid value. Found empty object at path {path}"
            );
            return value.fields().try_for_each(|(name, value)| {
                ensure!(
                    self.dialect == Dialect::Find || !name.contains('.'),
                    40183,
                    "cannot use dotted field name '{name}' in a sub object"
                );
                self.field(&format!("{path}.{name}"), value)
            });
        }
        if !adds && is_flag(value) {
            self.insert(path, if value.is_true() { Rule::Include } else { Rule::Exclude })?;
            return if path == "_id" { Ok(()) } else { self.settle(path, value.is_true()) };
        }
        let rule = if let Some(rule) = self.find_operator(path, value)? {
            rule
        } else if value.str().and_then(|text| text.strip_prefix('$')).is_some_and(crate::metadata::Measure::is_field) {
            self.has_measure = true;
            Rule::Computed(Expression::parse(value)?)
        } else {
            let expression = Expression::parse(value)?;
            if self.excludes.replace(false) == Some(true) {
                let code = if value.is_document() { 31252 } else { 31310 };
                if !value.is_document() {
                    // MongoDB names a collision first.
                    self.insert(path, Rule::Computed(expression))?;
                }
                bail!({ code }, "Cannot use an expression on field {path} in exclusion projection");
            }
            Rule::Computed(expression)
        };
        self.insert(path, rule)
    }

    /// The first field included or excluded decides which the projection does.
    fn settle(&mut self, path: &str, include: bool) -> Result<()> {
        if self.excludes.replace(!include) == Some(include) {
            ensure!(include, 31254, "Cannot do exclusion on field {path} in inclusion projection");
            bail!(31253, "Cannot do inclusion on field {path} in exclusion projection");
        }
        Ok(())
    }

    fn positional(&mut self, array: &str, value: Value) -> Result<()> {
        ensure!(!value.is_document(), 31271, "positional projection cannot be used with an expression or sub object");
        ensure!(is_flag(value), 31308, "positional projection cannot be used with a literal");
        ensure!(value.is_true(), 31395, "positional projection cannot be used with exclusion");
        ensure!(self.positional.is_none(), 31276, "Cannot specify more than one positional projection per query.");
        ensure!(!self.has_item_match, 31256, "Cannot specify positional operator and $elemMatch.");
        path::check(array)?;
        self.positional = Some(array.into());
        self.insert(array, Rule::Include)?;
        self.settle(array, true)
    }

    fn find_operator(&mut self, path: &str, value: Value) -> Result<Option<Rule>> {
        if self.dialect != Dialect::Find || !value.is_document() || value.len() != 1 {
            return Ok(None);
        }
        let operand = value.item(0);
        Ok(match value.first_key() {
            // Any other `$slice` may be the expression of that name.
            Some("$slice") => slice(operand).inspect(|_| self.has_slice = true),
            Some("$elemMatch") => {
                ensure!(
                    operand.is_document(),
                    31274,
                    "elemMatch: Invalid argument, object required, but got {}",
                    operand.kind
                );
                ensure!(!path.contains('.'), 31275, "Cannot use $elemMatch projection on a nested field.");
                self.has_item_match = true;

                Some(Rule::ItemMatch(Filter::of(FilterParser::path(path, value)?)))
            }
            _ => None,
        })
    }

    fn insert(&mut self, path: &str, rule: Rule) -> Result<()> {
        ensure!(path::depth(path) <= DEPTH_MAX, Overflow, "FieldPath is too long");
        let collision =
            |code| error!(if self.dialect == Dialect::AddFields { 40176 } else { code }, "Path collision at {path}");
        let mut level = &mut self.root;
        let mut rest = path;
        loop {
            ensure!(level.rules.len() < RULES_MAX, BadValue, "a projection may name at most {RULES_MAX} fields");
            level.computes |= rule.computes();
            let (name, deeper) = path::split(rest);
            let known = level.place(name.as_bytes());
            let Some(deeper) = deeper else {
                level.rules.push((name.into(), rule));
                return known.map_or(Ok(()), |_| Err(collision(31250)));
            };
            let index = known.unwrap_or_else(|| {
                level.rules.push((name.into(), Rule::Nested(Level::default())));
                level.rules.len() - 1
            });
            let Rule::Nested(nested) = &mut level.rules[index].1 else { return Err(collision(31249)) };
            (level, rest) = (nested, deeper);
        }
    }
}

fn is_flag(value: Value) -> bool {
    value.kind == Kind::Bool || value.number().is_some()
}

fn slice(operand: Value) -> Option<Rule> {
    let whole = |value: Value| Some(value.number()?.saturated().clamp(i32::MIN.into(), i32::MAX.into()));
    if let Some(count) = whole(operand) {
        return Some(Rule::Slice { skip: count.min(0), limit: count.unsigned_abs() as usize });
    }
    let (skip, limit) = (whole(operand.item(0))?, whole(operand.item(1))?);
    (operand.is_array() && operand.len() == 2 && limit > 0).then_some(Rule::Slice { skip, limit: limit as usize })
}
