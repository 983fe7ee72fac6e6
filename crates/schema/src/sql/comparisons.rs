//! Gives a retyped column's declared affinity to the constants and parameters that it is compared
//! with, as SQLite would if the stored column had one. So `cost = '7'` finds what `'7'` wrote.
//!
//! Stored values are never converted. A test for equality takes its operand both as given and as
//! converted, so it also finds a value that was written before the retype.

use super::affinity::Affinity;
use super::stars::{AFTER_FROM, Source, source, sources};
use super::tokens::Span;
use super::writes::{Differences, field};
use super::{Edits, Tokens, commas, quote};

/// What may come just before a whole comparison.
const OPENINGS: &[&str] = &[
    "(",
    ",",
    "WHERE",
    "ON",
    "HAVING",
    "AND",
    "OR",
    "NOT",
    "CASE",
    "WHEN",
    "THEN",
    "ELSE",
    "SELECT",
    "DISTINCT",
    "ALL",
    "BY",
    "RETURNING",
];
const ARITHMETIC: &[&str] = &["||", "->", "->>", "*", "/", "%", "+", "-", "&", "|", "<<", ">>"];
/// With those, what would take an operand away from the comparison before it.
const TIGHTER: &[&str] = &["<", "<=", ">", ">=", ".", "(", "COLLATE"];
/// These depend on the rows even if their arguments don't.
const ROW_FUNCTIONS: &[&str] = &["count", "sum", "total", "random", "randomblob"];
/// Keeps the search linear. A longer operand is compared as it is.
const OPERAND_TOKENS: usize = 64;
const MIRRORED: [(&str, &str); 8] = [
    ("=", "="),
    ("==", "="),
    ("<>", "<>"),
    ("!=", "<>"),
    ("<", ">"),
    ("<=", ">="),
    (">", "<"),
    (">=", "<="),
];

/// What is known within one pair of parentheses.
#[derive(Default)]
struct Level<'a> {
    sources: Vec<Source<'a>>,
    /// The table that the statement writes to.
    target: Option<Source<'a>>,
    /// Within `SET`, where `=` after a comma assigns.
    assigning: bool,
    /// Within an upsert's target, whose `WHERE` must repeat that of an index.
    naming_index: bool,
}

struct Comparison {
    whole: Span,
    column: Span,
    /// With the column on its left.
    operator: String,
    operands: Vec<Span>,
}

/// `None` if the statement needs no change.
pub fn rewrite(tokens: &Tokens, tables: &Differences) -> Option<String> {
    let (mut edits, mut levels) = (Edits::new(tokens), vec![Level::default()]);
    let (mut lists, mut changed) = (Vec::new(), Vec::new());
    for at in tokens.all() {
        if tokens.is(at, "(") {
            levels.push(Level::default());
        } else if tokens.is(at, ")") && levels.len() > 1 {
            levels.pop();
        }
        let level = levels.last_mut()?;
        lists.extend(level.follow(tokens, at, tables));
        let assigns = level.assigning && tokens.follows(at, &[","]);
        if tokens.follows(at, OPENINGS)
            && !assigns
            && !level.naming_index
            && let Some(comparison) = Comparison::at(tokens, at)
            && let Some(affinity) = affinity(tokens, &comparison.column, &levels)
            && comparison.operands.iter().any(|it| may_convert(tokens, it, affinity))
        {
            edits.replace(comparison.whole.clone(), comparison.converted(tokens, affinity));
            changed.push(at);
        }
    }
    // A result column with no alias is named by its text, which must stay what was typed.
    for item in lists.into_iter().flat_map(|list| tokens.list(list)) {
        let next = changed.get(changed.partition_point(|at| *at < item.start));
        if next.is_some_and(|at| item.contains(at)) && !may_have_alias(tokens, &item) {
            edits.surround(item.clone(), "", format!(" AS {} ", quote(tokens.text(item))));
        }
    }
    (!edits.is_empty()).then(|| edits.apply(tokens.all()))
}

impl<'a> Level<'a> {
    /// Takes in the token at `at`. Returns the list of result columns that it opens, if any.
    fn follow(&mut self, tokens: &Tokens, at: usize, tables: &'a Differences) -> Option<Span> {
        let is_from = |at| tokens.is(at, "FROM") && !tokens.follows(at, &["DISTINCT"]);
        let clause = |start| tokens.until(start, |at| tokens.is_any(at, AFTER_FROM) || is_from(at));
        let sources_at = |from: usize| match is_from(from) {
            true => sources(tokens, clause(from + 1), tables, 0),
            false => Vec::new(),
        };
        let table_at = |name: usize| {
            let mut end = name;
            tokens.eat_name(&mut end);
            source(tokens, name..if tokens.is(end, "AS") { end + 2 } else { end }, tables)
        };
        match tokens.word(at).to_ascii_uppercase().as_str() {
            ";" => *self = Self::default(),
            "SELECT" => {
                let first = at + 1 + usize::from(tokens.is_any(at + 1, &["DISTINCT", "ALL"]));
                let results = clause(first);
                self.sources = sources_at(results.end);
                return Some(results);
            }
            "INTO" => self.target = Some(table_at(at + 1)),
            "DELETE" if tokens.is(at + 1, "FROM") => self.sources = vec![table_at(at + 2)],
            "UPDATE" if !tokens.follows(at, &["DO"]) => {
                self.target = Some(table_at(at + if tokens.is(at + 1, "OR") { 3 } else { 1 }));
            }
            "SET" => {
                self.sources = sources_at(clause(at + 1).end);
                self.sources.extend(self.target.clone());
                self.assigning = true;
            }
            "FROM" if is_from(at) => self.assigning = false,
            "WHERE" => self.assigning = false,
            "CONFLICT" if tokens.follows(at, &["ON"]) => self.naming_index = true,
            "DO" => self.naming_index = false,
            "RETURNING" => {
                self.assigning = false;
                if let Some(target) = self.target.take() {
                    self.sources = vec![target];
                }
                return Some(clause(at + 1));
            }
            _ => {}
        }
        None
    }
}

/// Of a retyped column, found as SQLite would. A bare name is sought only in the nearest `FROM`.
fn affinity(tokens: &Tokens, column: &Span, levels: &[Level]) -> Option<Affinity> {
    let of = |source: &Source| source.differs?.converts_to(&tokens.name(column.end - 1));
    let mut scopes = levels.iter().rev().map(|level| &level.sources);
    match column.len() {
        1 => scopes.find(|sources| !sources.is_empty())?.iter().find_map(of),
        _ => of(scopes.flatten().find(|source| tokens.names(column.end - 3, &source.alias))?),
    }
}

impl Comparison {
    fn at(tokens: &Tokens, start: usize) -> Option<Self> {
        let found = match operand(tokens, start) {
            Some(operand) => {
                let (_, operator) = MIRRORED.iter().find(|it| tokens.is(operand.end, it.0))?;
                let column = column(tokens, operand.end + 1)?;
                let (whole, operator) = (start..column.end, (*operator).to_owned());
                Self { whole, column, operator, operands: vec![operand] }
            }
            None => Self::after(tokens, column(tokens, start)?)?,
        };
        let goes_on = [ARITHMETIC, TIGHTER].iter().any(|it| tokens.is_any(found.whole.end, it));
        (!goes_on).then_some(found)
    }

    fn after(tokens: &Tokens, column: Span) -> Option<Self> {
        let mut at = column.end;
        tokens.eat(&mut at, &["NOT"]);
        let (operator, operands, end);
        if tokens.eat(&mut at, &["IN", "("]) {
            let whole = |item: Span| operand(tokens, item.start).filter(|found| *found == item);
            let items = tokens.list(tokens.inside(at - 1)).into_iter().map(whole);
            operands = items.collect::<Option<_>>()?;
            (operator, end) = (column.end..at - 1, tokens.after(at - 1));
        } else {
            let between = tokens.eat(&mut at, &["BETWEEN"]);
            let mut signs = MIRRORED.iter().map(|(sign, _)| std::slice::from_ref(sign));
            let is = [&["IS", "NOT"][..], &["IS"]];
            let mut eat = |words| at == column.end && tokens.eat(&mut at, words);
            (between || signs.any(&mut eat) || is.into_iter().any(eat)).then_some(())?;
            let first = operand(tokens, at)?;
            let last = match between {
                true => operand(tokens, first.end + 1).filter(|_| tokens.is(first.end, "AND"))?,
                false => first.clone(),
            };
            (operator, end) = (column.end..at, last.end);
            operands = if between { vec![first, last] } else { vec![first] };
        }
        let operator = operator.map(|at| tokens.word(at).to_ascii_uppercase());
        let operator = operator.collect::<Vec<_>>().join(" ");
        Some(Self { whole: column.start..end, column, operator, operands })
    }

    /// Each operand appears once, so parameters keep their numbers.
    fn converted(&self, tokens: &Tokens, affinity: Affinity) -> String {
        let (given, converted) = (field(0), affinity.convert(&field(0)));
        let with = |operands: &[Span]| {
            let rows = operands.iter().map(|it| format!("({})", tokens.text(it.clone())));
            format!(
                "WITH __tw_new(v0) AS (VALUES {}) SELECT {converted} FROM __tw_new",
                commas(rows)
            )
        };
        let either =
            || format!("({} UNION ALL SELECT {given} FROM __tw_new)", with(&self.operands));
        let test = match self.operator.as_str() {
            "=" | "==" | "IN" => format!("IN {}", either()),
            "<>" | "!=" | "NOT IN" => format!("NOT IN {}", either()),
            operator => {
                let each: Vec<_> = self.operands.chunks(1).map(with).collect();
                format!("{operator} ({})", each.join(") AND ("))
            }
        };
        format!(" {} {test} ", tokens.text(self.column.clone()))
    }
}

/// An expression that names no column, so that it can be worked out once, in a subquery.
fn operand(tokens: &Tokens, start: usize) -> Option<Span> {
    let is_value = |at| {
        // `IS TRUE` is an operator of its own.
        let is_truth = tokens.is_any(at, &["TRUE", "FALSE"]) && !tokens.follows(at, &["IS", "NOT"]);
        is_truth || tokens.is_literal(at) || tokens.is_parameter(at)
    };
    let is_call = |at| {
        (tokens.is_identifier(at) || tokens.is(at, "replace"))
            && tokens.is(at + 1, "(")
            && !tokens.is_any(at, ROW_FUNCTIONS)
            && !tokens.is_any(tokens.after(at + 1), &["OVER", "FILTER"])
    };
    let (mut depth, mut is_whole) = (0, false);
    for at in start..start + OPERAND_TOKENS {
        if tokens.is_any(at, ARITHMETIC) || (depth > 0 && tokens.is(at, ",")) {
            is_whole = false;
        } else if depth > 0 && tokens.is(at, ")") {
            (depth, is_whole) = (depth - 1, true);
        } else if is_whole {
            return (depth == 0).then_some(start..at);
        } else if tokens.is(at, "(") {
            depth += 1;
        } else if is_value(at) {
            is_whole = true;
        } else if !is_call(at) {
            break;
        }
    }
    None
}

/// A name, perhaps after those of its table and schema.
fn column(tokens: &Tokens, start: usize) -> Option<Span> {
    let last = (start..start + 5).step_by(2).find(|at| !tokens.is(at + 1, "."))?;
    operand(tokens, last).is_none().then_some(start..last + 1)
}

/// A literal that is already of the right kind stays, since a partial index may depend on it.
fn may_convert(tokens: &Tokens, operand: &Span, affinity: Affinity) -> bool {
    let at = operand.start + usize::from(tokens.is(operand.start, "-"));
    let is_literal = at + 1 == operand.end && tokens.is_literal(at);
    let is_text = tokens.word(operand.start).starts_with('\'');
    let is_inert = tokens.is(at, "NULL") || tokens.word(at).starts_with(['x', 'X']);
    !is_literal || !is_inert && is_text != (affinity == Affinity::Text)
}

fn may_have_alias(tokens: &Tokens, item: &Span) -> bool {
    let last = item.end - 1;
    let wants_more = tokens.follows(last, ARITHMETIC)
        || tokens.follows(last, TIGHTER)
        || MIRRORED.iter().any(|(sign, _)| tokens.follows(last, &[sign]))
        || tokens.follows(last, &["AND", "OR", "IS", "NOT"]);
    !(wants_more || tokens.is_any(last, &[")", "END"]))
}
