//! Inputs that are edits to real messages or files. They know nothing of formats, beyond that numbers are varints.

#[derive(Clone, Copy)]
pub(crate) struct Edit {
    /// Which stream of messages, or whose files.
    pub(crate) subject: u8,
    /// Which message, or which record.
    pub(crate) item: usize,
    place: usize,
    verb: u8,
    operand: u8,
}

pub(crate) const EDIT_BYTES: usize = 7;

impl Edit {
    pub(crate) fn parse_all(input: &[u8]) -> Vec<Self> {
        let parse = |&[subject, item, item_high, place, place_high, verb, operand]: &[u8; EDIT_BYTES]| Self {
            subject,
            item: u16::from_le_bytes([item, item_high]).into(),
            place: u16::from_le_bytes([place, place_high]).into(),
            verb,
            operand,
        };
        input.as_chunks().0.iter().map(parse).collect()
    }

    pub(crate) fn apply(&self, bytes: &mut Vec<u8>) {
        let Some(place) = self.place.checked_rem(bytes.len()) else { return };
        let varint_end = bytes[place..].iter().position(|byte| byte & 0x80 == 0).map_or(bytes.len(), |n| place + n + 1);
        match self.verb % 8 {
            0 => bytes[place] = self.operand,
            1 => bytes[place] = self.operand % 24,
            2 => bytes[place] = bytes[place].wrapping_add(self.operand % 8).wrapping_sub(4),
            3 => {
                let extreme = (u64::MAX >> (self.operand % 8 * 8)) - u64::from(self.operand / 128);
                bytes.splice(place..varint_end, waybill_protocol::encode(&extreme));
            }
            4 => bytes[place..].iter_mut().take(8).for_each(|byte| *byte = (self.operand % 2).wrapping_neg()),
            5 => bytes.insert(place, self.operand),
            6 => drop(bytes.drain(place..bytes.len().min(place + 1 + usize::from(self.operand % 32)))),
            // Another kind of message, perhaps, with enough zeros after it to decode.
            _ => {
                bytes[place] = self.operand % 32;
                bytes.resize(bytes.len() + 64, 0);
            }
        }
    }
}
