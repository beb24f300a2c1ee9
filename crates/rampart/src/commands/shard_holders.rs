//! Checks that the members which remain after a removal can decode the pruned entries.

use super::control_session::ControlSession;
use crate::output::print_diagnostic;
use anyhow::{Result, ensure};
use rampart_types::{Action, Committee, DECODING_FRAGMENT_COUNT, MemberId};

/// Warns if `actions` leave too few reachable members with shards. It refuses them if they also ignore the
/// churn limit, which would otherwise wait until the new members have theirs.
pub(super) async fn check_shard_holders(
    session: &ControlSession,
    actions: &[Action],
) -> Result<()> {
    if !actions.iter().any(|it| get_removed_member(it).is_some()) {
        return Ok(());
    }
    let members = session.server.get_members().await?.body.members;
    let holders = members.iter().filter(|it| it.is_connected && it.lacks_shards != Some(true));
    let holders = Vec::from_iter(holders.map(|it| it.member.id));
    let Some(reason) = find_shortage(session.configuration.get_committee(), &holders, actions)
    else {
        return Ok(());
    };
    ensure!(
        !actions.contains(&Action::IgnoreChurnLimit),
        "{reason}; omit --ignore-churn-limit, or remove only absent members with it"
    );
    print_diagnostic(format_args!(
        "warning: {reason}; pruned entries are lost if the removed servers stop before they report `removed`"
    ));
    Ok(())
}

fn get_removed_member(action: &Action) -> Option<&MemberId> {
    match action {
        Action::Remove(member_id) | Action::Replace { member_id, .. } => Some(member_id),
        _ => None,
    }
}

/// Describes the shortage, if `actions` remove some of `holders` and the others decode nothing.
fn find_shortage(committee: Committee, holders: &[MemberId], actions: &[Action]) -> Option<String> {
    let is_removed = |id: &&MemberId| actions.iter().any(|it| get_removed_member(it) == Some(*id));
    let removed_count = holders.iter().filter(is_removed).count();
    let remaining_count = holders.len() - removed_count;
    let decoding_count = DECODING_FRAGMENT_COUNT.div_ceil(committee.get_shard_fragment_count());
    (removed_count > 0 && remaining_count < decoding_count).then(|| {
        format!(
            "this removes {removed_count} and leaves {remaining_count} of the reachable members with \
             shards, but {decoding_count} are needed to decode a pruned segment"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_removal_of_holders_below_the_decoding_count_is_a_shortage() {
        let has_shortage = |holder_count: u8, removed: &[u8]| {
            let holders = Vec::from_iter((0..holder_count).map(|it| MemberId([it; 32])));
            let actions =
                Vec::from_iter(removed.iter().map(|it| Action::Remove(MemberId([*it; 32]))));
            find_shortage(Committee::new(4).unwrap(), &holders, &actions).is_some()
        };
        assert!(!has_shortage(4, &[0, 1]) && has_shortage(4, &[0, 1, 2]));
        assert!(has_shortage(2, &[1]) && !has_shortage(1, &[2, 3]));
    }
}
