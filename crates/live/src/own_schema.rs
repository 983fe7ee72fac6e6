//! Finds what a database's own tables were after one of its records.
//!
//! The home knows only what they are now, and each record that changed them. The lake is asked only
//! if those don't tell, so that listeners go on while it is away.

use crate::Live;
use std::sync::Arc;
use tidewater_catalog::Home;
use tidewater_model::follow::{Follow, Followed, Recall};
use tidewater_model::schema::Schema;
use tidewater_model::{Code, Lsn, Result};

impl Live {
    pub(crate) async fn own_schema(&self, name: &str, home: &Home, at: Lsn) -> Result<Arc<Schema>> {
        match self.own_schema_at_home(home, at).await {
            Ok(Some(schema)) => Ok(schema),
            // A record may be too large to be read.
            Err(error) if error.code != Code::PastRetention => Err(error),
            _ => Ok(own_schema(self.recall(name, Recall::OwnSchema(home.db, at)).await?).1),
        }
    }

    async fn own_schema_at_home(&self, home: &Home, at: Lsn) -> Result<Option<Arc<Schema>>> {
        let (last, newest) = own_schema(self.ask(home, Follow::OwnSchema(home.db)).await?);
        Ok(match self.last_change(home, at, last).await? {
            Change::None => Some(newest),
            _ if let Change::To(schema) = self.last_change(home, Lsn(0), at).await? => Some(schema),
            _ => None,
        })
    }

    async fn last_change(&self, home: &Home, mut after: Lsn, to: Lsn) -> Result<Change> {
        let mut last = Change::None;
        while after < to {
            match self.read_at_home(home, after).await? {
                Followed::InLake { until } => (after, last) = (Lsn(until.0 - 1), Change::Unknown),
                Followed::Records(records) => {
                    for record in records.into_iter().take_while(|record| record.previous() < to) {
                        (after, last) = (record.lsn, record.own_schema.map_or(last, Change::To));
                    }
                }
                _ => unreachable!("records were asked for"),
            }
        }
        Ok(last)
    }
}

enum Change {
    None,
    To(Arc<Schema>),
    Unknown,
}

fn own_schema(reply: Followed) -> (Lsn, Arc<Schema>) {
    let Followed::OwnSchema(lsn, schema) = reply else { unreachable!("it was asked for") };
    (lsn, schema)
}
