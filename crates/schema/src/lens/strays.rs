//! An older client's writes that would stay behind in a table or column whose values have moved.
//!
//! Publishing refuses a release that makes such writes possible, unless it abandons them. Earlier
//! versions of Tidewater didn't, so the client's lens also has triggers that refuse the writes.

mod keys;

use super::former_rules::FormerRules;
use super::kept_up::{captured, triggered};
use crate::App;
use crate::departures::{Departure, Heir, Heirs, Place, column_at, has, name_of};
use crate::effects::{Access, Write};
use crate::names::HIDDEN;
use crate::plan::Plan;
use crate::sql::{literal, quote, same_value};
use crate::text::Entry;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::planted::planted;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{Result, Version};

/// One kind of write to a moved column, which no trigger passes on to its copy.
pub struct Stray {
    pub from: Place,
    pub write: Write,
    /// Whether the whole table has moved.
    pub with_table: bool,
    /// A column of the copy that the write doesn't reach.
    pub heir: Place,
    /// Whether the copy made its table's rows.
    pub has_rows: bool,
}

impl Stray {
    /// Those of `client` that no release has abandoned.
    pub fn all(app: &App, versions @ [newest, client]: [&AppVersion; 2]) -> Result<Vec<Self>> {
        let departures = unabandoned(app, versions, app.departures([client, newest])?)?;
        Self::among(app, versions, &departures)
    }

    /// Those that `client` could make after the copies of these `moves`, while it was live and before
    /// `newest`. Each comes with a version that had no trigger for it, the earliest first.
    pub fn since_the_copy(
        app: &App,
        versions @ [newest, client]: [&AppVersion; 2],
        moves: Vec<Departure>,
    ) -> Result<Vec<(Version, Self)>> {
        let moves = app.without_known_copies(unabandoned(app, versions, moves)?, client)?;
        let mut strays = Vec::new();
        let copies = moves.iter().flat_map(|it| it.heirs.values());
        let copied_in = BTreeSet::from_iter(copies.map(|it| it.copied_in));
        let Some(first) = copied_in.first() else { return Ok(strays) };
        let mut triggers = None;
        // Databases may have taken writes under a version that was withdrawn since.
        let stored = app.stored_from(*first).filter(|it| it.version < newest.version);
        let serving = stored.filter(|it| it.oldest_live <= client.version);
        for version in serving.filter_map(|it| app.version(it.version)) {
            let had = triggers.replace(Plan::storage_of(&version)?.triggers);
            if had == triggers && !copied_in.contains(&version.version) {
                continue;
            }
            let held = |(place, heir): (&Place, &Heir)| {
                let place =
                    [heir.first, *place].into_iter().find(|it| has(&version.schema, *it))?;
                (heir.copied_in <= version.version).then_some((place, *heir))
            };
            let begun = |it: &Departure| Departure {
                heirs: it.heirs.iter().filter_map(held).collect(),
                ..*it
            };
            let begun = Vec::from_iter(moves.iter().map(begun).filter(|it| !it.heirs.is_empty()));
            let found = Self::among(app, [&version, client], &begun)?;
            strays.extend(found.into_iter().map(|it| (version.version, it)));
        }
        Ok(strays)
    }

    /// Those of `client` among these moves.
    pub fn among(
        app: &App,
        versions @ [newest, client]: [&AppVersion; 2],
        departures: &[Departure],
    ) -> Result<Vec<Self>> {
        if departures.is_empty() || planted("let-writes-stray") {
            return Ok(Vec::new());
        }
        let storage = Plan::storage_of(newest)?;
        let rules = FormerRules::of(app, &storage, versions)?;
        let entries = rules.entries([&newest.schema, &client.schema]);
        let tables = captured(&storage, [&newest.schema, &client.schema]);
        let triggered = triggered(&entries, &newest.schema, &tables)?;

        let mut strays = Vec::new();
        for Departure { from, with_table, heirs, .. } in departures {
            let table = client.schema.table(from.0).expect("the client has it");
            let by = |write| triggered.by(table, write, |id| id == from.1).unwrap_or_default();
            let [inserted, updated] =
                [Write::Insert, Write::Update].map(|it| (it, missed(&by(it), *from, heirs)));
            // A deleted row need not leave every table that has some of its values, such as a list of tags.
            let deleted = with_table.then(|| by(Write::Delete)).and_then(|access| {
                let of_table = departures.iter().filter(|it| it.from.0 == from.0);
                let is_passed_on =
                    of_table.flat_map(|it| it.heirs.keys()).any(|it| access.writes(it.0));
                heirs.keys().next().copied().filter(|_| !is_passed_on)
            });
            for (write, missed) in [inserted, updated, (Write::Delete, Vec::from_iter(deleted))] {
                strays.extend(missed.into_iter().map(|heir| Self {
                    from: *from,
                    write,
                    with_table: *with_table,
                    heir,
                    has_rows: heirs[&heir].has_rows,
                }));
            }
        }
        Ok(strays)
    }

    /// Whether it gives a row of a moved table another primary key. Triggers seldom pass that on, and
    /// clients seldom do it.
    pub fn changes_key(&self, client: &Schema) -> bool {
        let is_key =
            client.table(self.from.0).is_some_and(|it| it.primary_key.contains(&self.from.1));
        self.with_table && self.write == Write::Update && is_key
    }

    /// The trigger that refuses it. Several columns of a moved table share one for inserts or deletes.
    fn guard(&self, client: &AppVersion) -> Entry {
        let (table, column) = column_at(&client.schema, self.from).expect("the client has it");
        let (write, value) = (self.write.keyword(), quote(&column.name));
        let mut name = format!("{HIDDEN}t{}_stray_{write}", table.id);
        let when = match self.write {
            Write::Update => {
                format!("WHEN NOT {}", same_value(&format!("NEW.{value}"), &format!("OLD.{value}")))
            }
            _ if self.with_table => String::new(),
            _ => format!("WHEN NEW.{value} IS NOT NULL"),
        };
        if !when.is_empty() {
            name += &format!("_{}", column.id);
        }
        let what = name_of(&client.schema, self.from, self.with_table).unwrap_or_default();
        let message = literal(&format!(
            "a later release put a copy in the place of {what}, so newer clients would never see this \
             write of schema version {}: update the client, or publish a version with --abandon-writes \
             {what} to let such writes stay behind",
            client.version
        ));
        let sql = format!(
            "CREATE TRIGGER {name} BEFORE {write} ON {} {when} BEGIN SELECT RAISE(ABORT, {message}); END",
            quote(&table.name)
        );
        let table_name = table.name.clone();
        Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
    }
}

/// Those of a client's moves whose writes no later release has abandoned.
pub fn unabandoned(
    app: &App,
    [newest, client]: [&AppVersion; 2],
    mut moves: Vec<Departure>,
) -> Result<Vec<Departure>> {
    let mut later = app.between(client.version.next(), newest.version);
    while let Some(version) = (!moves.is_empty()).then(|| later.next()).flatten() {
        let abandoned = Plan::abandoned_by(&version)?;
        moves.retain(|it| !abandoned.contains(&it.from));
    }
    Ok(moves)
}

/// The triggers that refuse a client's strays, and the changes of [keys] that would part a row from its copy.
pub fn guards(app: &App, versions @ [_, client]: [&AppVersion; 2]) -> Result<Vec<Entry>> {
    let guards = Stray::all(app, versions)?.into_iter().map(|it| it.guard(client));
    let guards = BTreeMap::from_iter(guards.map(|it| (it.name.clone(), it)));
    Ok(keys::guards(app, versions)?.into_iter().chain(guards.into_values()).collect())
}

/// The heirs that triggers with this access don't fill from the column.
fn missed(access: &Access, from: Place, heirs: &Heirs) -> Vec<Place> {
    let is_set = |place: &Place| access.updates.contains(place);
    let is_filled = |place: &Place, heir: &Heir| {
        // Of the columns that only may have its values, any one will do.
        let stands_in = |other: &Place| other.0 == place.0 && is_set(other);
        access.inserts.contains(&place.0)
            || is_set(place)
            || !heir.is_sure && heirs.keys().any(stands_in)
    };
    let missed = heirs.iter().filter(|it| !(access.reads.contains(&from) && is_filled(it.0, it.1)));
    missed.map(|it| *it.0).collect()
}
