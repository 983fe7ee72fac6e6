//! Refuses a push whose statements, even with their notes, might not do what the client did.
//!
//! The client words its changes only as it pushes, by its tables as they then are. What the statements
//! can't settle is asked of the home, by a *guard* that runs just before one of them.

use crate::Pusher;
use crate::notes::{Pulled, has_key, refusal, refused};
use crate::pushed::{Ddl, Form, forms};
use std::collections::{HashMap, HashSet};
use tidewater_model::Result;
use tidewater_model::sql::{Statement, Step};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::{commas, literal, quote};

const CARRY_OVER: &str = "The file keeps all its rows: carry the unpushed ones over to a new file";
const SKIP: &str = "have `transform` skip or rewrite that change, or carry the unpushed rows over \
                    to a new file";

/// Fails if values may be under the wrong columns' names. The steps still have their notes.
pub fn check_columns(steps: &[Step]) -> Result<()> {
    let (mut written, mut widened) = (HashSet::new(), HashSet::new());
    let mut since_widened: HashSet<(&str, &str)> = HashSet::new();
    let (forms, mut leading) = (forms(steps), Vec::new());
    for (Step { statement, .. }, form) in steps.iter().zip(&forms) {
        if let Some(pull) = form.as_ref().and_then(|it| Pulled::of(it, &statement.args)) {
            check_not_moved(&pull, &since_widened)?;
            leading.extend(pull.leads.then_some(pull));
        } else if let Some(form) = form {
            let table = form.table.to_ascii_lowercase();
            if widened.contains(&table) {
                since_widened.extend(form.columns.iter().map(|it| (&*form.table, &**it)));
            }
            written.insert(table);
        } else if let Some(table) = Form::misfit(statement) {
            return Err(reshaped(&table));
        } else {
            match Ddl::of(&statement.sql) {
                Some((table, Ddl::AddColumn(_))) => _ = widened.insert(table),
                Some((table, Ddl::MoveColumn)) if written.contains(&table) => {
                    return Err(reshaped(&table));
                }
                _ => {}
            }
        }
    }
    leading.iter().try_for_each(|pull| check_not_moved(pull, &since_widened))
}

/// `written` has the columns of changes that followed the client's adding of one to their table.
fn check_not_moved(pull: &Pulled<'_>, written: &HashSet<(&str, &str)>) -> Result<()> {
    let Some((table, column)) = written.iter().find(|it| pull.brought(it.0, it.1)) else {
        return Ok(());
    };
    Err(refused(&format!(
        "this client added a column to {table}, and a pull then moved its unpushed values to the \
         server's new column {column}: {SKIP}"
    )))
}

fn reshaped(table: &str) -> tidewater_model::Error {
    refused(&format!(
        "this client dropped or renamed {table}, or a column of it, while it had unpushed rows there, \
         and can no longer say which value is whose. {CARRY_OVER}. Push before such a change, and \
         rename or rebuild tables only at the server"
    ))
}

/// The guards of a push whose notes have been used up, by the place of the step that they precede.
pub fn guards(steps: &[Step], file: &Pusher) -> HashMap<usize, Vec<Statement>> {
    let mut guards: HashMap<usize, Vec<Statement>> = HashMap::new();
    let mut add = |at, sql, args| guards.entry(at).or_default().push(Statement::new(sql, args));
    // Where each new table is made, and the columns of those that have had no row under their name.
    let (mut made, mut unused, mut by_rowid) = (HashMap::new(), HashMap::new(), HashSet::new());
    for (at, (Step { statement, .. }, form)) in steps.iter().zip(forms(steps)).enumerate() {
        if let Some(form) = form {
            let table = form.table.to_ascii_lowercase();
            unused.remove(&table);
            if form.is_by_rowid() && !file.may_go_by_rowid(&table) && by_rowid.insert(table.clone())
            {
                let made = made.get(&table).map(|at| at + 1);
                add(made.unwrap_or(at), has_same_rowids(&form, made.is_some()), Vec::new());
            } else if form.may_lack_old_key() && file.may_lack_notes(&table) {
                let key = &statement.args[form.columns.len()..];
                add(at, finds_row(&form, key), key.to_vec());
            }
            continue;
        }
        match Ddl::of(&statement.sql) {
            Some((table, Ddl::Create(columns))) => {
                add(at, converts_alike(&table, &columns), Vec::new());
                if file.has_pulled_table(&table) {
                    add(at, is_not_temporary(&table), Vec::new());
                }
                made.insert(table.clone(), at);
                unused.insert(table, columns);
            }
            Some((table, Ddl::AddColumn(it))) => add(at, converts_alike(&table, &[it]), Vec::new()),
            Some((table, Ddl::Drop)) => {
                unused.remove(&table);
                if !unused.is_empty() {
                    let names = commas(unused.values().flatten().map(|it| literal(&it.0)));
                    add(at, is_no_rebuild(&table, &names), Vec::new());
                }
            }
            _ => {}
        }
    }
    guards
}

/// Inserts carry no rowid, so the client's are the home's only in a table that this push began.
fn has_same_rowids(Form { table, key, .. }: &Form, is_just_made: bool) -> String {
    let refusal = refusal(&format!(
        "{table} has no primary key, so this client can't say which of its rows it changed: {SKIP}"
    ));
    format!(
        "SELECT {refusal} WHERE ({} OR EXISTS (SELECT 1 FROM {})) \
         AND NOT EXISTS (SELECT 1 FROM pragma_table_info({}) WHERE pk AND name = {})",
        u8::from(!is_just_made),
        quote(table),
        literal(table),
        literal(&key[0])
    )
}

fn finds_row(Form { table, key, .. }: &Form, values: &[tidewater_model::Value]) -> String {
    let refusal = refusal(&format!(
        "an update that sets the key of {table} finds no row. If another writer deleted the row, \
         pull and push again. If this client changed the key, {SKIP}"
    ));
    let test = has_key(table, key.iter().map(String::as_str).zip(1..), values);
    format!("SELECT {refusal} WHERE NOT EXISTS (SELECT 1 FROM {} WHERE {test})", quote(table))
}

/// Another writer may have made a table or column of the same name first.
fn converts_alike(table: &str, columns: &[(String, Affinity)]) -> String {
    let affinity = "CASE WHEN type LIKE '%INT%' THEN 'NUMERIC' \
         WHEN type LIKE '%CHAR%' OR type LIKE '%CLOB%' OR type LIKE '%TEXT%' THEN 'TEXT' \
         WHEN type = '' OR type LIKE '%BLOB%' OR type LIKE 'ANY' THEN NULL \
         WHEN type LIKE '%REAL%' OR type LIKE '%FLOA%' OR type LIKE '%DOUB%' THEN 'REAL' \
         ELSE 'NUMERIC' END";
    let wanted = commas(
        columns
            .iter()
            .map(|(name, affinity)| format!("({}, '{}')", literal(name), affinity.declared())),
    );
    let refusal = refusal(&format!(
        "this client made a column of {table} that the server has with another type, which would \
         convert its values: rename that one at the server, and push again"
    ));
    format!(
        "SELECT {refusal} FROM pragma_table_info({}), (VALUES {wanted}) \
         WHERE lower(name) = column1 AND {affinity} != column2",
        literal(table)
    )
}

/// A temporary table is pushed as any other. It shows if it is made beside one that the file has.
fn is_not_temporary(table: &str) -> String {
    let refusal = refusal(&format!(
        "this client made a temporary table named {table}, whose changes can't be told from those of \
         the real one. Don't pull, which would mix them. {CARRY_OVER}"
    ));
    format!("SELECT {refusal} FROM pragma_table_info({})", literal(table))
}

/// A rebuild sends its new table and its `DROP TABLE`, but never the renaming.
fn is_no_rebuild(table: &str, new_columns: &str) -> String {
    let refusal = refusal(&format!(
        "this client seems to have rebuilt {table}, which would drop the rows that the server has \
         in it. If they are to go, delete them at the server, and push again. If not, {SKIP}"
    ));
    format!(
        "SELECT {refusal} WHERE EXISTS (SELECT 1 FROM {}) \
         AND (SELECT avg(lower(name) IN ({new_columns})) >= 0.5 FROM pragma_table_info({}))",
        quote(table),
        literal(table)
    )
}
