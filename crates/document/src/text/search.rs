//! `$text`: what a search asks for, whether a document has it, and how well.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    fields::{Passage, TextFields},
    language::Language,
    words::{Sensitivity, Word, words},
};
use crate::{Result, value::Value, work};

#[derive(Clone, Debug)]
pub(crate) struct TextSearch {
    language: Language,
    /// As an index has them. Scores go by these.
    sought: Terms,
    wanted: Terms,
    unwanted: Terms,
    /// Folded, each with whether it is wanted.
    phrases: Vec<(String, bool)>,
    /// Those of the collection's text index, if they are known.
    fields: Option<TextFields>,
}

#[derive(Clone, Debug, Default)]
struct Terms {
    heeded: Sensitivity,
    terms: BTreeSet<String>,
    /// A bit for each `Word::initial`.
    initials: u128,
}

impl TextSearch {
    pub(crate) fn parse(operand: Value) -> Result<Self> {
        const FIELDS: [&str; 4] = ["$search", "$language", "$caseSensitive", "$diacriticSensitive"];
        ensure!(operand.is_document(), BadValue, "$text expects an object");
        let [text, language, case, diacritics] = FIELDS.map(|name| operand.get(name).present());
        let mistyped = |name| error!(TypeMismatch, "\"{name}\" had the wrong type");
        let text = text.ok_or_else(|| error!(4, "Missing expected field \"$search\""))?;
        let text = text.str().ok_or_else(|| mistyped(FIELDS[0]))?;
        let flag = |flag: Option<Value>, name| flag.map_or(Some(false), Value::boolean).ok_or_else(|| mistyped(name));
        let heeded = Sensitivity { case: flag(case, FIELDS[2])?, diacritics: flag(diacritics, FIELDS[3])? };
        let fields =
            operand.get(Self::INDEX).present().map(|it| TextFields::parse(it, std::iter::empty())).transpose()?;
        let language = language.map(|name| {
            let name = name.str().ok_or_else(|| mistyped(FIELDS[1]))?;
            Language::named(name, fields.as_ref().map(TextFields::version).unwrap_or_default())
                .ok_or_else(|| error!(BadValue, "unsupported language: {name:?} for text index version 3"))
        });
        let is_known = |name| FIELDS.contains(&name) || name == Self::INDEX;
        ensure!(operand.fields().all(|(name, _)| is_known(name)), BadValue, "extra fields in $text");
        let language = language.transpose()?.or(fields.as_ref().map(TextFields::language)).unwrap_or(Language::ENGLISH);
        let (sought, none) = (Terms::default(), Terms { heeded, ..Terms::default() });
        let mut search = Self { language, sought, wanted: none.clone(), unwanted: none, phrases: Vec::new(), fields };
        search.read(text);
        Ok(search)
    }

    /// The field of the operand that gives the index's options.
    pub(crate) const INDEX: &str = "$index";

    /// Quotes make a phrase. A hyphen after a space negates what follows, up to the next space outside quotes.
    fn read(&mut self, mut rest: &str) {
        let (mut is_wanted, mut follows_space) = (true, true);
        while let Some(first) = rest.chars().next() {
            work::charge(work::STEP_WORK);
            let mut after = &rest[first.len_utf8()..];
            match first {
                '-' => is_wanted &= !follows_space,
                '"' => {
                    let closed = after.split_once('"');
                    let quoted;
                    (quoted, after) = closed.unwrap_or((after, ""));
                    let folded = self.wanted.heeded.fold(quoted, self.language);
                    self.phrases.extend(closed.map(|_| (folded.into_owned(), is_wanted)));
                    if is_wanted {
                        self.add(quoted, true);
                    }
                }
                _ if first.is_ascii_whitespace() => is_wanted = true,
                _ => {
                    let end = rest.find(|it: char| it.is_ascii_whitespace() || it == '"').unwrap_or(rest.len());
                    self.add(&rest[..end], is_wanted);
                    after = &rest[end..];
                }
            }
            (rest, follows_space) = (after, first.is_ascii_whitespace());
        }
    }

    fn add(&mut self, text: &str, is_wanted: bool) {
        for word in words(text, self.language).filter(Word::counts) {
            if is_wanted {
                self.sought.add(&word);
                self.wanted.add(&word);
            } else {
                self.unwanted.add(&word);
            }
        }
    }

    pub(crate) fn fields(&self) -> Result<&TextFields> {
        self.fields.as_ref().ok_or_else(|| error!(IndexNotFound, "text index required for $text query"))
    }

    /// In order.
    pub(crate) fn terms(&self) -> impl Iterator<Item = &str> {
        self.sought.terms.iter().map(String::as_str)
    }

    pub(crate) fn matches(&self, document: Value) -> Result<bool> {
        let (passages, heeded) = (self.fields()?.passages(document)?, self.wanted.heeded);
        let has_terms = self.sought.any_in(&passages, false)
            && (heeded == self.sought.heeded || self.wanted.any_in(&passages, true))
            && !self.unwanted.any_in(&passages, true);
        if !has_terms || self.phrases.is_empty() {
            return Ok(has_terms);
        }
        let texts: Vec<_> = passages.iter().map(|it| heeded.fold(it.text, it.language)).collect();
        let has = |phrase: &str| {
            texts.iter().inspect(|text| work::charge(16 + text.len() + phrase.len())).any(|text| text.contains(phrase))
        };
        Ok(self.phrases.iter().all(|(phrase, is_wanted)| has(phrase) == *is_wanted))
    }

    /// In each string a term counts for more the larger its share of the words, and each repeat for half of the one before.
    pub(crate) fn score(&self, document: Value) -> Result<f64> {
        let mut scores = BTreeMap::<&str, f64>::new();
        for Passage { text, language, weight } in self.fields()?.passages(document)? {
            let (mut counts, mut all) = (BTreeMap::<&str, i32>::new(), 0.0);
            for word in words(text, language).filter(Word::counts) {
                all += 1.0;
                self.sought.find(&word).into_iter().for_each(|term| *counts.entry(term).or_default() += 1);
            }
            for (term, count) in counts {
                let (frequency, share) = (2.0 - 0.5_f64.powi(count - 1), 0.5 * f64::from(count) / all + 0.5);
                let bonus = if text.eq_ignore_ascii_case(term) { 1.1 } else { 1.0 };
                *scores.entry(term).or_default() += weight * frequency * share * bonus;
            }
        }
        Ok(scores.values().sum())
    }
}

impl Terms {
    fn add(&mut self, word: &Word) {
        let term = word.term(self.heeded).into_owned();
        self.initials |= term.bytes().next().filter(u8::is_ascii).map_or(0, |first| 1 << first.to_ascii_lowercase());
        self.terms.insert(term);
    }

    fn find(&self, word: &Word) -> Option<&str> {
        if word.initial().is_some_and(|initial| self.initials >> initial & 1 == 0) {
            return None;
        }
        self.terms.get(&*word.term(self.heeded)).map(String::as_str)
    }

    fn any_in(&self, passages: &[Passage], with_stop_words: bool) -> bool {
        let is_one = |word: Word| self.find(&word).is_some() && (with_stop_words || word.counts());
        !self.terms.is_empty() && passages.iter().any(|it| words(it.text, it.language).any(is_one))
    }
}
