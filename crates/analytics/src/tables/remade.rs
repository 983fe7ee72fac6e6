//! A release can give a table's or a column's name to another. No change in the feed says so, and a
//! consumer that went on by name would keep what the old one held. Nor does a change say that a
//! virtual column is now computed otherwise, or that older rows have a value in a new column.

use std::collections::BTreeMap;
use tidewater_lake::{App, Cut, Lake, Rows, Scan};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Code, ColumnId, Result, Value};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// Refuses a scan of the changes since a snapshot at which a name that it reads meant another thing.
/// A new column counts only if the query has `named` it, so that adding one stops no consumer.
pub async fn check_names(
    lake: &Lake,
    (app, table): (&App, &Table),
    named: &[ColumnId],
    scan: &Scan,
) -> Result<()> {
    let Rows::Changes { after_snapshot: Some(after), .. } = scan.rows else { return Ok(()) };
    if after.0 == 0 || after >= scan.cut.snapshot {
        return Ok(());
    }
    let Some(then) = lake.app(&app.version.app_name, Cut::at(after)).await? else { return Ok(()) };
    let schema = &then.version.schema;
    let renamed = || schema.table(table.id).filter(|_| then.version.app == app.version.app);
    let Some(old) = schema.table_named(&table.name).or_else(renamed) else { return Ok(()) };
    let mut read = table.columns.iter().filter(|it| scan.shreds.iter().any(|s| s.column == it.id));
    let remade = match (then.version.app, old.id) == (app.version.app, table.id) {
        false => Some(format!("replaced the table {}", table.name)),
        true => read.find_map(|new| {
            let namesake = old.columns.iter().find(|old| old.name.eq_ignore_ascii_case(&new.name));
            let is_virtual = new.generated == Some(Generated::Virtual);
            let verb = match namesake.or_else(|| old.columns.iter().find(|old| old.id == new.id)) {
                Some(was) => (was.id != new.id
                    || (is_virtual && recipe(old, was) != recipe(table, new)))
                .then_some("replaced"),
                None => (named.contains(&new.id)
                    && (is_virtual || new.added_default != Value::Null))
                    .then_some("given older rows a value in"),
            };
            Some(format!("{} the column {} of {}", verb?, new.name, table.name))
        }),
    };
    remade.map_or(Ok(()), |what| {
        Err(Code::PastRetention.error(format!(
            "a release has {what} since snapshot {after}, and no change says so: read \
             the whole table again, and follow its changes from the snapshot of that reply"
        )))
    })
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
