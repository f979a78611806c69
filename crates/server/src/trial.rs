//! Switches for measuring the rivals of journal/decisions/shared-links.md. They come from the list in the file that
//! `WAYBILL_TRIAL` names, which is read ten times a second. benchmarks/slice/trial.py writes it.

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use waybill_protocol::RouterMessage;

pub(crate) struct Trial {
    /// `own`: each thread has its own connections.
    pub threads_sharing: usize,
    /// `reader`: another thread reads, and ends holds. `owner`: it sends, too.
    pub has_reader: bool,
    pub has_owner: bool,
    /// `all`: every request is patient.
    pub holds_all: bool,
    /// `requests`: no reply waits.
    pub holds_replies: bool,
    /// `coarse`: a primary's core is woken by epoll's timeout alone.
    pub is_coarse: bool,
    /// A bare number: it multiplies `link_hold_percent`, in hundredths.
    pub hold_scale: f64,
}

static BITS: AtomicU32 = AtomicU32::new(100 << 8);

fn read(path: &str) {
    let Ok(list) = std::fs::read_to_string(path) else { return };
    let bit = |name| ["own", "reader", "owner", "all", "requests", "coarse"].iter().position(|&it| it == name);
    let scale: u32 = list.split(',').find_map(|it| it.parse().ok()).unwrap_or(100);
    BITS.store(list.split(',').filter_map(bit).map(|it| 1 << it).sum::<u32>() | scale << 8, Relaxed);
    let gap = list.split(',').find_map(|it| it.strip_prefix("gap")?.parse().ok());
    waybill_node::TRIAL_GAP_US.store(gap.unwrap_or(0), Relaxed);
}

pub(crate) fn get() -> Trial {
    static BEGUN: Once = Once::new();
    BEGUN.call_once(|| {
        let Ok(path) = std::env::var("WAYBILL_TRIAL") else { return };
        read(&path);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(std::time::Duration::from_millis(100));
                read(&path);
            }
        });
    });
    let bits = BITS.load(Relaxed);
    let has = |bit: u32| bits >> bit & 1 == 1;
    Trial {
        threads_sharing: if has(0) { 1 } else { crate::net::CHANNELS_MAX },
        has_reader: has(1) || has(2),
        has_owner: has(2),
        holds_all: has(3),
        holds_replies: !has(4),
        is_coarse: has(5),
        hold_scale: f64::from(bits >> 8) / 100.0,
    }
}

pub(crate) fn is_patient(message: &RouterMessage) -> bool {
    message.is_patient() || get().holds_all && matches!(message, RouterMessage::Request { .. })
}
