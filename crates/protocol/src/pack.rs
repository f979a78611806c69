//! The fates of a long run of one session's numbers, in about a byte for each number that has one.
//!
//! Invariant: a `Pack` is well formed. Its blocks are in order, and each lies whole within its bytes.
//!
//! ```text
//! pack    block...
//! block   place in the pack, with REFUSALS if the last three follow | committed | refused | vetoed | abstained
//! set     length | a byte for each number: twice the gap before it, plus one if it is flagged. SKIP adds to a gap
//!         DENSE  | a bit for each number | a bit for each flag
//! ```
//!
//! A commit is flagged if only a retryable write has it. Blocks are encoded apart, so that one is replaced without decoding
//! the others. journal/decisions/packing-the-ledger.md compares this with other codes.

use std::ops::{BitAnd, BitOr, Not, Range};

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Outcomes, SessionId, TransactionId};

pub const BLOCK_NUMBERS: u64 = 512;
pub const PACK_BLOCKS: u64 = 32;
pub const PACK_NUMBERS: u64 = PACK_BLOCKS * BLOCK_NUMBERS;

const BITMAP_BYTES: usize = BLOCK_NUMBERS as usize / 8;
const REFUSALS: u8 = 0x80;
const DENSE: u8 = 0xFF;
const SKIP: u8 = 0xFE;
const SKIPPED: u64 = SKIP as u64 / 2;

/// Its blocks go by their numbers, of which it heeds only the remainder by `PACK_BLOCKS`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack(#[serde(serialize_with = "serde_bytes::serialize", deserialize_with = "well_formed_pack")] Vec<u8>);

/// What one group knows of a session's numbers from `index * PACK_NUMBERS` on, or some of that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedOutcomes {
    pub session: SessionId,
    pub index: u64,
    pub pack: Pack,
}

/// What became of the numbers in one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fates {
    pub committed: Bitmap,
    /// Those of `committed` that only a retryable write has.
    pub written: Bitmap,
    pub refused: Bitmap,
    pub vetoed: Bitmap,
    pub abstained: Bitmap,
}

/// Some of the numbers in one block. It heeds only a number's remainder by `BLOCK_NUMBERS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bitmap([u64; BITMAP_BYTES / 8]);

impl Pack {
    pub fn of_block(block: u64, fates: &Fates) -> Self {
        let mut pack = Self::default();
        pack.push(block, fates);
        pack
    }

    /// Nothing if they are malformed.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut rest, mut least) = (bytes, 0);
        while !rest.is_empty() {
            let block = EncodedBlock::take(&mut rest)?;
            let is_sound = (least..PACK_BLOCKS).contains(&block.place) && block.sets.iter().all(Set::is_well_formed);
            least = is_sound.then_some(block.place + 1)?;
        }
        Some(Self(bytes.to_vec()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, block: u64) -> Option<Fates> {
        self.encoded().find(|(_, it)| it.place == block % PACK_BLOCKS).map(|(_, it)| it.decode())
    }

    /// Replaces what it had of that block.
    pub fn set(&mut self, block: u64, fates: &Fates) {
        let place = block % PACK_BLOCKS;
        let replaced = match self.encoded().find(|(_, it)| it.place >= place) {
            Some((span, it)) if it.place == place => span,
            Some((span, _)) => span.start..span.start,
            None => self.0.len()..self.0.len(),
        };
        self.0.splice(replaced, Self::of_block(block, fates).0);
    }

    /// Each with its place in the pack, in order.
    pub fn blocks(&self) -> impl Iterator<Item = (u64, Fates)> {
        self.encoded().map(|(_, it)| (it.place, it.decode()))
    }

    /// All that any of them knows. Their order makes no difference, and nor does a repeat.
    pub fn union<'a>(packs: impl IntoIterator<Item = &'a Self>) -> Self {
        let (mut all, mut union) = ([Fates::default(); PACK_BLOCKS as usize], Self::default());
        for (place, fates) in packs.into_iter().flat_map(Self::blocks) {
            all[place as usize].add(&fates);
        }
        (0..).zip(&all).for_each(|(place, fates)| union.push(place, fates));
        union
    }

    fn push(&mut self, block: u64, fates: &Fates) {
        let refusals = [fates.refused, fates.vetoed, fates.abstained];
        let has_refusals = !refusals.iter().all(Bitmap::is_empty);
        if has_refusals || !(fates.committed | fates.written).is_empty() {
            self.0.push((block % PACK_BLOCKS) as u8 | if has_refusals { REFUSALS } else { 0 });
            self.push_set(fates.committed, fates.written);
            refusals.into_iter().filter(|_| has_refusals).for_each(|set| self.push_set(set, Bitmap::default()));
        }
    }

    fn push_set(&mut self, numbers: Bitmap, flagged: Bitmap) {
        let (start, mut next) = (self.0.len(), 0);
        self.0.push(0);
        for place in numbers.places() {
            let gap = place - next;
            self.0.extend(std::iter::repeat_n(SKIP, (gap / SKIPPED) as usize));
            self.0.push((gap % SKIPPED * 2) as u8 | u8::from(flagged.contains(place)));
            next = place + 1;
        }
        let length = self.0.len() - start - 1;
        if length <= 2 * BITMAP_BYTES && (flagged & !numbers).is_empty() {
            self.0[start] = length as u8;
        } else {
            self.0.truncate(start);
            self.0.extend([DENSE].into_iter().chain(numbers.bytes()).chain(flagged.bytes()));
        }
    }

    /// Each with where its bytes are.
    fn encoded(&self) -> impl Iterator<Item = (Range<usize>, EncodedBlock<'_>)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let start = self.0.len() - rest.len();
            let block = (!rest.is_empty()).then(|| EncodedBlock::take(&mut rest).expect("a pack is well formed"))?;
            Some((start..self.0.len() - rest.len(), block))
        })
    }
}

fn well_formed_pack<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
    let pack = Pack::from_bytes(Deserialize::deserialize(input)?);
    pack.map(|pack| pack.0).ok_or_else(|| de::Error::custom("not a pack of outcomes"))
}

struct EncodedBlock<'a> {
    place: u64,
    sets: [Set<'a>; 4],
}

#[derive(Clone, Copy)]
enum Set<'a> {
    Gaps(&'a [u8]),
    Dense(&'a [u8]),
}

impl<'a> EncodedBlock<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let (head, mut sets) = (*rest.split_off_first()?, [Set::Gaps(&[]); 4]);
        for set in &mut sets[..if head & REFUSALS == 0 { 1 } else { 4 }] {
            *set = match *rest.split_off_first()? {
                DENSE => Set::Dense(rest.split_off(..2 * BITMAP_BYTES)?),
                length => Set::Gaps(rest.split_off(..usize::from(length))?),
            };
        }
        Some(Self { place: u64::from(head & !REFUSALS), sets })
    }

    fn decode(&self) -> Fates {
        let [(committed, written), (refused, _), (vetoed, _), (abstained, _)] = self.sets.map(Set::decode);
        Fates { committed, written, refused, vetoed, abstained }
    }
}

impl Set<'_> {
    fn is_well_formed(&self) -> bool {
        let Self::Gaps(bytes) = self else { return true };
        let passed = |&byte: &u8| if byte == SKIP { SKIPPED } else { u64::from(byte / 2) + 1 };
        bytes.iter().map(passed).sum::<u64>() <= BLOCK_NUMBERS
    }

    /// Its numbers, and those that are flagged.
    fn decode(self) -> (Bitmap, Bitmap) {
        let bytes = match self {
            Self::Dense(bytes) => return (Bitmap::from_bytes(bytes), Bitmap::from_bytes(&bytes[BITMAP_BYTES..])),
            Self::Gaps(bytes) => bytes,
        };
        let (mut numbers, mut flagged, mut next) = (Bitmap::default(), Bitmap::default(), 0);
        for &byte in bytes {
            next += u64::from(byte / 2);
            if byte != SKIP {
                numbers.insert(next);
                flagged.0[(next / 64) as usize] |= u64::from(byte & 1) << (next % 64);
                next += 1;
            }
        }
        (numbers, flagged)
    }
}

impl PackedOutcomes {
    pub fn of_block(session: SessionId, block: u64, fates: &Fates) -> Self {
        Self { session, index: block / PACK_BLOCKS, pack: Pack::of_block(block, fates) }
    }

    /// As if a transaction had committed it.
    pub fn only(id: TransactionId) -> Self {
        let mut fates = Fates::default();
        fates.committed.insert(id.number);
        Self::of_block(id.session, id.number / BLOCK_NUMBERS, &fates)
    }

    pub fn first(&self) -> u64 {
        self.index.saturating_mul(PACK_NUMBERS)
    }

    /// The blocks that have any commit.
    pub fn unpack(&self) -> impl Iterator<Item = Outcomes> {
        self.pack.blocks().filter(|(_, fates)| !fates.committed.is_empty()).map(|(place, fates)| Outcomes {
            session: self.session,
            first: self.first().saturating_add(place * BLOCK_NUMBERS),
            bits: fates.committed.to_vec().into(),
            written: fates.written.to_vec().into(),
        })
    }
}

impl Fates {
    /// A write never hides a transaction.
    pub fn add(&mut self, other: &Self) {
        let transactions = self.committed & !self.written | other.committed & !other.written;
        *self = Self {
            committed: self.committed | other.committed,
            written: (self.written | other.written) & !transactions,
            refused: self.refused | other.refused,
            vetoed: self.vetoed | other.vetoed,
            abstained: self.abstained | other.abstained,
        };
    }
}

impl Bitmap {
    /// A bit for each number, the lowest first. Bytes beyond the block are left out.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (mut all, length) = ([0; BITMAP_BYTES], bytes.len().min(BITMAP_BYTES));
        all[..length].copy_from_slice(&bytes[..length]);
        Self(std::array::from_fn(|word| u64::from_le_bytes(all.as_chunks().0[word])))
    }

    /// It ends at the last byte that is not zero.
    pub fn to_vec(self) -> Vec<u8> {
        let bytes = self.bytes();
        bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.0[(number % BLOCK_NUMBERS / 64) as usize] >> (number % 64) & 1 == 1
    }

    pub fn insert(&mut self, number: u64) {
        self.0[(number % BLOCK_NUMBERS / 64) as usize] |= 1 << (number % 64);
    }

    /// In the block, in order.
    pub fn places(self) -> impl Iterator<Item = u64> {
        (0..).step_by(64).zip(self.0).flat_map(|(first, word)| {
            let remainders = std::iter::successors(Some(word), |&left| Some(left & left.wrapping_sub(1)));
            remainders.take_while(|&left| left != 0).map(move |left| first + u64::from(left.trailing_zeros()))
        })
    }

    fn bytes(self) -> [u8; BITMAP_BYTES] {
        std::array::from_fn(|byte| self.0[byte / 8].to_le_bytes()[byte % 8])
    }
}

impl BitOr for Bitmap {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

impl BitAnd for Bitmap {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }
}

impl Not for Bitmap {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}

impl FromIterator<u64> for Bitmap {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        let mut bitmap = Self::default();
        numbers.into_iter().for_each(|number| bitmap.insert(number));
        bitmap
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The same on every run.
    struct Dice(u64);

    impl Dice {
        fn below(&mut self, limit: u64) -> u64 {
            self.0 += 1;
            xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) % limit
        }

        fn bitmap(&mut self) -> Bitmap {
            let one_in = [1, 2, 4, 46, 300, 1 << 40, 1 << 40][self.below(7) as usize];
            (0..BLOCK_NUMBERS).filter(|_| self.below(one_in) == 0).collect()
        }

        fn fates(&mut self) -> Fates {
            let committed = self.bitmap();
            let commits = Fates { committed, written: committed & self.bitmap(), ..Fates::default() };
            match self.below(2) {
                0 => commits,
                _ => Fates { refused: self.bitmap(), vetoed: self.bitmap(), abstained: self.bitmap(), ..commits },
            }
        }
    }

    #[test]
    fn a_pack_gives_back_the_last_fates_of_each_block_in_whatever_order_they_were_set() {
        let (mut dice, mut pack, mut expected) = (Dice(0), Pack::default(), BTreeMap::new());
        for _ in 0..1000 {
            let (place, fates) = (dice.below(PACK_BLOCKS), dice.fates());
            pack.set(7 * PACK_BLOCKS + place, &fates);
            expected.insert(place, fates);
            expected.retain(|_, fates| *fates != Fates::default());
            assert_eq!(pack.get(place), expected.get(&place).copied());
            pack = crate::decode(&crate::encode(&pack)).unwrap();
            assert!(pack.blocks().eq(expected.clone()));
        }
    }

    #[test]
    fn every_gap_is_kept() {
        for (first, last) in (0..BLOCK_NUMBERS).flat_map(|place| [(0, place), (place, place), (place, 511)]) {
            let (committed, written) = (Bitmap::from_iter([first, last]), Bitmap::from_iter([last]));
            let fates = Fates { committed, written, ..Fates::default() };
            assert_eq!(Pack::from_bytes(Pack::of_block(3, &fates).as_bytes()).unwrap().get(3), Some(fates));
        }
    }

    #[test]
    fn a_union_keeps_every_fate_and_lets_no_write_hide_a_transaction() {
        let mut dice = Dice(1 << 20);
        for _ in 0..200 {
            let both = [dice.fates(), dice.fates()];
            let [one, other] = both.map(|fates| Pack::of_block(0, &fates));
            let union = Pack::union([&one, &other]);
            assert_eq!(union, Pack::union([&other, &one, &other]));
            let union = union.get(0).unwrap_or_default();
            let facts = |it: &Fates, number| {
                [it.committed, it.committed & !it.written, it.refused, it.vetoed, it.abstained]
                    .map(|set| set.contains(number))
            };
            for number in 0..BLOCK_NUMBERS {
                let [one, other] = both.map(|fates| facts(&fates, number));
                assert_eq!(facts(&union, number), std::array::from_fn(|fact| one[fact] || other[fact]));
            }
        }
    }

    #[test]
    fn malformed_bytes_are_refused() {
        let too_far = [0, 5, SKIP, SKIP, SKIP, SKIP, 8];
        for bytes in [&[0][..], &[0, 2, 0], &[32, 0], &[1, 0, 1, 0], &[REFUSALS, 0, 0, 0], &[0, DENSE, 0], &too_far] {
            assert_eq!(Pack::from_bytes(bytes), None, "{bytes:?}");
        }
    }
}
