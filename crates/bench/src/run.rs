//! A run from start to finish: create, load, time, audit, drop.

use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bson::rawdoc;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::audit::{Audit, audit};
use crate::cpu::CpuMeter;
use crate::job::load::{self, Loader, SETUP_TIMEOUT};
use crate::job::pages::Pages;
use crate::job::placement::Placement;
use crate::job::schema::Schema;
use crate::job::{Job, scramble, unix_ms};
use crate::ledger::Ledger;
use crate::progress::Progress;
use crate::record::Record;
use crate::report::{Findings, Report};
use crate::schedule::Clock;
use crate::silence::Silences;
use crate::team::Team;
use crate::worker::{Share, Stage, Worker};
use crate::{Args, Phase};
use waybill_client::{ClusterTime, Pool, Session, Topology, block_on};

/// Coordinates from the calling thread, which has nothing else to do and so may block.
struct Run<'a> {
    args: &'a Args,
    observer: &'a mut dyn FnMut(Phase),
    progress: Progress,
    stop: Arc<AtomicBool>,
    topology: Arc<Topology>,
    pool: Rc<Pool>,
    database: Arc<str>,
    team: Team,
}

const POLL: Duration = Duration::from_millis(20);
const LOAD_THREADS_MAX: usize = 8;
const AUDIT_CONNECTIONS: usize = 32;

pub(crate) fn run(args: &Args, observer: &mut dyn FnMut(Phase)) -> anyhow::Result<Report> {
    args.validate()?;
    CpuMeter::ensure_running(&args.pids)?;
    allow_connections(args)?;
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // In this order, the first signal only sets the flag, and a second ends the process.
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let fresh_name = || format!("larkspur_{}_{}", unix_ms(), std::process::id());
    let database: Arc<str> = args.database.clone().unwrap_or_else(fresh_name).into();

    block_on(async {
        let topology = Topology::discover(&args.uri, args.near.as_deref()).await?;
        let pool = Pool::new(topology.clone(), AUDIT_CONNECTIONS);
        let team =
            Team { part: args.generator, topology: topology.clone(), database: database.clone(), stop: stop.clone() };
        let mut run = Run { args, observer, progress: Progress::new(args.quiet), stop, topology, pool, database, team };
        if args.generator.is_first() {
            load::ensure_unused(&mut run.session(), &run.database).await?;
        }
        let report = run.load_time_and_audit().await.inspect_err(|error| run.team.give_up(error));
        // After an error the other generators have yet to read of it, in this database.
        if args.generator.is_first() && (report.is_ok() || args.generator.count == 1) {
            run.clean_up(report.as_ref().ok()).await;
        }
        report
    })
}

impl Run<'_> {
    fn session(&self) -> Session {
        Session::new(self.pool.clone(), self.database.clone())
    }

    async fn load_time_and_audit(&mut self) -> anyhow::Result<Report> {
        let (args, began) = (self.args, Instant::now());
        (self.observer)(Phase::Loading);
        self.progress.say(format_args!("Loading {} documents into {}", args.docs, self.database));
        let schema = Schema::new(args.workload, args.seed, args.docs, args.all_clients(), args.generator)
            .widened(args.wide)
            .with_busiest_share(args.busiest_share());
        if args.generator.is_first() {
            load::create_collections(&mut self.session(), &self.database, &schema, self.topology.is_sharded).await?;
        }
        self.team.agree(&args.describe_job())?;
        let loaded_at = self.load(&schema)?;
        let placement = Placement::ask(&mut self.session(), &schema, args.writes_max()).await?;
        let load_time = began.elapsed();

        let (ledger, silences) = (Ledger::new(&schema), Silences::new(placement.group_count()));
        let (database, timeout) = (self.database.clone(), Duration::from_secs(args.timeout.into()));
        let (workload, reads_by_key, pages) = (args.workload, args.reads_by_key, Pages::after_loading(&schema));
        let moves_weight = schema.moves_weight();
        let job = Job {
            workload,
            reads_by_key,
            moves_weight,
            database,
            timeout,
            schema,
            placement,
            ledger,
            pages,
            loaded_at,
        };
        let stage = Arc::new(Stage { job, clock: OnceLock::new(), silences });
        let (mut findings, latest) = self.time(&stage, load_time)?;

        if args.pause_before_audit {
            eprintln!("Paused: press Enter to audit {}", self.database);
            std::io::stdin().read_line(&mut String::new())?;
        }
        (self.observer)(Phase::Auditing);
        self.progress.say(format_args!("Auditing"));
        findings.audit = audit(&stage.job, &self.pool, latest).await;
        if let Err(error) = self.team.pool(&mut findings) {
            findings.audit.error.get_or_insert(format!("the generators could not add up their findings: {error:#}"));
        }
        Ok(Report::new(args, &self.database, findings))
    }

    fn load(&self, schema: &Schema) -> anyhow::Result<ClusterTime> {
        let (loader, topology, database) = (Loader::new(schema, &self.stop), &self.topology, &self.database);
        thread::scope(|scope| {
            let spawn = |_| scope.spawn(|| loader.load(topology.clone(), database));
            let threads: Vec<_> = (0..crate::args::cores().min(LOAD_THREADS_MAX)).map(spawn).collect();
            let mut last_shown = Instant::now();
            while !threads.iter().all(|thread| thread.is_finished()) {
                thread::sleep(POLL);
                if last_shown.elapsed() >= Duration::from_secs(2) {
                    last_shown = Instant::now();
                    self.progress.say(format_args!(
                        "  {} of {}",
                        loader.paperwork_loaded(),
                        self.args.generator.of(self.args.docs)
                    ));
                }
            }
            latest_of(threads)
        })
    }

    /// The timed run. Also returns a time that covers every answer given in it.
    fn time(&mut self, stage: &Arc<Stage>, load: Duration) -> anyhow::Result<(Findings, ClusterTime)> {
        let args = self.args;
        let records: Vec<_> =
            (0..args.threads()).map(|_| Arc::new(Mutex::new(Record::new(stage.job.timeout)))).collect();
        thread::scope(|scope| {
            // Nothing is ever sent: each thread drops its sender when it is ready, or when it fails.
            let (connecting, all_connected) = mpsc::channel::<()>();
            let spawn = |(index, record): (usize, &Arc<_>)| {
                let connect = (stage.clone(), self.topology.clone(), Arc::clone(record), share(args, index));
                let connecting = connecting.clone();
                scope.spawn(move || {
                    block_on(async {
                        let (stage, topology, record, share) = connect;
                        let worker = Worker::connect(stage, topology, record, share).await;
                        drop(connecting);
                        worker.run().await
                    })
                })
            };
            let threads: Vec<_> = records.iter().enumerate().map(spawn).collect();
            drop(connecting);
            _ = all_connected.recv();
            if let Err(error) = self.team.wait_until_all_are_ready() {
                // The threads are waiting for the clock.
                stage.clock.get_or_init(|| Clock::start(Duration::ZERO));
                return Err(error);
            }

            let mut meters = [CpuMeter::start(&args.pids), CpuMeter::start(&[std::process::id()])];
            let clock = stage.clock.get_or_init(|| Clock::start(args.length()));
            (self.observer)(Phase::Running);
            self.progress.say(format_args!("Running for {} s", args.seconds));
            self.watch(clock, &records, &mut meters);
            let latest = latest_of(threads)?;

            let mut record = Record::new(stage.job.timeout);
            for other in &records {
                record.merge(std::mem::replace(&mut other.lock(), Record::new(stage.job.timeout)));
            }
            let [server_cpu, own_cpu] = meters;
            let placement = &stage.job.placement;
            let silence = |group| (placement.name(group).to_owned(), stage.silences.of(group, clock.end()));
            let findings = Findings {
                generators: 1,
                clients: args.clients(),
                threads: args.threads(),
                load,
                started_unix_ms: clock.start_unix_ms,
                length: clock.end(),
                record,
                is_placement_known: placement.is_known(),
                groups: (0..placement.group_count()).map(silence).collect(),
                audit: Audit::default(),
                server_cpu_s: (!args.pids.is_empty()).then(|| server_cpu.seconds()),
                pids_exited: server_cpu.exited(),
                generator_cpu_s: own_cpu.seconds(),
            };
            Ok((findings, latest))
        })
    }

    /// Returns when the timed run ends, with the meters read at that moment.
    fn watch(&mut self, clock: &Clock, records: &[Arc<Mutex<Record>>], meters: &mut [CpuMeter]) {
        let mut seconds_shown = 0;
        while clock.now() < clock.end() {
            thread::sleep(POLL.min(clock.end().saturating_sub(clock.now())));
            if self.stop.load(Relaxed) {
                clock.end_early();
                self.progress.say(format_args!("Stopping early; a second signal skips the audit"));
            }
            if clock.now().as_secs() as usize > seconds_shown {
                meters.iter_mut().for_each(CpuMeter::sample);
                self.progress.show_second(seconds_shown, records);
                seconds_shown += 1;
            }
        }
        meters.iter_mut().for_each(CpuMeter::sample);
    }

    async fn clean_up(&self, report: Option<&Report>) {
        let database = &self.database;
        if self.args.keep || report.is_some_and(|report| report.wrong_answers > 0) {
            self.progress.say(format_args!("The database {database} is kept"));
        } else if let Err(error) = self.session().begin_operation(SETUP_TIMEOUT).run(&rawdoc! {"dropDatabase": 1}).await
        {
            eprintln!("Could not drop the database {database}: {error}");
        }
    }
}

fn share(args: &Args, index: usize) -> Share {
    let (clients, threads) = (args.clients(), args.threads());
    Share {
        seed: scramble(args.seed).wrapping_add(args.generator.first_number() + index as u64),
        clients: clients / threads + usize::from(index < clients % threads),
        full_pool: args.full_pool().map(|connections| connections.div_ceil(threads)),
        writes_per_second: (args.rate > 0)
            .then(|| f64::from(args.rate) / f64::from(args.generator.count) / threads as f64),
        burst: args.burst_window(),
    }
}

fn latest_of(threads: Vec<thread::ScopedJoinHandle<anyhow::Result<ClusterTime>>>) -> anyhow::Result<ClusterTime> {
    threads.into_iter().try_fold(ClusterTime::default(), |latest, thread| {
        Ok(latest.max(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?))
    })
}

/// Running out of file descriptors part-way would look like a server that cannot be reached.
fn allow_connections(args: &Args) -> anyhow::Result<()> {
    let needed = (args.clients() + 100 * args.threads() + 200) as u64;
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")?;
    let allowed = maximum.unwrap_or(u64::MAX);
    ensure!(needed <= allowed, "this needs {needed} open files, but `ulimit -Hn` allows {allowed}; lower --clients");
    // Each doubling of the kernel's table of descriptors stops a thread for some 30 ms, so grow it before the run.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), needed as i32 - 1));
    Ok(())
}
