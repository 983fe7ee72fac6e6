//! A withdrawal must not give the children of a table that it takes away to other rows with the same keys.
//!
//! Nothing records which rows of a copy came from which, and clients may have added, deleted and replaced
//! rows on either side. So two parents are the same only if they hold the same. Triggers between the two
//! tables prove nothing, since they may pass on only some rows.

use super::samples;
use crate::App;
use crate::copies::named;
use crate::departures::name_of;
use crate::effects::Effects;
use crate::keys::ForeignKey;
use crate::names::{INTERNAL, Names};
use crate::plan::Action;
use crate::sql::copy::{self, CopyStatement, Source};
use crate::sql::definition::{TableDefinition, is_constant};
use crate::sql::insert::Insert;
use crate::sql::{Tokens, commas, quote};
use crate::storage::Storage;
use tidewater_model::ColumnId;
use tidewater_model::schema::{Column, Schema, Table};

/// A foreign key that goes back from a table which the withdrawn version made.
pub struct Return<'a> {
    wanted: &'a Schema,
    names: Names,
    leaving: ForeignKey,
    returning: ForeignKey,
    /// The parents of those two keys.
    new: &'a Table,
    old: &'a Table,
}

impl<'a> Return<'a> {
    /// `taken` is the withdrawn version's schema, and `had` its storage.
    pub fn all([taken, wanted]: [&'a Schema; 2], [had, has]: [&Storage; 2]) -> Vec<Self> {
        let mut all = Vec::new();
        for leaving in ForeignKey::all(had).filter(|it| has.table(it.parent).is_none()) {
            let returns = |it: &ForeignKey| {
                (it.child, &it.columns) == (leaving.child, &leaving.columns)
                    && !ForeignKey::all(had).any(|kept| kept.joins_as(it))
            };
            all.extend(ForeignKey::all(has).filter(returns).filter_map(|returning| {
                let (new, old) = (taken.table(leaving.parent)?, wanted.table(returning.parent)?);
                let (names, leaving) = (Names::of(taken), leaving.clone());
                Some(Self { wanted, names, leaving, returning, new, old })
            }));
        }
        all
    }

    /// The name by which `--abandon-writes` lets the children go to whichever row has their parent's key.
    pub fn name(&self) -> Option<String> {
        name_of(self.wanted, (self.returning.child, *self.returning.columns.first()?), false)
    }

    /// Finds a child whose two parents may be different rows. It runs under the withdrawn version, which is the
    /// newest of `app` and has these effects.
    pub fn test(&self, app: &App, effects: &Effects) -> Option<Action> {
        let (new, old) = (self.new, self.old);
        // A row that is nothing but its key is the same row.
        self.values().next()?;
        let is_copy = effects.fills_from(new.id, old.id);
        let sql = is_copy.then(|| self.copying_statement(app)).flatten();
        let by_copy = sql.and_then(|sql| self.differences_from_copy(app, &sql));
        let differences = by_copy.unwrap_or_else(|| {
            let namesake = |was: &Column| Some(self.differs(named(new, &was.name)?.id, was.id));
            // The time at which a release seeded a row says nothing of which row it is.
            let is_seeded = !is_copy && effects.writes(new.id);
            let values = self.values().filter(|it| !(is_seeded && has_computed_default(old, it)));
            values.filter_map(namesake).collect()
        });
        let select = format!(
            "SELECT 1 FROM {} AS c {} {} WHERE ({})",
            quote(&self.names.table(self.leaving.child)),
            self.join(&self.leaving, "n"),
            self.join(&self.returning, "o"),
            if differences.is_empty() { "1".into() } else { differences.join(" OR ") }
        );
        let cause = format!(
            "FOREIGN KEY constraint failed: rows of {} refer to the withdrawn version's {}, and would \
             belong to other rows of the {2} that returns, or to rows with other values: delete or \
             change those first, or give their parents the same values in {2}",
            self.wanted.table(self.returning.child)?.name,
            new.name,
            old.name
        );
        Some(Action::Refuse { select, cause })
    }

    /// The old parent's columns, but for its key.
    fn values(&self) -> impl Iterator<Item = &Column> {
        self.old.columns.iter().filter(|it| !self.returning.parent_columns.contains(&it.id))
    }

    fn column(&self, alias: &str, table: &Table, id: ColumnId) -> String {
        format!("{alias}.{}", quote(&self.names.column(table.id, id)))
    }

    fn differs(&self, new: ColumnId, old: ColumnId) -> String {
        format!("{} IS NOT {}", self.column("n", self.new, new), self.column("o", self.old, old))
    }

    fn join(&self, key: &ForeignKey, alias: &str) -> String {
        let column = |table, id| quote(&self.names.column(table, id));
        let pairs = key.columns.iter().zip(&key.parent_columns).map(|(from, to)| {
            format!("{alias}.{} = c.{}", column(key.parent, *to), column(key.child, *from))
        });
        let parent = quote(&self.names.table(key.parent));
        format!("JOIN {parent} AS {alias} ON {}", Vec::from_iter(pairs).join(" AND "))
    }

    /// The release's statement that copies the old parent to the new, if just one does.
    fn copying_statement(&self, app: &App) -> Option<String> {
        let release = app.version(app.last_standing_release())?;
        let file = Tokens::new(&release.sql);
        let fills = |sql: &&str| {
            copy::target(sql, &self.old.name)
                .is_some_and(|it| it.eq_ignore_ascii_case(&self.new.name))
        };
        let statements = file.statements().into_iter().map(|it| file.text(it));
        let [sql] = Vec::from_iter(statements.filter(fills))[..] else { return None };
        Some(sql.to_owned())
    }

    /// The ways in which the new parent may differ from what that statement would make of the old one now.
    /// `None` unless it kept the keys.
    fn differences_from_copy(&self, app: &App, sql: &str) -> Option<Vec<String>> {
        let (new, old) = (self.new, self.old);
        let copy = CopyStatement::read(sql, old, new);
        let key = &self.leaving.parent_columns;
        let mut pairs = key.iter().zip(&self.returning.parent_columns);
        pairs.all(|(to, from)| copy.sources.contains(&(*to, Source::Plain(*from)))).then_some(())?;

        let (mut differences, mut computed) = (Vec::new(), Vec::new());
        for (id, source) in copy.sources.iter().filter(|it| !key.contains(&it.0)) {
            match source {
                Source::Plain(from) => differences.push(self.differs(*id, *from)),
                Source::Computed(inputs) if inputs.is_empty() => {}
                _ => computed.push(*id),
            }
        }
        if !computed.is_empty() {
            let tokens = Tokens::new(sql);
            let query = format!(
                "WITH {}({}) AS (SELECT {} FROM main.{}), {INTERNAL}copy({}) AS ({}) SELECT * FROM {INTERNAL}copy",
                quote(&old.name),
                commas(old.columns.iter().map(|it| quote(&it.name))),
                commas(old.columns.iter().map(|it| quote(&self.names.column(old.id, it.id)))),
                quote(&self.names.table(old.id)),
                commas(copy.sources.iter().map(|(id, _)| format!("c{id}"))),
                tokens.text(Insert::of(&tokens)?.source),
            );
            // It may use another table that the release went on to drop.
            samples::new_database(app, None).ok()?.ok()?.prepare(&query).ok()?;
            let same = key.iter().chain(&computed);
            let same = same.map(|id| format!("{} IS made.c{id}", self.column("n", new, *id)));
            let same = Vec::from_iter(same).join(" AND ");
            differences.push(format!("NOT EXISTS (SELECT 1 FROM ({query}) AS made WHERE {same})"));
        }
        Some(differences)
    }
}

fn has_computed_default(table: &Table, column: &Column) -> bool {
    let tokens = Tokens::new(&table.sql);
    let mut all = table.columns.iter().zip(TableDefinition::new(&tokens).columns);
    all.any(|(it, declared)| {
        it.id == column.id && declared.default(&tokens).is_some_and(|it| !is_constant(&it))
    })
}
