//! The flags that every client command shares.

use std::{
    env, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use lockstep_client::{Client, Credentials, Error, Options};
use lockstep_model::text;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Any node of the cluster, or several joined by commas
    #[arg(long, value_name = "HOST:PORT", env = "LOCKSTEP_ENDPOINT")]
    #[arg(default_value = "127.0.0.1:7400")]
    pub endpoint: String,
    /// A secure cluster's ca.pem [env: LOCKSTEP_CA]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// A file that holds the token, which is otherwise taken from LOCKSTEP_TOKEN
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Print one JSON object, for scripts
    #[arg(long)]
    pub json: bool,
}

impl Connection {
    pub async fn open(&self) -> Result<Client, Error> {
        Client::connect_as(&self.endpoint, self.credentials()?, Options::default()).await
    }

    /// No flag takes the token itself, since anyone on the machine can read a process's arguments.
    fn credentials(&self) -> Result<Credentials, Error> {
        let ca = self.ca.clone().or_else(|| env::var_os("LOCKSTEP_CA").map(PathBuf::from));
        let Some(ca) = ca.filter(|ca| !ca.as_os_str().is_empty()) else {
            if self.token_file.is_some() {
                let why = "--token-file needs --ca or LOCKSTEP_CA: a token is sent only over TLS";
                return Err(Error::Credentials(why.into()));
            }
            return Ok(Credentials::default());
        };
        self.credentials_for(&ca)
    }

    pub fn has_token(&self) -> bool {
        self.token_file.is_some() || !Credentials::token_in_env().trim().is_empty()
    }

    /// The caller's token, for the cluster that has this CA.
    pub fn credentials_for(&self, ca: &Path) -> Result<Credentials, Error> {
        // The error leaves out the path, which may be the token given by mistake.
        let unreadable = |error| Error::Credentials(format!("--token-file: {error}"));
        let token = match &self.token_file {
            Some(path) => {
                fs::read(path).and_then(|saved| text::decode(&saved)).map_err(unreadable)?
            }
            None => Credentials::token_in_env(),
        };
        if self.token_file.is_some() && token.trim().is_empty() {
            return Err(Error::Credentials("--token-file: the file is empty".into()));
        }
        Credentials::new(ca, &token)
    }
}

/// Parses a flag that is a number of seconds.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=300.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number of seconds, from 0.001 to 300")
}
