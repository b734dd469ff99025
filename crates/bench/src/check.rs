//! The final check: the database must hold exactly what the acknowledgements add up to.
//!
//! Each share compares its own players and listings with its ledger. What they have in common (the
//! drops, the fee wallet and the totals) is judged once all the shares' evidence is added up. What
//! could not be checked is a problem like any other.

use anyhow::Result;
use lockstep_client::{Comparison, api::Row};
use serde::{Deserialize, Serialize};

use crate::{
    census::{Census, Totals},
    ledger::{Books, DropBooks, SetSum},
    market::{self, Names, coins_key, parse, words},
    retrying::{Retrying, Wanted},
};

const PROBLEMS_KEPT: usize = 20;
const PROBLEM_CHARS: usize = 300;

/// How many things are wrong, and the first few.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Problems {
    pub count: u64,
    pub first: Vec<String>,
}

impl Problems {
    pub fn add(&mut self, problem: String) {
        self.merge(Problems {
            count: 1,
            first: vec![problem.chars().take(PROBLEM_CHARS).collect()],
        });
    }

    pub fn merge(&mut self, other: Problems) {
        self.count += other.count;
        self.first.extend(other.first);
        self.first.truncate(PROBLEMS_KEPT);
    }

    pub fn unless(&mut self, holds: bool, problem: String) {
        if !holds {
            self.add(problem);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    pub books: Books,
    pub before: Totals,
    pub after: Totals,
    /// Whether some players could not be read, so that the totals mean nothing.
    pub partial: bool,
}

impl Evidence {
    /// `listings` are the rows of this share's open listings.
    pub fn new(mut books: Books, before: Census, mut after: Census, listings: &[Row]) -> Evidence {
        let mut escrow = SetSum::default();
        for listing in listings {
            let mut words = listing.value.splitn(4, |&byte| byte == b' ').skip(1).step_by(2);
            let (item, data) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
            escrow.add(SetSum::of(item));
            after.count_item(item, data);
        }
        let problem = "the listings hold other items than the acks say".into();
        books.problems.unless(escrow == books.escrow, problem);
        books.problems.merge(before.problems);
        books.problems.merge(after.problems);
        Evidence { books, before: before.totals, after: after.totals, partial: false }
    }

    pub fn merge(&mut self, other: Evidence) {
        self.books.merge(other.books);
        self.before.merge(other.before);
        self.after.merge(other.after);
        self.partial |= other.partial;
    }

    /// Judges all the shares' evidence, given the rows of the drops and the fee wallet.
    pub fn judge(&self, names: &Names, stock: i64, commons: &[Row]) -> Problems {
        let Evidence { books, before, after, .. } = self;
        let numbers = |key: &[u8]| -> Option<Vec<i64>> {
            words(&commons.iter().find(|row| row.key == key)?.value).map(parse).collect()
        };
        let mut problems = Problems::default();
        let Some(&[fees]) = numbers(&coins_key(&names.fee_wallet())).as_deref() else {
            problems.add("the fee wallet is gone, or damaged".into());
            return problems;
        };
        let mut takings = 0;
        for drop in 0..names.drops.len() {
            let Some(&[left, sold, _, taken]) = numbers(&names.drop_key(drop)).as_deref() else {
                problems.add("a drop is gone, or damaged".into());
                return problems;
            };
            takings += taken;
            let acked = books.drops.get(&drop).copied().unwrap_or_default();
            problems.merge(judge_drop(acked, stock, [left, sold, taken]));
        }

        let gained = after.coins + i128::from(takings) + i128::from(fees) - before.coins;
        problems.unless(gained == 0, format!("coins are not conserved: they changed by {gained}"));
        let mut items = before.items;
        items.add(books.made);
        problems.unless(items == after.items, "items were lost, made up or altered".into());
        let acked = books.fees;
        problems.unless(fees == acked, format!("the fees are {fees}, but the acks say {acked}"));
        problems
    }
}

fn judge_drop(acked: DropBooks, stock: i64, [left, sold, takings]: [i64; 3]) -> Problems {
    let mut problems = Problems::default();
    let copies = acked.copies as i64;
    problems.unless(
        (left, sold, takings) == (stock - copies, copies, copies * market::DROP_PRICE) && left >= 0,
        format!("a drop has {left} left, sold {sold} and took {takings}, after {copies} acks"),
    );
    let mut in_order = SetSum::default();
    (1..=acked.copies).for_each(|number| in_order.add(SetSum::of(&number.to_le_bytes())));
    let problem = "the copies' numbers have a gap or a repeat".into();
    problems.unless(in_order == acked.copy_numbers, problem);
    let problem = format!("claims were told `sold out` with {left} left");
    problems.unless(acked.sold_out == 0 || left == 0, problem);
    problems
}

pub async fn read_listings(
    cluster: Retrying<'_>,
    names: &Names,
    listings: u32,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for batch in (0..listings).collect::<Vec<_>>().chunks(1000) {
        let keys = batch.iter().map(|&listing| Wanted::Key(names.listing_key(listing)));
        rows.extend(cluster.read(keys.collect()).await?);
    }
    Ok(rows)
}

pub async fn read_commons(cluster: Retrying<'_>, names: &Names) -> Result<Vec<Row>> {
    let drops = (0..names.drops.len()).map(|drop| names.drop_key(drop));
    cluster.read(drops.chain([coins_key(&names.fee_wallet())]).map(Wanted::Key).collect()).await
}

pub fn judge_hashes(comparison: &Comparison, allow_dead: usize) -> Problems {
    let mut problems = Problems::default();
    if comparison.passed_without(allow_dead) {
        return problems;
    }
    for partition in comparison.mismatched() {
        let epoch = comparison.epoch;
        problems.add(format!("the replicas of partition {partition} differ at epoch {epoch}"));
    }
    for replica in comparison.missing() {
        let (name, why) = (&replica.node.name, replica.hash.as_ref().expect_err("it is missing"));
        let state = if replica.alive { "gave no hash" } else { "is dead (see --allow-dead)" };
        problems.add(format!("{name} {state}: {why}"));
    }
    problems.unless(problems.count > 0, "a partition has too few replicas to compare".into());
    problems
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lockstep_client::{Answer, Committed, api::Reason};

    use super::*;
    use crate::market::{Inventory, Seeded};
    use crate::{
        ledger::Ledger,
        market::{Deal, Item, Known, Op},
        shares::Share,
    };

    /// Some acknowledged operations, and the rows that they should have left.
    struct Story {
        acks: Vec<(Op, Answer)>,
        rows: BTreeMap<&'static str, &'static str>,
    }

    fn committed(result: &'static str) -> Answer {
        Answer::Committed(Committed { result: result.into(), ..Default::default() })
    }

    fn aborted(message: &str) -> Answer {
        Answer::Aborted(
            Default::default(),
            Reason { message: message.into(), ..Default::default() },
        )
    }

    fn trade(item: u16, price: i64) -> Op {
        let deal = Deal { seller: 0, buyer: 1, item: Some(seeded(item)), price };
        Op::Trade { deal, fee: true }
    }

    fn story() -> Story {
        let list = |item| Op::List { seller: 1, listing: 0, item: seeded(item), price: 5 };
        let acks = vec![
            (trade(0, 30), committed("")),
            (Op::Claim { buyer: 0, drop: 0 }, committed("2")),
            (Op::Claim { buyer: 1, drop: 0 }, committed("1")),
            (Op::Buy { buyer: 0, listing: 0 }, committed("1 1-0 5")),
            (list(4), committed("")),
            (list(5), committed("")),
            (trade(1, market::RUINOUS_PRICE), aborted("not enough coins")),
        ];
        let mut rows = BTreeMap::from([
            ("{0}/coins", "1000000014"),
            ("{1}/coins", "999999965"),
            ("{0}/i/1.t.0", "t#2"),
            ("{1}/i/2.t.0", "t#1"),
            ("{drop:t}", "98 2 10 20"),
            ("{fees.t}/coins", "1"),
            ("{listing:0.t.0}", "1 1-1 5 sword"),
        ]);
        let swords = "{0}/i/0-1 {0}/i/0-2 {0}/i/0-3 {0}/i/1-0 {1}/i/0-0 {1}/i/1-2 {1}/i/1-3";
        rows.extend(swords.split(' ').map(|key| (key, "sword")));
        Story { acks, rows }
    }

    /// One of the first players' four items each, by its number.
    fn seeded(number: u16) -> Item {
        Item::Seeded(Seeded { player: u32::from(number / 4), index: number % 4 })
    }

    fn problems(story: Story) -> String {
        let ledger = Ledger::new(Names::new("t", 0), 2, Share::WHOLE, 1);
        let (mut before, mut after) = (Census::default(), Census::default());
        let mut books = Books::default();
        (0..2).for_each(|player| {
            *ledger.account(player) = before.count_seeded(player, Inventory::USUAL)
        });
        for (serial, (op, answer)) in story.acks.iter().enumerate() {
            ledger.settle(op, serial as u64, answer, &mut books);
        }
        let rows = |starts: &[&str]| -> Vec<Row> {
            let rows =
                story.rows.iter().filter(|(key, _)| starts.iter().any(|s| key.starts_with(s)));
            rows.map(|(&key, &value)| Row { key: key.into(), value: value.into() }).collect()
        };
        after.audit(&[0, 1], &rows(&["{0}", "{1}"]), &ledger);
        let evidence = Evidence::new(books, before, after, &rows(&["{listing"]));
        let mut problems = evidence.judge(&ledger.names, 100, &rows(&["{drop", "{fees"]));
        problems.merge(evidence.books.problems);
        problems.first.join("\n")
    }

    #[test]
    fn an_honest_database_passes() {
        assert_eq!(problems(story()), "");
    }

    #[test]
    fn doctored_rows_are_caught() {
        let cases: [(&[(&str, &str)], &str); 10] = [
            (&[("{0}/coins", "1000000015")], "coins are not conserved"),
            (&[("{0}/coins", "1000000015"), ("{1}/coins", "999999964")], "player 1 has 999999964"),
            (&[("{0}/i/0-0", "sword")], "0-0 has two owners"),
            (&[("{0}/i/1-1", "sword")], "1-1 has two owners"),
            (&[("{0}/i/0-0", "sword"), ("{1}/i/0-0", "")], "player 0 has other items"),
            (&[("{0}/i/0-1", "stick")], "altered"),
            (&[("{listing:0.t.0}", "")], "the listings hold other items"),
            (&[("{drop:t}", "97 3 10 20")], "sold 3"),
            (&[("{drop:t}", "")], "is gone"),
            (&[("{fees.t}/coins", "2")], "the fees are 2"),
        ];
        for (changes, complaint) in cases {
            let mut story = story();
            story.rows.extend(changes.iter().copied());
            story.rows.retain(|_, value| !value.is_empty());
            let problems = problems(story);
            assert!(problems.contains(complaint), "{changes:?} gave: {problems}");
        }
    }

    #[test]
    fn a_read_may_differ_from_the_acks_only_by_what_was_in_flight() {
        let ledger = Ledger::new(Names::new("t", 0), 2, Share::WHOLE, 1);
        (0..2).for_each(|player| {
            *ledger.account(player) = Census::default().count_seeded(player, Inventory::USUAL)
        });
        // One operation on player 1 is in flight when the reads are sent, and another follows them.
        ledger.account(1).hold();
        let (calm, busy) = (ledger.known(0), ledger.known(1));
        ledger.account(1).hold();
        let view = Op::View([calm, busy][..].into());
        for (op, result, right) in [
            (&view, "1000000000 999999800", true),
            (&view, "1000000000 999999799", false),
            (&view, "1000000000 1000000201", false),
            (&view, "1000000001 1000000000", false),
            (&view, "1000000000", false),
            (&Op::Scan(calm), "0-0 0-1 0-2 0-3", true),
            (&Op::Scan(calm), "0-0 0-1 0-2", false),
            (&Op::Scan(busy), "1-0 1-1 1-2", true),
        ] {
            let mut books = Books::default();
            ledger.settle(op, 0, &committed(result), &mut books);
            assert_eq!(books.problems.count == 0, right, "{result}");
        }
    }

    #[test]
    fn impossible_answers_are_caught() {
        let known = Known { player: 0, coins: 1_000_000_014, released: 0 };
        let cases = [
            (trade(1, 9), committed(""), "player 0 has 1000000014 coins"),
            (trade(1, 9), aborted("no such item"), "rule out"),
            (trade(1, market::RUINOUS_PRICE), committed(""), "rule out"),
            (Op::Claim { buyer: 0, drop: 0 }, committed("2"), "a gap or a repeat"),
            (Op::Claim { buyer: 0, drop: 0 }, aborted("sold out"), "with 98 left"),
            (Op::View([known].into()), committed("1000000000"), "rule out"),
            (Op::ViewFees { at_least: 1 }, committed("0"), "rule out"),
            (Op::Sweep { payee: 0, amount: 1 }, aborted("not enough coins"), "rule out"),
        ];
        for (op, answer, complaint) in cases {
            let mut story = story();
            story.acks.push((op.clone(), answer));
            let problems = problems(story);
            assert!(problems.contains(complaint), "{op:?} gave: {problems}");
        }
    }
}
