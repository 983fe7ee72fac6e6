//! Finds the rows whose going back would break a foreign key. One that is broken already is no concern.

use super::table::{Id, UpgradedTable, digest};
use crate::failed;
use crate::routes::json;
use rusqlite::Connection;
use std::collections::HashMap;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, TableId, Value};
use tidewater_schema::sql::{commas, quote, rowid_name};
use tidewater_schema::{DroppedKey, Effects};
use tidewater_transfer::{RowId, Since, each_row, first_row};

/// One end of a foreign key.
pub struct End<'a> {
    pub table: &'a Table,
    pub columns: Vec<&'a Column>,
}

impl<'a> End<'a> {
    /// No `columns` stand for the primary key.
    fn new(tables: &'a [Table], table: &str, columns: Vec<&str>) -> Option<Self> {
        let table = tables.iter().find(|it| it.name.eq_ignore_ascii_case(table))?;
        let named =
            |name: &&str| table.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        let key = table.primary_key.iter().map(|id| table.columns.iter().find(|it| it.id == *id));
        let columns: Option<_> =
            if columns.is_empty() { key.collect() } else { columns.iter().map(named).collect() };
        Some(Self { table, columns: columns? })
    }

    /// Whether it is the same table and columns, in whichever schema.
    pub fn is(&self, other: &End<'_>) -> bool {
        let ids = |end: &End<'_>| Vec::from_iter(end.columns.iter().map(|it| it.id));
        self.table.id == other.table.id && ids(self) == ids(other)
    }

    /// Whether a migration that wrote the table may have changed what this end holds.
    pub fn may_change(&self, effects: &Effects) -> bool {
        let id = self.table.id;
        !id.belongs_to_app()
            || effects.adds_or_removes(id)
            || self.columns.iter().any(|it| it.generated.is_some() || effects.sets(id, it.id))
    }

    fn names(&self, alias: &str) -> Vec<String> {
        self.columns.iter().map(|it| format!("{alias}.{}", quote(&it.name))).collect()
    }
}

pub struct Reference<'a> {
    pub child: End<'a>,
    pub parent: End<'a>,
}

/// What has become of the rows that a foreign key referred to before the upgrade.
#[derive(Default)]
pub struct Parents {
    pub since: Since,
    /// If the key refers to other columns than the primary key, the row that had each digest of those.
    pub holders: Option<HashMap<u64, RowId>>,
}

impl Parents {
    fn is_stranger(&self, id: RowId, referred: &[Value]) -> bool {
        let holder = self.holders.as_ref().map_or(Some(&id), |it| it.get(&digest(referred)));
        let is_kept = holder == Some(&id) && !self.since.reused.contains(&id);
        !is_kept && holder.and_then(|it| self.since.moved.get(it)) != Some(&id)
    }
}

impl<'a> Reference<'a> {
    pub fn all(
        file: &Connection,
        tables: &'a [Table],
        dropped: &[DroppedKey],
    ) -> Result<Vec<Self>> {
        let sql = "SELECT id, \"table\", \"from\", \"to\" FROM temp.pragma_foreign_key_list(?) ORDER BY id, seq";
        let (mut select, mut all) = (file.prepare(sql).map_err(failed)?, Vec::new());
        let new = |child, from, parent: &str, to: Vec<&str>| {
            let (child, parent) = (End::new(tables, child, from)?, End::new(tables, parent, to)?);
            (child.columns.len() == parent.columns.len()).then_some(Self { child, parent })
        };
        let mut declared = Vec::<(_, Vec<(i64, String, String, Option<String>)>)>::new();
        for table in tables {
            let columns = select.query_map([&table.name], |row| row.try_into()).map_err(failed)?;
            declared.push((table, columns.collect::<Result<_, _>>().map_err(failed)?));
        }
        for (table, columns) in &declared {
            for key in columns.chunk_by(|a, b| a.0 == b.0) {
                let from = key.iter().map(|it| it.2.as_str()).collect();
                let to = key.iter().filter_map(|it| it.3.as_deref()).collect();
                all.extend(new(&table.name, from, &key[0].1, to));
            }
        }
        for key in dropped {
            let (from, to) = key.columns.iter().map(|(from, to)| (&**from, &**to)).unzip();
            all.extend(new(&key.child, from, &key.parent, to));
        }
        Ok(all)
    }

    /// The rows to blame for the children that `wanted` leaves with no parent, or gives to a row that
    /// has only taken their parent's key.
    pub fn culprits(
        &self,
        [current, wanted]: [&Connection; 2],
        [children, parents]: [Option<&UpgradedTable<'_>>; 2],
        earlier: &Parents,
    ) -> Result<Vec<(TableId, Id, String)>> {
        let (child, parent) = (self.child.table, self.parent.table);
        let (from, mut found) = (self.child.names("c"), Vec::new());
        let rowid = rowid_name(parent.columns.iter().map(|it| it.name.as_str()));
        let rowid =
            rowid.filter(|_| !parent.without_rowid).map_or("0".into(), |it| format!("p.{it}"));
        let of_children = |values: &str| format!("SELECT {values} FROM {} c", quote(&child.name));
        let key = json::key_columns(parent).into_iter().map(|it| format!("p.{}", quote(&it.name)));
        let found_parent = [vec![rowid], key.collect(), self.parent.names("p")].concat();
        let values = found_parent.iter().map(|it| format!("({})", self.find_parent(it, &from)));
        let values = commas(values.chain([commas(&from), ids(children)]));
        let all = format!("{} WHERE {} NOTNULL", of_children(&values), from.join(" NOTNULL AND "));
        let former_parent = self.find_parent(&ids(parents), &vec!["?".into(); from.len()]);
        each_row(wanted, &all, |row| {
            let (id, referred) = row[..found_parent.len()].split_at(1 + parent.primary_key.len());
            // The undo itself may have made it the old row again.
            let is_back =
                || parents.map_or(Ok(false), |it| it.is_put_back([current, wanted], &id_from(id)));
            if row[0] != Value::Null
                && (!earlier.is_stranger(id_from(id).in_table(parent), referred) || is_back()?)
            {
                return Ok(());
            }
            let (values, id) = row[found_parent.len()..].split_at(from.len());
            if let Some(children) = children {
                let id = id_from(id);
                let now =
                    format!("{} WHERE {}", of_children(&commas(&from)), children.now.test(&id));
                if first_row(current, &now, id.values())?.is_none_or(|now| now != values) {
                    found.push((child.id, id, "the row that it refers to is gone".into()));
                    return Ok(());
                }
            }
            if parents.is_some() && row[0] == Value::Null {
                let id = first_row(current, &former_parent, values)?.map(|id| id_from(&id));
                found.extend(id.map(|id| (parent.id, id, "another row refers to it".into())));
            }
            Ok(())
        })?;
        Ok(found)
    }

    /// The plus leaves the comparison to the parent's affinity, as a foreign key does.
    fn find_parent(&self, selected: &str, values: &[String]) -> String {
        let to = self.parent.names("p");
        let tests = Vec::from_iter(to.iter().zip(values).map(|(to, it)| format!("{to} = +{it}")));
        let table = quote(&self.parent.table.name);
        format!("SELECT {selected} FROM {table} p WHERE {}", tests.join(" AND "))
    }
}

/// The SQL for what [`id_from`] takes.
fn ids(rows: Option<&UpgradedTable<'_>>) -> String {
    let Some(rows) = rows else { return "NULL".into() };
    let key = rows.key.iter().map(|place| quote(&rows.column(*place).name));
    commas([rows.now.rowid.to_owned()].into_iter().chain(key))
}

fn id_from(values: &[Value]) -> Id {
    Id::new(&values[0], values[1..].to_vec())
}
