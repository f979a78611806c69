use std::cell::Cell;
use std::io::Write;
use std::sync::{LazyLock, Mutex};

static OUT: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    let dir = std::env::var("WB_TRACE").ok()?;
    Some(Mutex::new(std::io::BufWriter::new(std::fs::File::create(format!("{dir}/{}", std::process::id())).ok()?)))
});
static REAL: LazyLock<bool> = LazyLock::new(|| std::env::var("WB_SIM").is_err());
thread_local! { pub(crate) static NOW: Cell<(u128, u32)> = const { Cell::new((0, 0)) }; }

pub(crate) fn on() -> bool {
    OUT.is_some()
}

pub(crate) fn say(text: std::fmt::Arguments<'_>) {
    if let Some(out) = &*OUT {
        let (mut now, group) = NOW.get();
        if *REAL {
            now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
        }
        _ = writeln!(out.lock().unwrap(), "{now} g{group} {text}");
    }
}

pub(crate) fn who(a: waybill_protocol::Attempt) -> String {
    use std::hash::BuildHasher;
    format!("{:06x}", rustc_hash::FxBuildHasher.hash_one(a) >> 40)
}

pub(crate) fn key(k: &crate::base::wait::LockKey) -> String {
    use std::hash::BuildHasher;
    let kind = if let crate::base::wait::LockKey::Document(_) = k { "d" } else { "o" };
    format!("{kind}{:06x}", rustc_hash::FxBuildHasher.hash_one(k) >> 40)
}

pub(crate) fn request(task: &crate::schedule::task::Task, outcome: &crate::base::halt::Result<(waybill_protocol::Reply, crate::log::safety::Safety)>) {
    use waybill_protocol::*;
    use crate::base::{halt::Halt, wait::Wait};
    let (attempt, what) = match &task.request {
        Request::Write(w) => match &w.scope {
            WriteScope::Transaction { participation, may_share, contended, deferred, .. } => {
                let kinds: String = w.statements.iter().map(|s| match &s.change {
                    Change::Lock { .. } => 'L',
                    Change::Update { image: Some(_), .. } => 'F',
                    Change::Update { .. } => 'U',
                    _ => 'I',
                }).collect();
                (Some(participation.attempt), format!("{kinds}:c{:x}{}{}{}", w.collection.id.0 & 0xfff, if *may_share { "s" } else { "" }, if *contended { "!" } else { "" }, if deferred.is_empty() { "" } else { "+" }))
            }
            _ => (None, "alone".into()),
        },
        Request::Read(r) => (r.transaction.map(|t| t.attempt), format!("read:c{:x}{}", r.collection.id.0 & 0xfff, if matches!(r.yields, Yield::Count) { "check" } else { "" })),
        Request::Commit(CommitRequest::Refresh(r)) => (Some(r.participation.attempt), "refresh".into()),
        Request::Commit(CommitRequest::Prepare(p)) => (Some(p.participation.attempt), format!("prepare{}", if p.contended { "!" } else { "" })),
        Request::Commit(CommitRequest::Precommit(p)) => (Some(p.attempt), "precommit".into()),
        Request::Commit(CommitRequest::Decide(p)) => (Some(p.attempt), "decide".into()),
        Request::Commit(CommitRequest::Release(p)) => (Some(p.attempt), "release".into()),
        Request::Commit(CommitRequest::Claim(c)) if !c.is_for_write() => (Some(c.attempt), "claim".into()),
        _ => return,
    };
    let result = match outcome {
        Ok((Reply::Written(w), _)) if attempt.is_some() => {
            let r: String = w.results.iter().map(|r| match r {
                StatementResult::Next => 'N',
                StatementResult::Locked(_) => 'L',
                StatementResult::Done { matched: true, .. } => 'm',
                StatementResult::Done { .. } => '0',
                _ => '?',
            }).collect();
            format!("ok:{r}{}{}", if w.shared { "-shared" } else { "" }, if w.refreshed_to.is_some() { "-moved" } else { "" })
        }
        Ok((Reply::Vote(Vote::Refused { reason }), _)) => format!("refused:{reason:?}"),
        Ok(_) if attempt.is_none() && !what.ends_with("check") => return,
        Ok(_) => "ok".into(),
        Err(Halt::Wait(Wait::ToRead(k))) => format!("waitR:{}", key(k)),
        Err(Halt::Wait(Wait::ToWrite(k))) => format!("waitW:{}", key(k)),
        Err(Halt::Wait(_)) => "wait".into(),
        Err(Halt::Fail(f)) => format!("fail:{}", format!("{f:?}").replace(' ', "_")),
        Err(_) => "err".into(),
    };
    say(format_args!("{} {what} {result}", attempt.map_or("-".into(), who)));
}
