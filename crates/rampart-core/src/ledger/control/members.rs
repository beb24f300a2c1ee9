//! The active configuration, indexed by the keys that may sign records.

use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{AccountKey, Configuration, IdentityKey, Member, MemberId, ServerIndex};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(init = build_indexes)]
pub(super) struct MemberTable {
    pub configuration: Configuration,
    #[borsh(skip)]
    indexes_by_id: BTreeMap<MemberId, ServerIndex>,
    #[borsh(skip)]
    indexes_by_key: BTreeMap<IdentityKey, ServerIndex>,
    #[borsh(skip)]
    operator_keys: BTreeSet<AccountKey>,
}

impl MemberTable {
    pub fn new(configuration: Configuration) -> Self {
        let (indexes_by_id, indexes_by_key, operator_keys) = Default::default();
        let mut table = Self { configuration, indexes_by_id, indexes_by_key, operator_keys };
        table.build_indexes();
        table
    }

    fn build_indexes(&mut self) {
        for (index, member) in self.configuration.iter_members() {
            self.indexes_by_id.insert(member.id, index);
            self.indexes_by_key.insert(member.identity_key, index);
            self.operator_keys.insert(member.operator_key);
        }
    }

    pub fn find_by_id(&self, id: &MemberId) -> Option<&Member> {
        Some(&self.configuration.members[self.indexes_by_id.get(id)?.as_usize()])
    }

    pub fn find_by_key(&self, key: &IdentityKey) -> Option<(ServerIndex, MemberId)> {
        let index = *self.indexes_by_key.get(key)?;
        Some((index, self.configuration.members[index.as_usize()].id))
    }

    pub fn has_operator_key(&self, key: &AccountKey) -> bool {
        self.operator_keys.contains(key)
    }
}
