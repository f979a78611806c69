//! Comparing strings, and making their keys, by the current collation. It must not be the simple one.

use std::{cell::RefCell, cmp::Ordering};

use icu_collator::{
    CollatorBorrowed, CollatorPreferences,
    options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength},
    preferences::{CollationCaseFirst as CaseFirst, CollationNumericOrdering as Numeric},
};
use icu_locale_core::Locale;

use super::{Collation, locales, options::Setting, price};
use crate::work;

type Collator = CollatorBorrowed<'static>;

// In the order of the values in `OPTIONS`.
const CASE_LEVELS: [CaseLevel; 2] = [CaseLevel::Off, CaseLevel::On];
const CASES_FIRST: [CaseFirst; 3] = [CaseFirst::False, CaseFirst::Upper, CaseFirst::Lower];
const STRENGTHS: [Strength; 5] =
    [Strength::Primary, Strength::Secondary, Strength::Tertiary, Strength::Quaternary, Strength::Identical];
const NUMERIC: [Numeric; 2] = [Numeric::False, Numeric::True];
const ALTERNATES: [AlternateHandling; 2] = [AlternateHandling::NonIgnorable, AlternateHandling::Shifted];
const MAX_VARIABLES: [MaxVariable; 2] = [MaxVariable::Punctuation, MaxVariable::Space];

const KEPT_MAX: usize = 16;

thread_local! {
    static KEPT: RefCell<Vec<(Collation, Collator)>> = const { RefCell::new(Vec::new()) };
}

#[inline(never)]
pub(crate) fn compare(a: &[u8], b: &[u8]) -> Ordering {
    work::charge(work::STEP_WORK);
    if a == b {
        work::charge_copy(a.len());
        return Ordering::Equal;
    }
    price::charge_comparison(a, b);
    with_collator(|collator| collator.compare_utf8(a, b))
}

/// A sort key has no zero byte, so one ends it.
#[inline(never)]
pub(crate) fn append_key(text: &[u8], out: &mut Vec<u8>) {
    work::charge(work::ENTRY_WORK);
    price::charge_key(text);
    let Ok(()) = with_collator(|collator| collator.write_sort_key_utf8_to(text, out));
    out.push(0);
}

pub(super) fn default_of(locale: u8) -> Collation {
    let mut collation = Collation { locale, ..Collation::SIMPLE };
    let name = collation.locale_name();
    collation.choices[Setting::Strength as usize] = 2;
    for (setting, is_on) in [
        (Setting::CaseFirst, matches!(name, "da" | "mt")),
        (Setting::Alternate, name == "th"),
        (Setting::Normalization, locales::is_normalized(name)),
        (Setting::Backwards, name == "fr_CA"),
    ] {
        collation.choices[setting as usize] = is_on.into();
    }
    collation
}

fn with_collator<T>(task: impl FnOnce(&Collator) -> T) -> T {
    let collation = Collation::current();
    KEPT.with_borrow_mut(|kept| {
        let place = kept.iter().position(|(known, _)| *known == collation).unwrap_or_else(|| {
            kept.truncate(KEPT_MAX - 1);
            kept.insert(0, (collation, collator(collation)));
            0
        });
        work::prepaid(|| task(&kept[place].1))
    })
}

fn collator(collation: Collation) -> Collator {
    let tag = locales::tag(collation.rules_name().expect("it was checked when it was parsed"));
    let mut preferences = CollatorPreferences::from(Locale::try_from_str(&tag).expect("a listed locale has a tag"));
    preferences.case_first = Some(CASES_FIRST[collation.choice(Setting::CaseFirst)]);
    preferences.numeric_ordering = Some(NUMERIC[collation.choice(Setting::Numeric)]);
    let mut options = CollatorOptions::default();
    options.strength = Some(STRENGTHS[collation.choice(Setting::Strength)]);
    options.case_level = Some(CASE_LEVELS[collation.choice(Setting::CaseLevel)]);
    options.alternate_handling = Some(ALTERNATES[collation.choice(Setting::Alternate)]);
    options.max_variable = Some(MAX_VARIABLES[collation.choice(Setting::MaxVariable)]);
    Collator::try_new(preferences, options).expect("every locale's rules are compiled in")
}
