use super::*;
use crate::buffer::Buffer;
use crate::packs::{SLOT_BYTES, Source};
use crate::pages::{Extent, Stored};
use crate::state::{Database, Hidden, Identity};
use rand::{SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;
use tidewater_model::{DbId, NodeId, Position, Timestamp, Version};
use tidewater_replication::SimDisk;

const GROUP: GroupId = GroupId(2);
const DATABASES: u64 = 2;
const PAGES: u32 = 300;

pub(crate) fn database(db: DbId) -> Database {
    let identity = Identity {
        previewed: None,
        newly_failed: None,
        floor: None,
        name: db.to_string().into(),
        app: None,
        version: Version(0),
        hidden: Hidden::No,
        tokens_revoked_before: Timestamp(0),
        failed_upgrade: None,
        written_at: Timestamp(0),
        changed_at: Timestamp(0),
    };
    let stored = Stored { born: db.0, extent: Extent { revision: 1, pages: PAGES } };
    Database { identity, position: Position::default(), stored, sealed_for: None }
}

fn slots_of(db: DbId) -> Vec<u8> {
    (0..PAGES as usize * SLOT_BYTES).map(|at| (at as u64 % 251 + db.0) as u8).collect()
}

/// A group whose databases are all in loose files, on a disk that has no room for a second copy of one.
fn unconverted() -> SimDisk {
    let (disk, folder) = (SimDisk::default(), replica::folder(GROUP, 1));
    let databases = (1..=DATABASES).map(|db| (DbId(db), database(DbId(db)))).collect();
    let state = State { databases, ..State::default() };
    for (db, stored) in state.files() {
        let file = [vec![0; 20], slots_of(db)].concat();
        disk.replace(&loose::path(&folder, stored.file(db)), &file).unwrap();
    }
    let packs = Packs::new(folder.into(), loose::index(state.files()), Vec::new(), 1);
    let mut replica = Replica::new(GROUP, 1, 0, state, Buffer::new(Vec::new()), packs);
    assert!(replica.store_whole(&disk, Base::default(), 1).is_ok());
    disk.set_capacity(Some(disk.used_bytes() * 4 / 3));
    disk
}

fn loose_bytes(disk: &SimDisk) -> u64 {
    let folder = format!("{}/pages", replica::folder(GROUP, 1));
    let size = |name: &String| disk.open(&format!("{folder}/{name}")).unwrap().size().unwrap();
    disk.list(&folder).unwrap().iter().map(size).sum()
}

fn assert_converted(disk: &SimDisk) {
    let (replica, _) = checkpoint::load(disk, GROUP, 0).unwrap().unwrap();
    assert_eq!((loose_bytes(disk), replica.state.databases.len() as u64), (0, DATABASES));
    let mut source = Source::new(disk, replica.pages.packs.clone());
    for (db, stored) in replica.state.files() {
        let blocks = (0..PAGES).step_by(64).map(|start| start..PAGES.min(start + 64));
        let read = |numbers| source.slots(stored.file(db), numbers).unwrap().into_bytes();
        assert!(blocks.map(read).collect::<Vec<_>>().concat() == slots_of(db), "database {db}");
    }
}

#[test]
fn a_conversion_of_several_steps_goes_on_after_a_stop_at_any_point() {
    let (config, mut left) = (|seed| Config::new(NodeId(1), "here", seed), BTreeSet::new());
    for operations in 0.. {
        let mut was_done = true;
        for is_kill in [false, true] {
            let (disk, mut random) = (unconverted(), StdRng::seed_from_u64(operations.into()));
            disk.fail_after(operations);
            was_done &= convert_all(&disk, &config(1)).is_ok();
            if is_kill {
                disk.mend()
            } else {
                _ = disk.crash(&mut random)
            }
            left.insert(loose_bytes(&disk));
            convert_all(&disk, &config(2)).unwrap();
            assert_converted(&disk);
            disk.crash(&mut random);
            convert_all(&disk, &config(3)).unwrap();
            assert_converted(&disk);
        }
        if was_done {
            break;
        }
    }
    assert!(left.len() > 3, "it took only one step");
}
