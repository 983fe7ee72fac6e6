//! Tells `adopt` how far a file of Turso's sync client had pushed before its protocol was removed.

use super::{Caller, Phones, parse};
use serde::Deserialize;
use serde_json::json;
use tidewater_catalog::Sql;
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_model::sql::Statement;
use tidewater_model::{DbId, Result, Value};

#[derive(Deserialize)]
struct Asked {
    client: String,
}

impl Phones {
    /// Answers `sync/turso-cursor`.
    pub async fn turso_cursor(&self, caller: Caller, body: &[u8]) -> Result<String> {
        let Asked { client } = parse(body)?;
        let select = format!("SELECT pull_gen, change_id FROM {SYNC_CURSORS} WHERE client_id = ?");
        let select = Statement::new(select, vec![client.as_str().into()]);
        let found = caller.read_if_made(None, select).await?.0.to_vecs().concat();
        if let [Value::Integer(generation), Value::Integer(change)] = found[..] {
            return Ok(json!({"cursor": {"pull_gen": generation, "change_id": change}}).to_string());
        }
        // The catalog tied each file to the first database that it pushed to.
        let tied = Sql::new("SELECT db FROM sync_files WHERE file = ?");
        let tied = tied.bind(crate::digest(client.as_bytes()).cast_signed());
        match self.0.router.catalog().read(tied, |row| row.get::<DbId>()).await?[..] {
            [db] if db != caller.db => Err(super::of_another_database()),
            _ => Ok(json!({"cursor": null}).to_string()),
        }
    }
}
