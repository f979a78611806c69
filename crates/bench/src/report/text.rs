//! The report, for people.

use std::fmt::{Display, Formatter, Result};

use super::Report;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.write_speed(f)?;
        self.write_cost(f)?;
        self.write_correctness(f)
    }
}

impl Report {
    fn write_speed(&self, f: &mut Formatter) -> Result {
        let Self { writes_per_s, txn_per_s, reads_per_s, seconds, .. } = self;
        writeln!(
            f,
            "Throughput  {writes_per_s:.0} writes/s ({txn_per_s:.0} of them moves) and {reads_per_s:.0} reads/s \
             for {seconds:.1} s"
        )?;
        let Self { txn_p50_ms: p50, txn_p99_ms: p99, txn_p999_ms: p999, txn_max_ms: max, .. } = self;
        writeln!(f, "Moves       p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, slowest {max:.1} ms")?;
        writeln!(f, "            retries: {}; most attempts at one move: {}", self.txn_retries, self.txn_attempts_max)?;
        if let Some(spread) = &self.txn_spread {
            let shares: Vec<_> =
                spread.iter().map(|(groups, share)| format!("{groups} in {:.0}%", share * 100.0)).collect();
            writeln!(f, "            groups touched: {}", shares.join(", "))?;
        }
        if self.reads_per_s > 0.0 {
            writeln!(f, "{:32} {:>9} {:>9} {:>9}", "Operations", "count", "p50 ms", "p99 ms")?;
            for (name, it) in &self.operations {
                writeln!(f, "            {name:20} {:9} {:9.1} {:9.1}", it.count, it.p50_ms, it.p99_ms)?;
            }
        }
        if let Some(group) = self.groups.iter().max_by(|a, b| a.longest_gap_ms.total_cmp(&b.longest_gap_ms)) {
            write!(f, "Longest gap {:.0} ms without a write to {}", group.longest_gap_ms, group.name)?;
            if let Some(p99) = group.txn_avoiding_p99_after_gap_ms {
                write!(f, "; from then on, moves that avoided it had a p99 of {p99:.1} ms")?;
            }
            writeln!(f)?;
        }
        match self.burst.as_ref().map(|burst| burst.drain_ms) {
            Some(Some(drain_ms)) => writeln!(f, "Burst       drained {:.1} s after it ended", drain_ms / 1000.0),
            Some(None) => writeln!(f, "Burst       had not drained when the run ended"),
            None => Ok(()),
        }
    }

    fn write_cost(&self, f: &mut Formatter) -> Result {
        if let (Some(cpu_s), Some(writes)) = (self.server_cpu_s, self.writes_per_server_cpu_s) {
            writeln!(f, "Server      {:.1} cores, {writes:.0} writes per CPU-second", cpu_s / self.seconds)?;
        }
        if !self.pids_exited.is_empty() {
            writeln!(f, "            not counted after they exited: {:?}", self.pids_exited)?;
        }
        let cores = self.generator_cpu_s / self.seconds;
        writeln!(f, "Generator   {cores:.1} cores, {:.0} us per write", self.generator_cpu_us_per_write)?;
        let Self { waited_for_client: operations, waited_for_connection: requests, clients, .. } = self;
        if operations + requests > 0 {
            writeln!(f, "            {operations} operations waited for one of its {clients} clients")?;
            writeln!(f, "            {requests} requests waited 10 ms or more for a connection")?;
        }
        Ok(())
    }

    fn write_correctness(&self, f: &mut Formatter) -> Result {
        writeln!(f, "Failures    {}", self.failures)?;
        for error in self.errors.values() {
            writeln!(f, "            {} like: {}", error.count, error.example)?;
        }
        let audit = &self.audit;
        let (committed, aborted) = (audit.unknown_txns_committed, audit.unknown_txns_aborted);
        if committed + aborted > 0 {
            writeln!(f, "            of the unanswered moves, {committed} had committed and {aborted} had not")?;
        }
        match self.violations.total() {
            0 => writeln!(f, "Answers     all right")?,
            wrong => writeln!(f, "Answers     {wrong} WRONG")?,
        }
        self.violations.examples.iter().try_for_each(|violation| writeln!(f, "            {violation}"))?;
        match (&audit.error, audit.violations.total()) {
            (Some(error), _) => writeln!(f, "Audit       NOT FINISHED: {error}")?,
            (None, 0) => writeln!(f, "Audit       clean: {} documents, each acknowledged write once", audit.documents)?,
            (None, wrong) => writeln!(f, "Audit       FAILED: {wrong} violations in {} documents", audit.documents)?,
        }
        audit.violations.examples.iter().try_for_each(|violation| writeln!(f, "            {violation}"))
    }
}
