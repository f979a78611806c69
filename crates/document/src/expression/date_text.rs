//! Dates as text. Without a format, only ISO 8601's calendar dates and their close relatives are read. MongoDB reads many
//! more forms, such as "June 5th 2024".
//!
//! Invariant: text is a `ConversionFailure` only if MongoDB cannot read it either, since `onError` would put something else
//! in the place of a good date. Any other that is not read is a missing feature, which `onError` lets through.

use std::fmt::Write;

use jiff::{
    Span,
    civil::{Date, ISOWeekDate, Time, Weekday},
    tz::{Offset, TimeZone},
};

use super::{
    Call,
    Form::Named,
    Names, OPTIONAL, Operator,
    calendar::{self, Zoned},
    date::{NOT_A_DATE, part_of},
};
use crate::{Code, Error, Result, value::ValueBuf, work};

pub(super) const OPERATORS: &[Operator] = &[
    Operator::new("$dateToString", Named(TO_STRING), to_string),
    Operator::new("$dateFromString", Named(FROM_STRING), from_string),
];

const TO_STRING: Names =
    Names::new(&[("date", 18628), ("format", OPTIONAL), ("timezone", OPTIONAL), ("onNull", OPTIONAL)], 18629, 18534);
const FROM_STRING: Names = Names::new(
    &[("dateString", 40542), ("format", OPTIONAL), ("timezone", OPTIONAL), ("onNull", OPTIONAL), ("onError", OPTIONAL)],
    40540,
    40541,
);

const ISO: &str = "%Y-%m-%dT%H:%M:%S.%LZ";

/// Each numeric specifier, with the part that it stands for and its width.
const SPECIFIERS: [(char, &str, usize); 12] = [
    ('Y', "year", 4),
    ('m', "month", 2),
    ('d', "day", 2),
    ('H', "hour", 2),
    ('M', "minute", 2),
    ('S', "second", 2),
    ('L', "millisecond", 3),
    ('G', "isoWeekYear", 4),
    ('V', "isoWeek", 2),
    ('u', "isoDayOfWeek", 1),
    ('w', "dayOfWeek", 1),
    ('U', "week", 2),
];
/// How many of them can be read as well as written.
const READABLE: usize = 10;

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

enum Piece {
    Literal(char),
    /// A position in `SPECIFIERS`.
    Number(usize),
    /// Its first three letters, or else all.
    MonthName {
        is_short: bool,
    },
    DayOfYear,
    Offset,
    OffsetMinutes,
}

fn pieces(format: &str, specifiers: usize) -> Result<Vec<Piece>> {
    work::charge(work::STEP_WORK * (8 + format.len()));
    let mut characters = format.chars();
    let mut pieces = Vec::new();
    while let Some(character) = characters.next() {
        pieces.push(match (character == '%').then(|| characters.next()) {
            None | Some(Some('%')) => Piece::Literal(character),
            Some(None) => bail!(18535, "Unmatched '%' at end of format string"),
            Some(Some(letter @ ('b' | 'B'))) => Piece::MonthName { is_short: letter == 'b' },
            Some(Some('j')) => Piece::DayOfYear,
            Some(Some('z')) => Piece::Offset,
            Some(Some('Z')) => Piece::OffsetMinutes,
            Some(Some(letter)) => match SPECIFIERS[..specifiers].iter().position(|(known, ..)| *known == letter) {
                Some(position) => Piece::Number(position),
                None => bail!(18536, "Invalid format character '%{letter}' in format string"),
            },
        });
    }
    Ok(pieces)
}

pub(super) fn iso(millis: i64) -> Result<String> {
    format(&calendar::zoned(millis, TimeZone::UTC)?, &pieces(ISO, SPECIFIERS.len())?)
}

fn format(date: &Zoned, pieces: &[Piece]) -> Result<String> {
    let mut text = String::new();
    let minutes = date.offset.seconds() / 60;
    for piece in pieces {
        let written = match *piece {
            Piece::Literal(character) => text.write_char(character),
            Piece::Number(position) => {
                let (_, name, width) = SPECIFIERS[position];
                let part = part_of(date.local, name);
                ensure!(
                    part >= 0,
                    18537,
                    "Could not convert date to string: the year {part} is outside the range 0-9999"
                );
                write!(text, "{part:0width$}")
            }
            Piece::MonthName { is_short } => {
                let name = MONTHS[date.local.month() as usize - 1];
                text.write_str(if is_short { &name[..3] } else { name })
            }
            Piece::DayOfYear => write!(text, "{:03}", date.local.day_of_year()),
            Piece::Offset => write!(
                text,
                "{}{:02}{:02}",
                if minutes < 0 { '-' } else { '+' },
                minutes.abs() / 60,
                minutes.abs() % 60
            ),
            Piece::OffsetMinutes => write!(text, "{minutes}"),
        };
        written.expect("a string accepts any write");
    }
    Ok(text)
}

/// The second argument: `None` if left out, and `Some(None)` if null.
fn format_argument(call: &Call, specifiers: usize, code: i32) -> Result<Option<Option<Vec<Piece>>>> {
    let read = |format: ValueBuf| {
        (!format.view().is_nullish()).then(|| pieces(call.str(&format, code)?, specifiers)).transpose()
    };
    call.optional(1)?.map(read).transpose()
}

/// As MongoDB means it, by which a zone such as `GMT` is not.
fn is_utc(zone: &TimeZone) -> bool {
    zone.to_fixed_offset().is_ok_and(|offset| offset.is_zero())
}

fn to_string(call: &Call) -> Result<ValueBuf> {
    let (date, given, zone) = (call.non_null(0)?, format_argument(call, SPECIFIERS.len(), 18533)?, call.zone(2)?);
    let Some(date) = date else { return Ok(or_null!(call.optional(3)?)) };
    let zone = or_null!(zone);
    // `Z` would say that another zone's time is UTC's.
    let default = if is_utc(&zone) { ISO } else { ISO.trim_end_matches('Z') };
    let pieces = or_null!(given.unwrap_or(Some(pieces(default, SPECIFIERS.len())?)));
    format(&call.zoned(date.view(), zone, NOT_A_DATE)?, &pieces).map(ValueBuf::from)
}

fn from_string(call: &Call) -> Result<ValueBuf> {
    let (text, given, zone) = (call.non_null(0)?, format_argument(call, READABLE, 40684)?, call.zone(2)?);
    let Some(text) = text else { return Ok(or_null!(call.optional(3)?)) };
    let read = || {
        let text = call.str(&text, Code::ConversionFailure.0)?;
        let zone = Some(or_null!(zone)).filter(|zone| !is_utc(zone));
        match given {
            None => parse(text, zone),
            Some(pieces) => parse_by_format(text, &or_null!(pieces), zone),
        }
        .map(ValueBuf::date)
    };
    match read() {
        Err(error) if error.code == Code::ConversionFailure => call.optional(4)?.ok_or(error),
        result => result,
    }
}

pub(super) fn parse(text: &str, zone: Option<TimeZone>) -> Result<i64> {
    work::charge(2 * work::ENTRY_WORK + 16 * text.len());
    let mut reader = Reader::new(text.trim_ascii());
    match reader.by_iso() {
        Some(()) if reader.rest.is_empty() => reader.instant(zone).ok_or_else(|| no_date(text)),
        _ if may_be_a_date(text) => Err(unknown_form(text)),
        _ => Err(no_date(text)),
    }
}

fn parse_by_format(text: &str, pieces: &[Piece], zone: Option<TimeZone>) -> Result<i64> {
    let (mut reader, mut may_be_readable) = (Reader::new(text), false);
    let read = pieces.iter().try_for_each(|piece| {
        // MongoDB reads more forms of zone, and skips whatever comes before a part of an ISO week date.
        may_be_readable |= match piece {
            Piece::Offset | Piece::OffsetMinutes => !reader.rest.is_empty(),
            Piece::Number(ISO_WEEK_YEAR..) => reader.rest.starts_with(|next: char| !next.is_ascii_digit()),
            _ => false,
        };
        reader.piece(piece)
    });
    match read {
        Some(()) if reader.rest.is_empty() => reader.instant(zone).ok_or_else(|| no_date(text)),
        _ if may_be_readable => Err(unknown_form(text)),
        _ => Err(no_date(text)),
    }
}

/// Whether the text has what MongoDB needs in any form, which is a year and a month, and nothing that is in none.
fn may_be_a_date(text: &str) -> bool {
    // Between slashes the month comes first.
    if let [a, b, b'/', c, d, b'/', e, f, g, h] = *text.as_bytes()
        && [a, b, c, d, e, f, g, h].iter().all(u8::is_ascii_digit)
    {
        return [a, b] <= *b"12";
    }
    let numbers = text.split(|character: char| !character.is_ascii_digit()).filter(|digits| !digits.is_empty());
    let (count, digits) = numbers.fold((0, 0), |(count, digits), number| (count + 1, digits + number.len()));
    let lowered = text.to_ascii_lowercase();
    let names_month =
        MONTHS.iter().any(|month| lowered.contains(&month[..3].to_ascii_lowercase())) || text.contains(['I', 'V', 'X']);
    let is_known = |byte: u8| byte.is_ascii_alphanumeric() || b" \t\n\x0b\x0c\r\0+-/.,:@()_".contains(&byte);
    count > 0 && (count >= 3 || digits >= 5 || names_month || text.contains('@')) && text.bytes().all(is_known)
}

fn no_date(text: &str) -> Error {
    error!(
        ConversionFailure,
        "Error parsing date string '{text}': it must follow the format, or else ISO 8601, and have at most one time zone"
    )
}

fn unknown_form(text: &str) -> Error {
    Error::unsupported(format_args!(
        "dates in free form; for '{text}', use ISO 8601 or a format, and give a time zone as an offset"
    ))
}

struct Reader<'a> {
    rest: &'a str,
    /// In the order of `SPECIFIERS`.
    parts: [Option<i16>; READABLE],
    zone: Option<TimeZone>,
    /// Whether it is some microseconds later than its parts say.
    has_micros: bool,
}

const YEAR: usize = 0;
const MONTH: usize = 1;
const DAY: usize = 2;
const HOUR: usize = 3;
const MINUTE: usize = 4;
const SECOND: usize = 5;
const MILLISECOND: usize = 6;
const ISO_WEEK_YEAR: usize = 7;

impl<'a> Reader<'a> {
    fn new(text: &'a str) -> Self {
        Self { rest: text, parts: [None; READABLE], zone: None, has_micros: false }
    }

    fn piece(&mut self, piece: &Piece) -> Option<()> {
        match *piece {
            Piece::Literal(character) => self.skip(&[character]),
            Piece::Number(MINUTE | SECOND) if self.digits_ahead() < 2 => None,
            Piece::Number(position) => self.number(position),
            Piece::MonthName { .. } => self.month_name(),
            Piece::DayOfYear => self.day_of_year(),
            Piece::Offset => self.offset(),
            Piece::OffsetMinutes => {
                let minutes: i16 = Some(self.signed()).filter(|text| text.starts_with(['+', '-']))?.parse().ok()?;
                self.zone = Some(TimeZone::fixed(Offset::from_seconds(i32::from(minutes) * 60).ok()?));
                Some(())
            }
        }
    }

    /// MongoDB takes any of a month's names for either specifier.
    fn month_name(&mut self) -> Option<()> {
        let (word, rest) = self.rest.split_at(self.rest.bytes().take_while(u8::is_ascii_alphabetic).count());
        let is_named = |(name, roman): (&str, &str)| {
            let other = if name == "September" { "Sept" } else { name };
            [name, &name[..3], other, roman].iter().any(|name| name.eq_ignore_ascii_case(word))
        };
        let month = MONTHS.into_iter().zip(ROMAN_MONTHS).position(is_named)?;
        (self.parts[MONTH], self.rest) = (Some(month as i16 + 1), rest);
        Some(())
    }

    /// MongoDB reads it as counted from zero, though it writes it from one, and lets it run on into later years.
    fn day_of_year(&mut self) -> Option<()> {
        let (digits, rest) = self.rest.split_at(self.digits_ahead().min(3));
        let days = Span::new().days(digits.parse::<i16>().ok()?);
        let date = Date::new(self.parts[YEAR]?, 1, 1).ok()?.checked_add(days).ok()?;
        self.parts[..=DAY].copy_from_slice(&[date.year(), date.month().into(), date.day().into()].map(Some));
        self.rest = rest;
        Some(())
    }

    fn by_iso(&mut self) -> Option<()> {
        match self.digits_ahead() {
            8 => [YEAR, MONTH, DAY].into_iter().try_for_each(|position| self.number(position))?,
            4 => {
                self.number(YEAR)?;
                let separator = self.rest.chars().next().filter(|separator| matches!(separator, '-' | '/'))?;
                for position in [MONTH, DAY] {
                    self.skip(&[separator])?;
                    self.number(position)?;
                }
            }
            _ => return None,
        }
        if let Some(time) = self.rest.strip_prefix(['T', 't', ' '])
            && time.starts_with(|first: char| first.is_ascii_digit())
        {
            self.rest = time;
            self.iso_time()?;
        }
        self.rest = self.rest.trim_ascii_start();
        if self.rest.is_empty() { Some(()) } else { self.offset() }
    }

    fn iso_time(&mut self) -> Option<()> {
        if let digits @ (4 | 6) = self.digits_ahead() {
            return [HOUR, MINUTE, SECOND][..digits / 2].iter().try_for_each(|&position| self.number(position));
        }
        self.number(HOUR)?;
        self.skip(&[':'])?;
        self.number(MINUTE)?;
        if self.skip(&[':']).is_some() {
            self.number(SECOND)?;
            if self.skip(&['.']).is_some() {
                self.number(MILLISECOND)?;
                let (finer, rest) = self.rest.split_at(self.digits_ahead());
                (self.has_micros, self.rest) = (finer.bytes().take(3).any(|digit| digit != b'0'), rest);
            }
        }
        Some(())
    }

    fn digits_ahead(&self) -> usize {
        self.rest.bytes().take_while(u8::is_ascii_digit).count()
    }

    fn skip(&mut self, any_of: &[char]) -> Option<()> {
        self.rest = self.rest.strip_prefix(any_of)?;
        Some(())
    }

    fn number(&mut self, position: usize) -> Option<()> {
        let width = SPECIFIERS[position].2;
        let (digits, rest) = self.rest.split_at(self.rest.bytes().take(width).take_while(u8::is_ascii_digit).count());
        let scale = if position == MILLISECOND { 10i16.pow((width - digits.len()) as u32) } else { 1 };
        (self.parts[position], self.rest) = (Some(digits.parse::<i16>().ok()? * scale), rest);
        Some(())
    }

    fn signed(&mut self) -> &'a str {
        let (taken, rest) =
            self.rest.split_at(self.rest.bytes().take_while(|byte| b"+-:0123456789".contains(byte)).count());
        self.rest = rest;
        taken
    }

    fn offset(&mut self) -> Option<()> {
        let name = ["Z", "z", "UTC", "GMT"].into_iter().find(|name| self.rest.starts_with(name));
        self.rest = &self.rest[name.map_or(0, str::len)..];
        self.zone = Some(match (name, self.signed()) {
            (Some(_), "") => TimeZone::UTC,
            (_, offset) if offset.len() > 3 && offset[offset.len() - 2..] >= *"60" => return None,
            (None | Some("GMT"), offset) => calendar::offset(offset)?,
            _ => return None,
        });
        Some(())
    }

    fn instant(self, given_zone: Option<TimeZone>) -> Option<i64> {
        if self.zone.is_some() && given_zone.is_some() {
            return None;
        }
        let small = |position: usize, default| self.parts[position].map_or(default, |part| part as i8);
        let date = match self.parts {
            [Some(year), Some(month), Some(day), .., None, None, None] => {
                Date::new(year, month as i8, day as i8).ok()?
            }
            // A 53rd week may be the next year's first.
            [None, None, None, .., Some(year), None | Some(1..=53), _] => {
                let first = ISOWeekDate::new(year, 1, Weekday::from_monday_one_offset(small(9, 1)).ok()?).ok()?;
                first.date().checked_add(Span::new().weeks(small(8, 1) - 1)).ok()?
            }
            _ => return None,
        };
        let nanos = i32::from(self.parts[MILLISECOND].unwrap_or(0)) * 1_000_000;
        let time = Time::new(small(HOUR, 0), small(MINUTE, 0), small(SECOND, 0), nanos).ok()?;
        let millis = calendar::millis(date.to_datetime(time), &self.zone.or(given_zone).unwrap_or(TimeZone::UTC));
        // MongoDB rounds microseconds towards 1970.
        Some(millis + i64::from(millis < 0 && self.has_micros))
    }
}
