//! A database runs a staged migration once, only if it is in the stage, and not after a pause or a
//! withdrawal has returned. Analysts see no column of a version that hasn't been released.

use super::{Promise, Report};
use crate::record::{Answer, Call, Event, RolloutStep};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Rollouts(BTreeMap<String, App>);

#[derive(Default)]
struct App {
    databases: BTreeMap<u32, Database>,
    /// The versions whose release has been asked for.
    released: BTreeSet<u32>,
    is_paused: bool,
}

#[derive(Debug, Default)]
struct Database {
    /// The versions that it may have run.
    allowed: BTreeSet<u32>,
    /// Those that it has been seen to have run, or that are released.
    required: BTreeSet<u32>,
    /// One that any request takes it to, as long as no pause is asked for.
    open: Option<u32>,
}

impl Rollouts {
    pub fn check(&mut self, line: usize, event: &Event, report: &mut Report) {
        use RolloutStep::{Create, Delete, Move, Query, Read};
        let Call::Rollout { app: name, step } = &event.call else { return };
        let app = self.0.entry(name.clone()).or_default();
        app.note(*step, matches!(event.outcome, Ok(Answer::Done)));
        let holds = match (*step, &event.outcome) {
            (Read(db), Ok(Answer::Rows(table))) => {
                report.tally("reads in a rollout");
                let ran = table.rows.iter().map(|row| row[0].as_u64().unwrap_or_default() as u32);
                let ran = BTreeSet::from_iter(ran);
                ran.len() == table.rows.len() && app.read(db, ran)
            }
            (Query, Ok(Answer::Rows(table))) => {
                let mut added =
                    table.columns.iter().filter_map(|it| it.strip_prefix('c')?.parse().ok());
                added.all(|version| app.released.contains(&version))
            }
            (_, Ok(_)) => true,
            // A region may be under evacuation, and the lake may not have heard of the app yet.
            (Create(_) | Move(_), Err(failure)) if failure.code == "CONFLICT" => true,
            (Query | Delete(_), Err(failure)) if failure.code == "NOT_FOUND" => true,
            (Read(_), Err(failure)) if failure.code == "NOT_YET" => false,
            (_, Err(failure)) => failure.is_transient() || failure.code == "OUTCOME_UNKNOWN",
        };
        if !holds {
            let (outcome, known) = (&event.outcome, &app.databases);
            report.add(
                Promise::Stages,
                line,
                format!("{step:?} of {name} gave {outcome:?}: {known:?}"),
            );
        }
    }
}

impl App {
    /// A step that isn't known to be done may still have reached some groups.
    fn note(&mut self, step: RolloutStep, is_done: bool) {
        let (version, last_in_stage) = match step {
            RolloutStep::Stage(version) => (version, 0),
            RolloutStep::Widen(version) => (version, 1),
            RolloutStep::Release(version) => (version, u32::MAX),
            RolloutStep::Create(db) => {
                self.databases.entry(db).or_default();
                return;
            }
            RolloutStep::Pause => {
                self.is_paused = is_done;
                return self.databases.values_mut().for_each(|it| it.open = None);
            }
            _ => return,
        };
        let is_release = step == RolloutStep::Release(version);
        self.is_paused = false;
        self.released.extend(is_release.then_some(version));
        for (_, database) in self.databases.range_mut(..=last_in_stage) {
            database.allowed.insert(version);
            database.open = is_done.then_some(version);
            database.required.extend(database.open.filter(|_| is_release));
        }
    }

    /// Says whether a database may have run just these versions.
    fn read(&mut self, db: u32, ran: BTreeSet<u32>) -> bool {
        let database = self.databases.entry(db).or_default();
        database.required.extend(database.open);
        if !(database.required.is_subset(&ran) && ran.is_subset(&database.allowed)) {
            return false;
        }
        if self.is_paused {
            database.allowed.clone_from(&ran);
        }
        database.required = ran;
        true
    }
}

#[test]
fn a_migration_that_ran_out_of_turn_is_caught() {
    use RolloutStep::{Create, Pause, Release, Stage, Widen, Withdraw};
    let mut app = App::default();
    let mut allows = |steps: &[RolloutStep], db, ran: &[u32]| {
        steps.iter().for_each(|step| app.note(*step, true));
        app.read(db, ran.iter().copied().collect())
    };
    assert!(!allows(&[Create(0), Create(1), Stage(2)], 1, &[2]), "outside its stage");
    assert!(!allows(&[], 0, &[]), "not in its stage");
    assert!(allows(&[Widen(2), Pause], 1, &[]));
    assert!(!allows(&[], 1, &[2]), "in a pause");
    assert!(!allows(&[Withdraw, Stage(4), Release(4)], 1, &[2, 4]), "after its withdrawal");
    assert!(allows(&[], 1, &[4]));
}
