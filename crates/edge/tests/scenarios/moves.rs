//! Moves, with something going wrong at each step.

use crate::counting;
use crate::fleet::*;
use crate::serving::{begin, with_app, within};
use std::time::Duration;
use tidewater_edge::Reply;
use tidewater_model::home::{GroupCall, GroupReply, NodeCall, Refusal, Verdict};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::record::Event;
use tidewater_model::sql::SqlRequest;
use tidewater_model::{Code, DbId, Epoch, GroupId, Timestamp};

fn move_to(target: GroupId, db: DbId) -> GroupCall {
    GroupCall::Move { databases: vec![(db, Epoch(u32::MAX))], target: route(target) }
}

fn result(reply: Reply) -> Result<Epoch, Refusal> {
    match reply? {
        GroupReply::Moved(mut results) => results.remove(0).1,
        other => panic!("{other:?}"),
    }
}

fn is_sealed(fleet: &Fleet) -> bool {
    fleet.lake.records[&DB].iter().any(|record| matches!(record.event, Event::Seal { .. }))
}

/// Starts a move, and makes `B` deaf just after the seal.
fn seal(fleet: &mut Fleet) -> tidewater_edge::CallId {
    let session = begin(fleet, DB, &insert(1));
    let moving = fleet.send(A, move_to(B, DB));
    fleet.wait(0.5);
    fleet.deaf.insert(B);
    rows(&sql_reply(fleet.run(A, DB, within(session, "COMMIT")))).unwrap();
    fleet.until("it is sealed", |fleet| is_sealed(fleet));
    moving
}

#[test]
fn a_move_does_not_spread_the_time_of_clocks_that_were_fast() {
    let (mut fleet, resident) = (Fleet::new(), DbId(11));
    fleet.create(B, resident);
    fleet.ahead.extend(route(A).members.iter().map(|node| (*node, Duration::from_secs(60))));
    fleet.wait(5.0);
    fleet.fill(A, DB, 1);
    fleet.ahead.clear();
    fleet.wait(5.0);
    let moved = result(fleet.call(A, move_to(B, DB)));
    fleet.fill(B, resident, 1);
    fleet.check_lake(B, resident);
    assert!(fleet.lake.records[&resident].last().unwrap().time <= fleet.now().wall);
    assert!(
        matches!(&moved, Err(Refusal::Failed(it)) if it.message.contains("ahead")),
        "{moved:?}"
    );

    fleet.fill(A, DB, 1);
    fleet.wait(60.0);
    result(fleet.call(A, move_to(B, DB))).unwrap();
    assert_eq!(fleet.contents(B, DB).len(), 2);
}

#[test]
fn a_busy_database_moves_with_every_write() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 3000);
    let (moving, mut written) = (fleet.send(A, move_to(B, DB)), 3000);
    let moved = loop {
        fleet.run(A, DB, request("UPDATE t SET body = 'x' WHERE id = abs(random()) % 3000")).ok();
        match fleet.run(A, DB, request(&insert(1))) {
            Ok(_) => written += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(written > 3000 && matches!(moved, Refusal::Moved { epoch: Epoch(2), .. }));
    assert_eq!(result(fleet.reply(moving)).unwrap(), Epoch(2));
    assert_eq!(fleet.contents(B, DB).len(), written);
    assert_eq!(fleet.sql(B, DB, "PRAGMA integrity_check"), [["ok".into()]]);
    fleet.check_members(B, DB);
    fleet.check_lake(B, DB);
}

#[test]
fn p2_the_target_has_every_unconfirmed_record_when_the_source_is_destroyed() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    for _ in 0..8 {
        fleet.fill(A, DB, 20);
        fleet.wait(1.0);
    }
    result(fleet.call(A, move_to(B, DB))).unwrap();
    route(A).members.iter().for_each(|node| fleet.crash(*node));
    fleet.lake.down = false;
    fleet.check_lake(B, DB);
}

#[test]
fn p2_a_move_takes_along_the_records_of_queues_that_have_been_split() {
    // With the longer pauses, more of the queues are spooled.
    for pause in [0.0, 0.4, 2.0] {
        let mut fleet = Fleet::new();
        fleet.lake.takes_no_records = true;
        for splits in 0..3 {
            fleet.lake.splits = splits;
            fleet.until("the queues have split", |fleet| {
                let queues = fleet.call(A, GroupCall::Mend(Mend::Shards));
                matches!(queues, Ok(GroupReply::Mended(Mended::Shards(it))) if it == 2 << splits)
            });
            for _ in 0..3 {
                fleet.fill(A, DB, 60);
                fleet.wait(pause);
            }
        }
        if pause > 1.0 {
            fleet.restart_group(A);
        }
        result(fleet.call(A, move_to(B, DB))).unwrap();
        route(A).members.iter().for_each(|node| fleet.crash(*node));
        fleet.lake.takes_no_records = false;
        fleet.check_lake(B, DB);
    }
}

#[test]
fn late_steps_of_earlier_moves_change_nothing() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 60);
    for (from, to, epoch) in [(A, B, 2), (B, A, 3), (A, B, 4)] {
        assert_eq!(result(fleet.call(from, move_to(to, DB))).unwrap(), Epoch(epoch));
        fleet.fill(to, DB, 1);
        let expected = fleet.contents(to, DB);
        for (sender, receiver, message) in fleet.overheard.clone().into_iter().rev() {
            fleet.core(receiver).peer_message(sender, message);
            fleet.step();
        }
        assert!(fleet.contents(to, DB) == expected);
        assert!(matches!(fleet.run(from, DB, request("SELECT 1")), Err(Refusal::Moved { .. })));
    }
    fleet.check_lake(B, DB);
}

#[test]
pub fn pages_that_come_again_after_a_later_round_are_ignored() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 60);
    let session = begin(&mut fleet, DB, "UPDATE t SET body = randomblob(500)");
    let moving = fleet.send(A, move_to(B, DB));
    fleet.wait(0.5);
    let first_round = fleet.overheard.clone();
    fleet.send_sql(A, DB, within(session, "COMMIT"));
    fleet.until("it has moved", |fleet| {
        for (sender, receiver, message) in first_round.clone() {
            fleet.core(receiver).peer_message(sender, message);
        }
        fleet.wait(0.02);
        fleet.is_answered(moving)
    });
    fleet.check_lake(B, DB);
    let last = fleet.lake.records[&DB].iter().rfind(|it| it.changes.iter().count() == 60).unwrap();
    let bodies = last.changes.iter().map(|it| it.row.fields().last().unwrap().1.to_value());
    let bodies: Vec<_> = bodies.map(|body| vec![body]).collect();
    assert!(fleet.sql(B, DB, "SELECT body FROM t") == bodies);
}

#[test]
fn a_crash_of_either_leader_at_any_step_leaves_one_home_with_everything() {
    for (steps, victim) in (0..48).step_by(2).flat_map(|steps| [(steps, A), (steps, B)]) {
        let mut fleet = Fleet::new();
        fleet.fill(A, DB, 60);
        let (expected, leader) = (fleet.contents(A, DB), fleet.leader(victim));
        fleet.send(A, move_to(B, DB));
        (0..steps).for_each(|_| fleet.step());
        fleet.crash(leader);
        assert_eq!(result(fleet.call(A, move_to(B, DB))).unwrap(), Epoch(2), "{steps}, {victim}");
        assert!(fleet.contents(B, DB) == expected);
        assert!(matches!(fleet.run(A, DB, request("SELECT 1")), Err(Refusal::Moved { .. })));
        fleet.check_lake(B, DB);
    }
}

#[test]
fn p3_a_sealed_database_answers_nothing_and_a_new_leader_finishes_the_move() {
    let mut fleet = Fleet::new();
    seal(&mut fleet);
    assert_eq!(code(&fleet.run(A, DB, request("SELECT 1"))), Some(Code::Unavailable));
    fleet.restart_group(A);
    fleet.deaf.clear();
    assert!(matches!(fleet.run(A, DB, request("SELECT 1")), Err(Refusal::Moved { .. })));
    assert_eq!(fleet.contents(B, DB).len(), 1);
}

#[test]
fn a_refusal_after_the_seal_resumes_the_source_in_a_later_epoch_for_good() {
    let mut fleet = Fleet::new();
    let moving = seal(&mut fleet);
    fleet.call(B, GroupCall::SetClosed(true)).unwrap();
    fleet.deaf.clear();
    assert!(result(fleet.reply(moving)).is_err());
    assert_eq!(fleet.position(A, DB).epoch, Epoch(2));

    fleet.call(B, GroupCall::SetClosed(false)).unwrap();
    for (sender, receiver, message) in fleet.overheard.clone() {
        fleet.core(receiver).peer_message(sender, message);
        fleet.wait(0.1);
    }
    assert!(matches!(fleet.run(B, DB, request("SELECT 1")), Err(Refusal::Moved { .. })));
    assert_eq!(result(fleet.call(A, move_to(B, DB))).unwrap(), Epoch(3));
    fleet.check_lake(B, DB);
}

fn write_off_b(fleet: &mut Fleet, given_back: Option<Timestamp>) {
    for node in route(A).members {
        fleet.core(node).node_call(NodeCall::DeclareDead(route(B).members));
    }
    let Ok(GroupReply::Databases(sealed)) = fleet.call(A, GroupCall::SealedFor(vec![B])) else {
        panic!()
    };
    assert_eq!(sealed.iter().map(|it| it.db).collect::<Vec<_>>(), [DB]);
    let verdicts =
        vec![Verdict { db: DB, sealed_in: sealed[0].position.epoch, given_back, skipped_to: None }];
    let unseal = GroupCall::Unseal { verdicts, revoked: vec![(DB, Timestamp(7))] };
    (0..2).for_each(|_| _ = fleet.call(A, unseal.clone()).unwrap());
}

#[test]
fn a_database_that_is_given_back_is_served_at_its_source_with_every_write() {
    let mut fleet = Fleet::new();
    seal(&mut fleet);
    let later = fleet.now().wall.plus(std::time::Duration::from_secs(9));
    write_off_b(&mut fleet, Some(later));
    fleet.restart_group(A);
    assert_eq!(fleet.contents(A, DB).len(), 1);
    assert_eq!(fleet.position(A, DB).epoch, Epoch(3));
    fleet.check_lake(A, DB);
    assert!(fleet.lake.records[&DB].last().unwrap().time > later);
    let old_token = SqlRequest { token_issued_at: Some(Timestamp(6)), ..request("SELECT 1") };
    assert_eq!(code(&fleet.run(A, DB, old_token)), Some(Code::Unauthorized));
}

#[test]
fn a_source_lets_go_of_a_database_that_a_lost_target_had_taken_over() {
    let mut fleet = Fleet::new();
    seal(&mut fleet);
    fleet.deaf = [A].into();
    fleet.until("it is adopted", |fleet| fleet.run(B, DB, request(&insert(1))).is_ok());
    write_off_b(&mut fleet, None);
    assert!(matches!(fleet.run(A, DB, request("SELECT 1")), Err(Refusal::Moved { .. })));
    fleet.call(A, GroupCall::Retire).unwrap();
}

#[test]
fn a_target_takes_no_late_step_from_a_source_that_is_declared_dead() {
    let mut fleet = Fleet::new();
    seal(&mut fleet);
    for node in route(B).members {
        fleet.core(node).node_call(NodeCall::DeclareDead(route(A).members));
    }
    fleet.deaf.clear();
    fleet.wait(3.0);
    assert_eq!(code(&fleet.run(B, DB, request("SELECT 1"))), Some(Code::NotFound));
}

#[test]
fn a_database_that_comes_back_before_its_release_is_heard_of_is_adopted() {
    let mut fleet = Fleet::new();
    seal(&mut fleet);
    fleet.deaf = [A].into();
    fleet.until("it is adopted", |fleet| fleet.run(B, DB, request("SELECT 1")).is_ok());
    fleet.fill(B, DB, 1);
    fleet.deaf.clear();
    assert_eq!(result(fleet.call(B, move_to(A, DB))).unwrap(), Epoch(3));
    assert_eq!(fleet.contents(A, DB).len(), 2);
    fleet.check_lake(A, DB);
}

#[test]
fn a_closed_or_unreachable_target_leaves_the_database_serving_as_it_was() {
    let mut fleet = Fleet::new();
    fleet.deaf.insert(B);
    let moving = fleet.send(A, move_to(B, DB));
    fleet.fill(A, DB, 1);
    assert!(result(fleet.reply(moving)).is_err());
    fleet.deaf.clear();
    fleet.call(B, GroupCall::SetClosed(true)).unwrap();
    assert!(result(fleet.call(A, move_to(B, DB))).is_err());
    assert_eq!(fleet.position(A, DB).epoch, Epoch(1));
}

#[test]
fn a_group_that_is_reopened_before_its_closing_is_applied_ends_open() {
    let mut fleet = Fleet::new();
    let calls = [true, false].map(|closed| fleet.send(B, GroupCall::SetClosed(closed)));
    for call in calls {
        fleet.reply(call).unwrap();
    }
    assert_eq!(result(fleet.call(A, move_to(B, DB))).unwrap(), Epoch(2));
}

#[test]
fn a_second_move_or_a_delete_in_mid_move_has_one_winner() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 1000);
    let moving = fleet.send(A, move_to(B, DB));
    let Err(Refusal::Failed(error)) = result(fleet.call(A, move_to(GroupId(9), DB))) else {
        panic!()
    };
    assert_eq!(error.code, Code::Conflict);
    fleet.call(A, GroupCall::Delete(DB)).unwrap();
    assert!(result(fleet.reply(moving)).is_err());
    fleet.wait(1.0);
    for group in [A, B] {
        assert_eq!(code(&fleet.run(group, DB, request("SELECT 1"))), Some(Code::NotFound));
    }
}

#[test]
fn a_transaction_that_outstays_the_seal_fails_cleanly() {
    let mut fleet = Fleet::new();
    let session = begin(&mut fleet, DB, &insert(1));
    result(fleet.call(A, move_to(B, DB))).unwrap();
    assert_eq!(code(&fleet.run(B, DB, within(session, "COMMIT"))), Some(Code::Conflict));
    assert_eq!(fleet.contents(B, DB).len(), 0);
}

#[test]
fn a_busy_transaction_holds_up_a_move_for_one_grace() {
    let mut fleet = Fleet::new();
    let mut session = begin(&mut fleet, DB, &insert(1));
    let moving = fleet.send(A, move_to(B, DB));
    for _ in 0..6 {
        fleet.wait(0.25);
        let reply = sql_reply(fleet.run(A, DB, within(session, "SELECT 1")));
        rows(&reply).unwrap();
        session = reply.session;
    }
    assert!(!fleet.is_answered(moving));
    // Well short of the time for which a transaction may idle.
    fleet.wait(1.5);
    assert!(fleet.is_answered(moving));
    assert_eq!(code(&fleet.run(B, DB, within(session, "COMMIT"))), Some(Code::Conflict));
    assert_eq!(fleet.contents(B, DB).len(), 0);
}

#[test]
fn versions_and_idempotency_keys_go_along() {
    let (mut fleet, db) = (Fleet::new(), DbId(11));
    with_app(&mut fleet, db);
    let write = request("INSERT INTO t (n) VALUES (random()) RETURNING n");
    let keyed = SqlRequest { idempotency_key: Some("once".into()), ..write };
    let first = sql_reply(fleet.run(A, db, keyed.clone()));
    result(fleet.call(A, move_to(B, db))).unwrap();
    assert_eq!(sql_reply(fleet.run(B, db, keyed)).results, first.results);
    assert_eq!(fleet.contents(B, db).len(), 1);
}

#[test]
fn a_target_that_falls_silent_is_not_sent_every_copy_again() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 6000);
    let moving = fleet.send(A, move_to(B, DB));
    fleet.until("the copy is under way", |fleet| fleet.overheard.len() > 50);
    fleet.deaf.insert(A);
    fleet.wait(0.5);
    let offers = |fleet: &Fleet| fleet.overheard.iter().filter(|it| it.2.is_bulk()).count();
    let before = offers(&fleet);
    fleet.wait(3.0);
    assert!(before > 90 && offers(&fleet) - before <= 4, "{before}, then {}", offers(&fleet));
    fleet.deaf.clear();
    assert_eq!(result(fleet.reply(moving)).unwrap(), Epoch(2));
    assert_eq!(fleet.contents(B, DB).len(), 6000);
}

#[test]
fn a_large_record_is_offered_once_however_long_the_target_takes_to_log_it() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    fleet.sql(A, DB, "INSERT INTO t VALUES (1, randomblob(6000000))");
    assert_eq!(result(fleet.call(A, move_to(B, DB))).unwrap(), Epoch(2));
    let sizes = fleet.overheard.iter().map(|it| tidewater_formats::codec::size(&it.2));
    assert_eq!(sizes.filter(|bytes| *bytes > 6_000_000).count(), 1);
    fleet.lake.down = false;
    fleet.check_lake(B, DB);
}

#[test]
fn p9_moves_back_and_forth_in_an_outage_keep_one_copy_of_each_record() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    fleet.fill(A, DB, 40);
    for (source, target) in [(A, B), (B, A)].repeat(4) {
        result(fleet.call(source, move_to(target, DB))).unwrap();
    }
    let leader = fleet.leader(A);
    let bytes = fleet.core(leader).node_call(NodeCall::Status).buffer_bytes;
    assert!(bytes < 40_000, "the moves have multiplied the backlog of 20 KB to {bytes}");
}

#[test]
fn p2_either_group_has_each_record_once_after_moves_between_writes_and_restarts() {
    for (survivor, lost, moves) in [(A, B, 8), (B, A, 7)] {
        let mut fleet = Fleet::new();
        fleet.lake.down = true;
        for (round, (source, target)) in (0..moves).zip([(A, B), (B, A)].repeat(4)) {
            (0..5).for_each(|_| fleet.fill(source, DB, 8));
            // The target's records are then in its spool.
            if round % 3 == 2 {
                fleet.wait(5.0);
                fleet.restart_group(target);
            }
            result(fleet.call(source, move_to(target, DB))).unwrap();
        }
        let leader = fleet.leader(survivor);
        assert!(fleet.buffered(leader) < moves * 22_000, "{}", fleet.buffered(leader));
        route(lost).members.into_iter().for_each(|node| fleet.crash(node));
        fleet.lake.down = false;
        fleet.check_lake(survivor, DB);
    }
}

#[test]
fn p9_moves_that_are_cut_short_leave_one_copy_of_each_record_at_the_target() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    (0..10).for_each(|_| fleet.fill(A, DB, 20));
    for _ in 0..4 {
        // The seal waits for it.
        begin(&mut fleet, DB, &insert(1));
        fleet.send(A, move_to(B, DB));
        fleet.wait(1.0);
        crate::large_upgrades::crash(&mut fleet, false);
    }
    result(fleet.call(A, move_to(B, DB))).unwrap();
    let leader = fleet.leader(B);
    assert!(fleet.buffered(leader) < 110_000, "{}", fleet.buffered(leader));
    route(A).members.into_iter().for_each(|node| fleet.crash(node));
    fleet.lake.down = false;
    fleet.check_lake(B, DB);
}

#[test]
fn a_move_that_comes_again_after_a_move_back_does_nothing() {
    let mut fleet = Fleet::new();
    let late = GroupCall::Move { databases: vec![(DB, Epoch(1))], target: route(B) };
    fleet.call(A, late.clone()).unwrap();
    fleet.call(B, GroupCall::Move { databases: vec![(DB, Epoch(2))], target: route(A) }).unwrap();
    let Ok(GroupReply::Moved(outcomes)) = fleet.call(A, late) else { panic!("no outcomes") };
    let is_refused =
        matches!(&outcomes[..], [(DB, Err(Refusal::Failed(it)))] if it.code == Code::Conflict);
    assert!(is_refused, "{outcomes:?}");
}

/// As a rollout does, and how many of its moves were in doubt.
fn count_of_apps_databases(fleet: &mut Fleet) -> (u64, usize) {
    let began = fleet.now().wall;
    let reports = Vec::from([A, B].map(|group| match fleet.call(group, GroupCall::Status) {
        Ok(GroupReply::Status(mut status)) => {
            (route(group), Some(status.apps.pop().unwrap_or_default()))
        }
        other => panic!("{other:?}"),
    }));
    let (doubts, mut adopted) = (counting::in_doubt(&reports), std::collections::BTreeSet::new());
    for (target, moves) in doubts.clone() {
        let Ok(GroupReply::Moved(taken)) = fleet.call(target, GroupCall::Adopted(moves)) else {
            panic!()
        };
        adopted.extend(taken.into_iter().map(|(db, epoch)| (db, epoch.unwrap())));
    }
    (counting::count(&reports, began, &adopted).values().sum(), doubts.len())
}

#[test]
fn a_rollout_counts_a_database_once_however_long_its_old_home_hears_nothing() {
    let (mut fleet, db) = (Fleet::new(), DbId(11));
    with_app(&mut fleet, db);
    let session = begin(&mut fleet, db, "INSERT INTO t DEFAULT VALUES");
    fleet.send(A, move_to(B, db));
    fleet.wait(0.5);
    fleet.deaf.insert(B);
    rows(&sql_reply(fleet.run(A, db, within(session, "COMMIT")))).unwrap();
    fleet.wait(1.0);
    assert_eq!(count_of_apps_databases(&mut fleet), (1, 1));

    fleet.deaf = [A].into();
    fleet.until("it is adopted", |fleet| fleet.run(B, db, request("SELECT 1")).is_ok());
    assert_eq!(count_of_apps_databases(&mut fleet), (1, 0));
    fleet.wait(90.0);
    assert_eq!(count_of_apps_databases(&mut fleet), (1, 1));
}

#[test]
fn a_sealed_database_tells_the_outcome_only_of_its_own_epochs_commits() {
    let mut fleet = Fleet::new();
    let mut commit = within(begin(&mut fleet, DB, &insert(1)), "COMMIT");
    rows(&sql_reply(fleet.run(A, DB, commit.clone()))).unwrap();
    seal(&mut fleet);
    assert_eq!(code(&fleet.run(A, DB, commit.clone())), Some(Code::OutcomeUnknown));
    // An id begins with its epoch, and the target may have committed one of the next.
    commit.session.transaction.as_mut().unwrap().0 += 1 << 96;
    assert_eq!(code(&fleet.run(A, DB, commit)), Some(Code::Unavailable));
}

#[test]
fn a_move_over_a_narrow_link_sends_each_parcel_once() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 800);
    fleet.check_lake(A, DB);
    fleet.narrow_link = Some(Duration::from_millis(300));
    result(fleet.call(A, move_to(B, DB))).unwrap();
    let mut offers: Vec<_> = fleet.overheard.iter().filter_map(|it| it.2.load()).collect();
    offers.sort();
    assert!(offers.len() > 90 && offers.is_sorted_by(|a, b| a < b), "{} offers", offers.len());
    assert_eq!(fleet.contents(B, DB).len(), 800);
}

#[test]
fn a_database_moves_though_it_takes_more_than_a_parcel_in_each_round_trip() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 20);
    fleet.narrow_link = Some(Duration::from_millis(200));
    let (moving, began) = (fleet.send(A, move_to(B, DB)), fleet.now().steady);
    fleet.lake.speed =
        Some(Speed { least: Duration::from_millis(500), bytes_a_second: 1e9, rows_a_second: 1e9 });
    while !fleet.is_answered(moving) {
        assert!(fleet.now().steady < began + Duration::from_secs(100), "it never moves");
        fleet.send_sql(A, DB, request("UPDATE t SET body = randomblob(500)"));
        fleet.wait(0.05);
    }
    result(fleet.reply(moving)).unwrap();
    fleet.check_lake(B, DB);
}

/// Rewrites the database until its move has ended. Returns the longest time in which it took no write.
fn longest_silence_in_a_move(fleet: &mut Fleet, pause: f64) -> Duration {
    let (moving, began) = (fleet.send(A, move_to(B, DB)), fleet.now().steady);
    let (mut written_at, mut silence) = (began, Duration::ZERO);
    while !fleet.is_answered(moving) {
        assert!(fleet.now().steady < began + Duration::from_secs(900), "it never moves");
        let reply = fleet.run(A, DB, request("UPDATE t SET body = randomblob(500)"));
        silence = silence.max(fleet.now().steady - written_at);
        if reply.is_ok() {
            written_at = fleet.now().steady;
        }
        fleet.wait(pause);
    }
    result(fleet.reply(moving)).unwrap();
    silence
}

#[test]
fn a_database_that_is_written_faster_than_its_link_carries_is_not_sealed_for_long() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 4);
    fleet.lake.down = true;
    fleet.narrow_link = Some(Duration::from_secs(2));
    (0..100).for_each(|_| _ = fleet.sql(A, DB, "UPDATE t SET body = randomblob(500)"));
    let silence = longest_silence_in_a_move(&mut fleet, 0.05);
    assert!(silence < Duration::from_secs(8), "it took no write for {silence:?}");
    fleet.lake.down = false;
    fleet.check_lake(B, DB);
}

#[test]
fn a_database_with_unconfirmed_records_needs_its_room_at_the_target_only_once() {
    let mut fleet = Fleet::new();
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.check_lake(A, DB);
    fleet.wait(2.0);
    fleet.lake.takes_no_records = true;
    fleet.fill(A, DB, 1);
    route(B).members.into_iter().for_each(|node| fleet.leave_free(node, 11 << 20));
    fleet.narrow_link = Some(Duration::from_millis(10));
    result(fleet.call(A, move_to(B, DB))).unwrap();
    assert_eq!(fleet.contents(B, DB).len(), 12_001);
}

#[test]
fn a_database_whose_single_writes_outrun_its_link_moves_without_a_long_seal() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 30);
    fleet.lake.down = true;
    fleet.narrow_link = Some(Duration::from_secs(7));
    let (moving, began) = (fleet.send(A, move_to(B, DB)), fleet.now().steady);
    let rewrite = || request("UPDATE t SET body = randomblob(500)");
    let (mut write, mut written, mut longest_read) = (fleet.send_sql(A, DB, rewrite()), 0, 0.0);
    let (mut written_at, mut silence) = (began, Duration::ZERO);
    while !fleet.is_answered(moving) {
        assert!(fleet.now().steady < began + Duration::from_secs(900), "it never moves");
        // A read is refused after 10 s of the seal.
        let asked = fleet.now().steady;
        while code(&fleet.run(A, DB, request("SELECT count(*) FROM t"))).is_some() {}
        longest_read = (fleet.now().steady - asked).as_secs_f64().max(longest_read);
        fleet.wait(5.0);
        silence = silence.max(fleet.now().steady - written_at);
        if fleet.is_answered(write) {
            let reply = fleet.reply(write);
            assert!(code(&reply).is_none_or(|it| it == Code::Unavailable), "{reply:?}");
            if reply.is_ok() {
                (written, written_at) = (written + 1, fleet.now().steady);
            }
            write = fleet.send_sql(A, DB, rewrite());
        }
    }
    result(fleet.reply(moving)).unwrap();
    assert!(longest_read < 30.0 && written > 0, "it took no read for {longest_read} s");
    fleet.lake.down = false;
    fleet.check_lake(B, DB);
    crate::open_bug::fails_with("it took no write", || {
        assert!(silence < Duration::from_secs(30), "it took no write for {silence:?}");
    });
}
