//! Finding the repeats among more keys than fit in memory, while reading each once.
//!
//! A key's digest goes to one of 256 partitions, which spill to one temporary file. Each is then sorted by itself.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use aws_lc_rs::digest::{self, SHA256};
use parking_lot::Mutex;

const PARTITIONS: usize = 256;
/// A mebibyte, so 16 million keys need no file.
const SPILL_AT: usize = 1 << 16;

/// The index's number, and then 120 bits of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct KeyDigest([u8; 16]);

pub(super) struct UniqueKeys {
    partitions: Vec<Mutex<Partition>>,
    /// With its length.
    spilled: Mutex<Option<(File, u64)>>,
    spill_at: usize,
}

#[derive(Default)]
struct Partition {
    held: Vec<[u8; 16]>,
    /// Where in the file each of its earlier runs of `spill_at` digests begins.
    runs: Vec<u64>,
}

impl KeyDigest {
    pub(super) fn of(index: u8, key: &[u8]) -> Self {
        let mut bytes = *digest::digest(&SHA256, key).as_ref().first_chunk().expect("it has 32 bytes");
        bytes[0] = index;
        Self(bytes)
    }
}

impl UniqueKeys {
    pub(super) fn new() -> Self {
        let partitions = std::iter::repeat_with(Mutex::default).take(PARTITIONS).collect();
        Self { partitions, spilled: Mutex::new(None), spill_at: SPILL_AT }
    }

    pub(super) fn add(&self, KeyDigest(digest): KeyDigest) -> Result<()> {
        let mut partition = self.partitions[usize::from(digest[1])].lock();
        partition.held.push(digest);
        if partition.held.len() == self.spill_at {
            let room =
                || format!("cannot keep 16 bytes for each key in {}; set TMPDIR", std::env::temp_dir().display());
            let offset = self.spill(partition.held.as_flattened()).with_context(room)?;
            partition.runs.push(offset);
            partition.held.clear();
        }
        Ok(())
    }

    fn spill(&self, bytes: &[u8]) -> Result<u64> {
        let mut spilled = self.spilled.lock();
        let (file, length) = match &mut *spilled {
            Some(open) => open,
            None => spilled.insert((tempfile::tempfile()?, 0)),
        };
        file.write_all_at(bytes, *length)?;
        Ok(std::mem::replace(length, *length + bytes.len() as u64))
    }

    /// One for each index that has any.
    pub(super) fn repeats(self) -> Result<Vec<KeyDigest>> {
        let (spilled, mut repeats) = (self.spilled.into_inner(), BTreeMap::new());
        for Partition { held: mut digests, runs } in self.partitions.into_iter().map(Mutex::into_inner) {
            for offset in runs {
                let (start, (file, _)) = (digests.len(), spilled.as_ref().expect("a run has been written"));
                digests.resize(start + self.spill_at, [0; 16]);
                file.read_exact_at(digests[start..].as_flattened_mut(), offset)?;
            }
            digests.sort_unstable_by_key(|digest| u128::from_be_bytes(*digest));
            let pairs = digests.windows(2).filter(|pair| pair[0] == pair[1]);
            repeats.extend(pairs.map(|pair| (pair[0][0], KeyDigest(pair[0]))));
        }
        Ok(repeats.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_is_found_whether_or_not_it_was_spilled() {
        let digest = |index, key: u32| KeyDigest::of(index, &key.to_le_bytes());
        for repeated in [None, Some(0), Some(2500), Some(4999)] {
            let keys = UniqueKeys { spill_at: 7, ..UniqueKeys::new() };
            (0..5000).flat_map(|key| [digest(0, key), digest(1, key)]).for_each(|it| keys.add(it).unwrap());
            let repeated = Vec::from_iter(repeated.map(|key| digest(1, key)));
            repeated.iter().for_each(|&it| keys.add(it).unwrap());
            assert!(keys.partitions.iter().all(|partition| partition.lock().held.len() < 7));
            assert_eq!(keys.repeats().unwrap(), repeated);
        }
    }
}
