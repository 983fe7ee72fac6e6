//! A request may be put off, but is refused for good only for a cause that is true.

use super::{Facts, Promise, Report};
use crate::app;
use crate::record::{
    BulkStep, Call, Event, Fork, ForkStep, Import, Listen, Look, Micros, Moment, NameStep, Shape,
    TokenStep, Via, Write,
};

const ENDED: [&str; 2] = ["the transaction is no longer open", "the transaction was rolled back"];

pub fn check(line: usize, event: &Event, facts: &Facts, report: &mut Report) {
    let Err(failure) = &event.outcome else { return };
    let mut in_force = facts.releases.in_force(event.sent, event.received);
    let is_expired = |time: Option<Micros>| {
        time.is_none_or(|time| time <= event.received - facts.header.retention + facts.header.skew)
    };
    // A snapshot is no older than the writes that it holds.
    let time_of = |snapshot| {
        let last = |db: &String| {
            let entries = facts.ledger.entries(db);
            entries[..entries.partition_point(|entry| entry.snapshot <= snapshot)].last()
        };
        facts.header.databases.iter().filter_map(last).map(|entry| entry.time).max()
    };
    let (promise, is_true) = match (failure.code.as_str(), &event.call) {
        (
            "BUFFER_FULL",
            Call::Read { .. }
            | Call::Look(_)
            | Call::Bulk(BulkStep::Read(_))
            | Call::Fork { step: ForkStep::Read | ForkStep::Peek, .. }
            | Call::Name { step: NameStep::Read, .. },
        ) => (Promise::Buffer, false),
        ("OUTCOME_UNKNOWN" | "NOT_COMMITTED", _)
        | (_, Call::Name { .. } | Call::Rollout { .. }) => return,
        _ if failure.is_transient() => return,
        // The catalog has an app only once compaction has got to it. A loaded table stays readable.
        (code, Call::Look(Look { via: Via::Iceberg, at, .. })) => {
            let is_early = facts.health.first_load.is_none_or(|first| event.sent < first);
            (Promise::HonestErrors, code == "NOT_FOUND" && *at == Moment::Now && is_early)
        }
        // Whether a token should have worked is for its own check to say.
        ("UNAUTHORIZED", Call::Token(TokenStep::Use { .. })) => return,
        (
            "BAD_REQUEST",
            Call::Fork { step: ForkStep::Make, fork: Fork { import: Some(file), .. } },
        ) if failure.message.contains("doesn't match the app's newest version") => {
            (Promise::HonestErrors, file.into_app && *in_force.end() > file.version)
        }
        ("SCHEMA_LOCKED", Call::Write(write)) => {
            let lost = facts.writes.by_tag[&write.tag].first_unknown;
            let since = lost.unwrap_or(event.sent).min(event.sent);
            let mut in_force = facts.releases.in_force(since, event.received);
            (Promise::Locks, write.misfit && in_force.any(app::is_locked))
        }
        (
            "SCHEMA_LOCKED",
            Call::Fork { step: ForkStep::Restore(_), .. }
            | Call::Fork {
                step: ForkStep::Make,
                fork: Fork { import: Some(Import { into_app: true, .. }), .. },
            },
        ) => (Promise::Locks, in_force.any(app::is_locked)),
        (
            "VERSION_RETIRED",
            Call::Write(Write { version, .. })
            | Call::Look(Look { version: Some(version), .. })
            | Call::Listen(Listen { version: Some(version), .. }),
        ) => (Promise::Locks, *version < app::oldest_live(*in_force.end())),
        (
            "PAST_RETENTION",
            Call::Look(Look { at: Moment::Time(time), .. })
            | Call::Fork {
                step: ForkStep::Make,
                fork: Fork { at: Moment::Time(time), import: None, .. },
            }
            | Call::Fork { step: ForkStep::Restore(time), .. }
            | Call::Bulk(BulkStep::Past(time) | BulkStep::Query(time)),
        ) => (Promise::Repeatable, is_expired(Some(*time))),
        (
            "PAST_RETENTION",
            Call::Look(Look { at: Moment::Snapshot(snapshot), .. })
            | Call::Fork {
                step: ForkStep::Make,
                fork: Fork { at: Moment::Snapshot(snapshot), import: None, .. },
            }
            | Call::Feed { after: snapshot, .. },
        ) => (Promise::Repeatable, is_expired(time_of(*snapshot))),
        ("PAST_RETENTION", Call::Listen(Listen { db, after: Some(after), .. })) => {
            let after: i64 = after.split('-').next().and_then(|it| it.parse().ok()).unwrap_or(0);
            let last = |db| facts.ledger.entries(db).iter().rfind(|it| it.lsn <= after);
            let time = db.as_deref().map_or(time_of(after as u64 - 1), |db| Some(last(db)?.time));
            (Promise::Listeners, is_expired(time))
        }
        (code, Call::Write(Write { shape: Shape::FailingBatch, .. }))
            if code.starts_with("SQLITE_CONSTRAINT") && failure.message.contains("tip.id") =>
        {
            return;
        }
        // An open transaction ends when its home fails over, moves or finds a damaged page.
        (
            "CONFLICT",
            Call::Write(Write { shape: Shape::Interactive | Shape::Abandoned, .. })
            | Call::Fork { step: ForkStep::Restore(_), .. },
        ) if ENDED.iter().any(|words| failure.message.contains(words)) => {
            return;
        }
        ("CONFLICT", Call::Look(Look { via: Via::Sync { held: Some(held) }, version, .. }))
            if failure.message.contains(app::NEEDS_A_NEW_FILE) =>
        {
            let names_its_version = failure.message.contains(&format!("/schema/{held}/"));
            (Promise::HonestErrors, *version != Some(*held) && names_its_version)
        }
        // A large upgrade is put off while the lake is out of reach or a buffer is nearly full.
        ("CONFLICT", Call::Bulk(BulkStep::Read(_)))
            if failure.message.contains("could not upgrade past") =>
        {
            (Promise::HonestErrors, !facts.health.has_settled_by(event.sent))
        }
        ("CONFLICT", Call::Fork { step: ForkStep::Make, .. })
            if failure.message.contains("got a new version") =>
        {
            (Promise::HonestErrors, in_force.count() > 1)
        }
        ("CONFLICT", Call::Fork { step: ForkStep::Make, fork })
            if failure.message.contains(crate::residency::REFUSAL) =>
        {
            (Promise::HonestErrors, facts.residency.would_leave(fork))
        }
        ("CONFLICT", Call::Fork { step: ForkStep::Make, .. })
            if failure.message.contains("closed by an evacuation") =>
        {
            return;
        }
        // Whether a fork should have been there is for its own check to say.
        (
            "NOT_FOUND",
            Call::Fork { step: ForkStep::Peek | ForkStep::Read | ForkStep::Delete, .. },
        )
        | ("CONFLICT", Call::Manage { .. }) => return,
        _ => (Promise::HonestErrors, false),
    };
    if !is_true {
        report.add(promise, line, format!("{:?} at {} got {failure}", event.call, event.node));
    }
}
