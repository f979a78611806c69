//! Dividing a base or a restore among machines.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

/// One machine's.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Share {
    /// From 0.
    place: usize,
    machines: usize,
}

impl Share {
    pub(super) const ALL: Self = Self { place: 0, machines: 1 };

    pub(super) fn is_first(self) -> bool {
        self.place == 0
    }

    /// From 0.
    pub(super) fn place(self) -> usize {
        self.place
    }

    pub(super) fn machines(self) -> usize {
        self.machines
    }

    pub(super) fn others(self) -> impl Iterator<Item = Self> {
        (0..self.machines).map(move |place| Self { place, ..self }).filter(move |other| *other != self)
    }

    /// Of things that are dealt out in turn.
    pub(super) fn has(self, place: usize) -> bool {
        place % self.machines == self.place
    }

    /// Each machine has one run of the hashes.
    pub(super) fn has_any_of(self, hashes: RangeInclusive<u64>) -> bool {
        let owner = |hash: u64| ((u128::from(hash) * self.machines as u128) >> u64::BITS) as usize;
        (owner(*hashes.start())..=owner(*hashes.end())).contains(&self.place)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(number, machines)| (number.parse::<usize>(), machines.parse())) {
            Some((Ok(number), Ok(machines @ ..=1000))) if (1..=machines).contains(&number) => {
                Ok(Self { place: number - 1, machines })
            }
            _ => Err("it must be K/N, with K from 1 to N, and N at most 1000"),
        }
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.place + 1, self.machines)
    }
}
