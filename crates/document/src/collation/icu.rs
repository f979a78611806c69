//! Comparing strings, and making their keys, by the current collation. It must not be the simple one.

use std::{cell::RefCell, cmp::Ordering};

use icu_collator::{
    CollatorBorrowed, CollatorPreferences,
    options::{AlternateHandling, CaseLevel, CollatorOptions, MaxVariable, Strength},
    preferences::{CollationCaseFirst as CaseFirst, CollationNumericOrdering as Numeric},
};
use icu_locale_core::Locale;
use icu_properties::props::{
    BinaryProperty, CanonicalCombiningClass as Class, EnumeratedProperty, GeneralCategory, GraphemeExtend,
    UnifiedIdeograph,
};

use super::{Collation, locales, options::Setting};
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

const BYTE_WORK: usize = 16;
/// One outside ASCII may stand for many letters.
const CHARACTER_WORK: usize = 128;
/// A letter that may begin a contraction, as "d" does in Hungarian.
const CONTRACTION_WORK: usize = 160;
/// Locales in which no ASCII letter does.
const UNTAILORED: [&str; 10] = ["en", "en_US", "de", "fr", "fr_CA", "it", "nl", "pt", "id", "ms"];
/// More than the letters that one byte can be equal to, by the longest expansion and the longest contraction together.
const LETTERS_PER_BYTE_MAX: usize = 64;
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
    match first_unlike_letter(a, b) {
        Some(place) => work::charge(2 * BYTE_WORK * (place + 1)),
        None => [outlasting(a, b), outlasting(b, a)].into_iter().for_each(|text| {
            charge_reading(text);
            charge_contractions(text);
        }),
    }
    with_collator(|collator| collator.compare_utf8(a, b))
}

/// Where a comparison is sure to end, if both are ASCII that far, and differ before it only in case.
fn first_unlike_letter(a: &[u8], b: &[u8]) -> Option<usize> {
    let place = a.iter().zip(b).position(|(a, b)| !a.is_ascii() || !a.eq_ignore_ascii_case(b))?;
    // The collator looks ahead from a letter, through any number of combining marks.
    let ends = |text: &[u8]| text[place].is_ascii_alphabetic() && text[place..].iter().take(8).all(u8::is_ascii);
    (ends(a) && ends(b) && !may_contract()).then_some(place)
}

/// As much of `text` as a comparison can read: it ends when `other` runs out, and no collation ignores a letter.
fn outlasting<'a>(text: &'a [u8], other: &[u8]) -> &'a [u8] {
    let letters = (other.len() + 1) * LETTERS_PER_BYTE_MAX;
    if text.len() <= letters {
        return text;
    }
    let start = text[..text.len().min(16 * letters)].utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let is_letter = |it: char| {
        matches!(GeneralCategory::for_char(it), GeneralCategory::LowercaseLetter | GeneralCategory::UppercaseLetter)
            || UnifiedIdeograph::for_char(it)
    };
    start.char_indices().filter(|&(_, it)| is_letter(it)).nth(letters).map_or(text, |(end, _)| &text[..end])
}

fn may_contract() -> bool {
    !UNTAILORED.contains(&Collation::current().rules_name().unwrap_or_default())
}

/// A sort key has no zero byte, so one ends it.
#[inline(never)]
pub(crate) fn append_key(text: &[u8], out: &mut Vec<u8>) {
    work::charge(work::ENTRY_WORK);
    charge_reading(text);
    if may_contract() {
        work::repriced(0, || charge_contractions(text));
    }
    let Ok(()) = with_collator(|collator| collator.write_sort_key_utf8_to(text, out));
    out.push(0);
}

fn charge_reading(text: &[u8]) {
    let (mut work, mut marks) = (BYTE_WORK * text.len(), 0);
    if !text.is_ascii() {
        for it in String::from_utf8_lossy(text).chars() {
            // A contraction may pass over combining marks, so each of a run can be tried with every later one.
            let is_mark =
                it >= '\u{300}' && (GraphemeExtend::for_char(it) || Class::for_char(it) != Class::NotReordered);
            marks = if is_mark { marks + 1 } else { 0 };
            work += if it.is_ascii() { 0 } else { CHARACTER_WORK + BYTE_WORK * marks };
        }
    }
    work::charge(work);
}

fn charge_contractions(text: &[u8]) {
    if may_contract() {
        work::charge((CONTRACTION_WORK - BYTE_WORK) * text.len());
    }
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
