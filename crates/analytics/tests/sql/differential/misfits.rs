//! A value that doesn't fit its column either refuses a query, or has no bearing on its answer.

use super::grammar::{COLUMNS, Grammar, TABLES};
use super::{QUERIES_A_SEED, conclude, difference, fill, rows, seeds};
use crate::PLENTY;
use rand::prelude::*;
use serde_json::Value as Json;
use tidewater_model::Value;

/// The row of each table that gets the misfits.
const ROW: i64 = 100;

#[tokio::test(flavor = "multi_thread")]
async fn a_query_beside_a_misfit_is_refused_or_is_right_whatever_that_value_is() {
    for seed in seeds(2) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut lab, stock) = fill(random).await;
        let place = random.random_range(1..COLUMNS.len());
        let (column, of) = COLUMNS[place];
        // Every column has held a misfit, and all but one of those are mended.
        for table in TABLES {
            let mut strays = vec![Value::Blob(vec![1]); COLUMNS.len()];
            strays[0] = ROW.into();
            let values = COLUMNS[1..].iter().map(|it| *it.1.values().choose(random).unwrap());
            let values = Vec::from_iter(values).join(", ");
            stock
                .execute(&format!("INSERT INTO {table} VALUES ({ROW}, {values}, 'db0')"), [])
                .unwrap();
            let mut mended = rows(&stock, &format!("SELECT {ROW}, {values}")).remove(0);
            if table == TABLES[0] {
                mended[place] = strays[place].clone();
            }
            lab.insert(0, table, &[strays]);
            lab.insert(0, table, &[mended]);
        }
        lab.commit().await;
        let lake = lab.analyst(0, random.random_range(1..4), PLENTY, false);
        let (mut differences, mut refused) = (Vec::new(), 0);
        for _ in 0..QUERIES_A_SEED {
            let query = Grammar::query(random);
            let reply = lake.reply(&query.sql, Json::Null).await;
            if reply["message"]
                .as_str()
                .is_some_and(|it| it.contains(&format!("as_written({column})")))
            {
                refused += 1;
                continue;
            }
            for value in ["NULL", of.values().choose(random).unwrap()] {
                let update = format!(
                    "UPDATE {} SET {column} = {value} WHERE {} = {ROW}",
                    TABLES[0], COLUMNS[0].0
                );
                stock.execute(&update, []).unwrap();
                differences.extend(difference(&lake, &stock, &query).await);
            }
        }
        conclude("a_query_beside_a_misfit", seed, &differences);
        assert!((1..QUERIES_A_SEED * 2 / 3).contains(&refused), "{refused} queries were refused");
    }
}
