//! A backup's targets in memory. Each is a folder of one map.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::anyhow;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, channel::oneshot, future::ready};
use lockstep_backup::{Listing, Pending, Target, names};

use super::uploads::{Handle, Step};

pub type Stored = BTreeMap<String, Bytes>;

pub struct SimulatedTarget {
    pub shared: Handle,
    /// What its objects' paths begin with.
    pub folder: String,
    /// For the checks, whose calls take no time and never fail.
    pub is_direct: bool,
}

/// A target whose calls take no time and never fail.
pub fn target_holding(stored: Stored) -> Arc<dyn Target> {
    let shared = Handle::default();
    shared.lock().stored = stored;
    Arc::new(SimulatedTarget { shared, folder: String::new(), is_direct: true })
}

impl SimulatedTarget {
    /// `effect` is given the path of the name.
    fn call<T: Send + 'static>(
        &self,
        name: &str,
        sent_bytes: usize,
        effect: impl FnOnce(&mut Stored, String) -> T + Send + 'static,
    ) -> Pending<T> {
        let path = format!("{}{name}", self.folder);
        if self.is_direct {
            return ready(Ok(effect(&mut self.shared.lock().stored, path))).boxed();
        }
        let ((sender, result), name) = (oneshot::channel(), name.into());
        let effect = Box::new(|stored: &mut Stored| _ = sender.send(effect(stored, path)));
        let leave =
            self.shared.begin(|it| Step::Call { name, sent_bytes, effect, leave: Some(it) });
        async {
            leave.await.map_err(|_| anyhow!("the target has failed"))?;
            Ok(result.await?)
        }
        .boxed()
    }
}

impl Target for SimulatedTarget {
    fn put(&self, name: &str, contents: Bytes) -> Pending<()> {
        let (folder, unstored) = (&self.folder, self.shared.lock().unstored.clone());
        let pages =
            name.strip_prefix(names::BASES).map(|base| format!("{folder}{}{base}/", names::PAGES));
        let mut others = unstored.lock().expect("no thread has panicked");
        let is_early = pages.is_some_and(|pages| others.iter().any(|it| it.starts_with(&pages)));
        assert!(!is_early, "`{name}` is sent before all its pages are stored");
        others.insert(format!("{folder}{name}"));
        drop(others);
        self.call(name, contents.len(), move |stored, path| {
            unstored.lock().expect("no thread has panicked").remove(&path);
            stored.insert(path, contents);
        })
    }

    fn create(&self, name: &str, contents: Bytes) -> Pending<bool> {
        self.call(name, contents.len(), |stored, path| {
            !stored.contains_key(&path) && stored.insert(path, contents).is_none()
        })
    }

    fn get(&self, name: &str) -> Pending<Option<Bytes>> {
        self.call(name, 0, |stored, path| stored.get(&path).cloned())
    }

    fn list(&self, folder: &str) -> Listing {
        self.call(format!("{folder}/").trim_start_matches('/'), 0, |stored, folder| {
            let within = stored.range(folder.clone()..).map_while(|it| it.0.strip_prefix(&folder));
            let mut names = Vec::from_iter(within.filter_map(|it| it.split('/').next()));
            names.dedup();
            names.into_iter().map(String::from).collect()
        })
        .into_stream()
        .boxed()
    }

    fn delete(&self, name: &str) -> Pending<()> {
        self.call(name, 0, |stored, path| _ = stored.remove(&path))
    }
}
