//! The compressors of OP_COMPRESSED. A reply is compressed as its request was.

use flate2::{Compression, Decompress, FlushDecompress, Status};
use std::io::Write;

use crate::frame::Malformed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Compressor {
    Noop = 0,
    Snappy = 1,
    Zlib = 2,
    Zstd = 3,
}

impl Compressor {
    /// What a driver may ask for in its handshake.
    pub(crate) const NAMES: [&str; 3] = ["snappy", "zlib", "zstd"];

    pub(crate) fn from_id(id: u8) -> Option<Self> {
        [Self::Noop, Self::Snappy, Self::Zlib, Self::Zstd].into_iter().find(|compressor| compressor.id() == id)
    }

    pub(crate) fn id(self) -> u8 {
        self as u8
    }

    /// Uses each format's fastest level: a router's CPU is dearer than its network.
    pub(crate) fn compress(self, plain: &[u8]) -> Vec<u8> {
        const INFALLIBLE: &str = "compressing a reply into memory cannot fail";
        match self {
            Self::Noop => plain.to_vec(),
            Self::Snappy => snap::raw::Encoder::new().compress_vec(plain).expect(INFALLIBLE),
            Self::Zlib => {
                let mut encoder = flate2::write::ZlibEncoder::new(Vec::new(), Compression::fast());
                encoder.write_all(plain).and_then(|()| encoder.finish()).expect(INFALLIBLE)
            }
            Self::Zstd => zstd::bulk::compress(plain, 1).expect(INFALLIBLE),
        }
    }

    /// Fills `plain` exactly, so a small message cannot expand beyond the length that it declared.
    pub(crate) fn decompress(self, packed: &[u8], plain: &mut [u8]) -> Result<(), Malformed> {
        let written = match self {
            Self::Noop => plain.get_mut(..packed.len()).map(|plain| {
                plain.copy_from_slice(packed);
                packed.len()
            }),
            Self::Snappy => snap::raw::Decoder::new().decompress(packed, plain).ok(),
            Self::Zlib => {
                let mut decoder = Decompress::new(true);
                let status = decoder.decompress(packed, plain, FlushDecompress::Finish);
                matches!(status, Ok(Status::StreamEnd)).then(|| decoder.total_out() as usize)
            }
            Self::Zstd => zstd::bulk::decompress_to_buffer(packed, plain).ok(),
        };
        if written == Some(plain.len()) {
            Ok(())
        } else {
            Err(Malformed("it does not decompress to its stated length"))
        }
    }
}
