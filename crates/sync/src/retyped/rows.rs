//! Writes a query so that it gives the rows that `sqlite/src/retyped/results.rs` and `merging.rs` do.
//!
//! A result that only repeats a retyped column stays as written. Where such rows are compared with
//! each other, by `DISTINCT` or in a compound, they are numbered and grouped by their converted values,
//! and each group gives the row that SQLite would have kept.

use super::values::{Collation, Field, Kind, Value, collated, converted, is_binary};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::{commas, quote};

pub struct Output {
    pub name: String,
    pub value: Value,
}

/// How a part of a compound joins those before it.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Joint {
    #[default]
    All,
    Union,
    Intersect,
    Except,
}

/// One `SELECT` or `VALUES`.
#[derive(Default)]
pub struct Arm {
    pub joint: Joint,
    pub is_distinct: bool,
    pub names: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    /// A `SELECT`'s clauses, from `FROM` on.
    pub rest: Option<String>,
}

/// What is sorted or grouped by.
pub struct Term {
    /// The result that it is, if any.
    pub place: Option<usize>,
    pub value: Value,
    /// One that it states for that result.
    pub collation: Option<String>,
    pub direction: String,
}

#[derive(Default)]
pub struct Query {
    pub with: String,
    pub arms: Vec<Arm>,
    pub order: Vec<Term>,
    pub limit: String,
}

impl Term {
    pub fn sql(&self) -> String {
        match self.place.filter(|_| !self.value.converts()) {
            Some(place) => self.by(&(place + 1).to_string()),
            None => format!("{} {}", self.value.sorted(), self.direction),
        }
    }

    fn by(&self, key: &str) -> String {
        let collation = self.collation.as_ref().map(|it| format!(" COLLATE {}", quote(it)));
        format!("{key}{} {}", collation.unwrap_or_default(), self.direction)
    }
}

fn numbered(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|place| format!("{prefix}{place}")).collect()
}

/// Each group of `rows` as its row of least `rank`. The rows have their numbers in `n`.
fn groups(rows: &str, rank: &str, keys: &[String]) -> String {
    let numbered = format!("SELECT *, row_number() OVER () AS n FROM {rows}");
    format!("SELECT *, min({rank}) FROM ({numbered}) GROUP BY {}", commas(keys))
}

fn named(values: impl IntoIterator<Item = String>, names: &[String]) -> Vec<String> {
    let named = |(value, name): (String, &String)| format!("{value} AS {}", quote(name));
    values.into_iter().zip(names).map(named).collect()
}

impl Arm {
    pub fn select(outputs: Vec<Output>, rest: String) -> Self {
        let (names, row) = outputs.into_iter().map(|it| (it.name, it.value)).unzip();
        Self { names, rows: vec![row], rest: Some(rest), ..Self::default() }
    }
}

/// A query, and which of its columns leave it converted.
struct Writer<'a> {
    query: &'a Query,
    names: Vec<String>,
    typed: Vec<bool>,
}

impl Query {
    fn values(&self, place: usize) -> impl Iterator<Item = &Value> {
        self.arms.iter().flat_map(|arm| &arm.rows).map(move |row| &row[place])
    }

    /// The type that is right for all of a column's values, if some are a retyped column's.
    fn retyped(&self, place: usize) -> Option<Affinity> {
        let affinity = self.values(place).find_map(Value::retyped)?;
        let agreeing = [Kind::Null, Kind::Plain(affinity), Kind::Retyped(affinity)];
        self.values(place).all(|it| agreeing.contains(&it.kind)).then_some(affinity)
    }

    fn collation(&self, place: usize) -> &str {
        self.values(place).find_map(|it| it.collation.name()).unwrap_or("BINARY")
    }

    /// Whether a part's mask would take the place of a later part's collation.
    pub fn masks_collation(&self) -> bool {
        (0..self.arms[0].names.len()).any(|place| self.is_masked(place))
    }

    fn is_masked(&self, place: usize) -> bool {
        let mut first = self.values(place).take_while(|it| it.collation.name().is_none());
        first.any(|it| it.collation == Collation::Masked) && !is_binary(self.collation(place))
    }

    /// Keeps each such mask in a subquery, as a query that reads itself must compare its own rows.
    pub fn without_masks(mut self, may_nest: impl Fn(&str) -> bool) -> Option<Self> {
        if self.order.is_empty() && self.arms.iter().all(|arm| arm.joint == Joint::All) {
            return Some(self);
        }
        for place in Vec::from_iter((0..self.arms[0].names.len()).filter(|it| self.is_masked(*it)))
        {
            let values =
                self.arms.iter_mut().flat_map(|arm| &mut arm.rows).map(|it| &mut it[place]);
            let first = values.take_while(|it| it.collation.name().is_none());
            for value in first.filter(|it| it.collation == Collation::Masked) {
                may_nest(&value.converted).then_some(())?;
                *value =
                    Value { collation: Collation::None, ..value.clone().within("(SELECT ", ")") };
            }
        }
        Some(self)
    }

    /// Its columns as a subquery, where a name that is repeated gets a number.
    pub fn fields(&self) -> Vec<Field> {
        let mut fields: Vec<Field> = Vec::new();
        for (place, (name, first)) in
            self.arms[0].names.iter().zip(&self.arms[0].rows[0]).enumerate()
        {
            let mut names =
                std::iter::once(name.clone()).chain((1..).map(|it| format!("{name}:{it}")));
            let is_free =
                |name: &String| !fields.iter().any(|it| it.name.eq_ignore_ascii_case(name));
            let plain = Kind::Plain(first.affinity.unwrap_or(Affinity::None));
            fields.push(Field {
                collation: first.collation.name().unwrap_or("BINARY").into(),
                ..Field::new(
                    names.find(is_free).unwrap_or_default(),
                    self.retyped(place).map_or(plain, Kind::Retyped),
                )
            });
        }
        fields
    }

    fn writer(&self, is_typed: impl Fn(usize) -> bool) -> Writer<'_> {
        let names = Vec::from_iter(self.fields().into_iter().map(|it| it.name));
        Writer { query: self, typed: (0..names.len()).map(is_typed).collect(), names }
    }

    /// For rows that are passed on. A compound is sorted as a subquery.
    pub fn written(&self) -> String {
        let is_table = self.arms.len() > 1 && !self.order.is_empty();
        self.writer(|place| is_table && self.retyped(place).is_none()).sql()
    }

    /// For rows that are compared with something else.
    pub fn converted(&self) -> String {
        self.writer(|_| true).sql()
    }

    /// For rows that are read by the names of [`Query::fields`].
    pub fn as_table(&self) -> String {
        self.writer(|place| self.retyped(place).is_none()).sql()
    }

    pub fn scalar(&self) -> Value {
        let last = &self.arms[self.arms.len() - 1].rows;
        let is_one = (self.arms.len() == 1 && last.len() == 1) || !self.order.is_empty();
        let retyped = self.retyped(0).filter(|_| is_one);
        let written = self.written();
        let converts = (0..last[0].len()).flat_map(|place| self.values(place)).any(Value::converts);
        let value = Value {
            kind: retyped.map_or(Kind::Computed, Kind::Retyped),
            affinity: last[0][0].affinity,
            ..Value::fixed(if converts { self.converted() } else { written.clone() })
        };
        Value { written, ..value }.within("(", ")")
    }

    /// The body of a `WITH` query that reads itself, and has these columns. Its parts can't be
    /// subqueries, so a `UNION` loses its other spellings only at the end, too late for a `LIMIT`.
    pub fn as_recursive(&self, name: &str, fields: &[Field]) -> Option<String> {
        let writer = self.writer(|place| !matches!(fields[place].kind, Kind::Retyped(_)));
        let is_set = self.arms.iter().any(|arm| arm.joint != Joint::All);
        let is_sorted = self.order.iter().any(|it| it.place.is_some_and(|it| !writer.typed[it]));
        if writer.typed.iter().all(|it| *it) || !(is_set || is_sorted) {
            return Some(writer.plain());
        }
        let is_distinct = |arm: &Arm| arm.is_distinct && writer.keeps_any(arm);
        if (is_set && !self.limit.is_empty()) || (!is_set && self.arms.iter().any(is_distinct)) {
            return None;
        }
        let places = Vec::from_iter(self.order.iter().filter_map(|it| it.place));
        let keys = |row: &[Value]| Vec::from_iter(places.iter().map(|it| row[*it].sorted()));
        let arms = writer.compound(|arm| writer.select(arm, &keys));
        let order =
            self.order.iter().zip(fields.len() + 1..).map(|(it, key)| it.by(&key.to_string()));
        let names = Vec::from_iter(fields.iter().map(|it| quote(&it.name)));
        let all = commas(names.iter().chain(&numbered("tw_key", places.len())));
        let (body, table) =
            (format!("{}{arms}{}", self.with, writer.ending(order.collect())), quote(name));
        let with = format!("WITH RECURSIVE {table}({all}) AS ({body})");
        if !is_set {
            return Some(format!("{with} SELECT {} FROM {table}", commas(names)));
        }
        let columns = commas(numbered("c", names.len()));
        let key = |place| writer.key(place, self.retyped(place));
        let groups = groups("tw_rows", "n", &Vec::from_iter((0..names.len()).map(key)));
        Some(format!(
            "{with}, tw_rows({columns}) AS (SELECT {} FROM {table}) \
             SELECT {columns} FROM ({groups}) ORDER BY n LIMIT -1",
            commas(names)
        ))
    }
}

impl Writer<'_> {
    /// The type of a result that is still as written.
    fn kept(&self, place: usize, value: &Value) -> Option<Affinity> {
        value.retyped().filter(|_| !self.typed[place])
    }

    fn keeps(&self, arm: &Arm, place: usize) -> bool {
        arm.rows.iter().any(|row| self.kept(place, &row[place]).is_some())
    }

    fn keeps_any(&self, arm: &Arm) -> bool {
        (0..self.names.len()).any(|place| self.keeps(arm, place))
    }

    fn is_set(&self) -> bool {
        self.query.arms.iter().any(|arm| arm.joint != Joint::All)
    }

    fn key(&self, place: usize, affinity: Option<Affinity>) -> String {
        let key = converted(affinity.unwrap_or(Affinity::None), &format!("c{place}"));
        collated(&key, self.query.collation(place))
    }

    fn sql(&self) -> String {
        let Query { with, arms, order, .. } = self.query;
        let is_compared = match &arms[..] {
            [only] => only.is_distinct,
            _ => self.is_set() || !order.is_empty(),
        };
        let is_masked = arms.len() > 1 && self.query.masks_collation();
        if !is_compared || !(is_masked || arms.iter().any(|arm| self.keeps_any(arm))) {
            return self.plain();
        }
        let (tables, last, keys) = match &arms[..] {
            [only] => self.distinct(only, order),
            _ => self.merged(),
        };
        let with = if with.is_empty() { "WITH".into() } else { format!("{with},") };
        let results = commas(named(numbered("c", self.names.len()), &self.names));
        // SQLite drops a subquery's order if that has no limit.
        let is_unlimited = self.query.limit.is_empty() && order.is_empty();
        let ending = self.ending(keys) + if is_unlimited { " LIMIT -1" } else { "" };
        format!("{with} {tables} SELECT {results} FROM {last}{ending}")
    }

    fn ending(&self, order: Vec<String>) -> String {
        let by = if order.is_empty() { "" } else { " ORDER BY " };
        format!("{by}{}{}", commas(order), self.query.limit)
    }

    /// In the shape that it had.
    fn plain(&self) -> String {
        let Query { with, arms, order, .. } = self.query;
        let body = self.compound(|arm| self.arm(arm, None));
        let order = order.iter().map(|term| match term.place {
            Some(place) if arms.len() > 1 => term.by(&(place + 1).to_string()),
            _ => term.sql(),
        });
        format!("{with}{body}{}", self.ending(order.collect()))
    }

    fn compound(&self, write: impl Fn(&Arm) -> String) -> String {
        let arms = self.query.arms.iter().enumerate().map(|(place, arm)| {
            let joint = match arm.joint {
                _ if place == 0 => "",
                Joint::All => " UNION ALL ",
                Joint::Union => " UNION ",
                Joint::Intersect => " INTERSECT ",
                Joint::Except => " EXCEPT ",
            };
            format!("{joint}{}", write(arm))
        });
        arms.collect()
    }

    /// One part of a compound, and perhaps its number as one more result.
    fn arm(&self, arm: &Arm, number: Option<usize>) -> String {
        let more = Vec::from_iter(number.map(|it| it.to_string()));
        if !arm.is_distinct || !self.keeps_any(arm) {
            return self.select(arm, &|_| more.clone());
        }
        let (tables, last, _) = self.distinct(arm, &[]);
        let results = commas([named(numbered("c", self.names.len()), &self.names), more].concat());
        format!("SELECT * FROM (WITH {tables} SELECT {results} FROM {last} ORDER BY n LIMIT -1)")
    }

    fn select(&self, arm: &Arm, more: &dyn Fn(&[Value]) -> Vec<String>) -> String {
        let result = |(place, value): (usize, &Value)| {
            let is_mixed = self.query.arms.iter().any(|arm| self.keeps(arm, place));
            let is_typed = self.typed[place] || arm.is_distinct || self.is_set();
            match self.kept(place, value) {
                Some(_) => value.written.clone(),
                // Its affinity would convert the values that other parts give as written.
                None if is_mixed && value.affinity.is_some() => format!("+{}", value.written),
                // Otherwise a later part's collation would take the place of its own.
                None if is_typed && value.converts() && self.query.arms.len() > 1 => {
                    let is_mixed =
                        self.query.values(place).any(|it| it.collation != value.collation);
                    match value.collation.name().filter(|_| is_mixed) {
                        Some(name) => value.compared_by(Some(name)),
                        None => value.typed(),
                    }
                }
                None if is_typed => value.typed(),
                None => value.written.clone(),
            }
        };
        let results = |row: &[Value]| Vec::from_iter(row.iter().enumerate().map(result));
        let Some(rest) = &arm.rest else {
            let row =
                |row: &Vec<Value>| format!("({})", commas([results(row), more(row)].concat()));
            return format!("VALUES {}", commas(arm.rows.iter().map(row)));
        };
        // The first part names the columns. The aliases of all serve their own subqueries.
        let is_first = std::ptr::eq(arm, &self.query.arms[0]);
        let names = if is_first { &self.names } else { &arm.names };
        let results = [named(results(&arm.rows[0]), names), more(&arm.rows[0])].concat();
        format!(
            "SELECT {}{}{rest}",
            if arm.is_distinct { "DISTINCT " } else { "" },
            commas(results)
        )
    }

    /// The `WITH` queries for a `DISTINCT`, what to read from them, and by which order.
    /// The query itself drops the rows that are written alike, so it is planned as it is at the home.
    fn distinct(&self, arm: &Arm, order: &[Term]) -> (String, String, Vec<String>) {
        let row = || arm.rows[0].iter().enumerate();
        // As text, 7 is not 7.0.
        let texts = row().filter(|(place, it)| self.kept(*place, it) == Some(Affinity::Text));
        let classes = Vec::from_iter(texts.map(|(_, it)| format!("typeof({})", it.written)));
        let columns = commas(numbered("c", self.names.len() + classes.len()));
        let mut rows = self.select(arm, &|_| classes.clone());
        if !order.is_empty() {
            rows += &format!(" ORDER BY {} LIMIT -1", commas(order.iter().map(Term::sql)));
        }
        let keys = row().map(|(place, value)| {
            let affinity = self.kept(place, value).unwrap_or(Affinity::None);
            let key = converted(affinity, &format!("c{place}"));
            collated(&key, value.collation.name().unwrap_or("BINARY"))
        });
        let groups = groups("tw_rows", "n", &Vec::from_iter(keys));
        (format!("tw_rows({columns}) AS ({rows})"), format!("({groups})"), vec!["n".into()])
    }

    /// The same for a compound. Each row says in `arm` which part gave it.
    fn merged(&self) -> (String, String, Vec<String>) {
        let Query { arms, order, .. } = self.query;
        let keys = Vec::from_iter((0..self.names.len()).map(|place| {
            let mut by_arm = String::new();
            for (number, arm) in arms.iter().enumerate() {
                if let Some(affinity) =
                    arm.rows.iter().find_map(|row| self.kept(place, &row[place]))
                {
                    by_arm += &format!(
                        " WHEN {number} THEN {}",
                        converted(affinity, &format!("c{place}"))
                    );
                }
            }
            let key = match by_arm.is_empty() {
                true => format!("c{place}"),
                false => format!("CASE arm{by_arm} ELSE c{place} END"),
            };
            collated(&key, self.query.collation(place))
        }));
        let columns = commas(numbered("c", self.names.len())) + ", arm";
        let (mut tables, mut rows) = (Vec::new(), Vec::new());
        for (number, arm) in arms.iter().enumerate() {
            rows.push(self.arm(arm, Some(number)));
            let (is_last, given) = (format!("(arm = {number})"), format!("total(arm = {number})"));
            let (rank, having) = match arm.joint {
                Joint::All => continue,
                Joint::Union => (format!("n - ({is_last} << 48)"), String::new()),
                Joint::Intersect => {
                    ("n".into(), format!(" HAVING {given} BETWEEN 1 AND count(*) - 1"))
                }
                Joint::Except => ("n".into(), format!(" HAVING {given} = 0")),
            };
            let table = format!("tw_rows{number}");
            tables.push(format!("{table}({columns}) AS ({})", rows.join(" UNION ALL ")));
            rows =
                vec![format!("SELECT {columns} FROM ({}{having})", groups(&table, &rank, &keys))];
        }
        tables.push(format!("tw_all({columns}) AS ({})", rows.join(" UNION ALL ")));
        let order = order.iter().filter_map(|term| Some(term.by(&keys[term.place?])));
        (commas(tables), "tw_all".into(), order.collect())
    }
}
