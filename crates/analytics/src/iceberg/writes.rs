//! Puts a publication's files side by side. Nobody hears of the folder until all are there.

use super::publish::{Folder, Wrapped};
use crate::errors::crashed;
use crate::notes::unreachable_store;
use object_store::{ObjectStore, ObjectStoreExt};
use std::sync::Arc;
use tidewater_lake::manifest::Stored;
use tidewater_model::Result;
use tokio::task::JoinSet;

const WRITES_AT_ONCE: usize = 128;
const BYTES_AT_ONCE: usize = 64 << 20;

pub struct Writes {
    pub folder: Folder,
    store: Arc<dyn ObjectStore>,
    /// Each gives its size.
    puts: JoinSet<Result<usize>>,
    bytes: usize,
}

impl Writes {
    pub fn new(store: Arc<dyn ObjectStore>, folder: Folder) -> Self {
        Self { folder, store, puts: JoinSet::new(), bytes: 0 }
    }

    /// Starts the put of a file for clients, and gives its URL.
    pub async fn put(&mut self, file: &str, bytes: Vec<u8>) -> Result<String> {
        self.put_object(file, Wrapped(bytes.into())).await.map(|()| self.folder.url(file))
    }

    pub async fn put_object(&mut self, file: &str, object: impl Stored) -> Result<()> {
        while self.puts.len() >= WRITES_AT_ONCE || self.bytes >= BYTES_AT_ONCE {
            self.wait_for_one().await?;
        }
        let (store, path, body) = (self.store.clone(), self.folder.path(file), object.encode());
        let bytes = body.len();
        self.bytes += bytes;
        self.puts.spawn(async move {
            store.put(&path, body.into()).await.map(|_| bytes).map_err(unreachable_store)
        });
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        while !self.puts.is_empty() {
            self.wait_for_one().await?;
        }
        Ok(())
    }

    async fn wait_for_one(&mut self) -> Result<()> {
        if let Some(put) = self.puts.join_next().await {
            self.bytes -= put.map_err(|_| crashed())??;
        }
        Ok(())
    }
}
