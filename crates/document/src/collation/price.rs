//! What collated text is charged. The collator cannot be interrupted, and does not say how much it will read, nor which
//! letters are slow. So each price is the most that the call could cost.

use std::cell::Cell;

use icu_properties::props::{
    BinaryProperty, CanonicalCombiningClass as Class, EnumeratedProperty, GeneralCategory, GraphemeExtend,
    UnifiedIdeograph,
};

use super::Collation;
use crate::work;

const BYTE_WORK: usize = 16;
/// One outside ASCII may stand for many letters.
const CHARACTER_WORK: usize = 128;
/// A letter that may begin a contraction, as "d" does in Hungarian.
const CONTRACTION_WORK: usize = 160;
/// Locales in which no ASCII letter does.
const UNTAILORED: [&str; 10] = ["en", "en_US", "de", "fr", "fr_CA", "it", "nl", "pt", "id", "ms"];
/// More than the letters that one byte can be equal to, by the longest expansion and the longest contraction together.
const LETTERS_PER_BYTE_MAX: usize = 64;
/// The pairs of ASCII letters that some locale tells apart only as it does accents.
const ALIKE: [[u8; 2]; 2] = [*b"iy", *b"vw"];
/// How many times over a document's text may be compared on the allowance.
const PASSES: usize = 4;

thread_local! {
    /// As in `sparing`.
    static SPARED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Runs a task on a document of so many bytes. Its comparisons draw on the allowance for risen prices in proportion to that, so
/// ordinary work on a large document has all that it needs, and a small one cannot hold a thread for six budgets.
#[inline]
pub(crate) fn sparing<T>(document_bytes: usize, task: impl FnOnce() -> T) -> T {
    struct Restore(usize);
    impl Drop for Restore {
        #[inline]
        fn drop(&mut self) {
            SPARED_BYTES.set(SPARED_BYTES.get().min(self.0));
        }
    }
    let outer = Restore(SPARED_BYTES.get());
    SPARED_BYTES.set(outer.0.max(document_bytes.saturating_mul(PASSES)));
    task()
}

pub(super) fn charge_comparison(a: &[u8], b: &[u8]) {
    if let Some(place) = first_unlike_letter(a, b) {
        work::charge(2 * BYTE_WORK * (place + 1));
        return charge_compared_contractions(2 * (place + 1));
    }
    for text in [outlasting(a, b), outlasting(b, a)] {
        charge_reading(text);
        charge_compared_contractions(text.len());
    }
}

pub(super) fn charge_key(text: &[u8]) {
    charge_reading(text);
    if may_contract() {
        work::repriced(0, || charge_contractions(text.len()));
    }
}

fn charge_compared_contractions(bytes: usize) {
    if may_contract() {
        let spared = bytes.min(SPARED_BYTES.get());
        SPARED_BYTES.set(SPARED_BYTES.get() - spared);
        work::repriced(0, || charge_contractions(spared));
        charge_contractions(bytes - spared);
    }
}

fn charge_contractions(bytes: usize) {
    work::charge((CONTRACTION_WORK - BYTE_WORK) * bytes);
}

/// Where a comparison is sure to end, if both are ASCII that far, and differ before it only in case.
fn first_unlike_letter(a: &[u8], b: &[u8]) -> Option<usize> {
    let place = a.iter().zip(b).position(|(a, b)| !a.is_ascii() || !a.eq_ignore_ascii_case(b))?;
    // The collator looks ahead from a letter, through any number of combining marks.
    let ends = |text: &[u8]| text[place].is_ascii_alphabetic() && text[place..].iter().take(8).all(u8::is_ascii);
    // Within a word, a contraction can make them equal, as "ccs" and "cscs" are in Hungarian.
    let is_sure = || !may_contract() || (place == 0 || a[place - 1] == b' ') && are_unlike(a[place], b[place]);
    (ends(a) && ends(b) && is_sure()).then_some(place)
}

fn are_unlike(a: u8, b: u8) -> bool {
    let [a, b] = [a, b].map(|letter| letter.to_ascii_lowercase());
    a != b && !ALIKE.contains(&[a.min(b), a.max(b)])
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

pub(super) fn may_contract() -> bool {
    !UNTAILORED.contains(&Collation::current().rules_name().unwrap_or_default())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::collation::{append_key, locales::NAMES};

    #[test]
    fn words_that_begin_with_unlike_letters_differ_at_once_in_every_locale() {
        let letters = || (b'a'..=b'z').chain(b'A'..=b'Z');
        for locale in &NAMES[1..] {
            let primary = Collation::parse(
                &bson::rawdoc! { "locale": *locale, "strength": 1, "caseFirst": "off", "backwards": false },
            )
            .unwrap()
            .unwrap();
            let keyed = |word: Vec<u8>| {
                let mut key = Vec::new();
                primary.apply(|| append_key(&word, &mut key));
                key.pop();
                (key, word[0])
            };
            let words = letters().flat_map(|a| letters().map(move |b| vec![a, b]).chain([vec![a]]));
            let mut keys = Vec::from_iter(words.map(keyed));
            keys.sort();
            for (place, (key, a)) in keys.iter().enumerate() {
                for (_, b) in keys[place..].iter().take_while(|(longer, _)| longer.starts_with(key)) {
                    assert!(!are_unlike(*a, *b), "{locale}: {}", [*a, *b].escape_ascii());
                }
            }
        }
    }
}
