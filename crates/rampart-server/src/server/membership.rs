//! Keeps a home's chain, keys and addresses in step with the log (M9, M10, M15).

use crate::home::collect_addresses;
use crate::{Home, HomeKeyring, PeerMismatch, ServerHandle, drivers::Drivers};
use anyhow::Result;
use rampart_core::{ledger::Keyring, resume::select_followed_epoch};
use rampart_storage::{JOINED_EPOCH_FILE_NAME, atomic_file::replace_file};
use rampart_types::api::{ConfigurationsReply, Role};
use rampart_types::{ConfigurationNumber, Digest, Epoch};
use std::{sync::Arc, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Stores each new chain outside `data/`, so that a server that loses its disk still knows the
/// members, and deletes retired keys.
pub(super) async fn maintain_home(handle: ServerHandle, home: Home, drivers: Arc<Drivers>) {
    let has_file = home.get_chain_path().exists();
    let mut stored_digest = (!has_file).then_some(Digest(handle.get_federation().id.0));
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // The ledger publishes its chain before the control state. A resume can void all of it.
        let (has_chain, chain) = (handle.get_control_state().is_some(), handle.get_chain());
        let latest = chain.get_latest_configuration();
        if latest.number == ConfigurationNumber(0)
            && (!has_chain || stored_digest == Some(latest.digest))
        {
            continue;
        }
        let (handle, home, drivers) = (handle.clone(), home.clone(), drivers.clone());
        let update = tokio::task::spawn_blocking(move || -> Result<Digest> {
            let latest = chain.get_latest_configuration();
            if Some(latest.digest) != stored_digest {
                home.write_chain(&ConfigurationsReply::from(&*chain))?;
            }
            if let Some(keyring) = &handle.0.keyring
                && delete_retired_keys(&handle, keyring)?
            {
                drivers.update_identity_keys();
            }
            Ok(latest.digest)
        });
        match update.await.map_err(anyhow::Error::from).flatten() {
            Ok(digest) => stored_digest = Some(digest),
            Err(error) => {
                tracing::warn!(
                    "cannot update the home after a change of the configuration: {error:#}"
                );
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Stores each change of the peers' addresses.
pub(super) async fn store_addresses(handle: &ServerHandle, home: &Home) {
    let (mut directories, mut stored) = (handle.0.peers.watch_directory(), Default::default());
    loop {
        let addresses = collect_addresses(&directories.borrow_and_update());
        if addresses == stored {
            directories.changed().await.expect("the handle holds the table of peers");
            continue;
        }
        let home = home.clone();
        let write = move || home.write_addresses(&addresses).map(|()| addresses);
        match tokio::task::spawn_blocking(write).await.map_err(anyhow::Error::from).flatten() {
            Ok(addresses) => stored = addresses,
            Err(error) => {
                tracing::warn!("cannot store the peers' addresses: {error:#}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
        // A faulty peer can announce another address in every commit.
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns a later epoch that `f + 1` members are in, while this server is no member. It has signed
/// nothing that a resume could void, so it needs no step of its operator (M13).
pub(super) async fn wait_for_later_epoch(handle: &ServerHandle, home: &Home) -> Epoch {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if handle.get_role() == Role::Member || handle.get_control_state().is_none() {
            continue;
        }
        let get_epoch = |mismatch| match mismatch {
            Some(PeerMismatch::Epoch(epoch)) => Some(epoch),
            _ => None,
        };
        let epochs = handle.list_peers().into_iter().filter_map(|it| get_epoch(it.mismatch));
        let committee = handle.get_configuration().get_committee();
        if let Some(epoch) = select_followed_epoch(handle.get_federation().epoch, committee, epochs)
        {
            let path = home.get_data_directory().join(JOINED_EPOCH_FILE_NAME);
            if let Err(error) = replace_file(&path, epoch.to_string().as_bytes()) {
                tracing::warn!(%error, "cannot write {}; data/ counts as lost", path.display());
            }
            return epoch;
        }
    }
}

/// Old keys go once the log has a certificate of the newest members, who then need no resume of the
/// old ones. Returns whether the identity key has changed.
fn delete_retired_keys(handle: &ServerHandle, keyring: &HomeKeyring) -> Result<bool> {
    let (chain, configuration) = (handle.get_chain(), handle.get_configuration());
    if handle
        .get_view()
        .certificate
        .is_none_or(|it| it.checkpoint.committee_digest != configuration.committee_digest)
    {
        return Ok(false);
    }
    if let Some(index) = configuration.find_member(&keyring.get_member_id()) {
        let is_complete =
            keyring.complete_rotation(&configuration.members[index.as_usize()].identity_key)?;
        if is_complete {
            tracing::info!("the rotation is complete, and the old keys are deleted; back up keys/");
        }
        return Ok(is_complete);
    }
    let key = keyring.derive_certificate_key();
    let mut past_members = chain.iter_members(&handle.get_federation().configuration);
    if handle.get_role().has_left()
        && past_members.any(|it| it.certificate_key == key)
        && keyring.delete_certificate_key()?
    {
        tracing::info!("this server is no member any more, and has deleted its certificate key");
    }
    Ok(false)
}
