//! Dates as text. Without a format, only ISO 8601 and its close relatives are read; MongoDB also guesses at phrases
//! such as "June 5th", which fail here.

use std::fmt::Write;

use jiff::{
    ZonedDateTime,
    civil::{Date, ISOWeekDate, Time, Weekday},
    tz::TimeZone,
};

use super::{
    Call,
    Form::Named,
    Names, OPTIONAL, Operator, calendar,
    date::{NOT_A_DATE, part_of},
};
use crate::{Code, Result, value::ValueBuf, work};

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
const SPECIFIERS: [(char, &str, usize); 13] = [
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
    ('j', "dayOfYear", 3),
    ('w', "dayOfWeek", 1),
    ('U', "week", 2),
];
/// How many of them can be read as well as written.
const READABLE: usize = 10;

enum Piece {
    Literal(char),
    /// A position in `SPECIFIERS`.
    Number(usize),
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

fn format(date: &ZonedDateTime, pieces: &[Piece]) -> Result<String> {
    let mut text = String::new();
    let minutes = date.offset().seconds() / 60;
    for piece in pieces {
        let written = match *piece {
            Piece::Literal(character) => text.write_char(character),
            Piece::Number(position) => {
                let (_, name, width) = SPECIFIERS[position];
                let part = part_of(date, name);
                ensure!(
                    part >= 0,
                    18537,
                    "Could not convert date to string: the year {part} is outside the range 0-9999"
                );
                write!(text, "{part:0width$}")
            }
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

fn to_string(call: &Call) -> Result<ValueBuf> {
    let (date, given, zone) = (call.non_null(0)?, format_argument(call, SPECIFIERS.len(), 18533)?, call.zone(2)?);
    let Some(date) = date else { return Ok(or_null!(call.optional(3)?)) };
    let (zone, pieces) = (or_null!(zone), or_null!(given.unwrap_or(Some(pieces(ISO, SPECIFIERS.len())?))));
    format(&call.zoned(date.view(), zone, NOT_A_DATE)?, &pieces).map(ValueBuf::from)
}

fn from_string(call: &Call) -> Result<ValueBuf> {
    let (text, given, zone) = (call.non_null(0)?, format_argument(call, READABLE, 40684)?, call.zone(2)?);
    let Some(text) = text else { return Ok(or_null!(call.optional(3)?)) };
    let read = || {
        let text = call.str(&text, Code::ConversionFailure.0)?;
        let zone = Some(or_null!(zone)).filter(|_| call.is_given(2));
        match given {
            None => parse(text, zone),
            Some(pieces) => Reader::new(text)
                .by_format(&or_null!(pieces))
                .and_then(|reader| reader.instant(zone))
                .ok_or_else(|| unreadable(text)),
        }
        .map(ValueBuf::date)
    };
    match read() {
        Err(error) if error.code == Code::ConversionFailure => call.optional(4)?.ok_or(error),
        result => result,
    }
}

pub(super) fn parse(text: &str, zone: Option<TimeZone>) -> Result<i64> {
    work::charge(2 * work::ENTRY_WORK);
    Reader::new(text.trim()).by_iso().and_then(|reader| reader.instant(zone)).ok_or_else(|| unreadable(text))
}

fn unreadable(text: &str) -> crate::Error {
    error!(
        ConversionFailure,
        "Error parsing date string '{text}': it must follow the format, or else ISO 8601, and have at most one time zone"
    )
}

struct Reader<'a> {
    rest: &'a str,
    /// In the order of `SPECIFIERS`.
    parts: [Option<i16>; READABLE],
    zone: Option<TimeZone>,
}

const MILLISECOND: usize = 6;

impl<'a> Reader<'a> {
    fn new(text: &'a str) -> Self {
        Self { rest: text, parts: [None; READABLE], zone: None }
    }

    fn by_format(mut self, pieces: &[Piece]) -> Option<Self> {
        for piece in pieces {
            match *piece {
                Piece::Literal(character) => self.skip(&[character])?,
                Piece::Number(position) => self.number(position)?,
                Piece::Offset => self.offset()?,
                Piece::OffsetMinutes => {
                    let minutes: i16 = self.signed().parse().ok()?;
                    self.zone = Some(TimeZone::fixed(jiff::tz::Offset::from_seconds(i32::from(minutes) * 60).ok()?));
                }
            }
        }
        Some(self)
    }

    fn by_iso(mut self) -> Option<Self> {
        self.rest.get(..4)?.parse::<u16>().ok()?;
        for position in 0..3 {
            self.number(position)?;
            if position < 2 {
                self.skip(&['-', '/']);
            }
        }
        if self.skip(&['T', 't', ' ']).is_some() && self.number(3).is_some() {
            self.skip(&[':']);
            self.number(4)?;
            self.skip(&[':']);
            if self.number(5).is_some() && self.skip(&['.']).is_some() {
                self.number(MILLISECOND)?;
                self.rest = self.rest.trim_start_matches(|c: char| c.is_ascii_digit());
            }
        }
        self.rest = self.rest.trim_start();
        if !self.rest.is_empty() {
            self.offset()?;
        }
        Some(self)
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
        let named = ["Z", "z", "UTC", "GMT"].iter().find_map(|name| self.rest.strip_prefix(name));
        self.rest = named.unwrap_or(self.rest);
        self.zone = Some(match self.signed() {
            "" => named.map(|_| TimeZone::UTC)?,
            offset => calendar::offset(offset)?,
        });
        Some(())
    }

    fn instant(self, given_zone: Option<TimeZone>) -> Option<i64> {
        if !self.rest.is_empty() || self.zone.is_some() && given_zone.is_some() {
            return None;
        }
        let small = |position: usize, default| self.parts[position].map_or(default, |part| part as i8);
        let date = match self.parts {
            [Some(year), Some(month), Some(day), .., None, None, None] => {
                Date::new(year, month as i8, day as i8).ok()?
            }
            [None, None, None, .., Some(year), _, _] => {
                ISOWeekDate::new(year, small(8, 1), Weekday::from_monday_one_offset(small(9, 1)).ok()?).ok()?.date()
            }
            _ => return None,
        };
        let nanos = i32::from(self.parts[MILLISECOND].unwrap_or(0)) * 1_000_000;
        let time = Time::new(small(3, 0), small(4, 0), small(5, 0), nanos).ok()?;
        calendar::millis(date.to_datetime(time), &self.zone.or(given_zone).unwrap_or(TimeZone::UTC)).ok()
    }
}
