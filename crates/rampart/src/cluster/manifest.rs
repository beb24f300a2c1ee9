//! The file `cluster.json`.

use super::{ServerProcess, stop_servers};
use crate::saved_output::parse_saved_output;
use anyhow::{Context, Result};
use rampart_server::files::read_json;
use rampart_storage::atomic_file::replace_file;
use rampart_types::{Federation, ServerIndex};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// The name of the manifest in a cluster's directory.
pub const MANIFEST_FILE_NAME: &str = "cluster.json";
const GENESIS_FILE_NAME: &str = "genesis.json";

/// The contents of `cluster.json`. All paths are absolute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The genesis file, which is in the cluster's directory.
    pub genesis: PathBuf,
    /// All servers of the federation, in index order.
    pub servers: Vec<ServerRecord>,
}

/// One server of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerRecord {
    /// The server's index in this list. For a founder, it is that of the genesis file.
    pub index: ServerIndex,
    /// The server's home. It exists only on the host that runs the server.
    pub home: PathBuf,
    /// The base URL of the HTTP API, without a trailing slash.
    pub api_url: String,
    /// The process that was last started for the server. `None` once the cluster is stopped.
    pub pid: Option<u32>,
}

impl Cluster {
    /// Returns the manifest of stopped servers in the existing `directory`.
    pub(super) fn new(directory: &Path, api_urls: impl Iterator<Item = String>) -> Result<Self> {
        let servers = api_urls.zip(0..).map(|(api_url, index)| ServerRecord {
            index: ServerIndex(index),
            home: PathBuf::new(),
            api_url,
            pid: None,
        });
        Self { genesis: PathBuf::new(), servers: servers.collect() }.resolve_paths(directory)
    }

    /// Reads the manifest in `directory`. Paths follow the directory if it was moved or copied,
    /// so that a copy never refers to the processes of its original.
    pub fn read(directory: &Path) -> Result<Self> {
        read_json::<Self>(&directory.join(MANIFEST_FILE_NAME), "cluster manifest")?
            .resolve_paths(directory)
    }

    /// Replaces the manifest atomically and durably.
    pub fn write(&self) -> Result<()> {
        let path = self.genesis.with_file_name(MANIFEST_FILE_NAME);
        replace_file(&path, (serde_json::to_string_pretty(self)? + "\n").as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads and validates the genesis file.
    pub fn load_federation(&self) -> Result<Federation> {
        read_federation(&self.genesis)
    }

    /// Stops every process that [`ServerProcess`] started in the homes, clears the PIDs in the
    /// manifest, and returns the number of stopped processes.
    pub fn stop(&mut self) -> Result<usize> {
        let mut processes = Vec::new();
        for server in &mut self.servers {
            processes.extend(ServerProcess::find(&server.home)?);
            server.pid = None;
        }
        stop_servers(&mut processes)?;
        self.write()?;
        Ok(processes.len())
    }

    fn resolve_paths(mut self, directory: &Path) -> Result<Self> {
        let directory = fs::canonicalize(directory)
            .with_context(|| format!("cannot resolve {}", directory.display()))?;
        self.genesis = directory.join(GENESIS_FILE_NAME);
        for server in &mut self.servers {
            server.home = directory.join(format!("server-{}", server.index));
        }
        Ok(self)
    }
}

/// Reads and validates the genesis file at `path`.
pub fn read_federation(path: &Path) -> Result<Federation> {
    parse_saved_output(path, "genesis file", Federation::from_json)
}
