//! A node's two listening sockets, which need not have the addresses that others dial.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
    str::FromStr,
    thread,
    time::Duration,
};

use lockstep_platform::{NodeEntry, address};

use crate::NodeError;

const LOOK_UP_INTERVAL: Duration = Duration::from_secs(1);
const LOOK_UPS_PER_WARNING: u64 = 30;

/// Where to listen behind a NAT, or in a container.
#[derive(Clone, Copy, Debug)]
pub struct Listen {
    ip: IpAddr,
    /// For clients, with the next for peers. `None` keeps the ports that others dial.
    port: Option<u16>,
}

impl Listen {
    pub fn has_port(self) -> bool {
        self.port.is_some()
    }
}

impl std::fmt::Display for Listen {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.port {
            Some(port) => SocketAddr::new(self.ip, port).fmt(f),
            None => self.ip.fmt(f),
        }
    }
}

impl FromStr for Listen {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Listen, Self::Err> {
        let with_port =
            text.parse::<SocketAddr>().ok().filter(|it| (1..u16::MAX).contains(&it.port()));
        let ip = with_port.map(|it| it.ip()).or(text.trim_matches(['[', ']']).parse().ok());
        let ip =
            ip.ok_or("give an IP address such as 0.0.0.0, with no port or one from 1 to 65534")?;
        Ok(Listen { ip, port: with_port.map(|it| it.port()) })
    }
}

/// The addresses to listen on, for a node that others dial at `dialled`.
pub fn local_addresses(dialled: &NodeEntry, listen: Option<Listen>) -> NodeEntry {
    let Some(Listen { ip, port }) = listen else { return dialled.clone() };
    let local = |address: &str, offset: u16| {
        let dialled_port = address.rsplit(':').next().and_then(|it| it.parse().ok());
        let port = port.map(|first| first + offset).or(dialled_port);
        port.map_or(address.into(), |port| SocketAddr::new(ip, port).to_string())
    };
    NodeEntry { name: dialled.name, api: local(&dialled.api, 0), peer: local(&dialled.peer, 1) }
}

/// Waits until the names in `local` resolve. A new machine often starts before it is in the DNS.
/// Returns false as soon as `has_other_address` says that they are not needed.
pub fn await_names(
    local: &NodeEntry,
    has_other_address: impl Fn() -> Result<bool, NodeError>,
) -> Result<bool, NodeError> {
    for attempt in 0_u64.. {
        let failure = |address| Some((address, address::resolve(address).err()?));
        let Some((address, error)) = failure(&local.api).or_else(|| failure(&local.peer)) else {
            break;
        };
        if attempt.is_multiple_of(LOOK_UPS_PER_WARNING) {
            tracing::warn!("{} waits for its address {address} to resolve: {error}", local.name);
            if has_other_address()? {
                return Ok(false);
            }
        }
        thread::sleep(LOOK_UP_INTERVAL);
    }
    Ok(true)
}

/// For clients, and for peers.
pub fn listen(
    &NodeEntry { name, ref api, ref peer }: &NodeEntry,
) -> Result<[TcpListener; 2], NodeError> {
    let listen = |address: &String| {
        address::listen(address).map_err(|cause| match cause.kind() {
            io::ErrorKind::AddrInUse => NodeError::PortBusy { name, address: address.clone() },
            _ => NodeError::Listen { name, address: address.clone(), cause },
        })
    };
    Ok([listen(api)?, listen(peer)?])
}
