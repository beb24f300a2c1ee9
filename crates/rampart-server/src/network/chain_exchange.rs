//! Transfers the chain over a connection on which one end does not know the other's key (M14).
//!
//! Both ends state how far their chains reach. The one that is ahead sends one transition at a time,
//! and the other confirms each. The connection never becomes a link.
//!
//! After a fork, neither end may be able to extend the other's chain. A server that keeps finding an
//! unknown key at a peer's address therefore also states earlier numbers, and compares the first header.

use super::{Inboxes, NetworkSetup, PeerTable};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::ledger::LedgerInput;
use rampart_types::{
    ConfigurationChain, ConfigurationNumber, Epoch, Federation, IdentityKey, ServerIndex,
    Transition, TransitionHeader, encode,
};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, io, sync::Arc};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot, watch};
use tokio::time::{sleep, timeout};

/// The limit on all that a peer can make this server buffer without a valid certificate.
const MAX_HEADER_BYTES: usize = 1 << 10;
/// A change of 1,024 members has about 350 KB.
const MAX_CHANGE_BYTES: usize = 512 << 10;
/// All exchanges together use at most the inverse of this factor of one core, and of the uplink.
const RESOURCE_DIVISOR: u32 = 8;
/// A longer verification includes a pause of the process.
const MAX_VERIFICATION_DURATION: Duration = Duration::from_millis(250);
/// The wait for the ledger to store a transition. It never does if a resume has voided it.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);

/// No later version may change it (M12).
#[derive(BorshSerialize, BorshDeserialize)]
struct ChainEnd {
    epoch: Epoch,
    number: ConfigurationNumber,
}

pub(super) struct ChainExchange {
    federation: Arc<Federation>,
    peers: Arc<PeerTable>,
    inboxes: Inboxes,
    /// `None` until the ledger has read the stored chain.
    chain: watch::Sender<Option<Arc<ConfigurationChain>>>,
    /// Both locks are fair, so an exchange waits for one turn of each other connection.
    verification_turn: Arc<Mutex<()>>,
    upload_turn: Mutex<()>,
    bytes_per_second: f64,
    /// For each peer: the dials that have reached an unknown key since the chain had this number.
    mismatch_counts: parking_lot::Mutex<BTreeMap<ServerIndex, (ConfigurationNumber, u32)>>,
}

impl ChainExchange {
    pub fn new(setup: &NetworkSetup) -> Self {
        Self {
            federation: setup.federation.clone(),
            peers: setup.peers.clone(),
            inboxes: setup.inboxes.clone(),
            chain: Default::default(),
            verification_turn: Arc::default(),
            upload_turn: Mutex::default(),
            mismatch_counts: Default::default(),
            bytes_per_second: setup.settings.upload_bytes_per_second as f64
                / f64::from(RESOURCE_DIVISOR),
        }
    }

    pub fn set_chain(&self, chain: Arc<ConfigurationChain>) {
        self.chain.send_replace(Some(chain));
    }

    fn get_chain(&self) -> io::Result<Arc<ConfigurationChain>> {
        self.chain.borrow().clone().ok_or_else(|| io::Error::other("the chain is not read yet"))
    }

    /// Returns the number of the newest configuration in the chain.
    pub fn get_configuration_number(&self) -> io::Result<ConfigurationNumber> {
        Ok(self.get_chain()?.get_latest_configuration().number)
    }

    /// Runs the exchange with the holder of `peer_key`, and returns the epoch that it has stated.
    pub async fn exchange_transitions(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        peer_key: &IdentityKey,
    ) -> io::Result<Epoch> {
        let chain = self.get_chain()?;
        let (epoch, number) = (self.federation.epoch, chain.get_latest_configuration().number);
        write_record(stream, &ChainEnd { epoch, number }).await?;
        let peer_end: ChainEnd = read_record(stream, MAX_HEADER_BYTES).await?;
        // The chain of an earlier epoch can end with a transition that a resume has voided.
        if peer_end.number > number && peer_end.epoch >= epoch {
            for previous in number.0..peer_end.number.0 {
                self.receive_transition(stream, ConfigurationNumber(previous + 1)).await?;
            }
        } else if epoch >= peer_end.epoch && self.has_known_key(&chain, peer_key) {
            for transition in chain.list_transitions_after(peer_end.number) {
                self.send_transition(stream, &chain, transition).await?;
            }
        }
        Ok(peer_end.epoch)
    }

    /// Counts a dial of `peer` that has reached `key`, and returns the number of the transition
    /// to compare. Every second dial of an unknown key compares one, the newest first.
    pub fn select_compared_number(
        &self,
        peer: ServerIndex,
        key: &IdentityKey,
    ) -> Option<ConfigurationNumber> {
        // The holder of a retired key needs this server's chain.
        let chain = self.get_chain().ok().filter(|chain| !self.has_known_key(chain, key))?;
        let number = Some(chain.get_latest_configuration().number).filter(|it| it.0 > 0)?;
        let mut counts = self.mismatch_counts.lock();
        let previous = counts.get(&peer).filter(|it| it.0 == number);
        let count = previous.map_or(0, |it| it.1.wrapping_add(1));
        counts.insert(peer, (number, count));
        (count % 2 == 1).then(|| ConfigurationNumber(number.0 - count / 2 % number.0))
    }

    /// Reads the peer's header of the transition to `number`, and presents its certificate to the ledger
    /// if it is of another branch.
    pub async fn compare_transition(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        number: ConfigurationNumber,
    ) -> io::Result<()> {
        let (epoch, previous) = (self.federation.epoch, ConfigurationNumber(number.0 - 1));
        write_record(stream, &ChainEnd { epoch, number: previous }).await?;
        let peer_end: ChainEnd = read_record(stream, MAX_HEADER_BYTES).await?;
        if peer_end.epoch != epoch || peer_end.number < number {
            return Ok(());
        }
        let TransitionHeader { certificate, .. } = read_record(stream, MAX_HEADER_BYTES).await?;
        let (chain, checkpoint) = (self.get_chain()?, certificate.checkpoint);
        let own = chain.list_transitions_after(previous).first();
        if checkpoint.commit_index.get_epoch() != epoch
            || own.is_none_or(|it| it.matches_checkpoint(&checkpoint))
        {
            return Ok(());
        }
        let turn = self.verification_turn.clone().lock_owned().await;
        let verify = move || chain.is_fork_evidence(&certificate).then_some(certificate);
        if let Some(certificate) = run_verification(turn, verify).await? {
            self.inboxes.ledger.push(LedgerInput::Evidence(Box::new(certificate)).into());
        }
        Ok(())
    }

    /// Returns whether `key` is a peer's, or has ever been a member's.
    fn has_known_key(&self, chain: &ConfigurationChain, key: &IdentityKey) -> bool {
        self.peers.find_peer(key).is_some()
            || chain.iter_members(&self.federation.configuration).any(|it| it.identity_key == *key)
    }

    async fn send_transition(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        chain: &ConfigurationChain,
        transition: &Transition,
    ) -> io::Result<()> {
        {
            let _turn = self.upload_turn.lock().await;
            let byte_count = borsh::object_length(&transition.change)? + MAX_HEADER_BYTES;
            sleep(Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)).await;
        }
        write_record(stream, &chain.build_header(transition)).await?;
        write_record(stream, &transition.change).await?;
        read_record(stream, 0).await
    }

    /// Reads the transition to configuration `number`, and confirms it once the ledger has stored it.
    async fn receive_transition(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        number: ConfigurationNumber,
    ) -> io::Result<()> {
        let header = read_record(stream, MAX_HEADER_BYTES).await?;
        let (chain, header) = self.verify_header(header, number).await?;
        let change = read_record(stream, MAX_CHANGE_BYTES).await?;
        let transition = header.attach_change(&chain, change).map_err(io::Error::other)?;
        self.inboxes.ledger.push(LedgerInput::Transition(Box::new(transition)).into());
        let mut chains = self.chain.subscribe();
        let is_stored = |chain: &Option<Arc<ConfigurationChain>>| {
            chain.as_ref().is_some_and(|it| it.get_latest_configuration().number >= number)
        };
        timeout(STORE_TIMEOUT, chains.wait_for(is_stored)).await?.map_err(io::Error::other)?;
        write_record(stream, &()).await
    }

    /// Returns the chain whose newest members have certified `header`. Retired keys certify nothing
    /// here. Of several peers that send the same transition, only the fastest continues.
    async fn verify_header(
        &self,
        header: TransitionHeader,
        number: ConfigurationNumber,
    ) -> io::Result<(Arc<ConfigurationChain>, TransitionHeader)> {
        let turn = self.verification_turn.clone().lock_owned().await;
        let chain = self.get_chain()?;
        if chain.get_latest_configuration().number + 1 != number {
            return Err(io::Error::other("another peer has supplied the transition"));
        }
        let verify = move || chain.verify_next_header(&header).map(|()| (chain, header));
        run_verification(turn, verify).await?.map_err(io::Error::other)
    }
}

/// Runs `verify` on a blocking thread, which then pauses before it releases `turn`.
async fn run_verification<T: Send + 'static>(
    turn: OwnedMutexGuard<()>,
    verify: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    // The job keeps the turn, so a peer cannot shorten the pause by closing its connection.
    tokio::task::spawn_blocking(move || {
        let started_at = Instant::now();
        let _ = sender.send(verify());
        std::thread::sleep(
            started_at.elapsed().min(MAX_VERIFICATION_DURATION) * (RESOURCE_DIVISOR - 1),
        );
        drop(turn);
    });
    receiver.await.map_err(io::Error::other)
}

async fn write_record(
    stream: &mut (impl AsyncWrite + Unpin),
    record: &impl BorshSerialize,
) -> io::Result<()> {
    stream.write_all(&encode(&encode(record))).await?;
    stream.flush().await
}

async fn read_record<T: BorshDeserialize>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    let byte_count = stream.read_u32_le().await? as usize;
    if byte_count > max_bytes {
        let message = format!("a record has {byte_count} bytes; the limit is {max_bytes}");
        return Err(io::Error::other(message));
    }
    let mut bytes = vec![0; byte_count];
    stream.read_exact(&mut bytes).await?;
    borsh::from_slice(&bytes)
}

#[cfg(test)]
mod tests;
