//! Tells a contraction that copies the original once more from one that corrects the copy, which older clients
//! would never see.

use crate::App;
use crate::departures::{Place, column_at, has, name_of};
use crate::effects::{Access, Effects};
use crate::lens::FormerTriggers;
use crate::links::Links;
use crate::publish::Mistake;
use crate::publish::trial::Trial;
use crate::sql::Tokens;
use crate::sql::writes::assignments;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::Version;
use tidewater_model::schema::AppVersion;

/// Refuses a migration that changes a copy, and not the original which triggers keep in step with it. Only its
/// outcome tells such a statement from one that copies the original once more.
pub fn check_corrections(app: &App, formers: &[FormerTriggers]) -> Result<(), Mistake> {
    let Some([previous, newest]) = app.steps(Version(app.newest().0 - 1), app.newest()).next()
    else {
        return Ok(());
    };
    let effects = app.effects(newest.version)?;
    for former @ FormerTriggers { last, .. } in formers {
        let (links, mut copies) = (Links::of(&last.schema), BTreeMap::<Place, Vec<Place>>::new());
        for [from, to] in links.all().filter(|[from, to]| links.has(*to, *from)) {
            if !has(&newest.schema, from) && has(&newest.schema, to) && effects.writes(to.0) {
                copies.entry(from).or_default().push(to);
            }
        }
        for (from, heirs) in &copies {
            let trial = Trial::new(app, last, *from, heirs, copies.len());
            if let Some(row) = trial.and_then(|it| it.corrected_row([&previous, &newest])) {
                return Err(Mistake::new(format!(
                    "version {} is live and would not see what this file writes to {} in a row such as \
                     {row}, since triggers pass only clients' writes back to what it reads. Make the \
                     change as a client, or publish with --retire-before {}",
                    last.version,
                    name_of(&newest.schema, heirs[0], false).unwrap_or_default(),
                    last.version.next()
                )));
            }
        }
        if let Some(copy) = changed_by_other_rows(app, former, &newest, &effects) {
            return Err(Mistake::new(format!(
                "version {} is live and would not see what this file writes to {}, since triggers pass \
                 only clients' writes back to what it reads. The file goes by other rows, so it may do \
                 more than copy the original again. Use the formula that first made the copy, make the \
                 change as a client, or publish with --retire-before {}",
                last.version,
                name_of(&last.schema, copy, false).unwrap_or_default(),
                last.version.next()
            )));
        }
    }
    Ok(())
}

/// A column of a copy that the `newest` migration changes by way of other rows, which a trial's database lacks.
/// It doesn't count if it gets a formula that has filled it before, since that is right for any row.
fn changed_by_other_rows(
    app: &App,
    former: &FormerTriggers,
    newest: &AppVersion,
    effects: &Effects,
) -> Option<Place> {
    let last = &former.last;
    let is_familiar = |place: &Place| {
        let Some((_, column)) = column_at(&last.schema, *place) else { return false };
        let earlier = app.between(app.first(), last.version);
        let known = BTreeSet::from_iter(earlier.flat_map(|it| formulas(&it.sql, &column.name)));
        let given = formulas(&newest.sql, &column.name);
        !given.is_empty() && given.iter().all(|it| known.contains(it))
    };
    let linked = BTreeSet::from_iter(former.linking().flat_map(|it| &it.access.tables));
    former.passing_back().find_map(|back| {
        let table = back.stored.table;
        let copies = || back.access.reads.iter().filter(|it| it.0 == table);
        let is_passed_back = |all: &Access| {
            back.dropped
                .iter()
                .any(|it| all.updates.contains(it) || it.0 != table && all.writes(it.0))
        };
        let mut changes = effects.own_changes().filter(|[_, all]| !is_passed_back(all));
        changes.find_map(|[own, _]| {
            let mut others =
                own.sources.iter().filter(|it| **it != table && !back.access.writes(**it));
            if own.inserts.contains(&table) || own.deletes.contains(&table) {
                return copies().next().filter(|_| others.any(|it| !linked.contains(it))).copied();
            }
            (others.next().is_some() || own.revisits.contains(&table)).then_some(())?;
            copies().find(|it| own.updates.contains(it) && !is_familiar(it)).copied()
        })
    })
}

/// The values that some SQL assigns to columns of this name, as their words without the tables' names.
fn formulas(sql: &str, column: &str) -> Vec<Vec<String>> {
    let tokens = Tokens::new(sql);
    let lists = tokens.all().filter(|at| tokens.is(*at, "SET"));
    let all = lists.flat_map(|at| assignments(&tokens, at + 1));
    let own = all.filter(|it| it.0.iter().any(|it| it.eq_ignore_ascii_case(column)));
    let is_bare = |at: &usize| !tokens.is(*at, ".") && !tokens.is(at + 1, ".");
    let word = |at| match tokens.is_literal(at) {
        true => tokens.word(at).to_owned(),
        false => tokens.name(at).to_ascii_lowercase(),
    };
    own.map(|it| it.1.filter(is_bare).map(word).collect()).collect()
}
