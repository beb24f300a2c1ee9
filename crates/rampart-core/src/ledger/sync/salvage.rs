//! Combines the payloads of damaged records, on this server and on its peers, with intact copies (G6).

use super::copies::Copies;
use bytes::Bytes;
use rampart_types::{Position, ServerSet};
use std::collections::{BTreeMap, BTreeSet};

/// The limit on the selections that differ from the most probable one in a single entry.
const MAX_VARIATION_COUNT: usize = 32;
/// The same for two entries. It covers all verdicts of both.
const MAX_PAIR_COUNT: usize = 128;

#[derive(Clone, Copy)]
enum Source {
    Intact,
    Own,
    Salvaged,
}

/// The candidates for the missing positions of one repair.
pub(super) struct Candidates<'a> {
    pub intact: &'a Copies,
    pub salvaged: &'a Copies,
    /// This server's for each position, the most probable first.
    pub own: BTreeMap<Position, Vec<Bytes>>,
}

impl Candidates<'_> {
    /// Takes each missing entry from the first of `sources` that has it.
    fn select_copies(
        &self,
        voters: ServerSet,
        sources: [Source; 3],
    ) -> Option<Vec<(Position, Bytes)>> {
        let select_copy = |position| {
            let bytes = sources.into_iter().find_map(|source| match source {
                Source::Intact => self.intact.find_copy(position, voters),
                Source::Own => self.own.get(&position)?.first(),
                Source::Salvaged => self.salvaged.find_copy(position, voters),
            });
            Some((position, bytes?.clone()))
        };
        self.intact.iter_missing(Position(0)).map(select_copy).collect()
    }

    /// Returns the selections to offer to the store. Those of a single source can be incomplete,
    /// which suffices for entries with a fingerprint.
    pub fn list_selections(&self, voters: ServerSet) -> BTreeSet<Vec<(Position, Bytes)>> {
        use Source::{Intact, Own, Salvaged};
        if self.own.is_empty() && self.salvaged.is_empty() {
            return BTreeSet::new();
        }
        let own_copies = self.own.iter().map(|(position, it)| (*position, it[0].clone()));
        let mut selections = BTreeSet::from([Vec::from_iter(own_copies)]);
        for voter in voters.iter() {
            let voter = ServerSet::from_iter([voter]);
            let find_copy = |it| Some((it, self.salvaged.find_copy(it, voter)?.clone()));
            selections
                .insert(self.intact.iter_missing(Position(0)).filter_map(find_copy).collect());
            selections.extend(self.select_copies(voters - voter, [Intact, Own, Salvaged]));
        }
        let voter_sets = [self.intact, self.salvaged].map(|it| it.list_agreeing_voters(voters));
        let select_copies = |voters| self.select_copies(voters, [Intact, Own, Salvaged]);
        selections.extend(voter_sets.into_iter().flatten().filter_map(select_copies));
        for sources in [[Intact, Salvaged, Own], [Own, Salvaged, Intact], [Salvaged, Own, Intact]] {
            selections.extend(self.select_copies(voters, sources));
        }
        let Some(base) = self.select_copies(voters, [Intact, Own, Salvaged]) else {
            return selections;
        };
        // A peer's differing payload comes before another verdict of this server's.
        let peer_copies = base.iter().enumerate().filter_map(|(index, (position, _))| {
            Some((index, self.salvaged.find_copy(*position, voters)?))
        });
        let own_copies = base.iter().enumerate().flat_map(|(index, (position, _))| {
            self.own.get(position).into_iter().flatten().map(move |bytes| (index, bytes))
        });
        let variations = peer_copies.chain(own_copies).filter(|(index, it)| base[*index].1 != **it);
        let variations = Vec::from_iter(variations.take(MAX_VARIATION_COUNT));
        let pairs = variations.iter().flat_map(|first| {
            variations.iter().filter(|second| first.0 < second.0).map(|second| [*first, *second])
        });
        for changes in variations.iter().map(|it| [*it; 2]).chain(pairs.take(MAX_PAIR_COUNT)) {
            let mut selection = base.clone();
            changes.into_iter().for_each(|(index, bytes)| selection[index].1 = bytes.clone());
            selections.insert(selection);
        }
        selections.insert(base);
        selections
    }
}
