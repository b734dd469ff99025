//! Whose target it is.
//!
//! Not every target has conditional writes, so two clusters that are given a new one cannot just race for the label.
//! Each first stores a *proposed label* under a name of its own, and then looks for the other's. At least one of them
//! sees the other, and gives way.
//!
//! Invariant: no single object of another founding changes the owner, however late it arrives.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;

use crate::{
    Full, Target, Undeletable,
    inventory::{Dispute, FIRST},
    names,
    objects::{Flaw, Label, Objects, open, or_flaw},
};

impl Objects {
    /// Those of the founding that `progress/0` and the label name. Unless they agree, other objects decide.
    pub async fn find(target: Arc<dyn Target>) -> Result<Option<Objects>> {
        let mut flaw = None;
        let mut founding_of = async |name: &str| {
            let found = target.get(name).await?.map(|stored| open(name, stored)).transpose();
            anyhow::Ok(
                found.map_err(|it| flaw.get_or_insert(it)).ok().flatten().map(|it| it.founding),
            )
        };
        let of = |founding| Objects { target: target.clone(), founding };
        let uploader = founding_of(&names::progress(FIRST)).await?;
        let labeller = founding_of(names::LABEL).await?;
        if uploader.is_some() && uploader == labeller {
            return Ok(uploader.map(of));
        }
        for folder in [names::PROMISES, names::PROGRESS] {
            let mut listing = target.list(folder);
            while let Some(names) = listing.try_next().await? {
                for name in names.iter().filter(|it| it.parse::<u64>().is_ok()) {
                    if let Some(founding) = founding_of(&format!("{folder}/{name}")).await? {
                        return Ok(Some(of(founding)));
                    }
                }
            }
        }
        match (uploader.or(labeller), flaw) {
            (None, Some(flaw)) => bail!(flaw),
            (founding, _) => Ok(founding.map(of)),
        }
    }

    /// Whether the target is this founding's. It fails if it is another's.
    pub(crate) async fn is_owned(&self) -> Result<bool> {
        let Some(Objects { founding, .. }) = Objects::find(self.target.clone()).await? else {
            return Ok(false);
        };
        ensure!(
            founding == self.founding,
            "it holds the backup of another cluster (founding {founding:016x}). Choose another folder \
             or prefix. A restored or migrated cluster needs its own too"
        );
        Ok(true)
    }

    /// Labels a target that is unused. If it holds this founding's backup, its label is brought up to date. `lot` is random.
    pub async fn claim(&self, label: Label, lot: u64) -> Result<()> {
        let is_owned = self.is_owned().await?;
        match self.probe(&label, lot).await {
            // The caller may be about to make room, with a shorter retention.
            Err(error) if error.is::<Full>() && is_owned => {}
            probed => probed?,
        }
        if !is_owned {
            self.propose(&label, lot).await?;
            // A command of 0.2.0 proposes nothing.
            self.create(names::LABEL, &label).await?;
            ensure!(self.is_owned().await?, Flaw::Missing(names::LABEL.into()));
        }
        self.renew_label(label).await
    }

    /// Tries each kind of call that an upload makes, and whether it has taken effect.
    async fn probe(&self, label: &Label, lot: u64) -> Result<()> {
        // Under a proposal's name, since the target may yet turn out to be another cluster's.
        let name = names::proposed_label(self.founding, !lot);
        let delete = || self.delete([name.clone()]);
        let is_listed = async || {
            anyhow::Ok(!self.list(names::TOP, |it| (it == name).then_some(())).await?.is_empty())
        };
        // First, so that nothing stays behind if the right to delete is missing.
        delete().await?;
        let written = async {
            self.create(&name, &Label::default()).await?;
            self.put(&name, label).await?;
            let is_shown =
                self.get_if_any(&name).await?.as_ref() == Some(label) && is_listed().await?;
            ensure!(is_shown, "its reads and listings do not show a write that it has finished");
            Ok(())
        };
        written.await.and(delete().await)?;
        ensure!(self.target.get(&name).await?.is_none(), Undeletable);
        Ok(())
    }

    /// It succeeds for one founding at most, whose proposal stays for good.
    async fn propose(&self, label: &Label, lot: u64) -> Result<()> {
        let name = names::proposed_label(self.founding, lot);
        self.put(&name, label).await?;
        let rival = |name: &str| {
            names::proposer(name).filter(|&it| it != self.founding).map(|_| name.to_owned())
        };
        if let Some(rival) = self.list(names::TOP, rival).await?.first() {
            _ = self.target.delete(&name).await;
            bail!(
                "another cluster is starting a backup there. Choose another folder or prefix, or \
                 delete `{rival}` if that backup has been given up"
            );
        }
        Ok(())
    }

    /// For an operator who has declared that the target's history is the original's. Gives the earliest.
    pub async fn settle_disputes(&self) -> Result<Option<Dispute>> {
        let epochs = self.list(names::TOP, names::disputed).await?;
        self.delete(epochs.iter().copied().map(names::dispute)).await?;
        Ok(epochs.into_iter().min().map(Dispute))
    }

    /// For a target that is this founding's. A label that invites nobody only replaces one that is lost.
    pub(crate) async fn renew_label(&self, mut label: Label) -> Result<()> {
        let stored = or_flaw(self.get::<Label>(names::LABEL).await)?;
        label.since_epoch = match &stored {
            Ok(_) if label.invited_epoch == 0 => return Ok(()),
            Ok(stored) => stored.since_epoch,
            Err(_) => {
                self.bases(names::BASES).await?.first().map_or(label.since_epoch, |it| it.epoch.0)
            }
        };
        match self.put(names::LABEL, &label).await {
            // The caller may be about to make room, with a shorter retention.
            Err(error) if error.is::<Full>() && stored.is_ok() => Ok(()),
            written => written,
        }
    }
}
