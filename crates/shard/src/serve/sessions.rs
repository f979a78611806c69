//! Questions about sessions, which must take in what is prepared as well as what the ledger holds.

use waybill_protocol::{
    Glimpse, LedgerRequest, NameHash, Outcomes, Receipt, Records, Reply, SessionCursor, SessionId, SessionPage,
    TransactionId, request,
};
use waybill_storage::Store;

use crate::base::halt::Result;
use crate::base::wait::{Progress, Wait};
use crate::data::Data;
use crate::data::observer::Observer;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::ledger::claim_replicas::{claiming_namesakes, claims_of};
use crate::ledger::live_sessions::{self, is_for};
use crate::ledger::namesakes::committed_namesakes;
use crate::ledger::sessions::Fate;
use crate::log::Log;
use crate::log::safety::Safety;
use crate::txn::Transactions;

const SESSIONS_COMPARED_PER_ROW: usize = 256;

pub(super) fn serve_ledger(
    env: &mut Env,
    log: &mut Log,
    data: &Data,
    ledger: &mut Ledger,
    txns: &Transactions,
    observer: &mut impl Observer,
    store: &dyn Store,
    request: &LedgerRequest,
    progress: &mut Progress,
) -> Result<(Reply, Safety)> {
    Ok(match request {
        LedgerRequest::Look(request::Look(id)) => {
            (Reply::Glimpse(glimpse(log, ledger, txns, store, *id)?), Safety::Fresh)
        }
        LedgerRequest::Namesakes(request::Namesakes(session)) => {
            (Reply::Namesakes(namesakes(env, log, txns, store, *session)?), Safety::Fresh)
        }
        LedgerRequest::HasVetoed(request::HasVetoed(id)) => {
            (Reply::Vetoed(ledger.has_vetoed(log.view(store), *id)?), Safety::Logged)
        }
        LedgerRequest::FetchClaims(request::FetchClaims(session)) => {
            (Reply::Claims(claims_of(log.view(store), *session)?), Safety::Fresh)
        }
        LedgerRequest::Recall(request::Recall { id, statement, collection }) => {
            (Reply::Receipt(txns.recall(log, data, ledger, store, *id, *statement, *collection)?), Safety::Logged)
        }
        LedgerRequest::ListReceipts(request::ListReceipts { id, first, end }) => {
            (txns.list_receipts(log, ledger, store, *id, *first..*end)?, Safety::Fresh)
        }
        LedgerRequest::ListSessions(request::ListSessions { from, name }) => {
            let page = list_sessions(env, log, data, ledger, txns, store, *from, *name, progress)?;
            (Reply::Sessions(page), Safety::Fresh)
        }
        LedgerRequest::AdoptSessions(request::AdoptSessions(sessions)) => {
            ledger.adopt_sessions(env, log, observer, store, sessions, progress)?;
            (Reply::Done, Safety::Logged)
        }
        LedgerRequest::ListExpired(request::ListExpired { from, only_unpublished }) => {
            (live_sessions::list_expired(log, store, *from, *only_unpublished)?, Safety::Fresh)
        }
        LedgerRequest::BarExpired(request::BarExpired(ids)) => {
            ledger.bar_expired(env, log, store, ids, progress)?;
            (Reply::Done, Safety::Logged)
        }
        LedgerRequest::CountKeyZones(request::CountKeyZones(count)) => {
            ledger.count_key_zones(log, *count);
            (Reply::Done, Safety::Logged)
        }
        LedgerRequest::WatchName(request) => {
            // A late copy must not begin a watch after the collection's first writes.
            if !data.collections().was_ever_held(request.collection) {
                ledger.watch_name(env, request);
            }
            (Reply::Done, Safety::Now)
        }
        LedgerRequest::NotePublished(request::NotePublished(ids)) => {
            live_sessions::note_published(log, store, ids)?;
            (Reply::Done, Safety::Logged)
        }
    })
}

fn list_sessions(
    env: &mut Env,
    log: &Log,
    data: &Data,
    ledger: &mut Ledger,
    txns: &Transactions,
    store: &dyn Store,
    from: SessionCursor,
    name: Option<NameHash>,
    progress: &mut Progress,
) -> Result<SessionPage> {
    let arrived = *progress.arrival_time.get_or_insert(log.clock());
    let matters = |receipt: &Receipt| {
        is_for(name, receipt.id.session, data.collections().names_in(receipt.collection, receipt.id.session))
    };
    if let Some(lock) = txns.prepared().receipt_prepared_by(arrived, matters) {
        return Err(Wait::ToRead(lock).into());
    }
    Ok(ledger.page_of_sessions(env, log, store, from, name, |id| data.collections().live(id).is_some())?)
}

fn glimpse(
    log: &Log,
    ledger: &mut Ledger,
    txns: &Transactions,
    store: &dyn Store,
    id: TransactionId,
) -> Result<Glimpse> {
    let prepared = txns.prepared().attempt_of(id).and_then(|attempt| txns.prepared().get(attempt));
    if let Some(prepared) = prepared {
        return Ok(if prepared.committed_at.is_some() { Glimpse::Committed } else { Glimpse::Prepared });
    }
    Ok(match ledger.fate(log.view(store), id)? {
        Fate::Committed | Fate::Written => Glimpse::Committed,
        // A prepared transaction that carries a retryable write's receipt can still commit that number.
        Fate::Refused if txns.prepared().receipt_lock(id).is_none() => Glimpse::Refused,
        Fate::Refused | Fate::Undecided => Glimpse::Undecided,
    })
}

pub(super) fn list_outcomes(
    env: &mut Env,
    log: &Log,
    ledger: &Ledger,
    txns: &Transactions,
    store: &dyn Store,
    with_prepared: bool,
    resume: Option<&[u8]>,
) -> Result<Records> {
    let prepared = txns.prepared().iter().filter(|_| with_prepared && resume.is_none());
    let mut blocks: Vec<_> = prepared.map(|prepared| Outcomes::only(prepared.participant_list.id)).collect();
    let (committed, resume) = ledger.list_blocks(env, log.view(store), resume)?;
    blocks.extend(committed);
    Ok(Records::Outcomes { blocks, resume })
}

fn namesakes(env: &mut Env, log: &Log, txns: &Transactions, store: &dyn Store, of: SessionId) -> Result<Vec<u64>> {
    let mut found = committed_namesakes(log.view(store), of)?;
    found.extend(claiming_namesakes(log.view(store), of)?);
    let open = txns.open().iter().map(|(_, open)| open.id.session);
    let under_way = open.chain(txns.prepared().iter().map(|prepared| prepared.participant_list.id.session));
    found.extend(under_way.filter(|session| session.is_namesake_of(of)));
    env.charge(
        (txns.open().len() + txns.prepared().undecided() + txns.prepared().outcomes()) / SESSIONS_COMPARED_PER_ROW,
    );
    Ok(found.into_iter().map(|session| session.tag() ^ of.tag()).collect())
}
