//! Answers a service's calls, each in a task of its own.

use crate::{Net, Service};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use tidewater_model::NodeId;

impl Net {
    /// Answers at most `limit` calls at a time, and carries each through to its end.
    pub fn answer<Request: DeserializeOwned, Answer: Future<Output: Serialize> + Send + 'static>(
        &self,
        service: Service,
        limit: usize,
        answer: impl Fn(NodeId, Request) -> Answer + Send + 'static,
    ) {
        self.start_answering(service, limit, false, answer);
    }

    /// As [`Net::answer`], but an answer is dropped once its caller has gone.
    pub fn answer_while_awaited<Request, Answer>(
        &self,
        service: Service,
        limit: usize,
        answer: impl Fn(NodeId, Request) -> Answer + Send + 'static,
    ) where
        Request: DeserializeOwned,
        Answer: Future<Output: Serialize> + Send + 'static,
    {
        self.start_answering(service, limit, true, answer);
    }

    fn start_answering<
        Request: DeserializeOwned,
        Answer: Future<Output: Serialize> + Send + 'static,
    >(
        &self,
        service: Service,
        limit: usize,
        may_drop: bool,
        answer: impl Fn(NodeId, Request) -> Answer + Send + 'static,
    ) {
        let mut calls = self.serve(service);
        let permits = Arc::new(tokio::sync::Semaphore::new(limit));
        tokio::spawn(async move {
            while let Some(call) = calls.recv().await {
                let permit = permits.clone().acquire_owned().await;
                let Some(request) = call.decode() else { continue };
                let (reply, responder) = (answer(call.from, request), call.responder);
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        reply = reply => responder.reply(&reply),
                        () = responder.abandoned(), if may_drop => {}
                    }
                    drop(permit);
                });
            }
        });
    }
}
