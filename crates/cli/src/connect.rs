//! The flags that every client command shares.

use std::time::Duration;

use lockstep_client::{Client, Error};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Any node of the cluster, or several joined by commas
    #[arg(long, value_name = "HOST:PORT", env = "LOCKSTEP_ENDPOINT")]
    #[arg(default_value = "127.0.0.1:7400")]
    pub endpoint: String,
    /// Print one JSON object, for scripts
    #[arg(long)]
    pub json: bool,
}

impl Connection {
    pub async fn open(&self) -> Result<Client, Error> {
        Client::connect(&self.endpoint).await
    }
}

/// Parses a flag that is a number of seconds.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=300.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, from 0.001 to 300")
}
