//! Two versions write mixed values to retyped columns, beside tables that were simply declared.
//!
//! Each write must end as it does on the newest version's table, unless it is the older version's, and
//! meets a row whose key is the same only by the newer type. Each query must find the rows that
//! it finds on the reader's table, once the values have been copied there. Those tables are in stock
//! SQLite. `TIDEWATER_SEEDS` says how many seeds to run, and `TIDEWATER_SEED` which comes first.

use crate::fleet::{Fleet, rows};
use rand::prelude::*;
use tidewater_stock::Stock;

const TYPES: &[&str] = &["TEXT", "INTEGER", "REAL", "NUMERIC", "BLOB", "TEXT COLLATE NOCASE"];
const VALUES: &[&str] = &[
    "7",
    "'7'",
    "'007'",
    "7.0",
    "'7.0'",
    "7.5",
    "'7.5'",
    "12",
    "'12'",
    "' 12'",
    "9",
    "'9'",
    "-3",
    "'1e1'",
    "10",
    "0.1",
    "'x'",
    "'X'",
    "''",
    "x'37'",
    "NULL",
    "9e999",
    "-9e999",
    "'Inf'",
    "'-inf'",
    "'9e999'",
    "(0.1 + 0.2)",
    "'0.30000000000000004'",
];
const KEYS: &[&str] = &[
    "id INTEGER PRIMARY KEY, a {a}, b {b}, n INT)",
    "id INTEGER PRIMARY KEY, a {a} UNIQUE, b {b} CHECK (b <> 9 AND b <> '7.5'), n INT)",
    "id INT UNIQUE, a {a} NOT NULL PRIMARY KEY, b {b}, n INT) WITHOUT ROWID",
    "id INT UNIQUE, a {a}, b {b}, n INT, PRIMARY KEY (b DESC, a)) WITHOUT ROWID",
    "id INTEGER PRIMARY KEY, a {a} NOT NULL DEFAULT 'x', b {b}, n INT, UNIQUE (a, b))",
    "id INTEGER PRIMARY KEY, a {a}, b {b}, n INT, g AS (n % 5 + (a > 8)) UNIQUE)",
];
/// For each unique key but `id`: a part of its definition, and when two rows have it alike. `a0` has
/// the older type and `a1` the newer.
const ALIKE: &[(&str, &str)] = &[
    (" UNIQUE, b", "t.a$ = u.a$"),
    ("NULL PRIMARY KEY", "t.a$ = u.a$"),
    ("KEY (b DESC, a)", "t.a$ = u.a$ AND t.b$ = u.b$"),
    ("UNIQUE (a, b)", "t.a$ = u.a$ AND t.b$ = u.b$"),
    ("INDEX u0", "t.b$ = u.b$ AND t.a$ > 8 AND u.a$ > 8"),
    ("INDEX u1", "t.n % 7 = u.n % 7 AND (t.a$ < t.b$) = (u.a$ < u.b$)"),
    ("INDEX u2", "t.n % 4 = u.n % 4 AND t.b$ = 7 AND u.b$ = 7"),
    ("g AS", "t.n % 5 + (t.a$ > 8) = u.n % 5 + (u.a$ > 8)"),
];
const INDEXES: &[&str] = &[
    "INDEX i0 ON t(a)",
    "INDEX i1 ON t(b DESC, a)",
    "INDEX i2 ON t(a) WHERE b > 8",
    "INDEX i3 ON t(b COLLATE NOCASE) WHERE b IS NOT NULL",
    "INDEX i4 ON t(a = b, n)",
    "INDEX i5 ON o(x)",
    "INDEX i6 ON o(y)",
    "INDEX i7 ON o(z)",
    "INDEX i8 ON t(a / 2) WHERE abs(b) > 3",
    "UNIQUE INDEX u0 ON t(b) WHERE a > 8",
    "UNIQUE INDEX u1 ON t(n % 7, a < b)",
    "UNIQUE INDEX u2 ON t(abs(n % 4)) WHERE b = 7",
];
const REST: &str = "
    CREATE TABLE o(id INTEGER PRIMARY KEY, x TEXT, y INTEGER, z);
    CREATE VIEW v AS SELECT id, a, b FROM t;
    CREATE VIEW picked AS SELECT id FROM t WHERE a >= 8 OR b = '7';
    CREATE VIEW filled AS SELECT id, coalesce(a, 0) a, CASE WHEN id % 3 THEN b ELSE 'x' END b FROM t;
    CREATE TABLE log(id, seen);
    CREATE TRIGGER logs AFTER INSERT ON t WHEN NEW.a > 8 OR NEW.b = '7' BEGIN
        INSERT INTO log SELECT NEW.id, count(*) FROM t WHERE b < 10;
        INSERT INTO log VALUES (NEW.a / 2, (SELECT count(*) FROM (SELECT DISTINCT b FROM t)));
    END";
const SOURCES: &[&str] = &[
    "t",
    "v",
    "(SELECT * FROM t LIMIT 99)",
    "(SELECT id, a, b FROM t WHERE id % 2 UNION ALL SELECT id, a, b FROM v WHERE NOT id % 2)",
    "(WITH m AS MATERIALIZED (SELECT * FROM t) SELECT * FROM m)",
    "(SELECT id, a, b FROM t UNION SELECT id, a, b FROM v)",
    "filled",
    "(SELECT id, +a a, lag(b) OVER (ORDER BY id) b FROM t)",
];
/// So many of the sources only repeat the table.
const REPEATING: usize = 6;
/// `$t` is a source, `$c` one of its retyped columns, `$o` a plain column, `$v` a value, `$=` a sign.
const QUERIES: &[&str] = &[
    "SELECT id FROM $t WHERE $c $= $v ORDER BY id",
    "SELECT id FROM $t WHERE $v $= $c AND $c $= $v ORDER BY id",
    "SELECT id FROM $t WHERE $c = $v OR $c = $v OR $c $= $c ORDER BY id",
    "SELECT id FROM $t WHERE $c BETWEEN $v AND $v ORDER BY $c DESC, id",
    "SELECT id FROM $t WHERE $c IN ($v, $v, $v) ORDER BY $c, $c, id",
    "SELECT id FROM $t WHERE $c COLLATE NOCASE $= $v ORDER BY id",
    "SELECT id FROM $t WHERE ($c, $c) $= ($v, $v) ORDER BY id",
    "SELECT id FROM $t WHERE ($c, $c) IN (SELECT $o, $o FROM o) ORDER BY id",
    "SELECT id FROM $t WHERE $c IN (SELECT $o FROM o) OR $c GLOB 'x*' ORDER BY id",
    "SELECT id FROM $t WHERE coalesce($c, 0) $= $v ORDER BY id",
    "SELECT id FROM o WHERE $o IN (SELECT $c FROM $t) ORDER BY id",
    "SELECT id FROM o WHERE $o $= (SELECT $c FROM $t ORDER BY id) ORDER BY id",
    "SELECT id FROM o WHERE EXISTS (SELECT 1 FROM $t WHERE $c $= $o) ORDER BY id",
    "SELECT s.id, o.id FROM $t s, o WHERE $c $= $o AND $o $= $v ORDER BY 1, 2",
    "SELECT s.id, o.id FROM o LEFT JOIN $t s ON $o $= $c ORDER BY 1, 2",
    "SELECT s.id, o.id FROM $t s FULL JOIN o ON o.id = $c ORDER BY 1, 2",
    "SELECT s.id, u.id FROM $t s, $t u ON s.$c $= u.$c ORDER BY 1, 2",
    "SELECT s.id, u.id FROM $t s JOIN $t u USING ($c) ORDER BY 1, 2",
    "SELECT CASE $c WHEN $v THEN 1 WHEN $c THEN 2 END, $c $= $v FROM $t ORDER BY id",
    "SELECT min(id), count(*) FROM $t GROUP BY $c ORDER BY 1",
    "SELECT count(DISTINCT $c), group_concat(id ORDER BY $c, id) FROM $t",
    "SELECT id FROM t WHERE a = (SELECT max(a) FROM $t) OR b = (SELECT min(b) FROM $t) ORDER BY id",
    "SELECT rank() OVER (PARTITION BY $c ORDER BY $c) FROM $t ORDER BY id",
    "SELECT id FROM (SELECT a, id FROM v UNION ALL SELECT a, -id FROM t ORDER BY t.a, 2 LIMIT 9)",
    "SELECT count(*) FROM (SELECT $c FROM $t EXCEPT SELECT $o FROM o)",
    "SELECT count(*) FROM (SELECT $o FROM o INTERSECT SELECT $c FROM $t ORDER BY 1 DESC)",
    "SELECT id FROM picked ORDER BY id",
    "SELECT id FROM $t WHERE nullif($c, $v) IS NULL ORDER BY id",
    "WITH RECURSIVE r(k, i) AS (SELECT a, id FROM $t WHERE id < 6 UNION ALL \
     SELECT a, id FROM r JOIN t ON id = i + 5 ORDER BY 1 NULLS LAST, 2) SELECT i FROM r",
    "WITH RECURSIVE r(i, k) AS (SELECT id, b FROM $t WHERE id < 6 UNION \
     SELECT id, b FROM r JOIN t ON id = i + 5 ORDER BY 2 DESC, 1) SELECT i FROM r",
    "SELECT id FROM $t WHERE +$c $= $v ORDER BY +$c, id",
    "SELECT max($c), min($c), max(nullif($c, $v)), min(max($c, $c, $v)) FROM $t GROUP BY id",
    "SELECT $c / 2, -$c, $c * $c + $v, $c % 4, $c | 1, abs($c), CAST($c AS INT) FROM $t ORDER BY id",
    "SELECT ceil($c), floor($c), trunc($c), round($c), sign($c), sqrt($c) FROM $t ORDER BY id",
    "SELECT id, sum($c) OVER w, max($c) OVER w FROM $t WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)",
    "SELECT sum($c), total(DISTINCT $c), avg(DISTINCT $c) FROM $t WHERE abs($c) IN (7, 12)",
    "SELECT id FROM t WHERE a / 2 = 3.5 AND abs(b) > 3 ORDER BY id",
    "SELECT count(*) FROM (SELECT DISTINCT $c FROM $t)",
    "SELECT count(*) FROM (SELECT DISTINCT $c, $c COLLATE NOCASE FROM $t WHERE $c $= $v ORDER BY 1, 2)",
    "SELECT count(*) FROM (SELECT DISTINCT ifnull($c, 1) FROM $t)",
    "SELECT json_array_length(json_group_array(DISTINCT a)) FROM $t WHERE a < x''",
    "SELECT count(*) FROM (SELECT $c FROM $t UNION SELECT $c FROM $t UNION SELECT $o FROM o)",
    "SELECT count(*) FROM (SELECT $c, 1 FROM $t UNION SELECT $c, 1 FROM t UNION ALL SELECT $v, 1)",
    "SELECT count(*), sum(n) FROM (SELECT a, count(*) n FROM $t GROUP BY 1 UNION \
     SELECT DISTINCT a, rank() OVER (ORDER BY a) FROM $t EXCEPT VALUES ($v, 1), ($v, 2))",
    "SELECT id, EXISTS (SELECT $c FROM $t INTERSECT SELECT $o), $v IN (SELECT a FROM t UNION \
     SELECT a FROM v), (SELECT $c FROM t EXCEPT SELECT $o LIMIT 1 OFFSET 1) / 2.0 FROM o \
     ORDER BY id",
    "SELECT k / 2.0 FROM (SELECT a k FROM t EXCEPT SELECT a FROM $t WHERE id % 2) ORDER BY k",
    "SELECT i FROM (SELECT $c k, id i FROM $t UNION ALL SELECT +$v, 0) WHERE k $= $v ORDER BY k, i",
    "WITH RECURSIVE r(k) AS (SELECT a FROM t WHERE id < 6 UNION \
     SELECT a FROM r JOIN t ON a >= k) SELECT count(*) FROM r",
    "SELECT id FROM (SELECT id, first_value($c) OVER (ORDER BY id ROWS 1 PRECEDING) k FROM $t \
     ORDER BY k, id LIMIT 5)",
];

fn pick(random: &mut StdRng, from: &[&'static str]) -> &'static str {
    from.choose(random).unwrap()
}

fn fill_in(random: &mut StdRng, template: &str) -> String {
    let mut pieces = template.split('$');
    let start = pieces.next().unwrap().to_owned();
    pieces.fold(start, |sql, piece| {
        let choices = match &piece[..1] {
            "t" => SOURCES,
            "c" => &["a", "b"],
            "o" => &["x", "y", "z"],
            "v" => VALUES,
            _ => &["=", "=", "<", ">=", "<>", "IS"],
        };
        sql + pick(random, choices) + &piece[1..]
    })
}

struct Trial {
    random: StdRng,
    fleet: Fleet,
    /// The types of `a` and `b` in versions 1 and 2.
    types: [[&'static str; 2]; 2],
    newest: Stock,
    /// The newest version's definitions.
    schema: String,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut types = [[""; 2]; 2].map(|pair| pair.map(|_| pick(&mut random, &TYPES[..5])));
        if random.random_ratio(1, 6) {
            (types[0][1], types[1][1]) = ("INT COLLATE NOCASE", TYPES[5]);
        }
        let key = pick(&mut random, KEYS);
        let table = |name: &str, [a, b]: [&str; 2], more: &str| {
            let body = key.replace("{a}", a).replace("{b}", b).replace("n INT", more);
            format!("CREATE TABLE {name}({body};")
        };
        let indexes = INDEXES.iter().filter(|_| random.random_ratio(1, 3));
        let indexes: String = indexes.map(|index| format!("CREATE {index};")).collect();
        let mut fleet = Fleet::new(&format!("{}{REST}; {indexes}", table("t", types[0], "n INT")));
        let second = table("t", types[1], "n INT, hidden DEFAULT 0") + REST + ";" + &indexes;
        let copy = "INSERT INTO new(id, a, b, n) SELECT id, a, b, n FROM t";
        let again = second[second.find("CREATE VIEW").unwrap()..]
            .replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS")
            .replace("INDEX", "INDEX IF NOT EXISTS");
        fleet.publish(&format!(
            "DROP VIEW v; DROP VIEW picked; DROP VIEW filled; {} {copy}; DROP TABLE t; ALTER TABLE new RENAME TO t; \
             {again}",
            table("new", types[1], "n INT, hidden DEFAULT 0"),
        ));
        Self { random, fleet, types, newest: Stock::new(&second), schema: second }
    }

    /// A value as a version's column would store it.
    fn stored(&self, version: usize, column: usize, value: &str) -> String {
        let declared = self.types[version][column];
        let table =
            Stock::new(&format!("CREATE TABLE t(c {declared}); INSERT INTO t VALUES ({value})"));
        let quoted = rows(&table, "SELECT quote(c) FROM t").unwrap();
        quoted[1..quoted.len() - 1].to_owned()
    }

    /// Whether `query` finds anything. `typed` has the rows after `write` and `was` those before it, in
    /// both versions' types.
    fn finds(&self, write: &str, query: &str) -> bool {
        let [[a0, b0], [a1, b1]] = self.types;
        let declared = Stock::new(&format!(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b, n);
             CREATE TABLE typed(id, n, a0 {a0}, b0 {b0}, a1 {a1}, b1 {b1})"
        ));
        let values = "SELECT concat_ws(',', id, quote(a), quote(b), n) FROM t";
        let mut select = self.fleet.connection.prepare(values).unwrap();
        for row in select.query_map([], |row| row.get::<_, String>(0)).unwrap() {
            declared.run(&format!("INSERT INTO t VALUES ({})", row.unwrap())).unwrap();
        }
        let a = if self.schema.contains("DEFAULT 'x'") { "ifnull(a, 'x')" } else { "a" };
        let fill = format!("INSERT INTO typed SELECT id, n, {a}, b, {a}, b FROM t");
        let was = format!("CREATE TABLE was(id, n, a0 {a0}, b0 {b0}, a1 {a1}, b1 {b1})");
        declared.run(&format!("{was}; {}; {write}; {fill}", fill.replace("typed", "was"))).unwrap();
        !declared.run(query).unwrap().is_empty()
    }

    /// For each key but `id`, when `t` and `u` have it alike by one version's types.
    fn alike(&self, version: &str) -> Vec<String> {
        let keys = ALIKE.iter().filter(|it| self.schema.contains(it.0)).map(|it| it.1);
        keys.chain(["0"]).map(|it| it.replace('$', version)).collect()
    }

    /// Whether `write` has this row conflict with another by the newer types, and in no key by the older.
    fn meets_a_stranger(&self, id: i32, write: &str) -> bool {
        let [older, newer] = ["0", "1"].map(|version| self.alike(version).join(" OR "));
        let select = format!(
            "SELECT 1 FROM typed t, typed u
             WHERE t.id = {id} AND u.id <> {id} AND ({newer}) AND ({older}) IS NOT TRUE"
        );
        self.finds(write, &select)
    }

    /// Whether it gives the row a key that others have by the older types, and the newer find none of them.
    fn adds_a_twin(&self, id: i32, write: &str) -> bool {
        let newer = self.alike("1").join(" OR ");
        self.alike("0").iter().any(|older| {
            let select = format!(
                "SELECT count(*) FROM typed t, was u WHERE t.id = {id} AND {older}
                 HAVING NOT max((u.id = {id} OR {newer}) IS TRUE)"
            );
            self.finds(write, &select)
        })
    }

    /// Whether the row that an upsert finds meets one as it gets this `b`.
    fn upsert_meets_one(&self, row: &str, b: &str) -> bool {
        self.newest.run("BEGIN").unwrap();
        let found = rows(
            &self.newest,
            &format!("INSERT {row} ON CONFLICT DO UPDATE SET n = n RETURNING id"),
        );
        self.newest.run("ROLLBACK").unwrap();
        found.is_ok_and(|id| {
            self.meets_a_stranger(
                id.parse().unwrap(),
                &format!("UPDATE t SET b = {b} WHERE id = {id}"),
            )
        })
    }

    fn write(&mut self, serial: usize) {
        let (version, id) = (self.random.random_range(0..2), self.random.random_range(1..16));
        let given = [(); 2].map(|()| pick(&mut self.random, VALUES).to_owned());
        let kind = self.random.random_range(0..8);
        let statement = |[a, b]: &[String; 2]| {
            let row = format!("INTO t(id, a, b, n) VALUES ({id}, {a}, {b}, {serial})");
            match kind {
                0 => format!("UPDATE t SET a = {a} WHERE id = {id}"),
                1 => format!("UPDATE OR REPLACE t SET b = {b} WHERE id = {id}"),
                2 => format!("INSERT {row} ON CONFLICT DO UPDATE SET b = {b}"),
                3 | 4 => format!("REPLACE {row}"),
                _ => format!("INSERT {row}"),
            }
        };
        let (sql, stored) =
            (statement(&given), [0, 1].map(|at| self.stored(version, at, &given[at])));
        let hidden = |trial: &Self| rows(&trial.newest, "SELECT hidden FROM t").unwrap();
        let before = hidden(self);
        let cause = |error: String| error.split(':').next().map(str::to_owned);
        let row = format!("INTO t(id, a, b, n) VALUES ({id}, {}, {serial})", stored.join(", "));
        let write = if kind < 2 { statement(&stored) } else { format!("REPLACE {row}") };
        let meets_a_stranger = version == 0
            && (self.meets_a_stranger(id, &write)
                || kind == 2 && self.upsert_meets_one(&row, &stored[1]));
        let adds_a_twin = version == 0 && (1..=4).contains(&kind) && self.adds_a_twin(id, &write);
        let had = self.fleet.sql(1, "SELECT id, a, b, n FROM t");
        let story = format!("{sql} on {had}, typed {:?} in {}", self.types, self.schema);
        let ours = self.fleet.try_sql(version as u32 + 1, &sql).map_err(cause);
        if meets_a_stranger || adds_a_twin {
            assert_eq!(ours, Err(Some("UNIQUE constraint failed".into())), "{story}");
            return;
        }
        let theirs = rows(&self.newest, &statement(&stored)).map_err(cause);
        assert_eq!(ours, theirs, "version {}: {story}", version + 1);

        let after = hidden(self);
        let mut replaced: Vec<_> = before
            .split_whitespace()
            .filter(|old| !after.split(' ').any(|it| it == *old))
            .collect();
        if version == 1 || replaced.is_empty() {
            replaced = vec!["0"];
        }
        let kept = self.fleet.sql(2, &format!("SELECT hidden FROM t WHERE n = {serial}"));
        assert!(kept.is_empty() || replaced.contains(&&*kept), "{sql} kept {kept} of {replaced:?}");

        let mark = format!("UPDATE t SET hidden = {serial} WHERE n = {serial}");
        self.fleet.sql(2, &mark);
        self.newest.run(&mark).unwrap();
        for sql in ["SELECT id, n, hidden FROM t ORDER BY id", "SELECT * FROM log"] {
            assert_eq!(self.fleet.sql(2, sql), rows(&self.newest, sql).unwrap());
        }
    }

    fn read(&mut self, version: usize) {
        let [a, b] = self.types[version];
        let declared = Stock::new(&format!("CREATE TABLE t(id INT, a {a}, b {b}); {REST}"));
        let values = "SELECT quote(id) || ',' || quote(a) || ',' || quote(b)";
        let mut copy = |from: &str, to: &str| {
            self.fleet.sql(2, "SELECT 1");
            let mut select = self.fleet.connection.prepare(from).unwrap();
            for row in select.query_map([], |row| row.get::<_, String>(0)).unwrap() {
                declared.run(&format!("INSERT INTO {to} VALUES ({})", row.unwrap())).unwrap();
            }
        };
        copy(&format!("{values} FROM t"), "t");
        copy("SELECT concat_ws(',', id, quote(x), quote(y), quote(z)) FROM o", "o");
        for template in QUERIES {
            let sql = fill_in(&mut self.random, template);
            let ours = self.fleet.try_sql(version as u32 + 1, &sql);
            assert_eq!(
                ours,
                Ok(rows(&declared, &sql).unwrap()),
                "{sql} in version {}",
                version + 1
            );
        }
        // An index that holds a column gives its values back as they were written.
        let written = |source: &str| format!("SELECT DISTINCT quote(a) FROM {source} ORDER BY 1");
        let scanned = self.fleet.sql(2, &written("t NOT INDEXED"));
        let source = pick(&mut self.random, &SOURCES[..REPEATING]);
        let source = format!("(SELECT a FROM {source} ORDER BY a LIMIT 99)");
        assert_eq!(self.fleet.sql(version as u32 + 1, &written(&source)), scanned, "{source}");
    }
}

#[test]
fn p6_retyped_and_hidden_columns_behave_as_declared_tables_do() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = number("TIDEWATER_SEED");
    let count = number("TIDEWATER_SEEDS").unwrap_or(if first.is_some() { 1 } else { 40 });
    for seed in (first.unwrap_or(0)..).take(count as usize) {
        println!("to replay: TIDEWATER_SEED={seed} cargo test --test versions differential");
        let mut trial = Trial::new(seed);
        for _ in 0..8 {
            let sql = fill_in(&mut trial.random, "INSERT INTO o VALUES (NULL, $v, $v, $v)");
            trial.fleet.sql(2, &sql);
        }
        (1..40).for_each(|serial| trial.write(serial));
        [0, 1, 0, 1].into_iter().for_each(|version| trial.read(version));
    }
}
