//! The fates of a run of one session's numbers, a few bits for each.

use serde::{Deserialize, Serialize};
use waybill_protocol::{BLOCK_NUMBERS, Bitmap, Fates, Pack};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Block {
    pub(super) committed: Bits,
    /// Those of `committed` that only a retryable write has.
    pub(super) written: Bits,
    pub(super) refused: Bits,
    /// Refused by a voter on its participant list. Other refusals are left by status queries, even of a number that
    /// committed elsewhere.
    pub(super) vetoed: Bits,
    /// Refused only because the groups that had its writes were lost.
    pub(super) abstained: Bits,
}

impl Block {
    /// Every change to the fate of a number that is stored comes through here.
    pub(super) fn change(&mut self, number: u64, change: impl FnOnce(&mut Self)) {
        let marks = |block: &Self| [&block.committed, &block.refused].map(|bits| bits.contains(number));
        let before = marks(self);
        change(self);
        let after = marks(self);
        assert!(
            before.into_iter().zip(after).all(|(was, is)| is || !was),
            "number {number} lost its fate: [committed, refused] went from {before:?} to {after:?}"
        );
    }

    /// A write never hides a transaction, whichever comes first.
    pub(super) fn commit(&mut self, number: u64, is_transaction: bool) {
        if is_transaction {
            self.written.remove(number);
        } else if !self.committed.contains(number) {
            self.written.insert(number);
        }
        self.committed.insert(number);
    }

    pub(super) fn fates(&self) -> Fates {
        let [committed, written, refused, vetoed, abstained] =
            [&self.committed, &self.written, &self.refused, &self.vetoed, &self.abstained]
                .map(|bits| Bitmap::from_bytes(&bits.0));
        Fates { committed, written, refused, vetoed, abstained }
    }

    pub(super) fn is_empty(&self) -> bool {
        [&self.committed, &self.refused, &self.vetoed, &self.abstained].iter().all(|bits| bits.0.is_empty())
    }
}

impl From<Fates> for Block {
    fn from(Fates { committed, written, refused, vetoed, abstained }: Fates) -> Self {
        let [committed, written, refused, vetoed, abstained] =
            [committed, written, refused, vetoed, abstained].map(|bitmap| Bits(bitmap.to_vec()));
        Self { committed, written, refused, vetoed, abstained }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bits(#[serde(with = "serde_bytes")] pub(super) Vec<u8>);

impl Bits {
    fn place(number: u64) -> (usize, u8) {
        ((number % BLOCK_NUMBERS / 8) as usize, 1 << (number % 8))
    }

    pub(super) fn contains(&self, number: u64) -> bool {
        let (byte, bit) = Self::place(number);
        self.0.get(byte).is_some_and(|byte| byte & bit != 0)
    }

    /// In order, given which block these are of.
    pub(super) fn numbers(&self, block: u64) -> impl Iterator<Item = u64> {
        let places = 0..8 * self.0.len() as u64;
        places.filter(|&place| self.contains(place)).map(move |place| block * BLOCK_NUMBERS + place)
    }

    pub(super) fn insert(&mut self, number: u64) {
        let (byte, bit) = Self::place(number);
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= bit;
    }

    pub(super) fn remove(&mut self, number: u64) {
        let (byte, bit) = Self::place(number);
        if let Some(byte) = self.0.get_mut(byte) {
            *byte &= !bit;
        }
    }
}

/// It has a set of each form.
pub(crate) fn sample_pack() -> Pack {
    let (committed, written, refused) = (Bitmap::from_iter([0, 9, 300]), Bitmap::from_iter([9]), (0..200).collect());
    let mut pack = Pack::of_block(33, &Fates { committed, written, ..Fates::default() });
    pack.set(35, &Fates { refused, vetoed: written, abstained: committed, ..Fates::default() });
    pack
}

pub(crate) fn sample_bits(numbers: &[u64]) -> Vec<u8> {
    let mut bits = Bits::default();
    numbers.iter().for_each(|number| bits.insert(*number));
    bits.0
}
