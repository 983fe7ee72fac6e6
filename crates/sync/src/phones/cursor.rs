//! A file's place in its database's log.
//!
//! A cursor is signed together with the database, its history and the file's schema. So one that holds
//! proves that a node gave its bearer exactly the rows of that LSN. That is also why a token without
//! `--history` may pull from it: the changes show only present rows, and keys that the bearer has had.

use super::Phones;
use super::schema::FileSchema;
use tidewater_model::{DbId, Lsn, Position};

impl Phones {
    pub(super) fn cursor(&self, db: DbId, at: Position, schema: &FileSchema) -> String {
        let facts = (self.identity(db), at.epoch.last_outranking(), at.lsn, schema.digest);
        let facts = postcard::to_stdvec(&facts).expect("a vector grows");
        format!("{}.{}", at.lsn, &blake3::keyed_hash(&self.0.key, &facts).to_hex()[..32])
    }

    /// The cursor's LSN, if the database at `now` has the history and the schema that it was given for.
    pub(super) fn place_of(
        &self,
        cursor: &str,
        (db, now): (DbId, Position),
        schema: &FileSchema,
    ) -> Option<Lsn> {
        let lsn = Lsn(cursor.split_once('.')?.0.parse().ok()?);
        let right = self.cursor(db, Position { lsn, ..now }, schema);
        // Hashes are compared in constant time.
        let holds = blake3::hash(cursor.as_bytes()) == blake3::hash(right.as_bytes());
        (holds && lsn <= now.lsn).then_some(lsn)
    }
}
