//! A node's copy of the directives that it last obeyed, as JSON with a checksum.

use serde::{Deserialize, Serialize};
use waybill_protocol::Directives;

#[derive(Serialize, Deserialize)]
struct Kept {
    #[serde(flatten)]
    directives: Directives,
    /// Builds of format 30 write none, and ignore it.
    checksum: Option<u32>,
}

pub(super) fn to_json(directives: Directives) -> serde_json::Result<String> {
    serde_json::to_string(&Kept { checksum: Some(checksum_of(&directives)), directives })
}

/// Nothing if they are damaged. If that cannot be told, their revisions are not believed, so that any router's replace them.
pub(super) fn from_json(json: &[u8]) -> Option<Directives> {
    let Kept { directives, checksum } = serde_json::from_slice(json).ok()?;
    match checksum {
        Some(checksum) => (checksum == checksum_of(&directives)).then_some(directives),
        None => Some(Directives { revision: 1, certificates_revision: 0, ..directives }),
    }
}

fn checksum_of(directives: &Directives) -> u32 {
    crc32c::crc32c(&waybill_protocol::encode(directives))
}

#[test]
fn no_flipped_bit_changes_a_setting_or_raises_a_revision() {
    let settings = [("history_s".to_owned(), 600)].into();
    let directives = Directives { revision: 1234, certificates_revision: 1200, settings, ..Directives::default() };
    let json = to_json(directives.clone()).unwrap().into_bytes();
    assert_eq!(from_json(&json).unwrap().revision, 1234);
    for bit in 0..8 * json.len() {
        let mut damaged = json.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        if let Some(read) = from_json(&damaged) {
            assert!(read.revision <= 1234 && read.certificates_revision <= 1200, "bit {bit}");
            assert_eq!(read.settings, directives.settings, "bit {bit}");
        }
    }
}
