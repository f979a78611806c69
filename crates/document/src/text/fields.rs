//! Which of a document's strings a text index covers, with their weights and their languages.

use std::collections::BTreeMap;

use super::{
    language::Language,
    words::{Sensitivity, words},
};
use crate::{
    KeyVersion, Result, path,
    value::{Kind, Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug)]
pub(crate) struct TextFields {
    weights: BTreeMap<String, i32>,
    /// As it was written.
    language_name: String,
    language: Language,
    /// The field in which a document, or a part of one, may name its own language.
    language_field: String,
}

/// One string of a document.
pub(super) struct Passage<'a> {
    pub text: &'a str,
    pub language: Language,
    pub weight: f64,
}

const EVERY_FIELD: &str = "$**";
const WEIGHTS: std::ops::Range<i64> = 1..100_000;
/// They travel with every search.
const PATHS_MAX: usize = 1000;

impl TextFields {
    /// From an index's options, and the paths that its key marks as text.
    pub(crate) fn parse<'a>(options: Value, keyed: impl Iterator<Item = &'a str>) -> Result<Self> {
        let mut weights: BTreeMap<_, _> = keyed.map(|path| (path.to_owned(), 1)).collect();
        let given = options.get("weights");
        if given.str() == Some(EVERY_FIELD) {
            weights.insert(EVERY_FIELD.to_owned(), 1);
        } else {
            ensure!(given.is_missing() || given.is_document(), CannotCreateIndex, "'weights' must be an object");
        }
        ensure!(given.len() <= PATHS_MAX, CannotCreateIndex, "a text index may have {PATHS_MAX} weights");
        for (path, weight) in given.fields() {
            let whole = weight.number().map(|number| number.saturated()).filter(|whole| WEIGHTS.contains(whole));
            let whole =
                whole.ok_or_else(|| error!(CannotCreateIndex, "a text index's weight must be from 1 to 99999"))?;
            ensure!(
                path == EVERY_FIELD || path::check(path).is_ok(),
                CannotCreateIndex,
                "'{path}' cannot have a weight"
            );
            weights.insert(path.to_owned(), whole as i32);
        }
        ensure!(
            !weights.is_empty(),
            CannotCreateIndex,
            "text index option 'weights' must specify fields or the wildcard"
        );
        let text = |option, default| options.get(option).present().map_or(Some(default), Value::str);
        let language_name = text("default_language", "english").unwrap_or_default().to_owned();
        let language = Language::named(&language_name, KeyVersion::of_options(options)?)
            .ok_or_else(|| error!(CannotCreateIndex, "default_language is not valid"))?;
        let language_field = text("language_override", "language").filter(|name| path::check_name(name).is_ok());
        let language_field =
            language_field.ok_or_else(|| error!(CannotCreateIndex, "language_override is not valid"))?;
        Ok(Self { weights, language_name, language, language_field: language_field.to_owned() })
    }

    pub(super) fn language(&self) -> Language {
        self.language
    }

    pub(crate) fn version(&self) -> KeyVersion {
        self.language.version
    }

    /// As `parse` reads them, but for the version.
    pub(crate) fn write_options(&self, out: &mut Writer) {
        let weights = out.open("weights", Kind::Document);
        self.weights.iter().for_each(|(path, weight)| out.field(path, ValueBuf::from(*weight).view()));
        out.close(weights);
        out.field("default_language", ValueBuf::from(&*self.language_name).view());
        out.field("language_override", ValueBuf::from(&*self.language_field).view());
    }

    /// Perhaps with repeats. It may leave out those whose first byte is not `wanted`.
    pub(crate) fn each_term(
        &self,
        document: Value,
        wanted: impl Fn(u8) -> bool,
        mut visit: impl FnMut(&str),
    ) -> Result<()> {
        for Passage { text, language, .. } in self.passages(document)? {
            let words = words(text, language).filter(|word| word.initial().is_none_or(&wanted) && word.counts());
            words.for_each(|word| visit(&word.term(Sensitivity::default())));
        }
        Ok(())
    }

    pub(super) fn passages<'a>(&self, document: Value<'a>) -> Result<Vec<Passage<'a>>> {
        let mut found = Vec::new();
        self.gather(document, &mut String::new(), self.language, &mut found).map(|()| found)
    }

    fn gather<'a>(
        &self,
        container: Value<'a>,
        path: &mut String,
        outer: Language,
        found: &mut Vec<Passage<'a>>,
    ) -> Result<()> {
        let language = if container.is_document() { self.language_of(container)?.unwrap_or(outer) } else { outer };
        let (takes_all, length) = (self.weights.contains_key(EVERY_FIELD), path.len());
        for element in container.elements().filter(|it| it.value.kind == Kind::String || it.value.is_container()) {
            if container.is_document() {
                if takes_all && element.name == self.language_field.as_bytes() {
                    continue;
                }
                path.extend([if length == 0 { "" } else { "." }, element.key()]);
            }
            work::charge(work::STEP_WORK + path.len() + 4 * self.weights.len());
            let (value, weight) = (element.value, self.weights.get(path));
            let leads_on = || self.weights.keys().any(|weighed| path::is_within(weighed, path));
            match value.kind {
                Kind::String if takes_all || weight.is_some() => {
                    let weight = weight.map_or(1.0, |weight| f64::from(*weight));
                    found.extend(value.str().map(|text| Passage { text, language, weight }));
                }
                Kind::Document if takes_all || self.enters(path) => self.gather(value, path, language, found)?,
                Kind::Array if takes_all || container.is_document() && leads_on() => {
                    self.gather(value, path, language, found)?
                }
                _ => {}
            }
            path.truncate(length);
        }
        Ok(())
    }

    /// Whether a document at this path may hold text to index, so that its language matters.
    fn enters(&self, path: &str) -> bool {
        let is_beneath = |weighed: &String| weighed != path || self.version() == KeyVersion::First;
        self.weights.keys().any(|weighed| path::is_within(weighed, path) && is_beneath(weighed))
    }

    fn language_of(&self, document: Value) -> Result<Option<Language>> {
        let Some(name) = document.get(&self.language_field).present() else { return Ok(None) };
        let name = name
            .str()
            .ok_or_else(|| error!(17261, "found language override field in document with non-string type"))?;
        let unknown = || error!(17262, "language override unsupported: see the field '{}'", self.language_field);
        Language::named(name, self.version()).map(Some).ok_or_else(unknown)
    }
}

/// The version is left out, so that asking again for an index finds an older one.
impl PartialEq for TextFields {
    fn eq(&self, other: &Self) -> bool {
        (&self.weights, &self.language_name, &self.language_field)
            == (&other.weights, &other.language_name, &other.language_field)
    }
}
