//! `GET /v1/history/DB/diff?from=MOMENT&to=MOMENT&table=NAME&limit=200`
//!
//! What differs between two moments, cell by cell. The reply is `{"from", "to", "schema", "tables"}`.
//!
//! `schema` lists what became of tables, columns and other objects, each as a sentence. `tables`
//! has each table whose rows differ, as `{"table", "columns", "key_columns", "inserted", "updated",
//! "deleted", "rows", "truncated"}`. The counts are whole, but `rows` has at most `limit`. A row is
//! `{"op", "key", "rowid", "before", "after", "changed"}`: `before` and `after` line up with
//! `columns` or are null, and `changed` has the places in `columns` where an update differs.
//!
//! Rows are paired by their primary key, or by rowid if they have none.
//! A renamed table or column is compared with its old self, and so is a rebuilt one of the same name.

use super::pairing::Pairing;
use super::{At, json};
use crate::{History, Shared, items, tables};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_control::Segments;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::schema::{Column, Object, Table};
use tidewater_model::{Code, Result};

pub(super) const MOST_ROWS: usize = 100_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    from: At,
    to: Option<At>,
    table: Option<String>,
    limit: Option<usize>,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<Json<Value>> {
    let (from, to) = tokio::try_join!(
        history.named(&name, Some(options.from)),
        history.named(&name, options.to)
    )?;
    let limit = options.limit.unwrap_or(200).min(MOST_ROWS);
    let compare = move |shared: &Shared| {
        Diff { shared, from: &from, to: &to, limit, room: json::LISTED_BYTES }.all(options.table)
    };
    history.on_thread(compare).await.map(Json)
}

/// What became of tables, columns and other objects between two states, each as a sentence.
pub(super) fn schema_changes(
    shared: &Shared,
    from: &Database,
    to: &Database,
) -> Result<Vec<String>> {
    let diff = Diff { shared, from, to, limit: 0, room: 0 };
    let ((old, old_objects), (new, new_objects)) = (diff.schema(from)?, diff.schema(to)?);
    let pairs = pair_up(&old, &new, from.db == to.db);
    let objects = describe_objects(&old_objects, &new_objects);
    Ok(pairs.iter().flat_map(Pair::describe).chain(objects).collect())
}

struct Diff<'a> {
    shared: &'a Shared,
    from: &'a Database,
    to: &'a Database,
    limit: usize,
    room: usize,
}

/// One table at both moments. It exists at one of them at least.
struct Pair<'a> {
    old: Option<&'a Table>,
    new: Option<&'a Table>,
    /// Whether ids mean the same at both.
    same: bool,
}

impl Diff<'_> {
    fn all(mut self, only: Option<String>) -> Result<Value> {
        let ((old, old_objects), (new, new_objects)) =
            (self.schema(self.from)?, self.schema(self.to)?);
        let mut pairs = pair_up(&old, &new, self.from.db == self.to.db);
        let mut sentences = Vec::new();
        match only {
            Some(name) => {
                let is_it = |table: Option<&Table>| {
                    table.is_some_and(|t| t.name.eq_ignore_ascii_case(&name))
                };
                pairs.retain(|pair| is_it(pair.old) || is_it(pair.new));
                if pairs.is_empty() {
                    return Err(
                        Code::NotFound.error(format!("there is no table {name} at either moment"))
                    );
                }
            }
            None => sentences = describe_objects(&old_objects, &new_objects),
        }
        let sentences: Vec<_> = pairs.iter().flat_map(Pair::describe).chain(sentences).collect();
        let tables = pairs.iter().filter_map(|pair| self.table(pair).transpose());
        let tables = tables.collect::<Result<Vec<_>>>()?;
        let (from, to) = (json::state(self.from), json::state(self.to));
        Ok(json!({"from": from, "to": to, "schema": sentences, "tables": tables}))
    }

    fn schema(&self, database: &Database) -> Result<(Vec<Table>, Vec<Object>)> {
        let release = self.shared.release(database.app, database.version)?;
        let app = release.app.as_ref();
        let objects =
            tables::schemas(app, database).flat_map(|schema| schema.objects.iter().cloned());
        Ok((tables::visible(app, database), objects.collect()))
    }

    /// Asking for changes is much cheaper than reading the table twice.
    fn is_untouched(&self, pair: &Pair<'_>) -> bool {
        let (Some(table), true) = (pair.new, pair.same) else { return false };
        let mut both = [self.from, self.to];
        both.sort_by_key(|state| state.position());
        items(self.shared.lake.changes(both[0], both[1], table.id)).next().is_none()
    }

    fn table(&mut self, pair: &Pair<'_>) -> Result<Option<Value>> {
        if self.is_untouched(pair) {
            return Ok(None);
        }
        let table = pair.new.or(pair.old).expect("a table at one moment");
        let (columns, key) = (json::stored_columns(table), json::key_columns(table));
        let old_columns = pair.as_before(&columns);
        let place = |key: &Column| columns.iter().position(|column| column.id == key.id);
        let key_places: Vec<_> = key.iter().filter_map(place).collect();
        let rows = |state, table: Option<&Table>| {
            table.map(|table| items(self.shared.lake.rows(state, table.id))).into_iter().flatten()
        };
        let (mut counts, mut listed) = ([0u64; 3], Vec::new());
        let pairing = Pairing {
            shared: self.shared,
            columns: [&old_columns, &columns],
            key: &key_places,
            is_stored_by_key: pair.is_stored_by_key(),
        };
        pairing.run(rows(self.from, pair.old), rows(self.to, pair.new), |[old, new]| {
            let (op, row) = match (&old, &new) {
                (None, Some(row)) => (Op::Insert, row),
                (Some(old), Some(row))
                    if !json::changed(Some(&old.values), Some(&row.values)).is_empty() =>
                {
                    (Op::Update, row)
                }
                (Some(row), None) => (Op::Delete, row),
                _ => return,
            };
            counts[op as usize] += 1;
            if listed.len() < self.limit && self.room > 0 {
                let key = Vec::from_iter(key_places.iter().map(|place| row.values[*place]));
                let [before, after] = [&old, &new].map(|it| it.as_ref().map(|it| &it.values[..]));
                let change = json::difference(op, &key, row.rowid, before, after);
                self.room = self.room.saturating_sub(change.to_string().len());
                listed.push(change);
            }
        })?;
        let ([inserted, updated, deleted], total) = (counts, counts.iter().sum::<u64>());
        Ok((total > 0).then(|| {
            json!({
                "table": table.name,
                "columns": json::names(&columns),
                "key_columns": json::key_names(&key),
                "inserted": inserted,
                "updated": updated,
                "deleted": deleted,
                "truncated": total > listed.len() as u64,
                "rows": listed,
            })
        }))
    }
}

fn pair_up<'a>(old: &'a [Table], new: &'a [Table], same_database: bool) -> Vec<Pair<'a>> {
    let with_id =
        |tables: &'a [Table], id| tables.iter().find(|table| same_database && table.id == id);
    let mut gone: Vec<_> = old.iter().filter(|table| with_id(new, table.id).is_none()).collect();
    let mut pairs = Vec::new();
    for table in new {
        let same = with_id(old, table.id);
        let namesake = gone.iter().position(|gone| gone.name.eq_ignore_ascii_case(&table.name));
        let old = same.or_else(|| namesake.map(|place| gone.remove(place)));
        pairs.push(Pair { old, new: Some(table), same: same.is_some() });
    }
    pairs.extend(gone.into_iter().map(|old| Pair { old: Some(old), new: None, same: false }));
    pairs
}

impl Pair<'_> {
    /// Whether the lake's order brings each primary key together with itself, or is all there is to
    /// go by, because the old rows lack the key.
    fn is_stored_by_key(&self) -> bool {
        let (Some(old), Some(new)) = (self.old, self.new) else { return true };
        let is_stored_by = |table: &Table| table.without_rowid || json::is_keyed_by_rowid(table);
        let is_new = |key: &Column| self.counterpart(key, &old.columns).is_none();
        (self.same && old.sql == new.sql && is_stored_by(new))
            || json::key_columns(new).iter().any(is_new)
    }

    fn counterpart<'c>(&self, column: &Column, among: &'c [Column]) -> Option<&'c Column> {
        among.iter().find(|other| match self.same {
            true => other.id == column.id,
            false => other.name.eq_ignore_ascii_case(&column.name),
        })
    }

    /// What to ask an old row for, to line it up with these columns.
    fn as_before(&self, columns: &[Column]) -> Vec<Column> {
        let old = self.old.map_or(&[][..], |table| &table.columns);
        let before = |column: &Column| match self.counterpart(column, old) {
            Some(old) => old.clone(),
            None if self.same => column.clone(),
            // No row has a column of id zero, so this reads as its default.
            None => Column { id: Default::default(), ..column.clone() },
        };
        columns.iter().map(before).collect()
    }

    fn describe(&self) -> Vec<String> {
        let (old, new) = match (self.old, self.new) {
            (Some(old), Some(new)) => (old, new),
            (Some(old), None) => return vec![format!("Table {} was dropped", old.name)],
            (None, new) => {
                return new
                    .map(|new| format!("Table {} was created", new.name))
                    .into_iter()
                    .collect();
            }
        };
        let (table, mut sentences) = (&new.name, Vec::new());
        if old.name != new.name {
            sentences.push(format!("Table {} was renamed to {table}", old.name));
        }
        for was in old.columns.iter().filter(|was| self.counterpart(was, &new.columns).is_none()) {
            sentences.push(format!("Column {table}.{} was dropped", was.name));
        }
        for column @ Column { name, declared_type, .. } in &new.columns {
            let Some(was) = self.counterpart(column, &old.columns) else {
                sentences.push(format!("Column {table}.{name} was added"));
                continue;
            };
            if was.name != *name {
                sentences.push(format!("Column {table}.{} was renamed to {name}", was.name));
            }
            if was.declared_type != *declared_type {
                sentences.push(format!("Column {table}.{name} was retyped to {declared_type}"));
            }
        }
        sentences
    }
}

fn describe_objects(old: &[Object], new: &[Object]) -> Vec<String> {
    let among =
        |objects: &[Object], object: &Object| objects.iter().any(|other| other.name == object.name);
    let sentence = |object: &Object, verb| {
        let kind = format!("{:?}", object.kind).replace("VirtualTable", "Virtual table");
        format!("{kind} {} was {verb}", object.name)
    };
    let dropped =
        old.iter().filter(|object| !among(new, object)).map(|object| sentence(object, "dropped"));
    let differing = new.iter().filter(|object| !old.contains(object));
    let made = differing
        .map(|object| sentence(object, if among(old, object) { "changed" } else { "created" }));
    dropped.chain(made).collect()
}
