//! The schema that a phone's file has: one version of the app, and the database's own tables.

use super::Phones;
use super::definition::{
    PrimaryKey, for_phone, has_key, key_test, last_with, parent_keys, read_only,
};
use super::owner::{Ownership, Ruling, Share};
use super::portable::{convert_retyped, forgive_added_formulas, requote_strings};
use crate::as_shown;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table, is_sync_table};
use tidewater_model::{Code, ColumnId, Result, TableId, Version};
use tidewater_schema::sql::{mentions, quote, rowid_name, target};
use tidewater_schema::{App, own_views_for, retyped_columns_in};
use tidewater_transfer::is_sync_note;

/// Stands for the rowid of a table that has no usable primary key.
pub const ROWID: ColumnId = ColumnId(0);

pub struct FileSchema {
    pub version: Version,
    pub tables: BTreeMap<TableId, FileTable>,
    /// As a snapshot's first line has it.
    pub json: String,
    /// Two schemas with the same digest read the same rows in the same way.
    pub digest: [u8; 32],
    /// Whether the database has yet to reach this version, so that its records don't tell what it shows.
    pub is_preview: bool,
}

pub struct FileTable {
    pub table: Table,
    /// Those whose values are sent, by id and name.
    pub columns: Vec<(ColumnId, String)>,
    /// The places of the key's columns among those.
    pub key: Vec<usize>,
    /// The name of the rowid, if the home keeps the rows by one.
    pub rowid: Option<&'static str>,
    /// Set if the file has only its user's rows.
    pub owner: Option<Ownership>,
}

pub fn is_synced(table: &Table) -> bool {
    !table.shadow && !is_sync_table(&table.name) && !is_sync_note(&table.name)
}

impl Phones {
    /// For a client of the version `asked`, or else of the database's own, which is `stored`.
    pub(super) fn file_schema(
        &self,
        app: &App,
        (asked, stored): (Option<Version>, Version),
        (own, is_for_user): (&Schema, bool),
    ) -> Result<Arc<FileSchema>> {
        let asked = asked.unwrap_or(stored);
        if is_for_user {
            self.check_rules(app, stored.max(asked))?;
        }
        let newest = app.last().map(|it| (it.app, it.digest));
        let inputs = postcard::to_stdvec(&(newest, asked, stored, own, is_for_user))
            .expect("a vector grows");
        let make = || FileSchema::new(app, [asked, stored], own, is_for_user).map(Arc::new);
        self.0.schemas.get_or_insert_with(blake3::hash(&inputs).as_bytes(), make)
    }
}

impl FileSchema {
    fn new(
        app: &App,
        [version, stored]: [Version; 2],
        own: &Schema,
        is_for_user: bool,
    ) -> Result<Self> {
        let is_preview = version > stored;
        let no_schema = Schema::default();
        let own = if is_for_user { &no_schema } else { own };
        let failed = |cause: rusqlite::Error| Code::Unavailable.error(cause.to_string());
        let mut kept = Schema::default();
        let (shown, newest, own, retyped) = match app.version(version) {
            None if version == Version(0) => (Schema::default(), None, own.clone(), Vec::new()),
            seen => {
                let Some((seen, newest)) = seen.zip(app.version(stored.max(version))) else {
                    return Err(Code::NotYet.error("a release is under way: try again"));
                };
                let own = own_views_for(&seen.schema, &newest.schema, own);
                let own = own.map_err(failed)?;
                let retyped = retyped_columns_in(&newest)?;
                kept = as_kept(app, &seen, &newest);
                (as_shown(&seen.schema, &kept)?, Some(newest), own, retyped)
            }
        };
        let mut schemas = [shown, own];
        requote_strings(&mut schemas).map_err(failed)?;
        schemas.iter_mut().flat_map(|it| &mut it.tables).for_each(forgive_added_formulas);
        let shown = schemas[0].clone();
        let untyped = newest.as_ref().map(|it| convert_retyped(&mut schemas, it, &kept));
        let untyped = untyped.transpose()?.unwrap_or_default();
        let [portable, own] = schemas;
        let objects =
            |kind| portable.objects.iter().chain(&own.objects).filter(move |it| it.kind == kind);
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for index in objects(ObjectKind::Index) {
            indexes
                .entry(target(&index.sql).to_ascii_lowercase())
                .or_default()
                .push(index.sql.clone());
        }
        let (mut tables, mut described) = (BTreeMap::new(), Vec::new());
        let rules = newest.clone().filter(|_| is_for_user);
        let rules = rules.map(|it| Ruling::of(app, version, it)).transpose()?;
        let children = shown.tables.iter().chain(&own.tables);
        let children = Vec::from_iter(children.filter(|it| mentions(&it.sql, "REFERENCES")));
        for table in shown.tables.iter().chain(&own.tables).filter(|it| is_synced(it)) {
            let share = rules.as_ref().map_or(Ok(Share::Whole), |it| Share::of(it, &shown, table));
            let (owner, barred) = match share.map_err(|why| Code::Conflict.error(why))? {
                Share::None => continue,
                Share::Whole => (None, None),
                Share::ReadOnly => {
                    (None, Some(format!("the app lets users only read {}", table.name)))
                }
                Share::Own(owner) => (Some(owner), None),
            };
            let stored = kept.table(table.id).unwrap_or(table);
            let retyped =
                Vec::from_iter(retyped.iter().filter(|it| it.0 == table.id).map(|it| it.1));
            let (sql, mut unique) =
                for_phone(portable.table(table.id).unwrap_or(table), stored, &retyped);
            unique.extend(indexes.remove(&table.name.to_ascii_lowercase()).unwrap_or_default());
            let file = FileTable { owner, ..FileTable::new(table, stored)? };
            let key = Vec::from_iter(file.key.iter().map(|place| file.columns[*place].0));
            let columns = file.columns.iter().map(|(id, name)| json!({"id": id, "name": name}));
            let test = match file.rowid.filter(|_| key == [ROWID]) {
                Some(rowid) => format!("{rowid} = ?"),
                None => key_test(table),
            };
            described.push(json!({
                "id": table.id, "name": table.name, "sql": sql, "indexes": unique,
                "columns": Vec::from_iter(columns), "read_only": barred.or(read_only(table, stored)),
                "key_is_rowid": key == [ROWID] || PrimaryKey::of(table).is_rowid, "key": key,
                "key_test": test, "parent_keys": parent_keys(table, children.iter().copied()),
            }));
            tables.insert(table.id, file);
        }
        let views = objects(ObjectKind::View).filter(|it| !is_sync_note(&it.name));
        let views = Vec::from_iter(views.map(|it| json!({"name": it.name, "sql": it.sql})));
        let mut json = json!({"version": version, "tables": described, "views": views});
        let is_sent =
            |name: &str| shown.table_named(name).is_none_or(|it| tables.contains_key(&it.id));
        let untyped = untyped.iter().filter(|it| is_sent(&it.source)).map(|it| {
            let declared = it.affinity.declared();
            json!({"source": it.source, "column": it.column, "type": declared, "collation": it.collation})
        });
        if let untyped @ [_, ..] = &Vec::from_iter(untyped)[..] {
            json["retyped"] = untyped.into();
        }
        let json = json.to_string();
        let owners = json!(Vec::from_iter(tables.values().map(|it| &it.owner)));
        let digest = blake3::hash(format!("{is_preview} {json} {owners}").as_bytes()).into();
        Ok(Self { version, tables, json, digest, is_preview })
    }
}

/// The database's schema, with the tables that it has dropped and keeps for the phone's version.
fn as_kept(app: &App, seen: &AppVersion, newest: &AppVersion) -> Schema {
    let mut kept = newest.schema.clone();
    let dropped = seen.schema.tables.iter().filter(|it| newest.schema.table(it.id).is_none());
    for table in dropped.filter(|it| !it.shadow) {
        let last = last_with(app, [seen.version, newest.version], table.id);
        kept.tables.extend(last.and_then(|it| it.schema.table(table.id).cloned()));
    }
    kept.tables.sort_by_key(|it| it.id);
    kept
}

impl FileTable {
    fn new(table: &Table, stored: &Table) -> Result<Self> {
        let refuse =
            |why| Code::Conflict.error(format!("{} can't be synced, because {why}", table.name));
        let rowid = match table.without_rowid || stored.without_rowid {
            true => None,
            false => {
                Some(rowid_name(table.columns.iter().map(|it| &*it.name)).ok_or_else(|| {
                    refuse("its columns hide its rowid: rename rowid, _rowid_ or oid")
                })?)
            }
        };
        let has_key = has_key(table, stored);
        let is_sent = |it: &&Column| it.generated.is_none();
        let mut columns =
            Vec::from_iter(table.columns.iter().filter(is_sent).map(|it| (it.id, it.name.clone())));
        let rekeyed =
            || refuse("a later version has changed its primary key: sync at a later version");
        if !has_key {
            columns.insert(0, (ROWID, rowid.ok_or_else(rekeyed)?.into()));
        }
        let key = if has_key { &table.primary_key[..] } else { &[ROWID] };
        let key =
            key.iter().map(|id| columns.iter().position(|it| it.0 == *id).ok_or_else(rekeyed));
        Ok(Self {
            table: table.clone(),
            key: key.collect::<Result<_>>()?,
            columns,
            rowid,
            owner: None,
        })
    }

    /// Of the column in this place among those that are sent.
    pub fn name_in_sql(&self, place: usize) -> String {
        let (id, name) = &self.columns[place];
        if *id == ROWID { name.clone() } else { quote(name) }
    }
}
