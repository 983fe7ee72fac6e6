//! Finds all the places that a view's column may take its values from.
//!
//! SQLite tells only which column the last arm of a `UNION` repeats. So it is shown variants of the view,
//! in which each arm in turn is the last, over tables whose columns have their ids for types.

use super::scratch;
use super::views::{STEPS_TO_DESCRIBE, indexes_on, tables_under, views_under};
use rusqlite::Connection;
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::schema::{Column, Object, Schema};
use tidewater_model::{ColumnId, TableId};
use tidewater_schema::sql::{Tokens, commas, quote};

/// Any further ones count as [`Arm::Formula`].
const MOST_VARIANTS: usize = 512;
/// How many of the arguments of `coalesce` and its kin are followed.
const MOST_CHOICES: usize = 4;
/// SQLite keeps such a type's name through a `UNION`, whatever the other arms give.
const MARK: &str = "BLOB_";
const CONSTANTS: &str = "\"tidewater constants\"";
const PROBE: &str = "tidewater probe";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arm {
    Column(TableId, ColumnId),
    /// A formula may pass this column's values on, as `max` and `coalesce` do.
    PassedOn(TableId, ColumnId),
    Null,
    /// A whole number that is written out.
    Integer,
    /// Text with no digit, such as `'never'`, that is written out. A formula may pass it on.
    Word,
    Formula,
}

/// The arms of each of a view's columns. `None` if SQLite can't read the view.
pub fn arms_of_view(schema: &Schema, name: &str) -> Option<Vec<BTreeSet<Arm>>> {
    let views = views_under(schema, name);
    let connection = marked_tables(schema, &views).ok()?;
    let mut all = Vec::<BTreeSet<Arm>>::new();
    for choice in [None].into_iter().chain((0..MOST_CHOICES).map(Some)) {
        let mut variant = Variant { choice, ..Variant::default() };
        for number in 1.. {
            let definitions =
                Vec::from_iter(views.iter().map(|it| (&*it.name, variant.of(&it.sql))));
            let found = last_arms(&connection, &definitions, name).ok();
            if all.is_empty() {
                all.resize(found.as_ref()?.len(), BTreeSet::new());
            }
            let has_more = variant.advance();
            let is_cut_short = has_more && number == MOST_VARIANTS;
            for (place, arms) in all.iter_mut().enumerate() {
                let arm = found.as_ref().and_then(|it| it.get(place).copied());
                match (choice, arm.unwrap_or(Arm::Formula)) {
                    (None, arm) | (_, arm @ Arm::Word) => _ = arms.insert(arm),
                    (_, Arm::Column(table, column))
                        if arms.contains(&Arm::Formula)
                            && !arms.contains(&Arm::Column(table, column)) =>
                    {
                        arms.insert(Arm::PassedOn(table, column));
                    }
                    _ => {}
                }
                arms.extend(is_cut_short.then_some(Arm::Formula));
            }
            if !has_more || is_cut_short {
                break;
            }
        }
        if all.iter().all(|arms| !arms.contains(&Arm::Formula)) {
            break;
        }
    }
    Some(all)
}

fn marked_tables(schema: &Schema, views: &[&Object]) -> rusqlite::Result<Connection> {
    let mut connection = scratch::open(None)?;
    connection.progress_handler(STEPS_TO_DESCRIBE, Some(|| true))?;
    let tables = tables_under(schema, views);
    for table in &tables {
        let column = |it: &Column| format!("{} {MARK}{}_{}", quote(&it.name), table.id.0, it.id.0);
        let columns = commas(table.columns.iter().map(column));
        connection.execute(&format!("CREATE TABLE {} ({columns})", quote(&table.name)), [])?;
    }
    for index in indexes_on(schema, &tables) {
        connection.execute(&index.sql, [])?;
    }
    connection.execute(
        &format!("CREATE TABLE {CONSTANTS} (none {MARK}none, whole {MARK}whole, word {MARK}word)"),
        [],
    )?;
    Ok(connection)
}

/// `views` has each one's name and definition, and `name` is that of the first.
fn last_arms(
    connection: &Connection,
    views: &[(&str, String)],
    name: &str,
) -> rusqlite::Result<Vec<Arm>> {
    let probe = (PROBE, format!("CREATE VIEW {} AS SELECT * FROM {}", quote(PROBE), quote(name)));
    for (view, sql) in views.iter().chain([&probe]) {
        connection.execute(&format!("DROP VIEW IF EXISTS {}", quote(view)), [])?;
        connection.execute(sql, [])?;
    }
    let arm = |marked: String| match marked.strip_prefix(MARK)? {
        "none" => Some(Arm::Null),
        "whole" => Some(Arm::Integer),
        "word" => Some(Arm::Word),
        ids => {
            let (table, column) = ids.split_once('_')?;
            Some(Arm::Column(TableId(table.parse().ok()?), ColumnId(column.parse().ok()?)))
        }
    };
    let mut about = connection.prepare("SELECT type FROM pragma_table_info(?)")?;
    about.query_map([PROBE], |row| Ok(arm(row.get(0)?).unwrap_or(Arm::Formula)))?.collect()
}

/// One way through the unions of a view and of those under it.
#[derive(Default)]
struct Variant {
    /// For each union that is met, the arm that is taken and the number of its arms.
    taken: Vec<(usize, usize)>,
    met: usize,
    /// With this, a formula that picks one of some values gives way to the one at this place.
    choice: Option<usize>,
}

impl Variant {
    /// Goes on to the next way, if there is one.
    fn advance(&mut self) -> bool {
        self.met = 0;
        while let Some((arm, arms)) = self.taken.pop() {
            if arm + 1 < arms {
                self.taken.push((arm + 1, arms));
                return true;
            }
        }
        false
    }

    fn take_one_of(&mut self, arms: usize) -> usize {
        if self.met == self.taken.len() {
            self.taken.push((0, arms));
        }
        self.met += 1;
        self.taken[self.met - 1].0
    }

    fn of(&mut self, sql: &str) -> String {
        let tokens = Tokens::new(sql);
        self.compound(&tokens, tokens.all(), false)
    }

    /// The first arm always stays, since it names the columns. `INTERSECT` and `EXCEPT` add no values.
    fn compound(&mut self, tokens: &Tokens<'_>, span: Range<usize>, is_selected: bool) -> String {
        let is_operator = |at: usize| tokens.is_any(at, &["UNION", "INTERSECT", "EXCEPT"]);
        let operators = Vec::from_iter(tokens.level(span.clone()).filter(|at| is_operator(*at)));
        let Some(first) = operators.first() else { return self.plain(tokens, span, is_selected) };
        let unions = Vec::from_iter(operators.iter().filter(|at| tokens.is(**at, "UNION")));
        let head = self.plain(tokens, span.start..*first, false);
        let Some(place) = self.take_one_of(unions.len() + 1).checked_sub(1) else { return head };
        let ends = |at| is_operator(at) || tokens.is_any(at, &["ORDER", "LIMIT"]);
        let arm = tokens.until(unions[place] + 1, ends);
        format!("{head} UNION {}", self.plain(tokens, arm, false))
    }

    /// `is_selected` says whether the span is part of a result's column.
    fn plain(&mut self, tokens: &Tokens<'_>, span: Range<usize>, mut is_selected: bool) -> String {
        let (mut words, mut at, mut is_list) = (Vec::new(), span.start, false);
        while at < span.end {
            if tokens.is_any(at, &["SELECT", "FROM", "WHERE", "GROUP", "ORDER", "LIMIT"])
                && !tokens.follows(at, &["DISTINCT"])
            {
                is_list = tokens.is(at, "SELECT");
                is_selected = is_list;
            }
            let starts_item = is_list && tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ","]);
            let choice = self.choice.filter(|_| is_selected);
            let (word, next) = if starts_item && let Some(found) = stand_in(tokens, at, span.end) {
                found
            } else if let Some((place, (values, next))) = choice.zip(choices(tokens, at)) {
                let value = values[place.min(values.len() - 1)].clone();
                let constant =
                    stand_in(tokens, value.start, value.end).filter(|it| it.1 == value.end);
                let value = constant.map_or_else(|| self.plain(tokens, value, true), |it| it.0);
                (format!("({value})"), next)
            } else if tokens.is(at, "(") {
                let inner = self.compound(tokens, tokens.inside(at), is_selected);
                (format!("({inner})"), tokens.after(at))
            } else {
                (tokens.word(at).into(), at + 1)
            };
            words.push(word);
            at = next;
        }
        words.join(" ")
    }
}

/// What replaces a constant or a cast at the start of a result's column, and the place after that.
/// A cast would hide the marks of later arms.
fn stand_in(tokens: &Tokens<'_>, at: usize, end: usize) -> Option<(String, usize)> {
    let constant = |name: &str| format!("(SELECT {name} FROM {CONSTANTS})");
    if tokens.is(at, "CAST") && tokens.is(at + 1, "(") {
        let is_null = tokens.is(at + 2, "NULL") && tokens.is(at + 3, "AS");
        return Some((if is_null { constant("none") } else { "''".into() }, tokens.after(at + 1)));
    }
    let word = tokens.word(at);
    let name = match word.parse::<i64>() {
        Ok(_) => "whole",
        Err(_) if word.starts_with('\'') && !word.contains(|it: char| it.is_ascii_digit()) => {
            "word"
        }
        Err(_) => tokens.is(at, "NULL").then_some("none")?,
    };
    (at < end).then(|| (constant(name), at + 1))
}

/// The values that a formula at this place picks one of, and the place after it.
fn choices(tokens: &Tokens<'_>, at: usize) -> Option<(Vec<Range<usize>>, usize)> {
    if tokens.is(at, "CASE") {
        return results_of_case(tokens, at);
    }
    let places = match &*tokens.word(at).to_ascii_lowercase() {
        _ if !tokens.is(at + 1, "(") => return None,
        "min" | "max" | "coalesce" | "ifnull" => 0..usize::MAX,
        "iif" | "if" => 1..3,
        "nullif" | "lag" | "lead" | "first_value" | "last_value" | "nth_value" => 0..1,
        _ => return None,
    };
    let mut inside = tokens.inside(at + 1);
    tokens.eat(&mut inside.start, &["DISTINCT"]);
    let values = tokens.list(inside).into_iter().take(places.end).skip(places.start);
    let mut next = tokens.after(at + 1);
    for clause in ["FILTER", "OVER"] {
        if tokens.eat(&mut next, &[clause]) {
            next = tokens.after(next);
        }
    }
    Some((Vec::from_iter(values), next)).filter(|it| !it.0.is_empty())
}

fn results_of_case(tokens: &Tokens<'_>, case: usize) -> Option<(Vec<Range<usize>>, usize)> {
    let (mut results, mut start, mut depth) = (Vec::new(), None, 0);
    for at in tokens.level(tokens.until(case + 1, |_| false)) {
        if depth == 0 && tokens.is_any(at, &["WHEN", "THEN", "ELSE", "END"]) {
            results.extend(start.take().map(|start| start..at));
            if tokens.is(at, "END") {
                return Some((results, at + 1)).filter(|it| !it.0.is_empty());
            }
            start = (!tokens.is(at, "WHEN")).then_some(at + 1);
        }
        depth += i32::from(tokens.is(at, "CASE")) - i32::from(tokens.is(at, "END"));
    }
    None
}

#[test]
fn every_arm_of_a_views_column_is_found() {
    use tidewater_schema::{App, Migration, publish};
    for (query, expected) in [
        ("SELECT x FROM a WHERE y IN (VALUES (1))", "a.x"),
        (
            "SELECT x FROM a UNION ALL SELECT y FROM b UNION SELECT y FROM a ORDER BY 1",
            "a.x a.y b.y",
        ),
        ("SELECT x FROM a EXCEPT SELECT y FROM b", "a.x"),
        ("SELECT NULL AS x UNION ALL SELECT y FROM b UNION SELECT 0", "b.y Null Integer"),
        ("SELECT CAST(x AS TEXT) FROM a UNION ALL SELECT y FROM b", "b.y Formula"),
        ("SELECT 'none' UNION ALL SELECT y FROM b UNION VALUES (1)", "b.y Word Formula"),
        ("SELECT x FROM b UNION ALL SELECT x FROM pair", "a.x b.x b.y"),
        ("WITH w AS (SELECT x FROM pair UNION SELECT y FROM a) SELECT w.* FROM w", "a.x a.y b.y"),
        ("SELECT (SELECT x FROM pair LIMIT 1) FROM a", "a.x b.y"),
        ("SELECT 1 + x FROM a", "Formula"),
        ("SELECT ifnull(x, 'never') FROM a", "~a.x Word Formula"),
        ("SELECT max(coalesce(x, y)) FILTER (WHERE 1) FROM a GROUP BY y", "~a.x ~a.y Formula"),
        ("SELECT CASE WHEN x THEN CASE y WHEN 1 THEN y END END FROM b", "~b.y Formula"),
    ] {
        let sql = format!(
            "CREATE TABLE a(x, y); CREATE TABLE b(x, y);
            CREATE VIEW pair AS SELECT x FROM a UNION ALL SELECT y FROM b; CREATE VIEW v AS {query};"
        );
        let version = publish(&App::default(), &Migration { sql, ..Default::default() }).unwrap();
        let name = |table, column| {
            let table = version.schema.table(table).unwrap();
            let column = table.columns.iter().find(|it| it.id == column).unwrap();
            format!("{}.{}", table.name, column.name)
        };
        let arms = arms_of_view(&version.schema, "v").unwrap().remove(0);
        let named = arms.into_iter().map(|arm| match arm {
            Arm::Column(table, column) => name(table, column),
            Arm::PassedOn(table, column) => format!("~{}", name(table, column)),
            other => format!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(named).join(" "), expected, "{query}");
    }
}
