//! mongodump's names and metadata: `DATABASE/COLLECTION.bson`, beside `COLLECTION.metadata.json`, either with `.gz`.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bson::{Bson, Document, RawDocumentBuf, cstr, doc};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use waybill_catalog::Buckets;
use waybill_catalog::Sharding;
use waybill_document::{IndexSpec, MetaField};

use super::input::{Format, Input};
use crate::definition::{Definition, LIFETIME, without};
use crate::{hex, json};

pub(super) const METADATA: &str = ".metadata.json";
/// Ends the name of an empty file, which stands beside a collection's until its export has finished.
pub(super) const UNFINISHED: &str = ".unfinished";
pub(super) const STANDARD_STREAM: &str = "-";
/// An index's option that only Waybill has.
pub(super) const GLOBAL: &str = "global";
/// The metadata lists those options here, since MongoDB would refuse an index that had one.
const PINS: &str = "globalIndexes";

const ENDINGS: [(&str, Option<Format>); 7] = [
    (METADATA, None),
    (".bson", Some(Format::Bson)),
    (".json", Some(Format::Json)),
    (".jsonl", Some(Format::Json)),
    (".ndjson", Some(Format::Json)),
    (".csv", Some(Format::Csv)),
    (".tsv", Some(Format::Tsv)),
];
const IS_ORDINARY: &str = "isOrdinary";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~').remove(b' ');
/// A longer name is cut to exactly this, which tells mongorestore to take it from the metadata.
const STEM_BYTES_MAX: usize = 238;
/// Of a collection or an index. They say how MongoDB lays it out on disk, and change no answer.
const STORAGE_OPTIONS: [&str; 6] =
    ["storageEngine", "indexOptionDefaults", "flags", "usePowerOf2Sizes", "noPadding", "recordIdsReplicated"];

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
        let name = strip_ending(whole, ".gz").unwrap_or(whole);
        let (stem, format) =
            ENDINGS.iter().find_map(|&(ending, format)| Some((strip_ending(name, ending)?, format)))?;
        Some(Self { stem: stem.to_owned(), format, is_compressed: name != whole })
    }

    /// No collection's name has a `$`, which marks the cut.
    fn is_cut_short(&self) -> bool {
        self.stem.len() == STEM_BYTES_MAX && self.stem.contains("%24")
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

/// Absent if it would be cut, and so no longer name its time series.
pub(super) fn stem_of_buckets(series: &str) -> Option<String> {
    Some([Buckets::PREFIX, &stem_of(series)].concat()).filter(|stem| stem.len() <= STEM_BYTES_MAX)
}

/// Absent unless it marks a collection as unfinished.
pub(super) fn stem_of_mark(path: &Path) -> Option<&str> {
    let stem = path.file_name()?.to_str()?.strip_suffix(UNFINISHED)?;
    path.metadata().is_ok_and(|it| it.is_file() && it.len() == 0).then_some(stem)
}

/// In any case.
fn strip_ending<'a>(name: &'a str, ending: &str) -> Option<&'a str> {
    let (stem, own) = name.split_at_checked(name.len().checked_sub(ending.len())?)?;
    own.eq_ignore_ascii_case(ending).then_some(stem)
}

/// Those whose names say what they hold. The buckets of a time series get its stem, even if its metadata is missing.
pub(super) fn name_files(paths: Vec<PathBuf>) -> Vec<(Name, PathBuf)> {
    let mut files = Vec::from_iter(paths.into_iter().filter_map(|path| Some((name_of_readable(&path)?, path))));
    let dumped = stems_with_metadata(&files);
    for (name, _) in files.iter_mut().filter(|(name, _)| !dumped.contains(&name.stem)) {
        if let Some(series) = name.stem.strip_prefix(Buckets::PREFIX)
            && (name.format == Some(Format::Bson) || dumped.contains(series))
        {
            name.stem = series.to_owned();
        }
    }
    files
}

pub(super) fn stems_with_metadata(files: &[(Name, PathBuf)]) -> BTreeSet<String> {
    files.iter().filter(|(name, _)| name.format.is_none()).map(|(name, _)| name.stem.clone()).collect()
}

/// macOS puts a `._NAME` beside each file that it copies to another kind of disk.
pub(super) fn name_of_readable(path: &Path) -> Option<Name> {
    Name::of(path).filter(|name| !name.stem.starts_with("._") && !path.is_dir())
}

pub(super) fn entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    entries.sort();
    Ok(entries)
}

/// Among a directory's files. If there are two, the one that was written with this file.
pub(super) fn find_metadata<'a>(files: &'a [(Name, PathBuf)], name: &Name) -> Option<&'a PathBuf> {
    let own = files.iter().filter(|(other, _)| other.format.is_none() && other.stem == name.stem);
    own.min_by_key(|(other, _)| other.is_compressed != name.is_compressed).map(|(_, path)| path)
}

/// `shardKey`, `keepMetaOrder` and `isOrdinary` are our own additions, which mongorestore ignores.
pub(super) fn write_metadata(definition: &Definition, is_from_waybill: bool) -> Result<String> {
    let mut indexes = definition.indexes.iter().map(|index| json::editable(index)).collect::<Result<Vec<_>>>()?;
    let mut pins = Document::new();
    for index in indexes.iter_mut().filter(|_| is_from_waybill) {
        let name = index.get_str("name")?.to_owned();
        // Elsewhere it would begin to expire documents.
        if IndexSpec::is_spares_name(&name) {
            index.remove(LIFETIME);
        }
        pins.extend(index.remove(GLOBAL).map(|pin| (name, pin)));
    }
    let mut metadata = doc! {
        "indexes": indexes,
        "collectionName": &definition.name,
        "type": &definition.kind,
        "options": json::editable(&definition.options)?,
    };
    metadata.extend(definition.uuid.iter().map(|uuid| ("uuid".to_owned(), Bson::from(hex(uuid)))));
    let mut sharding = RawDocumentBuf::new();
    definition.shard_key.iter().for_each(|key| key.append_to(&mut sharding, cstr!("shardKey")));
    metadata.extend(bson::Document::try_from(&sharding)?);
    if !pins.is_empty() {
        let pins = pins.into_iter().map(|(name, pin)| doc! {"name": name, GLOBAL: pin});
        metadata.insert(PINS, Vec::from_iter(pins));
    }
    if let Some(keeps) = definition.keeps_meta_order {
        metadata.insert(MetaField::KEEP_ORDER.as_str(), keeps);
    }
    if is_from_waybill && is_internal(definition) {
        metadata.insert(IS_ORDINARY, true);
    }
    json::write(&RawDocumentBuf::try_from(&metadata)?).map_err(|_| anyhow!("JSON cannot hold it exactly"))
}

/// Fills in what the file's name does not say. Returns whether it holds a user's documents, whatever its name.
pub(super) fn read_metadata(path: &Path, name: &Name, definition: &mut Definition) -> Result<bool> {
    let text = std::io::read_to_string(Input::open(path)?.text(None))?;
    apply_metadata(&text, name.is_cut_short(), definition)
}

pub(super) fn apply_metadata(text: &str, gives_name: bool, definition: &mut Definition) -> Result<bool> {
    if text.is_empty() {
        return Ok(false);
    }
    let metadata = json::to_document(json::parse(text.as_bytes())?)?;
    if gives_name {
        metadata.get_str("collectionName")?.clone_into(&mut definition.name);
    }
    let has = |field| metadata.get(field).is_some_and(|value| *value != Bson::Null);
    definition.kind = metadata.get_str("type").unwrap_or("collection").to_owned();
    if has("options") {
        definition.options = metadata.get_document("options")?.try_into()?;
    }
    definition.note_meta_order(metadata.get_bool(MetaField::KEEP_ORDER.as_str()).ok());
    anyhow::ensure!(!has("shardKey") || metadata.get_document("shardKey").is_ok(), "the shard key is not a document");
    definition.shard_key = Sharding::read(&RawDocumentBuf::try_from(&metadata)?, "shardKey")?;
    if has("indexes") {
        let indexes = metadata.get_array("indexes")?.iter().map(|index| index.as_document()?.try_into().ok());
        definition.indexes = indexes.collect::<Option<_>>().context("an index is not a document")?;
    }
    for pin in metadata.get_array(PINS).into_iter().flatten().filter_map(Bson::as_document) {
        let (name, is_global) = (pin.get_str("name")?, pin.get_bool(GLOBAL)?);
        let named = definition.indexes.iter_mut().filter(|index| index.get_str("name").is_ok_and(|it| it == name));
        named.for_each(|index| index.append(cstr!("global"), is_global));
    }
    Ok(metadata.get_bool(IS_ORDINARY).unwrap_or(false))
}

/// Says so, if it has any.
pub(super) fn remove_storage_options(definition: &mut Definition) {
    let namespace = definition.namespace();
    for name in STORAGE_OPTIONS {
        let parts = definition.indexes.iter_mut().chain([&mut definition.options]);
        let mut parts = parts.filter(|part| waybill_document::field(part, name).is_some()).peekable();
        if parts.peek().is_some() {
            eprintln!("Ignoring {name} in {namespace}, which is about MongoDB's storage.");
        }
        parts.for_each(|part| *part = without(part, name));
    }
}

/// Whether it is mongodump's note of the server's version, and not a collection of that name.
pub(super) fn is_prelude(path: &Path) -> bool {
    let is_note = || {
        let mut text = Vec::new();
        Input::open(path)?.bytes.take(1 << 16).read_to_end(&mut text)?;
        let note = json::parse(&text)?;
        anyhow::Ok(note.get("ServerVersion").is_some() && note.get("_id").is_none())
    };
    path.file_name().is_some_and(|name| name == "prelude.json" || name == "prelude.json.gz")
        && is_note().unwrap_or(false)
}

/// MongoDB's users, sessions, views and log, which are not data. In Waybill these names are like any other.
pub(super) fn is_internal(definition: &Definition) -> bool {
    matches!(&definition.database[..], "config" | "local")
        || ["system.", "$admin.system."].iter().any(|prefix| definition.name.starts_with(prefix))
}
