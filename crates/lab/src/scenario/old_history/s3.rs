//! An S3 server on loopback that answers late, counts what it gives, and can fall silent. It has just what
//! the nodes ask, checks no signature and syncs nothing.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use lanternpost_server::ledger::Access;
use lanternpost_server::s3::{self, AccessKey};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempDir, TempPath};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

const BUCKET: &str = "/lab/";
const PAGE_NAMES: usize = 1_000;

type Answer = hyper::http::Result<Response<Full<Bytes>>>;

pub(super) struct S3Server {
    pub access: Access,
    pub bucket: Arc<Bucket>,
    /// Threads of its own, so that it does not hold the load up.
    threads: Option<Runtime>,
}

pub(super) struct Bucket {
    pub is_silent: AtomicBool,
    pub given_bytes: AtomicU64,
    pub requests: AtomicU64,
    delay: Duration,
    objects: Mutex<BTreeMap<String, Arc<(TempPath, u64)>>>,
    dir: TempDir,
}

impl S3Server {
    pub fn start(within: &Path, delay: Duration) -> Result<Self> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let dir = TempDir::with_prefix_in("bucket-", within)?;
        let key = dir.path().join("key");
        std::fs::write(&key, "lab\nlab\n")?;
        let url = format!("http://{}{BUCKET}", listener.local_addr()?);
        let access = Access::Bucket(s3::Access::at(&url, "here", AccessKey::read(&key)?)?);
        let (is_silent, given_bytes, requests, objects) = Default::default();
        let bucket = Arc::new(Bucket { is_silent, given_bytes, requests, delay, objects, dir });
        let threads = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        threads.spawn(bucket.clone().serve(listener));
        Ok(Self { access, bucket, threads: Some(threads) })
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Bucket {
    async fn serve(self: Arc<Self>, listener: std::net::TcpListener) -> io::Result<()> {
        let listener = TcpListener::from_std(listener)?;
        loop {
            let ((socket, _), bucket) = (listener.accept().await?, self.clone());
            socket.set_nodelay(true)?;
            let answer = service_fn(move |request| bucket.clone().answer(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), answer));
        }
    }

    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        tokio::time::sleep(self.delay).await;
        if self.is_silent.load(Relaxed) {
            while self.is_silent.load(Relaxed) {
                tokio::time::sleep(self.delay).await;
            }
            anyhow::bail!("the bucket was down");
        }
        self.requests.fetch_add(1, Relaxed);
        Ok(tokio::task::spawn_blocking(move || self.carry_out(&head, &body)).await???)
    }

    fn carry_out(&self, head: &Parts, body: &[u8]) -> io::Result<Answer> {
        let name = head.uri.path().strip_prefix(BUCKET).unwrap_or_default();
        let done = Response::builder().header("etag", "\"0\"");
        Ok(match head.method {
            Method::PUT => {
                let file = NamedTempFile::new_in(&self.dir)?;
                file.as_file().write_all_at(body, 0)?;
                let object = Arc::new((file.into_temp_path(), body.len() as u64));
                self.objects.lock().insert(name.into(), object);
                done.body(Full::default())
            }
            Method::DELETE => {
                self.objects.lock().remove(name);
                done.status(StatusCode::NO_CONTENT).body(Full::default())
            }
            _ if name.is_empty() => {
                done.body(self.list(head.uri.query().unwrap_or_default()).into())
            }
            _ => return self.get(name, head),
        })
    }

    fn get(&self, name: &str, head: &Parts) -> io::Result<Answer> {
        let answer = Response::builder()
            .header("etag", "\"0\"")
            .header("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT");
        let Some((path, size)) =
            self.objects.lock().get(name).cloned().as_deref().map(|it| (it.0.to_path_buf(), it.1))
        else {
            let error = "<Error><Code>NoSuchKey</Code></Error>";
            return Ok(answer.status(StatusCode::NOT_FOUND).body(error.into()));
        };
        let range = head.headers.get("range").and_then(|it| {
            let (first, last) = it.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
            Some((first.parse().ok()?, size.min(last.parse::<u64>().ok()? + 1)))
        });
        let (answer, (start, end)) = match range {
            None => (answer, (0, size)),
            Some((start, end)) if start < end => {
                let span = format!("bytes {start}-{}/{size}", end - 1);
                (
                    answer.status(StatusCode::PARTIAL_CONTENT).header("content-range", span),
                    (start, end),
                )
            }
            Some(_) => (answer.status(StatusCode::RANGE_NOT_SATISFIABLE), (0, 0)),
        };
        let mut content = vec![0; (end - start) as usize];
        std::fs::File::open(path)?.read_exact_at(&mut content, start)?;
        self.given_bytes.fetch_add(end - start, Relaxed);
        Ok(answer.header("content-length", end - start).body(content.into()))
    }

    /// No name that the nodes use has a character that XML would need escaped.
    fn list(&self, query: &str) -> String {
        let query = BTreeMap::from_iter(form_urlencoded::parse(query.as_bytes()).into_owned());
        let prefix = query.get("prefix").cloned().unwrap_or_default();
        let after = query.get("continuation-token").or(query.get("start-after"));
        let from =
            after.filter(|it| **it >= prefix).map_or(Bound::Included(&prefix), Bound::Excluded);
        let most = query.get("max-keys").and_then(|it| it.parse().ok()).unwrap_or(PAGE_NAMES);
        let objects = self.objects.lock();
        let found = objects.range::<String, _>((from, Bound::Unbounded));
        let page = Vec::from_iter(found.take_while(|it| it.0.starts_with(&prefix)).take(most));
        let entries = page.iter().map(|(name, object)| {
            format!(
                "<Contents><Key>{name}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z\
                 </LastModified></Contents>",
                object.1
            )
        });
        let next = page
            .get(most - 1)
            .map(|it| format!("<NextContinuationToken>{}</NextContinuationToken>", it.0));
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries.chain(next)))
    }
}
