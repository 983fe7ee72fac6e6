//! What the pragmas on tables and indexes describe in place of a connection's own.

use crate::clients::HIDDEN;
use crate::sys::*;
use rusqlite::{Connection, ErrorCode};
use std::cell::Cell;
use std::ffi::CString;
use std::sync::Arc;

// SAFETY: nothing else uses the name.
const DECLARED: Attachment<Declared> = unsafe { Attachment::named(c"tidewater_declared") };

thread_local! {
    static IS_FOR_CLIENT: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Debug)]
pub struct Declarations(Arc<Declared>);

#[derive(Debug)]
struct Declared {
    all: Vec<Declaration>,
    indexes: Vec<DeclaredIndex>,
    /// Other versions' tables that are stored under their own names.
    unlisted: Vec<String>,
}

#[derive(Debug)]
struct Declaration {
    name: Box<str>,
    sql: CString,
    is_view: bool,
}

#[derive(Debug)]
struct DeclaredIndex {
    name: Box<str>,
    table: Box<str>,
    sql: CString,
}

impl Declarations {
    /// Each table's and view's name and SQL, which have no NUL, in an order in which they can be made.
    /// An index also comes with its table's name.
    pub fn new<'a>(
        tables: impl Iterator<Item = (&'a String, &'a String)>,
        views: impl Iterator<Item = (&'a String, &'a String)>,
        indexes: impl Iterator<Item = (&'a String, String, &'a String)>,
        unlisted: Vec<String>,
    ) -> Self {
        let all = tables.map(|it| (false, it)).chain(views.map(|it| (true, it)));
        let all = all.map(|(is_view, (name, sql))| Declaration {
            name: name.as_str().into(),
            sql: CString::new(sql.as_str()).unwrap_or_default(),
            is_view,
        });
        let indexes = indexes.map(|(name, table, sql)| DeclaredIndex {
            name: name.as_str().into(),
            table: table.into(),
            sql: CString::new(sql.as_str()).unwrap_or_default(),
        });
        Self(Arc::new(Declared { all: all.collect(), indexes: indexes.collect(), unlisted }))
    }
}

/// With `None`, the connection describes its own tables again.
pub fn declare(
    connection: &Connection,
    declarations: Option<&Declarations>,
) -> rusqlite::Result<()> {
    DECLARED.set(Db::of(connection), declarations.map(|it| it.0.clone()))
}

/// Runs `work`, in which the pragmas leave out what the client's version lacks. Our own SQL needs it all.
pub fn for_client<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_FOR_CLIENT.set(self.0);
        }
    }
    let _restore = Restore(IS_FOR_CLIENT.replace(true));
    work()
}

pub(crate) fn is_for_client() -> bool {
    IS_FOR_CLIENT.get()
}

/// How many columns `table_list` gives a table, or -1 if it leaves the table out.
#[unsafe(export_name = "twListedColumns")]
extern "C" fn listed_columns(db: Db, table: Table) -> i32 {
    if !IS_FOR_CLIENT.get() || db.is_loading() {
        return table.columns().len();
    }
    let name = table.name().unwrap_or_default();
    if name.starts_with(HIDDEN)
        || DECLARED.get(db).is_some_and(|it| it.unlisted.iter().any(|it| name.is_name(&**it)))
    {
        return -1;
    }
    table.columns().iter().filter(|it| !it.name().starts_with(HIDDEN)).count() as i32
}

/// The table or view that the pragmas describe.
#[unsafe(export_name = "twAsDeclared")]
extern "C" fn as_declared(parse: Parse, table: Option<Table>) -> Option<Table> {
    let name = table.filter(|it| it.kind() != TABTYP_VTAB).and_then(Table::name);
    let (Some(name), Some(declared)) = (name, DECLARED.get(parse.db())) else { return table };
    describe(parse, &declared.all, &[], name).or(table)
}

/// The table whose indexes `index_list` gives.
#[unsafe(export_name = "twIndexedAsDeclared")]
extern "C" fn indexed_as_declared(parse: Parse, table: Table) -> Table {
    let declared = DECLARED.get(parse.db()).filter(|_| IS_FOR_CLIENT.get());
    let both = declared.zip(table.name().filter(|_| table.kind() != TABTYP_VTAB));
    both.and_then(|(it, name)| describe(parse, &it.all, &it.indexes, name)).unwrap_or(table)
}

/// The index that `index_info` and `index_xinfo` describe. `name` may also be that of a `WITHOUT ROWID`
/// table, which stands for its primary key.
#[unsafe(export_name = "twIndexAsDeclared")]
extern "C" fn index_as_declared(parse: Parse, name: Text, stored: Option<Index>) -> Option<Index> {
    let Some(declared) = DECLARED.get(parse.db()).filter(|_| IS_FOR_CLIENT.get()) else {
        return stored;
    };
    let automatic = name.strip_prefix("sqlite_autoindex_").and_then(|rest| {
        let rest = rest.as_c_str().to_str().ok()?.rsplit_once('_')?.0;
        declared.all.iter().find(|it| it.name.eq_ignore_ascii_case(rest)).map(|it| &it.name)
    });
    let listed = declared.indexes.iter().find(|it| name.is_name(&*it.name)).map(|it| &it.table);
    let own =
        declared.all.iter().find(|it| !it.is_view && name.is_name(&*it.name)).map(|it| &it.name);
    let Some(table) = listed.or(automatic).or(own) else {
        let is_apps = |it: Text| {
            it.starts_with(HIDDEN) || declared.all.iter().any(|own| it.is_name(&*own.name))
        };
        return stored.filter(|it| !it.table().name().is_some_and(is_apps));
    };
    let table = CString::new(&**table).ok()?;
    let described = Text::lend(&table, |it| describe(parse, &declared.all, &declared.indexes, it));
    let Some(table) = described else { return stored };
    match own {
        Some(_) => stored.and(table.primary_key()),
        None => table.indexes().find(|it| it.name().bytes().eq_ignore_ascii_case(name.bytes())),
    }
}

fn describe(
    parse: Parse,
    all: &[Declaration],
    indexes: &[DeclaredIndex],
    name: Text,
) -> Option<Table> {
    let made = make(parse, all, indexes, name);
    if made.as_ref().is_err_and(|it| it.sqlite_error_code() == Some(ErrorCode::OutOfMemory)) {
        parse.db().run_out_of_memory();
    }
    made.ok().flatten().filter(|it| it.columns().len() > 0)
}

/// Makes it in a scratch database, which lasts as long as the parser.
fn make(
    parse: Parse,
    all: &[Declaration],
    indexes: &[DeclaredIndex],
    name: Text,
) -> rusqlite::Result<Option<Table>> {
    let Some(own) = all.iter().find(|it| name.is_name(&*it.name)) else { return Ok(None) };
    let scratch = Db::scratch(parse)?;
    for needed in if own.is_view { all } else { std::slice::from_ref(own) } {
        scratch.execute(&needed.sql)?;
    }
    for index in indexes.iter().filter(|it| name.is_name(&*it.table)) {
        scratch.execute(&index.sql)?;
    }
    // A view has no columns until it is first read.
    let read = format!("SELECT * FROM \"{}\" LIMIT 0", own.name.replace('"', "\"\""));
    scratch.execute(&CString::new(read)?)?;
    Ok(scratch.table(name))
}
