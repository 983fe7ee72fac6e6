//! A read of some rows of a table that has many old runs.

use crate::histories::start;
use crate::support::DAY;
use crate::{check, run};
use futures::TryStreamExt;
use tidewater_lake::StoredRow;
use tidewater_model::Moment;
use tidewater_model::changes::Key;
use tidewater_model::record::Event;

#[test]
fn a_foreseen_table_needs_no_more_requests_and_its_keys_hide_no_row() {
    run(async {
        let (node, mut world) =
            start(1, |it| (it.config.shards, it.quiet_rows, it.archive_runs) = (1, 0, 1)).await;
        let databases = [(); 3].map(|()| world.create());
        let mut moments = Vec::new();
        for _ in 0..30 {
            databases.repeat(10).into_iter().for_each(|db| world.log(db, Event::Write));
            moments.push(Moment::Snapshot(world.settle(&node).await.snapshot));
            world.clock.advance(2 * DAY);
            node.lake.maintain().await.unwrap();
        }
        let mut rows_read = 0;
        for (moment, db) in moments.into_iter().zip(databases.into_iter().cycle()) {
            check::moment(&node.lake, &world, moment).await.unwrap();
            let then = node.lake.database(db, Some(moment)).await.unwrap().unwrap();
            let tables = world.app_tables(then.version);
            let table = tables.iter().find(|it| !it.without_rowid).unwrap().id;
            let all: Vec<StoredRow> = node.lake.rows(&then, table).try_concat().await.unwrap();

            let (cold, _) = node.lake.as_stored().await.unwrap();
            cold.foresee(db, moment, move |it| it.id == table).unwrap().await.unwrap();
            node.store.take_counts();
            cold.row_groups(&then, table).await.unwrap();
            assert_eq!(node.store.take_counts().bytes_got, 0);

            for rowid in -20..100 {
                let read = cold.rows_at(&then, table, [rowid].into()).try_concat().await.unwrap();
                let expected = all.iter().filter(|row| row.key() == Key::Rowid(rowid));
                assert_eq!(format!("{read:?}"), format!("{:?}", Vec::from_iter(expected)));
                rows_read += read.len();
            }
        }
        assert!(rows_read > 20, "{rows_read}");
    });
}
