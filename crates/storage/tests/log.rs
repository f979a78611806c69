//! The log against a list in memory, with a crash at every byte and damage at every byte.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;

use bytes::Bytes;
use waybill_protocol::{LogIndex, Term};
use waybill_storage::{
    FileNumber, Found, Log, LogConfig, LogDirectory, LogFiles, LogJob, LogPosition, LogStep, Mark, MarkFile, Standing,
    TmpfsMark, VmClock,
};

type Image = BTreeMap<FileNumber, Vec<u8>>;

#[derive(Clone, Default)]
struct Files(Rc<RefCell<Image>>);

impl Files {
    fn copy(&self) -> Self {
        Self(Rc::new(self.0.as_ref().clone()))
    }
}

impl LogFiles for Files {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        Ok(self.0.borrow().iter().map(|(file, bytes)| (*file, bytes.len() as u64)).collect())
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(self.0.borrow()[&file][offset as usize..][..length].to_vec())
    }

    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut image = self.0.borrow_mut();
        let (file, offset) = (image.entry(file).or_default(), offset as usize);
        file.splice(offset..file.len().min(offset + bytes.len()), bytes.iter().copied());
        Ok(())
    }

    fn sync(&mut self, _: FileNumber) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        self.0.borrow_mut().remove(&file);
        Ok(())
    }
}

const CONFIG: LogConfig = LogConfig { segment_bytes: 400, cache_bytes: 0, salt: 0x5eed_5a17_0123_4567 };

fn open<F: LogFiles>(files: F) -> (Log<F>, Found) {
    Log::open(files, CONFIG, LogPosition::default()).unwrap()
}

fn position(term: u64, index: u64) -> LogPosition {
    LogPosition { term: Term(term), index: LogIndex(index) }
}

fn entry(at: LogPosition) -> Bytes {
    format!("{}-{}", at.term, at.index).repeat(at.index.0 as usize % 5).into()
}

/// All that a log holds. Each entry is checked on the way.
fn contents(log: &Log<impl LogFiles>) -> (Standing, Vec<LogPosition>) {
    let (base, end) = (log.base().index.0, log.end().index.0);
    let positions: Vec<_> = (base..=end).map(|index| position(log.term(LogIndex(index)).unwrap().0, index)).collect();
    if base < end {
        let expected: Vec<_> = positions[1..].iter().map(|at| entry(*at)).collect();
        assert_eq!(log.read(LogIndex(base + 1), LogIndex(end), usize::MAX).unwrap(), expected);
    }
    (log.standing(), positions)
}

/// One step of a life with appends, rollbacks, votes, truncations and a resync.
fn change(log: &mut Log<impl LogFiles>, step: u64) -> LogJob {
    let term = step / 7 + 1;
    log.set_standing(Standing { term: Term(term), ..log.standing() });
    let mut next = log.end().index.0 + 1;
    match step {
        40 => {
            log.reset(position(term, 500));
            next = 501;
        }
        _ if step.is_multiple_of(7) => next = next.saturating_sub(9).max(log.base().index.0 + 1),
        _ if step % 5 == 1 => while log.drop_segment(LogIndex(next.saturating_sub(15))) {},
        _ => {}
    }
    for at in (next..=next + step % 3).map(|index| position(term, index)) {
        log.append(at, entry(at));
    }
    log.take_job().unwrap()
}

fn lived(steps: u64) -> (Log<Files>, Files) {
    let mut files = Files::default();
    let (mut log, _) = open(files.clone());
    for step in 0..steps {
        change(&mut log, step).run(&mut files).unwrap();
        log.job_done();
    }
    (log, files)
}

#[test]
fn a_crash_at_any_byte_leaves_the_log_as_before_the_job_or_after_it() {
    let (mut log, mut files) = lived(1);
    for step in 1..70 {
        let before = contents(&log);
        let job = change(&mut log, step);
        let after = contents(&log);
        let LogStep::Write { file, offset, bytes } = &job.steps[0] else { panic!("a job begins with its frame") };
        let old_length = files.0.borrow().get(file).map_or(0, Vec::len);
        for cut in 0..bytes.len() {
            // A device may also persist the end of a write without its beginning.
            let tail_fits = *offset as usize + cut <= old_length;
            for part in [Some(0..cut), tail_fits.then_some(cut..bytes.len())].into_iter().flatten() {
                let mut torn = files.copy();
                torn.write(*file, offset + part.start as u64, &bytes[part]).unwrap();
                let (mut recovered, found) = open(torn.clone());
                assert!(matches!(found, Found::Intact { damaged_prefix: false, .. }), "{step} {cut} {found:?}");
                assert!([&before, &after].contains(&&contents(&recovered)), "{step} {cut}");
                change(&mut recovered, step + 100).run(&mut torn).unwrap();
                assert_eq!(contents(&open(torn).0), contents(&recovered), "{step} {cut}");
            }
        }
        for done in &job.steps {
            done.run(&mut files).unwrap();
            assert_eq!(contents(&open(files.copy()).0), after, "{step}");
        }
        log.job_done();
        assert_eq!(contents(&log), after);
    }
    let image = files.0.borrow();
    assert!(image.last_key_value().unwrap().0.0 < 12, "segments were reused");
}

#[test]
fn damage_at_any_byte_is_never_taken_for_the_end_of_the_log_unless_it_is_in_the_last_frame() {
    let (mut log, mut files) = lived(33);
    let before = contents(&log);
    let job = change(&mut log, 33);
    job.run(&mut files).unwrap();
    let LogStep::Write { file: last_file, offset, bytes } = &job.steps[0] else { panic!() };
    let last_frame = *offset as usize..*offset as usize + bytes.len();
    let (whole, mut detected) = (contents(&log), 0);
    for (file, size) in files.list().unwrap() {
        for place in 0..size as usize {
            let damaged = files.copy();
            damaged.0.borrow_mut().get_mut(&file).unwrap()[place] ^= 0x10;
            match open(damaged) {
                (_, Found::Damaged(_)) => detected += 1,
                (log, _) if file == *last_file && last_frame.contains(&place) => assert_eq!(contents(&log), before),
                (log, _) => assert_eq!(contents(&log), whole, "byte {place} of {file:?}"),
            }
        }
    }
    assert!(detected > 500, "{detected}");
}

/// Fails the reads that the function picks, given their file and where they end.
struct Failing<P>(Files, RefCell<P>);

impl<P: FnMut(FileNumber, u64) -> bool> LogFiles for Failing<P> {
    fn list(&self) -> io::Result<Vec<(FileNumber, u64)>> {
        self.0.list()
    }

    fn read(&self, file: FileNumber, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if self.1.borrow_mut()(file, offset + length as u64) {
            return Err(io::Error::other("input/output error"));
        }
        self.0.read(file, offset, length)
    }

    fn write(&mut self, file: FileNumber, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(file, offset, bytes)
    }

    fn sync(&mut self, file: FileNumber) -> io::Result<()> {
        self.0.sync(file)
    }

    fn remove(&mut self, file: FileNumber) -> io::Result<()> {
        self.0.remove(file)
    }
}

#[test]
fn a_read_error_is_never_taken_for_the_end_of_the_log() {
    for steps in [1, 2, 5, 33, 34] {
        let (log, files) = lived(steps);
        let check = |fails: &mut dyn FnMut(FileNumber, u64) -> bool, what: String| match Log::open(
            Failing(files.copy(), RefCell::new(fails)),
            CONFIG,
            LogPosition::default(),
        ) {
            Err(_) | Ok((_, Found::Damaged(_))) => {}
            Ok((opened, _)) => assert_eq!((opened.end(), opened.standing()), (log.end(), log.standing()), "{what}"),
        };
        for (bad, size) in files.list().unwrap() {
            for byte in 0..size {
                check(&mut |file, end| file == bad && end > byte, format!("byte {byte} of {bad:?}, step {steps}"));
            }
        }
        for failing in (0..40).flat_map(|first| (1..4).map(move |count| first..first + count)) {
            let mut reads = 0..;
            check(&mut |_, _| failing.contains(&reads.next().unwrap()), format!("reads {failing:?}, step {steps}"));
        }
    }
}

#[test]
fn a_stored_term_below_the_last_entrys_is_damage() {
    for (term, base) in [(0, None), (1, None), (1, Some(position(2, 500))), (0, Some(position(0, 500)))] {
        let (mut log, mut files) = lived(10);
        base.into_iter().for_each(|base| log.reset(base));
        log.set_standing(Standing { term: Term(term), ..log.standing() });
        log.take_job().unwrap().run(&mut files).unwrap();
        assert!(matches!(open(files).1, Found::Damaged(_)), "term {term}, base {base:?}");
    }
}

#[test]
fn a_missing_segment_is_damage_unless_the_store_is_past_it() {
    let (log, mut files) = lived(5);
    assert!(files.list().unwrap().len() > 1);
    files.remove(FileNumber(1)).unwrap();
    assert!(matches!(open(files.clone()).1, Found::Damaged(_)));

    let applied = position(1, log.end().index.0 - 1);
    let (salvaged, found) = Log::open(files, CONFIG, applied).unwrap();
    assert_eq!(found, Found::Intact { torn_tail: false, damaged_prefix: true });
    assert_eq!(contents(&salvaged).1, [applied, log.end()]);
}

#[test]
fn an_entry_damaged_after_the_start_is_not_returned() {
    let (log, files) = lived(5);
    files.0.borrow_mut().get_mut(&FileNumber(1)).unwrap()[150] ^= 1;
    assert!(log.read(LogIndex(1), log.end().index, usize::MAX).is_err());
    assert!(log.damaged_through().is_some());
}

#[test]
fn real_files_hold_a_log_and_a_mark() {
    let directory = tempfile::tempdir().unwrap();
    let files = || LogDirectory::open(directory.path().join("node/log")).unwrap();
    let (mut log, found) = open(files());
    assert_eq!(found, Found::Nothing);
    let mut writer = files();
    for step in 0..50 {
        change(&mut log, step).run(&mut writer).unwrap();
        log.job_done();
    }
    assert_eq!(contents(&open(files()).0), contents(&log));

    let mark = || TmpfsMark::open(directory.path().join("mark"), None).unwrap();
    for value in [Some(Mark { token: 1, syncs: 2 }), None] {
        mark().store(value).unwrap();
        assert_eq!(mark().load(), value);
    }
}

#[test]
fn a_mark_that_has_been_put_back_is_no_mark() {
    let ways: [fn(&Path, &Path); 4] = [
        |copy, path| _ = fs::copy(copy, path).unwrap(),
        |copy, path| fs::rename(copy, path).unwrap(),
        |copy, path| fs::remove_file(path).and_then(|()| fs::hard_link(copy, path)).unwrap(),
        |copy, path| {
            let (file, then) = (File::options().write(true).open(path).unwrap(), fs::metadata(copy).unwrap());
            file.write_all_at(&fs::read(copy).unwrap(), 0).unwrap();
            file.set_modified(then.modified().unwrap()).unwrap();
        },
    ];
    let mark = |syncs| Some(Mark { token: 1, syncs });
    for (way, put_back) in ways.into_iter().enumerate() {
        for is_moved_aside in [false, true] {
            let directory = tempfile::tempdir_in("/dev/shm").unwrap();
            let [path, copy] = ["mark", "copy"].map(|name| directory.path().join(name));
            let open = || TmpfsMark::open(&path, None).unwrap();
            open().store(mark(1)).unwrap();
            if is_moved_aside { fs::rename(&path, &copy) } else { fs::copy(&path, &copy).map(drop) }.unwrap();
            open().store(mark(1 << 40)).unwrap();
            assert_eq!(open().load(), mark(1 << 40));

            put_back(&copy, &path);
            let mut running = open();
            assert_eq!(running.load(), None, "way {way}");
            fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
            running.store(mark(3)).unwrap();
            drop(running);
            assert_eq!(open().load(), mark(3), "way {way}");
        }
    }
}

/// The first 112 bytes of a VMClock's page.
fn vmclock(version: u16, flags: u64, generation: u64) -> Vec<u8> {
    let head = [&0x4b4c_4356u32.to_le_bytes()[..], &4096u32.to_le_bytes(), &version.to_le_bytes(), &[0; 14]].concat();
    [&head[..], &flags.to_le_bytes(), &[0; 72], &generation.to_le_bytes()].concat()
}

#[test]
fn a_mark_is_believed_only_in_its_machines_generation() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let [path, device] = ["mark", "vmclock"].map(|name| directory.path().join(name));
    let hypervisor = File::create(&device).unwrap();
    let set_generation = |generation| hypervisor.write_all_at(&vmclock(1, 1 << 8, generation), 0).unwrap();
    let open = || TmpfsMark::open(&path, Some(VmClock::open(&device).unwrap())).unwrap();
    let mark = |syncs| Some(Mark { token: 1, syncs });

    // As an earlier release wrote it.
    TmpfsMark::open(&path, None).unwrap().store(mark(1)).unwrap();
    set_generation(0);
    assert_eq!(open().load(), mark(1));

    for generation in [1, 2, u64::MAX] {
        let mut running = open();
        assert!(!running.is_machine_restored());
        set_generation(generation);
        assert!(running.is_machine_restored());
        running.store(mark(2)).unwrap();
        assert_eq!(open().load(), None);
        open().store(mark(3)).unwrap();
        assert_eq!(open().load(), mark(3));
    }
}

#[test]
fn a_device_that_counts_no_generations_is_refused() {
    let device = tempfile::NamedTempFile::new().unwrap();
    for bytes in [vmclock(1, 0xff, 0), vmclock(2, 1 << 8, 0), vmclock(1, 1 << 8, 0)[..104].to_vec(), vec![0xff; 4096]] {
        fs::write(&device, bytes).unwrap();
        assert!(VmClock::open(device.path()).is_err());
    }
}

#[test]
fn writes_to_a_reused_file_end_on_whole_pages_and_never_lengthen_it() {
    let directory = tempfile::tempdir().unwrap();
    let (files, file) = (|| LogDirectory::open(directory.path()).unwrap(), FileNumber(1));
    let mut expected = vec![0xff; 100_000];
    files().write(file, 0, &expected).unwrap();

    let (mut writer, mut offset) = (files(), 0usize);
    for (byte, length) in (1..).zip([100, 3996, 5000, 70_000, 20_000]) {
        writer.write(file, offset as u64, &vec![byte; length]).unwrap();
        expected[offset..][..length].fill(byte);
        offset += length;
        expected[offset..offset.next_multiple_of(4096).min(100_000)].fill(0);
        assert_eq!(writer.list().unwrap(), [(file, 100_000)]);
        assert!(writer.read(file, 0, 100_000).unwrap() == expected, "after {offset} bytes");
    }
}
