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
use tidewater_schema::HIDDEN;
use tidewater_transfer::{Restore, Sink, Summary, TableSummary, shown};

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
    /// The tables that get back a row which one of those deleted at the home.
    outlived: Vec<&'a str>,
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
    let mut log = Log {
        source,
        files,
        tables: HashMap::new(),
        replayed: BTreeSet::new(),
        outlived: Vec::new(),
    };
    if files.left_out.is_empty() && past.version != files.state.version {
        log.replayed = records_of(shared, [past, &files.state], |it| *it == Event::Upgrade)?;
    }
    for name in
        written.iter().filter(|_| scope.only_deleted && !log.replayed.is_empty()).collect_vec()
    {
        log.read(name, restore, summary)?;
    }
    let outlived = |name: &&str| {
        let reason = format!(
            "A release deleted rows of {name} that it doesn't delete as they were at that moment. It \
             may have merged or archived them, so their values may be there twice if they come back"
        );
        Doubt::new(format!("later:{name}"), name, reason)
    };
    let mut doubts = Vec::from_iter(log.outlived.iter().map(outlived));
    for name in files.links.all().map(|it| it.follower.as_str()).unique() {
        let links = Vec::from_iter(files.links.all().filter(|it| it.follower == name));
        let feeder = links.iter().find(|it| is_written(&it.feeder)).map(|it| &it.feeder);
        let counts_entries = is_index(links[0]) && scope.has(name);
        let reads = || links.iter().filter(|it| it.is_trigger).flat_map(|it| &it.reads);
        let is_concerned = feeder.is_some() || is_written(name) || reads().any(|it| is_written(it));
        if !(is_concerned || counts_entries) || planted("ignore-followers") {
            continue;
        }
        for table in
            links.iter().map(|it| &it.feeder).chain(reads()).map(String::as_str).chain([name])
        {
            log.read(table, restore, summary)?;
        }
        let stays = scope.only_deleted || !scope.has(name);
        let is_new = |link: &&&Link| stays && files.links.is_new(link) && is_written(&link.feeder);
        let culprit = match links.iter().find(is_new) {
            Some(link) => Some(&link.feeder),
            None if is_index(links[0]) => {
                let is_exact = log.put_back_entries(&links, restore, summary, sink)?;
                feeder.or(reads().find(|it| is_written(it))).filter(|_| !is_exact)
            }
            None => {
                let parted = links.iter().find(|it| log.parts(it) || log.misses_updates(it));
                let read = || {
                    links
                        .iter()
                        .find_map(|it| log.has_read(it).filter(|it| stays && is_written(it)))
                };
                parted.map(|it| &it.feeder).or_else(read)
            }
        };
        let Some(feeder) = culprit else { continue };
        let how = match links.iter().any(|it| it.feeder == *feeder && !it.is_trigger) {
            true => "Foreign keys",
            false => "Triggers",
        };
        let options = match [name, feeder].iter().any(|it| it.starts_with(HIDDEN)) {
            true => "restore the whole database".into(),
            false => format!("restore with just --table {feeder} --table {name}"),
        };
        let [shown, feeder] = [name, feeder].map(shown);
        let reason = format!(
            "{how} keep {shown} in step with {feeder}, and their changes since that moment can't all \
             go back together. Accepting that suits a log, but may leave a total, a copy or an index \
             wrong. To put both back whole, {options}"
        );
        doubts.push(Doubt::new(format!("follows:{name}"), shown, reason));
    }
    Ok(doubts)
}

/// Groups a table's changes by row. An insert may continue the row that was deleted just before it,
/// or in a record that has only net changes, the one that had its key.
fn lives(steps: Vec<Step>) -> Vec<Vec<Step>> {
    let (mut lives, mut by_key, mut last_delete) = (Vec::<Vec<Step>>::new(), HashMap::new(), None);
    for step in steps {
        let known = match step.op {
            Op::Insert if is_by_client(step.cause) => last_delete.take(),
            _ => by_key.get(&step.id).copied(),
        };
        let goes_on = |at: &usize| {
            step.op != Op::Insert || lives[*at].last().is_some_and(|it| it.turn.0 == step.turn.0)
        };
        let life = known.filter(goes_on).unwrap_or(lives.len());
        lives.resize(lives.len().max(life + 1), Vec::new());
        lives[life].push(step);
        by_key.insert(step.id, life);
        last_delete = last_delete
            .filter(|_| step.op == Op::Update)
            .or((step.op == Op::Delete).then_some(life));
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
                if returns
                    && is_traced
                    && is_gone
                    && self.replayed.contains(&life[life.len() - 1].turn.0)
                {
                    self.outlived.push(name);
                }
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

    /// The records that made a change to a table which goes back, or just those that deleted such a row.
    fn going_back(&self, table: &str, op: Option<Op>) -> BTreeSet<Lsn> {
        let goes_back =
            |it: &(Op, Side, bool)| it.1 == Side::Back && op.is_none_or(|op| op == it.0);
        let records = self.tables[table].iter().filter(|(_, kinds)| kinds.iter().any(goes_back));
        records.map(|(lsn, _)| *lsn).collect()
    }

    /// The records that may have fired the link by a change that stays.
    fn firings(&self, link: &Link) -> impl Iterator<Item = Lsn> {
        let records = self.tables[&*link.feeder].keys().copied();
        records.filter(move |lsn| self.fires(link, *lsn, Side::Stays))
    }

    /// Whether a trigger may have tried to update a row of the follower while that was deleted.
    fn misses_updates(&self, link: &Link) -> bool {
        let deletes = self.going_back(&link.follower, Some(Op::Delete));
        let first = deletes.first().filter(|_| self.files.links.may_miss_a_row(link));
        link.updates_another()
            && self
                .firings(link)
                .any(|lsn| deletes.contains(&lsn) || first.is_some_and(|it| lsn > *it))
    }

    /// A table that a trigger may have read while it had values that now go back.
    fn has_read<'b>(&self, link: &'b Link) -> Option<&'b String> {
        let last = self.firings(link).max().filter(|_| link.is_trigger)?;
        link.reads.iter().find(|it| self.going_back(it, None).first().is_some_and(|it| *it <= last))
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
