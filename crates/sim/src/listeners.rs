//! Listeners. Each keeps a watch on a group and reads its databases' records, as a node does for its
//! followers. All that they get must be what the lake has in the end.

use crate::check::Ledger;
use crate::choices::ms;
use crate::clients::Client;
use crate::coverage::reached;
use crate::sim::Sim;
use std::collections::BTreeMap;
use tidewater_model::follow::{Follow, Followed, News};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::record::Record;
use tidewater_model::{DbId, GroupId, Lsn};

pub async fn listen(sim: Sim) {
    let mut listener = Listener { client: Client::new(&sim), cursors: BTreeMap::new(), sim };
    while listener.sim.world().is_stormy {
        let group = listener.sim.with(|world| {
            let db = world.some_database();
            world.hint(db)
        });
        listener.watch(group).await;
        listener.sim.sleep(ms(200)).await;
    }
}

struct Listener {
    sim: Sim,
    client: Client,
    /// The last record of each database that it has had news of.
    cursors: BTreeMap<DbId, Lsn>,
}

impl Listener {
    /// Sends a call again if its outcome is unknown, as the router does.
    async fn ask(&mut self, group: GroupId, call: Follow) -> Option<Followed> {
        let call = GroupCall::Follow(call);
        while self.sim.world().is_stormy {
            // The network alone seldom loses a reply that has news.
            match self.client.call_group(group, &call).await.filter(|_| self.sim.chance(0.95)) {
                Some(Ok(GroupReply::Followed(reply))) => return Some(reply),
                Some(_) => break,
                None => reached("listener: call sent again"),
            }
        }
        None
    }

    /// Until the watch is lost.
    async fn watch(&mut self, group: GroupId) -> Option<()> {
        let Followed::Watching(watch) = self.ask(group, Follow::Watch).await? else { return None };
        let all = Vec::from_iter(self.sim.world().directory.databases.keys().copied());
        let databases = all.iter().map(|db| (*db, Some(*self.cursors.entry(*db).or_default())));
        let edit = Follow::Edit { watch, number: 0, databases: databases.collect() };
        self.ask(group, edit).await?;
        for number in 0.. {
            let Followed::News(all) = self.ask(group, Follow::Wait { watch, number }).await? else {
                reached("listener: watch lost");
                break;
            };
            for news in all {
                self.take(group, news).await;
            }
            self.sim.sleep(self.sim.pick(&[ms(1), ms(1), ms(20), ms(700)])).await;
        }
        None
    }

    async fn take(&mut self, group: GroupId, News { db, records, last, .. }: News) -> Option<()> {
        let mut cursor = self.hear(db, self.cursors[&db], records);
        self.cursors.insert(db, cursor.max(last.unwrap_or_default()));
        while cursor < last? {
            cursor = match self.ask(group, Follow::Read { db, after: cursor }).await? {
                Followed::Records(records) if !records.is_empty() => {
                    reached("listener: records read at the home");
                    self.hear(db, cursor, records)
                }
                Followed::InLake { until } if until > cursor.next() => Lsn(until.0 - 1),
                other => panic!("listeners: a read after {cursor} gave {other:?}"),
            };
        }
        Some(())
    }

    fn hear(&self, db: DbId, mut cursor: Lsn, records: Vec<Record>) -> Lsn {
        for record in records {
            let lsn = record.lsn;
            assert!(
                record.previous() == cursor,
                "listeners: record {lsn} of {db} came after {cursor}"
            );
            reached("listener: record heard");
            self.sim.world().heard.push(record);
            cursor = lsn;
        }
        cursor
    }
}

pub fn check(heard: &[Record], ledger: &Ledger) {
    for record @ Record { db, lsn, .. } in heard {
        let kept = ledger.logs.get(db).and_then(|log| log.record(*lsn));
        assert!(kept == Some(record), "listeners: record {lsn} of {db} is not what was committed");
    }
}
