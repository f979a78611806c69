//! A history that the group gave up, kept for an operator to read. Only an operator removes one.
//!
//! ```text
//! given-up/TERM-INDEX/   named after its last entry
//!     store/             a checkpoint of the store
//!     damaged-store/     or its files as they were, if it was too damaged to make one
//!     entries            records, each `length u32 | checksum u32 | payload`: a header, then numbered log entries
//! remnants/TERM-INDEX/   the same, of a damaged log, until the member learns whether anyone has vouched
//! ```

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rust_rocksdb::ReadTier;
use rust_rocksdb::checkpoint::Checkpoint;
use waybill_protocol::{LogIndex, OLDEST_FORMAT, STORED_FORMATS, Term, decode, encode, unknown_format};
use waybill_storage::{
    FileNumber, Found, GivenUp, Log, LogConfig, LogFiles, LogPosition, MemoryStore, Rows, Scan, Store, StoreError,
    Table,
};

use crate::database::Database;
use crate::directories::{Directories, list, remove, sync};
use crate::rows::RocksRows;
use crate::{io_error, store_error};

const DIRECTORY: &str = "given-up";
const REMNANTS: &str = "remnants";
/// Renamed once it is whole and durable.
const UNFINISHED: &str = "given-up.unfinished";

/// One such history, opened for reading. Its `Store` is the member's as it was, without `entries` applied.
pub struct SetAside {
    pub given_up: GivenUp,
    /// From the first that was given up, or that the store lacks, whichever is earlier.
    pub entries: Vec<(LogIndex, Bytes)>,
    /// Why some of a stopped member's entries may be missing.
    pub log_damage: Option<String>,
    database: Option<Database>,
    empty: MemoryStore,
}

impl SetAside {
    /// Those of the store in this directory, which may be running.
    pub fn list(store: &Path) -> io::Result<Vec<PathBuf>> {
        histories_in(&store.join(DIRECTORY))
    }

    /// Changes nothing on the disk.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let damaged = |_| StoreError::Damaged(format!("the entries in {}", path.display()));
        let mut file = Bytes::from(fs::read(path.join("entries")).map_err(io_error)?);
        let header = take_record(&mut file).unwrap_or_default();
        let version: u32 = decode(&header).map_err(damaged)?;
        if !STORED_FORMATS.contains(&version) {
            return Err(StoreError::Failed(unknown_format(path.display(), version, STORED_FORMATS)));
        }
        let (_, given_up): (u32, GivenUp) = decode(&header).map_err(damaged)?;
        let mut entries = Vec::new();
        while !file.is_empty() {
            entries.push(decode(&take_record(&mut file).unwrap_or_default()).map_err(damaged)?);
        }
        let store = path.join("store");
        let database = store.exists().then(|| Database::open_read_only(&store)).transpose()?;
        Ok(Self { given_up, entries, database, log_damage: None, empty: MemoryStore::default() })
    }

    /// All that a stopped member holds, for one that can no longer rejoin its group. Changes nothing on the disk.
    pub fn of_stopped_member(store: &Path, log: impl LogFiles) -> Result<Self, StoreError> {
        let store = Self::of_store(store)?;
        let applied = store.given_up.end;
        let config = LogConfig { segment_bytes: u64::MAX, cache_bytes: 0, salt: 0 };
        let (log, found) =
            Log::open(ReadOnly(log), config, applied).map_err(|error| StoreError::Failed(error.to_string()))?;
        if let Found::Damaged(why) = found {
            let entries = log.remnants(applied.index).into_iter().map(|(at, entry)| (at.index, entry)).collect();
            return Ok(Self { entries, log_damage: Some(why), ..store });
        }
        let entries = log.readable_from(LogIndex(applied.index.0 + 1)).collect();
        let given_up = GivenUp { first: None, end: log.end().max(applied) };
        Ok(Self { given_up, entries, ..store })
    }

    /// A stopped member's store, without its log. It ends at the last entry that was flushed.
    pub fn of_store(store: &Path) -> Result<Self, StoreError> {
        let database = Database::open_read_only(&store.join("live"))?;
        let given_up = GivenUp { first: None, end: database.applied(ReadTier::All)? };
        Ok(Self {
            given_up,
            entries: Vec::new(),
            database: Some(database),
            log_damage: None,
            empty: MemoryStore::default(),
        })
    }
}

/// Opening a log writes its last segment again, unchanged, which a reader can do without.
struct ReadOnly<F>(F);

impl<F: LogFiles> LogFiles for ReadOnly<F> {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        self.0.list()
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.read(file, offset, length)
    }

    fn write(&mut self, _: FileNumber, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: FileNumber) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: FileNumber) -> io::Result<()> {
        Ok(())
    }
}

impl Store for SetAside {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(database) = &self.database else { return Ok(None) };
        database.rocks.get_cf(database.family(table), key).map_err(store_error)
    }

    fn scan<'a>(&'a self, scan: Scan<'_>) -> Box<dyn Rows + 'a> {
        match &self.database {
            Some(database) => Box::new(RocksRows::open(database.reader(), scan)),
            None => self.empty.scan(scan),
        }
    }
}

pub(crate) fn write(
    directories: &Directories,
    database: Result<&Database, StoreError>,
    given_up: GivenUp,
    entries: &mut dyn Iterator<Item = (LogIndex, Bytes)>,
) -> Result<(), StoreError> {
    write_in(DIRECTORY, directories, database, given_up, entries)
}

pub(crate) fn keep_remnants(
    directories: &Directories,
    database: Result<&Database, StoreError>,
    entries: Vec<(LogPosition, Bytes)>,
) -> Result<(), StoreError> {
    let Some((&(first, _), &(end, _))) = entries.first().zip(entries.last()) else { return Ok(()) };
    let mut entries = entries.into_iter().map(|(position, entry)| (position.index, entry));
    write_in(REMNANTS, directories, database, GivenUp { first: Some(first.index), end }, &mut entries)
}

pub(crate) fn settle_remnants(root: &Path, term: Term) -> io::Result<()> {
    for path in histories_in(&root.join(REMNANTS))? {
        let name = path.file_name().unwrap_or_default();
        let ended_in = name.to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
        if ended_in.is_some_and(|ended_in| !term.was_vouched_since(Term(ended_in))) {
            // By way of a name that is never taken for a whole history.
            let doomed = root.join(UNFINISHED);
            remove(&doomed).and_then(|()| fs::rename(&path, &doomed)).and_then(|()| remove(&doomed))?;
        } else {
            let directory = root.join(DIRECTORY);
            fs::create_dir_all(&directory)?;
            // An intact log may since have been set aside under the plain name.
            fs::rename(&path, directory.join(name).with_extension(format!("damaged-{term}")))?;
            sync(&directory).and_then(|()| sync(root))?;
        }
    }
    Ok(())
}

fn write_in(
    directory: &str,
    directories: &Directories,
    database: Result<&Database, StoreError>,
    given_up: GivenUp,
    entries: &mut dyn Iterator<Item = (LogIndex, Bytes)>,
) -> Result<(), StoreError> {
    let root = directories.root();
    let (directory, unfinished) = (root.join(directory), root.join(UNFINISHED));
    let path = directory.join(format!("{}-{}", given_up.end.term, given_up.end.index));
    if !path.exists() {
        remove(&unfinished).and_then(|()| fs::create_dir(&unfinished)).map_err(io_error)?;
        match database.and_then(|database| checkpoint(database, &unfinished.join("store"))) {
            Err(StoreError::Damaged(why)) => {
                tracing::error!("the store can be set aside only as it is: {why}");
                link_files(&directories.live(), &unfinished.join("damaged-store")).map_err(io_error)?;
            }
            made => made?,
        }
        write_entries(&unfinished.join("entries"), given_up, entries).map_err(io_error)?;
        sync(&unfinished).and_then(|()| fs::create_dir_all(&directory)).map_err(io_error)?;
        fs::rename(&unfinished, &path).map_err(io_error)?;
    }
    sync(&directory).and_then(|()| sync(root)).map_err(io_error)
}

fn histories_in(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let found = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        found => found?,
    };
    let mut paths = found.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// Its files are hard links, so it takes room only as the store moves on.
fn checkpoint(database: &Database, path: &Path) -> Result<(), StoreError> {
    database.background.check()?;
    if database.background.is_full() {
        // Making one waits for a flush.
        return Err(StoreError::Full);
    }
    Checkpoint::new(&database.rocks).and_then(|maker| maker.create_checkpoint(path)).map_err(store_error)
}

fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    list(from)?.iter().try_for_each(|file| fs::hard_link(from.join(&file.name), to.join(&file.name)))?;
    sync(to)
}

fn write_entries(
    path: &Path,
    given_up: GivenUp,
    entries: &mut dyn Iterator<Item = (LogIndex, Bytes)>,
) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for payload in [encode(&(OLDEST_FORMAT, given_up))].into_iter().chain(entries.map(|entry| encode(&entry))) {
        file.write_all(&u32::try_from(payload.len()).map_err(io::Error::other)?.to_le_bytes())?;
        file.write_all(&crc32c::crc32c(&payload).to_le_bytes())?;
        file.write_all(&payload)?;
    }
    file.into_inner()?.sync_all()
}

fn take_record(file: &mut Bytes) -> Option<Bytes> {
    let (length, checksum) = (bytes::Buf::try_get_u32_le(file).ok()?, bytes::Buf::try_get_u32_le(file).ok()?);
    let payload = (length as usize <= file.len()).then(|| file.split_to(length as usize))?;
    (crc32c::crc32c(&payload) == checksum).then_some(payload)
}
