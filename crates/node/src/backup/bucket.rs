//! A backup in S3, or in a server that speaks its protocol. The `AWS_` variables of the environment say how to get there.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lockstep_backup::{Listing, Pending, Target};
use object_store::{
    ClientConfigKey, Error, ListResult, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::runtime::Handle;

use super::{
    link,
    patience::{Patience, status_of},
};

/// A versioned bucket gives empty pages where many objects have been deleted, one for each thousand or more.
const MAX_FRUITLESS_PAGES: u32 = 10_000;

#[derive(Clone)]
pub struct Bucket {
    store: AmazonS3,
    prefix: Path,
    patience: Arc<Patience>,
    runtime: Handle,
}

/// Where a listing goes on.
#[derive(Default)]
struct Cursor {
    token: Option<String>,
    /// The last name so far, and how many pages in a row have ended with that one or had none.
    last: Option<String>,
    fruitless_pages: u32,
}

impl Bucket {
    /// `place` is `BUCKET/PREFIX`.
    pub fn open(place: &str, patience: Patience, runtime: Handle) -> Result<Bucket> {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let store = connect(AmazonS3Builder::from_env().with_bucket_name(bucket))?;
        Ok(Bucket { store, prefix: Path::parse(prefix)?, patience: patience.into(), runtime })
    }

    fn call<T: Send + 'static, Call>(
        &self,
        name: &str,
        call: impl Fn(AmazonS3, Path) -> Call + Send + Sync + 'static,
    ) -> Pending<T>
    where
        Call: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let Bucket { store, prefix, patience, runtime } = self.clone();
        let path = Path::from_iter(prefix.parts().chain(Path::from(name).parts()));
        let attempt = move || link::bounded(call(store.clone(), path.clone()));
        let call = runtime.spawn(async move { patience.repeat(attempt).await });
        let panicked = "the S3 library cannot cope with the server's answer, or an AWS_ variable";
        call.map(move |ended| ended.context(panicked)?).boxed()
    }

    /// Gives no cursor with the last page.
    async fn list_page(&self, folder: &str, at: Cursor) -> Result<(Vec<String>, Option<Cursor>)> {
        let (page_token, delimiter) = (at.token.clone(), Some("/".into()));
        let options = PaginatedListOptions { page_token, delimiter, ..Default::default() };
        let page =
            self.call(folder, move |store, path| {
                let (prefix, options) = (format!("{path}/"), options.clone());
                async move {
                    store.list_paginated(Some(&*prefix).filter(|&it| it != "/"), options).await
                }
            });
        let page = page.await?;
        let ListResult { objects, common_prefixes, .. } = &page.result;
        let paths = objects.iter().map(|it| &it.location).chain(common_prefixes);
        let names = Vec::from_iter(paths.filter_map(|path| Some(path.filename()?.to_owned())));
        let token = page.page_token.filter(|it| !it.is_empty());
        let last = names.last().cloned().or(at.last.clone());
        let fruitless_pages = if last == at.last { at.fruitless_pages + 1 } else { 0 };
        let goes_on = token != at.token && fruitless_pages < MAX_FRUITLESS_PAGES;
        ensure!(token.is_none() || goes_on, "the server's listing of `{folder}` never ends");
        Ok((names, token.is_some().then_some(Cursor { token, last, fruitless_pages })))
    }
}

fn connect(mut builder: AmazonS3Builder) -> Result<AmazonS3> {
    let has = |key| builder.get_config_value(&key).is_some();
    // Left to itself, the library would ask a metadata address that nobody has named.
    ensure!(
        has(Key::AccessKeyId)
            || (has(Key::WebIdentityTokenFile) && has(Key::RoleArn))
            || has(Key::ContainerCredentialsRelativeUri)
            || (has(Key::ContainerCredentialsFullUri) && has(Key::ContainerAuthorizationTokenFile))
            || has(Key::MetadataEndpoint),
        "there are no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the \
         environment of this process, or see docs/backup.md for roles"
    );
    for key in [Key::AccessKeyId, Key::SecretAccessKey, Key::Token, Key::Region] {
        let value = builder.get_config_value(&key).unwrap_or_default();
        // Only the secret is never sent, and other servers than AWS let users choose it.
        let is_allowed =
            |it: char| it.is_ascii_graphic() || key == Key::SecretAccessKey && !it.is_control();
        ensure!(
            value.chars().all(is_allowed),
            "{} has a line break, a space or another character that it cannot have",
            key.as_ref().to_uppercase()
        );
    }
    let endpoint =
        [Key::S3Endpoint, Key::Endpoint].iter().find_map(|it| builder.get_config_value(it));
    if let Some(endpoint) = endpoint {
        let scheme =
            reqwest::Url::parse(&endpoint).map(|url| url.scheme().to_owned()).unwrap_or_default();
        ensure!(
            ["http", "https"].contains(&&*scheme)
                && endpoint.bytes().all(|it| it.is_ascii_graphic() && it != b'@'),
            "the endpoint of S3 must be http://HOST or https://HOST"
        );
        builder = builder
            .with_config(Key::Client(ClientConfigKey::AllowHttp), (scheme == "http").to_string());
    }
    #[expect(deprecated, reason = "there is only one provider to choose")]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if that has been done before.
    _ = provider.install_default();
    // `Patience` repeats calls. And not every server can delete many objects at once.
    let builder = builder.with_retry(RetryConfig { max_retries: 0, ..Default::default() });
    Ok(builder.with_disable_bulk_delete(true).with_http_connector(link::Connector).build()?)
}

async fn get(store: AmazonS3, path: Path) -> Result<Option<Bytes>, Error> {
    match store.get(&path).await {
        Err(Error::NotFound { .. }) => Ok(None),
        // Its `bytes` would allocate whatever length the server has announced.
        found => Ok(Some(found?.into_stream().try_collect::<BytesMut>().await?.freeze())),
    }
}

async fn put(store: AmazonS3, path: Path, contents: Bytes) -> Result<(), Error> {
    store.put(&path, contents.into()).await.map(drop)
}

async fn create(store: AmazonS3, path: Path, contents: Bytes) -> Result<bool, Error> {
    let Err(error) = store.put_opts(&path, contents.clone().into(), PutMode::Create.into()).await
    else {
        return Ok(true);
    };
    // Not every server that speaks S3 has conditional writes.
    let (status, text) = (status_of(&error), error.to_string());
    let is_unconditional = status == Some(501) || text.contains("<Code>NotImplemented<");
    match status {
        Some(304 | 412) => Ok(false),
        // A conflict with another write does not say that either has succeeded.
        _ if is_unconditional || status == Some(409) => {
            match get(store.clone(), path.clone()).await? {
                Some(_) => Ok(false),
                None if is_unconditional => put(store, path, contents).await.map(|()| true),
                None => Err(error),
            }
        }
        _ => Err(error),
    }
}

impl Target for Bucket {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        self.call(name, move |store, path| put(store, path, contents.clone()))
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        self.call(name, move |store, path| create(store, path, contents.clone()))
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.call(name, get)
    }

    fn list(&self, folder: &str) -> Listing {
        let (bucket, folder) = (self.clone(), folder.to_owned());
        let pages = stream::try_unfold(Some(Cursor::default()), move |cursor| {
            let (bucket, folder) = (bucket.clone(), folder.clone());
            async move {
                let Some(cursor) = cursor else { return Ok(None) };
                bucket.list_page(&folder, cursor).await.map(Some)
            }
        });
        pages.boxed()
    }

    fn delete(&self, name: &str) -> Pending<()> {
        self.call(name, |store, path| async move {
            match store.delete(&path).await {
                Err(Error::NotFound { .. }) => Ok(()),
                deleted => deleted,
            }
        })
    }
}

#[test]
fn no_client_is_made_without_credentials_or_for_a_malformed_endpoint() {
    let bucket = AmazonS3Builder::new().with_bucket_name("bucket");
    let complaint = |builder| connect(builder).unwrap_err().to_string();
    assert!(complaint(bucket.clone()).contains("no credentials"));
    let known = bucket.with_access_key_id("id").with_secret_access_key("secret");
    for endpoint in ["127.0.0.1:1", "", "http://id:secret@127.0.0.1:1", "http://127.0.0.1:1 "] {
        assert!(complaint(known.clone().with_endpoint(endpoint)).contains("http://HOST"));
    }
}
