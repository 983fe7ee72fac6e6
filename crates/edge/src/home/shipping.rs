//! Drives the leader's [`Shipper`](crate::leader::Shipper): runs its reads, and brings its receipts.

use super::Home;
use crate::entry::Item;
use crate::leader::Gathered;
use tidewater_model::planted::planted;
use tidewater_model::shipping::Receipt;
use tidewater_replication::Disk;

impl Home<'_> {
    pub(super) fn ship_if_due(&mut self) {
        let leader = &mut *self.leader;
        if !leader.rifts.can_ship(&leader.log) {
            return;
        }
        leader.shipper.log_confirmed(self.env, &mut leader.log, &mut leader.rifts);
        leader.shipper.log_split(self.env, self.replica, &mut leader.log);
        let gathered = leader.shipper.gather_if_due(self.env, self.replica);
        self.ship(gathered);
        let is_trusted = self.is_trusted();
        self.leader.shipper.ship_news(self.env, self.replica, is_trusted);
        if planted("drop-when-buffer-full") && self.env.room.admit(self.replica.id, 0, 0).is_err() {
            let queues = self.replica.buffer.queues.iter().map(|queue| queue.end).collect();
            self.log(&Item::Confirmed { versions: 0, queues });
        }
    }

    fn ship(&mut self, mut gathered: Gathered) {
        for read in gathered.take_reads() {
            let work = move |disk: &dyn Disk| (read.run(disk), read);
            self.spawn(None, work, |home, (records, read)| {
                let records =
                    records.map_err(|error| home.repairs.want_segment(read.segment(), &error));
                let gathered =
                    home.leader.shipper.gather_after(home.env, home.replica, read, records.ok());
                home.ship(gathered);
            });
        }
        self.leader.shipper.ship_gathered(self.env, self.replica, gathered);
    }

    pub fn take_receipt(&mut self, number: u64, receipt: Option<Receipt>) {
        let leader = &mut *self.leader;
        if leader.shipper.settle_part(self.env, number, receipt.as_ref()) {
            return;
        }
        let Some(flight) = leader.shipper.take_flight(number) else {
            let (log, answer) = (&mut leader.log, receipt.as_ref());
            leader.rifts.hear_witness(self.env, self.replica, log, number, answer);
            return self.take_part_receipt(number, receipt);
        };
        let receipt = receipt.and_then(|receipt| {
            leader.rifts.check_receipt(
                self.env,
                self.replica,
                &mut leader.log,
                receipt,
                flight.as_of,
            )
        });
        leader.shipper.settle(self.env, self.replica, &mut leader.log, flight, receipt);
    }
}
