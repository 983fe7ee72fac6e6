//! Makes up apps' histories, in which columns are converted and tables are copied in the usual ways.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub const QUOTES: &str =
    "CREATE TABLE quotes(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, title TEXT, price INTEGER);";
pub const AUDIT: &str = "CREATE TABLE log(what);
    CREATE TRIGGER logged AFTER UPDATE ON quotes BEGIN INSERT INTO log VALUES (new.title); END;";
pub const SEARCH: &str = "CREATE VIRTUAL TABLE search USING fts5(title);
    CREATE TRIGGER found AFTER INSERT ON quotes BEGIN REPLACE INTO search(rowid, title) VALUES (new.id, new.title); END;
    CREATE TRIGGER refound AFTER UPDATE ON quotes BEGIN UPDATE search SET title = new.title WHERE rowid = new.id; END;
    CREATE TRIGGER lost AFTER DELETE ON quotes BEGIN DELETE FROM search WHERE rowid = old.id; END;";

/// Each is a piece of a sound trigger, and a mistake in its place.
const SLIPS: [(&str, &str); 6] = [
    ("IS NOT", "<>"),
    ("IS NULL", "IS NOT NULL"),
    ("IS NULL", "= 0"),
    (" WHEN ", " WHEN new.title IS NOT NULL AND "),
    ("AFTER INSERT", "BEFORE INSERT"),
    ("WHERE id = old.id", "WHERE id = old.id AND old.title IS NULL"),
];

/// An expanding release, and the one that contracts it.
pub type Conversion = [String; 2];

fn conversion(copy: String, triggers: Vec<(String, String)>, drop: String) -> Conversion {
    let made = triggers.iter().map(|(name, rest)| format!("CREATE TRIGGER {name} {rest}; END;\n"));
    let dropped = triggers.iter().map(|(name, _)| format!("DROP TRIGGER IF EXISTS {name};"));
    [copy + "\n" + &String::from_iter(made), String::from_iter(dropped) + &drop]
}

/// The manual's triggers are style 0. Style 1 has one for both directions of an insert, and style 2 one for each write.
pub fn column_conversion(table: &str, [old, new]: [&str; 2], style: u32) -> Conversion {
    let set = |values: String| format!("BEGIN UPDATE {table} SET {values} WHERE id = new.id");
    let [forward, back] = [format!("new.{old} * 100"), format!("new.{new} / 100")];
    let mut triggers = Vec::new();
    for (column, other, value) in [(new, old, &forward), (old, new, &back)] {
        let body = set(format!("{column} = {value}"));
        if style == 0 {
            triggers.push((
                format!("{new}_{column}_added"),
                format!("AFTER INSERT ON {table} WHEN new.{column} IS NULL {body}"),
            ));
        }
        if style < 2 {
            let head = format!("AFTER UPDATE OF {other} ON {table} WHEN new.{old} IS NOT {back}");
            triggers.push((format!("{new}_{column}_changed"), format!("{head} {body}")));
        }
    }
    if style > 0 {
        let both = set(format!(
            "{new} = coalesce(new.{new}, {forward}), {old} = coalesce(new.{old}, {back})"
        ));
        triggers.push((format!("{new}_added"), format!("AFTER INSERT ON {table} {both}")));
    }
    if style > 1 {
        let either =
            |own: &str, value| format!("{own} = iif(new.{own} IS old.{own}, {value}, new.{own})");
        let both = set(format!("{}, {}", either(new, &forward), either(old, &back)));
        triggers.push((
            format!("{new}_changed"),
            format!("AFTER UPDATE ON {table} WHEN new.{old} IS NOT {back} {both}"),
        ));
    }
    let copy =
        format!("ALTER TABLE {table} ADD {new} INTEGER; UPDATE {table} SET {new} = {old} * 100;");
    conversion(copy, triggers, format!("ALTER TABLE {table} DROP {old};"))
}

/// In style 0 a trigger looks for a row with the same values, in style 1 for its key, and in style 2 it upserts.
pub fn table_copy([old, new]: [&str; 2], amount: &str, style: u32) -> Conversion {
    let columns = ["ref", "title", amount];
    let each =
        |pattern: &str, separator| columns.map(|it| pattern.replace('#', it)).join(separator);
    let (names, mut triggers) = (each("#", ", "), Vec::new());
    for (one, other) in [(old, new), (new, old)] {
        let differs = format!(
            "WHEN NOT EXISTS (SELECT 1 FROM {other} WHERE id = new.id AND {})",
            each("# IS new.#", " AND ")
        );
        let insert =
            format!("INSERT INTO {other}(id, {names}) VALUES (new.id, {})", each("new.#", ", "));
        let update = format!("UPDATE {other} SET {} WHERE id = new.id", each("# = new.#", ", "));
        let upsert = format!(
            "{differs} BEGIN {insert} ON CONFLICT(id) DO UPDATE SET {}",
            each("# = excluded.#", ", ")
        );
        let [added, changed] = match style {
            0 => [format!("{differs} BEGIN {insert}"), format!("{differs} BEGIN {update}")],
            1 => [
                format!("WHEN new.id NOT IN (SELECT id FROM {other}) BEGIN {insert}"),
                format!("{differs} BEGIN {update}"),
            ],
            _ => [upsert.clone(), upsert],
        };
        let deleted = format!("BEGIN DELETE FROM {other} WHERE id = old.id");
        for (event, rest) in [("INSERT", added), ("UPDATE", changed), ("DELETE", deleted)] {
            triggers
                .push((format!("{one}_{other}_{event}"), format!("AFTER {event} ON {one} {rest}")));
        }
    }
    let copy = format!(
        "CREATE TABLE {new}(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, title TEXT, {amount} INTEGER, note TEXT);
         INSERT INTO {new}(id, {names}) SELECT id, {names} FROM {old};"
    );
    conversion(copy, triggers, format!("DROP TABLE {old};"))
}

pub struct History {
    pub releases: Vec<String>,
    /// Whether one trigger of its last conversion has a mistake, or is missing.
    pub has_slip: bool,
}

pub fn generated(seed: u64) -> History {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut releases = vec![QUOTES.to_owned() + ["", AUDIT].choose(random).unwrap()];
    let (mut table, mut amount, mut has_note) = ("quotes".to_owned(), "price".to_owned(), false);
    let (count, has_slip) = (random.random_range(1..=3), random.random_bool(0.4));
    for n in 1..=count {
        let (name, style) = (format!("new{n}"), random.random_range(0..3));
        // A copy would have to take the notes along.
        let [mut expand, contract] = if !has_note && random.random_bool(0.4) {
            has_note = true;
            table_copy([&std::mem::replace(&mut table, name.clone()), &name], &amount, style)
        } else {
            column_conversion(&table, [&std::mem::replace(&mut amount, name.clone()), &name], style)
        };
        if has_slip && n == count {
            expand = with_slip(&expand, random);
        }
        releases.extend([expand, contract]);
    }
    releases.extend(match random.random_range(0..4) {
        0 => Some(format!("CREATE TABLE photos(of REFERENCES {table} ON DELETE CASCADE, url TEXT)")),
        1 => Some(format!("ALTER TABLE {table} ADD sort_key AS (lower(title)); ALTER TABLE {table} RENAME TO offers")),
        2 if !has_note => Some(format!("ALTER TABLE {table} ADD note TEXT")),
        _ => None,
    });
    History { releases, has_slip }
}

fn with_slip(expand: &str, random: &mut StdRng) -> String {
    let triggers = Vec::from_iter(expand.lines().filter(|it| it.starts_with("CREATE TRIGGER")));
    let trigger = triggers.choose(random).unwrap();
    let slips = SLIPS.iter().filter(|it| trigger.contains(it.0));
    let slipped = Vec::from_iter(
        slips.map(|(right, wrong)| trigger.replacen(right, wrong, 1)).chain([String::new()]),
    );
    expand.replace(trigger, slipped.choose(random).unwrap())
}
