//! Draws queries that mean the same to SQLite and to the lake, and have only one right answer.

use rand::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Type {
    Integer,
    Real,
    Text,
}
use Type::*;

/// Besides `_db`, each table has these. The first is its key.
pub const COLUMNS: [(&str, Type); 5] =
    [("id", Integer), ("a", Integer), ("b", Integer), ("s", Text), ("r", Real)];
pub const TABLES: [&str; 3] = ["t", "u", "w"];

impl Type {
    /// Few, so that they meet. Sums of these reals are exact.
    pub fn values(self) -> &'static [&'static str] {
        match self {
            Integer => &["0", "1", "1", "2", "3", "-1"],
            Real => &["0.0", "0.5", "1.0", "2.5", "-1.5"],
            Text => &["''", "'a'", "'a'", "'b'", "'ab'", "'db1'"],
        }
    }
}

/// Expressions that can be used, with their types.
type Terms = Vec<(String, Type)>;

#[derive(Clone, Default)]
struct Scope {
    own: Terms,
    /// Those of the queries around this one.
    outer: Terms,
    /// How many more levels of subqueries there may be.
    depth: u32,
}

impl Scope {
    fn flat(own: Terms) -> Self {
        Self { own, ..Self::default() }
    }

    fn inside(&self) -> Self {
        Self { own: Vec::new(), outer: self.own.clone(), depth: self.depth.saturating_sub(1) }
    }
}

pub struct Query {
    pub sql: String,
    pub is_ordered: bool,
}

pub struct Grammar<'a> {
    random: &'a mut StdRng,
    /// With plain values and conditions, and more tables that are queries themselves.
    is_plain: bool,
    aliases: u32,
    common_tables: Vec<(String, Vec<Type>)>,
}

impl<'a> Grammar<'a> {
    pub fn query(random: &'a mut StdRng) -> Query {
        let is_plain = random.random();
        let mut grammar = Self { random, is_plain, aliases: 0, common_tables: Vec::new() };
        let depth = grammar.pick(if is_plain { &[1, 2, 2, 3] } else { &[0, 1, 1, 1, 2] });
        let (with, types) = (grammar.with(), grammar.types());
        let body = grammar.compound(&types, &Scope { depth, ..Scope::default() });
        let is_ordered = grammar.one_in(3);
        let order = if is_ordered { grammar.order(types.len()) } else { String::new() };
        Query { sql: format!("{with}{body}{order}"), is_ordered }
    }

    fn one_in(&mut self, n: u32) -> bool {
        self.random.random_ratio(1, n)
    }

    fn below(&mut self, n: usize) -> usize {
        self.random.random_range(0..n)
    }

    fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from.choose(self.random).unwrap().clone()
    }

    fn any_type(&mut self) -> Type {
        self.pick(&[Integer, Integer, Integer, Integer, Text, Text, Real])
    }

    fn types(&mut self) -> Vec<Type> {
        (0..=self.below(3)).map(|_| self.any_type()).collect()
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("x{}", self.aliases)
    }

    fn with(&mut self) -> String {
        let (name, types) = (self.alias(), self.types());
        let (sql, types) = match self.below(16) {
            0 | 1 => (format!("WITH {name} AS ({}) ", self.rows(&types, &Scope::default())), types),
            2 => {
                let (union, table) = (self.pick(&["UNION", "UNION ALL"]), self.pick(&TABLES));
                let sql = format!(
                    "WITH RECURSIVE {name} AS (SELECT a AS c0, 0 AS c1 FROM t {union} SELECT b, \
                     c1 + 1 FROM {name} JOIN {table} ON id = c0 WHERE c1 < 2) "
                );
                (sql, vec![Integer; 2])
            }
            _ => return String::new(),
        };
        self.common_tables.push((name, types));
        sql
    }

    /// By every column, so that a limit leaves no choice.
    fn order(&mut self, columns: usize) -> String {
        let mut places: Vec<_> = (1..=columns).map(|place| place.to_string()).collect();
        places.shuffle(self.random);
        let limit = ["", "", " LIMIT 0", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " LIMIT 9"];
        format!(" ORDER BY {}{}", self.directed(places), self.pick(&limit))
    }

    fn directed(&mut self, keys: Vec<String>) -> String {
        let ways = ["NULLS FIRST", "NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"];
        let keys: Vec<_> = keys.iter().map(|key| format!("{key} {}", self.pick(&ways))).collect();
        keys.join(", ")
    }

    fn rows(&mut self, types: &[Type], scope: &Scope) -> String {
        let body = self.compound(types, scope);
        if self.one_in(6) { body + &self.order(types.len()) } else { body }
    }

    /// `INTERSECT` binds tighter than `UNION` in the lake and not in SQLite, so it only comes first.
    fn compound(&mut self, types: &[Type], scope: &Scope) -> String {
        let mut sql = self.select(types, scope);
        let operators = ["UNION", "UNION ALL", "EXCEPT", "INTERSECT"];
        for operators in [&operators[..], &operators[..3]] {
            if !self.one_in(7) {
                break;
            }
            sql = format!("{sql} {} {}", self.pick(operators), self.select(types, scope));
        }
        sql
    }

    fn select(&mut self, types: &[Type], scope: &Scope) -> String {
        let kind = self.below(10);
        let (mut rest, mut scope) = self.filtered(scope);
        match kind {
            0..3 => rest += &self.grouping(&mut scope, kind > 0),
            3 => scope = Scope::flat([self.windows(&scope.own), self.some(&scope.own)].concat()),
            _ => {}
        }
        let mut items = Vec::new();
        for (place, of) in types.iter().enumerate() {
            // SQLite groups without GROUP BY only if the list has an aggregate.
            let item = match scope.own.iter().find(|it| it.1 == *of) {
                Some((total, _)) if kind == 0 && place == 0 => self.around(total, *of),
                _ => self.value(*of, &scope, 2),
            };
            items.push(format!("{item} AS c{place}"));
        }
        let distinct = if self.one_in(6) { "DISTINCT " } else { "" };
        format!("SELECT {distinct}{} {rest}", items.join(", "))
    }

    /// `FROM` and `WHERE`, and what they bring into scope.
    fn filtered(&mut self, scope: &Scope) -> (String, Scope) {
        let (mut from, own) = self.source(scope);
        let mut scope = Scope { own, ..scope.clone() };
        for _ in 0..self.pick(&[0, 0, 0, 0, 1, 1, 2]) {
            let (right, columns) = self.source(&scope);
            let link = self.link(&scope.own, &columns);
            scope.own.extend(columns);
            let depth = if self.one_in(8) { scope.depth } else { 0 };
            let outer = if self.one_in(8) { scope.outer.clone() } else { Vec::new() };
            let other = self.condition(&Scope { own: scope.own.clone(), outer, depth }, 1);
            let on = self.pick(&[link.clone(), link.clone(), format!("{link} AND {other}"), other]);
            from += &match self.pick(&["INNER", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS"]) {
                "CROSS" => format!(" CROSS JOIN {right}"),
                kind => format!(" {kind} JOIN {right} ON {on}"),
            };
        }
        let mut conditions = Vec::new();
        if !scope.outer.is_empty() && !self.one_in(3) {
            conditions.push(self.link(&scope.own, &scope.outer));
        }
        if self.one_in(if self.is_plain { 5 } else { 2 }) {
            conditions.push(self.condition(&scope, 2));
        }
        if !conditions.is_empty() {
            from += &format!(" WHERE {}", conditions.join(" AND "));
        }
        if !self.one_in(8) {
            scope.outer.clear();
        }
        (format!("FROM {from}"), scope)
    }

    fn source(&mut self, scope: &Scope) -> (String, Terms) {
        let alias = self.alias();
        let (source, types) = match self.common_tables.first().cloned() {
            Some(common) if self.one_in(2) => common,
            _ if scope.depth > 0 && self.one_in(if self.is_plain { 2 } else { 4 }) => {
                let outer = if self.one_in(4) { scope.outer.clone() } else { Vec::new() };
                let types = self.types();
                (format!("({})", self.rows(&types, &Scope { outer, ..scope.inside() })), types)
            }
            _ => {
                let columns = COLUMNS.iter().chain([&("_db", Text)]);
                let columns = columns.map(|(name, of)| (format!("{alias}.{name}"), *of)).collect();
                return (format!("{} {alias}", self.pick(&TABLES)), columns);
            }
        };
        let columns = types.iter().enumerate().map(|(at, of)| (format!("{alias}.c{at}"), *of));
        (format!("{source} {alias}"), columns.collect())
    }

    /// A condition between two sides, as joins mostly have.
    fn link(&mut self, left: &Terms, right: &Terms) -> String {
        let (column, of) = self.pick(left);
        let sign = self.pick(&["=", "=", "=", "=", "=", "=", "<", "<>", "IS NOT DISTINCT FROM"]);
        let column = match of != Text && self.one_in(4) {
            true => format!("{column} + {}", self.term(of, left)),
            false => column,
        };
        let link = format!("({column} {sign} {})", self.term(of, right));
        let name = |terms: &Terms| terms.iter().find(|it| it.0.ends_with("._db")).cloned();
        match (name(left), name(right)) {
            (Some(left), Some(right)) if self.one_in(3) => {
                format!("{} = {} AND {link}", left.0, right.0)
            }
            _ => link,
        }
    }

    fn some(&mut self, terms: &Terms) -> Terms {
        let count = 1 + self.below(2);
        terms.choose_multiple(self.random, count).cloned().collect()
    }

    fn grouping(&mut self, scope: &mut Scope, has_keys: bool) -> String {
        let rows = Scope::flat(scope.own.clone());
        let mut keys = if has_keys { self.some(&rows.own) } else { Vec::new() };
        if let Some((key, Integer)) = keys.first_mut().filter(|_| self.one_in(5)) {
            *key = format!("({key} % 2)");
        }
        let list: Vec<_> = keys.iter().map(|key| key.0.clone()).collect();
        let mut sql = if has_keys { format!(" GROUP BY {}", list.join(", ")) } else { "".into() };
        let totals = [Integer, Integer, Real, Text].map(|of| (self.total(of, &rows, true), of));
        // SQLite would take an aggregate in a subquery for the subquery's own.
        *scope = Scope::flat([&totals[..], &keys, &keys, &keys].concat());
        if self.one_in(3) {
            sql += &format!(" HAVING {}", self.condition(scope, 1));
        }
        sql
    }

    fn total(&mut self, of: Type, rows: &Scope, may_be_distinct: bool) -> String {
        let (name, argument) = match of {
            Integer if self.one_in(2) => ("count", self.any_type()),
            Integer | Real => (self.pick(&["sum", "sum", "min", "max"]), of),
            Text => (self.pick(&["min", "max"]), of),
        };
        let distinct = if may_be_distinct && self.one_in(4) { "DISTINCT " } else { "" };
        let call = match name {
            "count" if self.one_in(2) => "count(*)".into(),
            _ => format!("{name}({distinct}{})", self.value(argument, rows, 1)),
        };
        match self.one_in(5) {
            true => format!("{call} FILTER (WHERE {})", self.condition(rows, 0)),
            false => call,
        }
    }

    /// Only one counts rows, and it sorts by every column, so that rows that tie are equal.
    fn windows(&mut self, columns: &Terms) -> Terms {
        let names = |terms: Terms| terms.into_iter().map(|it| it.0).collect::<Vec<_>>();
        let rows = Scope::flat(columns.clone());
        let mut windows = Vec::new();
        for counts_rows in [false, false, true] {
            let mut keys = names(self.some(columns));
            if counts_rows {
                keys.extend(
                    names(columns.clone())
                        .into_iter()
                        .filter(|it| !keys.contains(it))
                        .collect::<Vec<_>>(),
                );
            }
            let order = format!("ORDER BY {}", self.directed(keys));
            let partition = match self.one_in(2) {
                true => format!("PARTITION BY {} ", names(self.some(columns)).join(", ")),
                false => String::new(),
            };
            let (column, of) = self.pick(columns);
            let bounds = ["UNBOUNDED PRECEDING", "1 PRECEDING", "CURRENT ROW"];
            let ends = ["CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"];
            let frame = format!("BETWEEN {} AND {}", self.pick(&bounds), self.pick(&ends));
            let total = self.total(of, &rows, false);
            let (call, of, rest) = match (counts_rows, self.below(4)) {
                (false, 0) => (self.pick(&["rank()", "dense_rank()"]).into(), Integer, order),
                (false, 1) => (total, of, String::new()),
                (false, 2) => (total, of, order),
                (false, _) => (total, of, format!("{order} GROUPS {frame}")),
                (true, 0) => (self.pick(&["row_number()", "ntile(3)"]).into(), Integer, order),
                (true, 1) => (total, of, format!("{order} ROWS {frame}")),
                (true, _) => {
                    let name = self.pick(&["lag", "lead", "first_value", "last_value"]);
                    (format!("{name}({column})"), of, format!("{order} ROWS {frame}"))
                }
            };
            let call = format!("{call} OVER ({partition}{rest})");
            windows
                .push((if of == Integer { format!("CAST({call} AS INTEGER)") } else { call }, of));
        }
        windows
    }

    fn literal(&mut self, of: Type) -> String {
        self.pick(of.values()).into()
    }

    fn term(&mut self, of: Type, terms: &Terms) -> String {
        let fitting: Vec<_> = terms.iter().filter(|it| it.1 == of).collect();
        if fitting.is_empty() { self.literal(of) } else { self.pick(&fitting).0.clone() }
    }

    /// An expression of `value`, often one that isn't NULL when that is.
    fn around(&mut self, value: &str, of: Type) -> String {
        match self.below(5) {
            0 => format!("coalesce({value}, {})", self.literal(of)),
            1 if of != Text => format!("({value} + {})", self.literal(of)),
            _ => value.into(),
        }
    }

    fn value(&mut self, of: Type, scope: &Scope, size: u32) -> String {
        if size == 0 || !self.one_in(if self.is_plain { 10 } else { 2 }) {
            return match self.below(16) {
                0 | 1 => self.literal(of),
                2 | 3 if !scope.outer.is_empty() => self.term(of, &scope.outer),
                _ => self.term(of, &scope.own),
            };
        }
        if scope.depth > 0 && self.one_in(3) {
            return self.scalar(of, scope);
        }
        let [a, b] = [(); 2].map(|()| self.value(of, scope, size - 1));
        match self.below(8) {
            0 => format!("coalesce({a}, {b})"),
            1 => format!("nullif({a}, {b})"),
            2 => format!("CASE WHEN {} THEN {a} END", self.condition(scope, size - 1)),
            3 => format!("CASE WHEN {} THEN {a} ELSE {b} END", self.condition(scope, size - 1)),
            4 => format!("CASE {a} WHEN {b} THEN {} ELSE {a} END", self.literal(of)),
            5 if of == Integer => format!("CAST({} AS INTEGER)", self.condition(scope, size - 1)),
            _ if of == Text => format!("({a} || {b})"),
            _ => format!("({a} {} {b})", self.pick(&["+", "-", "*"])),
        }
    }

    fn scalar(&mut self, of: Type, scope: &Scope) -> String {
        if self.one_in(4) {
            let rows = self.compound(&[of], &scope.inside());
            return format!("({rows} ORDER BY {} LIMIT 1)", self.directed(vec!["1".into()]));
        }
        let (rest, inner) = self.filtered(&scope.inside());
        let total = self.total(of, &Scope::flat(inner.own), true);
        let having = match self.one_in(8) {
            true => format!(" HAVING count(*) {} 1", self.pick(&["<", "=", ">"])),
            false => String::new(),
        };
        format!("(SELECT {} {rest}{having})", self.around(&total, of))
    }

    fn condition(&mut self, scope: &Scope, size: u32) -> String {
        let (of, not) = (self.any_type(), self.pick(&["", "NOT "]));
        if scope.depth > 0 && self.one_in(2) {
            return match self.below(5) {
                0 | 1 => format!("({not}EXISTS ({}))", self.rows(&[of], &scope.inside())),
                2 => format!("({} >= {})", self.value(of, scope, 0), self.scalar(of, scope)),
                _ => {
                    let value = self.value(of, scope, size.min(1));
                    format!("({value} {not}IN ({}))", self.rows(&[of], &scope.inside()))
                }
            };
        }
        if size > 0 && self.one_in(2) {
            let [a, b] = [(); 2].map(|()| self.condition(scope, size - 1));
            return match self.below(7) {
                0 => format!("(NOT {a})"),
                1 => format!("({a} IS {not}{})", self.pick(&["NULL", "TRUE", "FALSE"])),
                2..4 => format!("({a} AND {b})"),
                _ => format!("({a} OR {b})"),
            };
        }
        let [a, b, c] = [(); 3].map(|()| self.value(of, scope, size.saturating_sub(1)));
        let (literal, sign) =
            (self.literal(of), self.pick(&["=", "=", "<>", "<", "<=", ">", ">="]));
        match self.below(12) {
            0 | 1 => format!("({a} IS {not}NULL)"),
            2 => format!("({a} IS {not}DISTINCT FROM {b})"),
            3 => format!("({a} {not}BETWEEN {b} AND {c})"),
            4 => format!("({a} {not}IN ({literal}, {}))", self.pick(&[&b, "NULL"])),
            5 => {
                let items = (0..=self.below(5)).map(|_| match self.one_in(6) {
                    true => "NULL".into(),
                    false => self.literal(of),
                });
                format!("({a} {not}IN ({}))", items.collect::<Vec<_>>().join(", "))
            }
            6 if of == Text => format!("({a} {not}LIKE {})", self.pick(&["'a%'", "'%'", "'_'"])),
            6 if self.one_in(2) => format!("(({a}, {b}) {sign} ({c}, {literal}))"),
            7..9 => format!("({a} {sign} {literal})"),
            _ => format!("({a} {sign} {b})"),
        }
    }
}
