//! Refuses a cursor that may be of an earlier database with the same name.

use crate::Live;
use tidewater_catalog::{Row, Sql};
use tidewater_model::follow::{Followed, Recall, reload};
use tidewater_model::{DbId, Lsn, Result};

impl Live {
    /// For a listener that has not said which database its cursor is of.
    pub async fn check_unambiguous(&self, name: &str, db: DbId, cursor: Lsn) -> Result<()> {
        let find = self.reach_of_namesakes(name, db);
        if cursor == Lsn(0) || cursor > self.0.namesakes.get_or_insert_async(&db, find).await? {
            return Ok(());
        }
        Err(reload(format_args!(
            "an earlier database named {name} had a record {cursor} too, and the request has \
             neither `db_id` nor a database's token to say which it means"
        )))
    }

    /// The highest LSN that an earlier database of this name may have given a listener.
    async fn reach_of_namesakes(&self, name: &str, db: DbId) -> Result<Lsn> {
        let sql = Sql::new(
            "SELECT id, id IN (SELECT db FROM losses WHERE fate = 'ended') FROM databases
             WHERE name = ? AND id <> ? AND NOT hidden",
        );
        let read = |row: &mut Row| (row.get::<DbId>(), row.flag());
        let namesakes = self.0.router.catalog().read(sql.bind(name).bind(db), read).await?;
        let mut reach = Lsn(0);
        for (namesake, was_written_off) in namesakes {
            // The lake lacks the last records of such a one.
            if was_written_off {
                return Ok(Lsn(u64::MAX));
            }
            let Followed::Last(last) = self.recall(name, Recall::Last(namesake)).await? else {
                unreachable!("it was asked for")
            };
            reach = reach.max(last);
        }
        Ok(reach)
    }
}
