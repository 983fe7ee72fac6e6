//! A few of the values that a tried upgrade changes, for its dry run to show.

use tidewater_engine::{App, Context, Engine, Outcome, Pages};
use tidewater_model::changes::{Change, Changes, Key, Op};
use tidewater_model::home::ChangedValue;
use tidewater_model::schema::{Column, Table};
use tidewater_model::sql::{Output, SqlRequest, Statement};
use tidewater_model::{Value, ValueRef, Version};
use tidewater_schema::sql::{commas, literal, quote, rowid_name};

const ROWS_OF_A_TABLE: usize = 3;
/// A rebuild may list rows whose values stay, so this many are looked at.
const TRIED_OF_A_TABLE: usize = 30;
const MOST_VALUES: usize = 60;
const SHOWN_BYTES: usize = 60;

pub struct Sampler<'a> {
    engine: &'a Engine,
    app: &'a App,
    /// The version that the pages have.
    from: Version,
    /// For each table, how many rows were looked at, and how many are shown.
    counts: rustc_hash::FxHashMap<tidewater_model::TableId, (usize, usize)>,
    pub values: Vec<ChangedValue>,
}

impl<'a> Sampler<'a> {
    pub fn new(engine: &'a Engine, app: &'a App, from: Version) -> Self {
        Self { engine, app, from, counts: Default::default(), values: Vec::new() }
    }

    /// `pages` are from before the changes, which bring them to `to`.
    pub fn take(&mut self, pages: &mut dyn Pages, changes: &Changes, to: Version) {
        let Some((from, to)) = self.app.version(self.from).zip(self.app.version(to)) else {
            return;
        };
        for change in changes.iter() {
            let (tried, shown) = self.counts.get(&change.table).copied().unwrap_or_default();
            if tried == TRIED_OF_A_TABLE
                || shown == ROWS_OF_A_TABLE
                || self.values.len() >= MOST_VALUES
            {
                continue;
            }
            let Some(table) = to.schema.table(change.table) else { continue };
            let old = from.schema.table(change.table).filter(|_| change.op != Op::Insert);
            let values = match old {
                Some(old) => {
                    self.read(pages, old, change.key).map(|row| describe(table, &change, &row))
                }
                None => Some(describe(table, &change, &[])),
            };
            let values = values.unwrap_or_default();
            self.counts.insert(change.table, (tried + 1, shown + usize::from(!values.is_empty())));
            self.values.extend(values);
        }
    }

    fn read<'t>(
        &self,
        pages: &mut dyn Pages,
        table: &'t Table,
        key: Key<'_>,
    ) -> Option<Vec<(&'t Column, Value)>> {
        let name = |id| table.columns.iter().find(|it| it.id == id).map(|it| quote(&it.name));
        let (names, key): (Vec<_>, Vec<_>) = match key {
            Key::Rowid(rowid) => {
                let name = rowid_name(table.columns.iter().map(|it| it.name.as_str()))?;
                (vec![name.into()], vec![Value::Integer(rowid)])
            }
            Key::Primary(key) => (
                table.primary_key.iter().copied().filter_map(name).collect(),
                ValueRef::decode_all(key).map(ValueRef::to_value).collect(),
            ),
        };
        let columns = Vec::from_iter(table.columns.iter().filter(|it| it.generated.is_none()));
        let selected = commas(columns.iter().map(|it| quote(&it.name)));
        let sql = format!(
            "SELECT {selected} FROM {} WHERE {} = ?",
            quote(&table.name),
            names.join(" = ? AND ")
        );
        let context = Context { failed_upgrade: true, ..Context::new(pages, Some(self.app)) };
        let Outcome::Done(done) =
            self.engine.run(&SqlRequest::single(Statement::new(sql, key)), context)
        else {
            return None;
        };
        let [Ok(Output::Execute(rows))] = &done.results[..] else { return None };
        Some(columns.into_iter().zip(rows.to_vecs().pop()?).collect())
    }
}

/// An update gives each value that differs, and an insert or a delete its whole row.
fn describe(table: &Table, change: &Change<'_>, old: &[(&Column, Value)]) -> Vec<ChangedValue> {
    let before = |id| old.iter().find(|it| it.0.id == id).map(|it| it.1.as_ref());
    let after = |id| change.row.fields().find(|it| it.0 == id).map(|it| it.1);
    let key = match (change.key, &table.primary_key[..]) {
        (Key::Rowid(rowid), []) => rowid.to_string(),
        (_, key) => commas(key.iter().filter_map(|id| after(*id).or(before(*id))).map(shown)),
    };
    let value = |column, before, after| ChangedValue {
        table: table.name.clone(),
        key: key.clone(),
        column,
        before,
        after,
    };
    let row = |values: Vec<String>| Some(format!("({})", cut(commas(values).as_bytes())));
    let columns = table.columns.iter().filter(|it| it.generated.is_none());
    let cell = |column: &Column| {
        let (was, is) =
            (before(column.id).unwrap_or(column.added_default.as_ref()), after(column.id)?);
        (was != is).then(|| value(Some(column.name.clone()), Some(shown(was)), Some(shown(is))))
    };
    match change.op {
        Op::Insert => {
            vec![value(None, None, row(columns.filter_map(|it| after(it.id)).map(shown).collect()))]
        }
        Op::Delete => {
            vec![value(None, row(old.iter().map(|it| shown(it.1.as_ref())).collect()), None)]
        }
        Op::Update => columns.filter_map(cell).take(MOST_VALUES).collect(),
    }
}

fn shown(value: ValueRef<'_>) -> String {
    match value {
        ValueRef::Null => "NULL".into(),
        ValueRef::Integer(integer) => integer.to_string(),
        ValueRef::Real(real) => format!("{real:?}"),
        ValueRef::Text(text) => literal(&cut(text)),
        ValueRef::Blob(blob) => format!("a blob of {} bytes", blob.len()),
    }
}

fn cut(text: &[u8]) -> String {
    let start = String::from_utf8_lossy(&text[..text.len().min(SHOWN_BYTES)]);
    match text.len() > SHOWN_BYTES {
        true => format!("{}…", start.trim_end_matches(char::REPLACEMENT_CHARACTER)),
        false => start.into(),
    }
}
