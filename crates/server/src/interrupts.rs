//! Keeping event loops off a processor that takes all of a disk's interrupts.
//!
//! A disk with one queue, as many virtual ones are, interrupts one processor for every sync. The scheduler often does
//! not count that time, so it leaves an event loop there, at half speed, for a second on end. The log's
//! threads may still go there, which keeps it from looking idle to other programs.

use std::fs;
use std::path::Path;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// On a smaller machine, a processor is too much to give up.
const PROCESSORS_FOR_EACH_AVOIDED: u32 = 12;

/// Applies to the calling thread, and to those that it starts afterwards.
pub fn avoid_disk_interrupts() {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let mut calm = allowed;
    interrupted_processors(Path::new("/")).into_iter().for_each(|processor| calm.unset(processor));
    let avoided = allowed.count() - calm.count();
    if avoided > 0 && avoided * PROCESSORS_FOR_EACH_AVOIDED <= allowed.count() {
        let result = sched_setaffinity(None, &calm);
        tracing::debug!(avoided, ?result, "keeping off the processors that disks interrupt");
    }
}

fn interrupted_processors(root: &Path) -> Vec<usize> {
    let disks = names_in(&root.join("sys/block")).into_iter().map(|name| root.join("sys/block").join(name));
    let lines = disks.filter(|disk| names_in(&disk.join("mq")).len() == 1).flat_map(|disk| {
        let device = fs::canonicalize(disk).unwrap_or_default();
        device
            .ancestors()
            .map(|bus| names_in(&bus.join("msi_irqs")))
            .find(|lines| !lines.is_empty())
            .unwrap_or_default()
    });
    // A device also has a line for changes to its configuration, which is silent.
    let has_fired = |line: &String| {
        let counts = fs::read_to_string(root.join(format!("sys/kernel/irq/{line}/per_cpu_count")));
        counts.is_ok_and(|counts| counts.trim().split(',').any(|count| count != "0"))
    };
    let processor = |line| {
        fs::read_to_string(root.join(format!("proc/irq/{line}/effective_affinity_list"))).ok()?.trim().parse().ok()
    };
    lines.filter(has_fired).filter_map(processor).filter(|&processor| processor < CpuSet::MAX_CPU).collect()
}

fn names_in(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_busy_line_of_a_disk_with_one_queue_counts() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: String, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        fs::create_dir_all(root.path().join("sys/block")).unwrap();
        for (disk, queues, lines) in [("vda", 1, [(35, "0,0"), (36, "0,9")]), ("vdb", 2, [(37, "9,0"), (38, "0,9")])] {
            let device = format!("sys/devices/{disk}-bus/block/{disk}");
            (0..queues).for_each(|queue| write(format!("{device}/mq/{queue}"), ""));
            std::os::unix::fs::symlink(root.path().join(device), root.path().join("sys/block").join(disk)).unwrap();
            for (line, counts) in lines {
                write(format!("sys/devices/{disk}-bus/msi_irqs/{line}"), "");
                write(format!("sys/kernel/irq/{line}/per_cpu_count"), counts);
                write(format!("proc/irq/{line}/effective_affinity_list"), &format!("{}\n", line - 30));
            }
        }
        assert_eq!(interrupted_processors(root.path()), [6]);
    }
}
