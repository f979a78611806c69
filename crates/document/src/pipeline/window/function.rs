//! One output of `$setWindowFields`: which function, of what, over which window.

use super::{
    Column, Row,
    bounds::{Bound, Bounds, unit_of},
    fold::{Addition, Area, Counted, Fold, Moments, Spread},
    frame::{Frame, Summary},
    interpolation::Interpolation,
    ordered::{Percentiles, Pick, Ranked},
    positional::{Part, Rows, Running},
};
use crate::{
    Code, Error, Result, Sort,
    accumulator::Accumulator,
    expression::{Expression, Names, OPTIONAL, Scope, check_distinct_names, follow},
    key,
    percentile::Fractions,
    pipeline::output::Selection,
    value::{Number, Value, ValueBuf},
};

pub(super) struct Function {
    input: Expression,
    method: Method,
    key: Key,
    bounds: Bounds,
    /// The one path that is sorted by, if its value is needed.
    position: Option<Box<str>>,
}

enum Method {
    Add(Addition),
    Spread(Spread),
    Integrate(Option<i64>),
    Pick(Pick),
    Percentiles(Fractions),
    Part(Part),
    Running(Running),
    Interpolate,
}

/// What a `Row`'s key comes from.
enum Key {
    None,
    /// The input, unless that is missing.
    Present,
    /// The input, unless that is null or missing.
    NonNull,
    By(Sort),
    /// The stage's `sortBy`.
    Place,
}

const PARSING: i32 = Code::FailedToParse.0;

impl Function {
    pub(super) fn parse(spec: Value, sort: Option<&Sort>, is_trial: bool) -> Result<Self> {
        let mut operators = spec.fields().filter(|(name, _)| *name != "window");
        let (true, Some((name, operand)), None) = (spec.is_document(), operators.next(), operators.next()) else {
            bail!(FailedToParse, "an output must be an object with one window function and perhaps a 'window': {spec}")
        };
        check_distinct_names(name, spec)?;
        let (window, sorted_by) = (spec.get("window"), sort.map_or(0, |sort| sort.fields.len()));
        let mut function = match name {
            "$rank" | "$denseRank" | "$documentNumber" => {
                ensure!(window.is_missing(), 5371601, "{name} takes no 'window'");
                ensure!(operand == Value::EMPTY_DOCUMENT, 5371603, "{name} takes no arguments, i.e. {name}: {{}}");
                ensure!(sorted_by == 1, 5371602, "{name} needs a 'sortBy' of one field");
                Self::rank(name)
            }
            "$shift" | "$expMovingAvg" | "$locf" | "$linearFill" => {
                ensure!(window.is_missing(), FailedToParse, "{name} takes no 'window'");
                ensure!(name != "$linearFill" || sorted_by == 1, 605001, "{name} needs a 'sortBy' of one field");
                ensure!(name == "$locf" || sorted_by > 0, FailedToParse, "{name} needs a 'sortBy'");
                Self::without_window(name, operand)?
            }
            _ => Self { bounds: Bounds::parse(window, sort)?, ..Self::with_window(name, operand, is_trial)? },
        };
        let is_calculus = matches!(name, "$derivative" | "$integral");
        ensure!(!is_calculus || sorted_by == 1, FailedToParse, "{name} needs a 'sortBy' of one field");
        ensure!(name != "$derivative" || !window.is_missing(), FailedToParse, "$derivative needs a 'window'");
        ensure!(name != "$mergeObjects" || !function.bounds.slides(), 5461500, "{name} needs an unbounded lower bound");
        if is_calculus || name == "$linearFill" || function.bounds.is_range {
            function.position = sort.and_then(|sort| sort.paths().next()).map(Box::from);
        }
        Ok(function)
    }

    fn new(input: Expression, method: Method, key: Key) -> Self {
        Self { input, method, key, bounds: Bounds::SO_FAR, position: None }
    }

    fn count() -> Self {
        Self::new(Expression::Constant(1.into()), Method::Add(Addition::Sum), Key::None)
    }

    fn rank(name: &str) -> Self {
        let rank = Running::Rank { is_dense: name == "$denseRank", seen: 0, rank: 0, key: Vec::new() };
        match name {
            "$documentNumber" => Self::count(),
            _ => Self { method: Method::Running(rank), key: Key::Place, ..Self::count() },
        }
    }

    fn without_window(name: &str, operand: Value) -> Result<Self> {
        const SHIFT: Names =
            Names::new(&[("output", PARSING), ("by", PARSING), ("default", OPTIONAL)], PARSING, PARSING);
        const SMOOTH: Names = Names::new(&[("input", PARSING), ("N", OPTIONAL), ("alpha", OPTIONAL)], PARSING, PARSING);
        let of = |input, method| Expression::parse(input).map(|input| Self::new(input, method, Key::None));
        match name {
            "$locf" => of(operand, Method::Running(Running::Carried(ValueBuf::null()))),
            "$linearFill" => of(operand, Method::Interpolate),
            "$shift" => {
                let given = SHIFT.read(name, operand)?;
                let by = given[1]
                    .small_integer()
                    .ok_or_else(|| error!(FailedToParse, "$shift's 'by' must be an integer"))?;
                let default = Expression::parse(given[2])?.constant()?;
                let default = default.ok_or_else(|| error!(FailedToParse, "$shift's 'default' must be a constant"))?;
                let bounds = Bounds::documents(Bound::Offset(by.into()), Bound::Offset(by.into()));
                Ok(Self { bounds, ..of(given[0], Method::Part(Part::First(default)))? })
            }
            _ => {
                let given = SMOOTH.read(name, operand)?;
                let is_weight = |alpha: &Number| alpha.to_double() > 0.0 && alpha.to_double() < 1.0;
                let of_count = |count: i64| {
                    Number::Decimal(Number::Int(2).to_decimal()).over(Number::Long(count).plus(Number::Int(1)))
                };
                let weight = match (given[1].present(), given[2].present()) {
                    (Some(count), None) => count.integer().filter(|count| *count > 0).map(of_count),
                    (None, Some(alpha)) => alpha.number().filter(is_weight),
                    _ => None,
                };
                let Some(weight) = weight else {
                    bail!(FailedToParse, "{name} needs either a positive integer 'N', or an 'alpha' between 0 and 1")
                };
                of(given[0], Method::Running(Running::smoothed(weight)))
            }
        }
    }

    fn with_window(name: &str, operand: Value, is_trial: bool) -> Result<Self> {
        let spread = Spread { is_covariance: name.starts_with("$cov"), is_of_sample: name.ends_with("Samp") };
        let (input, method, key) = match name {
            "$count" => {
                ensure!(
                    operand == Value::EMPTY_DOCUMENT,
                    FailedToParse,
                    "$count takes no arguments, i.e. $count: {{}}"
                );
                return Ok(Self::count());
            }
            "$sum" => (operand, Method::Add(Addition::Sum), Key::None),
            "$avg" => (operand, Method::Add(Addition::Mean), Key::None),
            "$stdDevPop" | "$stdDevSamp" | "$covariancePop" | "$covarianceSamp" => {
                (operand, Method::Spread(spread), Key::None)
            }
            "$min" => (operand, Method::Pick(Pick::First(None)), Key::NonNull),
            "$max" => (operand, Method::Pick(Pick::Last(None)), Key::NonNull),
            "$addToSet" => (operand, Method::Pick(Pick::Distinct), Key::Present),
            "$first" => (operand, Method::Part(Part::First(ValueBuf::null())), Key::None),
            "$last" => (operand, Method::Part(Part::Last), Key::None),
            "$push" => (operand, Method::Part(Part::All), Key::None),
            "$mergeObjects" => {
                (operand, Method::Running(Running::Merged(Accumulator::Merge(Default::default()), 0)), Key::None)
            }
            "$median" | "$percentile" => {
                let (fractions, input) = Fractions::parse(name, operand, PARSING)?;
                (input, Method::Percentiles(fractions), Key::None)
            }
            "$derivative" | "$integral" => {
                let given =
                    Names::new(&[("input", PARSING), ("unit", OPTIONAL)], PARSING, PARSING).read(name, operand)?;
                let millis =
                    |unit| unit_of(unit)?.millis().ok_or_else(|| error!(5490710, "'unit' must be a week or less"));
                let unit = given[1].present().map(millis).transpose()?;
                (
                    given[0],
                    if name == "$integral" { Method::Integrate(unit) } else { Method::Part(Part::Slope(unit)) },
                    Key::None,
                )
            }
            "$firstN" | "$lastN" | "$minN" | "$maxN" | "$top" | "$bottom" | "$topN" | "$bottomN" => {
                return Self::selection(name, Selection::parse(name, operand)?, is_trial);
            }
            "$concatArrays" | "$setUnion" | "$minMaxScaler" => {
                return Err(Error::unsupported(format_args!("the {name} window function")));
            }
            _ => bail!(FailedToParse, "Unrecognized window function, {name}"),
        };
        Ok(Self::new(Expression::parse(input)?, method, key))
    }

    fn selection(name: &str, Selection { input, sort, count }: Selection, is_trial: bool) -> Result<Self> {
        let constant = |count: Expression| {
            let count = count.constant()?.or_else(|| is_trial.then(|| 1.into()));
            let count = count.ok_or_else(|| error!(5787902, "{name}'s 'n' must be a constant"))?;
            crate::expression::positive_count(count.view())
        };
        let count = count.map(constant).transpose()?;
        let method = match (name, count) {
            ("$firstN", Some(count)) => Method::Part(Part::FirstN(count)),
            ("$lastN", Some(count)) => Method::Part(Part::LastN(count)),
            ("$maxN", Some(count)) => Method::Pick(Pick::Greatest(count)),
            ("$bottom" | "$bottomN", _) => Method::Pick(Pick::Last(count)),
            _ => Method::Pick(Pick::First(count)),
        };
        let by_value = if matches!(method, Method::Pick(_)) { Key::NonNull } else { Key::None };
        Ok(Self::new(input, method, sort.map_or(by_value, Key::By)))
    }

    pub(super) fn needs_whole_partition(&self) -> bool {
        matches!(self.bounds.upper, Bound::Unbounded)
    }

    /// For a new partition.
    pub(super) fn start(&self) -> Box<dyn Column> {
        let slides = self.bounds.slides();
        let summary: Box<dyn Summary> = match &self.method {
            Method::Interpolate => return Box::new(Interpolation::default()),
            Method::Add(addition) => Box::new(Fold::<Counted>::new(*addition, slides)),
            Method::Spread(spread) => Box::new(Fold::<Moments>::new(*spread, slides)),
            Method::Integrate(unit) => Box::new(Fold::<Area>::new(*unit, slides)),
            Method::Pick(pick) => Box::new(Ranked::new(*pick, slides)),
            Method::Percentiles(fractions) => Box::new(Percentiles::new(fractions.clone(), slides)),
            Method::Part(part) => Box::new(Rows::new(part.clone(), slides)),
            Method::Running(start) => Box::new(start.clone()),
        };
        Box::new(Frame::new(self.bounds, summary))
    }

    pub(super) fn row(&self, scope: &Scope, sort_key: &[u8]) -> Result<Row> {
        let value = self.input.evaluate(scope)?;
        let key = match &self.key {
            Key::Present if !value.view().is_missing() => key::of(value.view()),
            Key::NonNull if !value.view().is_nullish() => key::of(value.view()),
            Key::By(sort) => sort.key_of_expressions(scope.root)?,
            Key::Place => sort_key.to_vec(),
            _ => Vec::new(),
        };
        let position = self.position.as_deref().map_or_else(ValueBuf::missing, |path| follow(scope.root, Some(path)));
        Ok(Row { position, value, key })
    }

    pub(super) fn paths<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> bool {
        if let Key::By(sort) = &self.key {
            sort.paths().for_each(&mut *visit);
        }
        self.input.paths(visit)
    }
}
