//! A withdrawal must not give the children of a table that it takes away to other rows with the same keys.

use super::samples;
use crate::App;
use crate::effects::Effects;
use crate::keys::ForeignKey;
use crate::names::{INTERNAL, Names};
use crate::plan::Action;
use crate::sql::copy::{CopyStatement, Source};
use crate::sql::insert::Insert;
use crate::sql::{Tokens, commas, quote};
use crate::storage::Storage;
use tidewater_model::schema::{Column, Schema};

/// The most bytes of keys that a test lists.
const MOST_LISTED: usize = 100_000;

/// Tests for each foreign key that goes back from a table which the withdrawn version made. They run
/// under that version, which is the newest of `app`, and has the storage `had` and these effects.
pub fn tests(
    app: &App,
    [taken, wanted]: [&Schema; 2],
    [had, has]: [&Storage; 2],
    effects: &Effects,
) -> Vec<Action> {
    let mut tests = Vec::new();
    for leaving in ForeignKey::all(had).filter(|it| has.table(it.parent).is_none()) {
        let returns = |it: &ForeignKey| {
            (it.child, &it.columns) == (leaving.child, &leaving.columns)
                && !ForeignKey::all(had).any(|kept| kept.joins_as(it))
        };
        for returning in ForeignKey::all(has).filter(returns) {
            let (schemas, keys) = ([taken, wanted], [&leaving, &returning]);
            let inserted = if effects.fills_from(leaving.parent, returning.parent) {
                copied_keys(app, schemas, keys)
            } else if effects.writes(leaving.parent) {
                seeded_keys(app, taken, &leaving)
            } else {
                Some(String::new())
            };
            tests.extend(inserted.and_then(|it| test(schemas, keys, &it)));
        }
    }
    tests
}

/// A query for the keys that the release's copy would take from the old table now, if it leaves rows out.
/// `None` if it takes all, or if that can't be told.
fn copied_keys(
    app: &App,
    [taken, wanted]: [&Schema; 2],
    [leaving, returning]: [&ForeignKey; 2],
) -> Option<String> {
    let (new, old) = (taken.table(leaving.parent)?, wanted.table(returning.parent)?);
    let release = app.version(app.last_standing_release())?;
    let file = Tokens::new(&release.sql);
    let statements = file.statements().into_iter().map(|it| Tokens::new(file.text(it)));
    let inserts = statements.filter_map(|it| Some((Insert::of(&it)?, it)));
    let inserts = Vec::from_iter(inserts.filter(|it| it.0.table.eq_ignore_ascii_case(&new.name)));
    let [(insert, tokens)] = &inserts[..] else { return None };
    let copy = CopyStatement::read(tokens.sql, old, new);
    copy.filter.as_ref()?;
    let key = leaving.parent_columns.iter().zip(&returning.parent_columns).map(|(to, from)| {
        copy.sources.contains(&(*to, Source::Plain(*from))).then(|| format!("c{to}"))
    });
    let (key, names) = (key.collect::<Option<Vec<_>>>()?, Names::of(taken));
    let query = format!(
        "WITH {}({}) AS (SELECT {} FROM main.{}), {INTERNAL}copy({}) AS ({}) SELECT {} FROM {INTERNAL}copy",
        quote(&old.name),
        commas(old.columns.iter().map(|it| quote(&it.name))),
        commas(old.columns.iter().map(|it| quote(&names.column(old.id, it.id)))),
        quote(&names.table(old.id)),
        commas(copy.sources.iter().map(|(id, _)| format!("c{id}"))),
        tokens.text(insert.source.clone()),
        commas(key)
    );
    // It may use another table that the release went on to drop.
    samples::new_database(app, None).ok()?.ok()?.prepare(&query).ok()?;
    Some(query)
}

/// The parents' keys in a new database, as a `VALUES` if there are any. `None` if they can't be listed.
fn seeded_keys(app: &App, schema: &Schema, key: &ForeignKey) -> Option<String> {
    let names = Names::of(schema);
    let literal = |id: &_| format!("quote({})", quote(&names.column(key.parent, *id)));
    let select = format!(
        "SELECT ifnull('VALUES ' || group_concat('(' || {} || ')'), '') FROM {}",
        Vec::from_iter(key.parent_columns.iter().map(literal)).join(" || ',' || "),
        quote(&names.table(key.parent))
    );
    let database = samples::new_database(app, None).ok()?.ok()?;
    let keys = database.query_row(&select, [], |row| row.get::<_, String>(0));
    keys.ok().filter(|it| it.len() <= MOST_LISTED)
}

/// Finds a child whose two parents differ in a column that both tables have. The rows that the release
/// inserts itself, whose keys the query `inserted` gives, are copies or constants, and may differ.
fn test(
    [taken, wanted]: [&Schema; 2],
    [leaving, returning]: [&ForeignKey; 2],
    inserted: &str,
) -> Option<Action> {
    let names = Names::of(taken);
    let (new, old) = (taken.table(leaving.parent)?, wanted.table(returning.parent)?);
    let column = |table, id| quote(&names.column(table, id));
    let join = |key: &ForeignKey, alias: &str| {
        let pairs = key.columns.iter().zip(&key.parent_columns).map(|(from, to)| {
            format!("{alias}.{} = c.{}", column(key.parent, *to), column(key.child, *from))
        });
        let parent = quote(&names.table(key.parent));
        format!("JOIN {parent} AS {alias} ON {}", Vec::from_iter(pairs).join(" AND "))
    };
    let differs = |was: &Column| {
        let is = crate::copies::named(new, &was.name)?;
        Some(format!("n.{} IS NOT o.{}", column(new.id, is.id), column(old.id, was.id)))
    };
    let values = old.columns.iter().filter(|it| !returning.parent_columns.contains(&it.id));
    // A row that is nothing but its key is the same row.
    values.clone().next()?;
    let differences = Vec::from_iter(values.filter_map(differs));
    let mut select = format!(
        "SELECT 1 FROM {} AS c {} {} WHERE ({})",
        quote(&names.table(leaving.child)),
        join(leaving, "n"),
        join(returning, "o"),
        if differences.is_empty() { "1".into() } else { differences.join(" OR ") }
    );
    if !inserted.is_empty() {
        let key = leaving.parent_columns.iter().map(|it| format!("n.{}", column(new.id, *it)));
        select += &format!(" AND (({}) IN ({inserted})) IS NOT 1", commas(key));
    }
    let cause = format!(
        "FOREIGN KEY constraint failed: rows of {} refer to the withdrawn version's {}, and would \
         belong to other rows of the {} that returns: delete or change those first",
        wanted.table(returning.child)?.name,
        new.name,
        old.name
    );
    Some(Action::Refuse { select, cause })
}
