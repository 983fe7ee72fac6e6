//! Looks in a key's index for the rows that have the new row's key by the client's types.
//!
//! The index keeps 7, `'007'` and `'7.0'` apart, so each form that the value may have is sought in turn.
//! It is of no use from the first term on that the versions compute otherwise.

use super::reading::{Reader, Row};
use super::spellings::NEXT_SPELLING;
use crate::keys::UniqueKey;
use crate::names::HIDDEN;
use crate::sql::affinity::Affinity;
use crate::sql::as_written;
use crate::storage::StoredColumn;

/// SQL for whether there is such a row. `key` has its terms in the order of its index.
pub fn seek(reader: &Reader, key: &UniqueKey) -> String {
    match key.condition() {
        Some(filter) if reader.computes_otherwise(filter) => narrow(reader, key, &[], "1"),
        filter => narrow(reader, key, key.terms(), &format!("({})", filter.unwrap_or("1"))),
    }
}

/// `within` holds for the part of the index that the terms before `terms` have led to.
fn narrow(reader: &Reader, key: &UniqueKey, terms: &[String], within: &str) -> String {
    let Some((term, rest)) = terms.split_first().filter(|it| !reader.computes_otherwise(it.0))
    else {
        return reader.exists(&format!("{within} AND {}", reader.own_conflict(key, Row::Other)));
    };
    let typed = reader.column(term).map(|it| (it, reader.types(it.0)));
    let Some(((column, collation), [_, newest])) = typed.filter(|(_, [a, b])| a != b) else {
        return narrow(reader, key, rest, &format!("{within} AND {}", reader.stored_match(term)));
    };
    let name = format!("{HIDDEN}form{}", rest.len());
    let forms = forms(reader, (column, collation), &name, within);
    let (other, form) = (reader.given(column, Row::Other), newest.stored(&as_written(&name)));
    let found =
        narrow(reader, key, rest, &format!("{within} AND {other} = {form} COLLATE {collation}"));
    // Bare, the inner `EXISTS` could become a join, in any order.
    format!("EXISTS (SELECT 1 FROM ({forms}) WHERE ifnull({found}, 0))")
}

/// A query whose column `name` has each form in which the index may hold the new row's value.
fn forms(
    reader: &Reader,
    (column, collation): (&StoredColumn, &str),
    name: &str,
    within: &str,
) -> String {
    let new = reader.own_value(column, Row::New);
    let itself = format!("SELECT +{new} AS {name}");
    match reader.types(column) {
        // The text of an infinite number is no number.
        [Affinity::Text, _] => format!(
            "{itself} UNION ALL SELECT CASE lower({new}) WHEN 'inf' THEN 9e999 \
             WHEN '-inf' THEN -9e999 ELSE {} END",
            Affinity::Numeric.stored(&new)
        ),
        [_, Affinity::Numeric] => itself,
        _ => {
            let (other, from) = (reader.given(column, Row::Other), reader.others());
            let number = Affinity::Numeric.stored(name);
            format!(
                "WITH RECURSIVE {name}s({name}) AS (SELECT '' UNION ALL SELECT (\
                   SELECT {other} || '' {from} WHERE {within} \
                   AND {other} >= {NEXT_SPELLING}({new}, {name}, '{collation}') COLLATE {collation} \
                   AND {other} < ':' COLLATE {collation} ORDER BY {other} COLLATE {collation}\
                 ) FROM {name}s WHERE {name} NOTNULL) \
                 {itself} UNION ALL SELECT {name} FROM {name}s WHERE {number} = {new}"
            )
        }
    }
}
