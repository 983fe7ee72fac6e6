//! A time is answered only once nothing more can arrive for it.

use crate::histories::start;
use crate::support::Node;
use crate::support::store::Fate;
use crate::world::{APP, GROUPS};
use crate::{check, run};
use std::time::Duration;
use tidewater_model::home::{DatabaseInfo, GroupRoute};
use tidewater_model::lineage::Rift;
use tidewater_model::record::{Event, Reseed};
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::{Code, DbId, Error, Moment, SnapshotId, Version};
use tidewater_net::Service;

pub async fn cut_off_group() {
    let (node, mut world) = start(1, |_| {}).await;
    let databases: Vec<_> = (0..12).map(|_| world.create()).collect();
    let home = |db: &DbId| world.databases[db].log[0].group;
    let [near, far] =
        [0, 1].map(|group| *databases.iter().find(|db| home(db) == GROUPS[group]).unwrap());
    let leaving = *databases.iter().rfind(|db| home(db) == GROUPS[0]).unwrap();
    world.settle(&node).await;
    let before = Moment::Time(world.clock.now());

    world.cut_off.insert(GROUPS[1]);
    world.log(leaving, Event::Seal { target: GROUPS[1] });
    (0..3).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
    let during = Moment::Time(world.clock.advance(Duration::from_secs(45)));
    world.ship(&node, true).await;
    world.ship(&node, true).await;

    let status = node.lake.status().await.unwrap();
    assert!(status.lag_seconds >= 45.0 && status.slowest_group == Some(GROUPS[1]), "{status:?}");
    check::moment(&node.lake, &world, before).await.unwrap();
    check::database(&node.lake, &world, near, during).await.unwrap();
    // Once it has been answered, it takes no look at `head`.
    node.store.set(|_, _| Fate::Refused);
    assert!(node.lake.database(near, Some(during)).await.unwrap().is_some());
    node.store.set(|_, _| Fate::Done);
    let refusals = [
        check::database(&node.lake, &world, far, during).await.unwrap_err(),
        check::database(&node.lake, &world, leaving, during).await.unwrap_err(),
        node.lake.database(DbId(0), Some(during)).await.unwrap_err(),
        node.lake.view(Some(during)).await.unwrap_err(),
    ];
    for error in refusals {
        assert!(error.code == Code::NotYet && error.message.contains("group 3"), "{error}");
    }

    // A read that is waiting gets its answer as soon as the group is back.
    world.cut_off.clear();
    let (view, _) = tokio::join!(node.lake.view(Some(during)), world.settle(&node));
    check::moment(&node.lake, &world, during).await.unwrap();
    world.act(20);
    world.settle(&node).await;
    assert_eq!(node.lake.view(Some(during)).await, view);
    assert_eq!(node.lake.status().await.unwrap().lag_seconds, 0.0);
}

#[test]
fn p5_a_time_waits_for_the_groups_that_could_still_add_to_it() {
    run(cut_off_group());
}

#[test]
fn a_retired_group_holds_up_nothing_whatever_news_comes_late() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.cut_off.insert(GROUPS[0]);
        for news in [GroupNews::Retire, GroupNews::Register] {
            node.land(&Shipment { groups: vec![(GROUPS[0], news)], ..Shipment::default() }).await;
        }
        let now = world.clock.advance(Duration::from_secs(60));
        assert_eq!(world.settle(&node).await.complete_to, now);
        node.lake.view(Some(Moment::Time(now))).await.unwrap();
    });
}

#[test]
fn p4_a_record_waits_for_the_definition_of_its_version() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.publish();
        world.publish();
        let db = world.create();
        let first = &mut world.databases.get_mut(&db).unwrap().log[0].record;
        (first.app, first.version) = (Some(APP), Version(3));
        let mut shipment = world.shipment(true);
        shipment.versions.remove(1);
        let receipt = node.ship(&shipment).await.unwrap();
        let missing: Vec<_> =
            receipt.missing_versions.iter().map(|(_, version)| version.0).collect();
        assert_eq!((missing, receipt.watermarks[0].1.0), (vec![2, 3], 0));
        assert_eq!(node.lake.database(db, None).await, Ok(None));
    });
}

#[test]
fn p5_snapshots_keep_their_times_and_future_ones_are_refused() {
    run(async {
        let (mut node, mut world) = start(1, |_| {}).await;
        let mut commits = Vec::new();
        for _ in 0..600 {
            let time = world.clock.advance(Duration::from_secs(1));
            commits.push((world.ship(&node, true).await.snapshot, time));
        }
        node.restart();
        for (snapshot, time) in commits {
            assert_eq!(node.lake.view(Some(Moment::Snapshot(snapshot))).await.unwrap().time, time);
            assert_eq!(
                node.lake.view(Some(Moment::Time(time))).await.unwrap().cut.snapshot,
                snapshot
            );
        }
        let future = node.lake.view(Some(Moment::Snapshot(SnapshotId(u64::MAX)))).await;
        assert_eq!(future.unwrap_err().code, Code::NotYet);
    });
}

#[test]
fn p5_a_group_that_was_written_off_and_runs_again_changes_nothing() {
    run(async {
        let (mut node, mut world) = start(1, |_| {}).await;
        let db = world.create();
        world.settle(&node).await;
        let lost = [world.databases[&db].log[0].group];
        (0..3).for_each(|_| world.log(db, Event::Write));
        assert!(node.lake.end(&[db], |it| it.is_in(&lost)).await.unwrap().is_empty());
        check_nothing_follows(&mut node, &world.shipment(true), db).await;
    });
}

/// As one does that has yet to hear of a reseed.
#[test]
fn a_record_is_added_though_its_ingester_passes_it_over_for_a_while() {
    run(async {
        let (mut node, mut world) = start(1, |_| {}).await;
        let db = world.create();
        world.settle(&node).await;
        let (lake, mut shipments) = (node.lake.clone(), node.net.serve(Service::Ship));
        let ingester = async {
            let pass_over = async {
                while let Some(shipment) = shipments.recv().await {
                    shipment.reply(&Ok::<_, Error>(Receipt::default()));
                }
            };
            tokio::time::timeout(Duration::from_millis(2100), pass_over).await.unwrap_err();
            node.restart();
        };
        let databases = [db];
        let (living, ()) = tokio::join!(lake.end(&databases, |_| true), ingester);
        assert!(living.unwrap().is_empty());
        assert!(node.lake.database(db, None).await.unwrap().unwrap().is_deleted());
    });
}

/// Ships records beyond a database's last, before and after a restart of its ingester.
async fn check_nothing_follows(node: &mut Node, late: &Shipment, db: DbId) {
    let end = node.lake.database(db, None).await.unwrap().unwrap().last;
    assert!(late.records.iter().any(|record| record.lsn > end.position.lsn));
    for _ in 0..2 {
        let mut receipt = Receipt::default();
        for _ in 0..100 {
            receipt = node.ship(late).await.unwrap_or_default();
            if receipt.rift.is_some() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(matches!(receipt.rift, Some(Rift::Parted(parted, _)) if parted == db));
        assert_eq!(receipt.watermarks, []);
        assert_eq!(node.lake.database(db, None).await.unwrap().unwrap().last, end);
        node.restart();
    }
}

#[test]
fn p3_a_database_sealed_for_a_lost_group_is_given_back_unless_its_adoption_came_first() {
    for has_adoption in [false, true] {
        run(async {
            let (mut node, mut world) = start(1, |_| {}).await;
            let db = world.create();
            let group = world.databases[&db].log[0].group;
            let target = *GROUPS.iter().find(|other| **other != group).unwrap();
            world.log(db, Event::Seal { target });
            let position = world.databases[&db].log[1].record.position();
            world.settle(&node).await;
            (0..3).for_each(|_| world.log(db, Event::Write));
            if has_adoption {
                world.settle(&node).await;
            }
            let source = GroupRoute { group, region: "west".into(), members: Vec::new() };
            for _ in 0..2 {
                let sealed = vec![DatabaseInfo { db, position, ..DatabaseInfo::default() }];
                let verdicts = node.lake.give_back(&source, sealed).await.unwrap();
                assert_eq!(verdicts[0].given_back.is_none(), has_adoption);
            }
            let living = node.lake.end(&[db], |it| it.is_in(&[target])).await.unwrap();
            assert_eq!(living.first().map(|it| it.group), (!has_adoption).then_some(group));
            (0..2).for_each(|_| world.log(db, Event::Write));
            check_nothing_follows(&mut node, &world.shipment(true), db).await;
        });
    }
}

/// A group that was emptied rejoins before its databases are recovered, and vouches for later times
/// while another group is still being reseeded.
#[test]
fn p5_a_lost_time_is_refused_though_the_database_was_recovered_after_its_home_had_rejoined() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        let db = world.create();
        let (home, held) = (world.databases[&db].log[0].group, world.clock.now());
        world.settle(&node).await;
        let state = node.lake.database(db, None).await.unwrap().unwrap();
        let [lost, rejoined, vouched] =
            [(); 3].map(|()| world.clock.advance(Duration::from_secs(1)));
        node.lake.tell(&GROUPS, GroupNews::Reseeding).await.unwrap();
        node.lake.tell(&[home], GroupNews::Reseeded(rejoined)).await.unwrap();
        node.lake.tell(&[home], GroupNews::CompleteTo(vouched)).await.unwrap();
        let (name, region) = (state.name.clone(), state.region.clone());
        let lost_after = node.lake.head().await.unwrap().lost_after(home, home);
        let skip =
            Reseed { name, group: home, region, lost_after, is_first: false, parts: Vec::new() };
        world.log(db, Event::Reseed(skip.into()));
        world.databases.get_mut(&db).unwrap().log[1].record.epoch.0 += 1;
        let end = world.clock.advance(Duration::from_secs(1));
        node.lake.tell(&GROUPS, GroupNews::Reseeded(end)).await.unwrap();
        world.settle(&node).await;

        let at = async |time| node.lake.database(db, Some(Moment::Time(time))).await;
        assert_eq!(at(lost).await.unwrap_err().code, Code::PastRetention);
        assert!(!node.lake.has_outlasted(&state, lost).await.unwrap());
        for time in [held, vouched] {
            assert_eq!(at(time).await.unwrap().unwrap().last, state.last);
        }
    });
}

#[test]
fn the_loss_of_a_group_that_is_retired_before_its_reseed_has_an_end() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.settle(&node).await;
        node.lake.tell(&GROUPS[..1], GroupNews::Reseeding).await.unwrap();
        let [lost, _] = [(); 2].map(|()| world.clock.advance(Duration::from_secs(1)));
        node.lake.tell(&GROUPS[..1], GroupNews::Retire).await.unwrap();
        let later = world.clock.advance(Duration::from_secs(1));
        world.settle(&node).await;
        node.lake.view(Some(Moment::Time(later))).await.unwrap();
        let refusal = node.lake.view(Some(Moment::Time(lost))).await.unwrap_err();
        assert_eq!(refusal.code, Code::PastRetention);
    });
}
