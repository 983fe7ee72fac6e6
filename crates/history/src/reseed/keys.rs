//! Gives the lake back the idempotency keys that it has lost of one database, however many.
//!
//! They travel in records, at 24 bytes each. A few go with the reseed's rows, and the rest in further
//! reseeds that change nothing else. If those are cut short, the next run finds what is still lacking.

use tidewater_model::Timestamp;
use tidewater_model::changes::{Changes, UsedKey};
use tidewater_model::record::{Event, Record, Reseed};

const WITH_THE_ROWS: usize = 1000;
const IN_A_RECORD: usize = 250_000;

/// A reseed's record with the first of the keys, and the records that follow it with the others.
pub(super) fn with_keys(
    record: Record,
    keys: &[UsedKey],
) -> (Record, impl Iterator<Item = Record>) {
    let (first, rest) = keys.split_at(keys.len().min(WITH_THE_ROWS));
    let rest = rest.chunks(IN_A_RECORD).scan(record.clone(), |last, keys| {
        *last = after(last, keys);
        Some(last.clone())
    });
    (Record { changes: record.changes.with_used_keys(first), ..record }, rest)
}

fn after(last: &Record, keys: &[UsedKey]) -> Record {
    let Event::Reseed(reseed) = &last.event else { unreachable!("it follows a reseed") };
    let reseed =
        Reseed { lost_after: last.time, is_first: false, parts: Vec::new(), ..*reseed.clone() };
    Record {
        epoch: last.epoch.outranking(),
        lsn: last.lsn.next(),
        time: Timestamp(last.time.0 + 1),
        follows: last.time,
        event: Event::Reseed(reseed.into()),
        own_schema: None,
        changes: Changes::default().with_used_keys(keys),
        ..*last
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{DbId, Epoch, GroupId, Lsn, Version};

    #[test]
    fn every_key_is_in_one_of_a_chain_of_records() {
        let reseed = Reseed {
            name: "acme".into(),
            group: GroupId(2),
            region: "west".into(),
            lost_after: Timestamp(1),
            is_first: true,
            parts: Vec::new(),
        };
        let record = Record {
            db: DbId(1),
            epoch: Epoch(1).outranking(),
            lsn: Lsn(7),
            time: Timestamp(9),
            follows: Timestamp(1),
            app: None,
            version: Version(0),
            writer: Version(0),
            event: Event::Reseed(reseed.into()),
            own_schema: None,
            changes: Changes::default(),
            cause: None,
        };
        for (count, records) in [(0, 1), (WITH_THE_ROWS, 1), (WITH_THE_ROWS + 1, 2), (600_000, 4)] {
            let key = |n| UsedKey { hash: (n as u128).to_le_bytes(), expires: Timestamp(5) };
            let keys: Vec<_> = (0..count).map(key).collect();
            let (first, rest) = with_keys(record.clone(), &keys);
            let all: Vec<_> = [first].into_iter().chain(rest).collect();
            assert_eq!(all.len(), records);
            assert!(all.windows(2).all(|pair| pair[1].continues(pair[0].link())));
            assert!(all.iter().flat_map(|it| it.changes.used_keys()).eq(keys));
        }
    }
}
