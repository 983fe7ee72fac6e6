//! The file in which a lake node keeps the highest snapshot id that it knows, for when it restarts.
//!
//! An older id than the node knew would be worse than none. So the file counts only if it is as the node
//! left it. A power cut may lose its last write, and a disk's image is put back while its machine is off, so
//! the file names the machine's boot. Whatever copies a file sets its time of change, so it also holds the time of
//! its last write. A folder that is renamed back or rolled back shows neither. So the id is also noted in the
//! machine's memory, where no backup reaches, and a file that is behind that note doesn't count.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use tidewater_model::{SnapshotId, Timestamp};

const FILE: &str = "snapshot";
const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// How long after a write was dated the kernel may date it.
const WRITE_MICROS: i64 = 250_000;

pub(crate) struct KeptId {
    file: File,
    boot: Vec<u8>,
    /// `None` on a machine that has no folder in memory.
    note: Option<File>,
}

impl KeptId {
    pub fn open(folder: &Path) -> Option<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(folder.join(FILE));
        let place =
            crc32fast::hash(std::path::absolute(folder).ok()?.as_os_str().as_encoded_bytes());
        let note = options.mode(0o600).open(format!("{MEMORY}/tidewater-{FILE}-{place:08x}"));
        Some(Self { file: file.ok()?, boot: fs::read(BOOT_ID).ok()?, note: note.ok() })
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
    pub fn write(&self, id: SnapshotId) {
        // Own clock: it is compared with the file's own time of change.
        if self.file.write_all_at(&self.encode(id, Timestamp::now()), 0).is_err() {
            drop(self.file.set_len(0));
        }
        self.note.iter().for_each(|note| drop(note.write_all_at(&id.0.to_le_bytes(), 0)));
    }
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

    open().write(SnapshotId(13));
    open().file.write_all_at(&[7], 3).unwrap();
    assert_eq!(open().read(), None, "a damaged file");

    fs::write(folder.path().join(FILE), open().encode(SnapshotId(12), Timestamp::now())).unwrap();
    assert_eq!(open().read(), None, "an earlier file that looks untouched");
}
