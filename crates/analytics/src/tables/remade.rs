//! A release can give a table's or a column's name to another. No change in the feed says so, and a
//! consumer that went on by name would keep what the old one held. Nor does a change say that a
//! virtual column is now computed otherwise, or that older rows have a value in a new column.

use crate::sql::Words;
use std::collections::BTreeMap;
use tidewater_lake::{App, Cut, Lake, Rows, Scan};
use tidewater_model::schema::{AppVersion, Column, Generated, Table};
use tidewater_model::{Code, ColumnId, Result, Value, Version};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// What a query that may follow the feed expects of one table.
#[derive(Clone, Default)]
pub struct Follower {
    /// The columns whose values in older rows it counts on.
    wanted: Vec<ColumnId>,
    /// Whether it has a lower bound on `_snapshot` that is known only as it runs.
    pub computes_bound: bool,
}

impl Follower {
    /// One that only looks at every column goes on when another is added. A replay needs `_seq`.
    pub fn of(table: &Table, words: &Words) -> Self {
        let replays_all = words.takes_any && words.may_name_column("_seq");
        let is_wanted =
            |it: &&Column| replays_all || words.may_name_column(&it.name.to_ascii_lowercase());
        let wanted = table.columns.iter().filter(is_wanted).map(|it| it.id).collect();
        Self { wanted, computes_bound: words.computes_bound }
    }

    /// Refuses a scan of the changes since a snapshot at which a name that it reads meant another
    /// thing. A computed bound may be any snapshot that the scan reaches back to.
    pub async fn check_names(
        &self,
        lake: &Lake,
        app: &App,
        table: &Table,
        scan: &Scan,
    ) -> Result<()> {
        let Rows::Changes { after_snapshot, .. } = scan.rows else { return Ok(()) };
        let (now, mut oldest) = (&app.version, Version(1));
        if let Some(after) = after_snapshot.filter(|it| it.0 > 0) {
            if after >= scan.cut.snapshot {
                return Ok(());
            }
            if let Some(then) = lake.app(&now.app_name, Cut::at(after)).await? {
                if let Some(what) = self.remade(&then.version, now, table, scan) {
                    return Err(Code::PastRetention.error(format!(
                        "a release has {what} since snapshot {after}, and no change says so: read \
                         the whole table again, and follow its changes from the snapshot of that reply"
                    )));
                }
                if then.version.app == now.app {
                    oldest = then.version.version;
                }
            }
        }
        if !self.computes_bound {
            return Ok(());
        }
        for version in (oldest.0..now.version.0).rev().map(Version) {
            if let Some(what) =
                self.remade(&*lake.version(now.app, version).await?, now, table, scan)
            {
                return Err(Code::PastRetention.error(format!(
                    "a release has {what} since version {version}, and no change says so. A lower \
                     bound from a subquery or a join may be older than that: give the bound on \
                     _snapshot as a constant or a parameter"
                )));
            }
        }
        Ok(())
    }

    /// What has been done, since `then`, to the table or to a column that the scan reads.
    fn remade(
        &self,
        then: &AppVersion,
        now: &AppVersion,
        table: &Table,
        scan: &Scan,
    ) -> Option<String> {
        let renamed = || then.schema.table(table.id).filter(|_| then.app == now.app);
        let old = then.schema.table_named(&table.name).or_else(renamed)?;
        if (then.app, old.id) != (now.app, table.id) {
            return Some(format!("replaced the table {}", table.name));
        }
        let mut read =
            table.columns.iter().filter(|it| scan.shreds.iter().any(|s| s.column == it.id));
        read.find_map(|new| {
            let namesake = old.columns.iter().find(|old| old.name.eq_ignore_ascii_case(&new.name));
            let is_virtual = new.generated == Some(Generated::Virtual);
            let verb = match namesake.or_else(|| old.columns.iter().find(|old| old.id == new.id)) {
                Some(was) => (was.id != new.id
                    || (is_virtual && recipe(old, was) != recipe(table, new)))
                .then_some("replaced"),
                None => (self.wanted.contains(&new.id)
                    && (is_virtual || new.added_default != Value::Null))
                    .then_some("given older rows a value in"),
            };
            Some(format!("{} the column {} of {}", verb?, new.name, table.name))
        })
    }
}

/// All that a generated column's values follow from: for itself and each column that it reads, the
/// affinity, the collation and the formula. Ids stand for names, so a rename changes nothing.
fn recipe(table: &Table, column: &Column) -> BTreeMap<ColumnId, (Affinity, Vec<String>)> {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let (mut recipe, mut left) = (BTreeMap::new(), vec![column]);
    while let Some(column) = left.pop() {
        if recipe.contains_key(&column.id) {
            continue;
        }
        let own = definition.columns.iter().find(|it| tokens.names(it.span.start, &column.name));
        let clause = |kind| own.and_then(|it| it.clause(kind));
        let collation = clause(ClauseKind::Collate).map(|it| tokens.name(it.end - 1));
        let mut words = vec![collation.unwrap_or_default().to_ascii_lowercase()];
        let open =
            clause(ClauseKind::Generated).and_then(|mut it| it.find(|at| tokens.is(*at, "(")));
        for at in open.map(|open| tokens.inside(open)).unwrap_or_default() {
            let input = table.columns.iter().find(|it| tokens.names(at, &it.name));
            words.push(match input.filter(|_| may_be_column(&tokens, at)) {
                _ if tokens.is_literal(at) => tokens.word(at).into(),
                Some(input) => {
                    left.push(input);
                    format!("#{}", input.id)
                }
                // In double quotes, what names no column is text.
                None if tokens.word(at).starts_with('"') => tokens.word(at).into(),
                None => tokens.word(at).to_ascii_lowercase(),
            });
        }
        recipe.insert(column.id, (Affinity::of(&column.declared_type, definition.strict), words));
    }
    recipe
}

/// A formula's word is no column if it names a function, a type or a collation, or follows an operand.
fn may_be_column(tokens: &Tokens, at: usize) -> bool {
    let follows_operand = tokens.is_identifier(at - 1) || tokens.is_literal(at - 1);
    !(tokens.is(at + 1, "(") || tokens.follows(at, &["AS", "COLLATE", ")"]) || follows_operand)
}
