//! Splitting text into words, and folding them. Unicode's tables come from pinned crates, since the standard library's change
//! with the compiler.

use std::{borrow::Cow, sync::LazyLock};

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{
    BinaryProperty, Dash, Diacritic, PatternSyntax, QuotationMark, SentenceTerminal, TerminalPunctuation, WhiteSpace,
};

use super::language::Language;
use crate::{KeyVersion, work};

/// Which differences between words count. An index heeds neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sensitivity {
    pub case: bool,
    pub diacritics: bool,
}

pub(super) struct Word<'a> {
    written: Cow<'a, str>,
    language: Language,
}

/// Anything longer is encoded data, and no word.
const STEMMED_BYTES_MAX: usize = 1024;
const STEM_WORK: usize = 400;
/// For each byte of text that is not all ASCII.
const LOOKUP_WORK: usize = 40;
/// Unicode's hyphens that are no dashes, and two signs that it once called terminal. MongoDB parts words at them.
const MORE_DELIMITERS: [char; 5] = ['\u{ad}', '\u{30fb}', '\u{ff65}', '\u{836}', '\u{166d}'];
/// An accent that decomposes to ASCII. MongoDB drops it with the others.
const VARIA: char = '\u{1fef}';
/// It is no part of a word, even for a search that heeds diacritics.
const BYTE_ORDER_MARK: char = '\u{feff}';

pub(super) fn words(text: &str, language: Language) -> impl Iterator<Item = Word<'_>> {
    static ASCII: LazyLock<[bool; 128]> =
        LazyLock::new(|| std::array::from_fn(|code| is_delimiter(char::from(code as u8))));
    work::charge(text.len() * if text.is_ascii() { 4 } else { 2 * LOOKUP_WORK });
    let mut ascii = *ASCII;
    ascii[usize::from(b'\'')] = !language.is_english();
    let parts_words =
        move |it| is_delimiter(it) || language.version != KeyVersion::First && MORE_DELIMITERS.contains(&it);
    let parts = text.split(move |it: char| ascii.get(it as usize).copied().unwrap_or_else(|| parts_words(it)));
    let has_marks = language.version != KeyVersion::First && text.contains(BYTE_ORDER_MARK);
    let parts =
        parts.map(move |part| if has_marks { part.replace(BYTE_ORDER_MARK, "").into() } else { Cow::from(part) });
    parts.filter(|part| !part.is_empty()).inspect(|_| work::charge(16)).map(move |written| Word { written, language })
}

impl Word<'_> {
    /// Unless it is a stop word.
    pub(super) fn counts(&self) -> bool {
        work::charge(work::STEP_WORK);
        !self.language.is_stop_word(&lowered(&self.written, self.language))
    }

    pub(super) fn term(&self, heeded: Sensitivity) -> Cow<'_, str> {
        if self.written.len() > STEMMED_BYTES_MAX {
            return heeded.fold(&self.written, self.language);
        }
        // A stemmer copies the word for each letter that it marks.
        work::charge(STEM_WORK + self.written.len() * (LOOKUP_WORK + self.written.len() / 16));
        let stem = match if heeded.case { Cow::from(&*self.written) } else { lowered(&self.written, self.language) } {
            Cow::Borrowed(word) => self.language.stem(word),
            Cow::Owned(word) => self.language.stem(&word).into_owned().into(),
        };
        if heeded.diacritics { stem } else { without_diacritics(stem, self.language) }
    }

    /// The first byte of its term, in lower case, if that is plain without stemming it, which is most of the work.
    pub(super) fn initial(&self) -> Option<u8> {
        let is_kept = |first: &u8| first.is_ascii_alphanumeric() && !self.language.is_turkish();
        self.written.bytes().next().filter(is_kept).map(|first| first.to_ascii_lowercase())
    }
}

impl Sensitivity {
    /// Without the differences that do not count.
    pub(super) fn fold(self, text: &str, language: Language) -> Cow<'_, str> {
        let text = if self.case { text.into() } else { lowered(text, language) };
        if self.diacritics { text } else { without_diacritics(text, language) }
    }
}

fn is_delimiter(it: char) -> bool {
    WhiteSpace::for_char(it)
        || PatternSyntax::for_char(it)
        || Dash::for_char(it)
        || QuotationMark::for_char(it)
        || TerminalPunctuation::for_char(it)
        || SentenceTerminal::for_char(it)
}

fn lowered(text: &str, language: Language) -> Cow<'_, str> {
    if text.is_ascii() && !language.is_turkish() {
        work::charge(text.len());
        return if text.bytes().any(|it| it.is_ascii_uppercase()) {
            text.to_ascii_lowercase().into()
        } else {
            text.into()
        };
    }
    work::charge(LOOKUP_WORK / 2 * text.len());
    let (mapper, is_turkish) = (CaseMapper::new(), language.is_turkish());
    text.chars().map(|it| if is_turkish { mapper.simple_fold_turkic(it) } else { mapper.simple_fold(it) }).collect()
}

fn without_diacritics(text: Cow<'_, str>, language: Language) -> Cow<'_, str> {
    if text.is_ascii() {
        return text;
    }
    work::charge(LOOKUP_WORK * text.len());
    let (apart, together) = (DecomposingNormalizer::new_nfd(), ComposingNormalizer::new_nfc());
    let kept = text.chars().filter(|it| language.version == KeyVersion::First || *it != VARIA);
    together
        .normalize_iter(apart.normalize_iter(kept).filter(|it| it.is_ascii() || !Diacritic::for_char(*it)))
        .collect()
}
