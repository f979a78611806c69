//! Collations as documents.

use bson::{RawBsonRef, RawDocument, RawDocumentBuf};

use super::{Collation, icu, locales};
use crate::{
    Error, Result,
    value::{Value, ValueBuf, Writer},
};

/// A place in `OPTIONS`.
#[derive(Clone, Copy)]
pub(super) enum Setting {
    CaseLevel,
    CaseFirst,
    Strength,
    Numeric,
    Alternate,
    MaxVariable,
    Normalization,
    Backwards,
}

/// Each with its legal values, in the order that MongoDB lists them.
const OPTIONS: [(&str, &[RawBsonRef]); 8] = {
    use RawBsonRef::{Boolean, Int32, String};
    const FLAG: &[RawBsonRef] = &[Boolean(false), Boolean(true)];
    [
        ("caseLevel", FLAG),
        ("caseFirst", &[String("off"), String("upper"), String("lower")]),
        ("strength", &[Int32(1), Int32(2), Int32(3), Int32(4), Int32(5)]),
        ("numericOrdering", FLAG),
        ("alternate", &[String("non-ignorable"), String("shifted")]),
        ("maxVariable", &[String("punct"), String("space")]),
        ("normalization", FLAG),
        ("backwards", FLAG),
    ]
};

/// What MongoDB writes in each collation that it lists. It is accepted, so that dumps load, but these rules are later ones.
const MONGODB_VERSION: &str = "57.1";

impl Collation {
    /// From a command's `collation`. An empty one asks for nothing.
    pub fn parse(given: &RawDocument) -> Result<Option<Self>> {
        let given = Value::from(given);
        if given.is_empty() {
            return Ok(None);
        }
        let locale = given.get("locale");
        ensure!(!locale.is_nullish(), 40414, "BSON field 'collation.locale' is missing but a required field");
        let name =
            locale.str().ok_or_else(|| error!(TypeMismatch, "BSON field 'collation.locale' must be a string"))?;
        let locale = locales::find(name)?;
        if locale == Self::SIMPLE.locale {
            return Ok(Some(Self::SIMPLE));
        }
        let mut collation = icu::default_of(locale);
        for (name, value) in given.fields().filter(|(name, value)| *name != "locale" && !value.is_nullish()) {
            collation.set(name, value)?;
        }
        collation.check().map(|()| Some(collation))
    }

    /// The `collation` field of a collection's options or an index's specification.
    pub fn of_options(options: &RawDocument) -> Result<Option<Self>> {
        let Some(given) = Value::from(options).get("collation").present() else { return Ok(None) };
        Self::parse(given.document().ok_or_else(|| error!(TypeMismatch, "The field 'collation' must be an object"))?)
    }

    /// With every option spelled out, so that it means the same if a locale's defaults change.
    pub fn to_document(self) -> RawDocumentBuf {
        let mut document = Writer::new();
        document.field("locale", ValueBuf::from(self.locale_name()).view());
        for ((name, values), choice) in OPTIONS.iter().zip(self.choices).filter(|_| !self.is_simple()) {
            document.field(*name, ValueBuf::from(values[usize::from(choice)]).view());
        }
        document.finish()
    }

    fn set(&mut self, name: &str, value: Value) -> Result<()> {
        if name == "version" {
            ensure!(value.str() == Some(MONGODB_VERSION), 161, "The collation version {value} is not available");
            return Ok(());
        }
        let place = OPTIONS.iter().position(|(known, _)| *known == name);
        let place = place.ok_or_else(|| error!(40415, "BSON field 'collation.{name}' is an unknown field."))?;
        let value = value.number().map_or(value.into(), |number| ValueBuf::from(number.saturated()));
        let legal = || OPTIONS[place].1.iter().map(|&legal| ValueBuf::from(legal));
        let has_type = legal().any(|legal| legal.kind().rank() == value.kind().rank());
        ensure!(has_type, TypeMismatch, "BSON field 'collation.{name}' is the wrong type '{}'", value.kind());
        let choice = Self::SIMPLE.apply(|| legal().position(|legal| legal.view().equals(value.view())));
        let invalid = || error!(BadValue, "{value} is not a valid value for the field 'collation.{name}'");
        self.choices[place] = choice.ok_or_else(invalid)? as u8;
        Ok(())
    }

    fn check(self) -> Result<()> {
        let strength = self.choice(Setting::Strength) + 1;
        ensure!(
            !self.has(Setting::CaseFirst) || self.has(Setting::CaseLevel) || strength > 2,
            BadValue,
            "'caseFirst' is invalid unless 'caseLevel' is on or 'strength' is greater than 2"
        );
        ensure!(!self.has(Setting::Backwards) || strength > 1, BadValue, "'backwards' is invalid with 'strength' of 1");
        let lacking = || Error::unsupported("the collation option backwards outside the locales en, fr and fr_CA");
        self.rules_name().map(drop).ok_or_else(lacking)
    }

    /// The locale whose rules it follows. The library has no switch for `backwards`, but that is all that sets fr_CA apart.
    pub(super) fn rules_name(self) -> Option<&'static str> {
        match (self.locale_name(), self.has(Setting::Backwards)) {
            ("en" | "en_US" | "fr" | "fr_CA", true) => Some("fr_CA"),
            (_, true) => None,
            ("fr_CA", false) => Some("fr"),
            (name, false) => Some(name),
        }
    }

    pub(super) fn is_legal(&self) -> bool {
        let has_choices = OPTIONS.iter().zip(self.choices).all(|((_, values), it)| usize::from(it) < values.len());
        *self == Self::SIMPLE
            || (1..locales::NAMES.len()).contains(&self.locale.into()) && has_choices && self.rules_name().is_some()
    }

    pub(super) fn locale_name(self) -> &'static str {
        locales::NAMES[usize::from(self.locale)]
    }

    pub(super) fn choice(self, setting: Setting) -> usize {
        self.choices[setting as usize].into()
    }

    fn has(self, setting: Setting) -> bool {
        self.choice(setting) != 0
    }
}
