//! Any encoding as UTF-8. What is not text in it comes out as bytes that are not UTF-8, so that its record is reported.

use std::io::{self, BufRead, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding};

pub(super) const NOT_TEXT: &str =
    "it is damaged, or in another encoding: name the file's, as in --encoding windows-1252";
const CHUNK_BYTES: usize = 1 << 16;

pub(super) struct Text<R> {
    input: R,
    /// Absent once the input has ended.
    decoder: Option<Decoder>,
    decoded: Cursor<Vec<u8>>,
    scratch: Vec<u8>,
}

impl<R> Text<R> {
    /// A byte order mark overrides `encoding`.
    pub(super) fn new(input: R, encoding: &'static Encoding) -> Self {
        Self { input, decoder: Some(encoding.new_decoder()), decoded: Cursor::default(), scratch: vec![0; CHUNK_BYTES] }
    }
}

impl<R: BufRead> Read for Text<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.decoded.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let bytes = self.input.fill_buf()?;
            let is_last = bytes.is_empty();
            let (result, read, written) = decoder.decode_to_utf8_without_replacement(bytes, &mut self.scratch, is_last);
            self.input.consume(read);
            self.decoded = Cursor::new(self.scratch[..written].to_vec());
            match result {
                DecoderResult::Malformed(length, _) => self.decoded.get_mut().extend((0..length).map(|_| 0xff)),
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
        }
        self.decoded.read(buffer)
    }
}
