//! Reads the statements that Turso's clients write for changed rows and tables.

use std::collections::HashMap;
use std::rc::Rc;
use tidewater_model::Value;
use tidewater_model::sql::{Statement, Step};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ColumnDefinition, TableDefinition};
use tidewater_schema::sql::{Tokens, commas, quote};

/// No client writes a longer one, and tokens take many times the memory of their text.
const LONGEST_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Insert,
    Update,
    Delete,
}

/// Its arguments are a value for each of `columns`, and then, unless it inserts, for each of `key`.
#[derive(Clone)]
pub struct Form {
    pub verb: Verb,
    pub table: String,
    pub columns: Vec<String>,
    /// Without a primary key, an insert has none, and the others have the rowid.
    pub key: Vec<String>,
    /// The columns that an insert leaves as they are in a row that has its key.
    pub kept: Vec<String>,
    /// Whether it compares keys with `IS`, as Turso does from 0.8.
    pub matches_null: bool,
}

/// The form of each step that has one, and the arguments for it.
pub fn forms(steps: &[Step]) -> Vec<Option<Rc<Form>>> {
    let mut known = HashMap::new();
    Vec::from_iter(steps.iter().map(|Step { statement, .. }| {
        let form = known.entry(&statement.sql).or_insert_with_key(|it| Form::of(it).map(Rc::new));
        form.clone().filter(|it| it.arguments() == statement.args.len())
    }))
}

pub fn tokens(sql: &str) -> Option<Tokens<'_>> {
    (sql.len() <= LONGEST_BYTES).then(|| Tokens::new(sql))
}

/// What a statement does to a table. Names are in lower case.
pub enum Ddl {
    Create(Vec<(String, Affinity)>),
    AddColumn((String, Affinity)),
    /// It drops or renames one.
    MoveColumn,
    Drop,
}

impl Ddl {
    pub fn of(sql: &str) -> Option<(String, Self)> {
        let (tokens, at) = (tokens(sql)?, &mut 0);
        let verbs = ["CREATE", "ALTER", "DROP"];
        let verb = verbs.into_iter().find(|it| tokens.eat(at, &[it, "TABLE"]))?;
        _ = tokens.eat(at, &["IF", "NOT", "EXISTS"]) || tokens.eat(at, &["IF", "EXISTS"]);
        let table = tokens.eat_name(at).to_ascii_lowercase();
        let column = |it: &ColumnDefinition, is_strict| {
            let words = it.span.start + 1..it.clauses.first().map_or(it.span.end, |it| it.1.start);
            let declared = Vec::from_iter(words.map(|at| tokens.word(at))).join(" ");
            (tokens.name(it.span.start).to_ascii_lowercase(), Affinity::of(&declared, is_strict))
        };
        let change = match verb {
            "CREATE" => {
                let made = tokens.is(*at, "(").then(|| TableDefinition::new(&tokens))?;
                Self::Create(made.columns.iter().map(|it| column(it, made.strict)).collect())
            }
            "DROP" => Self::Drop,
            _ if tokens.eat(at, &["ADD"]) => {
                tokens.eat(at, &["COLUMN"]);
                let rest = Some(*at..tokens.all().end).filter(|it| !it.is_empty())?;
                Self::AddColumn(column(&ColumnDefinition::new(&tokens, rest), false))
            }
            _ => Self::MoveColumn,
        };
        Some((table, change))
    }
}

impl Form {
    /// The table of a row that has more values than the client has columns to name.
    pub fn misfit(Statement { sql, args, .. }: &Statement) -> Option<String> {
        if let Some(form) = Self::of(sql) {
            return (form.arguments() < args.len()).then_some(form.table);
        }
        let tokens = tokens(sql)?;
        if tokens.is(0, "UPDATE") && tokens.follows(4, &["WHERE"]) && tokens.is(2, "SET") {
            return Some(tokens.name(1));
        }
        (tokens.eat(&mut 0, &["INSERT", "INTO"]) && tokens.is(3, "(")).then_some(())?;
        let values = &mut tokens.after(3);
        let lacks_names = tokens.eat(values, &["VALUES", "("])
            && tokens.list(tokens.inside(3)).len() < tokens.list(tokens.inside(*values - 1)).len();
        (lacks_names || tokens.is(4, ")")).then(|| tokens.name(2))
    }

    pub fn is_by_rowid(&self) -> bool {
        self.verb != Verb::Insert
            && !self.matches_null
            && matches!(&self.key[..], [only] if only == "rowid" || only == "_rowid_")
    }

    /// Turso 0.7 looks for an updated row by its new key.
    pub fn may_lack_old_key(&self) -> bool {
        let sets_key = self.columns.iter().any(|it| self.key.contains(it));
        self.verb == Verb::Update && !self.matches_null && sets_key
    }

    /// `None` for DDL, and for most of what an app's `transform` may write.
    pub fn of(sql: &str) -> Option<Self> {
        let (tokens, at) = (tokens(sql)?, &mut 0);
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
        let is_upsert = verb == Verb::Insert && !key.is_empty();
        let kept = if is_upsert { not_set(&tokens, at, &columns) } else { Vec::new() };
        let matches_null = tokens.is(*at - 2, "IS");
        (*at == tokens.all().end).then_some(Self { verb, table, columns, key, kept, matches_null })
    }

    pub fn to_insert(&self) -> String {
        let [names, key] =
            [&self.columns, &self.key].map(|it| commas(it.iter().map(|it| quote(it))));
        let values = commas(vec!["?"; self.columns.len()]);
        let insert = format!("INSERT INTO {}({names}) VALUES ({values})", quote(&self.table));
        if self.key.is_empty() {
            return insert;
        }
        let set = self.columns.iter().filter(|it| !self.kept.contains(it));
        let sets = commas(set.map(|it| format!("{0} = excluded.{0}", quote(it))));
        format!("{insert} ON CONFLICT({key}) DO UPDATE SET {sets}")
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

/// Reads `(a, b) VALUES (?, ?)`, and perhaps `ON CONFLICT (a) DO UPDATE SET`.
fn inserted(tokens: &Tokens, at: &mut usize) -> Option<(Vec<String>, Vec<String>)> {
    let names = |at: &mut usize| {
        let open = std::mem::replace(at, tokens.after(*at));
        tokens.is(open, "(").then(|| tokens.names_in(open))
    };
    let columns = names(at).filter(|it| !it.is_empty())?;
    (tokens.eat(at, &["VALUES"]) && names(at)? == vec!["?"; columns.len()]).then_some(())?;
    if !tokens.eat(at, &["ON", "CONFLICT"]) {
        return Some((columns, Vec::new()));
    }
    let key = names(at)?;
    tokens.eat(at, &["DO", "UPDATE", "SET"]).then_some((columns, key))
}

/// Reads `a = excluded.a` for some of `columns`, in their order, and gives the others.
fn not_set(tokens: &Tokens, at: &mut usize, columns: &[String]) -> Vec<String> {
    let mut is_set = |column: &str| {
        tokens.eat(at, &[","]);
        let word = tokens.word(*at);
        tokens.names(*at, column) && tokens.eat(at, &[word, "=", "excluded", ".", word])
    };
    columns.iter().filter(|it| !is_set(it)).cloned().collect()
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
