//! Refuses a release that would strand a live version's writes, by moving data out of a table or
//! column that its clients go on writing. Likewise for a withdrawal, which takes the copy away.
//!
//! A rebuild is no such thing, as the copy becomes the original. Nor is a copy that triggers keep up.

use super::{Migration, Mistake};
use crate::App;
use crate::departures::{Departure, Place, Vacated, has, is_among, name_of};
use crate::effects::Write;
use crate::lens::{FormerTriggers, Stray};
use crate::names::Names;
use crate::plan::FIRES_FORMER_TRIGGERS;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::planted::planted;
use tidewater_model::schema::AppVersion;

/// Whether a migration abandons the writes to a column, by the name that one of these versions has for it.
pub fn is_named(migration: &Migration, versions: [&AppVersion; 2], place: Place) -> bool {
    versions.iter().any(|of| is_among(&migration.abandon_writes, &of.schema, place))
}

/// The columns whose writes the app's newest version abandons, as the migration that made it asks.
pub fn abandoned(app: &App, migration: &Migration) -> Result<BTreeSet<Place>, Mistake> {
    let (mut abandoned, last) = (BTreeSet::new(), Version(app.newest().0 - 1));
    let Some([previous, newest]) = app.steps(last, app.newest()).next() else {
        return Ok(abandoned);
    };
    let is_named = |client: &AppVersion, it| is_named(migration, [client, &previous], it);
    let mut objections = Objections::default();
    let is_lost = |client: &AppVersion, it: &Stray| {
        !is_named(client, it.from) && !it.changes_key(&client.schema)
    };
    let vacated = Vacated::all([&previous, &newest])?;
    for client in app.between(app.oldest_live(), last).rev() {
        let mut strays = Stray::all(app, [&newest, &client])?;
        let mut moves = app.departures([&client, &newest])?;
        if !moves.is_empty() {
            let earlier = app.departures([&client, &previous])?;
            moves.retain(|it| {
                vacated.iter().any(|now| now.place == it.from)
                    || earlier.iter().all(|known| known.from != it.from)
            });
        }
        let mut gaps = Stray::since_the_copy(app, [&newest, &client], moves)?;
        let stranded = strays.iter().chain(gaps.iter().map(|it| &it.1)).map(|it| it.from);
        abandoned.extend(stranded.filter(|it| is_named(&client, *it)));
        strays.retain(|it| !abandoned.contains(&it.from) && !it.changes_key(&client.schema));
        if !strays.is_empty() {
            // An app is never refused for its past. The client's lens refuses those writes instead.
            let known = Stray::all(app, [&previous, &client])?;
            strays
                .retain(|it| !known.iter().any(|had| (had.from, had.write) == (it.from, it.write)));
        }
        objections.note_strays(&strays, [&newest, &client]);
        gaps.retain(|it| is_lost(&client, &it.1));
        objections.note_gaps(app, &client, &gaps);
        let is_early =
            migration.cluster_version < FIRES_FORMER_TRIGGERS && !planted("let-writes-stray");
        if objections.first.is_none() && is_early {
            let drops =
                |it: &Departure| !has(&newest.schema, it.from) && has(&previous.schema, it.from);
            if app.departures([&client, &newest])?.iter().any(drops) {
                return Err(Mistake::new(super::NOT_FINALIZED));
            }
        }
    }
    for client in retired_since_a_copy(app, &vacated)? {
        let moves = app.departures_among(&vacated, [&client, &newest])?;
        let mut gaps = Stray::since_the_copy(app, [&newest, &client], moves)?;
        gaps.retain(|it| is_lost(&client, &it.1));
        objections.note_gaps(app, &client, &gaps);
    }
    objections.into_mistake().map_or(Ok(abandoned), Err)
}

/// The first reason to refuse a release. Abandoning an original's writes gives up all its copies at once, so
/// the refusal also names every other copy that lacks some.
#[derive(Default)]
struct Objections {
    first: Option<Mistake>,
    /// The copies that it names, and all of them.
    named: BTreeSet<String>,
    copies: BTreeSet<String>,
}

impl Objections {
    fn note_strays(&mut self, strays: &[Stray], versions @ [newest, _]: [&AppVersion; 2]) {
        self.copies.extend(strays.iter().filter_map(|it| copy_of(it, newest)));
        if self.first.is_none() && !strays.is_empty() {
            (self.first, self.named) = (Some(refusal(strays, versions)), self.copies.clone());
        }
    }

    fn note_gaps(&mut self, app: &App, client: &AppVersion, gaps: &[(Version, Stray)]) {
        for (version, stray) in gaps {
            let copy = app.version(*version).and_then(|it| copy_of(stray, &it)).unwrap_or_default();
            if self.first.is_none() {
                self.first = Some(gap(client, *version, stray, &copy));
                self.named.insert(copy.clone());
            }
            self.copies.insert(copy);
        }
    }

    fn into_mistake(self) -> Option<Mistake> {
        let (first, others) = (self.first?, Vec::from_iter(&self.copies - &self.named));
        Some(match &others[..] {
            [] => first,
            _ => Mistake::new(format!(
                "older clients' writes may be missing from {}. Besides, {}",
                listed(&others),
                first.cause
            )),
        })
    }
}

fn copy_of(stray: &Stray, version: &AppVersion) -> Option<String> {
    name_of(&version.schema, stray.heir, stray.has_rows)
}

/// The retired versions that were live beside a release which read one of these columns. What their clients
/// wrote is as lost as a live version's writes would be.
fn retired_since_a_copy(app: &App, vacated: &[Vacated]) -> Result<Vec<Arc<AppVersion>>, Mistake> {
    let mut clients = BTreeSet::new();
    let releases = app.changing_rows(app.first()).filter(|_| !vacated.is_empty());
    for release in releases.filter(|it| *it < app.newest()).filter_map(|it| app.stored(it)) {
        let retired = release.oldest_live.0..release.version.min(app.oldest_live()).0;
        if !retired.is_empty() {
            let effects = app.effects(release.version)?;
            if vacated.iter().any(|it| effects.reads(it.place)) {
                clients.extend(retired.map(Version).filter(|it| !app.is_withdrawn(*it)));
            }
        }
    }
    Ok(clients.into_iter().filter_map(|it| app.version(it)).collect())
}

fn gap(client: &AppVersion, version: Version, stray: &Stray, copy: &str) -> Mistake {
    let name = name_of(&client.schema, stray.from, stray.with_table).unwrap_or_default();
    let again = |how| {
        format!(
            "Copy every row again in this file, {how}. That overwrites what newer clients wrote only to the copy"
        )
    };
    let advice = match stray.has_rows {
        false => again("by an UPDATE with no WHERE that doesn't read the copy"),
        true if client.schema.table(stray.heir.0).is_none() => {
            again("after a DELETE of all the copy's rows")
        }
        // That table may have rows of its own.
        true => "Bring it up to date in this file".into(),
    };
    Mistake::new(format!(
        "{copy}, the copy of {name}, may lack writes of version {}, since version {version} had no \
         trigger to pass on its {}s. {advice}. If the copy is up to date, or those writes don't \
         matter, publish with --abandon-writes {name}",
        client.version,
        stray.write.keyword().to_ascii_lowercase()
    ))
}

fn refusal(strays: &[Stray], [newest, client]: [&AppVersion; 2]) -> Mistake {
    let from =
        names(strays.iter().filter_map(|it| name_of(&client.schema, it.from, it.with_table)));
    let to = names(strays.iter().filter_map(|it| copy_of(it, newest)));
    let writes = BTreeSet::from_iter(strays.iter().map(|it| it.write));
    let writes = writes.into_iter().map(|it: Write| it.keyword().to_ascii_lowercase() + "s");
    Mistake::new(format!(
        "version {} is live and would go on writing to the old {}, and newer clients would never see \
         its {} in {}. Publish with --retire-before {}; or first publish the copy with triggers that \
         pass writes both ways, and drop the original in a later file; or, if the copy is only an \
         archive, publish with {}",
        client.version,
        listed(&from),
        listed(&Vec::from_iter(writes)),
        listed(&to),
        client.version.next(),
        options(&from)
    ))
}

/// Refuses a migration that writes to a copy whose writes are being passed back to a dropped original.
/// It fires none of those triggers, so older clients would read stale rows and save them over its work.
pub fn check_passing_back(app: &App) -> Result<(), Mistake> {
    let Some(newest) = app.version(app.newest()).filter(|it| it.changes_rows()) else {
        return Ok(());
    };
    let all = FormerTriggers::all(app, [&newest, &newest])?;
    for former in all.iter().rev() {
        if let Some(table) = former.missed_by(&*app.effects(newest.version)?) {
            let last = former.last.version;
            return Err(Mistake::new(format!(
                "version {last} is live and would not see what this file writes to {}, since triggers \
                 pass only clients' writes back to what it reads. Make the change as a client, or \
                 publish with --retire-before {}",
                Names::of(&former.last.schema).table(table),
                last.next()
            )));
        }
    }
    super::in_step::check_corrections(app, &all)
}

/// Refuses to withdraw a release that made the copy of a move. Clients have written to that copy in
/// place of the original, which would come back without their writes. `tested` are the
/// foreign keys that would go back to the original.
pub fn check_withdrawal(
    app: &App,
    abandon_writes: &[String],
    tested: &[String],
) -> Result<(), Mistake> {
    let release = app.last_standing_release();
    let Some([before, taken]) = app.steps(Version(release.0 - 1), release).next() else {
        return Ok(());
    };
    let (mut from, mut to) = (Vec::new(), Vec::new());
    // A later release, which is withdrawn by now, may have completed the move.
    for last in
        app.versions().rev().take_while(|it| it.version >= release).filter(|it| !it.withdraws)
    {
        for departure in app.departures([&before, &last])? {
            let goes = |it: &&Place| has(&taken.schema, **it) && !has(&before.schema, **it);
            for &heir in departure.heirs.keys().filter(goes) {
                if ![&taken, &last].iter().any(|of| is_among(abandon_writes, &of.schema, heir)) {
                    to.extend(name_of(&taken.schema, heir, before.schema.table(heir.0).is_none()));
                    from.extend(name_of(&before.schema, departure.from, departure.with_table));
                }
            }
        }
    }
    let (from, to) = (names(from), names(to));
    if to.is_empty() {
        return Ok(());
    }
    let children = match tested {
        [] => String::new(),
        _ => format!(
            " A database in which {0} refers to a row that differs between the two would have to be \
             mended, unless you abandon {0} too, which takes whichever row has the key.",
            listed(tested)
        ),
    };
    Err(Mistake::new(format!(
        "it moved data from {0} to {1}, and what clients have since written to {1} would be lost.{children} \
         Correct it in a new release that copies the data back, or withdraw it with {2}",
        listed(&from),
        listed(&to),
        options(&to)
    )))
}

fn names(all: impl IntoIterator<Item = String>) -> Vec<String> {
    BTreeSet::from_iter(all).into_iter().collect()
}

fn listed(names: &[String]) -> String {
    match names {
        [first @ .., last] if !first.is_empty() => format!("{} and {last}", first.join(", ")),
        _ => names.concat(),
    }
}

pub fn options(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| format!("--abandon-writes {name}"))).join(" ")
}
