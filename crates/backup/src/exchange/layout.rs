//! mongodump's names and metadata: `DATABASE/COLLECTION.bson`, beside `COLLECTION.metadata.json`, either with `.gz`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bson::{Bson, doc};
use flate2::bufread::MultiGzDecoder;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::definition::Definition;
use crate::records::Format;
use crate::{hex, json};

pub(super) const METADATA: &str = ".metadata.json";
pub(super) const STANDARD_STREAM: &str = "-";

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~').remove(b' ');
/// A longer name is cut to exactly this, which tells mongorestore to take it from the metadata.
const STEM_BYTES_MAX: usize = 238;
/// With deflate's number. No BSON file begins so, unless its first document has 559,903 bytes or more.
const GZIP_MAGIC: [u8; 3] = [0x1f, 0x8b, 8];

/// What a file's name says of it.
pub(super) struct Name {
    pub(super) stem: String,
    /// Absent for metadata.
    pub(super) format: Option<Format>,
    pub(super) is_compressed: bool,
}

impl Name {
    pub(super) fn of(path: &Path) -> Option<Self> {
        let whole = path.file_name()?.to_str()?;
        let name = whole.strip_suffix(".gz").unwrap_or(whole);
        let (bson, json) = (Some(Format::Bson), Some(Format::Json));
        let endings = [(METADATA, None), (".bson", bson), (".json", json), (".jsonl", json), (".ndjson", json)];
        let (stem, format) = endings.iter().find_map(|(ending, format)| Some((name.strip_suffix(ending)?, *format)))?;
        Some(Self { stem: stem.to_owned(), format, is_compressed: name != whole })
    }

    pub(super) fn collection(&self) -> String {
        percent_decode_str(&self.stem.replace('+', " ")).decode_utf8_lossy().into_owned()
    }
}

pub(super) fn stem_of(collection: &str) -> String {
    let stem = utf8_percent_encode(collection, ESCAPED).to_string().replace(' ', "+");
    if stem.len() <= STEM_BYTES_MAX {
        return stem;
    }
    let sum = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, collection.as_bytes());
    let cut = stem[206..208].find('%').map_or(208, |escape| 206 + escape);
    format!("{}%24{}", &stem[..cut], &hex(sum.as_ref())[..STEM_BYTES_MAX - cut - 3])
}

/// Decompresses it if need be.
pub(super) fn open(path: &Path) -> Result<Box<dyn BufRead>> {
    let input: Box<dyn Read> = match path.to_str() {
        Some(STANDARD_STREAM) => Box::new(io::stdin()),
        _ => Box::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?),
    };
    let mut input = BufReader::with_capacity(1 << 16, input);
    let is_compressed = match Name::of(path) {
        Some(Name { format: Some(Format::Bson), is_compressed, .. }) => is_compressed,
        _ => input.fill_buf()?.starts_with(&GZIP_MAGIC),
    };
    Ok(if is_compressed { Box::new(BufReader::new(MultiGzDecoder::new(input))) } else { Box::new(input) })
}

pub(super) fn find_metadata(directory: &Path, stem: &str) -> Option<PathBuf> {
    ["", ".gz"].iter().map(|ending| directory.join(format!("{stem}{METADATA}{ending}"))).find(|path| path.exists())
}

/// `shardKey` is our own addition, which mongorestore ignores.
pub(super) fn write_metadata(definition: &Definition) -> Result<String> {
    let indexes = definition.indexes.iter().map(|index| json::editable(index)).collect::<Result<Vec<_>>>()?;
    let mut metadata = doc! {
        "indexes": indexes,
        "collectionName": &definition.name,
        "type": &definition.kind,
        "options": json::editable(&definition.options)?,
    };
    metadata.extend(definition.uuid.iter().map(|uuid| ("uuid".to_owned(), Bson::from(hex(uuid)))));
    metadata.extend(definition.shard_key.iter().map(|key| ("shardKey".to_owned(), Bson::from(key))));
    Ok(json::of(metadata).to_string())
}

/// Fills in all but the database.
pub(super) fn read_metadata(path: &Path, definition: &mut Definition) -> Result<()> {
    let mut text = Vec::new();
    open(path)?.read_to_end(&mut text)?;
    if text.is_empty() {
        return Ok(());
    }
    let metadata = json::to_document(json::parse(&text)?)?;
    metadata.get_str("collectionName").into_iter().for_each(|name| name.clone_into(&mut definition.name));
    definition.kind = metadata.get_str("type").unwrap_or_default().to_owned();
    definition.options = (&metadata.get_document("options").cloned().unwrap_or_default()).try_into()?;
    definition.shard_key = metadata.get_document("shardKey").ok().cloned();
    let indexes = metadata.get_array("indexes").into_iter().flatten().map(|index| index.as_document()?.try_into().ok());
    definition.indexes = indexes.collect::<Option<_>>().context("an index is not a document")?;
    Ok(())
}

/// MongoDB's users, sessions, views and log, which are not data.
pub(super) fn is_internal(definition: &Definition) -> bool {
    matches!(&definition.database[..], "config" | "local") || definition.name.starts_with("system.")
}
