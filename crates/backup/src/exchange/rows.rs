//! Splitting CSV or TSV into rows of values.
//!
//! Invariant: a row's values, written again, are the text that they came from. The `csv` crate refuses nothing, and
//! makes some row of any text, so that is how a stray quotation mark is found.

use std::io::{self, Read};

use anyhow::{Result, anyhow, bail};
use csv::{ByteRecord, Reader, ReaderBuilder};

use super::input::TEXT_BYTES_MAX;
use super::text::NOT_TEXT;
use crate::records::{Position, unreadable_from};

/// Those that files commonly have.
pub(super) const SEPARATORS: [u8; 4] = *b",;\t|";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Quotes {
    Enclose,
    AreText,
    /// The format has no quoting, but many programs that write it do.
    AreInDoubt,
}

/// Those that are not blank.
pub(super) struct Rows<R> {
    reader: Reader<Recorded<R>>,
    quotes: Quotes,
    record: ByteRecord,
    /// Of the last row, as a spreadsheet numbers them.
    position: Position,
    /// The reader leaves the second half of a CR LF for the next row.
    ended_in_return: bool,
    has_ended: bool,
}

pub(super) struct Row {
    pub(super) position: Position,
    pub(super) values: Result<Vec<String>>,
    /// How often it has each of `SEPARATORS` outside quotation marks.
    pub(super) separators: [usize; SEPARATORS.len()],
}

/// Keeps what has been read, from the present row on.
struct Recorded<R> {
    input: R,
    bytes: Vec<u8>,
    start: usize,
}

impl<R: Read> Rows<R> {
    pub(super) fn new(input: R, delimiter: u8, quotes: Quotes) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).quoting(quotes == Quotes::Enclose).has_headers(false).flexible(true);
        let reader = builder.from_reader(Recorded { input, bytes: Vec::new(), start: 0 });
        let (record, position) = (ByteRecord::new(), Position::row(0, 0));
        Self { reader, quotes, record, position, ended_in_return: false, has_ended: false }
    }

    /// Fails if the next row cannot be found.
    fn read_row(&mut self) -> Result<Option<Row>> {
        let offset = self.reader.position().byte();
        self.position = Position::row(self.position.number + 1, offset);
        if !self.reader.read_byte_record(&mut self.record)? {
            return Ok(None);
        }
        let length = (self.reader.position().byte() - offset) as usize;
        let mut text = self.reader.get_mut().pass(length);
        while let [byte @ (b'\r' | b'\n'), rest @ ..] = text {
            self.position.number += u64::from(*byte == b'\r' || !self.ended_in_return);
            self.position.offset += 1;
            (self.ended_in_return, text) = (*byte == b'\r', rest);
        }
        self.ended_in_return = text.ends_with(b"\r");

        let quoting = match self.quotes {
            Quotes::Enclose => check_quoting(text, &self.record),
            Quotes::AreInDoubt if self.record.iter().any(seems_quoted) => bail!(
                "a value is in quotation marks, which TSV does not have: give --format csv --delimiter tab to read \
                 them as a spreadsheet does, or --keep-quotes to store them"
            ),
            _ => Ok(()),
        };
        let values = match quoting {
            Err(error) if memchr::memchr2(b'\r', b'\n', self.record.as_slice()).is_some() => return Err(error),
            Err(error) => Err(error),
            Ok(()) => {
                self.record.iter().map(|it| String::from_utf8(it.into()).map_err(|_| anyhow!(NOT_TEXT))).collect()
            }
        };
        let bare = text.split(|&byte| byte == b'"').step_by(2).flatten();
        let separators = SEPARATORS.map(|separator| bare.clone().filter(|&&byte| byte == separator).count());
        Ok(Some(Row { position: self.position, values, separators }))
    }
}

impl<R: Read> Iterator for Rows<R> {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        while !self.has_ended {
            match self.read_row() {
                Ok(Some(Row { values: Ok(values), .. })) if values.iter().all(|it| it.trim_ascii().is_empty()) => {}
                Ok(row) => return row,
                Err(error) => {
                    self.has_ended = true;
                    let (position, values) = unreadable_from(self.position, error);
                    return Some(Row { position, values, separators: Default::default() });
                }
            }
        }
        None
    }
}

fn check_quoting(mut text: &[u8], record: &ByteRecord) -> Result<()> {
    for value in record {
        let mut written = value.to_vec();
        if text.starts_with(b"\"") {
            written = Vec::from_iter(value.split(|&byte| byte == b'"')).join(&b"\"\""[..]);
            written.insert(0, b'"');
            // The reader adds to a value any spaces that follow its closing mark.
            let spaces = text.iter().take(written.len() + 1).rev().take_while(|&&byte| byte == b' ').count();
            written.insert(written.len() - spaces, b'"');
        } else if value.starts_with(b" ") && seems_quoted(value) {
            bail!("a space comes before a value's opening quotation mark");
        }
        let Some(rest) = text.strip_prefix(&written[..]) else {
            bail!("a quotation is not closed, or a quotation mark inside it is not doubled");
        };
        text = rest.get(1..).unwrap_or_default();
    }
    Ok(())
}

/// It may also be the first part of a quotation that has a separator in it.
fn seems_quoted(value: &[u8]) -> bool {
    let value = value.trim_ascii();
    value.starts_with(b"\"") && (value.ends_with(b"\"") || memchr::memchr_iter(b'"', value).count() % 2 == 1)
}

impl<R> Recorded<R> {
    fn pass(&mut self, length: usize) -> &[u8] {
        self.start += length;
        &self.bytes[self.start - length..self.start]
    }
}

impl<R: Read> Read for Recorded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.drain(..std::mem::take(&mut self.start));
        if self.bytes.len() >= TEXT_BYTES_MAX {
            return Err(io::Error::other("the row is too long, or a quotation in it is not closed"));
        }
        let count = self.input.read(buffer)?;
        self.bytes.extend(&buffer[..count]);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row's number, and its values unless it is bad.
    fn read(text: &str) -> Vec<(u64, Option<String>)> {
        let rows = Rows::new(text.as_bytes(), b',', Quotes::Enclose);
        rows.map(|row| (row.position.number, row.values.ok().map(|it| it.join("|")))).collect()
    }

    #[test]
    fn rows_are_numbered_as_in_a_spreadsheet() {
        for end in ["\n", "\r\n", "\r"] {
            let text = "\na,b\n\n\n\"c\n\",\"\"\"\"\n,\n\"e \" ,5\"".replace('\n', end);
            assert_eq!(
                read(&text),
                [(2, Some("a|b".into())), (5, Some(format!("c{end}|\""))), (7, Some("e  |5\"".into()))]
            );
        }
    }

    #[test]
    fn a_stray_mark_spoils_its_row_or_else_the_rest() {
        assert_eq!(read("\"a\"b,c\nd"), [(1, None), (2, Some("d".into()))]);
        for text in ["\"a\nb,\"c\"\nd", "\"a\n5\" pipe\nd", "a,\"", "a,\" ", "\"a\"\"", "\"a\n"] {
            assert_eq!(read(text), [(1, None)], "{text}");
        }
    }
}
