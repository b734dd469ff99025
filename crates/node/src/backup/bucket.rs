//! A backup in S3, or in a server that speaks its protocol. The `AWS_` variables of the environment say how to get there.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use futures::{FutureExt, TryStreamExt};
use lockstep_backup::{Full, Pending, Target};
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key},
    path::Path,
    prefix::PrefixStore,
};
use tokio::runtime::Handle;

use super::{link, patient::Transient};

/// Callers have retries of their own, and an operator should hear of a failure soon.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRIES: usize = 5;

type Store = Arc<PrefixStore<AmazonS3>>;

pub struct Bucket {
    store: Store,
    runtime: Handle,
}

impl Bucket {
    /// `place` is `BUCKET/PREFIX`.
    pub fn open(place: &str, runtime: Handle) -> Result<Bucket> {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let store = connect(AmazonS3Builder::from_env().with_bucket_name(bucket))?;
        Ok(Bucket { store: PrefixStore::new(store, Path::parse(prefix)?).into(), runtime })
    }

    fn call<T: Send + 'static, Call>(
        &self,
        name: &str,
        call: impl FnOnce(Store, Path) -> Call,
    ) -> Pending<T>
    where
        Call: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let call = self.runtime.spawn(link::bounded(call(self.store.clone(), name.into())));
        let panicked = "the S3 library cannot cope with the server's answer, or an AWS_ variable";
        call.map(move |ended| ended.context(panicked)?.map_err(describe)).boxed()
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
    let retry = RetryConfig {
        max_retries: MAX_RETRIES,
        retry_timeout: RETRY_TIMEOUT,
        ..Default::default()
    };
    Ok(builder.with_retry(retry).with_http_connector(link::Connector).build()?)
}

/// After its message, an error from S3 may quote the request, with its key id and session token.
fn describe(error: Error) -> anyhow::Error {
    let text = error.to_string();
    let text = text.split("</Message>").next().unwrap_or_default();
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    // The library gives most statuses only as text.
    let status = text.split_once("status code: ").and_then(|(_, rest)| rest.get(..3)?.parse().ok());
    // S3 itself is never full, so each server has its own words for that.
    let is_full =
        ["quotaexceeded", "storage cap exceeded"].iter().any(|it| text.to_lowercase().contains(it));
    match (error, status) {
        _ if is_full || status == Some(507) => anyhow::Error::msg(text).context(Full),
        (Error::Generic { .. }, None | Some(408u16 | 429 | 500 | 502..)) => Transient(text).into(),
        _ => anyhow::Error::msg(text),
    }
}

fn is_not_implemented(error: &Error) -> bool {
    ["501 Not Implemented", "<Code>NotImplemented<"].iter().any(|it| error.to_string().contains(it))
}

impl Target for Bucket {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        self.call(
            name,
            |store, path| async move { store.put(&path, contents.into()).await.map(drop) },
        )
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        self.call(name, |store, path| async move {
            match store.put_opts(&path, contents.clone().into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => Ok(false),
                // Not every server that speaks S3 has conditional writes.
                Err(error) if is_not_implemented(&error) => match store.head(&path).await {
                    Err(Error::NotFound { .. }) => {
                        store.put(&path, contents.into()).await.map(|_| true)
                    }
                    found => found.map(|_| false),
                },
                created => created.map(|_| true),
            }
        })
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.call(name, |store, path| async move {
            match store.get(&path).await {
                Err(Error::NotFound { .. }) => Ok(None),
                // Its `bytes` would allocate whatever length the server has announced.
                found => Ok(Some(found?.into_stream().try_collect::<BytesMut>().await?.freeze())),
            }
        })
    }

    fn list(&self, folder: &str) -> Pending<Vec<String>> {
        self.call(folder, |store, path| async move {
            let found = store.list_with_delimiter(Some(&path)).await?;
            let paths = found.objects.iter().map(|it| &it.location).chain(&found.common_prefixes);
            Ok(paths.filter_map(|path| Some(path.filename()?.into())).collect())
        })
    }

    fn delete(&self, name: &str) -> Pending<()> {
        self.call(name, |store, path| async move { store.delete(&path).await })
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
