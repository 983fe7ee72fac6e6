//! A withdrawal must not give the children of a table that it takes away to other rows with the same keys.

use crate::effects::Effects;
use crate::keys::ForeignKey;
use crate::names::Names;
use crate::plan::Action;
use crate::sql::quote;
use crate::storage::Storage;
use tidewater_model::schema::{Column, Schema};

/// Tests for each foreign key that goes back from a table which the withdrawn version made. They run
/// under that version, which has the storage `had` and these effects.
pub fn tests(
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
        // The rows of a copy count as the original's, whatever has been written to them since.
        let is_copied = |it: &ForeignKey| effects.fills_from(leaving.parent, it.parent);
        let returning = ForeignKey::all(has).filter(|it| returns(it) && !is_copied(it));
        tests.extend(returning.filter_map(|it| test([taken, wanted], [&leaving, &it])));
    }
    tests
}

/// Finds a child whose two parents differ in a column that both tables have. They don't if the release
/// has only filled a table of constants again.
fn test([taken, wanted]: [&Schema; 2], [leaving, returning]: [&ForeignKey; 2]) -> Option<Action> {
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
    let select = format!(
        "SELECT 1 FROM {} AS c {} {} WHERE {}",
        quote(&names.table(leaving.child)),
        join(leaving, "n"),
        join(returning, "o"),
        if differences.is_empty() { "1".into() } else { differences.join(" OR ") }
    );
    let cause = format!(
        "FOREIGN KEY constraint failed: rows of {} refer to the withdrawn version's {}, and would \
         belong to other rows of the {} that returns: delete or change those first",
        wanted.table(returning.child)?.name,
        new.name,
        old.name
    );
    Some(Action::Refuse { select, cause })
}
