//! A stage's schema and storage are nearly the version's own, so a stored plan leaves out what is.

use crate::plan::Stage;
use crate::storage::Storage;
use serde::{Deserialize, Serialize};
use tidewater_model::schema::Schema;

/// What was left out of each of a stage's lists.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shared {
    tables: Vec<Run>,
    objects: Vec<Run>,
    stored_tables: Vec<Run>,
    indexes: Vec<Run>,
    triggers: Vec<Run>,
}

/// From place `at` on, a stage's list has the `count` items that the version's has `from` there on.
#[derive(Debug, Serialize, Deserialize)]
struct Run {
    at: usize,
    from: usize,
    count: usize,
}

impl Shared {
    pub fn leave_out(stage: &mut Stage, schema: &Schema, storage: &Storage) -> Self {
        Self {
            tables: leave_out(&mut stage.schema.tables, &schema.tables),
            objects: leave_out(&mut stage.schema.objects, &schema.objects),
            stored_tables: leave_out(&mut stage.storage.tables, &storage.tables),
            indexes: leave_out(&mut stage.storage.indexes, &storage.indexes),
            triggers: leave_out(&mut stage.storage.triggers, &storage.triggers),
        }
    }

    pub fn put_back(&self, stage: &mut Stage, schema: &Schema, storage: &Storage) {
        put_back(&self.tables, &mut stage.schema.tables, &schema.tables);
        put_back(&self.objects, &mut stage.schema.objects, &schema.objects);
        put_back(&self.stored_tables, &mut stage.storage.tables, &storage.tables);
        put_back(&self.indexes, &mut stage.storage.indexes, &storage.indexes);
        put_back(&self.triggers, &mut stage.storage.triggers, &storage.triggers);
    }
}

fn leave_out<T: PartialEq>(list: &mut Vec<T>, common: &[T]) -> Vec<Run> {
    let mut runs = Vec::<Run>::new();
    for (at, item) in std::mem::take(list).into_iter().enumerate() {
        let next = runs.last().map_or(0, |run| run.from + run.count);
        let found = (next..common.len()).chain(0..next).find(|from| common[*from] == item);
        match (found, runs.last_mut()) {
            (None, _) => list.push(item),
            (Some(from), Some(run)) if from == next && at == run.at + run.count => run.count += 1,
            (Some(from), _) => runs.push(Run { at, from, count: 1 }),
        }
    }
    runs
}

fn put_back<T: Clone>(runs: &[Run], list: &mut Vec<T>, common: &[T]) {
    let mut own = std::mem::take(list).into_iter();
    for run in runs {
        list.extend(own.by_ref().take(run.at - list.len()));
        list.extend_from_slice(&common[run.from..][..run.count]);
    }
    list.extend(own);
}

#[test]
fn any_list_comes_back_as_it_was() {
    for list in [&[][..], &[1, 2, 3, 4], &[9, 3, 4, 8, 8, 1, 1, 2, 7], &[4, 3, 9]] {
        let mut kept = list.to_vec();
        let runs = leave_out(&mut kept, &[1, 2, 3, 4]);
        assert!(kept.iter().all(|it| *it > 4));
        put_back(&runs, &mut kept, &[1, 2, 3, 4]);
        assert_eq!(kept, list);
    }
}
