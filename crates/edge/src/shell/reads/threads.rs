//! Reads on other threads. Waking one costs more than a read, so a turn's reads share a few.

use crate::{FinishedRead, Read};
use std::collections::VecDeque;
use tidewater_reactor::{Bell, Mail, Mailbox};
use tidewater_threads::workers::{self, Priority};

const THREADS: usize = 32;
const READS_FOR_A_THREAD: usize = 16;

pub struct Threads {
    queued: VecDeque<Read>,
    busy: usize,
    mail: Mail<Vec<FinishedRead>>,
    mailbox: Mailbox<Vec<FinishedRead>>,
    ended: std::vec::IntoIter<FinishedRead>,
}

impl Threads {
    pub fn new(bell: &Bell) -> Self {
        let (mail, mailbox) = bell.mailbox();
        Self { queued: VecDeque::new(), busy: 0, mail, mailbox, ended: Default::default() }
    }

    pub fn extend(&mut self, reads: impl IntoIterator<Item = Read>) {
        self.queued.extend(reads);
    }

    pub fn start(&mut self) {
        while self.busy < THREADS && !self.queued.is_empty() {
            let count = self.queued.len().min(READS_FOR_A_THREAD);
            let (reads, mail) = (Vec::from_iter(self.queued.drain(..count)), self.mail.clone());
            self.busy += 1;
            workers::spawn(Priority::Node, move || mail.send(run_together(reads)));
        }
    }

    pub fn take(&mut self) -> Option<FinishedRead> {
        self.ended.next().or_else(|| {
            self.ended = self.mailbox.take()?.into_iter();
            self.busy -= 1;
            self.ended.next()
        })
    }
}

/// The device works on the others while the thread waits for the first.
fn run_together(reads: Vec<Read>) -> Vec<FinishedRead> {
    for read in &reads[1..] {
        read.file.prefetch(read.offset()..read.offset() + read.length() as u64);
    }
    reads.into_iter().map(Read::run).collect()
}
