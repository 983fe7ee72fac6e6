//! The steps by which triggers keep a virtual table as an index of other tables' rows.
//!
//! No trigger fires in a restore. Where such an index can't go back whole, these steps are sent as
//! statements of their own.

use crate::contents::{Object, first_row};
use crate::rows::ComparedTable;
use crate::{Keys, Restore, Sink, same_row};
use rusqlite::Connection;
use tidewater_model::sql::Statement;
use tidewater_model::{Result, Value};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, quote};

const ROWID: [&str; 3] = ["rowid", "oid", "_rowid_"];

/// A step of a trigger that writes to an index.
pub struct Upkeep<'a> {
    pub tokens: Tokens<'a>,
    pub when: Option<Span>,
    /// The table that the trigger is on.
    table: &'a str,
    /// Where it says `INSERT`, `UPDATE` or `DELETE`.
    event: usize,
    step: Span,
}

impl<'a> Upkeep<'a> {
    pub fn all(objects: &'a [Object], index: &Object) -> Vec<Self> {
        let triggers = objects.iter().filter(|it| it.kind == "trigger");
        triggers.flat_map(|it| Self::all_in(it, &index.name).unwrap_or_default()).collect()
    }

    /// There are none unless the index reads no content from elsewhere, and a table's triggers both
    /// add and remove its entries. One that only grows is a log.
    pub fn of_standalone(objects: &'a [Object], index: &Object) -> Vec<Self> {
        if index.kind != "virtual" || index.option("content").is_some_and(|it| !it.is_empty()) {
            return Vec::new();
        }
        let all = Self::all(objects, index);
        let removes = |table| all.iter().any(|it| it.follows("DELETE", table) && it.removes());
        let is_index = all.iter().any(|it| it.addition().is_some() && removes(it.table));
        if is_index { all } else { Vec::new() }
    }

    fn all_in(trigger: &'a Object, index: &str) -> Option<Vec<Self>> {
        let tokens = Tokens::new(&trigger.sql);
        let on = find(&tokens, tokens.all(), &["ON"])?;
        let begin = find(&tokens, on..tokens.all().end, &["BEGIN"])?;
        let event = find(&tokens, 0..on, &["INSERT", "UPDATE", "DELETE"])?;
        let when = find(&tokens, on..begin, &["WHEN"]).map(|at| at + 1..begin);
        let starts = (begin..tokens.all().end).filter(|at| *at == begin || tokens.is(*at, ";"));
        let writes_it = |before: &usize| {
            let at = before + if tokens.is(before + 2, "OR") { 4 } else { 2 };
            tokens.names(at + usize::from(tokens.is_any(at, &["INTO", "FROM"])), index)
        };
        let upkeep = |before: usize| Self {
            tokens: Tokens::new(&trigger.sql),
            when: when.clone(),
            table: &trigger.table,
            event,
            step: tokens.until(before + 1, |_| false),
        };
        Some(starts.filter(writes_it).map(upkeep).collect())
    }

    pub fn is_on(&self, table: &str) -> bool {
        self.table.eq_ignore_ascii_case(table)
    }

    pub fn follows(&self, event: &str, table: &str) -> bool {
        self.is_on(table) && self.tokens.is(self.event, event)
    }

    pub fn removes(&self) -> bool {
        self.tokens.is(self.step.start, "DELETE")
    }

    /// If it inserts: up to its `VALUES` or `SELECT`, and from there on.
    fn insertion(&self) -> Option<[Span; 2]> {
        let into = find(&self.tokens, self.step.clone(), &["INTO"])?;
        let source = find(&self.tokens, into..self.step.end, &["VALUES", "SELECT", "WITH"])?;
        Some([self.step.start..source, source..self.step.end])
    }

    /// Its two parts, if it inserts an entry for an inserted row.
    pub fn addition(&self) -> Option<[Span; 2]> {
        self.insertion().filter(|_| self.tokens.is(self.event, "INSERT"))
    }

    /// Whether it inserts an entry without naming a rowid.
    pub fn leaves_id_to_chance(&self) -> bool {
        let is_id = |at| ROWID.iter().chain(&["docid"]).any(|id| self.tokens.names(at, id));
        self.insertion().is_some_and(|[mut head, _]| !head.any(is_id))
    }

    pub fn reads_rowid(&self) -> bool {
        let is_rowid = |at| ROWID.iter().any(|it| self.tokens.names(at, it));
        self.step.clone().any(|at| self.tokens.names(at, "new") && is_rowid(at + 2))
    }

    /// `old` and `new` are the rows that two files have under a key. A row that `has_moved` has
    /// just been inserted under another rowid.
    pub fn statement(
        &self,
        (rows, key): (&ComparedTable, &[Value]),
        files: [&Connection; 2],
        has_moved: bool,
    ) -> Result<Statement> {
        let (tokens, mut values) = (&self.tokens, Vec::new());
        let mut value = |file, column: &str| -> Result<String> {
            let is_it = |name: &str| name.eq_ignore_ascii_case(column);
            if has_moved && ROWID.into_iter().any(is_it) && !rows.columns.iter().any(|it| is_it(it))
            {
                return Ok(format!("({})", rows.sql.select_of_last(column)));
            }
            let select = rows.sql.select_of(&quote(column));
            values.extend(first_row(file, &select, key)?.unwrap_or(vec![Value::Null]));
            Ok(format!("?{}", values.len()))
        };
        let mut text = |span: Span| -> Result<String> {
            let mut edits = Edits::new(tokens);
            for at in span.clone() {
                let side = ["old", "new"].iter().position(|it| tokens.names(at, it));
                if let Some(side) = side.filter(|_| tokens.is(at + 1, ".")) {
                    edits.replace(at..at + 3, value(files[side], &tokens.name(at + 2))?);
                } else if tokens.names(at, "last_insert_rowid") && tokens.is(at + 1, "(") {
                    edits.replace(at..at + 3, value(files[1], "rowid")?);
                }
            }
            Ok(edits.apply(span))
        };
        let (step, when) = (self.step.clone(), self.when.clone().map(&mut text).transpose()?);
        let sql = match (when, self.insertion(), find(tokens, step.clone(), &["WHERE"])) {
            (None, ..) => text(step)?,
            (Some(when), Some([head, source]), _) => {
                format!("{} SELECT * FROM ({}) WHERE {when}", text(head)?, text(source)?)
            }
            (Some(when), None, Some(at)) => {
                let (head, test) = (text(step.start..at)?, text(at + 1..step.end)?);
                format!("{head} WHERE ({test}) AND ({when})")
            }
            (Some(when), None, None) => format!("{} WHERE {when}", text(step)?),
        };
        Ok(Statement::new(sql, values))
    }
}

fn find(tokens: &Tokens<'_>, span: Span, words: &[&str]) -> Option<usize> {
    tokens.level(span).find(|at| tokens.is_any(*at, words) && !tokens.follows(*at, &["."]))
}

/// Whether the triggers of this table, and of no other, have kept a standalone index.
pub fn is_kept_only_by(index: &Object, table: &str, [now, then]: [&[Object]; 2]) -> bool {
    let steps = Upkeep::of_standalone(then, index);
    !steps.is_empty() && steps.iter().chain(&Upkeep::all(now, index)).all(|it| it.is_on(table))
}

/// Sends the steps that follow an event, for each row that a file has in the table.
pub fn fire_for_all(
    (file, rows): (&Connection, &ComparedTable),
    event: &str,
    steps: &[Upkeep<'_>],
    sink: Sink<'_>,
) -> Result<()> {
    rows.each(file, None, |row| {
        let key = rows.sql.key_of(&row);
        let mut steps = steps.iter().filter(|it| it.follows(event, &rows.name));
        steps.try_for_each(|it| sink(it.statement((rows, &key), [file; 2], false)?))
    })
}

impl Restore<'_> {
    /// Follows the statements that put a table back, and replaces its entries in an index that it
    /// shares with others. With `missed` keys, a plan has run, which may have indexed them too.
    pub(crate) fn replace_entries(
        &self,
        rows: &ComparedTable,
        steps: &[Upkeep<'_>],
        missed: Option<&Keys>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let (current, wanted) = (self.current, self.wanted);
        // A table that adds no entry may still lend its values to others' entries.
        let only_lends = !steps.iter().any(|it| it.follows("INSERT", &rows.name));
        let passes = [
            Some(("DELETE", [current, wanted])),
            missed.map(|_| ("DELETE", [wanted, current])),
            Some((if only_lends { "UPDATE" } else { "INSERT" }, [wanted, current])),
        ];
        for (event, [file, other]) in passes.into_iter().flatten() {
            let steps = Vec::from_iter(steps.iter().filter(|it| it.follows(event, &rows.name)));
            if steps.is_empty() {
                continue;
            }
            rows.each(file, missed.or(self.only), |row| {
                let files = match (event, rows.in_place_of(other, &row)?) {
                    (_, Some(it)) if missed.is_none() && same_row(&it, &row) => return Ok(()),
                    ("UPDATE", Some(it))
                        if rows.primary_key_of(&it) == rows.primary_key_of(&row) =>
                    {
                        [other, file]
                    }
                    _ => [file, file],
                };
                let key = rows.sql.key_of(&row);
                steps.iter().try_for_each(|it| sink(it.statement((rows, &key), files, false)?))
            })?;
        }
        Ok(())
    }

    /// The steps that keep a standalone index, unless its deleted entries come back by themselves.
    /// They do if the restore covers it, and each has its values and a rowid that says whose it is.
    pub(crate) fn upkeep_for_deleted<'a>(
        &self,
        index: &Object,
        now: &'a [Object],
    ) -> Vec<Upkeep<'a>> {
        let steps = Upkeep::of_standalone(now, index);
        let come_back = !steps.is_empty()
            && self.scope.has(&index.name)
            && now.iter().any(|it| it.name == format!("{}_content", index.name))
            && !steps.iter().any(Upkeep::leaves_id_to_chance);
        if come_back { Vec::new() } else { steps }
    }
}
