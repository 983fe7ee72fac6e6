//! Turns many concurrent small calls into a few large ones, to pay for slow links by the batch.
//!
//! Nothing waits for a timer: a batch is whatever queued up while earlier ones were under way.
//! A batch starts after all its items were submitted, so no caller gets an older answer than a
//! call of its own would have.

use std::sync::Arc;
use tidewater_model::{Code, Result};
use tokio::sync::{Semaphore, mpsc, oneshot};

/// Past this many waiting items, more are refused as `UNAVAILABLE`.
const QUEUE: usize = 65_536;

pub struct Batcher<Item, Answer>(mpsc::Sender<(Item, oneshot::Sender<Result<Answer>>)>);

/// The far end of a [`Batcher`].
pub struct Batches<Item, Answer>(mpsc::Receiver<(Item, oneshot::Sender<Result<Answer>>)>);

pub fn batcher<Item, Answer>() -> (Batcher<Item, Answer>, Batches<Item, Answer>) {
    let (sender, receiver) = mpsc::channel(QUEUE);
    (Batcher(sender), Batches(receiver))
}

impl<Item, Answer> Batcher<Item, Answer> {
    pub async fn submit(&self, item: Item) -> Result<Answer> {
        let (waiter, answer) = oneshot::channel();
        self.0.try_send((item, waiter)).map_err(|_| {
            Code::Unavailable.error("this node has too many calls waiting: try again shortly")
        })?;
        answer.await.map_err(|_| Code::OutcomeUnknown.error("this node is stopping: try again"))?
    }
}

impl<Item: Send + 'static, Answer: Send + 'static> Batches<Item, Answer> {
    /// Runs up to `at_once` batches of up to `size` items. `run` answers each item, in order.
    pub fn serve<Run>(
        mut self,
        size: usize,
        at_once: usize,
        run: impl Fn(Vec<Item>) -> Run + Send + 'static,
    ) where
        Run: Future<Output = Result<Vec<Answer>>> + Send + 'static,
    {
        let permits = Arc::new(Semaphore::new(at_once));
        tokio::spawn(async move {
            loop {
                let permit = permits.clone().acquire_owned().await;
                let mut batch = Vec::new();
                if self.0.recv_many(&mut batch, size).await == 0 {
                    return;
                }
                let (items, waiters): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
                let answers = run(items);
                tokio::spawn(async move {
                    answer(waiters, answers.await);
                    drop(permit);
                });
            }
        });
    }
}

fn answer<Answer>(waiters: Vec<oneshot::Sender<Result<Answer>>>, answers: Result<Vec<Answer>>) {
    match answers {
        Ok(answers) => {
            assert_eq!(answers.len(), waiters.len(), "one answer for each item");
            waiters.into_iter().zip(answers).for_each(|(to, answer)| drop(to.send(Ok(answer))));
        }
        Err(error) => waiters.into_iter().for_each(|to| drop(to.send(Err(error.clone())))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn concurrent_calls_share_batches_and_get_their_own_answers() {
        let (batcher, batches) = batcher::<u32, (u32, usize)>();
        batches.serve(40, 1, |items| async move {
            Ok(items.iter().map(|item| (item * 2, items.len())).collect())
        });
        let answers = futures::future::join_all((0..100).map(|item| batcher.submit(item))).await;
        for (item, answer) in (0..).zip(answers) {
            assert_eq!(answer, Ok((item * 2, if item < 80 { 40 } else { 20 })));
        }
    }
}
