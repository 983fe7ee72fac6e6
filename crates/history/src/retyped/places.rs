//! Tells from the text of a view or a trigger where a value is compared, computed with or sorted by.

use super::COMPARISONS;
use super::scopes::COMPOUNDS;
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::tokens::Span;

const OPERATORS: [&str; 7] = ["+", "-", "*", "/", "%", "BETWEEN", "IN"];
const ON_TEXT: [&str; 5] = ["||", "->", "->>", "LIKE", "GLOB"];
/// After any other word, a parenthesis holds a function's arguments or a list of names.
const BEFORE_VALUES: &str =
    "WHERE AND OR NOT ON IN IS CASE WHEN THEN ELSE BY SELECT HAVING BETWEEN FROM DISTINCT";

/// Whether an expression's value is used in one of those ways, and not only passed on or read as text.
pub fn is_used(tokens: &Tokens, Span { start, mut end }: Span) -> bool {
    end += 2 * usize::from(tokens.is(end, "COLLATE"));
    let next = end + usize::from(tokens.is(end, "NOT"));
    if tokens.follows(start, &ON_TEXT) || tokens.is_any(next, &ON_TEXT) {
        return false;
    }
    let is_operator = |at: usize| tokens.is_any(at, &COMPARISONS) || tokens.is_any(at, &OPERATORS);
    let is_assigned = |start: usize| tokens.follows(start, &["SET", ","]);
    let last_of = |words: &[&str], end: usize| {
        level_before(tokens, end).filter(|at| tokens.is_any(*at, words)).last()
    };
    let clause = clause_of(tokens, start);
    match clause {
        // A compound can be sorted only by what it gives.
        Some("BY") => {
            return last_of(&COMPOUNDS, start).is_none()
                || last_of(&["GROUP", "ORDER"], start).is_some_and(|at| tokens.is(at, "GROUP"));
        }
        // An assignment converts nothing at the home either.
        Some("SET") if is_assigned(start) => return false,
        Some("SET") if tokens.follows(start, &["="]) && is_assigned(start - 2) => {
            return is_operator(end);
        }
        _ => {}
    }
    let is_second = match tokens.word(start - 1).to_ascii_uppercase().as_str() {
        "CASE" => true,
        "NOT" => tokens.follows(start - 1, &["IS"]),
        "FROM" => tokens.follows(start - 1, &["DISTINCT"]),
        "AND" => last_of(&["AND", "BETWEEN"], start - 1).is_some_and(|at| tokens.is(at, "BETWEEN")),
        "WHEN" => last_of(&["CASE"], start).is_some_and(|at| !tokens.is(at + 1, "WHEN")),
        _ => is_operator(start - 1),
    };
    if is_second || is_operator(next) {
        return true;
    }
    let is_item = tokens.follows(start, &["(", ",", "DISTINCT", "SELECT"])
        && tokens.is_any(end, &[")", ",", "FROM", "AS"])
        && matches!(clause, None | Some("SELECT"));
    let Some(open) = open_before(tokens, start).filter(|_| is_item) else { return false };
    let function = Some(open - 1).filter(|at| {
        let is_word = tokens.word(*at).contains(char::is_alphanumeric);
        is_word && !BEFORE_VALUES.split(' ').any(|word| tokens.is(*at, word))
    });
    match function {
        None => is_used(tokens, open..tokens.after(open)),
        Some(name) if tokens.is_any(name, &["coalesce", "ifnull", "iif", "likely", "unlikely"]) => {
            is_used(tokens, name..tokens.after(open))
        }
        Some(name) => {
            tokens.is_any(name, &["min", "max", "nullif"]) || tokens.is(open + 1, "DISTINCT")
        }
    }
}

/// Whether a token is the whole of a term of an `ORDER BY` or a `GROUP BY`.
pub fn is_sorted_by(tokens: &Tokens, at: usize) -> bool {
    let ends = ["", ",", ")", ";", "ASC", "DESC", "NULLS", "COLLATE", "HAVING", "ORDER", "LIMIT"];
    clause_of(tokens, at) == Some("BY")
        && tokens.follows(at, &["BY", ","])
        && tokens.is_any(at + 1, &ends)
}

fn open_before(tokens: &Tokens, at: usize) -> Option<usize> {
    (0..at).rfind(|open| tokens.is(*open, "(") && tokens.after(*open) > at)
}

/// The tokens before one that are in its parentheses, and in no others within those.
fn level_before(tokens: &Tokens, at: usize) -> impl Iterator<Item = usize> {
    tokens.level(open_before(tokens, at).map_or(0, |open| open + 1)..at)
}

/// The keyword of the clause that a token stands in, unless it stands within parentheses there.
fn clause_of(tokens: &Tokens, at: usize) -> Option<&'static str> {
    const CLAUSES: [&str; 9] =
        ["BY", "SET", "SELECT", "FROM", "WHERE", "HAVING", "LIMIT", "ON", ";"];
    let before = level_before(tokens, at).filter(|at| !tokens.follows(*at, &["DISTINCT"]));
    before.filter_map(|at| CLAUSES.into_iter().find(|word| tokens.is(at, word))).last()
}
