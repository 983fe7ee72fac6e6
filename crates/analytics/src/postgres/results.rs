//! The types that a token has seen in results or in the catalogs. A client may take a query's types
//! from a result on one connection, and run its binary `COPY`, which names no types, on another.
//!
//! Nothing says when a client has stopped counting on them, so they are kept for good. Noting each
//! query would cost each a write. So the types of its tables' columns are noted, which seldom change,
//! and a `COPY` is planned with each set of those too.

use super::listing::Relation;
use super::told::Columns;
use crate::sql::AppAt;
use crate::tables::{ColumnTypes, Listed};
use crate::{Engine, notes};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_formats::{Format, stored};
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Error, Result};

/// After this long a node looks again whether the store has a note, as it may have been put back.
const TRUSTED_TIME: Duration = Duration::from_secs(600);
const CACHED_NOTES: u64 = 16_384;
/// With how many sets of types a `COPY` is planned.
const MOST_PLANS: usize = 64;

/// A table's columns in order, in lower case. One that can't have been in the result has no type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Seen(Vec<(String, Option<Listed>)>);

/// By a table's path.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note(BTreeMap<String, Vec<Seen>>);

impl Stored for Note {
    const FORMAT: Format = stored::SEEN_TYPES;
}

/// By a table's path, the columns that a client may expect in other types than they have.
pub type Expectation = BTreeMap<String, ColumnTypes>;

/// Some tables' columns, as one token sees them now.
pub struct Sight {
    path: Path,
    tables: Vec<(String, Seen)>,
}

/// What this node knows to be noted.
pub struct Results(moka::sync::Cache<(Path, String, Seen), ()>);

impl Default for Results {
    fn default() -> Self {
        let cache = moka::sync::Cache::builder().max_capacity(CACHED_NOTES);
        Self(cache.time_to_live(TRUSTED_TIME).build())
    }
}

impl Results {
    /// A client must not learn types that aren't noted.
    pub async fn note(&self, engine: &Engine, sight: &Sight) -> Result<()> {
        let key =
            |(table, seen): &(String, Seen)| (sight.path.clone(), table.clone(), seen.clone());
        if sight.tables.iter().all(|it| self.0.contains_key(&key(it))) {
            return Ok(());
        }
        let store = &**engine.reader().lake.store();
        notes::update(store, &sight.path, |note| sight.add_to(note)).await?;
        sight.tables.iter().for_each(|it| self.0.insert(key(it), ()));
        Ok(())
    }
}

impl Seen {
    fn type_of(&self, name: &str) -> Option<Listed> {
        self.0.iter().find(|it| it.0 == name)?.1
    }

    /// Whether it has all of the other's columns in their order, and none in another type.
    fn covers(&self, other: &Self) -> bool {
        let mut own = self.0.iter();
        other.0.iter().all(|(name, of)| {
            own.find(|it| it.0 == *name)
                .is_some_and(|it| it.1.zip(*of).is_none_or(|it| it.0 == it.1))
        })
    }

    fn with_types_of(mut self, other: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, of)| *of = of.or(other.type_of(name)));
        self
    }

    /// The types that `then` has in place of these. A client of `*` knows columns by their places.
    fn changes_since(&self, then: &Self, is_by_place: bool) -> ColumnTypes {
        let is_by_place = is_by_place && then.0.len() == self.0.len();
        let changed = self.0.iter().enumerate().filter_map(|(place, (name, now))| {
            let was = if is_by_place { then.0[place].1 } else { then.type_of(name) }?;
            (was != (*now)?).then(|| (name.clone(), was))
        });
        changed.collect()
    }
}

impl Sight {
    pub fn new(
        app: &AppAt,
        caller: &Grant,
        tables: &[Relation],
        is_seen: impl Fn(&str) -> bool,
    ) -> Self {
        let seen = |table: &Relation| {
            let columns = table.columns.fields().iter().map(|field| {
                let name = field.name().to_ascii_lowercase();
                let of = Listed::sent_as(field).filter(|_| is_seen(&name));
                (name, of)
            });
            (table.path(), Seen(columns.collect()))
        };
        let path = format!("postgres/{}/{}-results", app.name(), notes::name_of(caller, None));
        Self { path: path.into(), tables: tables.iter().map(seen).collect() }
    }

    /// Sets of types that agree become one, so a note grows only when a column changes.
    fn add_to(&self, note: &mut Note) {
        for (table, seen) in &self.tables {
            let all = note.0.entry(table.clone()).or_default();
            match all.iter_mut().find(|it| it.covers(seen) || seen.covers(it)) {
                Some(known) if known.covers(seen) => *known = known.clone().with_types_of(seen),
                Some(known) => *known = seen.clone().with_types_of(known),
                None => all.push(seen.clone()),
            }
        }
    }

    /// All that a client of the token may expect of these tables, other than their types now. A
    /// connection that has itself `listed` the catalogs goes by those.
    pub async fn expectations(
        &self,
        engine: &Engine,
        listed: Option<&Self>,
        is_by_place: bool,
    ) -> Result<Vec<Expectation>> {
        let (note, _) = notes::read::<Note>(&**engine.reader().lake.store(), &self.path).await?;
        self.expectations_in(&note.unwrap_or_default(), listed, is_by_place)
    }

    fn expectations_in(
        &self,
        note: &Note,
        listed: Option<&Self>,
        is_by_place: bool,
    ) -> Result<Vec<Expectation>> {
        let mut all = vec![Expectation::new()];
        for (table, now) in &self.tables {
            let own = listed.and_then(|it| it.tables.iter().find(|it| it.0 == *table));
            let mut others = Vec::new();
            for then in note.0.get(table).into_iter().flatten() {
                let then = own.map_or(then.clone(), |own| own.1.clone().with_types_of(then));
                let changes = now.changes_since(&then, is_by_place);
                if !changes.is_empty() && !others.contains(&changes) {
                    others.push(changes);
                }
            }
            if all.len() * (others.len() + 1) > MOST_PLANS {
                return Err(refusal(&format!("many columns of {table} have changed their types")));
            }
            for mut one in all.clone() {
                for types in &others {
                    one.insert(table.clone(), types.clone());
                    all.push(one.clone());
                }
            }
        }
        Ok(all.split_off(1))
    }
}

/// Refuses a `COPY` of the columns `now`, if a client that expects those of `then` would misread it.
pub fn check_types(then: &Columns, now: &Columns) -> Result<()> {
    match now.iter().zip(then).find(|(now, then)| now.1 != then.1) {
        Some(((name, _), _)) => Err(refusal(&format!("the column {name} has changed its type"))),
        None => Ok(()),
    }
}

fn refusal(what: &str) -> Error {
    Code::BadRequest.error(format!(
        "{what} since this token was told of it, and a binary COPY names no types: cast the \
         column, or use a new token. Any client but DuckDB may instead first read the catalogs, or run \
         the query with LIMIT 0, on this connection"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use Listed::{Bigint, Double, Text};

    fn sight(columns: &[(&str, Option<Listed>)]) -> Sight {
        let seen = Seen(columns.iter().map(|(name, of)| (name.to_string(), *of)).collect());
        Sight { path: Path::default(), tables: vec![("jobs".into(), seen)] }
    }

    fn expecting(column: &str, of: Listed) -> Vec<Expectation> {
        vec![[("jobs".into(), [(column.into(), of)].into())].into()]
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        tidewater_golden::stored::<Note>("seen-types", Note::FORMAT);
    }

    #[test]
    fn old_types_count_long_after_another_client_has_seen_the_new() {
        let mut note = Note::default();
        sight(&[("price", Some(Bigint))]).add_to(&mut note);
        let with = |extra: &str| sight(&[("price", Some(Double)), (extra, Some(Text))]);
        (0..100).for_each(|release| with(&format!("extra{release}")).add_to(&mut note));
        let now = with("last");
        assert_eq!(now.expectations_in(&note, None, false), Ok(expecting("price", Bigint)));
        assert_eq!(now.expectations_in(&note, Some(&now), false), Ok(Vec::new()));
    }

    #[test]
    fn only_what_a_client_can_have_seen_counts() {
        let mut note = Note::default();
        sight(&[("id", Some(Bigint)), ("price", None)]).add_to(&mut note);
        sight(&[("id", None), ("price", None), ("note", Some(Text))]).add_to(&mut note);
        assert_eq!(note.0["jobs"].len(), 1);
        let now = sight(&[("id", Some(Bigint)), ("price", Some(Double)), ("size", Some(Bigint))]);
        assert_eq!(now.expectations_in(&note, None, false), Ok(Vec::new()));
        assert_eq!(now.expectations_in(&note, None, true), Ok(expecting("size", Text)));
    }
}
