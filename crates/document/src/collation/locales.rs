//! The locales that have collations, as MongoDB names them.

use crate::{Error, Result};

#[rustfmt::skip]
pub(super) const NAMES: &[&str] = &[
    "simple", "af", "am", "ar", "ar@collation=compat", "as", "az", "be", "bg", "bn", "bn@collation=traditional",
    "bs", "bs_Cyrl", "ca", "chr", "cs", "cy", "da", "de", "de@collation=phonebook", "de_AT",
    "de_AT@collation=phonebook", "dsb", "ee", "el", "en", "en_US", "en_US_POSIX", "eo", "es",
    "es@collation=traditional", "et", "fa", "fa_AF", "fi", "fi@collation=traditional", "fil", "fo", "fr", "fr_CA",
    "ga", "gl", "gu", "ha", "he", "hi", "hr", "hsb", "hu", "hy", "id", "ig", "is", "it", "ja",
    "ja@collation=unihan", "ka", "kk", "km", "kn", "kn@collation=traditional", "ko", "ko@collation=unihan", "kok",
    "ky", "lb", "lo", "lt", "lv", "mk", "ml", "mn", "mr", "ms", "mt", "my", "nb", "ne", "nl", "nn", "or", "pa",
    "pl", "ps", "pt", "ro", "ru", "si", "si@collation=dictionary", "sk", "sl", "sq", "sr", "sr_Latn", "sv", "sw",
    "ta", "te", "th", "to", "tr", "ug", "uk", "ur", "vi", "vi@collation=traditional", "yo", "zh",
    "zh@collation=unihan", "zh@collation=zhuyin", "zh_Hant", "zu",
];

/// The library has no rules for these, and would give them English ones without a word.
const LACKING: &str = "bo dz haw kl lkt ln om se smn wae yi";
/// MongoDB reports `normalization` as on for these languages. Here text is normalized whatever that says.
const NORMALIZED: &str = "as bn el fa gu he hi ig km kn kok mr my or pa ps si ta te th vi yi yo";

pub(super) fn find(name: &str) -> Result<u8> {
    match (NAMES.iter().position(|known| *known == name), name.split_once("@collation=")) {
        (Some(place), _) => Ok(place as u8),
        (
            None,
            Some((base, variant @ ("search" | "searchjl" | "standard" | "eor" | "emoji" | "big5han" | "gb2312han"))),
        ) if NAMES.contains(&base) => Err(Error::unsupported(format_args!("the collation variant {variant}"))),
        _ if is_among(LACKING, name) => Err(Error::unsupported(format_args!("the collation locale {name}"))),
        _ => bail!(BadValue, "Field 'locale' is invalid in: {{ locale: {name:?} }}"),
    }
}

pub(super) fn is_normalized(name: &str) -> bool {
    is_among(NORMALIZED, name)
}

fn is_among(languages: &str, name: &str) -> bool {
    languages.split(' ').any(|language| name.split(['_', '@']).next() == Some(language))
}

/// As BCP 47 spells it.
pub(super) fn tag(name: &str) -> String {
    let spellings = [
        ("_", "-"),
        ("@collation=", "-u-co-"),
        ("phonebook", "phonebk"),
        ("traditional", "trad"),
        ("dictionary", "dict"),
    ];
    spellings.iter().fold(name.to_owned(), |tag, (old, new)| tag.replace(old, new))
}
