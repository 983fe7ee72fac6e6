//! What a client reads in `sqlite_schema`: its own version's definitions, and the database's own.
//! Likewise in `sqlite_sequence`.

use crate::COUNTERS;
use crate::names::HIDDEN;
use crate::publish::bounded;
use crate::sql::{Edits, Tokens, commas, literal, mentions, quote, results_of, target};
use crate::storage::Storage;
use crate::text::{self, Entry, Row};
use std::collections::HashSet;
use std::sync::OnceLock;
use tidewater_model::schema::{ObjectKind, Schema};
use tidewater_sqlite::declared::Declarations;

/// A query that stands in for the table.
#[derive(Debug)]
pub struct Listing {
    /// The kind, name and SQL of all that the client's version declared.
    declared: Vec<(&'static str, String, String)>,
    /// The stored tables and views of the app, as a list of strings.
    owners: String,
    /// The rows for `declared`. Few clients ask for them.
    rows: OnceLock<Vec<String>>,
}

const COLUMNS: &str = "type, name, tbl_name, rootpage, sql";
const NAMES: [&str; 2] = ["sqlite_master", "sqlite_schema"];

impl Listing {
    /// `None` if the stored entries and the virtual tables of `newest` are just what `client` declared.
    pub fn new(stored: &[Entry], newest: &Schema, client: &Schema) -> Option<Self> {
        let tables = client.tables.iter().filter(|table| !table.shadow);
        let tables = tables.map(|table| ("table", &table.name, &table.sql));
        let objects = client.objects.iter().filter_map(|object| {
            let kind = match object.kind {
                ObjectKind::Index => "index",
                ObjectKind::View => "view",
                ObjectKind::Trigger => "trigger",
                _ => return None,
            };
            Some((kind, &object.name, &object.sql))
        });
        let virtual_tables = of_modules(client).map(|(name, sql)| ("table", name, sql));
        let declared: Vec<_> = tables.chain(virtual_tables).chain(objects).collect();
        let stored = stored.iter().map(|entry| (&entry.table_name, &entry.sql));
        let stored: Vec<_> = stored.chain(of_modules(newest)).collect();
        let texts: HashSet<_> = declared.iter().map(|(_, _, sql)| *sql).collect();
        let is_declared = |(_, stored): &(_, &String)| texts.contains(stored);
        if declared.len() == stored.len() && stored.iter().all(is_declared) {
            return None;
        }
        let declared =
            declared.into_iter().map(|(kind, name, sql)| (kind, name.clone(), sql.clone()));
        let owners = commas(stored.iter().map(|(table, _)| literal(table)));
        Some(Self { declared: declared.collect(), owners, rows: OnceLock::new() })
    }

    /// Each table is followed by the indexes that SQLite makes for its keys.
    fn rows(&self) -> rusqlite::Result<&[String]> {
        if let Some(rows) = self.rows.get() {
            return Ok(rows);
        }
        let (scratch, mut rows) = (bounded()?, Vec::new());
        let keys = "SELECT name FROM sqlite_schema WHERE tbl_name = ? AND sql IS NULL";
        for (kind, name, sql) in &self.declared {
            let table = literal(&if matches!(*kind, "index" | "trigger") {
                target(sql)
            } else {
                name.clone()
            });
            rows.push(format!("'{kind}', {}, {table}, 0, {}", literal(name), literal(sql)));
            if *kind == "table" {
                // One that is behind a virtual table is there already.
                if !scratch.table_exists(None, &**name)? {
                    scratch.execute(sql, [])?;
                }
                for index in
                    scratch.prepare(keys)?.query_map([name], |row| row.get::<_, String>(0))?
                {
                    rows.push(format!("'index', {}, {table}, 0, NULL", literal(&index?)));
                }
            }
        }
        Ok(self.rows.get_or_init(|| rows))
    }

    pub fn replace_in(&self, sql: &str) -> rusqlite::Result<String> {
        let tokens = Tokens::new(sql);
        let is_named = |name: &&str| tokens.all().any(|at| tokens.names(at, name));
        // Nothing can be deleted from a subquery.
        if !NAMES.iter().any(is_named) || tokens.all().any(|at| tokens.is(at, "DELETE")) {
            return Ok(sql.to_owned());
        }
        // A subquery has no rowid, unless as a column. The app's rows then come before the database's own.
        let has_rowid = is_named(&"rowid");
        let rows = self.rows()?;
        let (mut query, sql) = match has_rowid {
            true => (
                format!("SELECT rowid + {} AS rowid, {COLUMNS}", rows.len()),
                without_stars(&tokens),
            ),
            false => (format!("SELECT {COLUMNS}"), sql.to_owned()),
        };
        query += &format!(" FROM main.sqlite_schema WHERE tbl_name NOT IN ({})", self.owners);
        let values = rows.iter().zip(1..).map(|(row, rowid)| match has_rowid {
            true => format!("({rowid}, {row})"),
            false => format!("({row})"),
        });
        if !rows.is_empty() {
            query += &format!(" UNION ALL VALUES {}", commas(values));
        }
        Ok(replace_sources(&Tokens::new(&sql), &NAMES, |alias, _| {
            [format!("({query}) AS {alias}"), String::new()]
        }))
    }
}

/// Spells out a `*` that is selected from `sqlite_schema` alone.
fn without_stars(tokens: &Tokens) -> String {
    let mut edits = Edits::new(tokens);
    for select in tokens.all().filter(|at| tokens.is(*at, "SELECT")) {
        let results = results_of(tokens, select);
        let mut end = results.end + 1;
        let name = tokens.eat_name(&mut end).to_ascii_lowercase();
        let mut sources =
            tokens.level(tokens.until(end, |at| {
                tokens.is_any(at, &["WHERE", "GROUP", "ORDER", "LIMIT", "SELECT"])
            }));
        if NAMES.contains(&&*name) && !sources.any(|at| tokens.is_any(at, &[",", "JOIN"])) {
            let stars = tokens.list(results).into_iter().filter(|it| tokens.is(it.end - 1, "*"));
            stars.for_each(|star| edits.replace(star, format!(" {COLUMNS} ")));
        }
    }
    edits.apply(tokens.all())
}

/// The names that other versions have for the tables with `AUTOINCREMENT`. Queries leave their
/// counters out. Writes reach all, so resetting a table's counters works in any version.
#[derive(Debug)]
pub struct OtherCounters(Vec<String>);

impl OtherCounters {
    pub fn new(storage: &Storage, client: &Schema) -> Option<Self> {
        let is_own = |name: &String| {
            let table = client.table_named(name).filter(|table| table.name == *name);
            table.and_then(|it| storage.table(it.id)).is_some_and(|it| !it.counters.is_empty())
        };
        let names = storage.tables.iter().flat_map(|table| &table.counters);
        let others = Vec::from_iter(names.filter(|name| !is_own(name)).cloned());
        (!others.is_empty()).then_some(Self(others))
    }

    /// Has the app's views and triggers leave them out too. A table's triggers, and the hidden views that
    /// those read, go by the newest version's names.
    pub fn hide_in_app(entries: &mut [Entry], storage: &Storage, [newest, client]: [&Schema; 2]) {
        let [of_newest, of_client] = [newest, client].map(|it| Self::new(storage, it));
        if of_newest.is_none() && of_client.is_none() {
            return;
        }
        let views = Vec::from_iter(client.objects.iter().filter(|it| it.kind == ObjectKind::View));
        let mut texts = Vec::new();
        for (at, Entry { kind, name, table_name, sql, .. }) in entries.iter().enumerate() {
            let is_clients = views.iter().any(|it| it.name.eq_ignore_ascii_case(table_name));
            if let Some(others) = if is_clients { &of_client } else { &of_newest }
                && reads_counters(kind, sql)
            {
                let readers = entries.iter().map(|it| &*it.sql);
                let readers = readers.filter(|it| name.starts_with(HIDDEN) && mentions(it, name));
                texts.push((at, others.unasked_by(readers.chain([&**sql])).hide_in(sql)));
            }
        }
        texts.into_iter().for_each(|(at, sql)| entries[at].sql = sql);
    }

    /// Does so for a database's own views and triggers. Returns whether any reads the counters.
    pub fn hide_in_own(&self, rows: &mut [Row], of_app: &[Entry]) -> bool {
        let (mut texts, is_listed) = (Vec::new(), text::listed(of_app));
        for (at, row) in rows.iter().enumerate() {
            let Some(sql) = row.sql.as_deref().filter(|_| !is_listed(row)) else { continue };
            if reads_counters(&row.kind, sql) {
                let readers = rows.iter().filter_map(|it| it.sql.as_deref());
                let unasked = self.unasked_by(readers.filter(|it| mentions(it, &row.name)));
                texts.push((at, unasked.hide_in(sql)));
            }
        }
        let changed = !texts.is_empty();
        texts.into_iter().for_each(|(at, sql)| rows[at].sql = Some(sql));
        changed
    }

    /// A stored text serves several versions, so it still finds a name that it spells as a string.
    fn unasked_by<'a>(&self, texts: impl Iterator<Item = &'a str>) -> Self {
        let mut names = self.0.clone();
        for tokens in texts.map(Tokens::new) {
            let is_string = |at| {
                tokens.is_literal(at) || tokens.follows(at, &["=", "=="]) && !tokens.is(at + 1, ".")
            };
            names.retain(|name| !tokens.all().any(|at| is_string(at) && tokens.name(at) == *name));
        }
        Self(names)
    }

    pub fn hide_in(&self, sql: &str) -> String {
        let tokens = Tokens::new(sql);
        // A subquery has no rowid, unless as a column.
        let is_named = |name: &&str| tokens.all().any(|at| tokens.names(at, name));
        let rowids = ["rowid", "_rowid_", "oid"].into_iter().filter(is_named);
        let is_star = |at, alias: &str| {
            tokens.is(at, "*")
                && (tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ","])
                    || tokens.follows(at, &["."])
                        && at >= 2
                        && tokens.names(at - 2, &Tokens::new(alias).name(0)))
        };
        let columns = commas(rowids.map(|name| format!("rowid AS {name}")).chain(["*".into()]));
        if self.0.is_empty() {
            return sql.to_owned();
        }
        let others = commas(self.0.iter().map(|name| literal(name)));
        // `*` would give that column too. A join in parentheses keeps its table's rowid instead.
        let joins = |alias: &str| columns != "*" && tokens.all().any(|at| is_star(at, alias));
        replace_sources(&tokens, &[COUNTERS], |alias, is_nested| {
            let table = format!("main.{COUNTERS} AS {alias}");
            let is_own = format!("({alias}.name IN ({others})) IS NOT TRUE");
            let filter = format!(" JOIN (SELECT 1 AS {HIDDEN}one) ON {is_own}");
            match (joins(alias), is_nested) {
                // A rowid is kept only one level deep.
                (true, true) => [table, filter],
                (true, false) => [format!("({table}{filter})"), String::new()],
                _ => [
                    format!("(SELECT {columns} FROM {table} WHERE {is_own}) AS {alias}"),
                    String::new(),
                ],
            }
        })
    }
}

fn reads_counters(kind: &str, sql: &str) -> bool {
    matches!(kind, "view" | "trigger") && mentions(sql, COUNTERS)
}

/// Has a statement read another source, under the same alias, in place of a table of one of these names.
/// `source` is told whether that is part of an inner join in parentheses, and may then add to its end.
fn replace_sources(
    tokens: &Tokens,
    names: &[&str],
    source: impl Fn(&str, bool) -> [String; 2],
) -> String {
    let (mut edits, mut replaced) = (Edits::new(tokens), Vec::new());
    for start in tokens.all().filter(|at| tokens.follows(*at, &["FROM", "JOIN", ","])) {
        let mut end = start;
        let name = tokens.eat_name(&mut end).to_ascii_lowercase();
        let is_main = end == start + 1 || tokens.names(start, "main");
        let is_source = !tokens.is_literal(start)
            && !tokens.is(end, ".")
            && !tokens.follows(start - 1, &["DELETE"]);
        if is_main && is_source && names.contains(&&*name) {
            let has_alias = tokens.is_alias(end);
            let hint = end + usize::from(has_alias) + usize::from(tokens.is(end, "AS"));
            let hint = hint.min(tokens.all().end);
            let alias = if has_alias { tokens.text(hint - 1..hint) } else { &name };
            let close = end_of_inner_join(tokens, start);
            let [source, ending] = source(alias, close.is_some());
            edits.replace(start..hint, format!(" {source} "));
            if let Some(close) = close {
                edits.replace(close..close, ending);
            }
            if tokens.is(hint, "NOT") && tokens.is(hint + 1, "INDEXED") {
                edits.replace(hint..hint + 2, " ");
            }
            replaced.push(start);
        }
    }
    // A subquery is in no database, so `main.t.c` becomes `t.c`.
    for at in tokens
        .all()
        .filter(|at| !replaced.is_empty() && tokens.is(at + 1, ".") && tokens.is(at + 3, "."))
    {
        if tokens.names(at, "main") && names.iter().any(|name| tokens.names(at + 2, name)) {
            edits.replace(at..at + 2, " ");
        }
    }
    // A result with no alias is named by its text.
    for select in tokens.all().filter(|at| !replaced.is_empty() && tokens.is(*at, "SELECT")) {
        for item in tokens.list(results_of(tokens, select)) {
            let next = replaced.get(replaced.partition_point(|at| *at < item.start));
            if next.is_some_and(|at| *at + 1 < item.end) && !ends_in_alias(tokens, item.end - 1) {
                edits.surround(item.clone(), "", format!(" AS {} ", quote(tokens.text(item))));
            }
        }
    }
    edits.apply(tokens.all())
}

/// The parenthesis that closes the join of which this table is a part, unless that has an outer join.
fn end_of_inner_join(tokens: &Tokens, table: usize) -> Option<usize> {
    let close = tokens.until(table, |_| false).end;
    let open = (0..table).rfind(|at| tokens.is(*at, "(") && tokens.after(*at) == close + 1)?;
    let is_other = |at| tokens.is_any(at, &["SELECT", "LEFT", "RIGHT", "FULL"]);
    (!tokens.level(tokens.inside(open)).any(is_other)).then_some(close)
}

/// Whether a result's last token is its alias, and so follows `AS` or a whole operand.
fn ends_in_alias(tokens: &Tokens, last: usize) -> bool {
    let ends_operand = |at| tokens.is_any(at, &[")", "END", "NULL", "ISNULL", "NOTNULL"]);
    let is_operator = |at| {
        tokens.word(at).chars().all(|it| "+-*/%<>=!|&~.".contains(it))
            || tokens
                .is_any(at, &["AND", "OR", "IS", "NOT", "IN", "FROM", "LIKE", "GLOB", "COLLATE"])
    };
    !ends_operand(last) && !is_operator(last - 1)
}

/// What `client` declared of its tables, views and indexes.
pub fn declarations(newest: &Schema, client: &Schema) -> Declarations {
    let of_kind = |kind| {
        client.objects.iter().filter(move |it| it.kind == kind).map(|it| (&it.name, &it.sql))
    };
    let tables = client.tables.iter().filter(|table| !table.shadow).map(|it| (&it.name, &it.sql));
    let is_known = |name: &String| of_modules(client).any(|it| it.0.eq_ignore_ascii_case(name));
    let unlisted = of_modules(newest).map(|it| it.0.clone()).filter(|it| !is_known(it)).collect();
    let tables = tables.chain(of_kind(ObjectKind::VirtualTable));
    let indexes = of_kind(ObjectKind::Index).map(|(name, sql)| (name, target(sql), sql));
    Declarations::new(tables, of_kind(ObjectKind::View), indexes, unlisted)
}

/// The names and definitions of virtual tables, and of the tables behind them.
pub fn of_modules(schema: &Schema) -> impl Iterator<Item = (&String, &String)> {
    let objects = schema.objects.iter().filter(|object| object.kind == ObjectKind::VirtualTable);
    let shadows = schema.tables.iter().filter(|table| table.shadow);
    objects.map(|it| (&it.name, &it.sql)).chain(shadows.map(|it| (&it.name, &it.sql)))
}
