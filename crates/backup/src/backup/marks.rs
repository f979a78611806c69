//! A bit for each document of a file. The first document's is the lowest of the first byte.

use std::io::{Read, Write};

use anyhow::{Result, ensure};

use super::checksums::{Summed, Sums};
use super::folder::Folder;

#[derive(Default)]
pub(super) struct Marks {
    bytes: Vec<u8>,
    places: u64,
    /// How many are set.
    count: u64,
}

impl Marks {
    pub(super) fn push(&mut self, is_set: bool) {
        let (byte, bit) = ((self.places / 8) as usize, self.places % 8);
        self.bytes.resize(byte + 1, 0);
        self.bytes[byte] |= u8::from(is_set) << bit;
        (self.places, self.count) = (self.places + 1, self.count + u64::from(is_set));
    }

    pub(super) fn has(&self, place: u64) -> bool {
        self.bytes.get((place / 8) as usize).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }

    pub(super) fn places(&self) -> u64 {
        self.places
    }

    pub(super) fn count(&self) -> u64 {
        self.count
    }

    /// Returns its sum.
    pub(super) fn write(&self, folder: &Folder, path: &str) -> Result<String> {
        let mut output = zstd::Encoder::new(Summed::create(folder, path)?, 1)?;
        output.write_all(&self.bytes)?;
        output.finish()?.finish()
    }

    pub(super) fn read(folder: &Folder, sums: &Sums, path: &str, places: u64) -> Result<Self> {
        let (mut input, mut bytes) = (Summed::open(folder, path)?, Vec::new());
        zstd::Decoder::new(&mut input)?.take(places.div_ceil(8) + 1).read_to_end(&mut bytes)?;
        sums.check(path, input)?;
        ensure!(bytes.len() as u64 == places.div_ceil(8), "it has not one bit for each document");
        let count = bytes.iter().map(|byte| u64::from(byte.count_ones())).sum();
        Ok(Self { bytes, places, count })
    }
}
