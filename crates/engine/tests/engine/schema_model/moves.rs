//! Random migrations and writes: each as SQL, and as what it does to the model.

use super::model::{Column, Model, Table, Type};
use rand::prelude::*;
use serde_json::{Value, json};

/// Few, so that a name often comes back as another column or table.
const COLUMN_NAMES: [&str; 7] = ["a", "b", "c", "d", "key", "value", "end"];
const TABLE_NAMES: [&str; 4] = ["jobs", "notes", "parts", "sites"];
const TYPES: [Type; 4] = [Type::Integer, Type::Real, Type::Text, Type::Blob];

pub struct Moves {
    pub random: StdRng,
    last_id: u32,
}

fn literal(value: &Value) -> String {
    value.to_string().replace('"', "'")
}

fn definition(column: &Column) -> String {
    format!("\"{}\" {:?} DEFAULT {}", column.name, column.kind, literal(&column.default))
}

fn create(name: &str, table: &Table) -> String {
    let columns: String = table.columns.iter().map(|c| format!(", {}", definition(c))).collect();
    format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY{columns})")
}

fn names<'a>(columns: impl IntoIterator<Item = &'a Column>) -> String {
    columns.into_iter().fold("id".into(), |list, column| format!("{list}, \"{}\"", column.name))
}

impl Moves {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), last_id: 0 }
    }

    fn value(&mut self) -> Value {
        let values = json!([null, 7, -3, 7.0, 1.5, "7", "007", "1.50", "pump", ""]);
        values[self.random.random_range(0..10)].clone()
    }

    fn free_name<'a>(
        &mut self,
        all: &[&str],
        taken: impl Iterator<Item = &'a String> + Clone,
    ) -> Option<String> {
        let free = all.iter().filter(|name| taken.clone().all(|taken| taken != *name));
        free.choose(&mut self.random).map(|name| name.to_string())
    }

    fn new_column(&mut self, table: &Table) -> Option<Column> {
        let name =
            self.free_name(&COLUMN_NAMES, table.columns.iter().map(|column| &column.name))?;
        self.last_id += 1;
        Some(Column {
            id: self.last_id,
            name,
            kind: *TYPES.choose(&mut self.random)?,
            default: self.value(),
        })
    }

    /// Publishes the next version in the model, and returns its SQL.
    pub fn migrate(&mut self, model: &mut Model) -> String {
        let mut tables = model.versions.last().cloned().unwrap_or_default();
        let mut script = Vec::new();
        for _ in 0..self.random.random_range(1..=3) {
            script.extend(self.change_tables(&mut tables, model));
            // The model takes each statement as a version, of which only the last stays.
            model.publish(tables.clone());
            model.versions.pop();
        }
        model.publish(tables);
        script.join(";\n")
    }

    fn change_tables(&mut self, tables: &mut Vec<Table>, model: &mut Model) -> Option<String> {
        let free = self.free_name(&TABLE_NAMES, tables.iter().map(|table| &table.name));
        let at = self.random.random_range(0..tables.len().max(1));
        match if tables.is_empty() { 0 } else { self.random.random_range(0..16) } {
            0 => {
                self.last_id += 1;
                let mut table = Table { id: self.last_id, name: free?, columns: Vec::new() };
                for _ in 0..3 {
                    let column = self.new_column(&table)?;
                    table.columns.push(column);
                }
                tables.push(table);
                tables.last().map(|table| create(&table.name, table))
            }
            1 if tables.len() > 1 => Some(format!("DROP TABLE {}", tables.remove(at).name)),
            2 => {
                let old = std::mem::replace(&mut tables[at].name, free?);
                Some(format!("ALTER TABLE {old} RENAME TO {}", tables[at].name))
            }
            3..=5 => Some(self.rebuild(&mut tables[at], model)),
            _ => self.change_column(&mut tables[at], model),
        }
    }

    fn change_column(&mut self, table: &mut Table, model: &mut Model) -> Option<String> {
        let (new, value) = (self.new_column(table), self.value());
        let at = self.random.random_range(0..table.columns.len());
        let Column { id, name, kind, .. } = table.columns[at].clone();
        let alter = format!("ALTER TABLE {}", table.name);
        Some(match self.random.random_range(0..8) {
            0 | 1 => {
                table.columns.push(new?);
                format!("{alter} ADD {}", definition(table.columns.last()?))
            }
            2 => {
                table.columns[at].name = new?.name;
                format!("{alter} RENAME \"{name}\" TO \"{}\"", table.columns[at].name)
            }
            3 if table.columns.len() > 1 => {
                table.columns.remove(at);
                format!("DROP INDEX IF EXISTS by_{id}; {alter} DROP \"{name}\"")
            }
            4 => format!("CREATE INDEX IF NOT EXISTS by_{id} ON {}(\"{name}\")", table.name),
            5 => {
                for (_, row) in model.rows_of(table.id).filter(|(key, _)| key % 2 == 0) {
                    row.values.insert(id, kind.convert(&value));
                    row.writer = None;
                }
                format!(
                    "UPDATE {} SET \"{name}\" = {} WHERE id % 2 = 0",
                    table.name,
                    literal(&value)
                )
            }
            _ => {
                let column = &mut table.columns[at];
                column.kind = *TYPES.choose(&mut self.random)?;
                column.default = if self.random.random() { value } else { column.default.clone() };
                format!("{alter} ALTER COLUMN \"{name}\" TO {}", definition(column))
            }
        })
    }

    /// As an ORM would: columns are shuffled, retyped, dropped and added, and rows may be deleted.
    fn rebuild(&mut self, table: &mut Table, model: &mut Model) -> String {
        let new = self.new_column(table).filter(|_| self.random.random());
        table.columns.shuffle(&mut self.random);
        table.columns.truncate(self.random.random_range(2..6));
        if self.random.random() {
            table.columns[0].kind = TYPES[self.random.random_range(0..4)];
        }
        let copied = names(&table.columns);
        table.columns.splice(0..0, new);
        let mut filter = "";
        if self.random.random_ratio(1, 3) {
            model.rows.retain(|key, _| key.0 != table.id || key.2 != 3);
            filter = "; DELETE FROM new_table WHERE id = 3";
        }
        format!(
            "{}; INSERT INTO new_table({copied}) SELECT {copied} FROM {name} {filter}; \
             DROP TABLE {name}; ALTER TABLE new_table RENAME TO {name}",
            create("new_table", table),
            name = table.name
        )
    }

    /// Makes a write in the model as a client of `version`, and returns its SQL.
    pub fn write(&mut self, model: &mut Model, db: usize, version: usize) -> String {
        let table =
            &model.tables(version).choose(&mut self.random).expect("one table stays").clone();
        let (id, name) = (self.random.random_range(1..=6), &table.name);
        let is_positional = self.random.random_ratio(1, 3);
        let count = if is_positional {
            table.columns.len()
        } else {
            self.random.random_range(1..=table.columns.len())
        };
        let mut columns: Vec<_> = table.columns.iter().collect();
        if !is_positional {
            columns.shuffle(&mut self.random);
        }
        let given: Vec<_> = columns[..count].iter().map(|column| (*column, self.value())).collect();
        let list = if is_positional {
            String::new()
        } else {
            format!("({})", names(columns[..count].iter().copied()))
        };
        let values = given
            .iter()
            .fold(id.to_string(), |list, (_, value)| format!("{list}, {}", literal(value)));
        let set: Vec<_> =
            given.iter().map(|(c, value)| format!("\"{}\" = {}", c.name, literal(value))).collect();
        let (set, exists) = (set.join(", "), model.rows.contains_key(&(table.id, db, id)));
        match self.random.random_range(0..8) {
            0 => {
                model.rows.remove(&(table.id, db, id));
                format!("DELETE FROM {name} WHERE id = {id}")
            }
            1 | 2 => {
                model.update(version, table, (db, id), &given);
                format!("UPDATE {name} SET {set} WHERE id = {id}")
            }
            3 | 4 => {
                let apply = if exists { Model::update } else { Model::replace };
                apply(model, version, table, (db, id), &given);
                format!(
                    "INSERT INTO {name}{list} VALUES ({values}) ON CONFLICT DO UPDATE SET {set}"
                )
            }
            _ => {
                model.replace(version, table, (db, id), &given);
                format!("REPLACE INTO {name}{list} SELECT {values}")
            }
        }
    }
}
