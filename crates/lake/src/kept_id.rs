//! The file in which a lake node keeps the highest snapshot id that it knows, for when it restarts.
//!
//! An older id than the node knew would be worse than none. So the file counts only if it is as the node
//! left it. A power cut may lose its last write, and a disk's image is put back while its machine is off, so
//! the file names the machine's boot. Whatever copies a file sets its time of change, so it also holds the time of
//! its last write. A folder that is renamed back or rolled back shows neither. So the id is also noted in the
//! machine's memory, where no backup reaches, and a file that is behind that note doesn't count.
//!
//! The disk may hang, so the file is written by a thread of its own. The note is written first, and so a file whose write
//! has not ended doesn't count either.

use rustix::{fs::OFlags, process::geteuid};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tidewater_model::{SnapshotId, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const FILE: &str = "snapshot";
const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// How long after a write was dated the kernel may date it.
const WRITE_MICROS: i64 = 250_000;

/// Nobody waits for the file once a write has taken this long.
const WRITE_TIME: Duration = Duration::from_millis(500);

/// Has a [`KeptId`] written, without ever blocking its caller.
pub(crate) struct Keeper {
    kept: Arc<KeptId>,
    /// Wakes the thread, which ends when this is dropped.
    wake: mpsc::SyncSender<()>,
    /// The id that the file still lacks, if any, and since when it has been behind.
    unwritten: watch::Sender<Option<(SnapshotId, Instant)>>,
}

impl Keeper {
    pub fn start(kept: KeptId) -> Self {
        let (kept, (wake, woken)) = (Arc::new(kept), mpsc::sync_channel(1));
        let keeper = Self { kept: kept.clone(), wake, unwritten: watch::Sender::new(None) };
        let unwritten = keeper.unwritten.clone();
        let keep_writing = move || {
            for () in woken {
                let Some((id, _)) = *unwritten.borrow() else { continue };
                kept.write(id);
                unwritten.send_modify(|it| *it = it.filter(|(wanted, _)| *wanted != id));
            }
        };
        let thread = std::thread::Builder::new().name("snapshot-id".into()).spawn(keep_writing);
        thread.expect("a thread starts");
        keeper
    }

    pub fn keep(&self, id: SnapshotId) {
        self.kept.note(id);
        self.unwritten.send_modify(|it| *it = Some((id, it.map_or_else(Instant::now, |it| it.1))));
        _ = self.wake.try_send(());
    }

    /// Ends once the file has the last id, or the disk seems to hang.
    pub fn written(&self) -> impl Future<Output = ()> + use<> {
        let mut unwritten = self.unwritten.subscribe();
        async move {
            let Some((_, since)) = *unwritten.borrow() else { return };
            drop(timeout_at(since + WRITE_TIME, unwritten.wait_for(Option::is_none)).await);
        }
    }
}

pub(crate) struct KeptId {
    file: File,
    boot: Vec<u8>,
    /// `None` on a machine that has no folder in memory, or if something else has its name.
    note: Option<File>,
}

impl KeptId {
    pub fn open(folder: &Path) -> Option<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(folder.join(FILE));
        let boot = fs::read(BOOT_ID).ok()?;
        let place =
            crc32fast::hash(std::path::absolute(folder).ok()?.as_os_str().as_encoded_bytes());
        let note = open_note(Path::new(&format!("{MEMORY}/tidewater-{FILE}-{place:08x}")));
        Some(Self { file: file.ok()?, boot, note })
    }

    /// The id, the time of the write, and a checksum of those and the boot.
    fn encode(&self, id: SnapshotId, written: Timestamp) -> Vec<u8> {
        let body = [id.0.to_le_bytes(), written.0.to_le_bytes()].concat();
        let checksum = crc32fast::hash(&[&body[..], &self.boot].concat());
        [&body[..], &checksum.to_le_bytes()].concat()
    }

    pub fn read(&self) -> Option<SnapshotId> {
        let mut bytes = [0; 20];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let id = SnapshotId(u64::from_le_bytes(*bytes.first_chunk()?));
        let written = Timestamp(i64::from_le_bytes(*bytes[8..].first_chunk()?));
        let about = self.file.metadata().ok()?;
        let changed = about.ctime() * 1_000_000 + about.ctime_nsec() / 1000;
        let is_as_left = self.encode(id, written) == bytes && changed <= written.0 + WRITE_MICROS;
        (is_as_left && self.noted().is_none_or(|noted| noted <= id)).then_some(id)
    }

    fn noted(&self) -> Option<SnapshotId> {
        let mut bytes = [0; 8];
        self.note.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        Some(SnapshotId(u64::from_le_bytes(bytes)))
    }

    /// A write that fails must not leave the old id.
    fn write(&self, id: SnapshotId) {
        // Own clock: it is compared with the file's own time of change.
        if self.file.write_all_at(&self.encode(id, Timestamp::now()), 0).is_err() {
            drop(self.file.set_len(0));
        }
    }

    fn note(&self, id: SnapshotId) {
        self.note.iter().for_each(|note| drop(note.write_all_at(&id.0.to_le_bytes(), 0)));
    }
}

/// Every user of the machine can put something at this name. So it must be a plain file of this user's, with no other name.
fn open_note(path: &Path) -> Option<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let mut options = File::options();
    let note =
        options.read(true).write(true).create(true).mode(0o600).custom_flags(flags).open(path);
    let is_own =
        |it: fs::Metadata| it.is_file() && it.nlink() == 1 && it.uid() == geteuid().as_raw();
    note.ok().filter(|note| note.metadata().is_ok_and(is_own))
}

#[test]
fn a_note_is_never_written_through_a_link() {
    let folder = tempfile::tempdir().unwrap();
    let [other, soft, hard, new] =
        ["other", "soft", "hard", "new"].map(|it| folder.path().join(it));
    std::os::unix::fs::symlink(&other, &soft).unwrap();
    assert!(open_note(&soft).is_none() && !other.exists());
    fs::write(&other, "").unwrap();
    fs::hard_link(&other, &hard).unwrap();
    assert!(open_note(&soft).is_none() && open_note(&hard).is_none());
    assert!(open_note(&new).is_some() && open_note(&new).is_some());
}

#[test]
fn an_id_counts_only_if_its_file_is_as_the_node_left_it() {
    let folder = tempfile::tempdir().unwrap();
    let open = || KeptId::open(folder.path()).unwrap();
    assert_eq!(open().read(), None);
    open().write(SnapshotId(12));
    assert_eq!(open().read(), Some(SnapshotId(12)));
    assert_eq!(KeptId { boot: b"another".into(), ..open() }.read(), None);

    let a_second_ago = Timestamp(Timestamp::now().0 - 1_000_000);
    fs::write(folder.path().join(FILE), open().encode(SnapshotId(11), a_second_ago)).unwrap();
    assert_eq!(open().read(), None, "a copy that was put back");

    open().note(SnapshotId(13));
    open().write(SnapshotId(13));
    open().file.write_all_at(&[7], 3).unwrap();
    assert_eq!(open().read(), None, "a damaged file");

    fs::write(folder.path().join(FILE), open().encode(SnapshotId(12), Timestamp::now())).unwrap();
    assert_eq!(open().read(), None, "an earlier file that looks untouched");
}
