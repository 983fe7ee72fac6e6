//! Keeps the tables that [follow others](super::links) in step when only some rows go back.
//!
//! Triggers don't fire in a restore, so the log decides. If one record changed both a feeder and its
//! follower, those changes must both go back or both stay. The entries of a virtual table go back with
//! the rows that changed them. Anything else is the doubt `follows:NAME`.

use super::doubts::Doubt;
use super::files::{Files, Source};
use super::identity::{Step, is_by_client, records_of, steps};
use super::links::Link;
use crate::releases::owner_name;
use itertools::Itertools;
use std::collections::{BTreeSet, HashMap};
use tidewater_model::changes::Op;
use tidewater_model::planted::planted;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::{Lsn, Result};
use tidewater_transfer::{Restore, Sink, Summary, TableSummary};

/// What the restore does to a change.
#[derive(Clone, Copy, PartialEq)]
enum Side {
    Back,
    Stays,
    /// Its row came after the moment and has gone again, so there is nothing to do.
    Neither,
}

/// The kinds of change that each record made to one table.
type Changes = HashMap<Lsn, Vec<(Op, Side, bool)>>;

struct Log<'a> {
    source: Source<'a>,
    files: &'a Files,
    tables: HashMap<&'a str, Changes>,
    /// The upgrades that the wanted rows have been through too.
    replayed: BTreeSet<Lsn>,
}

/// Continues a plan, and returns its doubts.
pub fn plan(
    source: Source<'_>,
    (files, restore): (&Files, &Restore<'_>),
    summary: &mut Summary,
    sink: Sink<'_>,
) -> Result<Vec<Doubt>> {
    let Source { shared, past, scope, .. } = source;
    let written = summary.tables.iter().filter(|it| it.changed() > 0);
    let written = Vec::from_iter(written.map(|it| it.table.clone()));
    let is_written = |name: &str| written.iter().any(|it| it.eq_ignore_ascii_case(name));
    let is_index =
        |link: &Link| link.is_virtual && (scope.only_deleted || !scope.has(&link.follower));
    let mut log = Log { source, files, tables: HashMap::new(), replayed: BTreeSet::new() };
    if files.left_out.is_empty() && past.version != files.state.version {
        log.replayed = records_of(shared, [past, &files.state], |it| *it == Event::Upgrade)?;
    }
    let mut doubts = Vec::new();
    for name in files.links.all().map(|it| it.follower.as_str()).unique() {
        let links = Vec::from_iter(files.links.all().filter(|it| it.follower == name));
        let feeder = links.iter().find(|it| is_written(&it.feeder)).map(|it| &it.feeder);
        let counts_entries = is_index(links[0]) && scope.has(name);
        if (feeder.is_none() && !is_written(name) && !counts_entries) || planted("ignore-followers")
        {
            continue;
        }
        let reads = links.iter().filter(|it| is_index(it)).flat_map(|it| &it.reads);
        for table in
            links.iter().map(|it| &it.feeder).chain(reads).map(String::as_str).chain([name])
        {
            log.read(table, restore, summary)?;
        }
        let is_new = |link: &&&Link| {
            let is_alike =
                |it: &Link| it.is_trigger && it.feeder == link.feeder && it.follower == name;
            link.is_trigger
                && link.feeder != name
                && is_written(&link.feeder)
                && (scope.only_deleted || !scope.has(name))
                && !files.links.then.iter().any(is_alike)
        };
        let culprit = match links.iter().find(is_new) {
            Some(link) => Some(&link.feeder),
            None if is_index(links[0]) => {
                let is_exact = log.put_back_entries(&links, restore, summary, sink)?;
                feeder.filter(|_| !is_exact)
            }
            None => {
                links.iter().find(|it| log.parts(it) || log.misses_updates(it)).map(|it| &it.feeder)
            }
        };
        let Some(feeder) = culprit else { continue };
        let how = match links.iter().any(|it| it.feeder == *feeder && it.is_trigger) {
            true => "Triggers",
            false => "Foreign keys",
        };
        let without = if scope.only_deleted { ", and without --only-deleted" } else { "" };
        let reason = format!(
            "{how} keep {name} in step with {feeder}, and their changes since that moment can't all \
             go back together, so {name} may no longer match. To put both back whole, restore with \
             --table {feeder} --table {name}{without}"
        );
        doubts.push(Doubt::new(format!("follows:{name}"), name, reason));
    }
    Ok(doubts)
}

/// Groups a table's changes by row. An insert that follows a delete at once may continue its row.
fn lives(steps: Vec<Step>) -> Vec<Vec<Step>> {
    let (mut lives, mut alive, mut last_delete) = (Vec::<Vec<_>>::new(), HashMap::new(), None);
    for step in steps {
        let known = match step.op {
            Op::Insert => last_delete.take().filter(|(lsn, _)| *lsn == step.turn.0).map(|it| it.1),
            _ => alive.remove(&step.id),
        };
        let life = known.unwrap_or(lives.len());
        lives.resize(lives.len().max(life + 1), Vec::new());
        lives[life].push(step);
        match step.op {
            Op::Delete => last_delete = is_by_client(step.cause).then_some((step.turn.0, life)),
            _ => _ = alive.insert(step.id, life),
        }
    }
    lives
}

impl<'a> Log<'a> {
    /// The tables that are stored under a name, or behind it, at the moment and now.
    fn stored(&self, name: &str) -> [Vec<&'a Table>; 2] {
        let all = self.files.links.tables.each_ref();
        all.map(|all| all.iter().filter(|it| owner_name(it) == name).collect())
    }

    fn read(&mut self, name: &'a str, restore: &Restore<'_>, summary: &Summary) -> Result<()> {
        if self.tables.contains_key(name) {
            return Ok(());
        }
        let (Source { shared, past, scope, .. }, mut all) = (self.source, Vec::new());
        let (mut is_traced, mut traced) = (true, 0);
        for table in self.stored(name).into_iter().flatten().unique_by(|it| it.id) {
            let changes = shared.lake.changes(past, &self.files.state, table.id);
            is_traced &=
                !(table.primary_key.is_empty() && restore.since.renumbered.contains_key(name));
            for life in lives(steps(changes, (table, &table.name), &[])?) {
                let (is_newer, is_gone) =
                    (life[0].op == Op::Insert, life[life.len() - 1].op == Op::Delete);
                let returns = !is_newer && summary.returned.contains(&life[0].id);
                traced += u64::from(returns && is_gone);
                let side = match is_newer && is_gone {
                    true => Side::Neither,
                    false if returns || (scope.has(name) && !scope.only_deleted) => Side::Back,
                    false => Side::Stays,
                };
                all.extend(life.into_iter().map(|step| (step, side)));
            }
        }
        // A row may come back whose deletion the log doesn't show. Any change may then have been its.
        let returned = summary.tables.iter().filter(|it| scope.only_deleted && it.table == name);
        let returned = returned.map(|it| it.inserted).sum::<u64>();
        let is_traced = returned == 0 || (is_traced && traced >= returned);
        let changes = self.tables.entry(name).or_default();
        for (step, side) in all.into_iter().filter(|it| !self.replayed.contains(&it.0.turn.0)) {
            let kinds = changes.entry(step.turn.0).or_default();
            for side in if is_traced { [side; 2] } else { [Side::Back, Side::Stays] } {
                let kind = (step.op, side, is_by_client(step.cause));
                kinds.extend((!kinds.contains(&kind)).then_some(kind));
            }
        }
        Ok(())
    }

    /// Whether a record may have fired the link by a change that is on this side.
    fn fires(&self, link: &Link, lsn: Lsn, side: Side) -> bool {
        let kinds = self.tables[&*link.feeder].get(&lsn).map_or(&[][..], |it| it);
        let is_cause = link.causes.iter().all(|op| kinds.iter().any(|it| it.0 == *op));
        // A record that isn't a client's has only net changes, which any write may have made.
        let may_fire = |op, is_exact: bool| {
            (is_cause && link.causes.contains(op)) || (link.is_trigger && !is_exact)
        };
        kinds.iter().any(|(op, its, is_exact)| *its == side && may_fire(op, *is_exact))
    }

    /// Whether the restore parts a change of the follower from the one that may have caused it.
    fn parts(&self, link: &Link) -> bool {
        // A foreign key lets children stay deleted, and has its own check of those that go back.
        let is_harmless =
            |op| !link.is_trigger && self.source.scope.only_deleted && op == Op::Delete;
        self.tables[&*link.follower].iter().any(|(lsn, kinds)| {
            kinds.iter().any(|&(op, side, is_exact)| {
                (link.effects.contains(&op)
                    || (link.is_trigger && !is_exact && link.feeder != link.follower))
                    && match side {
                        Side::Stays => !is_harmless(op) && self.fires(link, *lsn, Side::Back),
                        Side::Back => link.is_trigger && self.fires(link, *lsn, Side::Stays),
                        Side::Neither => false,
                    }
            })
        })
    }

    /// Whether a trigger may have tried to update a row of the follower while that was deleted, for a
    /// change that stays. If the feeder's rows go with that row, only its own record can have one.
    fn misses_updates(&self, link: &Link) -> bool {
        let records = &self.tables[&*link.follower];
        let has = |lsn: &Lsn, test: &dyn Fn(Op, Side) -> bool| {
            records.get(lsn).is_some_and(|kinds| kinds.iter().any(|it| test(it.0, it.1)))
        };
        let deletes = |lsn: &Lsn| has(lsn, &|op, side| (op, side) == (Op::Delete, Side::Back));
        let Some(first) = records.keys().filter(|it| deletes(it)).min() else { return false };
        let cascades = self.files.links.now.iter().any(|it| {
            !it.is_trigger
                && [&it.feeder, &it.follower] == [&link.follower, &link.feeder]
                && it.effects == [Op::Delete]
        });
        let is_missed = |lsn| {
            deletes(lsn) || (!cascades && lsn > first && !has(lsn, &|op, _| op == Op::Update))
        };
        link.is_trigger
            && link.effects.contains(&Op::Update)
            && self.tables[&*link.feeder]
                .keys()
                .any(|lsn| is_missed(lsn) && self.fires(link, *lsn, Side::Stays))
    }

    /// Puts back the entries of a virtual table that only the rows which go back have changed. It
    /// changes none, and returns false, unless that is known to leave the table exactly in step.
    fn put_back_entries(
        &self,
        links: &[&Link],
        restore: &Restore<'_>,
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<bool> {
        let (Source { shared, past, scope, .. }, name) = (self.source, &links[0].follower);
        let (records, [then, now]) = (&self.tables[name.as_str()], self.stored(name));
        let fires = |lsn, side| links.iter().any(|link| self.fires(link, lsn, side));
        let has = |table: &String, side| {
            self.tables[table.as_str()].values().flatten().any(|it| it.1 == side)
        };
        let looks_across = |link: &&Link| {
            [[Side::Back, Side::Stays], [Side::Stays, Side::Back]].into_iter().any(
                |[one, other]| {
                    records.keys().any(|lsn| self.fires(link, *lsn, one))
                        && link.reads.iter().any(|it| has(it, other))
                },
            )
        };
        let is_mixed = |lsn: &Lsn| fires(*lsn, Side::Back) && fires(*lsn, Side::Stays);
        let mut is_exact = !records.keys().any(is_mixed) && !links.iter().any(looks_across);

        let (mut own, mut left_out) = (Vec::new(), 0);
        let lists = then.iter().filter(|it| {
            ["_content", "_rowid", "_docsize"].iter().any(|end| it.name.ends_with(end))
        });
        if let Some(list) = lists.min_by_key(|it| &it.name) {
            let changes = shared.lake.changes(past, &self.files.state, list.id);
            let mut steps = steps(changes, (list, name), &[])?;
            steps.sort_by_key(|it| it.rowid);
            for steps in steps.chunk_by(|a, b| a.rowid == b.rowid) {
                let (first, last) = (steps[0], steps[steps.len() - 1]);
                let mut lsns = steps.iter().map(|it| it.turn.0);
                is_exact &= lsns.clone().all(|lsn| !self.replayed.contains(&lsn));
                if lsns.clone().any(|lsn| fires(lsn, Side::Back)) {
                    own.push(first.rowid);
                    let is_spent = |lsn| last.op == Op::Delete && fires(lsn, Side::Neither);
                    is_exact &= lsns.all(|lsn| {
                        !fires(lsn, Side::Stays) && (fires(lsn, Side::Back) || is_spent(lsn))
                    });
                } else if first.op != Op::Insert && last.op == Op::Delete {
                    left_out += u64::from(!fires(last.turn.0, Side::Stays));
                }
            }
        }
        if left_out > 0 && scope.has(name) {
            summary.tables.push(TableSummary {
                table: name.clone(),
                left_out,
                ..Default::default()
            });
        }
        if !records.keys().any(|lsn| fires(*lsn, Side::Back)) {
            return Ok(is_exact && then == now);
        }
        // An entry may go by its row's rowid.
        let has_moved = links.iter().any(|it| summary.renumbered.contains(&it.feeder));
        Ok(is_exact
            && !has_moved
            && then == now
            && restore.put_back_entries(name, &own, summary, sink)?)
    }
}
