//! Reading a table's dates by a layout in the style of Go, Microsoft or Oracle.
//!
//! Invariant: a time is taken for UTC only if its text names no other zone. So a layout is refused if it would match an
//! offset or a zone's name as mere text, or as another part of the date.

use anyhow::{Result, bail, ensure};
use bson::DateTime;
use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::tz::Offset;

/// Each part of a kind of layout, and what `strptime` calls it. Of two that begin alike, the longer is first.
type Parts = &'static [(&'static str, &'static str)];

const SECONDS: &str = "%S%.f";
const OFFSET: &str = "%z";
const ZONE_NAME: &str = "%Z";
/// One column may hold several of these, as PostgreSQL's has `-07` beside `+05:30`.
const OFFSET_FORMS: [&str; 6] = ["%:::z", "%z", "Z", "UTC", "GMT", "z"];
/// The common names of zones, which are known in small letters too.
const ZONES: &str = "ET CT MT PT EST EDT CST CDT MST MDT PST PDT AKST AKDT HST AST ADT NST NDT BRT ART WET WEST BST CET CEST MET MEST \
    MEZ MESZ EET EEST MSK WAT CAT EAT SAST GST PKT IST ICT WIB WITA SGT HKT PHT JST KST AWST ACST ACDT AEST AEDT NZST NZDT";
/// The words that may follow an hour.
const NO_OFFSETS: &str = "UTC GMT hr hrs hour hours clock min mins sec secs on of the Uhr am den uur op hora horas de del heure heures le ore";

#[rustfmt::skip]
pub(super) const GO: Parts = &[
    ("January", "%B"), ("Jan", "%b"), ("Monday", "%A"), ("Mon", "%a"), ("MST", ZONE_NAME), ("_2006", "_%Y"), ("2006", "%Y"),
    ("Z07:00:00", OFFSET), ("Z070000", OFFSET), ("Z07:00", OFFSET), ("Z0700", OFFSET), ("Z07", OFFSET),
    ("-07:00:00", OFFSET), ("-070000", OFFSET), ("-07:00", OFFSET), ("-0700", OFFSET), ("-07", OFFSET),
    ("002", "%j"), ("__2", "%j"), ("01", "%m"), ("02", "%d"), ("_2", "%e"), ("03", "%I"), ("04", "%M"), ("05", SECONDS),
    ("06", "%y"), ("15", "%H"), ("PM", "%p"), ("pm", "%p"), ("1", "%m"), ("2", "%d"), ("3", "%I"), ("4", "%M"), ("5", SECONDS),
];
#[rustfmt::skip]
pub(super) const MICROSOFT: Parts = &[
    ("GMT", "GMT"), ("'T'", "T"), ("'Z'", "Z"), ("dddd", "%A"), ("ddd", "%a"), ("dd", "%d"), ("d", "%d"), ("MMMM", "%B"),
    ("MMM", "%b"), ("MM", "%m"), ("M", "%m"), ("yyyy", "%Y"), ("yy", "%y"), ("HH", "%H"), ("H", "%H"), ("hh", "%I"), ("h", "%I"),
    ("mm", "%M"), ("m", "%M"), ("ss", SECONDS), ("s", SECONDS), ("tt", "%p"), ("zzz", OFFSET), ("zz", OFFSET), ("z", OFFSET),
    ("K", OFFSET),
];
#[rustfmt::skip]
pub(super) const ORACLE: Parts = &[
    ("\"T\"", "T"), ("\"Z\"", "Z"), ("MONTH", "%B"), ("MON", "%b"), ("MM", "%m"), ("DAY", "%A"), ("DY", "%a"),
    ("DDDYYYY", "%j%Y"), ("DDDYY", "%j%y"), ("DDDY", "%d%a"), ("DDDAY", "%d%A"), ("DDD", "%j"),
    ("DD", "%d"), ("YYYY", "%Y"), ("YY", "%y"), ("HH24", "%H"), ("HH12", "%I"), ("HH", "%I"), ("MI", "%M"), ("SS", SECONDS),
    ("AM", "%p"), ("PM", "%p"), ("TZH:TZM", OFFSET), ("TZHTZM", OFFSET), ("TZH", OFFSET), ("TZR", ZONE_NAME), ("TZD", ZONE_NAME),
];

pub(super) struct DateLayout {
    /// For `strptime`: one for each form of offset, or the only one.
    formats: Vec<String>,
    /// The text ends in a zone's name, which says no more than the offset before it.
    has_spare_name: bool,
}

impl DateLayout {
    pub(super) fn new(layout: &str, parts: Parts) -> Result<Self> {
        let format = translate(layout, parts)?;
        let without_name = format.strip_suffix(" %Z").filter(|rest| rest.contains(OFFSET));
        let zoned = without_name.unwrap_or(&format).replace(ZONE_NAME, OFFSET);
        let mut formats = Vec::from_iter(OFFSET_FORMS.map(|form| zoned.replace(OFFSET, form)));
        formats.dedup();
        Ok(Self { formats, has_spare_name: without_name.is_some() })
    }

    /// In UTC, unless the text has an offset.
    pub(super) fn parse(&self, text: &str) -> Result<DateTime> {
        let text = text.rsplit_once(' ').filter(|_| self.has_spare_name).map_or(text, |(time, _)| time);
        let fitting = self.formats.iter().find_map(|format| Some((format, strtime::parse(format, text).ok()?)));
        let (format, parsed) = match fitting {
            Some(fitting) => fitting,
            None => (&self.formats[0], strtime::parse(&self.formats[0], text)?),
        };
        // `%Y` takes fewer digits too.
        if let Some((before, _)) = format.split_once("%Y") {
            let (_, start) = BrokenDownTime::parse_prefix(before, text)?;
            let digits = text.bytes().skip(start).take_while(u8::is_ascii_digit).count();
            ensure!(digits >= 4, "its year must have four digits, as the column's layout does");
        }
        let time = parsed.offset().unwrap_or(Offset::UTC).to_timestamp(parsed.to_datetime()?)?;
        Ok(DateTime::from_millis(time.as_millisecond()))
    }
}

fn translate(mut layout: &str, parts: Parts) -> Result<String> {
    let advice = "an offset is written as -07:00 in date(), zzz in date_ms() and TZH:TZM in date_oracle()";
    let (mut format, mut literal, mut meanings) = (String::new(), String::new(), Vec::new());
    // Where the time of day begins in `literal`, and whether a plus sign is before its hour.
    let (mut time_start, mut has_signed_hour) = (None, false);
    while let Some(letter) = layout.chars().next() {
        let Some(&(part, meaning)) = parts.iter().find(|(part, _)| layout.starts_with(part)) else {
            format.extend((letter == '%').then_some('%').into_iter().chain([letter]));
            literal.push(letter);
            layout = &layout[letter.len_utf8()..];
            continue;
        };
        let field = meaning.replace("%I", "%H");
        let follows_plus = literal.ends_with('+');
        let is_signed = follows_plus && (time_start.is_some() || ["%M", SECONDS].contains(&meaning))
            || literal.ends_with('-') && format.ends_with(":%M-") && meaning == SECONDS;
        if meaning.contains('%') && (meanings.contains(&field) || is_signed) {
            bail!("its layout has {part} where that cannot be meant; {advice}");
        }
        if field == "%H" {
            (time_start, has_signed_hour) = (Some(literal.len()), follows_plus);
        }
        meanings.push(field);
        format += meaning;
        literal.push(' ');
        layout = &layout[part.len()..];
        if meaning == SECONDS {
            layout = after_fraction(layout);
        }
    }
    // A date may have an offset and no time, as in `2024-03-04+02:00`. That has no seconds.
    if has_signed_hour && !format.contains(SECONDS) {
        bail!("its layout has an hour that could be an offset; {advice}");
    }
    if let Some(unknown) = zone_in(&literal, time_start).or(literal.matches(|it| ('1'..='9').contains(&it)).next()) {
        bail!("{unknown} in its layout is no part of a date, and could hide an offset; {advice}");
    }
    Ok(format)
}

/// A word of a layout's mere text that may name a zone: any after the hour, and before it one that looks as zones' names do.
fn zone_in(literal: &str, time_start: Option<usize>) -> Option<&str> {
    let is_among = |words: &str, word: &str| words.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    let words = |text| str::split(text, |it: char| !it.is_alphabetic() && it != '/').map(|word| word.trim_matches('/'));
    let is_abbreviation =
        |word: &str| word.len() == 3 || word.len() > 3 && word.bytes().all(|it| it.is_ascii_uppercase());
    let looks_like_one = |word: &&str| {
        is_among(ZONES, word) || word.contains('/') || is_abbreviation(word) && word.ends_with(['T', 't'])
    };
    let after_hour = words(&literal[time_start.unwrap_or(literal.len())..]).filter(|word| word.chars().count() > 1);
    words(literal).filter(looks_like_one).chain(after_hour).find(|word| !is_among(NO_OFFSETS, word))
}

/// Seconds may always have a fraction, so the layout's own way to ask for one is passed over.
fn after_fraction(layout: &str) -> &str {
    let Some(digits) = layout.strip_prefix(['.', ',']) else { return layout };
    let rest = match digits.strip_prefix("FF") {
        Some(rest) => rest.trim_start_matches(|it: char| it == 'F' || it.is_ascii_digit()),
        None => digits.trim_start_matches(['0', '9', 'f', 'F']),
    };
    if rest.len() == digits.len() || rest.starts_with(|it: char| it.is_ascii_digit()) { layout } else { rest }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_layout_reads_a_date() {
        let wanted = DateTime::parse_rfc3339_str("2024-03-04T08:05:06Z").unwrap();
        for (parts, layout, text) in [
            (GO, "2006-01-02T15:04:05.000Z07:00", "2024-03-04T08:05:06.000Z"),
            (GO, "Jan 2 2006 3:04:05 PM -0700", "Mar 4 2024 10:05:06 AM +0200"),
            (GO, "2006-01-02 15:04:05-07", "2024-03-04 01:05:06-07"),
            (GO, "2006-01-02 15:04:05.999999-07", "2024-03-04 13:35:06+05:30"),
            (GO, "2006-01-02 15:04:05,00Z07", "2024-03-04 10:05:06.00+02"),
            (GO, "15:04:05 Z0700 2006-002", "08:05:06 Z 2024-064"),
            (GO, "2006-01-02 15:04:05 -0700 MST", "2024-03-04 09:05:06 +0100 CET"),
            (GO, "Mon, 02 Jan 2006 15:04:05 MST", "Mon, 04 Mar 2024 08:05:06 GMT"),
            (GO, "2006-01-02T15:04:05+00:00", "2024-03-04T08:05:06+00:00"),
            (GO, "2006-01-02+15:04:05", "2024-03-04+08:05:06"),
            (GO, "Jan+2+2006+15:04:05", "Mar+4+2024+08:05:06"),
            (GO, "WEEK OF 2006-01-02 15:04:05 Uhr", "WEEK OF 2024-03-04 08:05:06 Uhr"),
            (ORACLE, "YYYYMMDDDY HH24:MI:SS", "20240304MON 08:05:06"),
            (ORACLE, "DDDYYYY HH24:MI:SS", "0642024 08:05:06"),
            (MICROSOFT, "dd.MM.yyyy H:mm:ss", "04.03.2024 8:05:06"),
            (MICROSOFT, "yyyy-MM-dd'T'HH:mm:ss.fffffffK", "2024-03-04T10:05:06.0000000+02:00"),
            (MICROSOFT, "yyyy-MM-dd HH:mm:sszz", "2024-03-04 01:05:06-07"),
            (ORACLE, "DD-MON-YYYY HH24:MI:SS", "04-MAR-2024 08:05:06"),
            (ORACLE, "YYYY-MM-DD\"T\"HH24:MI:SS.FF3 TZH", "2024-03-04T01:05:06.000 -07"),
        ] {
            let read = DateLayout::new(layout, parts).unwrap();
            assert_eq!(read.parse(text).unwrap(), wanted, "{layout}");
            assert!(read.parse("2024").is_err());
        }
    }

    #[test]
    fn no_zone_is_taken_for_utc() {
        for zone in [
            "+02:00", "+05", "-05:00", "+07:00", "-08", " CET", " ET", " PT", " cet", " Pst", " NPT", " IDLW", " npt",
            " Chadt", "irst",
        ] {
            assert!(DateLayout::new(&format!("2006-01-02 15:04{zone}"), GO).is_err(), "{zone}");
        }
        for layout in [
            "2006-01-02+03:00",
            "2006-01-02+05:00",
            "2006-01-02+15:04",
            "NPT 2006-01-02 15:04",
            "2006-01-02 MSK",
            "2006-01-02 npt",
            "2006-01-02 Europe/Berlin",
        ] {
            assert!(DateLayout::new(layout, GO).is_err(), "{layout}");
        }
        assert!(DateLayout::new("yyyy-MM-dd HH:mm+02:00", MICROSOFT).is_err());
        assert!(DateLayout::new("2006-01-02 15:04 MST", GO).unwrap().parse("2024-03-04 01:05 MST").is_err());
    }
}
