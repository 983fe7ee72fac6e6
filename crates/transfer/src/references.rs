//! Keeps foreign keys whole when only some of a database goes back.
//!
//! A restore writes with foreign keys off, so it checks them itself. It blames only what it would
//! break: a reference that was broken at the moment, or is broken now, is not its concern.

use crate::contents::{self, first_row};
use crate::rows::ComparedTable;
use crate::{Restore, is_same, same_row, unreadable};
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::{Code, Result, Value, Version};
use tidewater_schema::sql::{commas, quote};
use tidewater_schema::{DroppedKey, HIDDEN};

/// The key's number, the parent, the child's column, and the parent's unless it is its primary key's.
type KeyColumn = (i64, String, String, Option<String>);

/// One foreign key.
pub struct Reference {
    pub child: ComparedTable,
    /// Takes the key of a child's row, and gives the columns that refer, which may be generated.
    referring: String,
    pub parent: String,
    /// The parent in each file, unless that lacks the table or its columns.
    pub then: Option<Parent>,
    now: Option<Parent>,
    /// The moment had no such key, or had it under other names. Each file is whole then.
    pub is_new: bool,
    /// The last version that has it, if only older clients do.
    last_in: Option<Version>,
}

pub struct Parent {
    pub rows: ComparedTable,
    by_reference: String,
    /// Whether a key or an index makes those columns unique, as SQLite demands of a parent.
    is_unique: bool,
}

impl Parent {
    fn new(file: &Connection, key: &[KeyColumn]) -> Result<Option<Self>> {
        let sql = "SELECT name FROM sqlite_schema
                   WHERE type = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE";
        let name = file.query_row(sql, [&key[0].1], |row| row.get::<_, String>(0)).optional();
        let Some(name) = name.map_err(unreadable)? else { return Ok(None) };
        let (rows, generated) =
            (ComparedTable::new(file, &name)?, contents::columns(file, &name)?.1);
        let own_key: Vec<_> =
            rows.primary_key.iter().map(|at| &rows.columns[at - rows.rowids()]).collect();
        let find = |name: &String| {
            rows.columns.iter().chain(&generated).find(|it| it.eq_ignore_ascii_case(name))
        };
        let to: Option<Vec<_>> = match key[0].3 {
            None => Some(own_key.clone()),
            Some(_) => key.iter().map(|it| find(it.3.as_ref()?)).collect(),
        };
        let Some(to) = to.filter(|to| to.len() == key.len()) else { return Ok(None) };
        let by_reference = rows.sql.select_where(to.iter().map(|it| quote(it)));
        let sql = "SELECT i.name, c.name FROM temp.pragma_index_list(?) i, temp.pragma_index_info(i.name) c
                   WHERE i.\"unique\" AND NOT i.partial ORDER BY 1";
        let read = || file.prepare(sql)?.query_map([&name], |row| row.try_into())?.collect();
        let indexed: rusqlite::Result<Vec<(String, Option<String>)>> = read();
        let is_it = |index: &[(String, Option<String>)]| {
            index.len() == to.len()
                && index.iter().all(|it| it.1.as_ref().is_some_and(|it| to.contains(&it)))
        };
        let is_unique =
            to == own_key || indexed.map_err(unreadable)?.chunk_by(|a, b| a.0 == b.0).any(is_it);
        Ok(Some(Self { rows, by_reference, is_unique }))
    }
}

/// The rows that one reference leads to.
pub struct Parents {
    pub then: Option<Vec<Value>>,
    has_one_now: bool,
    /// The one that it has now only took the other's key.
    is_stranger: bool,
    /// Whether it needs one, though it had none by that key.
    is_needed: bool,
}

impl Parents {
    /// Whether a row that comes back would lack the parent that it had.
    pub fn is_gone(&self) -> bool {
        (self.then.is_some() || self.is_needed) && (!self.has_one_now || self.is_stranger)
    }
}

impl Restore<'_> {
    /// A table's foreign keys to the parents that are `picked`, as `file` defines them.
    pub(crate) fn references(
        &self,
        (file, child): (&Connection, &str),
        picked: impl Fn(&str) -> bool,
    ) -> Result<Vec<Reference>> {
        let sql = "SELECT id, \"table\", \"from\", \"to\" FROM temp.pragma_foreign_key_list(?) ORDER BY id, seq";
        let read = |file: &Connection| -> rusqlite::Result<Vec<KeyColumn>> {
            file.prepare(sql)?.query_map([child], |row| row.try_into())?.collect()
        };
        let then = read(self.wanted).map_err(unreadable)?;
        let was_there = |column: &KeyColumn| {
            then.iter().any(|it| (&it.1, &it.2, &it.3) == (&column.1, &column.2, &column.3))
        };
        let reference = |key: &[KeyColumn]| {
            Ok(Reference {
                is_new: !key.iter().all(was_there),
                ..self.reference((file, child), key)?
            })
        };
        let columns = read(file).map_err(unreadable)?;
        columns.chunk_by(|a, b| a.0 == b.0).filter(|key| picked(&key[0].1)).map(reference).collect()
    }

    fn reference(
        &self,
        (file, child): (&Connection, &str),
        key: &[KeyColumn],
    ) -> Result<Reference> {
        let child = ComparedTable::new(file, child)?;
        Ok(Reference {
            referring: child.sql.select_of(&commas(key.iter().map(|it| quote(&it.2)))),
            child,
            parent: key[0].1.clone(),
            then: Parent::new(self.wanted, key)?,
            now: Parent::new(self.current, key)?,
            is_new: false,
            last_in: None,
        })
    }

    /// As [`Self::references`], with the keys that only older clients have.
    pub(crate) fn references_of_any_version(
        &self,
        (file, child): (&Connection, &str),
        picked: impl Fn(&str) -> bool,
    ) -> Result<Vec<Reference>> {
        let mut references = self.references((file, child), &picked)?;
        for key in self.since.dropped_keys.iter().filter(|it| it.child == child) {
            if picked(&key.parent) {
                references.push(self.dropped_reference(file, key)?);
            }
        }
        Ok(references)
    }

    fn dropped_reference(&self, file: &Connection, key: &DroppedKey) -> Result<Reference> {
        let column =
            |(from, to): &(String, String)| (0, key.parent.clone(), from.clone(), Some(to.clone()));
        let columns = Vec::from_iter(key.columns.iter().map(column));
        let reference = self.reference((file, &key.child), &columns)?;
        Ok(Reference { last_in: Some(key.last_known.0), ..reference })
    }

    /// For a parent that is put back, while older clients have children of it that newer ones don't see.
    pub(crate) fn check_dropped_children(&self, parent: &str) -> Result<()> {
        let keys = self.since.dropped_keys.iter();
        for key in keys.filter(|it| it.parent == parent && !self.scope.has(&it.child)) {
            let (version, name) = &key.last_known;
            self.dropped_reference(self.current, key)?.refuse_orphans(self, &|| {
                format!(
                    "in schema version {version}, some rows of {name} refer to rows that {parent} \
                     didn't have then, so nothing was changed: add --only-deleted, or restore the \
                     whole database, or retire that version"
                )
            })?;
        }
        Ok(())
    }
}

/// A table that only older versions have is stored under a name that nobody knows.
pub fn shown(table: &str) -> &str {
    if table.starts_with(HIDDEN) { "a dropped table" } else { table }
}

impl Reference {
    fn values(&self, file: &Connection, child: &[Value]) -> Result<Option<Vec<Value>>> {
        first_row(file, &self.referring, &self.child.sql.key_of(child))
    }

    /// For a row of the child that is in `file`.
    pub fn parents(
        &self,
        restore: &Restore<'_>,
        file: &Connection,
        child: &[Value],
    ) -> Result<Parents> {
        let values = self.values(file, child)?;
        let find = |parent: &Option<Parent>, file| match (parent, &values) {
            (Some(parent), Some(values)) => first_row(file, &parent.by_reference, values),
            _ => Ok(None),
        };
        let (then, now) = (find(&self.then, restore.wanted)?, find(&self.now, restore.current)?);
        let is_stranger =
            match (self.then.as_ref().zip(then.as_ref()), self.now.as_ref().zip(now.as_ref())) {
                (Some((Parent { rows: old, .. }, was)), Some((Parent { rows: new, .. }, is))) => {
                    let differs = |(name, value): (&String, &Value)| {
                        let place = new.columns.iter().position(|it| it == name);
                        place.is_some_and(|at| {
                            !is_same(value.as_ref(), is[new.rowids() + at].as_ref())
                        })
                    };
                    let [then, now] = [old.id_of(was), new.id_of(is)];
                    let is_kept = then == now && !restore.since.is_reused(new, is);
                    !(is_kept || restore.since.moved.get(&then) == Some(&now))
                        && old.columns.iter().zip(&was[old.rowids()..]).any(differs)
                }
                // The parent had another name at the moment.
                (None, Some((new, is))) => restore.since.reused.contains(&new.rows.id_of(is)),
                _ => false,
            };
        let is_needed = self.is_new && values.is_some_and(|values| !values.contains(&Value::Null));
        Ok(Parents { then, has_one_now: now.is_some(), is_stranger, is_needed })
    }

    /// For a row that is put back, while its parent's table stays as it is.
    pub fn check_parent(&self, restore: &Restore<'_>, child: &[Value]) -> Result<()> {
        // Newer clients can't mend a dropped key that is broken already.
        if !self.parents(restore, restore.wanted, child)?.is_gone()
            || self.last_in.is_some() && self.is_as_then(restore, child)
        {
            return Ok(());
        }
        let (child, parent) = (&self.child.name, shown(&self.parent));
        let first = match parent == self.parent {
            true => format!("{parent} first, or "),
            false => String::new(),
        };
        let (within, retire) = self.last_in.map_or_else(Default::default, |version| {
            (format!("in schema version {version}, "), ", or retire that version")
        });
        Err(Code::Conflict.error(format!(
            "{within}some rows that {child} had then refer to rows of {parent} that are gone, so \
             nothing was changed: restore {first}the whole database{retire}"
        )))
    }

    /// Whether both files have this row of the child, and it refers by the same values.
    fn is_as_then(&self, restore: &Restore<'_>, row: &[Value]) -> bool {
        let [then, now] =
            [restore.wanted, restore.current].map(|it| self.values(it, row).ok().flatten());
        !restore.since.is_reused(&self.child, row)
            && then.zip(now).is_some_and(|(then, now)| same_row(&then, &now))
    }

    /// For a parent that is put back, while the child's table stays as it is.
    pub fn check_children(&self, restore: &Restore<'_>) -> Result<()> {
        let is_sound = |parent: &Option<Parent>| parent.as_ref().is_some_and(|it| it.is_unique);
        let (child, parent) = (&self.child.name, &self.parent);
        if is_sound(&self.now) && !is_sound(&self.then) {
            return Err(Code::Conflict.error(format!(
                "{child} refers to a unique key that {parent} didn't have then, so nothing was \
                 changed: add --only-deleted, or restore the whole database"
            )));
        }
        self.refuse_orphans(restore, &|| {
            format!(
                "some rows of {child} refer to rows that {parent} didn't have then, so nothing \
                 was changed: add --only-deleted, or restore {child} first, or the whole database"
            )
        })
    }

    fn refuse_orphans(&self, restore: &Restore<'_>, cause: &dyn Fn() -> String) -> Result<()> {
        self.child.each(restore.current, None, |row| {
            let parents = self.parents(restore, restore.current, &row)?;
            // One that outlived its parent gets it back. Its table may have been another then.
            if parents.has_one_now
                && (parents.then.is_none()
                    || parents.is_stranger && !self.is_as_then(restore, &row))
            {
                return Err(Code::Conflict.error(cause()));
            }
            Ok(())
        })
    }
}
