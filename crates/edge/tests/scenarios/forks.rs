//! A copy is made of the pages that its loader sends, whatever befalls its home meanwhile.

use crate::fleet::*;
use bytes::Bytes;
use tidewater_engine::{Context, Engine, MemoryPages, PAGE_BYTES};
use tidewater_formats::cluster::Spoken;
use tidewater_model::home::{Fill, GroupCall, GroupReply, NewDatabase, WholeCopy};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, Epoch, GroupId, Value, Version};

const COPY: DbId = DbId(30);
const RUN: u32 = 100;

fn pages() -> Bytes {
    let (engine, mut pages) = (Engine::new(), MemoryPages::default());
    let created = engine.create(Context::new(&mut pages, None)).unwrap();
    pages.apply(&created.delta);
    let fill = "CREATE TABLE t AS WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 900)
                SELECT i, zeroblob(400) FROM n";
    let edit = engine.edit_copy(Context::new(&mut pages, None), |it| {
        it.execute_batch(fill).unwrap();
        Ok(())
    });
    pages.apply(&edit.unwrap());
    pages.0.into_flattened().into()
}

/// How many pages the home then has, or `None` once they are the copy's.
fn fill(fleet: &mut Fleet, group: GroupId, all: &Bytes, first: u32) -> Option<u32> {
    let count = (all.len() / PAGE_BYTES) as u32;
    let pages =
        all.slice(first as usize * PAGE_BYTES..count.min(first + RUN) as usize * PAGE_BYTES);
    let fill = Fill { db: COPY, count, first, pages, own_schema: None };
    let fill = Since::new(Spoken::BUILT.newest, fill).unwrap();
    match fleet.call(group, GroupCall::Fill(fill)).unwrap() {
        GroupReply::Filled(count) => Some(*count),
        GroupReply::Done => None,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_copy_takes_its_pages_once_across_repeats_a_restart_and_a_move() {
    let (mut fleet, all) = (Fleet::new(), pages());
    for group in [A, B] {
        fleet.call(group, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    }
    let database =
        NewDatabase { db: COPY, name: "copy".into(), app: None, hidden: true, floor: None };
    fleet.call(A, GroupCall::Reserve { database, version: Version(0) }).unwrap();
    let firsts = [RUN, 0, 0, 2 * RUN, RUN];
    assert_eq!(
        firsts.map(|it| fill(&mut fleet, A, &all, it)),
        [0, RUN, RUN, RUN, 2 * RUN].map(Some)
    );
    fleet.restart_group(A);
    assert_eq!(fill(&mut fleet, A, &all, 2 * RUN), Some(3 * RUN));

    fleet.call(A, GroupCall::Move { databases: vec![(COPY, Epoch(1))], target: route(B) }).unwrap();
    let before = fleet.position(B, COPY);
    let (mut next, mut firsts) = (Some(3 * RUN), Vec::new());
    while let Some(first) = next {
        firsts.push(first);
        next = fill(&mut fleet, B, &all, first);
    }
    assert_eq!(firsts[..3], [3 * RUN, 0, RUN]);
    assert_eq!(fill(&mut fleet, B, &all, 0), None);
    let as_of = fleet.position(B, COPY);
    assert_eq!(as_of.lsn, before.lsn.next());

    let whole = WholeCopy { as_of, changes: Default::default(), parts: Vec::new() };
    fleet.call(B, GroupCall::Complete(COPY, whole)).unwrap();
    fleet.restart_group(B);
    assert_eq!(fleet.sql(B, COPY, "SELECT sum(i) FROM t"), [[Value::from(900 * 901 / 2)]]);
    assert_eq!(fleet.sql(B, COPY, "PRAGMA integrity_check"), [["ok".into()]]);
    fleet.check_lake(B, COPY);
}
