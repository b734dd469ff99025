//! lockstep/src/lib.rs is the whole kit. For `Vec`, `String` and `format!`, add `extern crate alloc;`.

#![no_std]

use lockstep::{Args, check, db, text};

lockstep::procedures!(spend);

/// PLAYER GEMS: takes gems from a player, and returns how many are left.
fn spend(args: Args) -> i64 {
    let (player, gems) = (args.at(0), args.at(1).to_number());
    check(player.is_name() && gems > 0, "give a player and a number of gems");
    let left = db::add(text!("{", player, "}/gems"), -gems);
    check(left >= 0, "not enough gems");
    left
}
