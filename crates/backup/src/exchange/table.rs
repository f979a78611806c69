//! The rows of a CSV or TSV file, as documents. The options are mongoimport's.

use std::io::Read;
use std::iter::Chain;
use std::path::PathBuf;
use std::vec;

use anyhow::{Context, Result, bail, ensure};
use bson::{Bson, Document};

use super::columns::Column;
use super::decimal_marks::{DecimalMark, Doubt, NumericColumns};
use super::input::{Format, Input};
use super::rows::{Quotes, Row, Rows, SEPARATORS};
use crate::records::{Position, Record, check, unreadable_from};

/// So many are read before any is stored, to see that they and the header are one table.
const FIRST_ROWS: usize = 100;
const HEADER_ADVICE: &str = "its first row must name the columns, with no title above it, unless --fields does";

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
    /// How numbers are written, if some have a comma in them
    #[arg(long)]
    decimal_mark: Option<DecimalMark>,
    /// In TSV, store the quotation marks around a value, rather than refuse it
    #[arg(long)]
    keep_quotes: bool,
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
    rows: Chain<vec::IntoIter<Row>, Rows<R>>,
    options: &'a TableOptions,
    /// Spreadsheets add columns with no name and no values.
    columns: Vec<Option<Column>>,
    numeric: NumericColumns,
    has_warned_of_marks: bool,
    replaces: bool,
    has_ended: bool,
}

impl<'a, R: Read> TableRecords<'a, R> {
    /// A table that `replaces` a collection must leave no doubt.
    pub(super) fn new(input: R, format: Format, options: &'a TableOptions, replaces: bool) -> Result<Self> {
        let (usual, quotes) = match (format, options.keep_quotes) {
            (Format::Tsv, true) => (b'\t', Quotes::AreText),
            (Format::Tsv, false) => (b'\t', Quotes::AreInDoubt),
            _ => (b',', Quotes::Enclose),
        };
        let mut rows = Rows::new(input, options.delimiter.unwrap_or(usual), quotes);
        let mut first = Vec::from_iter(rows.by_ref().take(FIRST_ROWS));
        let names = match &options.field_file {
            Some(path) => std::io::read_to_string(Input::open(path)?.text(None))?.lines().map(str::to_owned).collect(),
            None => options.fields.clone(),
        };
        check_no_excel_line(&first)?;
        match options.delimiter {
            None => check_separator(&first, usual, names.len())?,
            Some(given) if names.is_empty() && !options.columns_have_types => check_delimiter(&first, given, replaces)?,
            Some(_) => {}
        }
        let columns = if names.is_empty() && !first.is_empty() {
            let Row { position, values, .. } = first.remove(0);
            read_header(&values.context(position)?, position, &first, options, replaces).context(HEADER_ADVICE)?
        } else {
            Column::all(&names, options.columns_have_types)?
        };
        let mut numeric = NumericColumns::new(&columns);
        let sample =
            Vec::from_iter(first.iter().filter_map(|row| Some((row.position, row.values.as_ref().ok()?.clone()))));
        sample.iter().for_each(|(_, values)| numeric.note(values));
        let rows = first.into_iter().chain(rows);
        let mut table =
            Self { rows, options, columns, numeric, has_warned_of_marks: false, replaces, has_ended: false };
        sample.iter().try_for_each(|(position, values)| table.check_marks(values).context(*position))?;
        Ok(table)
    }

    fn check_marks(&mut self, values: &[String]) -> Result<()> {
        if self.options.decimal_mark.is_some() {
            return Ok(());
        }
        for doubt in self.numeric.doubts(&self.columns, values) {
            match doubt {
                Doubt::OneMark(doubt) => bail!(doubt),
                Doubt::EitherMark(_) if self.has_warned_of_marks => {}
                Doubt::EitherMark(doubt) => {
                    raise(doubt, self.replaces)?;
                    self.has_warned_of_marks = true;
                }
            }
        }
        self.numeric.note(values);
        Ok(())
    }

    fn to_document(&self, values: &[String]) -> Result<Document> {
        let mut document = Document::new();
        for (column, text) in self.columns.iter().zip(values) {
            let text = if self.options.trim { text.trim_ascii() } else { text };
            let Some(column) = column.as_ref().filter(|_| !text.is_empty() || !self.options.ignore_blanks) else {
                continue;
            };
            let value = match (column.parse(text, self.options.decimal_mark), self.options.parse_grace) {
                (Err(_), Grace::AutoCast) => Column::guess(text, self.options.decimal_mark),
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
        let Row { position, values, .. } = self.rows.next().filter(|_| !self.has_ended)?;
        let values = match values.and_then(|values| check_shape(&self.columns, &values).map(|()| values)) {
            Ok(values) => values,
            Err(error) => return Some((position, Err(error))),
        };
        if let Err(doubt) = self.check_marks(&values) {
            return Some((position, Err(doubt)));
        }
        match (self.to_document(&values), self.options.parse_grace) {
            (Err(error), Grace::Stop) => {
                self.has_ended = true;
                Some(unreadable_from(position, error))
            }
            (document, _) => Some((position, document.and_then(|it| check(it.to_vec()?, true)))),
        }
    }
}

/// Fails if another separator than the `usual` one may be meant. `names` is how many the command line has given.
fn check_separator(rows: &[Row], usual: u8, names: usize) -> Result<()> {
    let Some(first) = rows.first() else { return Ok(()) };
    let has_columns = first.values.as_ref().is_ok_and(|values| values.len() > 1);
    for (place, &other) in SEPARATORS.iter().enumerate().filter(|(_, other)| **other != usual) {
        let counts = rows.iter().map(|row| row.separators[place]);
        let may_be_meant = match (names, has_columns) {
            // No text has tabs by chance.
            (_, true) if usual == b'\t' => false,
            (0, true) => first.separators[place] > 0,
            (0, false) => first.separators[place] > 0 || 2 * counts.filter(|&count| count > 0).count() > rows.len(),
            // Rows may end in empty columns, and a few may be short.
            _ => names > 1 && 2 * counts.filter(|count| count + 1 >= names).count() > rows.len(),
        };
        let [other, usual] = [other, usual].map(char::from);
        ensure!(
            !may_be_meant,
            "its values may be separated by {other:?} or by {usual:?}: say which with --delimiter, and remove any title"
        );
    }
    Ok(())
}

/// Fails if the `given` delimiter leaves a header and its rows in one column, which another would divide.
fn check_delimiter(rows: &[Row], given: u8, replaces: bool) -> Result<()> {
    let Some((header, rest)) = rows.split_first() else { return Ok(()) };
    let Ok([name, more @ ..]) = header.values.as_deref() else { return Ok(()) };
    if more.iter().any(|name| !name.trim().is_empty()) {
        return Ok(());
    }
    for (place, &other) in SEPARATORS.iter().enumerate().filter(|(_, other)| **other != given) {
        let [other, given] = [other, given].map(char::from);
        let doubt = format!("--delimiter {given:?} leaves it one column, and its values may be separated by {other:?}");
        ensure!(header.separators[place] == 0, "{doubt}; if the one column is meant, put its name in quotation marks");
        // A spreadsheet that has misread such a file saves each row in quotation marks. Or the header is a title.
        let is_divided = |row: &Row| {
            row.separators[place] > 0
                || name.contains(other) && row.values.as_ref().is_ok_and(|it| it[0].contains(other))
        };
        if !rest.is_empty() && rest.iter().all(is_divided) {
            raise(
                format!("{doubt}; if the one column is meant, name it with --fields in place of a header"),
                replaces,
            )?;
        }
    }
    Ok(())
}

/// Excel takes a first line such as `sep=;` for the file's separator.
fn check_no_excel_line(rows: &[Row]) -> Result<()> {
    if let Some(Ok([first, rest @ ..])) = rows.first().map(|row| row.values.as_deref()) {
        let is_excels = first.to_ascii_lowercase().strip_prefix("sep=").is_some_and(|it| it.len() <= 1);
        let advice = "remove it, and give that separator with --delimiter";
        ensure!(!is_excels || rest.concat().trim().len() > 1, "its first line is Excel's sep=, and no row: {advice}");
    }
    Ok(())
}

/// Fails if the rows that follow show it to be a title.
fn read_header(
    names: &[String],
    header: Position,
    rows: &[Row],
    options: &TableOptions,
    replaces: bool,
) -> Result<Vec<Option<Column>>> {
    if let ([name], None) = (names, options.delimiter) {
        let has_separator = name.bytes().any(|byte| SEPARATORS.contains(&byte));
        ensure!(!has_separator, "{name:?} is all one name, in quotation marks; if that is meant, give --delimiter");
    }
    let columns = Column::all(names, options.columns_have_types)?;
    let rows = Vec::from_iter(rows.iter().filter_map(|row| Some((row.position, row.values.as_ref().ok()?))));
    let mut misfits =
        rows.iter().filter_map(|(position, values)| Some(check_shape(&columns, values).err()?.context(*position)));
    let wider = rows.iter().filter(|(_, values)| unnamed_value(&columns, values).is_some()).count();
    if misfits.clone().count() == rows.len() || wider > 1 && 2 * wider >= rows.len() {
        misfits.try_for_each(Err)?;
    }
    // A title that is as wide as its table shows only by standing apart from it.
    let could_be_name = |text: &String| !text.trim().is_empty() && !text.starts_with(|it: char| it.is_ascii_digit());
    if let [(second, values), (third, _), ..] = rows[..]
        && second.number - header.number > third.number - second.number
        && values.iter().all(could_be_name)
    {
        let doubt = format!("a blank row follows {:?}, as if that were a title; remove one of them", names.join(","));
        raise(doubt, replaces)?;
    }
    Ok(columns)
}

/// For a valid table that may not mean what it says.
fn raise(doubt: String, replaces: bool) -> Result<()> {
    ensure!(!replaces, doubt);
    eprintln!("warning: {doubt}");
    Ok(())
}

fn check_shape(columns: &[Option<Column>], values: &[String]) -> Result<()> {
    if let Some(place) = unnamed_value(columns, values) {
        bail!("it has a value in column {}, which has no name", place + 1);
    }
    let is_short = columns.iter().skip(values.len()).any(Option::is_some);
    ensure!(!is_short, "it has {} of the {} columns", values.len(), columns.len());
    Ok(())
}

fn unnamed_value(columns: &[Option<Column>], values: &[String]) -> Option<usize> {
    (0..values.len()).find(|&place| columns.get(place).is_none_or(Option::is_none) && !values[place].trim().is_empty())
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
