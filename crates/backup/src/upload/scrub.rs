//! Reads back, again and again, all that a restore of the present needs. The audit then treats what is damaged as lost.
//!
//! Reads cost money, so a large backup is read less often than a small one.

use std::time::Duration;

use anyhow::Result;

use super::{Job, Upload, audit::REST_FACTOR};
use crate::inventory::{FIRST, Inventory, Sound};

/// A pass is followed by a rest of one interval for each object, and one more for each so many bytes.
const BYTES_PER_INTERVAL: usize = 256 << 10;

impl Upload {
    pub(super) async fn scrub(&self) {
        let tuning = &self.setup.tuning;
        // A pass that the target has interrupted goes on where it was.
        let (mut sound, mut rest) = (Sound::new(), Duration::ZERO);
        loop {
            self.host.sleep(rest.clamp(tuning.min_turn, tuning.max_scrub_interval)).await;
            let began = self.host.now();
            let is_mine = self.setup.partition == FIRST && self.has_turn.get();
            let passed = if is_mine { self.scrub_once(&mut sound).await } else { Ok(false) };
            rest = Duration::ZERO;
            if self.note(Job::Scrub, passed) == Some(true) {
                let sizes = std::mem::take(&mut sound).into_values();
                let rests = sizes.map(|it| tuning.interval * (1 + it / BYTES_PER_INTERVAL) as u32);
                rest = rests.sum::<Duration>().max(REST_FACTOR * (self.host.now() - began));
            }
        }
    }

    /// Says whether all is sound.
    async fn scrub_once(&self, sound: &mut Sound) -> Result<bool> {
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        let Some(last) = inventory.survey_end().await?.last_epoch() else { return Ok(false) };
        // A pass may take hours, and an error that has passed must not show for that long.
        let on_sound = || _ = self.note(Job::Scrub, Ok(()));
        Ok(inventory.sound_plan(last, sound, on_sound).await?.is_some())
    }
}
