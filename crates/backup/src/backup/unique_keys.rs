//! Finding the repeats among more keys than fit in memory, while reading each once.
//!
//! A key's digest goes to one of 256 partitions, which spill to one scratch file. Each is then sorted by itself.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use aws_lc_rs::digest::{self, SHA256};
use parking_lot::Mutex;

use super::scratch::{Scratch, Stream};

const PARTITIONS: usize = 256;
/// A mebibyte, so 16 million keys need no file.
const SPILL_AT: usize = 1 << 16;

/// The index's number, and then 120 bits of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyDigest([u8; 16]);

pub(super) struct UniqueKeys {
    partitions: Vec<Mutex<Partition>>,
    scratch: Mutex<Option<Arc<Scratch>>>,
    spill_at: usize,
}

#[derive(Default)]
struct Partition {
    held: Vec<[u8; 16]>,
    /// Its earlier digests, `spill_at` in each.
    runs: Vec<Stream>,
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
        Self { partitions, scratch: Mutex::new(None), spill_at: SPILL_AT }
    }

    pub(super) fn add(&self, KeyDigest(digest): KeyDigest) -> Result<()> {
        let mut partition = self.partitions[usize::from(digest[1])].lock();
        partition.held.push(digest);
        if partition.held.len() == self.spill_at {
            let run = self.spill(partition.held.as_flattened()).context("cannot keep 16 bytes for each key")?;
            partition.runs.push(run);
            partition.held.clear();
        }
        Ok(())
    }

    fn spill(&self, bytes: &[u8]) -> Result<Stream> {
        let mut run = match &mut *self.scratch.lock() {
            Some(scratch) => scratch.begin_stream(),
            none => none.insert(Scratch::new()?).begin_stream(),
        };
        run.write_all(bytes)?;
        Ok(run.finish()?)
    }

    /// One for each index that has any.
    pub(super) fn repeats(self) -> Result<Vec<KeyDigest>> {
        let mut repeats = BTreeMap::new();
        self.each_repeat(|digest| _ = repeats.insert(digest.0[0], digest))?;
        Ok(repeats.into_values().collect())
    }

    /// A key is visited once for each time that it was added after the first.
    pub(super) fn each_repeat(self, mut visit: impl FnMut(KeyDigest)) -> Result<()> {
        for Partition { held: mut digests, runs } in self.partitions.into_iter().map(Mutex::into_inner) {
            for run in runs {
                let start = digests.len();
                digests.resize(start + self.spill_at, [0; 16]);
                run.reader().read_exact(digests[start..].as_flattened_mut())?;
            }
            digests.sort_unstable_by_key(|digest| u128::from_be_bytes(*digest));
            digests.windows(2).filter(|pair| pair[0] == pair[1]).for_each(|pair| visit(KeyDigest(pair[0])));
        }
        Ok(())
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
