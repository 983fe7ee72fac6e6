//! A migration's text as it is to be run. SQLite accepts some slips of an editor or a clipboard,
//! and reads them as something else than was meant. Those are refused here.

use super::Mistake;
use super::script::newlines;
use crate::sql::Tokens;
use crate::sync_rules::without_as_before;
use tidewater_model::limits;

/// Whether two texts are one migration, saved with different line endings or byte-order marks.
pub fn same_text(a: &str, b: &str) -> bool {
    without_as_before(&normalise(a)) == without_as_before(&normalise(b))
}

/// A file means the same however a checkout ends its lines, even inside a string.
fn normalise(sql: &str) -> String {
    // With bare carriage returns, a first line of comment would swallow the whole file.
    let ending = if sql.contains('\n') { "\r\n" } else { "\r" };
    sql.trim_start_matches('\u{feff}').replace(ending, "\n")
}

/// The text without the part that undoes it, which dbmate, goose and others keep in the same file.
pub fn checked_text(sql: &str) -> Result<String, Mistake> {
    if sql.len() > limits::SQL_BYTES {
        let most = limits::SQL_BYTES >> 20;
        return Err(Mistake::new(format!("a migration has at most {most} MiB: split this one")));
    }
    let sql = normalise(sql);
    let refuse = |at: usize, cause: String| {
        Err(Mistake { line: Some(newlines(&sql.as_bytes()[..at]) + 1), cause })
    };
    if let Some(at) = sql.find('\0') {
        return refuse(at, "there is a NUL character: save the file as UTF-8".into());
    }
    let tokens = Tokens::new(&sql);
    for at in tokens.all().filter(|at| !tokens.word(*at).starts_with(['\'', '"', '`', '['])) {
        let is_unseen = |c: &char| {
            !c.is_ascii() && c.is_whitespace() || matches!(c, '\u{200b}' | '\u{2060}' | '\u{feff}')
        };
        if let Some(code) = tokens.word(at).chars().find(is_unseen).map(u32::from) {
            let cause = format!("SQLite takes U+{code:04X} for a letter: type a plain space");
            return refuse(tokens.bytes(at..at + 1).start, cause);
        }
    }
    let (mut has_up, mut down) = (false, None);
    for (at, comment, is_between) in comments(&tokens) {
        if comment.starts_with("/*") && !comment[2..].ends_with("*/") {
            return refuse(at, "this comment never ends: close it with */".into());
        }
        if comment.starts_with("--") && comment.trim_end().contains('\r') {
            let cause = "a carriage return doesn't end this comment: use one kind of line ending";
            return refuse(at, cause.into());
        }
        match Marker::read(comment, has_up).filter(|_| is_between) {
            Some(Marker::Up) if down.is_some() => {
                return refuse(at, "put the up part before the down part".into());
            }
            Some(Marker::Up) => has_up = true,
            Some(Marker::Down) => down = down.or(Some(at)),
            Some(Marker::DownAfterUp) if has_up => down = down.or(Some(at)),
            Some(Marker::Unsure) if down.is_none() && stands_among_statements(&tokens, at) => {
                let cause = "this comment may start the part that undoes the file: if it does, write \
                             -- migrate:down, and if not, reword it";
                return refuse(at, cause.into());
            }
            _ => {}
        }
    }
    Ok(sql[..down.unwrap_or(sql.len())].to_owned())
}

/// A comment by which a tool tells the parts of a file apart.
enum Marker {
    Up,
    Down,
    /// By itself it may be prose.
    DownAfterUp,
    /// People write it both over the SQL that undoes a file and over a note on how to.
    Unsure,
}

fn stands_among_statements(tokens: &Tokens, byte: usize) -> bool {
    let starts = Vec::from_iter(tokens.statements().into_iter().map(|it| tokens.bytes(it).start));
    starts.first().is_some_and(|at| *at < byte) && starts.last().is_some_and(|at| *at > byte)
}

impl Marker {
    fn read(comment: &str, has_up: bool) -> Option<Self> {
        let comment = comment.to_ascii_lowercase();
        let words = comment.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
        // In a tool's own spelling, it may have options.
        let spelled = Vec::from_iter(comment.trim_start_matches('-').split_whitespace());
        let has_options = match spelled[..] {
            ["+migrate" | "+goose", _, ..] => true,
            ["migrate:up" | "migrate:down", ref options @ ..] => {
                options.iter().all(|it| it.contains(':'))
            }
            _ => false,
        };
        let is_heading = has_up && !comment.trim_end().ends_with(':');
        Some(match words.collect::<Vec<_>>()[..] {
            [_, "up", ..] if has_options => Self::Up,
            [_, "down", ..] if has_options => Self::Down,
            ["migrate" | "migration" | "goose", "up"] | ["up", "migration"] | ["up" | "ups"] => {
                Self::Up
            }
            ["migrate" | "goose", "down"] => Self::Down,
            ["migration", "down"] | ["down", "migration"] if is_heading => Self::Down,
            ["migration", "down"] | ["down", "migration"] => Self::Unsure,
            ["undo"] if comment.contains("@undo") => Self::Down,
            ["downs"] if comment.contains("!downs") => Self::Down,
            ["create", "above", "drop", "below"] => Self::Down,
            ["down" | "downs"] => Self::DownAfterUp,
            ["undo" | "rollback"] if has_up => Self::Unsure,
            _ => return None,
        })
    }
}

/// Each with the byte at which it starts, and whether it stands between statements.
fn comments<'a>(tokens: &Tokens<'a>) -> Vec<(usize, &'a str, bool)> {
    let (mut found, mut at) = (Vec::new(), 0);
    for next in 0..=tokens.all().end {
        let token = tokens.bytes(next..next + 1);
        while let Some(start) = tokens.sql[at..token.start].find(['-', '/']) {
            let rest = &tokens.sql[at + start..token.start];
            let end = match rest.starts_with("--") {
                true => rest.find('\n'),
                false => rest.get(2..).and_then(|inside| inside.find("*/")).map(|end| end + 4),
            };
            let comment = &rest[..end.unwrap_or(rest.len())];
            found.push((at + start, comment, next == 0 || tokens.follows(next, &[";"])));
            at += start + comment.len();
        }
        at = token.end;
    }
    found
}
