//! Numbers with a decimal comma, or with marks between their thousands.
//!
//! Invariant: unless `--decimal-mark` says how to read them, a column of numbers is not stored as text for having commas.

use super::columns::Column;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum DecimalMark {
    /// As in 1.200,5
    Comma,
    /// As in 1,200.5
    Point,
}

impl DecimalMark {
    /// The text with a decimal point, and nothing between its thousands. Absent if the other mark is out of place.
    pub(super) fn plain(self, text: &str) -> Option<String> {
        let (decimal, thousands) = if self == Self::Comma { (',', '.') } else { ('.', ',') };
        // Spreadsheets in some languages part thousands with spaces that do not break.
        // An ordinary space parts telephone numbers too, so it counts only before a decimal mark.
        let is_space = |it| matches!(it, '\u{a0}' | '\u{202f}') || it == ' ' && text.contains(decimal);
        // So does a plus sign.
        let text =
            text.strip_prefix('+').filter(|rest| rest.contains(decimal) && !rest.starts_with('-')).unwrap_or(text);
        let text = text.replace(is_space, &thousands.to_string());
        let (whole, fraction) = text.split_once(decimal).unwrap_or((&text, ""));
        let are_digits = |group: &str| group.bytes().all(|it| it.is_ascii_digit());
        let is_grouped = whole.trim_start_matches('-').split_once(thousands).is_none_or(|(first, rest)| {
            (1..=3).contains(&first.len())
                && are_digits(first)
                && !first.starts_with('0')
                && rest.split(thousands).all(|group| group.len() == 3 && are_digits(group))
        });
        (is_grouped && !fraction.contains(thousands)).then(|| text.replace(thousands, "").replace(decimal, "."))
    }

    fn reads(self, text: &str) -> bool {
        self.plain(text)
            .is_some_and(|plain| plain.contains(|it: char| it.is_ascii_digit()) && plain.parse::<f64>().is_ok())
    }
}

/// Why a value leaves the table's decimal mark in doubt.
pub(super) enum Doubt {
    /// As `1,5` or `1,200.5`: it is a number with only one of them.
    OneMark(String),
    /// As `1,200`: it is a number either way.
    EitherMark(String),
}

/// Which of a table's columns may be of numbers: those with no type, in which most values so far have been numbers.
pub(super) struct NumericColumns {
    /// For each column, how many more numbers than other values it has had.
    leads: Vec<i64>,
}

impl NumericColumns {
    pub(super) fn new(columns: &[Option<Column>]) -> Self {
        Self { leads: vec![0; columns.len()] }
    }

    pub(super) fn note(&mut self, values: &[String]) {
        for (lead, text) in self.leads.iter_mut().zip(values).filter(|(_, text)| !text.trim().is_empty()) {
            let is_number = |text: &str| DecimalMark::Comma.reads(text) || DecimalMark::Point.reads(text);
            let may_be_number = text.trim().starts_with(|it: char| matches!(it, '-' | '+') || it.is_ascii_digit());
            *lead +=
                if may_be_number && (text.trim().parse::<f64>().is_ok() || is_number(text.trim())) { 1 } else { -1 };
        }
    }

    pub(super) fn doubts(&self, columns: &[Option<Column>], values: &[String]) -> impl Iterator<Item = Doubt> {
        columns.iter().zip(&self.leads).zip(values).filter_map(|((column, &lead), text)| {
            let column = column.as_ref().filter(|it| it.is_untyped() && lead >= 0)?;
            let text = Some(text.trim()).filter(|text| text.contains(','))?;
            let marks = [DecimalMark::Comma, DecimalMark::Point].iter().filter(|mark| mark.reads(text)).count();
            let doubt = format!(
                "the column {} has {text:?}, and a comma or a point may mark decimals or thousands: give --decimal-mark comma or point",
                column.name()
            );
            match marks {
                0 => None,
                1 => Some(Doubt::OneMark(doubt)),
                _ => Some(Doubt::EitherMark(doubt)),
            }
        })
    }
}
