//! The languages that have stemmers and stop words.

use std::{borrow::Cow, sync::OnceLock};

use rust_stemmers::{Algorithm, Stemmer};
use rustc_hash::FxHashSet;

use crate::KeyVersion;

/// The rules by which text becomes terms.
#[derive(Clone, Copy, Debug)]
pub(super) struct Language {
    /// In `LANGUAGES`. Without one, no word is stemmed or left out.
    place: Option<usize>,
    pub version: KeyVersion,
}

const LANGUAGES: [(&str, &str, Algorithm); 15] = [
    ("english", "en", Algorithm::English),
    ("turkish", "tr", Algorithm::Turkish),
    ("danish", "da", Algorithm::Danish),
    ("dutch", "nl", Algorithm::Dutch),
    ("finnish", "fi", Algorithm::Finnish),
    ("french", "fr", Algorithm::French),
    ("german", "de", Algorithm::German),
    ("hungarian", "hu", Algorithm::Hungarian),
    ("italian", "it", Algorithm::Italian),
    ("norwegian", "nb", Algorithm::Norwegian),
    ("portuguese", "pt", Algorithm::Portuguese),
    ("romanian", "ro", Algorithm::Romanian),
    ("russian", "ru", Algorithm::Russian),
    ("spanish", "es", Algorithm::Spanish),
    ("swedish", "sv", Algorithm::Swedish),
];

// Where searches in MongoDB show its English list to differ from the library's.
const KEPT_IN_ENGLISH: &str = "ain aren can couldn d didn doesn don hadn hasn haven isn it'd it'll just ll m ma mightn \
    mightn't mustn needn needn't now o re s shan shouldn should've t that'll ve wasn weren will won wouldn y";
const DROPPED_IN_ENGLISH: &str =
    "cannot can't could here's how's let's ought that's there's what's when's where's who's why's would";

impl Language {
    pub(super) const ENGLISH: Self = Self { place: Some(0), version: KeyVersion::First };

    pub(super) fn is_english(self) -> bool {
        self.place == Some(0)
    }

    pub(super) fn is_turkish(self) -> bool {
        self.place == Some(1)
    }

    pub(super) fn named(name: &str, version: KeyVersion) -> Option<Self> {
        let is_it = |known: &str| known.eq_ignore_ascii_case(name);
        let place = LANGUAGES.iter().position(|(long, short, _)| is_it(long) || is_it(short));
        (place.is_some() || is_it("none")).then_some(Self { place, version })
    }

    pub(super) fn stem(self, word: &str) -> Cow<'_, str> {
        self.place.map_or(word.into(), |place| Stemmer::create(LANGUAGES[place].2).stem(word))
    }

    /// The word must be in lower case.
    pub(super) fn is_stop_word(self, word: &str) -> bool {
        static LISTS: [OnceLock<FxHashSet<&str>>; LANGUAGES.len()] = [const { OnceLock::new() }; _];
        self.place.is_some_and(|place| LISTS[place].get_or_init(|| stop_words(LANGUAGES[place].1)).contains(word))
    }
}

fn stop_words(code: &str) -> FxHashSet<&'static str> {
    let listed = stop_words::get(if code == "nb" { "no" } else { code }).iter().copied();
    if code != "en" {
        return listed.collect();
    }
    listed
        .filter(|word| KEPT_IN_ENGLISH.split(' ').all(|kept| kept != *word))
        .chain(DROPPED_IN_ENGLISH.split(' '))
        .collect()
}
