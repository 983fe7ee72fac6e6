//! The part of S3 that the lake uses, over [`ObjectFiles`]: one bucket, and no multipart uploads.

use crate::UNCHECKED;
use crate::distance::{self, Access};
use crate::keys::Keys;
use crate::objects::{ObjectFiles, Precondition, Unmet};
use bytes::Bytes;
use futures::TryStreamExt;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::checksum::ChecksumHasher;
use s3s::dto::*;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use std::{io, ops, sync::Arc, time::Duration};
use tidewater_model::config::LikeS3;
use tidewater_model::{DAMAGED_OBJECT, planted::planted};
use tidewater_net::Net;
use tokio::io::{AsyncRead, AsyncWrite};

/// A put is held in memory, and so is what a get asks for, so that damage is found before the reply begins.
const OBJECT_BYTES: i64 = 1 << 30;
const KEYS_PER_PAGE: i32 = 1000;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

/// Starts serving this node's folder on its port.
pub fn serve(net: &Net) -> io::Result<()> {
    let config = net.config();
    let keys = Keys::load(&config)?;
    let objects = Arc::new(ObjectFiles::open(&net.my_config().dir)?);
    let (name, like_s3) = (config.store.bucket.clone(), config.store.like_s3);
    let mut builder = S3ServiceBuilder::new(Bucket { name, objects, like_s3 });
    builder.set_auth(s3s::auth::SimpleAuth::from_single(keys.access, keys.secret));
    let service = builder.build();
    let acceptor = net.certificates().map(|it| it.for_clients());
    let listener = net.listen(net.my_config().port)?;
    tokio::spawn(async move {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            let (service, acceptor) = (service.clone(), acceptor.clone());
            tokio::spawn(async move {
                stream.set_nodelay(true)?;
                let Some(acceptor) = acceptor else { return converse(stream, service).await };
                let stream =
                    tokio::time::timeout(HANDSHAKE_TIME, acceptor.accept(stream)).await??;
                converse(stream, service).await
            });
        }
    });
    Ok(())
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: S3Service,
) -> io::Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new());
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}

struct Bucket {
    name: String,
    objects: Arc<ObjectFiles>,
    like_s3: Option<LikeS3>,
}

impl Bucket {
    async fn with<T: Send + 'static>(
        &self,
        bucket: &str,
        access: Access,
        work: impl FnOnce(&ObjectFiles) -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        if bucket != self.name {
            return Err(s3_error!(NoSuchBucket));
        }
        let each_way = self.like_s3.map(|like| distance::delay(like, access) / 2);
        self.travel(each_way.unwrap_or_default()).await;
        if self.like_s3.is_some_and(distance::is_refused) {
            return Err(s3_error!(SlowDown));
        }
        let objects = self.objects.clone();
        let done = tokio::task::spawn_blocking(move || work(&objects)).await;
        self.travel(each_way.unwrap_or_default()).await;
        done.map_err(io::Error::other).flatten().map_err(internal)
    }

    async fn travel(&self, time: Duration) {
        if self.like_s3.is_some() {
            tokio::time::sleep(time).await;
        }
    }

    /// Reads the range that `wanted` gives for the object's size.
    async fn read(
        &self,
        bucket: &str,
        (key, version): (String, Option<String>),
        wanted: impl FnOnce(u64) -> S3Result<ops::Range<u64>> + Send + 'static,
        if_match: Option<ETagCondition>,
        if_none_match: Option<ETagCondition>,
    ) -> S3Result<(crate::objects::Object, ops::Range<u64>, Bytes)> {
        let read = move |objects: &ObjectFiles| {
            let Some(object) = objects.get(&key)? else { return Ok(Err(s3_error!(NoSuchKey))) };
            let object =
                if version.as_deref() == Some(UNCHECKED) { object.unchecked() } else { object };
            // A range may be wrong only because the file has been cut short.
            let range = wanted(object.size);
            Ok(match object.read(range.as_ref().cloned().unwrap_or_default())? {
                Some(bytes) => range.map(|range| (object, range, bytes)),
                None => Err(damaged(&key)),
            })
        };
        let (object, range, bytes) = self.with(bucket, Access::Read, read).await??;
        self.travel(distance::transfer_time(bytes.len())).await;
        let matches = |it: ETagCondition| it.as_etag().is_none_or(|tag| tag.value() == object.tag);
        if if_match.is_some_and(|condition| !matches(condition)) {
            return Err(s3_error!(PreconditionFailed));
        }
        if if_none_match.is_some_and(matches) {
            return Err(s3_error!(NotModified));
        }
        Ok((object, range, bytes))
    }
}

/// Its status is not among those that clients try again.
fn damaged(key: &str) -> S3Error {
    tracing::error!(key, "an object is damaged");
    metrics::counter!("tidewater_store_damaged_reads_total").increment(1);
    let message = format!("{key} is damaged on the store's disk");
    let mut error = S3Error::with_message(S3ErrorCode::Custom(DAMAGED_OBJECT.into()), message);
    error.set_status_code(hyper::StatusCode::UNPROCESSABLE_ENTITY);
    error
}

/// As a request's header gives it.
fn sha256(parts: &[Bytes]) -> Option<String> {
    let mut hasher = ChecksumHasher { sha256: Some(Default::default()), ..Default::default() };
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().checksum_sha256
}

fn internal(error: io::Error) -> S3Error {
    tracing::error!(%error, "a store request failed");
    let mut failure = s3_error!(InternalError, "{error}");
    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
        failure.set_status_code(hyper::StatusCode::INSUFFICIENT_STORAGE);
    }
    failure
}

#[async_trait::async_trait]
impl S3 for Bucket {
    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let checksum = request.input.checksum_sha256.clone();
        let PutObjectInput { bucket, key, body, content_length, if_match, if_none_match, .. } =
            request.input;
        if content_length.ok_or_else(|| s3_error!(MissingContentLength))? > OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let condition = match (if_match, if_none_match) {
            _ if planted("store-ignores-conditions") => Precondition::None,
            (None, None) => Precondition::None,
            (None, Some(ETagCondition::Any)) => Precondition::Absent,
            (Some(ETagCondition::ETag(tag)), None) => Precondition::Tagged(tag.into_value()),
            _ => return Err(s3_error!(NotImplemented)),
        };
        let parts: Vec<_> = match body {
            Some(body) => body.try_collect().await.map_err(|_| s3_error!(IncompleteBody))?,
            None => Vec::new(),
        };
        self.travel(distance::transfer_time(parts.iter().map(Bytes::len).sum())).await;
        let put = move |objects: &ObjectFiles| {
            let is_sound = checksum.is_none() || checksum == sha256(&parts);
            is_sound.then(|| objects.put(&key, &parts, condition)).transpose()
        };
        let tag =
            self.with(&bucket, Access::Write, put).await?.ok_or_else(|| s3_error!(BadDigest))?;
        let tag = tag.map_err(|unmet| match unmet {
            Unmet::Missing => s3_error!(NoSuchKey),
            Unmet::Different => s3_error!(PreconditionFailed),
        })?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(ETag::Strong(tag)),
            ..Default::default()
        }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, version_id, range, if_match, if_none_match, .. } =
            request.input;
        let wanted = move |size| range.map_or(Ok(0..size), |range| Ok(range.check(size)?));
        let (object, ops::Range { start, end }, bytes) =
            self.read(&bucket, (key, version_id), wanted, if_match, if_none_match).await?;
        Ok(S3Response::new(GetObjectOutput {
            body: Some(s3s::Body::from(bytes).into()),
            content_length: Some((end - start) as i64),
            content_range: range.map(|_| format!("bytes {start}-{}/{}", end - 1, object.size)),
            e_tag: Some(ETag::Strong(object.tag)),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let HeadObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
        let (object, ..) =
            self.read(&bucket, (key, None), |_| Ok(0..0), if_match, if_none_match).await?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(object.size as i64),
            e_tag: Some(ETag::Strong(object.tag)),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        let keys: Vec<_> = delete.objects.into_iter().map(|object| object.key).collect();
        let delete = move |objects: &ObjectFiles| objects.delete(&keys).map(|done| (keys, done));
        let (keys, outcomes) = self.with(&bucket, Access::Write, delete).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (key, outcome) in keys.into_iter().map(Some).zip(outcomes) {
            match outcome {
                Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
                Err(error) => {
                    let (code, message) = (Some("InternalError".into()), Some(error.to_string()));
                    errors.push(s3s::dto::Error { key, code, message, version_id: None });
                }
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let bucket = request.input.bucket.clone();
        let list = move |objects: &ObjectFiles| list(objects, request.input);
        self.with(&bucket, Access::Read, list).await.map(S3Response::new)
    }
}

fn list(objects: &ObjectFiles, input: ListObjectsV2Input) -> io::Result<ListObjectsV2Output> {
    let prefix = input.prefix.unwrap_or_default();
    let delimiter = input.delimiter.filter(|delimiter| !delimiter.is_empty());
    let mut after = input.continuation_token.or(input.start_after).unwrap_or_default();
    let (mut contents, mut folders) = (Vec::new(), Vec::new());
    for _ in 0..input.max_keys.unwrap_or(KEYS_PER_PAGE).min(KEYS_PER_PAGE) {
        let Some(key) = objects.next_key(&prefix, &after) else { break };
        let folder_end = delimiter.as_ref().and_then(|delimiter| {
            key[prefix.len()..].find(delimiter).map(|at| prefix.len() + at + delimiter.len())
        });
        if let Some(end) = folder_end {
            after = format!("{}\u{10fffd}", &key[..end]);
            folders.push(CommonPrefix { prefix: Some(key[..end].into()) });
            continue;
        }
        contents.extend(objects.get(&key)?.map(|object| Object {
            key: Some(key.clone()),
            size: Some(object.size as i64),
            e_tag: Some(ETag::Strong(object.tag)),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }));
        after = key;
    }
    let has_more = objects.next_key(&prefix, &after).is_some();
    Ok(ListObjectsV2Output {
        key_count: Some((contents.len() + folders.len()) as i32),
        contents: Some(contents),
        common_prefixes: Some(folders),
        is_truncated: Some(has_more),
        next_continuation_token: has_more.then_some(after),
        ..Default::default()
    })
}
