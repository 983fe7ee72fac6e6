//! How some runs end: with one side's history swapped for another, which must stop that side.
//!
//! These lose acknowledged writes on purpose, so they come after the checks of the promises.

use crate::choices::ms;
use crate::clients::{Client, succeeded};
use crate::coverage::reached;
use crate::operator::insist;
use crate::put_back::{
    elect_often_in_an_outage, return_from_a_lost_history, return_to_copies_that_wait,
    return_to_the_newest,
};
use crate::sim::Sim;
use crate::store::Store;
use crate::waits::{lake_catches_up, until, within};
use crate::world::{LONGEST_DELAY, OUTSIDE, START, World};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::changes::Changes;
use tidewater_model::home::{GroupCall, GroupReply, NodeCall};
use tidewater_model::lineage::{ClusterId, Rift};
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{DbId, GroupId, Lsn};

const NOTICE_TIME: Duration = ms(30_000);
const LAKE_START_TIME: Duration = ms(25_000);

#[derive(Clone, Copy, Debug)]
enum Ending {
    EdgesPutBack,
    /// As when a former home that was put back ships first.
    RivalRecord,
    WrittenOff,
    WrittenOffWhileCutOff,
    ClocksWrong,
    StorePutBack,
    StoreEmptied,
    AnotherClustersStore,
    RestartsInTurn,
}

use Ending::*;

const ALL: [Ending; 9] = [
    EdgesPutBack,
    RivalRecord,
    WrittenOff,
    WrittenOffWhileCutOff,
    ClocksWrong,
    StorePutBack,
    StoreEmptied,
    AnotherClustersStore,
    RestartsInTurn,
];

pub async fn end(sim: &Sim) {
    let living = |world: &mut World| {
        world.directory.databases.keys().copied().find(|db| !world.history.deleted.contains_key(db))
    };
    let Some(db) = sim.with(living) else { return };
    if !sim.chance(0.4) {
        return part_a_log(sim, db).await;
    }
    let ending = sim.pick(&ALL);
    reached(format!("ending: {ending:?}"));
    sim.world().store.ledger.allow_rivals();
    within(
        sim,
        4 * NOTICE_TIME,
        &format!("recovery: {ending:?} never ended"),
        play(sim, db, ending),
    )
    .await;
}

#[derive(Clone, Copy, Debug)]
enum Parting {
    LostHistoryReturns,
    LostHistoryReturnsAfterAReseed,
    NewestReturnsAfterAPutBack,
    NewestReturnsAfterAFounding,
    NewestReturnsToCopiesThatWait,
    LaggardMissesManyElections,
}

async fn part_a_log(sim: &Sim, db: DbId) {
    use Parting::*;
    let parting = if sim.chance(0.3) {
        sim.pick(&[
            LostHistoryReturns,
            LostHistoryReturnsAfterAReseed,
            NewestReturnsAfterAPutBack,
            NewestReturnsAfterAFounding,
            NewestReturnsToCopiesThatWait,
        ])
    } else if sim.chance(0.15) {
        LaggardMissesManyElections
    } else {
        return crate::deposed::read_at_a_deposed_leader(sim, db).await;
    };
    reached(format!("ending: {parting:?}"));
    sim.world().store.ledger.allow_rivals();
    within(sim, 20 * NOTICE_TIME, &format!("recovery: {parting:?} never ended"), async {
        write_and_land(sim, db).await;
        match parting {
            LostHistoryReturns => return_from_a_lost_history(sim, db, false).await,
            LostHistoryReturnsAfterAReseed => return_from_a_lost_history(sim, db, true).await,
            NewestReturnsAfterAPutBack => return_to_the_newest(sim, db, false).await,
            NewestReturnsAfterAFounding => return_to_the_newest(sim, db, true).await,
            NewestReturnsToCopiesThatWait => return_to_copies_that_wait(sim, db).await,
            LaggardMissesManyElections => elect_often_in_an_outage(sim, db).await,
        }
    })
    .await;
}

async fn play(sim: &Sim, db: DbId, ending: Ending) {
    write_and_land(sim, db).await;
    let group = *sim.world().store.ledger.logs[&db].homes.last().expect("it has a home");
    match ending {
        EdgesPutBack => put_back_edges(sim, db).await,
        RivalRecord => {
            let last =
                sim.world().store.ledger.logs[&db].records.last().cloned().expect("it has records");
            let (lsn, follows, time) =
                (last.lsn.next(), last.time, START.plus(sim.now() + ms(2000)));
            let (event, changes) = (Event::Write, Changes::default());
            let rival = Record { lsn, follows, time, event, changes, own_schema: None, ..last };
            let shipment = Shipment { records: vec![rival], ..Shipment::default() };
            tell_the_lake(sim, shipment, |world| world.store.ledger.watermark(db) == lsn).await;
            sim.sleep_until(sim.now() + ms(2000)).await;
            // An upgrade may come first, and stop the group.
            for _ in 0..10 {
                write(sim, db).await;
            }
        }
        WrittenOff => {
            let shipment =
                Shipment { groups: vec![(group, GroupNews::WriteOff)], ..Shipment::default() };
            tell_the_lake(sim, shipment, |world| world.store.ledger.is_fenced(group)).await;
            if sim.chance(0.5) {
                reached("write-off: the edges were told");
                let edges = sim.world().live_edges();
                sim.with(|world| edges.iter().for_each(|edge| world.keep_a_loop_waiting(*edge)));
                let tell = |edge| sim.node_call(edge, NodeCall::WriteOff(vec![group]));
                join_all(edges.into_iter().map(tell)).await;
            }
        }
        WrittenOffWhileCutOff => {
            return crate::leases::write_off_while_cut_off(sim, db, group).await;
        }
        ClocksWrong => return crate::clocks::write_under_wrong_clocks(sim, db).await,
        RestartsInTurn => return crate::restarts::restart_in_turn(sim, db, group).await,
        StorePutBack | StoreEmptied | AnotherClustersStore => {
            return swap_store(sim, db, ending).await;
        }
    }
    let held = sim.world().store.ledger.watermark(db);
    if sim.chance(0.5) {
        write(sim, db).await;
    }
    within(sim, NOTICE_TIME, "one history: a group that is behind serves on", stops(sim, group))
        .await;
    assert!(!write(sim, db).await, "one history: a group that has stopped took a write");
    assert!(
        sim.world().store.ledger.watermark(db) == held,
        "one history: the lake took a parted record"
    );
}

pub async fn stops(sim: &Sim, group: GroupId) {
    while let Some(GroupReply::Status(status)) = insist(sim, group, GroupCall::Status).await {
        if status.rift.is_some_and(Rift::stops_the_group) {
            return sim.sleep(ms(1000)).await;
        }
        sim.sleep(ms(200)).await;
    }
}

pub fn home_of(sim: &Sim, db: DbId) -> GroupId {
    let group = sim.world().store.ledger.logs.get(&db).and_then(|log| log.homes.last().copied());
    group.unwrap_or_else(|| sim.world().hint(db))
}

/// Says whether it was acknowledged.
pub async fn write(sim: &Sim, db: DbId) -> bool {
    write_row(sim, db).await.1
}

/// Gives the row's id too.
pub async fn write_row(sim: &Sim, db: DbId) -> (i64, bool) {
    let (id, lsn) = try_write(sim, db).await;
    sim.sleep(ms(50)).await;
    (id, lsn.is_some())
}

/// A new row's id, and the call that inserts it.
pub fn insertion(sim: &Sim, db: DbId) -> (i64, GroupCall) {
    let id = 1_000_000 + sim.world().next_serial() as i64;
    let sql = format!("INSERT INTO items (id, token, amount) VALUES ({id}, 0, 0)");
    let request = SqlRequest::single(Statement::new(sql, Vec::new()));
    (id, GroupCall::Sql { db, request, witness: None })
}

/// Returns as soon as it has its reply, with the row's id, and its record's LSN if it was acknowledged.
pub async fn try_write(sim: &Sim, db: DbId) -> (i64, Option<Lsn>) {
    let (mut client, (id, call)) = (Client::new(sim), insertion(sim, db));
    match client.call_group(home_of(sim, db), &call).await {
        Some(Ok(GroupReply::Sql(reply))) if succeeded(&reply) => (id, Some(reply.position.lsn)),
        _ => (id, None),
    }
}

async fn write_and_land(sim: &Sim, db: DbId) {
    while !write(sim, db).await {}
    lake_catches_up(sim).await;
}

pub async fn tell_the_lake(sim: &Sim, shipment: Shipment, has_heard: impl Fn(&mut World) -> bool) {
    while !sim.with(&has_heard) {
        sim.with(|world| {
            for lake in world.plan.lakes.clone() {
                world.ship(OUTSIDE, lake, shipment.clone(), |_, _| {});
            }
        });
        sim.sleep(ms(200)).await;
    }
}

async fn put_back_edges(sim: &Sim, db: DbId) {
    let edges = sim.world().live_edges();
    let copies: Vec<_> = edges.iter().map(|node| sim.world().edge(*node).disk.copy()).collect();
    write_and_land(sim, db).await;
    // The end of one of the storm's faults may start a node at any time, so the disks go at once.
    for (node, copy) in edges.iter().zip(copies) {
        sim.world().kill(*node);
        sim.world().edge(*node).disk = copy;
    }
    // Nothing that the lost history sent may still be on its way.
    sim.sleep_until(sim.now() + LONGEST_DELAY).await;
    // As when everything is switched on together, and the lake is the slowest to start.
    let lakes = sim.world().plan.lakes.clone();
    for lake in lakes.into_iter().filter(|_| sim.chance(0.8)) {
        sim.world().kill(lake);
        sim.world().after(LAKE_START_TIME, move |world| world.start(lake));
    }
    edges.iter().for_each(|node| sim.world().start(*node));
    let end = sim.now() + LAKE_START_TIME + ms(4000);
    while sim.now() < end {
        assert!(!write(sim, db).await, "one history: a group served before it had asked the lake");
    }
}

async fn swap_store(sim: &Sim, db: DbId, ending: Ending) {
    let (lakes, mut copy) = sim.with(|world| (world.plan.lakes.clone(), world.store.clone()));
    let home = *copy.ledger.logs[&db].homes.last().expect("it has a home");
    write_and_land(sim, db).await;
    sim.sleep_until(sim.now() + ms(2000)).await;
    lakes.iter().for_each(|node| sim.world().kill(*node));
    sim.sleep_until(sim.now() + LONGEST_DELAY).await;
    match ending {
        StoreEmptied => copy = Store::default(),
        AnotherClustersStore => {
            copy = sim.world().store.clone();
            copy.edit_head(|head| {
                head.lineage.iter_mut().for_each(|it| Arc::make_mut(it).cluster = ClusterId(2))
            });
        }
        _ => {}
    }
    copy.ledger.allow_rivals();
    let held = copy.ledger.watermark(db);
    sim.with(|world| {
        lakes.iter().for_each(|node| world.kill(*node));
        world.store = copy;
        world.directory.databases.entry(db).and_modify(|it| it.hint.1 = home);
        lakes.iter().for_each(|node| world.start(*node));
    });
    within(sim, NOTICE_TIME, "P9: a home that is ahead of the lake doesn't serve", async {
        while !write(sim, db).await {}
    })
    .await;
    let has_stopped = |world: &mut World| world.lakes.values().any(|it| it.trouble().is_some());
    within(
        sim,
        NOTICE_TIME,
        "one history: a lake that is behind commits on",
        until(sim, has_stopped),
    )
    .await;
    sim.sleep(ms(3000)).await;
    assert!(
        sim.world().store.ledger.watermark(db) == held,
        "one history: a lake that is behind took a record"
    );
}
