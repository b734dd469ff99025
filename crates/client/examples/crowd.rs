//! `crowd ENDPOINTS CLIENTS SECONDS INTERVAL_S`: that many clients connect at once, and each then pays once in each interval.
//! It prints a line once all are connected, and one at the end. tests/speed/hosting.py runs it.

use std::{
    collections::BTreeMap,
    env,
    time::{Duration, Instant},
};

use futures::future::join_all;
use lockstep_client::{Client, Update};
use serde_json::json;
use tokio::time::sleep_until;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words = Vec::from_iter(env::args().skip(1));
    let number = |at: usize| words[at].parse::<u64>().expect("a number");
    let (span, interval) = (Duration::from_secs(number(2)), Duration::from_secs(number(3)));
    let began = Instant::now();
    let connect =
        |endpoints: String| tokio::spawn(async move { Client::connect(&endpoints).await });
    let (mut clients, mut failures) = (Vec::new(), BTreeMap::<String, u64>::new());
    for connected in join_all((0..number(1)).map(|_| connect(words[0].clone()))).await {
        match connected.unwrap() {
            Ok(client) => clients.push(client),
            Err(error) => *failures.entry(error.to_string()).or_default() += 1,
        }
    }
    println!("{}", json!({"connected": clients.len(), "seconds": began.elapsed().as_secs_f64()}));

    let began = tokio::time::Instant::now();
    let pay = |(player, client): (usize, Client)| {
        tokio::spawn(async move {
            let (mut due, mut answers) = (began + interval.mul_f64(fastrand::f64()), Vec::new());
            while due < began + span {
                sleep_until(due).await;
                let answer = client.execute(Update::new().add(format!("{{{player}}}"), 1)).await;
                answers.push((due.elapsed(), answer.committed().err()));
                due += interval;
            }
            sleep_until(began + span).await;
            answers
        })
    };
    let mut waits = Vec::new();
    for answers in join_all(clients.into_iter().enumerate().map(pay)).await {
        for (wait, failure) in answers.unwrap() {
            waits.push(wait.as_micros());
            failure.inspect(|it| *failures.entry(it.to_string()).or_default() += 1);
        }
    }
    println!("{}", json!({"waits_us": waits, "failures": failures}));
}
