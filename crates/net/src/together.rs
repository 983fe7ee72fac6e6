//! Carries several calls to one node as one call, for calls that all take about equally long.
//!
//! The service sees each as a call of its own. The replies go back together, once the last has come.

use crate::frame::Traffic;
use crate::{CallError, Incoming, Net, Responder, Service, frame};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use std::time::Duration;

/// Replies to the whole call when the last of its parts lets go of it.
pub(crate) struct Whole {
    pub responder: Responder,
    pub replies: Mutex<Vec<Option<Bytes>>>,
}

impl Drop for Whole {
    fn drop(&mut self) {
        std::mem::replace(&mut self.responder, Responder::none()).reply(self.replies.get_mut());
    }
}

impl Net {
    /// Gives each part of the calls of `joined` to `service`.
    pub fn serve_in_parts(&self, joined: Service, service: Service) {
        let (net, mut calls) = (self.clone(), self.serve(joined));
        let serving = async move {
            while let Some(Incoming { from, body, responder, .. }) = calls.recv().await {
                let Some(parts) = frame::decode::<Vec<&[u8]>>(&body) else { continue };
                let whole = Arc::new(Whole { responder, replies: vec![None; parts.len()].into() });
                for (place, part) in parts.into_iter().enumerate() {
                    let responder = Responder::part(whole.clone(), place);
                    net.deliver(
                        Incoming { from, service, body: body.slice_ref(part), responder },
                        Traffic::Fast,
                    );
                }
            }
        };
        tokio::spawn(self.0.closing.clone().run_until_cancelled_owned(serving));
    }

    /// As [`Net::call_patiently`], to a service that is [served in parts](Net::serve_in_parts). A part
    /// that failed has no reply, and may have had its effect.
    pub async fn call_together<Request: Serialize, Reply: DeserializeOwned>(
        &self,
        to: tidewater_model::NodeId,
        joined: Service,
        requests: &[Request],
        patience: Duration,
    ) -> Result<Vec<Option<Reply>>, CallError> {
        let parts = Vec::from_iter(requests.iter().map(frame::encode));
        let replies: Vec<Option<Bytes>> = self.call_patiently(to, joined, &parts, patience).await?;
        Ok(replies.into_iter().map(|reply| frame::decode(&reply?)).collect())
    }
}
