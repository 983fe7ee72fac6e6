//! Random schemas, rows and migration files around one table, `t`.
//!
//! Its column `n` numbers the rows and is always copied. `a` may be retyped, and `gone` dropped.

use rand::prelude::*;

const KEYS: &[(&str, &str)] = &[
    ("id INTEGER PRIMARY KEY", ""),
    ("id INTEGER PRIMARY KEY AUTOINCREMENT", ""),
    ("id TEXT PRIMARY KEY", ""),
    ("id INT NOT NULL PRIMARY KEY", " WITHOUT ROWID"),
    ("id INT UNIQUE", ""),
    ("id INT", ""),
];
const VALUES: &[&str] =
    &["'7'", "'007'", "'7.0'", "'12'", "'1.50'", "'x'", "'X'", "''", "NULL", "3"];
const ACTIONS: &[&str] = &[
    "",
    "ON DELETE CASCADE ON UPDATE CASCADE",
    "ON DELETE SET NULL ON UPDATE SET NULL",
    "ON DELETE RESTRICT",
    "DEFERRABLE INITIALLY DEFERRED",
];
const RULES: &[&str] = &[
    "NOT NULL",
    "UNIQUE",
    "UNIQUE ON CONFLICT IGNORE",
    "UNIQUE ON CONFLICT REPLACE",
    "NOT NULL ON CONFLICT REPLACE DEFAULT 1",
    "NOT NULL ON CONFLICT IGNORE",
    "CHECK (n < 9)",
    "COLLATE NOCASE",
];
const DEFAULTS: &[&str] =
    &["", "DEFAULT 5", "TEXT DEFAULT 1.50", "NOT NULL DEFAULT 'd'", "DEFAULT 2.0"];
const LASTS: &[&str] = &[
    "",
    ", g AS (n + ifnull(a > 5, 0)) STORED",
    ", g AS (n * 2)",
    ", g AS (length(a))",
    ", CHECK (a NOT LIKE '00_')",
    ", UNIQUE (n, b)",
    ", CHECK (b IS NOT 77)",
    ", FOREIGN KEY (n) REFERENCES p DEFERRABLE INITIALLY DEFERRED",
];
/// What may follow a copy's `FROM`, and whether that may leave rows out. The source is called `s`.
const TAILS: &[(&str, bool)] = &[
    ("ORDER BY s.n DESC", false),
    ("ORDER BY s.b, s.n", false),
    ("LEFT JOIN p ON p.k = s.b ORDER BY s.n", false),
    ("LEFT OUTER JOIN p ON p.k <= s.b ORDER BY s.n, p.k", false),
    ("NOT INDEXED WHERE true", false),
    ("JOIN p ON p.k = s.b ORDER BY s.n", true),
    (", p WHERE p.k = s.b ORDER BY s.n", true),
    ("WHERE s.n % 3", true),
    ("WHERE typeof(s.a) = 'text'", true),
    ("GROUP BY s.n HAVING s.n > 2", true),
    ("ORDER BY s.n LIMIT 4 OFFSET 1", true),
];
/// `$t` is the table, or its replacement. These leave its old rows alone.
const HARMLESS: &[&str] = &[
    "INSERT INTO p(name) VALUES ('new' || (SELECT count(*) FROM p))",
    "INSERT INTO log SELECT 'counts', last_insert_rowid() || ' ' || changes()",
    "INSERT INTO log SELECT typeof(a), a || '' FROM $t ORDER BY n, 2",
    "INSERT INTO log SELECT n, length(a) FROM $t WHERE a > 5 ORDER BY n, 2",
    "INSERT INTO $t(id, n, a, b) VALUES (40 + (SELECT count(*) FROM $t), 100, '08', 1)",
    "INSERT OR IGNORE INTO $t(id, n, a, b) VALUES (2, 101, 9, 1)",
    "UPDATE $t SET b = last_insert_rowid() WHERE n = 2",
    "UPDATE $t SET b = 77 WHERE n = 3",
    "UPDATE $t SET b = 1 WHERE b = 77",
    "UPDATE $t SET id = id + 20 WHERE n IN (1, 4)",
    "UPDATE p SET k = k + 10 WHERE k = 2",
    "UPDATE $t SET b = 12 WHERE b = 2",
    "SELECT json(iif(count(*) > 7, 'too many', 1)) FROM $t",
    "CREATE TEMP TABLE scratch AS SELECT n, a FROM $t WHERE n > 2 ORDER BY n, a;
     CREATE INDEX temp.by_n ON scratch(n); ALTER TABLE scratch ADD m DEFAULT 1;
     INSERT INTO log SELECT typeof(a), rowid + m FROM temp.scratch ORDER BY rowid; DROP TABLE scratch",
    "CREATE TABLE IF NOT EXISTS temp.kept(x); INSERT INTO kept VALUES (1);
     INSERT INTO log SELECT 'kept', count(*) FROM kept",
    "CREATE INDEX IF NOT EXISTS with_a ON $t(n) WHERE a NOTNULL",
    "CREATE UNIQUE INDEX IF NOT EXISTS one_a ON $t(a, b)",
    "CREATE VIEW seen AS SELECT * FROM $t; INSERT INTO log SELECT n, a || b FROM seen ORDER BY 1, 2;
     DROP VIEW seen",
    "CREATE UNIQUE INDEX passing ON $t(b); DROP INDEX passing",
    "CREATE TABLE IF NOT EXISTS archive(what, value); CREATE INDEX IF NOT EXISTS by_what ON archive(what);
     INSERT INTO archive SELECT * FROM log",
    "CREATE TRIGGER IF NOT EXISTS edits AFTER UPDATE OF b ON $t BEGIN
       INSERT INTO log VALUES ('edit', NEW.b); END",
    "CREATE TABLE IF NOT EXISTS seeded(k INTEGER PRIMARY KEY, v); INSERT INTO seeded(v) VALUES (1);
     CREATE TABLE IF NOT EXISTS later(v); DROP TABLE IF EXISTS nothing_;
     CREATE TRIGGER IF NOT EXISTS seeds AFTER INSERT ON seeded BEGIN INSERT INTO later VALUES (NEW.k); END;
     INSERT INTO seeded(v) VALUES (last_insert_rowid())",
    "PRAGMA foreign_keys = OFF",
    "PRAGMA foreign_keys(1)",
    "PRAGMA defer_foreign_keys = ON",
    "PRAGMA foreign_key_check",
];
const DELETES: &[&str] = &[
    "DELETE FROM $t WHERE typeof(a) <> 'integer'",
    "DELETE FROM $t WHERE a LIKE '0%'",
    "DELETE FROM $t WHERE length(a) > 2",
    "DELETE FROM $t WHERE n = 1",
    "DELETE FROM p WHERE k = 1",
    "REPLACE INTO $t(id, n, a, b) VALUES (2, 102, '09', 1)",
];
/// Each with the rows of `a` that it may assign to.
const UPDATES: &[(&str, &[i64])] = &[
    ("UPDATE $t SET a = CAST(a AS INTEGER) WHERE n IN (1, 2)", &[1, 2]),
    ("UPDATE $t SET (b, a) = (1, '7') WHERE n = 3", &[3]),
    ("UPDATE $t SET a = NULL WHERE n > 4 AND typeof(a) = 'text'", &[5, 6, 7, 8, 9]),
];

/// What a file may do to the rows that older versions see.
#[derive(Default)]
pub struct Licence {
    pub deletes: bool,
    pub assigns: Vec<i64>,
    /// It has a copy that may leave rows out, or that older versions can't survive.
    pub may_be_refused: bool,
    /// The last file takes away the rowids that the version before it had.
    pub drops_rowids: bool,
    pub retypes: bool,
    /// It makes `a` text again after it was a number.
    pub detours: bool,
    /// It has a copy whose `CAST` may lose a value, and so fail the upgrade.
    pub casts: bool,
}

pub struct Author {
    pub random: StdRng,
    pub licence: Licence,
    key: (&'static str, &'static str),
    has_children: bool,
    /// Of `t`, after `id`: each name with the rest of its definition.
    columns: Vec<(String, String)>,
    /// What ends its definition: a generated column or a constraint.
    last: &'static str,
    serial: u32,
}

impl Author {
    pub fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let key = *KEYS.choose(&mut random).unwrap();
        let has_children = key.0 != "id INT" && random.random_ratio(2, 3);
        let (licence, columns) = Default::default();
        Self { random, licence, key, has_children, columns, last: "", serial: 0 }
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.random).unwrap()
    }

    fn one_in(&mut self, n: u32) -> bool {
        self.random.random_ratio(1, n)
    }

    fn create(&self, name: &str) -> String {
        let columns: String =
            self.columns.iter().map(|(name, rest)| format!(", {name} {rest}")).collect();
        format!("CREATE TABLE {name}({}{columns}{}){}", self.key.0, self.last, self.key.1)
    }

    fn reference(&mut self, parent: &str) -> String {
        format!("INT REFERENCES {parent} {}", self.pick(ACTIONS))
    }

    pub fn schema(&mut self) -> String {
        let b = if self.one_in(2) { self.reference("p") } else { "INT".into() };
        let columns = [("n", "INT"), ("a", "TEXT"), ("gone", "TEXT"), ("b", &b)];
        self.columns = columns.map(|(name, rest)| (name.into(), rest.into())).into();
        let child = if self.has_children { self.reference("t(id)") } else { "INT".into() };
        format!(
            "CREATE TABLE p(k INTEGER PRIMARY KEY, name TEXT UNIQUE); CREATE TABLE log(what, value);
             {}; CREATE TABLE c(t {child})",
            self.create("t")
        )
    }

    /// With gaps in the rowids, now and then an orphan, and the database's own objects.
    pub fn rows(&mut self) -> String {
        let mut sql =
            "PRAGMA foreign_keys = OFF; INSERT INTO p VALUES (1, 'a'), (2, 'b'), (5, 'c');
             INSERT INTO log VALUES (0, 0), (1, 1); DELETE FROM log WHERE what = 0;"
                .to_owned();
        for (n, id) in (1..).zip([8, 2, 5, 1, 3, 9, 4, 7]) {
            let (a, b) = (self.pick(VALUES), self.pick(&["1", "2", "5", "NULL"]));
            sql += &format!("INSERT INTO t VALUES ({id}, {n}, {a}, 'g{n}', {b});");
        }
        sql += "DELETE FROM t WHERE id IN (3, 4); INSERT INTO c VALUES (8), (2), (2), (NULL);";
        if self.one_in(6) {
            sql += "UPDATE t SET b = 99 WHERE n = 8; INSERT INTO c VALUES (99);";
        }
        let own = if self.has_children { self.reference("t(id)") } else { "INT".into() };
        sql + &format!(
            "CREATE TABLE mine(t {own}); CREATE TABLE scratch(t); INSERT INTO mine VALUES (8), (1);
             CREATE TRIGGER mourn AFTER DELETE ON mine BEGIN INSERT INTO scratch VALUES (OLD.t); END;
             PRAGMA foreign_keys = ON"
        )
    }

    pub fn file(&mut self) -> String {
        let (mut script, had_rowids) = (Vec::new(), self.key.1.is_empty());
        script.extend(self.one_in(2).then(|| "PRAGMA foreign_keys = OFF".to_owned()));
        for _ in 0..self.random.random_range(1..3) {
            let (begin, end) = self.pick(&[
                ("", ""),
                ("", ""),
                ("BEGIN", "COMMIT"),
                ("BEGIN; PRAGMA defer_foreign_keys = ON", "END"),
                ("SAVEPOINT s", "RELEASE s"),
            ]);
            script.push(begin.into());
            for _ in 0..self.random.random_range(1..4) {
                match self.random.random_range(0..7) {
                    0..3 => self.rebuild(&mut script, begin.is_empty()),
                    3 => self.alter(&mut script),
                    _ => script.push(self.statement("t")),
                }
            }
            script.push(end.into());
        }
        self.licence.drops_rowids = had_rowids && !self.key.1.is_empty();
        script.join(";\n")
    }

    fn statement(&mut self, table: &str) -> String {
        let template = match self.random.random_range(0..10) {
            0 | 1 => {
                self.licence.deletes = true;
                self.pick(DELETES)
            }
            2 => {
                let (sql, rows) = self.pick(UPDATES);
                self.licence.assigns.extend(rows);
                sql
            }
            _ => self.pick(HARMLESS),
        };
        template.replace("$t", table)
    }

    fn new_column(&mut self) -> (String, String) {
        self.serial += 1;
        (format!("x{}", self.serial), self.pick(DEFAULTS).into())
    }

    fn alter(&mut self, script: &mut Vec<String>) {
        let spare = self.columns.iter().position(|(name, _)| name.len() > 1);
        let change = match (self.random.random_range(0..4), spare) {
            (0, Some(at)) => format!("DROP {}", self.columns.remove(at).0),
            (1, Some(at)) => {
                let name = self.new_column().0;
                format!(
                    "RENAME {} TO {name}",
                    std::mem::replace(&mut self.columns[at].0, name.clone())
                )
            }
            (choice, _) if self.last.is_empty() => {
                let (name, rest) = self.new_column();
                let rest = if choice == 2 { "REFERENCES p".into() } else { rest };
                self.columns.push((name.clone(), rest.clone()));
                format!("ADD {name} {rest}")
            }
            _ => return,
        };
        script.push(format!("ALTER TABLE t {change}"));
    }

    /// Changes the definition, and returns the columns that are to be copied.
    fn redefine(&mut self) -> Vec<String> {
        if self.one_in(3) {
            self.columns.retain(|(name, _)| name.len() == 1);
        }
        if self.one_in(3) {
            self.columns.shuffle(&mut self.random);
        }
        let copied =
            ["id".into()].into_iter().chain(self.columns.iter().map(|it| it.0.clone())).collect();
        let place = |of| self.columns.iter().position(|(name, _)| name == of).unwrap();
        let (a, b) = (place("a"), place("b"));
        if self.one_in(2) {
            let types = ["INTEGER", "INTEGER", "REAL", "TEXT", "INT CHECK (typeof(a) <> 'blob')"];
            self.columns[a].1 = self.pick(&types).into();
            self.licence.detours |= self.licence.retypes && self.columns[a].1 == "TEXT";
            self.licence.retypes = true;
        }
        if self.one_in(5) {
            let rule = self.pick(RULES);
            let declared = self.columns[a].1.split(' ').next().unwrap();
            self.columns[a].1 = format!("{declared} {rule}");
        }
        if self.columns[a].1.contains("CONFLICT") {
            // Later statements may then replace rows, too.
            (self.licence.may_be_refused, self.licence.deletes) = (true, true);
        }
        if self.one_in(4) {
            self.columns[b].1 = if self.one_in(3) { "INT".into() } else { self.reference("p") };
        }
        if self.one_in(4) {
            self.last = self.pick(LASTS);
        }
        if self.one_in(3) {
            let column = self.new_column();
            self.columns.push(column);
        }
        if !self.has_children
            && !self.key.0.contains("INTEGER")
            && !self.key.0.contains("TEXT")
            && self.one_in(4)
        {
            self.key = self.pick(&KEYS[3..]);
        }
        copied
    }

    fn copy(&mut self, into: &str, from: &str, columns: &[String], is_whole: bool) -> String {
        if is_whole && self.one_in(2) {
            return format!("INSERT INTO {into} SELECT * FROM {from}");
        }
        let mut values: Vec<_> = columns.iter().map(|name| format!("s.{name}")).collect();
        let place = |of| columns.iter().position(|name| name == of).unwrap();
        match self.random.random_range(0..14) {
            0 | 1 => values[place("a")] = "coalesce(s.a, '00')".into(),
            2 => {
                values[place("a")] = "lower(a) AS a".into();
                self.licence.may_be_refused = true;
            }
            3 => {
                values[place("b")] = "(SELECT max(k) FROM p WHERE k <= s.b)".into();
                self.licence.may_be_refused = true;
            }
            4 => values[place("b")] = "row_number() OVER (ORDER BY s.n) % 2 + 1".into(),
            5 => {
                let (_, definition) = self.columns.iter().find(|it| it.0 == "a").unwrap();
                values[place("a")] =
                    format!("CAST(s.a AS {})", definition.split(' ').next().unwrap());
                self.licence.casts = true;
            }
            _ => {}
        }
        let (list, values) = (columns.join(", "), values.join(", "));
        let (tail, filters) = if self.one_in(3) { self.pick(TAILS) } else { ("", false) };
        let head = format!("INTO {into}({list})");
        let select = format!("SELECT {values} FROM {from} AS s {tail}");
        let form = self.random.random_range(0..30);
        self.licence.may_be_refused |= filters || form < 8;
        match form {
            0 => format!("INSERT OR IGNORE {head} {select}"),
            1 => format!("REPLACE {head} {select}"),
            2 => format!(
                "INSERT {head} SELECT {values} FROM {from} s WHERE 1 ON CONFLICT DO NOTHING"
            ),
            3 => format!(
                "INSERT {head} SELECT {values} FROM {from} s WHERE 1 ON CONFLICT DO UPDATE SET b = 1"
            ),
            4 => format!("INSERT {head} SELECT DISTINCT {values} FROM {from} s ORDER BY s.n"),
            5 => format!("INSERT {head} SELECT {list} FROM {from} UNION SELECT {list} FROM {from}"),
            6 => format!("WITH s AS (SELECT * FROM {from}) INSERT {head} SELECT {values} FROM s"),
            7 => format!("INSERT {head} SELECT {} FROM {from}", list.replacen("id", "max(id)", 1)),
            8 => format!("WITH unused AS (SELECT 1) INSERT OR ABORT {head} {select} RETURNING 1"),
            _ => format!("INSERT {head} {select}"),
        }
    }

    fn rebuild(&mut self, script: &mut Vec<String>, is_autocommit: bool) {
        let names = |it: &Self| Vec::from_iter(it.columns.iter().map(|it| it.0.clone()));
        let (before, was_plain) = (names(self), self.last.is_empty());
        let copied = self.redefine();
        let is_whole = was_plain && before == names(self);
        let way = self.random.random_range(0..6);
        // Renaming the table first would take its children's references along.
        let (from, into) = match way {
            0 if !self.has_children => ("old", "t"),
            1 if !self.has_children => ("backup", "t"),
            // SQLite would count each parent that comes back against one that its drop took away.
            1 if is_autocommit => ("backup", "t"),
            _ => ("t", "new"),
        };
        // A counter never falls here, and in SQLite it does unless the file sees to it.
        let counts = self.key.0.contains("AUTOINCREMENT");
        script.push("DROP TRIGGER IF EXISTS edits; DROP TRIGGER IF EXISTS fills".into());
        match from {
            "old" => script.push("ALTER TABLE t RENAME TO old".into()),
            "backup" => {
                script.push("CREATE TEMP TABLE backup AS SELECT * FROM t; DROP TABLE t".into());
                if self.one_in(3) {
                    script.push("DELETE FROM backup WHERE n = 2".into());
                    self.licence.deletes = true;
                }
            }
            _ => {}
        }
        script.push(self.create(into));
        if self.one_in(5) {
            let body = self.pick(&[
                "AFTER INSERT ON $t BEGIN INSERT INTO log VALUES (NEW.n, typeof(NEW.a))",
                "AFTER INSERT ON $t BEGIN UPDATE $t SET b = 5 WHERE n = NEW.n AND n = 2",
                "BEFORE INSERT ON $t WHEN NEW.n = 3 BEGIN SELECT RAISE(IGNORE)",
            ]);
            self.licence.may_be_refused |= body.contains("IGNORE");
            script.push(format!("CREATE TRIGGER fills {}; END", body.replace("$t", into)));
        }
        let source = if from == "backup" { "temp.backup" } else { from };
        script.push(self.copy(into, source, &copied, is_whole));
        if counts && self.one_in(3) {
            script.push(format!("UPDATE sqlite_sequence SET seq = 500 WHERE name = '{into}'"));
        }
        if self.one_in(5) {
            script.push(self.statement(into));
        }
        script.push(format!("DROP TABLE {from}"));
        if into == "new" {
            script.push("ALTER TABLE new RENAME TO t".into());
        }
    }
}
