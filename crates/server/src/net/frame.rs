//! The framing of links: a length, a checksum, then one message. Both numbers are 32 bits, little-endian.
//!
//! A long frame is sent in pieces, between which other frames may come. Each piece is framed in its turn, with the top
//! bit of its length set and its checksum inverted.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waybill_protocol::{encode_into, encode_to};

const HEADER_BYTES: usize = 8;
const PIECE_BIT: u32 = 1 << 31;
pub(crate) const PIECE_BYTES: usize = 256 << 10;

pub(crate) fn append(message: &impl Serialize, output: &mut Vec<u8>) {
    append_with(|output| encode_into(message, output), output);
}

pub(super) fn append_with(write_payload: impl FnOnce(&mut Vec<u8>), output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(&[0; HEADER_BYTES]);
    write_payload(output);
    let (header, payload) = output[start..].split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&header_of(payload.len(), crc32c::crc32c(payload)));
}

fn header_of(payload_bytes: usize, checksum: u32) -> [u8; HEADER_BYTES] {
    let length = u32::try_from(payload_bytes).expect("no message nears 4 GiB");
    (u64::from(checksum) << 32 | u64::from(length)).to_le_bytes()
}

/// A whole frame, in runs of bytes that its clones share.
#[derive(Clone)]
pub(crate) struct Frame {
    runs: VecDeque<Bytes>,
    bytes: usize,
}

impl Frame {
    /// Those of the message's fields that are among `shared` are not copied.
    pub(crate) fn of(message: &impl Serialize, shared: &[&Bytes]) -> Self {
        let mut writer = Runs { shared, runs: VecDeque::new(), copied: Vec::new() };
        encode_to(message, &mut writer);
        writer.end_run();
        Self::of_runs(writer.runs)
    }

    /// For a message that has been encoded.
    pub(crate) fn around(payload: Vec<u8>) -> Self {
        Self::of_runs([payload.into()].into())
    }

    fn of_runs(mut runs: VecDeque<Bytes>) -> Self {
        let payload_bytes = runs.iter().map(Bytes::len).sum();
        let checksum = runs.iter().fold(0, |sum, run| crc32c::crc32c_append(sum, run));
        runs.push_front(Bytes::copy_from_slice(&header_of(payload_bytes, checksum)));
        Self { runs, bytes: HEADER_BYTES + payload_bytes }
    }

    /// With one more byte at the end of its payload. None of it may have been taken, and it must not be `appended`.
    pub(super) fn ending_in(mut self, byte: u8) -> Self {
        let header: [u8; HEADER_BYTES] = self.runs[0][..].try_into().expect("the header is a run of its own");
        let checksum = crc32c::crc32c_append((u64::from_le_bytes(header) >> 32) as u32, &[byte]);
        self.bytes += 1;
        self.runs[0] = Bytes::copy_from_slice(&header_of(self.bytes - HEADER_BYTES, checksum));
        self.runs.push_back(Bytes::copy_from_slice(&[byte]));
        self
    }

    /// From what `append` wrote.
    pub(super) fn appended(frame: Vec<u8>) -> Self {
        Self { bytes: frame.len(), runs: [frame.into()].into() }
    }

    /// Of the whole, however much has been taken.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_all_taken(&self) -> bool {
        self.runs.is_empty()
    }

    pub(super) fn take_part(&mut self) -> Bytes {
        match self.runs.pop_front_if(|run| run.len() <= PIECE_BYTES) {
            Some(run) => run,
            None => self.runs[0].split_to(PIECE_BYTES),
        }
    }
}

struct Runs<'a> {
    shared: &'a [&'a Bytes],
    runs: VecDeque<Bytes>,
    copied: Vec<u8>,
}

impl Runs<'_> {
    fn end_run(&mut self) {
        if !self.copied.is_empty() {
            self.runs.push_back(std::mem::take(&mut self.copied).into());
        }
    }
}

impl io::Write for Runs<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(&shared) = self.shared.iter().find(|shared| std::ptr::eq(&shared[..], bytes)) {
            self.end_run();
            self.runs.push_back(shared.clone());
        } else {
            self.copied.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Adds a piece to those that have come, and takes the payload once it is whole. Room for all of it is made at once,
/// since growing would copy tens of mebibytes in one go.
pub(super) fn assemble(pieces: &mut Vec<u8>, piece: &[u8], payload_bytes_max: usize) -> io::Result<Option<Bytes>> {
    pieces.extend_from_slice(piece);
    if let Some(length) = take(&mut &pieces[..], payload_bytes_max)?.map(<[u8]>::len) {
        return Ok(Some(Bytes::from(std::mem::take(pieces)).slice(HEADER_BYTES..HEADER_BYTES + length)));
    }
    if let Some(length) = pieces.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        pieces.reserve_exact(HEADER_BYTES + length - pieces.len());
    }
    Ok(None)
}

/// Takes the first frame off `input` and returns its payload, if all of it is there.
pub(crate) fn take<'a>(input: &mut &'a [u8], payload_bytes_max: usize) -> io::Result<Option<&'a [u8]>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > payload_bytes_max {
        return Err(invalid(format!("a frame of {length} bytes is too long; is the other end a Waybill process?")));
    }
    let Some((checksum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if crc32c::crc32c(payload) != u32::from_le_bytes(*checksum) {
        return Err(invalid("a frame failed its checksum"));
    }
    *input = rest;
    Ok(Some(payload))
}

pub(super) fn append_piece(piece: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(&(piece.len() as u32 | PIECE_BIT).to_le_bytes());
    output.extend_from_slice(&(!crc32c::crc32c(piece)).to_le_bytes());
    output.extend_from_slice(piece);
}

pub(super) fn is_piece(input: &[u8]) -> bool {
    input.first_chunk().is_some_and(|length| u32::from_le_bytes(*length) & PIECE_BIT != 0)
}

/// As `take`, if `is_piece`.
pub(super) fn take_piece<'a>(input: &mut &'a [u8]) -> io::Result<Option<&'a [u8]>> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = (u32::from_le_bytes(*length) & !PIECE_BIT) as usize;
    if length > PIECE_BYTES {
        return Err(invalid(format!("a piece of {length} bytes is too long")));
    }
    let Some((checksum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((piece, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if !crc32c::crc32c(piece) != u32::from_le_bytes(*checksum) {
        return Err(invalid("a piece of a frame failed its checksum"));
    }
    *input = rest;
    Ok(Some(piece))
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> io::Result<T> {
    waybill_protocol::decode(payload).map_err(invalid)
}

pub(crate) fn invalid(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn framed(text: &str) -> Vec<u8> {
        let mut bytes = Vec::new();
        append(&text, &mut bytes);
        bytes
    }

    /// The greeting's version travels in a frame, so no version may change this.
    #[test]
    fn a_frame_has_these_bytes_in_every_version() {
        let mut bytes = Vec::new();
        append(b"123456789", &mut bytes);
        assert_eq!(bytes, b"\x09\0\0\0\x83\x92\x06\xe3123456789");
    }

    #[test]
    fn a_frame_is_taken_only_when_whole() {
        let bytes = [framed("pallet"), framed("invoice")].concat();
        for cut in 0..framed("pallet").len() {
            assert!(take(&mut &bytes[..cut], 100).unwrap().is_none());
        }
        let mut input = &bytes[..];
        for expected in ["pallet", "invoice"] {
            assert_eq!(decode::<&str>(take(&mut input, 100).unwrap().unwrap()).unwrap(), expected);
        }
        assert!(input.is_empty());
    }

    #[test]
    fn no_flipped_bit_yields_a_message() {
        let bytes = framed("pallet");
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(take(&mut &damaged[..], 100), Ok(Some(_))), "bit {bit}");
        }
    }

    #[test]
    fn an_overlong_frame_is_refused_before_it_arrives() {
        assert!(take(&mut &b"GET / HTTP/1.1"[..], 100).is_err());
    }
}
