//! A file's place in its database's log.
//!
//! A cursor is signed together with the database, its history, the file's schema and the token's user. So one
//! that holds proves that a node gave its bearer exactly the rows of that LSN. That is also why a token without
//! `--history` may pull from it: the changes show only present rows, and keys that the bearer has had.

use super::Phones;
use super::holdings::Digest;
use super::own_rows::Holdings;
use super::pull::Pulling;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use tidewater_model::{Lsn, Position};

impl Phones {
    pub(super) fn hash_of_key(&self, json: &[u8]) -> Digest {
        let hash = blake3::keyed_hash(&self.0.key_for_rows, json);
        Digest::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

impl Pulling<'_> {
    pub fn cursor(&self, at: Position, holdings: &Holdings) -> String {
        let (database, user) = (self.phones.identity(self.caller.db), &self.caller.user);
        let facts =
            (database, at.epoch.last_outranking(), at.lsn, self.schema.digest, user, holdings);
        let facts = postcard::to_stdvec(&facts).expect("a vector grows");
        let signature = blake3::keyed_hash(&self.phones.0.key, &facts).to_hex();
        let holdings = postcard::to_stdvec(holdings).expect("a vector grows");
        format!("{}.{}.{}", at.lsn, &signature[..32], BASE64_URL_SAFE_NO_PAD.encode(holdings))
    }

    /// What the cursor says, if the database has the history and the schema that it was given for.
    pub fn place_of(&self, cursor: &str) -> Option<(Lsn, Holdings)> {
        let lsn = Lsn(cursor.split_once('.')?.0.parse().ok()?);
        let holdings = BASE64_URL_SAFE_NO_PAD.decode(cursor.rsplit_once('.')?.1).ok()?;
        let holdings = postcard::from_bytes(&holdings).ok()?;
        let right = self.cursor(Position { lsn, ..self.position }, &holdings);
        // Hashes are compared in constant time.
        let holds = blake3::hash(cursor.as_bytes()) == blake3::hash(right.as_bytes());
        (holds && lsn <= self.position.lsn).then_some((lsn, holdings))
    }
}
