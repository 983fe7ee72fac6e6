//! Keeps a full-text index over another table's rows in step, when only some of a database goes back.
//!
//! Triggers or the app keep such an index, and may leave rows or values out of it. So it is rebuilt
//! from its content only where nothing says otherwise.

use crate::contents::{self, Object, first_row};
use crate::rows::ComparedTable;
use crate::{Restore, Sink, Summary, bare};
use rusqlite::Connection;
use tidewater_model::sql::Statement;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas, mentions, quote};

/// Whether `index` is a full-text index over this table or view.
pub fn is_over(index: &Object, table: &str) -> bool {
    index.option("content").is_some_and(|content| content.eq_ignore_ascii_case(table))
}

/// A full-text table's `content` option, which is empty if it is contentless.
pub fn content_of(file: &Connection, index: &str) -> Result<Option<String>> {
    Ok(contents::objects(file)?
        .iter()
        .find(|it| it.name == index)
        .and_then(|it| it.option("content")))
}

/// A step of an insert trigger that adds to an index.
struct Addition<'a> {
    tokens: Tokens<'a>,
    when: Option<Span>,
    /// Up to its `VALUES` or `SELECT`, and from there on.
    parts: [Span; 2],
}

impl<'a> Addition<'a> {
    /// Those of the triggers on one table, or on any.
    fn all(objects: &'a [Object], table: Option<&str>, index: &Object) -> Vec<Self> {
        let is_on_it =
            |it: &&Object| table.is_none_or(|table| it.table.eq_ignore_ascii_case(table));
        let triggers = objects.iter().filter(|it| it.kind == "trigger").filter(is_on_it);
        triggers
            .flat_map(|trigger| Self::all_in(&trigger.sql, &index.name).unwrap_or_default())
            .collect()
    }

    fn all_in(trigger: &'a str, index: &str) -> Option<Vec<Self>> {
        let tokens = Tokens::new(trigger);
        let find = |span: Span, words: &[&str]| {
            tokens.level(span).find(|at| tokens.is_any(*at, words) && !tokens.follows(*at, &["."]))
        };
        let (on, begin) = (find(tokens.all(), &["ON"])?, find(tokens.all(), &["BEGIN"])?);
        tokens.follows(on, &["INSERT"]).then_some(())?;
        let when = find(on..begin, &["WHEN"]).map(|at| at + 1..begin);
        let starts = (begin..tokens.all().end).filter(|at| *at == begin || tokens.is(*at, ";"));
        let addition = |step: Span| {
            let into = find(step.clone(), &["INTO"]).filter(|at| tokens.names(at + 1, index))?;
            let source = find(into..step.end, &["VALUES", "SELECT", "WITH"])?;
            let parts = [step.start..source, source..step.end];
            Some(Self { tokens: Tokens::new(trigger), when: when.clone(), parts })
        };
        Some(starts.filter_map(|at| addition(tokens.until(at + 1, |_| false))).collect())
    }

    /// The same as a statement. `select` gives the SQL that reads a value of the new row. The entry
    /// gets that row's `id` if the trigger left that to chance, and `columns` if it names none.
    fn sql(&self, select: &dyn Fn(&str) -> String, id: &str, columns: &str) -> String {
        let (tokens, [head, source]) = (&self.tokens, &self.parts);
        let text = |span: &Span| {
            let mut edits = Edits::new(tokens);
            for at in span.clone() {
                if tokens.names(at, "new") && tokens.is(at + 1, ".") {
                    edits.replace(at..at + 3, format!("({})", select(tokens.word(at + 2))));
                } else if tokens.names(at, "last_insert_rowid") && tokens.is(at + 1, "(") {
                    edits.replace(at..at + 3, format!("({})", select("rowid")));
                }
            }
            edits.apply(span.clone())
        };
        let open = head.clone().find(|at| tokens.is(*at, "("));
        let names_id = head
            .clone()
            .any(|at| ["rowid", "docid", "oid", "_rowid_"].iter().any(|id| tokens.names(at, id)));
        let columns = open.map_or(columns, |open| tokens.text(tokens.inside(open)));
        let (rowid, id) =
            if names_id { Default::default() } else { ("rowid, ", format!("({}), ", select(id))) };
        let (into, when) =
            (tokens.text(head.start..open.unwrap_or(head.end)), self.when.as_ref().map(text));
        format!(
            "{into}({rowid}{columns}) SELECT {id}* FROM ({}) WHERE {}",
            text(source),
            when.as_deref().unwrap_or("1")
        )
    }
}

/// What adds one table's rows that come back to the indexes that had them.
pub struct Indexing<'a> {
    wanted: &'a Connection,
    steps: Vec<Step>,
}

struct Step {
    /// Takes a row's key, and finds something in the wanted file if the step is for that row.
    only_if: Option<String>,
    /// For the row with a given key, and for the row that was just inserted under a new rowid.
    sql: [String; 2],
}

impl Indexing<'_> {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn add(&self, key: &[Value], has_moved: bool, sink: Sink<'_>) -> Result<()> {
        for Step { only_if, sql } in &self.steps {
            if let Some(test) = only_if
                && first_row(self.wanted, test, key)?.is_none()
            {
                continue;
            }
            let sql = &sql[usize::from(has_moved)];
            let tokens = Tokens::new(sql);
            let takes_key = tokens.all().any(|at| tokens.word(at).starts_with('?'));
            sink(Statement::new(sql, if takes_key { key.to_vec() } else { Vec::new() }))?;
        }
        Ok(())
    }
}

/// The shadow table that lists the rows which an index has.
fn list_of<'a>(index: &Object, all: &'a [Object]) -> Option<&'a Object> {
    all.iter().find(|it| it.kind == "shadow" && it.name == format!("{}_docsize", index.name))
}

/// Whether [`Indexing`] looks after all that rows of this table add to the index.
pub fn is_followed(index: &Object, table: &str, [now, then]: [&[Object]; 2]) -> bool {
    !Addition::all(now, Some(table), index).is_empty()
        || (is_over(index, table) && list_of(index, then).is_some())
}

impl Restore<'_> {
    /// Of the rows that an index had then, it adds what the table's insert triggers would, if it has any.
    pub(crate) fn indexing(
        &self,
        rows: &ComparedTable,
        [now, then]: [&[Object]; 2],
    ) -> Result<Indexing<'_>> {
        let by_key = |values: &str| rows.sql.select_of(values);
        let last = |values: &str| rows.sql.select_of_last(values);
        let selects: [&dyn Fn(&str) -> String; 2] = [&by_key, &last];
        let mut steps = Vec::new();
        for index in now.iter().filter(|it| it.option("content").is_some_and(|it| !it.is_empty())) {
            let additions = Addition::all(now, Some(&rows.name), index);
            let is_over_it = is_over(index, &rows.name);
            if additions.is_empty() && !is_over_it {
                continue;
            }
            let id = quote(
                &index.option("content_rowid").filter(|_| is_over_it).unwrap_or("rowid".into()),
            );
            let columns = contents::declared_columns(self.current, &index.name)?;
            let columns = commas(columns.iter().map(|it| quote(it)));
            let list = list_of(index, then).filter(|_| is_over_it);
            let listed = |select: &dyn Fn(&str) -> String| {
                Some(format!(
                    "SELECT 1 FROM {} WHERE rowid = ({})",
                    quote(&list?.name),
                    select(&id)
                ))
            };
            for addition in &additions {
                let sql = selects.map(|select| addition.sql(select, &id, &columns));
                steps.push(Step { only_if: listed(&by_key), sql });
            }
            if !additions.is_empty() || list.is_none() {
                continue;
            }
            let insert = |select: &dyn Fn(&str) -> String| {
                let (index, row) = (quote(&index.name), select(&format!("{id}, {columns}")));
                format!(
                    "INSERT INTO {index}(rowid, {columns}) {row} AND NOT EXISTS ({})",
                    listed(select).unwrap_or_default()
                )
            };
            steps.push(Step { only_if: listed(&by_key), sql: selects.map(insert) });
        }
        Ok(Indexing { wanted: self.wanted, steps })
    }
}

/// Whether a view may read a table, itself or through other views.
fn reads(all: &[Object], view: &Object, table: &str) -> bool {
    let mut others = Vec::from_iter(all.iter().filter(|it| it.kind == "view"));
    let mut found = vec![view];
    while let Some(Object { sql, .. }) = found.pop() {
        if mentions(sql, table) {
            return true;
        }
        found.extend(others.extract_if(.., |it| mentions(sql, &it.name)));
    }
    false
}

/// Rebuilds each index whose content may have changed, unless it `is_kept` in step with that table.
pub fn rebuild_indexes(
    all: &[Object],
    summary: &Summary,
    is_kept: &dyn Fn(&Object, &str) -> bool,
    sink: Sink<'_>,
) -> Result<()> {
    for index in all {
        let Some(source) = all.iter().find(|it| it.kind != "trigger" && is_over(index, &it.name))
        else {
            continue;
        };
        let additions = Addition::all(all, None, index);
        // The tables behind a view are those that it reads, and those whose triggers keep the index.
        let feeds = |table: &str| {
            let may_feed =
                || additions.is_empty() || !Addition::all(all, Some(table), index).is_empty();
            table == source.name
                || (source.kind == "view" && (may_feed() || reads(all, source, table)))
        };
        let mut changed = summary.tables.iter().filter(|it| it.changed() > 0).map(|it| &it.table);
        let Some(table) = changed.find(|table| feeds(table) && !is_kept(index, table)) else {
            continue;
        };
        if additions.iter().any(|it| it.when.is_some()) {
            return Err(Code::Conflict.error(format!(
                "triggers keep some rows out of the full-text index {}, so it can't be rebuilt for \
                 {table} alone, and nothing was changed: add --only-deleted, or restore the whole \
                 database",
                index.name
            )));
        }
        let index = quote(&index.name);
        sink(bare(format!("INSERT INTO {index}({index}) VALUES ('rebuild')")))?;
    }
    Ok(())
}
