//! The rows of a CSV or TSV file, as documents. The options are mongoimport's.

use std::io::{Chain, Read, Take};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::{Bson, Document, RawDocumentBuf};
use csv::{ByteRecord, Reader, ReaderBuilder, Trim};

use super::columns::Column;
use super::input::{Format, Input, NOT_UTF8, TEXT_BYTES_MAX};
use crate::records::{Position, Record, check, unreadable_from};

/// A last row, which is added to every file. The parser ends a quotation at the end of the file without a word, and
/// then this is missed.
const END: &[u8] = b"\n\xff\xfdend\xff";

#[derive(clap::Args)]
#[command(next_help_heading = "CSV and TSV")]
pub(super) struct TableOptions {
    /// The columns' names, if the first row does not hold them
    #[arg(long, short, value_delimiter = ',', conflicts_with = "headerline")]
    fields: Vec<String>,
    /// The same, from a file with a name on each line
    #[arg(long, alias = "fieldFile", value_name = "PATH", conflicts_with_all = ["fields", "headerline"])]
    field_file: Option<PathBuf>,
    /// Accepted as by mongoimport. It is the default
    #[arg(long, hide = true)]
    headerline: bool,
    /// What separates values, such as ';' or tab [default: a comma, or a tab in TSV]
    #[arg(long, value_parser = delimiter)]
    delimiter: Option<u8>,
    /// Each name ends in a type, as in zip.string(), crates.int32() or at.date(2006-01-02)
    #[arg(long, alias = "columnsHaveTypes")]
    columns_have_types: bool,
    /// What to do with a value that is not of its column's type
    #[arg(long, alias = "parseGrace", default_value = "skip-row")]
    parse_grace: Grace,
    /// Leave out empty values, rather than store empty strings
    #[arg(long, alias = "ignoreBlanks")]
    ignore_blanks: bool,
    /// Remove the spaces around each value
    #[arg(long)]
    trim: bool,
    /// Make an array of columns such as tags.0 and tags.1
    #[arg(long, alias = "useArrayIndexFields")]
    use_array_index_fields: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Grace {
    /// Store it as a number or a string
    #[value(alias = "autoCast")]
    AutoCast,
    /// Store the row without it
    #[value(alias = "skipField")]
    SkipField,
    /// Report the row as a bad record
    #[value(alias = "skipRow")]
    SkipRow,
    /// Report the row, and read no further
    Stop,
}

pub(super) struct TableRecords<'a, R> {
    reader: Reader<Take<Chain<R, &'static [u8]>>>,
    options: &'a TableOptions,
    /// Spreadsheets add columns with no name and no values.
    columns: Vec<Option<Column>>,
    row: ByteRecord,
    has_read_a_row: bool,
    has_ended: bool,
}

impl<'a, R: Read> TableRecords<'a, R> {
    pub(super) fn new(input: R, format: Format, options: &'a TableOptions) -> Result<Self> {
        let delimiter = options.delimiter.unwrap_or(if format == Format::Tsv { b'\t' } else { b',' });
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).quoting(format == Format::Csv).has_headers(false).flexible(true);
        builder.trim(if options.trim { Trim::All } else { Trim::None });
        let (reader, row) = (builder.from_reader(input.chain(END).take(0)), ByteRecord::new());
        let mut table = Self { reader, options, columns: Vec::new(), row, has_read_a_row: false, has_ended: false };
        let mut names = options.fields.clone();
        if let Some(path) = &options.field_file {
            names = std::io::read_to_string(Input::open(path)?.text(None))?.lines().map(str::to_owned).collect();
        } else if names.is_empty() && table.read_row()? {
            names = table.values()?.into_iter().map(str::to_owned).collect();
            if let ([name], None) = (&names[..], options.delimiter) {
                let advice = "has one column, whose name holds a separator: give --delimiter, such as ';' or tab";
                ensure!(!name.contains([';', '\t', '|', ',']), "its first row {advice}");
            }
        }
        table.columns = Column::all(&names, options.columns_have_types)?;
        Ok(table)
    }

    /// The next that is not blank. Says whether there was one.
    fn read_row(&mut self) -> Result<bool> {
        while !self.has_ended {
            self.reader.get_mut().set_limit(TEXT_BYTES_MAX as u64);
            self.reader.read_byte_record(&mut self.row)?;
            ensure!(self.reader.get_ref().limit() > 0, "the row is too long, or a quotation in it is not closed");
            self.has_ended = self.reader.is_done() || self.row.as_slice().ends_with(&END[1..]);
            if self.has_ended {
                ensure!(self.row.as_slice() == &END[1..], "a quotation is not closed, so the file may be cut short");
            } else if !self.row.as_slice().trim_ascii().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn values(&self) -> Result<Vec<&str>> {
        self.row.iter().map(|value| str::from_utf8(value).map_err(|_| anyhow!(NOT_UTF8))).collect()
    }

    /// Fails if no more should be read.
    fn read_record(&mut self) -> Result<Option<Result<RawDocumentBuf>>> {
        if !self.read_row()? {
            return Ok(None);
        }
        let is_first = !std::mem::replace(&mut self.has_read_a_row, true);
        let values = match self.values() {
            Ok(values) => values,
            Err(error) => return Ok(Some(Err(error))),
        };
        if let Err(error) = self.check_shape(&values) {
            ensure!(
                !is_first,
                "{error}. The first row must name the columns, with no title above it; or give --fields"
            );
            return Ok(Some(Err(error)));
        }
        match (self.to_document(&values), self.options.parse_grace) {
            (Err(error), Grace::Stop) => Err(error),
            (document, _) => Ok(Some(document.and_then(|it| check(it.to_vec()?, true)))),
        }
    }

    fn check_shape(&self, values: &[&str]) -> Result<()> {
        let is_named = |place: usize| self.columns.get(place).is_some_and(Option::is_some);
        if let Some(place) = (0..values.len()).find(|&place| !is_named(place) && !values[place].trim().is_empty()) {
            bail!("it has a value in column {}, which has no name", place + 1);
        }
        let is_short = (values.len()..self.columns.len()).any(is_named);
        ensure!(!is_short, "it has {} of the {} columns", values.len(), self.columns.len());
        Ok(())
    }

    fn to_document(&self, values: &[&str]) -> Result<Document> {
        let mut document = Document::new();
        for (column, &text) in self.columns.iter().zip(values) {
            let Some(column) = column.as_ref().filter(|_| !text.is_empty() || !self.options.ignore_blanks) else {
                continue;
            };
            let value = match (column.parse(text), self.options.parse_grace) {
                (Err(_), Grace::AutoCast) => Column::guess(text),
                (Err(_), Grace::SkipField) => continue,
                (value, _) => value.with_context(|| format!("{text:?} does not suit the column {}", column.name()))?,
            };
            column.warn_of_surprises(text, &value);
            column.set(&mut document, value);
        }
        if self.options.use_array_index_fields {
            document.iter_mut().try_for_each(|(_, value)| make_arrays(value))?;
        }
        Ok(document)
    }
}

impl<R: Read> Iterator for TableRecords<'_, R> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        let record = self.read_record();
        let begins = self.row.position().unwrap_or(self.reader.position());
        let position = Position::row(begins.record() + 1, begins.byte());
        match record {
            Ok(record) => record.map(|record| (position, record)),
            Err(error) => {
                self.has_ended = true;
                Some(unreadable_from(position, error))
            }
        }
    }
}

fn make_arrays(value: &mut Bson) -> Result<()> {
    let Bson::Document(fields) = value else { return Ok(()) };
    fields.iter_mut().try_for_each(|(_, value)| make_arrays(value))?;
    if fields.keys().any(|name| name.parse::<usize>().is_ok()) {
        let is_in_order = fields.keys().enumerate().all(|(place, name)| *name == place.to_string());
        ensure!(is_in_order, "an array's columns must be numbered from 0, in order, and none may be left out");
        *value = Bson::Array(std::mem::take(fields).into_iter().map(|(_, item)| item).collect());
    }
    Ok(())
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => Err("it must be one ASCII character, or tab"),
    }
}
