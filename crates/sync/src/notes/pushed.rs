//! Reads the statements that Turso's clients write for changed rows.

use tidewater_model::Value;
use tidewater_schema::sql::Tokens;

/// No client writes a longer one, and tokens take many times the memory of their text.
const LONGEST_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Insert,
    Update,
    Delete,
}

/// Its arguments are a value for each of `columns`, and then, unless it inserts, for each of `key`.
pub struct Form {
    pub verb: Verb,
    pub table: String,
    pub columns: Vec<String>,
    /// Without a primary key, an insert has none, and the others have the rowid.
    pub key: Vec<String>,
    /// Whether it compares keys with `IS`, as Turso does from 0.8.
    pub matches_null: bool,
}

impl Form {
    /// `None` for DDL, and for most of what an app's `transform` may write.
    pub fn of(sql: &str) -> Option<Self> {
        let (tokens, at) = ((sql.len() <= LONGEST_BYTES).then(|| Tokens::new(sql))?, &mut 0);
        let verbs = [
            (&["INSERT", "INTO"][..], Verb::Insert),
            (&["UPDATE"], Verb::Update),
            (&["DELETE", "FROM"], Verb::Delete),
        ];
        let verb = verbs.into_iter().find(|(words, _)| tokens.eat(at, words))?.1;
        let table = tokens.eat_name(at);
        let (columns, key) = match verb {
            Verb::Insert => inserted(&tokens, at)?,
            Verb::Update => (terms(&tokens, at, "SET", ",")?, terms(&tokens, at, "WHERE", "AND")?),
            Verb::Delete => (Vec::new(), terms(&tokens, at, "WHERE", "AND")?),
        };
        let matches_null = tokens.is(*at - 2, "IS");
        (*at == tokens.all().end).then_some(Self { verb, table, columns, key, matches_null })
    }

    pub fn arguments(&self) -> usize {
        self.columns.len() + if self.verb == Verb::Insert { 0 } else { self.key.len() }
    }

    /// In the alphabetical order of its columns, as notes have it.
    pub fn key_in(&self, args: &[Value]) -> Vec<Value> {
        self.key_places().map(|at| args[at].clone()).collect()
    }

    /// Where those values are among the arguments.
    pub fn key_places(&self) -> impl Iterator<Item = usize> {
        let mut key = Vec::from_iter(self.key.iter().zip(self.columns.len()..));
        key.sort_by_key(|(name, _)| name.to_ascii_lowercase());
        key.into_iter().filter_map(|(name, at)| match self.verb {
            Verb::Insert => self.columns.iter().position(|it| it == name),
            _ => Some(at),
        })
    }
}

/// Reads `(a, b) VALUES (?, ?)`, and perhaps `ON CONFLICT (a) DO UPDATE SET` of every column.
fn inserted(tokens: &Tokens, at: &mut usize) -> Option<(Vec<String>, Vec<String>)> {
    let names = |at: &mut usize| {
        let open = std::mem::replace(at, tokens.after(*at));
        tokens.is(open, "(").then(|| tokens.names_in(open))
    };
    let columns = names(at)?;
    (tokens.eat(at, &["VALUES"]) && names(at)? == vec!["?"; columns.len()]).then_some(())?;
    if !tokens.eat(at, &["ON", "CONFLICT"]) {
        return Some((columns, Vec::new()));
    }
    let key = names(at)?;
    tokens.eat(at, &["DO", "UPDATE", "SET"]).then_some(())?;
    let sets_all = columns.iter().all(|column| {
        tokens.eat(at, &[","]);
        let word = tokens.word(*at);
        tokens.names(*at, column) && tokens.eat(at, &[word, "=", "excluded", ".", word])
    });
    sets_all.then_some((columns, key))
}

/// Reads `first a = ? between b = ?`, and gives the names.
fn terms(tokens: &Tokens, at: &mut usize, first: &str, between: &str) -> Option<Vec<String>> {
    let mut names = Vec::new();
    while tokens.eat(at, &[if names.is_empty() { first } else { between }]) {
        names.push(tokens.eat_name(at));
        (tokens.eat(at, &["=", "?"]) || tokens.eat(at, &["IS", "?"])).then_some(())?;
    }
    (!names.is_empty()).then_some(names)
}
