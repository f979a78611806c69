//! Finding the other users' sessions that have one ID.

use std::collections::BTreeSet;

use waybill_protocol::SessionId;
use waybill_storage::{Scan, Table};

use crate::base::halt::{Result, damaged, decode_row, fail};
use crate::base::keys;
use crate::ledger::sessions::Head;
use crate::log::overlay::View;

/// Drivers make IDs at random, so there are many only by design. They cannot be gone through in slices.
pub(crate) fn count_namesake(passed: &mut usize) -> Result<()> {
    const NAMESAKES_MAX: usize = 1000;
    *passed += 1;
    if *passed <= NAMESAKES_MAX {
        return Ok(());
    }
    let message = format!("over {NAMESAKES_MAX} users have used this session's ID; say whose is meant, with `user`");
    Err(fail(waybill_document::Code::Unauthorized, message))
}

/// Those that have committed a number here. A refusal does not count, since anyone who asks for a status leaves one.
pub(crate) fn committed_namesakes(view: View<'_>, of: SessionId) -> Result<BTreeSet<SessionId>> {
    let (mut found, mut passed) = (BTreeSet::new(), 0);
    for key_of in [keys::session, keys::idle_session] {
        let [start, mut end] = of.namesakes().map(key_of);
        end.push(0);
        let mut rows =
            view.scan(Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false });
        while rows.advance()? {
            count_namesake(&mut passed)?;
            let head: Head = decode_row(rows.value())?;
            if head.highest > 0 || head.block.committed.contains(0) {
                found.insert(keys::session_of(rows.key()).ok_or_else(|| damaged("a session's key"))?);
            }
        }
    }
    Ok(found)
}
