//! The model check of copied folders. `LOCKSTEP_COPIES_DEPTH` makes it deeper.

use lockstep_sim::copies::{Rules, explore};

#[test]
fn no_copy_meets_an_original_in_any_short_story() {
    let depth = std::env::var("LOCKSTEP_COPIES_DEPTH").map_or(3, |it| it.parse().unwrap());
    println!("{} states", explore(Rules::ALL, depth).unwrap());
}

#[test]
fn without_any_one_rule_a_copy_meets_an_original() {
    for rules in [
        Rules { dials_back: false, ..Rules::ALL },
        Rules { follows_moves: false, ..Rules::ALL },
        Rules { compares_sites: false, ..Rules::ALL },
        Rules { doubts_claims: false, ..Rules::ALL },
    ] {
        let story = explore(rules, 3).unwrap_err();
        assert!(story.starts_with("a copy and") || story.contains("a copy's claim"), "{story}");
        println!("{story}");
    }
}
