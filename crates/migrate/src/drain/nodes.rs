//! The old program's processes, and the two calls of the public API that they are sent.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use lockstep_api::{self as api, lockstep_client::LockstepClient, request::Operation};
use lockstep_model::NodeId;
use lockstep_platform::{die_with_parent, security::certified_name};
use rustix::process::{Pid, Signal, kill_process};
use tonic::{
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use super::{
    copies::{Copies, copy_of, dir_of},
    damaged,
};
use crate::{
    Job, Patience,
    folders::{Host, Node},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// None outlives this. The kernel kills them if this process is killed.
pub struct OldNodes<'a> {
    job: &'a Job,
    running: Vec<OldNode<'a>>,
}

struct OldNode<'a> {
    node: &'a Node,
    process: Child,
    client: LockstepClient<Channel>,
    bearer: Option<AsciiMetadataValue>,
}

impl<'a> OldNodes<'a> {
    pub fn start(
        job: &'a Job,
        program: &Path,
        host: &'a Host,
        copies: &Copies,
    ) -> anyhow::Result<OldNodes<'a>> {
        let mut running = Vec::new();
        for node in &host.nodes {
            let (mut command, log) = (Command::new(program), File::create(log_of(node))?);
            command.args(["node", "--name", &node.name.to_string()]);
            command.arg("--dir").arg(dir_of(node)).arg("--cluster").arg(&copies.cluster_file);
            command.args(job.insecure.then_some("--insecure"));
            command.env_remove("RUST_LOG").env_remove("LOCKSTEP_LOG_FORMAT");
            die_with_parent(&mut command);
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);

            let scheme = if copies.certs.is_some() { "https" } else { "http" };
            let address = format!("{scheme}://{}", copies.addresses[&node.name].api);
            let (mut endpoint, mut bearer) = (Endpoint::from_shared(address)?, None);
            if let Some((certs, token)) = &copies.certs {
                let ca = fs::read(certs.ca()).context("cannot read the certificates' ca.pem")?;
                let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca));
                endpoint =
                    endpoint.tls_config(tls.domain_name(certified_name(node.name).to_str()))?;
                bearer = Some(format!("Bearer {token}").parse()?);
            }
            let client = LockstepClient::new(endpoint.timeout(CALL_TIMEOUT).connect_lazy());
            let process =
                command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
            running.push(OldNode { node, process, client, bearer });
        }
        Ok(OldNodes { job, running })
    }

    pub async fn await_serving(&mut self) -> anyhow::Result<()> {
        self.await_statuses("to serve", |_, status| status.serving).await
    }

    /// Gives the epoch of each read.
    pub async fn read_through_each_sequencer(&mut self) -> anyhow::Result<Vec<(NodeId, u64)>> {
        let (mut epochs, mut patience) = (Vec::new(), Patience::new(self.job));
        for at in 0..self.running.len() {
            let name = self.running[at].node.name;
            let NodeId::Sequencer(..) = name else { continue };
            let epoch = loop {
                let why = match self.running[at].read().await {
                    Ok(epoch) => break epoch,
                    Err(why) => why,
                };
                self.check()?;
                patience.wait_for(&format!("a read through {name} ({why})")).await?;
            };
            epochs.push((name, epoch));
        }
        Ok(epochs)
    }

    pub async fn await_checkpoints(&mut self, epoch: u64) -> anyhow::Result<()> {
        self.await_statuses(&format!("to store epoch {epoch}"), |name, status| {
            matches!(name, NodeId::Sequencer(..)) || status.epoch.min(status.durable_epoch) >= epoch
        })
        .await
    }

    /// A replica takes a last checkpoint on SIGTERM.
    pub async fn stop_replicas(&mut self) -> anyhow::Result<()> {
        self.check()?;
        let is_replica = |it: &&mut OldNode| matches!(it.node.name, NodeId::Replica(..));
        for replica in self.running.iter_mut().filter(is_replica) {
            kill_process(Pid::from_child(&replica.process), Signal::TERM)?;
        }
        let mut patience = Patience::new(self.job);
        for replica in self.running.iter_mut().filter(is_replica) {
            while replica.process.try_wait()?.is_none() {
                patience.wait_for(&format!("{} to stop", replica.node.name)).await?;
            }
        }
        Ok(())
    }

    async fn await_statuses(
        &mut self,
        goal: &str,
        is_there: impl Fn(NodeId, &api::NodeStatus) -> bool,
    ) -> anyhow::Result<()> {
        let mut patience = Patience::new(self.job);
        for at in 0..self.running.len() {
            let name = self.running[at].node.name;
            loop {
                let why = match self.running[at].status().await {
                    Ok(status) if is_there(name, &status) => break,
                    Ok(api::NodeStatus { epoch, notes, .. }) => {
                        format!("at epoch {epoch}: {}", notes.join("; "))
                    }
                    Err(error) => error.message().into(),
                };
                self.check()?;
                patience.wait_for(&format!("{name} {goal} ({why})")).await?;
            }
        }
        Ok(())
    }

    /// Fails if a node has ended, or has set its data aside.
    fn check(&mut self) -> anyhow::Result<()> {
        for OldNode { node, process, .. } in &mut self.running {
            let said = |wanted: &str| {
                let log = fs::read_to_string(log_of(node)).unwrap_or_default();
                let lines = log.lines().filter(|line| line.contains(wanted));
                let line = lines.into_iter().next_back().unwrap_or("nothing");
                line.replace(&*copy_of(node).to_string_lossy(), &node.folder.to_string_lossy())
            };
            let has_doubt = copy_of(node).join("doubted-1").exists();
            ensure!(!has_doubt, "{}. The old program said: {}", damaged(node), said("ERROR"));
            if let Some(status) = process.try_wait()? {
                bail!(
                    "the old program ended as {} ({status}). Is --old the very program that wrote \
                     this cluster? It said: {}",
                    node.name,
                    said("error")
                );
            }
        }
        Ok(())
    }
}

impl OldNode<'_> {
    async fn status(&mut self) -> tonic::Result<api::NodeStatus> {
        let request = self.sign(api::StatusRequest::default());
        Ok(self.client.get_status(request).await?.into_inner())
    }

    async fn read(&mut self) -> Result<u64, String> {
        let read = api::Read { keys: vec!["migration".into()], ..Default::default() };
        let request = api::Request { operation: Some(Operation::Read(read)), ..Default::default() };
        let request = self.sign(request);
        let answer = self.client.execute(request).await.map_err(|it| it.message().to_string())?;
        let answer = answer.into_inner();
        let position = answer.position.filter(|_| answer.status() == api::Status::Committed);
        position.map(|it| it.epoch).ok_or_else(|| answer.reason.unwrap_or_default().message)
    }

    fn sign<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        if let Some(bearer) = &self.bearer {
            request.metadata_mut().insert("authorization", bearer.clone());
        }
        request
    }
}

impl Drop for OldNode<'_> {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn log_of(node: &Node) -> PathBuf {
    dir_of(node).join("log")
}
