//! Switches that are drawn anew in each second of the wall clock.
use std::{sync::OnceLock, time::UNIX_EPOCH};

pub fn on(letter: u8) -> bool {
    static LISTS: OnceLock<[String; 2]> = OnceLock::new();
    let [drawn, forced] =
        LISTS.get_or_init(|| ["DRAWN", "FORCED"].map(|it| std::env::var(it).unwrap_or_default()));
    if !drawn.as_bytes().contains(&letter) {
        return forced.as_bytes().contains(&letter);
    }
    let mut x = UNIX_EPOCH.elapsed().unwrap().as_secs() * 256 + u64::from(letter);
    for _ in 0..2 {
        x = (x ^ (x >> 31)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
    x >> 63 == 1
}
