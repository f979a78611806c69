//! The documents of a JSON file: one after another, however they are laid out, or as the items of an array.
//!
//! Invariant: no part of a document is taken for a document. After bad syntax it goes on only through lines that each
//! hold a whole record, and stops at any sign that one may span several.

use std::io::{self, Read};

use anyhow::{Result, anyhow, ensure};
use bson::RawDocumentBuf;
use serde::de::IgnoredAny;

use super::input::TEXT_BYTES_MAX;
use super::text::NOT_TEXT;
use crate::json;
use crate::records::{Position, Record, check, unreadable_from};

const CHUNK_BYTES: usize = 64 << 10;

pub(super) struct JsonRecords<R> {
    input: R,
    buffer: Vec<u8>,
    /// How much of the buffer has been passed.
    start: usize,
    /// Set once the input has no more. Any error waits until what came before it has been read.
    end: Option<io::Result<()>>,
    next: Position,
    is_at_margin: bool,
    layout: Layout,
}

#[derive(Clone, Copy, PartialEq)]
enum Layout {
    NotBegun,
    Documents,
    InArray,
    AfterArray,
    /// After bad syntax.
    Lines,
    Lost,
}

impl<R: Read> JsonRecords<R> {
    pub(super) fn new(input: R) -> Self {
        let next = Position::line(1, 0);
        Self { input, buffer: Vec::new(), start: 0, end: None, next, is_at_margin: true, layout: Layout::NotBegun }
    }

    /// Fails if the next record cannot be found.
    fn read_record(&mut self) -> Result<Option<Record>> {
        if !self.pass_separators()? {
            ensure!(self.layout != Layout::InArray, "the array is not closed, so the file may be cut short");
            return Ok(None);
        }
        let length = if self.layout == Layout::Lines {
            let length = self.line_length()?;
            let line = self.rest()[..length].trim_ascii();
            let is_part = !self.is_at_margin || line == b"{" || line.ends_with(b"},") || self.is_last_item(length)?;
            ensure!(!is_part, "after a bad record, this may be part of another");
            length
        } else {
            match self.value_length()? {
                Ok(length) => length,
                Err(error) => {
                    let length = self.line_length()?;
                    let (line, after) = self.rest().split_at(length);
                    if self.layout == Layout::InArray
                        || line.trim_ascii() == b"{"
                        || matches!(after, [_, b' ' | b'\t', ..])
                    {
                        return Err(self.locate(error.into()));
                    }
                    self.layout = Layout::Lines;
                    length
                }
            }
        };
        let text = self.rest()[..length].trim_ascii_end();
        let document = match str::from_utf8(text) {
            Ok(_) => json::read(text).map_err(|error| self.locate(error)),
            Err(_) => Err(anyhow!(NOT_TEXT)),
        };
        let position = self.next;
        self.pass(length);
        Ok(Some((position, document.map(RawDocumentBuf::into_bytes).and_then(|bytes| check(bytes, true)))))
    }

    /// Whether what follows a line closes or continues something that it would be a part of.
    fn is_last_item(&mut self, line_length: usize) -> Result<bool> {
        loop {
            match self.rest()[line_length..].trim_ascii_start().first().copied() {
                Some(next) => return Ok(matches!(next, b']' | b'}' | b',')),
                None if !self.read_more()? => return Ok(false),
                None => {}
            }
        }
    }

    /// Says whether anything follows them.
    fn pass_separators(&mut self) -> Result<bool> {
        while !self.rest().is_empty() || self.read_more()? {
            self.layout = match (self.rest()[0], self.layout) {
                (b' ' | b'\t' | b'\r' | b'\n', layout) | (b',', layout @ (Layout::Documents | Layout::InArray)) => {
                    layout
                }
                (b'[', Layout::NotBegun | Layout::AfterArray) => Layout::InArray,
                (b']', Layout::InArray) => Layout::AfterArray,
                (_, layout) => {
                    self.layout = if layout == Layout::NotBegun { Layout::Documents } else { layout };
                    return Ok(true);
                }
            };
            self.pass(1);
        }
        Ok(false)
    }

    fn value_length(&mut self) -> Result<serde_json::Result<usize>> {
        loop {
            let mut values = serde_json::Deserializer::from_slice(self.rest()).into_iter::<IgnoredAny>();
            let length = values.next().expect("a value begins here").map(|_| values.byte_offset());
            // The parser calls a number that is cut here invalid, and not unfinished.
            let may_end_in_number = matches!(self.rest(), [.., b'-' | b'+' | b'.' | b'e' | b'E']);
            if !length.as_ref().is_err_and(|error| error.is_eof() || may_end_in_number) || !self.read_more()? {
                return Ok(length);
            }
        }
    }

    fn line_length(&mut self) -> Result<usize> {
        loop {
            match memchr::memchr(b'\n', self.rest()) {
                Some(length) => return Ok(length),
                None if !self.read_more()? => return Ok(self.rest().len()),
                None => {}
            }
        }
    }

    /// Says whether there was any. It doubles what is held, so that parsing a long record again and again takes linear time.
    fn read_more(&mut self) -> Result<bool> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        let held = self.buffer.len();
        ensure!(held < TEXT_BYTES_MAX, "it is too long");
        if self.end.is_none() {
            let wanted = held.max(CHUNK_BYTES);
            match self.input.by_ref().take(wanted as u64).read_to_end(&mut self.buffer) {
                Ok(count) if count == wanted => {}
                outcome => self.end = Some(outcome.map(drop)),
            }
        }
        match &self.end {
            Some(Err(error)) if self.buffer.len() == held => Err(anyhow!("{error}")),
            _ => Ok(self.buffer.len() > held),
        }
    }

    fn rest(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    fn pass(&mut self, length: usize) {
        let passed = &self.buffer[self.start..][..length];
        self.next.number += memchr::memchr_iter(b'\n', passed).count() as u64;
        self.next.offset += length as u64;
        self.is_at_margin = passed.ends_with(b"\n");
        self.start += length;
    }

    /// The parser is given one record, and calls its first line the first.
    fn locate(&self, error: anyhow::Error) -> anyhow::Error {
        let place = error.downcast_ref().map(|it: &serde_json::Error| (it.line(), it.column()));
        let Some((line, column)) = place.filter(|&(line, _)| line > 0) else { return error };
        let text = self.rest().split(|&byte| byte == b'\n').nth(line - 1).unwrap_or_default();
        let text = text.get(column.saturating_sub(1)..).unwrap_or_default();
        // Python writes these unless it is told not to.
        let word = ["NaN", "Infinity"].into_iter().find(|word| text.starts_with(word.as_bytes()));
        let advice = word.map(|word| format!(r#": JSON has no {word}; write null, or {{"$numberDouble": "{word}"}}"#));
        let place = if line == 1 { String::new() } else { format!("line {} ", self.next.number + line as u64 - 1) };
        anyhow!(
            error.to_string().replace(&format!("at line {line} column"), &format!("at {place}column"))
                + &advice.unwrap_or_default()
        )
    }
}

impl<R: Read> Iterator for JsonRecords<R> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        if self.layout == Layout::Lost {
            return None;
        }
        self.read_record().unwrap_or_else(|error| {
            self.layout = Layout::Lost;
            Some(unreadable_from(self.next, error))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record's `_id`, or minus the line of a bad one.
    fn read(text: &str) -> Vec<i32> {
        let describe =
            |(position, record): Record| record.map_or(-(position.number as i32), |it| it.get_i32("_id").unwrap());
        JsonRecords::new(text.as_bytes()).map(describe).collect()
    }

    #[test]
    fn any_layout_gives_the_same_documents() {
        let documents =
            Vec::from_iter((0..9000).map(|id| serde_json::json!({"_id": id, "a": [{"b": "]}\n"}, -1.5e-7, true]})));
        let each = |write: fn(&serde_json::Value) -> String| Vec::from_iter(documents.iter().map(write));
        let (compact, pretty) = (each(|it| format!("{it}")), each(|it| format!("{it:#}")));
        let loose = [compact.join("\n"), compact.join("\r\n\r\n"), compact.concat(), pretty.join("\n")];
        for text in
            loose.into_iter().chain([format!(" [{}]\n", compact.join(",")), format!("[\n{}\n]", pretty.join(",\n"))])
        {
            assert!(read(&text).into_iter().eq(0..9000));
        }
    }

    #[test]
    fn a_record_may_cross_from_one_chunk_to_the_next_at_any_byte() {
        let record = r#"{"_id": 1, "a": [-10.5e+7, 2E-1, true, false, null, "é\n\ud83d\ude9a", {}]}"#;
        for before in 0..=record.len() {
            assert_eq!(read(&format!("[{}{record}]", " ".repeat(CHUNK_BYTES - 1 - before))), [1], "{before}");
        }
    }

    #[test]
    fn a_part_of_a_bad_document_is_no_document() {
        assert_eq!(read("{\"_id\": 1}\n{\n\"a\": oops,\n\"b\": [\n{\"_id\": 2}\n]}"), [1, -2]);
        assert_eq!(read("{ \"a\": oops, \"b\": [\n  {\"_id\": 2}\n]}"), [-1]);
        assert_eq!(read("title\n{\"b\": [\n  {\"_id\": 2}\n]}"), [-1, -2, -3]);
        assert_eq!(read("{\"a\": [\n{\"_id\": 2}\n{\"_id\": 3}"), [-1, 2, 3]);
        assert_eq!(read("{\"a\": [\n{\"_id\": 2}\n], \"b\": oops}"), [-1, -2]);
        assert_eq!(read("{\"a\": [\n{\"_id\": 2},\n{\"_id\": 3}"), [-1, -2]);
    }

    #[test]
    fn an_array_that_is_cut_short_is_noticed() {
        let text = r#"[{"_id": 1}, {"_id": 2}]"#;
        assert!((1..text.len()).all(|length| read(&text[..length]).last() == Some(&-1)));
    }
}
