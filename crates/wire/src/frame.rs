//! MongoDB's message framing: OP_MSG, the OP_QUERY that older handshakes use, and OP_COMPRESSED around either.
//!
//! Invariant: every document in a `Message` has been validated, and nothing else is passed on to be run.

use bytes::Bytes;
use smallvec::SmallVec;
use waybill_document::{Code, Error, WorkMeter, field, validate};
use waybill_protocol::Document;

use crate::compression::Compressor;

/// The `maxMessageSizeBytes` that the handshake advertises. It bounds a message after decompression too.
pub const MESSAGE_BYTES_MAX: usize = 48_000_000;

const HEADER_BYTES: usize = 16;

const OP_REPLY: i32 = 1;
const OP_QUERY: i32 = 2004;
const OP_COMPRESSED: i32 = 2012;
const OP_MSG: i32 = 2013;

const CHECKSUM_PRESENT: i32 = 1;
const MORE_TO_COME: i32 = 1 << 1;
const EXHAUST_ALLOWED: i32 = 1 << 16;
/// A receiver must refuse a message with any of these bits that it does not know.
const REQUIRED_FLAGS: i32 = 0xFFFF;

/// `bulkWrite` has two document sequences, and no command has more.
const SEQUENCES_MAX: usize = 2;

/// The length of the frame that `received` begins with, once its first four bytes are there.
///
/// The length includes those bytes and is at most [`MESSAGE_BYTES_MAX`]. After an error, close the connection.
pub fn frame_length(received: &[u8]) -> Result<Option<usize>, Malformed> {
    let Some(length) = received.first_chunk() else { return Ok(None) };
    match usize::try_from(i32::from_le_bytes(*length)) {
        Ok(length @ HEADER_BYTES..=MESSAGE_BYTES_MAX) => Ok(Some(length)),
        _ => Err(Malformed("its length is out of range")),
    }
}

/// How long a whole frame says that its message is, if it is compressed.
pub fn unpacked_length(frame: &[u8]) -> Option<usize> {
    let number_at = |offset: usize| Some(i32::from_le_bytes(*frame.get(offset..)?.first_chunk()?));
    number_at(20).filter(|_| number_at(12) == Some(OP_COMPRESSED))?.try_into().ok()
}

/// Bytes that are not a MongoDB message, so that nothing more on their connection can be understood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub(crate) &'static str);

/// How a request was sent, and so how to answer it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Envelope {
    pub(crate) request_id: i32,
    /// It came as OP_QUERY.
    pub(crate) legacy: bool,
    /// False for an unacknowledged write, which gets no reply even if it fails.
    pub(crate) wants_reply: bool,
    pub(crate) exhaust_allowed: bool,
    pub(crate) compressor: Option<Compressor>,
}

#[derive(Debug)]
pub(crate) struct Message {
    pub(crate) body: Document,
    pub(crate) sequences: SmallVec<[Sequence; SEQUENCES_MAX]>,
}

/// A message that is framed soundly, and so can be answered, but holds something that is not BSON.
#[derive(Debug)]
pub(crate) struct Invalid {
    pub(crate) error: Error,
    pub(crate) unchecked_body: Bytes,
}

/// An array of the command that was sent beside its body.
#[derive(Debug)]
pub(crate) struct Sequence {
    name: Bytes,
    documents: Bytes,
}

impl Message {
    pub(crate) fn may_be_random(&self) -> bool {
        let mut parts = std::iter::once(&self.body).chain(self.sequences.iter().map(|sequence| &sequence.documents));
        parts.any(|part| waybill_document::may_be_random(part))
    }
}

impl Sequence {
    pub(crate) fn name(&self) -> &str {
        str::from_utf8(&self.name).unwrap_or("(a name that is not UTF-8)")
    }

    pub(crate) fn first(&self) -> Option<&bson::RawDocument> {
        Reader(&self.documents).sized().ok().map(waybill_document::trusted)
    }

    pub(crate) fn documents(&self) -> impl Iterator<Item = Document> {
        let mut reader = Reader(&self.documents);
        std::iter::from_fn(move || Some(self.documents.slice_ref(reader.sized().ok()?)))
    }
}

/// Opens a whole frame. `bytes_max` bounds it after decompression.
pub(crate) fn decode(frame: &Bytes, bytes_max: usize) -> Result<(Envelope, Result<Message, Invalid>), Malformed> {
    if frame_length(frame)? != Some(frame.len()) {
        return Err(Malformed("its length is not the one in its header"));
    }
    let mut reader = Reader(&frame[4..]);
    let (request_id, _response_to, opcode) = (reader.int()?, reader.int()?, reader.int()?);
    let mut envelope = Envelope { request_id, wants_reply: true, ..Envelope::default() };
    let mut message = if opcode == OP_COMPRESSED {
        let (opcode, frame) = decompress(frame, reader, bytes_max, &mut envelope)?;
        sections(opcode, &frame, &mut envelope)?
    } else {
        sections(opcode, frame, &mut envelope)?
    };
    match check_documents(&mut message, envelope.legacy) {
        Ok(()) => Ok((envelope, Ok(message))),
        Err(error) => Ok((envelope, Err(Invalid { error, unchecked_body: message.body }))),
    }
}

/// Rebuilds the frame as it was before compression, header and all, since a checksum covers the header.
fn decompress(
    frame: &[u8],
    mut reader: Reader,
    bytes_max: usize,
    envelope: &mut Envelope,
) -> Result<(i32, Bytes), Malformed> {
    let opcode = reader.int()?;
    let length = usize::try_from(reader.int()?).ok().filter(|length| *length <= bytes_max - HEADER_BYTES);
    let length = length.ok_or(Malformed("its uncompressed length is out of range"))?;
    let compressor = Compressor::from_id(reader.take(1)?[0]).ok_or(Malformed("its compressor is unknown"))?;
    envelope.compressor = Some(compressor);

    WorkMeter::note(length);
    let mut original = vec![0; HEADER_BYTES + length];
    original[4..12].copy_from_slice(&frame[4..12]);
    original[12..16].copy_from_slice(&opcode.to_le_bytes());
    set_length(&mut original);
    compressor.decompress(reader.0, &mut original[HEADER_BYTES..])?;
    Ok((opcode, original.into()))
}

fn sections(opcode: i32, frame: &Bytes, envelope: &mut Envelope) -> Result<Message, Malformed> {
    // For checking its documents.
    WorkMeter::note(frame.len());
    match opcode {
        OP_MSG => message_sections(frame, envelope),
        OP_QUERY => {
            envelope.legacy = true;
            let mut reader = Reader(&frame[HEADER_BYTES..]);
            let (_flags, namespace, _skip, _limit) = (reader.int()?, reader.c_string()?, reader.int()?, reader.int()?);
            if !namespace.ends_with(b".$cmd") {
                return Err(Malformed("OP_QUERY is only for the handshake"));
            }
            Ok(Message { body: frame.slice_ref(reader.sized()?), sequences: SmallVec::new() })
        }
        _ => Err(Malformed("its opcode is not supported")),
    }
}

fn message_sections(frame: &Bytes, envelope: &mut Envelope) -> Result<Message, Malformed> {
    let mut reader = Reader(&frame[HEADER_BYTES..]);
    let flags = reader.int()?;
    if flags & REQUIRED_FLAGS & !(CHECKSUM_PRESENT | MORE_TO_COME) != 0 {
        return Err(Malformed("it has an unknown required flag"));
    }
    envelope.wants_reply = flags & MORE_TO_COME == 0;
    envelope.exhaust_allowed = flags & EXHAUST_ALLOWED != 0;
    if flags & CHECKSUM_PRESENT != 0 {
        let (rest, checksum) = reader.0.split_last_chunk().ok_or(TRUNCATED)?;
        if crc32c::crc32c(&frame[..frame.len() - 4]) != u32::from_le_bytes(*checksum) {
            return Err(Malformed("its checksum is wrong"));
        }
        reader = Reader(rest);
    }

    let (mut body, mut sequences) = (None, SmallVec::new());
    while !reader.0.is_empty() {
        match reader.take(1)?[0] {
            0 if body.is_none() => body = Some(frame.slice_ref(reader.sized()?)),
            1 if sequences.len() < SEQUENCES_MAX => {
                let mut section = Reader(&reader.sized()?[4..]);
                let name = frame.slice_ref(section.c_string()?);
                sequences.push(Sequence { name, documents: frame.slice_ref(section.0) });
            }
            _ => return Err(Malformed("it has an unknown or surplus section")),
        }
    }
    Ok(Message { body: body.ok_or(Malformed("it has no body"))?, sequences })
}

fn check_documents(message: &mut Message, legacy: bool) -> Result<(), Error> {
    let body = validate(&message.body)?;
    if legacy && let Some(query) = field(body, "$query").and_then(|query| query.as_document()) {
        message.body = message.body.slice_ref(query.as_bytes());
    }
    for sequence in &message.sequences {
        let mut reader = Reader(&sequence.documents);
        while !reader.0.is_empty() {
            validate(reader.sized().map_err(|error| Error::new(Code::InvalidBSON, error.to_string()))?)?;
        }
    }
    Ok(())
}

impl Envelope {
    /// From the start of a frame of `length` bytes, once enough of it is there.
    pub(crate) fn peek(received: &[u8], length: usize) -> Option<Self> {
        let mut reader = Reader(received.get(4..length.min(HEADER_BYTES + 4))?);
        let (request_id, _response_to, opcode) = (reader.int().ok()?, reader.int(), reader.int().ok()?);
        let wants_reply = opcode != OP_MSG || reader.int().is_ok_and(|flags| flags & MORE_TO_COME == 0);
        Some(Self { request_id, legacy: opcode == OP_QUERY, wants_reply, exhaust_allowed: false, compressor: None })
    }

    /// Starts a reply's frame. The reply's one document must follow, and then `finish_reply`.
    pub(crate) fn start_reply(&self, frame: &mut Vec<u8>) {
        frame.extend_from_slice(&[0; 8]);
        frame.extend_from_slice(&self.request_id.to_le_bytes());
        if self.legacy {
            frame.extend_from_slice(&OP_REPLY.to_le_bytes());
            // No flags, no cursor, starting from 0, and one document.
            frame.extend_from_slice(&[0; 16]);
            frame.extend_from_slice(&1_i32.to_le_bytes());
        } else {
            frame.extend_from_slice(&OP_MSG.to_le_bytes());
            // No flags, and a section of kind 0.
            frame.extend_from_slice(&[0; 5]);
        }
    }

    /// Completes a reply's frame. With `more_to_come`, the next reply of the stream must answer `reply_id`.
    pub(crate) fn finish_reply(&self, mut frame: Vec<u8>, reply_id: i32, more_to_come: bool) -> Vec<u8> {
        frame[4..8].copy_from_slice(&reply_id.to_le_bytes());
        if more_to_come {
            frame[HEADER_BYTES..HEADER_BYTES + 4].copy_from_slice(&MORE_TO_COME.to_le_bytes());
        }
        if let Some(compressor) = self.compressor {
            let (header, payload) = frame.split_at(HEADER_BYTES);
            frame = [
                &header[..12],
                &OP_COMPRESSED.to_le_bytes(),
                &header[12..],
                &(payload.len() as i32).to_le_bytes(),
                &[compressor.id()],
                &compressor.compress(payload),
            ]
            .concat();
        }
        set_length(&mut frame);
        frame
    }
}

fn set_length(frame: &mut [u8]) {
    let length = frame.len() as i32;
    frame[..4].copy_from_slice(&length.to_le_bytes());
}

const TRUNCATED: Malformed = Malformed("it ends too soon");

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(TRUNCATED)
    }

    fn int(&mut self) -> Result<i32, Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(i32::from_le_bytes(*bytes))
    }

    fn c_string(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.0.iter().position(|byte| *byte == 0).ok_or(TRUNCATED)?;
        Ok(&self.take(length + 1)?[..length])
    }

    /// A document or a section: its first four bytes are its whole length.
    fn sized(&mut self) -> Result<&'a [u8], Malformed> {
        match usize::try_from(Reader(self.0).int()?) {
            Ok(length @ 5..) => self.take(length),
            _ => Err(Malformed("a document or a section is impossibly short")),
        }
    }
}
