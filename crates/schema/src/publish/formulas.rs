//! Refuses a conversion whose triggers give other values than its migration did, or that can't be tried at all.
//!
//! A wrong formula does harm at once if triggers go both ways. Otherwise the original still has the right values,
//! until a release drops it.

use super::successors::{is_named, options};
use super::trial::{Disagreement, Trial};
use super::{Migration, Mistake};
use crate::App;
use crate::departures::{Departure, Heir, Place, column_at, name_of};
use crate::keys::ForeignKey;
use crate::lens::unabandoned;
use crate::links::Links;
use crate::plan::{FIRES_FORMER_TRIGGERS, Plan};
use crate::sql::{Tokens, mentions};
use std::collections::BTreeSet;
use tidewater_model::planted::planted;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, Version};

/// The columns whose writes the app's newest version abandons for such a reason, as its migration asks.
pub fn abandoned(app: &App, migration: &Migration) -> Result<BTreeSet<Place>, Mistake> {
    let (mut abandoned, last) = (BTreeSet::new(), Version(app.newest().0 - 1));
    let is_checked =
        migration.cluster_version >= FIRES_FORMER_TRIGGERS && !planted("let-writes-stray");
    let Some([previous, newest]) = app.steps(last, app.newest()).next().filter(|_| is_checked)
    else {
        return Ok(abandoned);
    };
    let mut tried = BTreeSet::new();
    for client in app.between(previous.oldest_live, last).rev() {
        let at = if client.version < newest.oldest_live { &previous } else { &newest };
        let copies = to_try(app, [&client, &previous, &newest])?;
        for copy in copies.iter().filter(|it| tried.insert(it.from)) {
            let Some(cause) = fault(app, [&client, at, &newest], copy, copies.len())? else {
                continue;
            };
            if !is_named(migration, [&client, &previous], copy.from) {
                let name = name_of(&client.schema, copy.from, copy.with_table);
                let options = options(name.as_slice());
                return Err(Mistake::new(format!(
                    "{cause}. If that doesn't matter, publish with {options}"
                )));
            }
            abandoned.insert(copy.from);
        }
    }
    Ok(abandoned)
}

/// The client's columns that the release drops after a copy, or copies with triggers both ways.
fn to_try(app: &App, [client, previous, newest]: [&AppVersion; 3]) -> Result<Vec<Departure>> {
    let mut copies = app.departures([client, newest])?;
    if !copies.is_empty() {
        let earlier = app.departures([client, previous])?;
        copies.retain(|it| earlier.iter().all(|had| had.from != it.from));
    }
    if client.version < newest.oldest_live {
        // A copy that this release makes has all that its clients wrote.
        copies = app.without_known_copies(copies, client)?;
        copies.iter_mut().for_each(|it| it.heirs.retain(|_, it| it.copied_in < newest.version));
    } else if client.version == previous.version && newest.changes_rows() {
        let links = Links::of(&newest.schema);
        if links.all().any(|[from, to]| links.has(to, from)) {
            let mut kept = app.kept_copies([client, newest])?;
            for Departure { from, heirs, .. } in &mut kept {
                heirs.retain(|to, _| links.has(*from, *to) && links.has(*to, *from));
            }
            copies.extend(kept);
        }
    }
    copies.retain(|it| !it.heirs.is_empty());
    unabandoned(app, [newest, client], copies)
}

fn fault(
    app: &App,
    [client, at, newest]: [&AppVersion; 3],
    copy: &Departure,
    trials: usize,
) -> Result<Option<String>> {
    let (keys, mut heirs) = (Vec::from_iter(ForeignKey::all(&Plan::storage_of(at)?)), Vec::new());
    for (place, heir) in &copy.heirs {
        let is_key = keys.iter().any(|it| it.child == place.0 && it.columns.contains(&place.1));
        if !is_key && is_comparable(app, [client, at], *place, heir)? {
            heirs.push(*place);
        }
    }
    let Some(trial) = Trial::new(app, client, copy.from, &heirs, trials) else { return Ok(None) };
    let from = name_of(&client.schema, copy.from, false).unwrap_or_default();
    if !trial.has_samples() {
        let is_gone = copy.with_table || column_at(&newest.schema, copy.from).is_none();
        return Ok(is_gone.then(|| format!(
            "the triggers that convert {from} could not be tried, since its table refuses every sample row \
             that publishing could make up. Test them yourself"
        )));
    }
    Ok(trial.disagreement(at).map(|Disagreement { by_newest, sql, heir, values: [has, wanted] }| {
        format!(
            "the triggers and the migration disagree on how to convert {from}: after version {}'s {sql}, {} \
             is {has}, but the migration makes {wanted} of what {from} then holds. Give them the same \
             formula, and if they are published already, copy every row again",
            if by_newest { at.version } else { client.version },
            name_of(&at.schema, heir, false).unwrap_or_default(),
        )
    }))
}

/// Whether one migration gave a column its values, and would give the same again. Ids, stamps and later repairs
/// all depend on when a row was written.
fn is_comparable(
    app: &App,
    [client, at]: [&AppVersion; 2],
    place: Place,
    heir: &Heir,
) -> Result<bool> {
    let Some((table, column)) = column_at(&at.schema, place) else { return Ok(false) };
    if !heir.is_sure
        || heir.first != place
        || table.shadow
        || table.primary_key.contains(&column.id)
    {
        return Ok(false);
    }
    for release in app.between(client.version.next(), at.version) {
        let Some((_, column)) = column_at(&release.schema, place) else { continue };
        let file = Tokens::new(&release.sql);
        let mut statements = file.statements().into_iter().map(|it| file.text(it));
        if statements.any(|it| mentions(it, &column.name) && varies(it))
            || release.version > heir.copied_in
                && app.effects(release.version)?.sets(place.0, place.1)
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a statement may read the clock or draw a random number.
fn varies(sql: &str) -> bool {
    const VARYING: [&str; 6] =
        ["now", "subsec", "randomblob", "current_date", "current_time", "current_timestamp"];
    let tokens = Tokens::new(sql);
    tokens.all().any(|at| {
        let has_no_time = tokens.is(at, "strftime") && tokens.is(at + 3, ")");
        VARYING.iter().any(|it| tokens.names(at, it))
            || tokens.is(at, "(") && tokens.is(at + 1, ")")
            || has_no_time
    })
}
