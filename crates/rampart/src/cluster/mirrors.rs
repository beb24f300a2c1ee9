//! Keeps the mirrors of a development cluster on its present members.

use super::add::MAX_MIRROR_UPSTREAM_COUNT;
use super::supervisor::fetch_status;
use super::{Cluster, ServerProcess, ServerRecord, list_running_members, stop_servers};
use anyhow::Result;
use rampart_server::Home;

/// Returns whether `server` is a mirror. A server whose configuration is invalid reports that itself.
pub(super) fn is_mirror(server: &ServerRecord) -> bool {
    Home::new(&server.home).read_config().is_ok_and(|config| !config.upstreams.is_empty())
}

/// Gives the running members as upstreams to each mirror that lists `removed_url`, or a server of
/// `cluster` that reports that it has left. Stops and returns those of these mirrors that ran.
pub async fn replace_former_upstreams(
    cluster: &Cluster,
    removed_url: Option<&String>,
) -> Result<Vec<ServerRecord>> {
    let mut stopped_mirrors = Vec::new();
    for mirror in cluster.servers.iter().filter(|it| is_mirror(it)) {
        let home = Home::new(&mirror.home);
        let mut config = home.read_config()?;
        let mut has_former_member = false;
        for server in cluster.servers.iter().filter(|it| config.upstreams.contains(&it.api_url)) {
            has_former_member |= Some(&server.api_url) == removed_url
                || fetch_status(&server.api_url).await.is_ok_and(|it| it.body.role.has_left());
        }
        if has_former_member {
            let urls = list_running_members(cluster).await?.into_iter().map(|(_, url)| url);
            let urls = urls.filter(|url| Some(url) != removed_url);
            config.upstreams = urls.take(MAX_MIRROR_UPSTREAM_COUNT).collect();
            home.write_config(&config)?;
            if let Some(process) = ServerProcess::find(&mirror.home)? {
                stop_servers(&mut [process])?;
                stopped_mirrors.push(mirror.clone());
            }
        }
    }
    Ok(stopped_mirrors)
}
