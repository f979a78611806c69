//! A plan's bounds as `explain` shows them, such as `[5, 5]` and `("a", "c"]`.
//!
//! Planning keeps only the keys at the ends of an interval. Each came from one of the filter's own values, or from the edge of a type.

use std::collections::BTreeMap;

use super::{
    intervals::Interval,
    range::{after, before},
};
use crate::{
    filter::{Condition, Test},
    key,
    value::{Kind, Value, ValueBuf},
};

const INTERVALS_SHOWN_MAX: usize = 256;

/// How each key reads at the start of an interval, and at its end.
#[derive(Default)]
pub(super) struct Ends(BTreeMap<Vec<u8>, (String, String)>);

impl Ends {
    pub(super) fn of(condition: &Condition, path: &str) -> Self {
        let mut ends = Self::default();
        ends.add_all(condition, path);
        ends.add(vec![1], "[MinKey", "MinKey)");
        ends.add(vec![0xFF], "(MaxKey", "MaxKey]");
        ends.add(vec![Kind::Double.rank() + 1], "[-inf", "-inf)");
        ends.add(vec![key::first_bytes(Kind::Double).end], "(inf", "inf]");
        ends.add_value(Value::NULL);
        for kind in (0..=u8::MAX).filter_map(Kind::from_byte).filter(|&kind| kind != Kind::Missing) {
            let bytes = key::first_bytes(kind);
            ends.add(vec![bytes.start], &format!("[first {kind}"), &format!("first {kind})"));
            ends.add(vec![bytes.end], &format!("(last {kind}"), &format!("last {kind}]"));
        }
        ends
    }

    pub(super) fn describe(&self, intervals: &[Interval]) -> Vec<String> {
        let one = |interval: &Interval| {
            let [start, end] = [&interval.range.start, &interval.range.end].map(|key| self.0.get(&before(key.clone())));
            format!("{}, {}", start.map_or("[...", |it| &it.0), end.map_or("...]", |it| &it.1))
        };
        let more = (intervals.len() > INTERVALS_SHOWN_MAX).then(|| "...".to_owned());
        intervals.iter().take(INTERVALS_SHOWN_MAX).map(one).chain(more).collect()
    }

    fn add_all(&mut self, condition: &Condition, path: &str) {
        match condition {
            Condition::And(all) | Condition::Or(all) => all.iter().for_each(|condition| self.add_all(condition, path)),
            Condition::Not(inner) | Condition::Path(_, Test::ItemMatches(inner) | Test::ItemPasses(inner)) => {
                self.add_all(inner, path)
            }
            Condition::Path(_, Test::Compare(_, value)) => self.add_value(value.view()),
            Condition::Path(_, Test::In(values, _) | Test::All(values)) => self.add_values(values),
            Condition::Path(_, Test::Regex(regex)) => {
                let (key, prefix) = (key::string_prefix(&regex.prefix()), ValueBuf::from(&*regex.prefix()));
                self.add(after(key), &format!("({prefix}..."), &format!("{prefix}...]"));
                self.add_value(prefix.view());
            }
            Condition::Expression(expression) => self.add_values(&expression.required_values(path).unwrap_or_default()),
            _ => {}
        }
    }

    fn add_values(&mut self, values: &[ValueBuf]) {
        values.iter().take(INTERVALS_SHOWN_MAX).for_each(|value| self.add_value(value.view()));
    }

    /// The end of one date's key is the start of the next, and then the inclusive readings win.
    fn add_value(&mut self, value: Value) {
        let key = key::of(value);
        self.add(before(key.clone()), "", &format!("{value})")).0 = format!("[{value}");
        self.add(after(key), &format!("({value}"), "").1 = format!("{value}]");
    }

    fn add(&mut self, key: Vec<u8>, as_start: &str, as_end: &str) -> &mut (String, String) {
        self.0.entry(key).or_insert_with(|| (as_start.to_owned(), as_end.to_owned()))
    }
}
