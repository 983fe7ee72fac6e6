//! Checks a record against each promise.
//!
//! The change feed says what each database's history is. A first pass gathers that, and checks it
//! against what writers were told. A second checks every other answer against it, one at a time, so
//! a long record need not fit in memory.

mod bulk;
mod erasures;
mod forks;
mod health;
mod ledger;
mod listeners;
mod looks;
mod names;
mod order;
mod refusals;
mod releases;
mod report;
mod residency;
mod rollouts;
mod tokens;
mod writes;

pub use report::{Promise, Report, Violation};

use crate::record;
use anyhow::Result;
use std::path::Path;

pub fn check(path: &Path) -> Result<Report> {
    let mut report = Report::default();
    let (header, events) = record::read(path)?;
    let mut ledger = ledger::Ledger::default();
    let mut writes = writes::Writes::default();
    let mut releases = releases::Releases::default();
    let mut order = order::Order::default();
    let mut health = health::Health::default();
    let mut names = names::Names::default();
    let mut rollouts = rollouts::Rollouts::default();
    let mut bulk = bulk::Bulk::default();
    let mut tokens = tokens::Tokens::default();
    let mut residency = residency::Residency::default();
    for event in events {
        let (line, mut event) = event?;
        event.leave_out_forks();
        report.count(&event);
        ledger.take(line, &event, &mut report);
        writes.take(line, &event, &mut report);
        releases.take(line, &event, &mut report);
        names.check(line, &event, &mut report);
        tokens.check(line, &event, &mut report);
        erasures::check(line, &event, &mut report);
        residency.take(line, &event, &mut report);
        rollouts.check(line, &event, &mut report);
        bulk.take(line, &event, &mut report);
        order.take(line, &event);
        health.take(line, &event, &mut report);
    }
    let facts = Facts { header, ledger, writes, releases, health, residency };
    facts.ledger.check_upgrades(&facts.releases, &mut report);
    writes::check(&facts, &mut report);
    bulk.check(facts.header.skew, &mut report);
    order.check(&facts, &mut report);
    facts.health.check(&facts, &mut report);

    let mut repeats = looks::Repeats::default();
    let mut forks = forks::Forks::default();
    for event in record::read(path)?.1 {
        let (line, mut event) = event?;
        repeats.check(line, &event, &mut report);
        event.leave_out_forks();
        looks::check(line, &event, &facts, &mut report);
        forks.check(line, &event, &facts, &mut report);
        listeners::check(line, &event, &facts, &mut report);
        refusals::check(line, &event, &facts, &mut report);
    }
    Ok(report)
}

/// What the first pass gathers.
struct Facts {
    header: record::Header,
    ledger: ledger::Ledger,
    writes: writes::Writes,
    releases: releases::Releases,
    health: health::Health,
    residency: residency::Residency,
}
