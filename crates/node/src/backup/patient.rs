//! A target that waits out errors, for a restore or a check. Those would lose all their work with one failed read.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use lockstep_backup::{Pending, Target};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

/// For how long one call may keep failing.
const PATIENCE: Duration = Duration::from_secs(600);
/// The same until some call has succeeded. No work is at stake yet, and the address may be wrong.
const FIRST_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// An error after which the same call may succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Transient(pub String);

#[derive(Clone)]
pub struct Patient {
    target: Arc<dyn Target>,
    on_wait: fn(&anyhow::Error),
    has_worked: Arc<AtomicBool>,
    runtime: Handle,
}

impl Patient {
    /// `on_wait` hears of each call's first error. The calls run on the present runtime.
    pub fn new(target: Arc<dyn Target>, on_wait: fn(&anyhow::Error)) -> Patient {
        Patient { target, on_wait, has_worked: Arc::default(), runtime: Handle::current() }
    }

    fn repeat<T: Send + 'static>(
        &self,
        name: &str,
        call: fn(&dyn Target, &str) -> Pending<T>,
    ) -> Pending<T> {
        let (Patient { target, on_wait, has_worked, .. }, name) = (self.clone(), name.to_owned());
        let repeated = async move {
            let mut failing_since = None;
            loop {
                let error = match call(&*target, &name).await {
                    Err(error) if error.is::<Transient>() => error,
                    result => return result.inspect(|_| has_worked.store(true, Relaxed)),
                };
                let since = failing_since.get_or_insert_with(|| {
                    on_wait(&error);
                    Instant::now()
                });
                if since.elapsed()
                    >= if has_worked.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE }
                {
                    return Err(error);
                }
                sleep(RETRY_DELAY).await;
            }
        };
        self.runtime.spawn(repeated).map(|ended| ended?).boxed()
    }
}

impl Target for Patient {
    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.repeat(name, |target, name| target.get(name))
    }

    fn list(&self, folder: &str) -> Pending<Vec<String>> {
        self.repeat(folder, |target, folder| target.list(folder))
    }

    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        self.target.put(name, contents)
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        self.target.create(name, contents)
    }

    fn delete(&self, name: &str) -> Pending<()> {
        self.target.delete(name)
    }
}
