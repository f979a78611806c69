//! Grouping more records than fit in memory, by the hashes of their keys, in scratch files.
//!
//! Invariant: all the records of one key end in one partition, in the order in which they were added.

use std::io::{BufRead, BufReader, BufWriter, Read, Write};

use anyhow::Result;
use bson::RawDocument;
use crc::{CRC_64_XZ, Crc};
use parking_lot::Mutex;

use crate::backup::scratch::{Scratch, Stream, StreamWriter};

/// What one thread holds in memory, unless it is all of one key.
pub(super) const PARTITION_BYTES_MAX: u64 = 64 << 20;
/// Each has a compressor.
const WIDTH_MAX: u64 = 64;
static HASH: Crc<u64> = Crc::<u64>::new(&CRC_64_XZ);

pub(super) struct Partitions {
    parts: Vec<Mutex<Filling>>,
    bytes_max: u64,
}

/// What a record has beside its document. Both mean what the caller likes.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub(super) kind: u8,
    pub(super) number: u64,
}

struct Filling {
    output: BufWriter<zstd::Encoder<'static, StreamWriter>>,
    bytes: u64,
    first_hash: Option<u64>,
    has_several_hashes: bool,
}

pub(super) struct Partition {
    stream: Stream,
    bytes: u64,
    bytes_max: u64,
    has_several_hashes: bool,
}

/// Archives are laid out by it, so it must never change.
pub(super) fn hash_of(key: &[u8]) -> u64 {
    HASH.checksum(key)
}

impl Partitions {
    pub(super) fn new(bytes_expected: u64, bytes_max: u64) -> Result<Self> {
        let scratch = Scratch::new()?;
        let begin = |_| {
            let output = BufWriter::new(zstd::Encoder::new(scratch.begin_stream(), 1)?);
            Ok(Mutex::new(Filling { output, bytes: 0, first_hash: None, has_several_hashes: false }))
        };
        // With room to spare, so that few have to be divided again.
        let width = (4 * bytes_expected).div_ceil(bytes_max).clamp(1, WIDTH_MAX);
        Ok(Self { parts: (0..width).map(begin).collect::<Result<_>>()?, bytes_max })
    }

    pub(super) fn add(&self, hash: u64, label: Label, document: &RawDocument) -> Result<()> {
        let width = self.parts.len() as u64;
        // The remainder is used up here, and the quotient is left for dividing the partition again.
        let (mut part, hash) = (self.parts[(hash % width) as usize].lock(), hash / width);
        part.has_several_hashes |= *part.first_hash.get_or_insert(hash) != hash;
        for bytes in [&hash.to_le_bytes()[..], &[label.kind], &label.number.to_le_bytes(), document.as_bytes()] {
            part.output.write_all(bytes)?;
            part.bytes += bytes.len() as u64;
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Result<Vec<Partition>> {
        let finish = |part: Mutex<Filling>| {
            let Filling { output, bytes, has_several_hashes, .. } = part.into_inner();
            let stream = output.into_inner().map_err(|it| it.into_error())?.finish()?.finish()?;
            Ok(Partition { stream, bytes, bytes_max: self.bytes_max, has_several_hashes })
        };
        self.parts.into_iter().map(finish).collect()
    }
}

impl Partition {
    /// Passes on itself or, if it is too large, each of its pieces.
    pub(super) fn each_piece(&self, visit: &mut impl FnMut(&Self) -> Result<()>) -> Result<()> {
        if self.bytes <= self.bytes_max || !self.has_several_hashes {
            return visit(self);
        }
        let pieces = Partitions::new(self.bytes, self.bytes_max)?;
        self.each_hashed(|hash, label, document| pieces.add(hash, label, document))?;
        pieces.finish()?.into_iter().try_for_each(|piece| piece.each_piece(visit))
    }

    /// As `each_record`, in the order of their keys. If it is too large, it is first divided by the keys' numbers, as often as need be.
    pub(super) fn each_sorted(
        &self,
        key_of: &impl Fn(Label, &RawDocument) -> Result<(u64, &[u8])>,
        visit: &mut impl FnMut(Label, &RawDocument) -> Result<()>,
    ) -> Result<()> {
        let (mut least, mut greatest) = (u64::MAX, 0);
        if self.bytes > self.bytes_max {
            self.each_record(|label, document| {
                let (number, _) = key_of(label, document)?;
                (least, greatest) = (least.min(number), greatest.max(number));
                Ok(())
            })?;
        }
        if least < greatest {
            let runs = Partitions::new(self.bytes, self.bytes_max)?;
            let step = (greatest - least) / runs.parts.len() as u64 + 1;
            self.each_record(|label, document| runs.add((key_of(label, document)?.0 - least) / step, label, document))?;
            return runs.finish()?.into_iter().try_for_each(|run| run.each_sorted(key_of, visit));
        }
        let mut records = Vec::new();
        self.each_record(|label, document| {
            let (number, rest) = key_of(label, document)?;
            records.push(((number, rest.to_vec()), label, document.to_owned()));
            Ok(())
        })?;
        records.sort_by(|(one, ..), (other, ..)| one.cmp(other));
        records.into_iter().try_for_each(|(_, label, document)| visit(label, &document))
    }

    pub(super) fn each_record(&self, mut visit: impl FnMut(Label, &RawDocument) -> Result<()>) -> Result<()> {
        self.each_hashed(|_, label, document| visit(label, document))
    }

    fn each_hashed(&self, mut visit: impl FnMut(u64, Label, &RawDocument) -> Result<()>) -> Result<()> {
        let (mut input, mut document) = (BufReader::new(zstd::Decoder::new(self.stream.reader())?), Vec::new());
        while !input.fill_buf()?.is_empty() {
            let (hash, [kind], number, length) =
                (take(&mut input)?, take(&mut input)?, take(&mut input)?, take(&mut input)?);
            document.clear();
            length.chain(&mut input).take(u32::from_le_bytes(length).into()).read_to_end(&mut document)?;
            let label = Label { kind, number: u64::from_le_bytes(number) };
            visit(u64::from_le_bytes(hash), label, RawDocument::from_bytes(&document)?)?;
        }
        Ok(())
    }
}

fn take<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bson::rawdoc;

    use super::*;

    #[test]
    fn pieces_are_small_and_keep_each_key_whole_and_in_order() {
        const BYTES_MAX: u64 = 2000;
        let (partitions, mut added) = (Partitions::new(0, BYTES_MAX).unwrap(), BTreeMap::<u64, Vec<i32>>::new());
        for place in 0..6000 {
            let number = if place % 3 == 0 { 0 } else { place as u64 % 1000 };
            partitions
                .add(hash_of(&number.to_be_bytes()), Label { kind: 0, number }, &rawdoc! {"place": place})
                .unwrap();
            added.entry(number).or_default().push(place);
        }
        let mut check = |piece: &Partition| {
            let mut found = BTreeMap::<u64, Vec<i32>>::new();
            piece.each_record(|label, document| {
                found.entry(label.number).or_default().push(document.get_i32("place")?);
                Ok(())
            })?;
            assert!(piece.bytes <= BYTES_MAX || found.len() == 1);
            found.into_iter().for_each(|(key, places)| assert_eq!(added.remove(&key), Some(places)));
            Ok(())
        };
        partitions.finish().unwrap().iter().for_each(|partition| partition.each_piece(&mut check).unwrap());
        assert!(added.is_empty());
    }

    #[test]
    fn one_keys_records_are_sorted_though_they_do_not_fit_in_memory() {
        // Many share a number, and one is far from the rest, as a base's document is from its events.
        let keys = (1..3000_u64).map(|place| ((1 << 60) + place * 7919 % 500, place * 31 % 3001)).chain([(0, 0)]);
        let (mut keys, partitions) = (Vec::from_iter(keys), Partitions::new(0, 2000).unwrap());
        for &(number, rest) in &keys {
            partitions.add(0, Label { kind: 0, number }, &rawdoc! {"rest": format!("{rest:04}")}).unwrap();
        }
        fn key_of(label: Label, document: &RawDocument) -> Result<(u64, &[u8])> {
            Ok((label.number, document.get_str("rest")?.as_bytes()))
        }
        let mut found = Vec::new();
        let mut note = |label: Label, document: &RawDocument| {
            found.push((label.number, document.get_str("rest")?.parse()?));
            Ok(())
        };
        partitions.finish().unwrap()[0].each_sorted(&key_of, &mut note).unwrap();
        keys.sort_unstable();
        assert_eq!(found, keys);
    }
}
