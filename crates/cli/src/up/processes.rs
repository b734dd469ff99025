//! The nodes' processes: starting them, noticing that they have ended, and stopping them.
//!
//! None outlives `up`. They are stopped when this is dropped, and by the kernel if `up` is killed.

use std::{
    env,
    fs::{self, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use lockstep_model::{LaneId, NodeId, Zone};
use rustix::process::{Pid, Signal, kill_process};

/// How long nodes get to end by themselves. Killing them is safe, only less polite.
const GRACE: Duration = Duration::from_secs(3);

pub struct Processes {
    dir: PathBuf,
    /// Not yet reaped, so their ids cannot have passed to other processes.
    running: Vec<Process>,
}

struct Process {
    nodes: Vec<NodeId>,
    log: PathBuf,
    child: Child,
}

pub struct Ended {
    pub names: String,
    pub status: ExitStatus,
    pub log: PathBuf,
}

impl Processes {
    pub fn new(dir: &Path) -> Processes {
        Processes { dir: dir.into(), running: Vec::new() }
    }

    /// Beside the nodes' folders, so that the logs outlive a wiped disk.
    pub fn logs(&self) -> PathBuf {
        self.dir.join("logs")
    }

    pub fn start(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.start_with(&node.to_string(), vec![node], &[])
    }

    pub fn start_packed(
        &mut self,
        (lane, zone): (LaneId, Zone),
        replicas: Vec<NodeId>,
    ) -> anyhow::Result<()> {
        self.start_with(&format!("packed-{lane}-{zone}"), replicas, &["--while-listed"])
    }

    /// For a node that a resize has added. It gets a process of its own, so that no other need restart.
    pub fn add(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.start_with(&node.to_string(), vec![node], &["--joining"])
    }

    /// For a node that a resize has removed, which has nothing to keep. A process that has others stops it by itself.
    pub fn remove(&mut self, node: NodeId) {
        self.running.iter_mut().for_each(|it| it.nodes.retain(|&running| running != node));
        for Process { mut child, .. } in self.running.extract_if(.., |it| it.nodes.is_empty()) {
            _ = child.kill().and_then(|()| child.wait());
        }
    }

    fn start_with(&mut self, name: &str, nodes: Vec<NodeId>, flags: &[&str]) -> anyhow::Result<()> {
        let log = self.logs().join(format!("{name}.log"));
        let spawn = || {
            // Logs may name keys.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(self.logs())?;
            let log = File::options().create(true).append(true).open(&log)?;
            let mut command = Command::new(env::current_exe()?);
            lockstep_platform::die_with_parent(&mut command);
            command
                .args(["node", "--dir"])
                .arg(&self.dir)
                .args(nodes.iter().flat_map(|it| ["--name".into(), it.to_string()]))
                .args(flags)
                .env_remove("LOCKSTEP_TOKEN")
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log)
                .spawn()
        };
        let child = spawn().with_context(|| format!("cannot start {name}"))?;
        self.running.push(Process { nodes, log, child });
        Ok(())
    }

    /// The processes that have ended since the last call.
    pub fn reap(&mut self) -> Vec<Ended> {
        let mut ended = Vec::new();
        self.running.retain_mut(|Process { nodes, log, child }| {
            let status = child.try_wait().expect("only we wait for our children");
            ended.extend(status.map(|status| {
                let names = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
                Ended { names, status, log: log.clone() }
            }));
            status.is_none()
        });
        ended
    }

    pub fn pid_of(&self, node: NodeId) -> Option<Pid> {
        Some(Pid::from_child(&self.running.iter().find(|it| it.nodes.contains(&node))?.child))
    }

    fn signal(&self, signal: Signal) {
        for Process { child, .. } in &self.running {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // With everyone stopping there is nobody to hand over to, so they need not drain.
        self.signal(Signal::INT);
        // A paused process acts on the first signal only once it runs again.
        self.signal(Signal::CONT);
        let deadline = Instant::now() + GRACE;
        while !self.running.is_empty() {
            thread::sleep(Duration::from_millis(10));
            self.reap();
            if Instant::now() >= deadline {
                self.signal(Signal::KILL);
            }
        }
    }
}
