//! Named objects, in a directory or under a prefix of an S3 bucket.

use std::env;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig};
use tokio::runtime::Runtime;

use crate::directories::{create_directory, sync_path_to};
use crate::local_path::check_local;

const UPLOAD_TRIES_MAX: usize = 10;
/// The least that S3 allows. Each request has 30 s, so this sets the slowest link that will do.
const PART_BYTES: usize = 5 << 20;
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Archiving goes on this soon after the store is back.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3);

pub(super) struct Store {
    objects: Box<dyn ObjectStore>,
    is_remote: bool,
    runtime: Runtime,
}

impl Store {
    pub(super) fn open(place: &Path) -> Result<Self> {
        let objects = match in_s3(place) {
            Some((bucket, prefix)) => open_bucket(bucket, prefix)?,
            None => {
                check_local(place)?;
                ensure!(place.is_dir(), "there is no such directory");
                Box::new(LocalFileSystem::new_with_prefix(place)?.with_fsync(true))
            }
        };
        Ok(Self {
            objects,
            is_remote: in_s3(place).is_some(),
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?,
        })
    }

    /// Makes the directory if need be, but never a bucket.
    pub(super) fn open_to_write(place: &Path) -> Result<Self> {
        if in_s3(place).is_none() {
            check_local(place)?;
            create_directory(place, 0o700)?;
            sync_path_to(place)?;
        }
        Self::open(place)
    }

    pub(super) fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match self.runtime.block_on(async { self.objects.get(&name.into()).await?.bytes().await }) {
            Err(Error::NotFound { .. }) => Ok(None),
            bytes => Ok(Some(bytes.with_context(|| format!("cannot read {name}"))?.into())),
        }
    }

    pub(super) fn has(&self, name: &str) -> Result<bool> {
        match self.runtime.block_on(self.objects.head(&name.into())) {
            Err(Error::NotFound { .. }) => Ok(false),
            outcome => outcome.map(|_| true).with_context(|| format!("cannot look for {name}")),
        }
    }

    /// Durably. False if something else has the name.
    ///
    /// The library does not repeat a conditional upload that was cut off or timed out, since that may have arrived. Here a repeat is
    /// safe: it has the same bytes, so whichever copy arrives first is stored, and the others find it.
    pub(super) fn create(&self, name: &str, bytes: &[u8]) -> Result<bool> {
        let payload = PutPayload::from(bytes.to_vec());
        let upload =
            async || self.objects.put_opts(&name.into(), payload.clone(), PutMode::Create.into()).await.map(drop);
        self.keep_trying(name, bytes, upload)
    }

    /// As `create`, for a name that nobody else will use. So a large object can go in parts, for which the library has no condition.
    pub(super) fn create_unique(&self, name: &str, bytes: &[u8]) -> Result<bool> {
        if !self.is_remote || bytes.len() <= 2 * PART_BYTES {
            return self.create(name, bytes);
        }
        self.keep_trying(name, bytes, async || {
            let mut upload = self.objects.put_multipart(&name.into()).await?;
            let send = async {
                for part in bytes.chunks(PART_BYTES) {
                    upload.put_part(part.to_vec().into()).await?;
                }
                upload.complete().await.map(drop)
            };
            let outcome = send.await;
            if outcome.is_err() {
                _ = upload.abort().await;
            }
            // The library repeats a completion whose answer was lost, and the store then knows no such upload.
            outcome.map_err(|error| match error {
                Error::NotFound { source, .. } => Error::Generic { store: "S3", source },
                other => other,
            })
        })
    }

    fn keep_trying(&self, name: &str, bytes: &[u8], upload: impl AsyncFn() -> Result<(), Error>) -> Result<bool> {
        let (mut pause, mut tries) = (FIRST_RETRY_PAUSE, 0);
        loop {
            tries += 1;
            let error = match self.runtime.block_on(upload()) {
                Ok(()) => return Ok(true),
                // S3's "try again" is reported in the same way.
                Err(Error::AlreadyExists { .. }) => match self.get(name)? {
                    Some(stored) => return Ok(stored == bytes),
                    None => anyhow!("the store reports a conflict"),
                },
                Err(error @ Error::Generic { .. }) if self.is_remote => error.into(),
                Err(error) => return Err(error).with_context(|| format!("cannot write {name}")),
            };
            if tries == UPLOAD_TRIES_MAX {
                return Err(error.context(format!("cannot write {name}")));
            }
            eprintln!("warning: {name} is uploaded again: {error}");
            sleep(pause);
            pause = RETRY_PAUSE_MAX.min(2 * pause);
        }
    }

    pub(super) fn is_empty(&self) -> Result<bool> {
        Ok(self.runtime.block_on(async { self.objects.list(None).try_next().await })?.is_none())
    }

    /// In no order.
    pub(super) fn list(&self, folder: &str) -> Result<Vec<String>> {
        let list =
            async { self.objects.list(Some(&folder.into())).map_ok(|it| it.location.to_string()).try_collect().await };
        self.runtime.block_on(list).with_context(|| format!("cannot list {folder}"))
    }

    pub(super) fn delete(&self, names: &[String]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(name.as_str().into())));
        let delete_all = async {
            let mut outcomes = self.objects.delete_stream(stream::iter(paths).boxed());
            while let Some(outcome) = outcomes.next().await {
                match outcome {
                    Ok(_) | Err(Error::NotFound { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        self.runtime.block_on(delete_all).context("cannot delete an object")
    }
}

/// Its bucket and its prefix.
fn in_s3(place: &Path) -> Option<(&str, &str)> {
    let rest = place.to_str()?.strip_prefix("s3://")?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

/// The keys are required, since without them the library would ask a cloud's metadata address for some.
fn open_bucket(bucket: &str, prefix: &str) -> Result<Box<dyn ObjectStore>> {
    let optional = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
    let required = |name: &str| optional(name).with_context(|| format!("an archive in S3 needs the variable {name}"));
    let endpoint = required("AWS_ENDPOINT_URL")?;
    let is_plain = endpoint.starts_with("http://");
    ensure!(is_plain || endpoint.starts_with("https://"), "AWS_ENDPOINT_URL must begin with https:// or http://");
    ensure!(!bucket.is_empty(), "name a bucket, as in s3://BUCKET/PREFIX");
    let backoff = BackoffConfig { max_backoff: RETRY_PAUSE_MAX, ..BackoffConfig::default() };
    let mut builder = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(is_plain)
        .with_bucket_name(bucket)
        .with_access_key_id(required("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(required("AWS_SECRET_ACCESS_KEY")?)
        .with_retry(RetryConfig { backoff, ..RetryConfig::default() });
    if let Some(region) = optional("AWS_REGION") {
        builder = builder.with_region(region);
    }
    if let Some(token) = optional("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    Ok(Box::new(PrefixStore::new(builder.build()?, prefix)))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use object_store::ClientOptions;

    use super::*;

    const BYTES: &str = "a chunk";

    /// A store on loopback that answers no upload until it has `stored`, and then refuses them all. It hangs up on the first.
    fn unanswering_store(stored: &'static str) -> Store {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_millis(500)))
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_bucket_name("backups")
            .with_access_key_id("archiver")
            .with_secret_access_key("only-for-this-test");
        std::thread::spawn(move || {
            let mut connections = listener.incoming().flatten().map(|mut it| (is_upload(&mut it), it));
            drop(connections.next());
            let _left_to_time_out = connections.next();
            for (is_upload, mut connection) in connections {
                let (status, body) = if is_upload { (412, "") } else { (200, stored) };
                let headers = "Connection: close\r\nETag: 1\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
                _ = write!(
                    connection,
                    "HTTP/1.1 {status} \r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                );
            }
        });
        Store { objects: Box::new(builder.build().unwrap()), is_remote: true, runtime: Runtime::new().unwrap() }
    }

    /// Reads the whole request.
    fn is_upload(connection: &mut TcpStream) -> bool {
        let mut input = BufReader::new(connection);
        let head = Vec::from_iter(input.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        head.first().is_some_and(|line| line.starts_with("PUT")) && input.read_exact(&mut [0; BYTES.len()]).is_ok()
    }

    #[test]
    fn an_upload_that_is_not_answered_is_repeated_and_tells_its_own_copy_from_a_rivals() {
        for stored in [BYTES, "a rival's"] {
            assert_eq!(unanswering_store(stored).create("data/1", BYTES.as_bytes()).unwrap(), stored == BYTES);
        }
    }
}
