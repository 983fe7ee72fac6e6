//! SQLite, compiled with the options and hooks that Tidewater needs. Naming this crate links it,
//! and `rusqlite` then calls this build instead of its own. `c/tidewater.h` lists the hooks.
//!
//! `libsqlite3-sys` takes options only from the environment, which a build from another folder or
//! by `cargo install` would silently lack.

#[cfg(test)]
mod tests {
    #[test]
    fn rusqlite_calls_this_build() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        connection.execute_batch("CREATE TABLE t(a, __hidden__b)").unwrap();
        assert_eq!(connection.prepare("SELECT * FROM t").unwrap().column_count(), 1);
    }
}
