//! The rows of an R*Tree, which the lake has only as the nodes that they are packed into.

use super::json;
use super::pairing::{Side, Strays};
use super::steps::each_step;
use crate::export::open;
use crate::load::Loader;
use crate::{Shared, failed, items};
use rusqlite::Connection;
use std::collections::{BTreeMap, HashMap, HashSet};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::schema::{Column, Object, Schema, Table};
use tidewater_model::{ColumnId, Lsn, Result, Value, ValueRef};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{Tokens, quote};

/// A node begins with the tree's depth and the number of its cells.
const NODE_HEAD_BYTES: usize = 4;
const ID_BYTES: usize = 8;
const COORDINATE_BYTES: usize = 4;

#[derive(Clone, PartialEq)]
pub struct Tree {
    sql: String,
    /// Its `_node`, `_rowid` and `_parent` tables.
    pub parts: [Table; 3],
    coordinates: usize,
}

/// A row's id, and then its columns. So a column's id is its place.
pub type TreeRow = Vec<Value>;

impl Tree {
    /// With the table that its users see, under the id of its nodes.
    pub fn of(schema: &Schema, object: &Object) -> Option<(Self, Table)> {
        let part = |part| schema.table_named(&format!("{}_{part}", object.name));
        let parts = [part("node")?, part("rowid")?, part("parent")?];
        let parts = parts.iter().all(|it| it.shadow).then(|| parts.map(Table::clone))?;
        let tokens = Tokens::new(&object.sql);
        let module = tokens.all().find(|at| tokens.follows(*at, &["USING"]))?;
        let is_polygons = tokens.names(module, "geopoly");
        let arguments = tokens.is(module + 1, "(").then(|| tokens.list(tokens.inside(module + 1)));
        let starts = Vec::from_iter(arguments.into_iter().flatten().map(|it| it.start));
        let is_extra = |at: usize| tokens.is(at, "+");
        let names = starts.iter().map(|at| tokens.name(at + usize::from(is_extra(*at))));
        let names = is_polygons.then(|| "_shape".to_owned()).into_iter().chain(names);
        let like = &parts[0].columns[0];
        let column = |(id, name)| Column { id: ColumnId(id), name, ..like.clone() };
        let table = Table {
            name: object.name.clone(),
            columns: (1..).zip(names).map(column).collect(),
            primary_key: if is_polygons { Vec::new() } else { vec![ColumnId(1)] },
            ..parts[0].clone()
        };
        let coordinates = match is_polygons {
            true => 4,
            false => starts.iter().skip(1).filter(|at| !is_extra(**at)).count(),
        };
        Some((Self { sql: object.sql.clone(), parts, coordinates }, table))
    }

    /// Hands over its rows at a moment, in order.
    pub fn read<T>(
        &self,
        (shared, state): (&Shared, &Database),
        name: &str,
        take: impl FnOnce(&mut dyn Iterator<Item = Result<TreeRow>>) -> Result<T>,
    ) -> Result<T> {
        let (_file, scratch): (_, Connection) = open(shared)?;
        scratch.execute_batch(&self.sql).map_err(failed)?;
        for part in &self.parts {
            let create = part.sql.replacen("TABLE", "TABLE IF NOT EXISTS", 1);
            scratch.execute_batch(&create).map_err(failed)?;
            let mut loader = Loader::new(part, shared.lake.rows(state, part.id), false);
            loader.write(&scratch, &mut { usize::MAX })?;
        }
        let select = format!("SELECT rowid, * FROM {} ORDER BY 1", quote(name));
        let mut select = scratch.prepare(&select).map_err(failed)?;
        let width = select.column_count();
        let rows = select.query_map([], |row| {
            Ok((0..width).map(|at| from_sqlite(row.get_ref_unwrap(at)).to_value()).collect())
        });
        take(&mut rows.map_err(failed)?.map(|row| row.map_err(failed)))
    }

    /// Says what each record between two states did to each row, which it names by its id.
    pub fn each_change(
        &self,
        shared: &Shared,
        span: [&Database; 2],
        mut take: impl FnMut(Lsn, Op, i64),
    ) -> Result<()> {
        let ([nodes, ids, _], inner) = (&self.parts, self.inner_nodes(shared, span)?);
        // A row's box is in a node, and its other columns are beside its id.
        let mut halves = Strays::new(shared);
        let mut add = |lsn: Lsn, id: i64, half: u8, at: usize, values: Vec<ValueRef<'_>>| {
            let key = [&lsn.0.to_be_bytes()[..], &id.to_be_bytes(), &[half]].concat();
            halves.add(&key, at, &Side { rowid: ValueRef::Integer(id), values })
        };
        each_step(shared, span, ids.id, |lsn, rows| {
            for (at, row) in rows.into_iter().enumerate() {
                let Some((row, id)) = row.and_then(|row| Some((row, json::rowid(row)?))) else {
                    continue;
                };
                add(lsn, id, 0, at, row.values(&ids.columns[2..]))?;
            }
            Ok(())
        })?;
        each_step(shared, span, nodes.id, |lsn, rows| {
            let cells = [0, 1].map(|at| {
                let (_, inner) = inner.range(..Lsn(lsn.0 + at as u64)).next_back()?;
                let leaf =
                    rows[at].filter(|row| json::rowid(row).is_some_and(|n| !inner.contains(&n)));
                Some(HashSet::<_>::from_iter(self.cells(leaf?)))
            });
            let cells = cells.map(Option::unwrap_or_default);
            for at in [0, 1] {
                for (id, place) in cells[at].difference(&cells[1 - at]) {
                    add(lsn, *id, 1, at, vec![ValueRef::Blob(place)])?;
                }
            }
            Ok(())
        })?;
        let mut end = |(lsn, id, sides, differs): (Lsn, i64, [bool; 2], bool)| match sides {
            [false, _] => take(lsn, Op::Insert, id),
            [_, false] => take(lsn, Op::Delete, id),
            _ if differs => take(lsn, Op::Update, id),
            _ => {}
        };
        let mut row = None;
        halves.show_by_key(|key, [old, new]| {
            let number = |at: usize| key[at..at + 8].try_into().expect("eight bytes");
            let (lsn, id) = (Lsn(u64::from_be_bytes(number(0))), i64::from_be_bytes(number(8)));
            row.take_if(|row: &mut (_, _, _, _)| (row.0, row.1) != (lsn, id)).map(&mut end);
            let (.., sides, differs) = row.get_or_insert((lsn, id, [false; 2], false));
            *sides = [sides[0] || old.is_some(), sides[1] || new.is_some()];
            *differs |= old.map(|it| it.values) != new.map(|it| it.values);
        })?;
        row.map(end);
        Ok(())
    }

    /// The nodes whose cells are other nodes, from each record on.
    fn inner_nodes(
        &self,
        shared: &Shared,
        span: [&Database; 2],
    ) -> Result<BTreeMap<Lsn, HashSet<i64>>> {
        let table = &self.parts[2];
        let parent = |row: &StoredRow| match row.values(&table.columns)[..] {
            [_, ValueRef::Integer(parent)] => Some(parent),
            _ => None,
        };
        let (mut parents, mut steps) = (HashMap::new(), BTreeMap::<_, Vec<_>>::new());
        for row in items(shared.lake.rows(span[0], table.id)) {
            let row = row?;
            parents.insert(json::rowid(&row), parent(&row));
        }
        steps.insert(Lsn(0), Vec::new());
        each_step(shared, span, table.id, |lsn, [old, new]| {
            let node = new.or(old).and_then(json::rowid);
            steps.entry(lsn).or_default().push((node, new.and_then(parent)));
            Ok(())
        })?;
        let after = |(lsn, steps)| {
            parents.extend(steps);
            (lsn, parents.values().flatten().copied().collect())
        };
        Ok(steps.into_iter().map(after).collect())
    }

    /// The id and the coordinates of each of a node's cells.
    fn cells<'a>(&'a self, node: &'a StoredRow) -> impl Iterator<Item = (i64, &'a [u8])> {
        let (count, cells) = match node.values(&self.parts[0].columns)[..] {
            [_, ValueRef::Blob(node @ [_, _, high, low, ..])] => {
                (u16::from_be_bytes([*high, *low]), &node[NODE_HEAD_BYTES..])
            }
            _ => (0, &[][..]),
        };
        let cells = cells.chunks_exact(ID_BYTES + COORDINATE_BYTES * self.coordinates);
        let cells = cells.take(count.into()).filter_map(<[u8]>::split_first_chunk::<ID_BYTES>);
        cells.map(|(id, place)| (i64::from_be_bytes(*id), place))
    }
}
