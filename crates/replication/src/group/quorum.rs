//! Which sets of replicas can speak for a group.
//!
//! An old disk looks like a good one, so a replica that has restarted may have forgotten a vote or
//! a record. A quorum that counts such a replica needs one more than a majority. It then shares
//! two members with every other quorum, and at most one of the two has forgotten.
//!
//! That needs its unvouched members to have been so at one moment, or each could have been the bad
//! disk in its turn. So they speak only for a campaign or a record that is newer than their boot.
//!
//! A group that spans regions has a second kind of quorum: a quorum of each of most regions. Of nine
//! that is four, and it can do without the slowest of each three. Either kind commits a record, so an
//! election needs both.

use std::collections::BTreeMap;

use meridian_model::{Index, Peer, Region};
use meridian_protocol::Standing;

/// Whether replicas with these standings make a quorum of a group of `size`.
pub fn is_quorum(size: usize, standings: impl IntoIterator<Item = Standing>) -> bool {
    let (mut vouched, mut unvouched) = (0, 0);
    for standing in standings {
        match standing {
            Standing::Vouched => vouched += 1,
            Standing::Unvouched => unvouched += 1,
            Standing::Blank => {}
        }
    }
    let majority = size / 2 + 1;
    vouched >= majority || vouched + unvouched > majority
}

/// A replica's word for the records after `after`, through `through`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub after: Index,
    pub through: Index,
    pub standing: Standing,
}

/// The highest index that a quorum holds.
pub(super) fn held_by_quorum(size: usize, claims: impl Iterator<Item = Claim> + Clone) -> Index {
    let covering = |index| claims.clone().filter(move |c| c.after < index && index <= c.through);
    let mut best = Index::ZERO;
    for Claim { through, .. } in claims.clone() {
        if through > best && is_quorum(size, covering(through).map(|claim| claim.standing)) {
            best = through;
        }
    }
    best
}

/// A group's members, by region.
#[derive(Debug)]
pub(super) struct Regions(BTreeMap<Region, Vec<usize>>);

impl Regions {
    pub(super) fn of(members: impl IntoIterator<Item = Peer>) -> Self {
        let mut regions: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (member, peer) in members.into_iter().enumerate() {
            regions.entry(peer.region()).or_default().push(member);
        }
        Self(regions)
    }

    /// Whether these votes meet every quorum that can commit. One that was not cast is blank.
    pub(super) fn elect(&self, vote: impl Fn(usize) -> Standing) -> bool {
        let votes = |members: &Vec<usize>| members.iter().map(|it| vote(*it)).collect::<Vec<_>>();
        let assents = |members: &&Vec<usize>| is_quorum(members.len(), votes(members));
        let all: Vec<Standing> = self.0.values().flat_map(votes).collect();
        is_quorum(all.len(), all) && self.0.values().filter(assents).count() > self.0.len() / 2
    }

    /// The highest index that most of a region's members have synced, as vouched replicas.
    pub(super) fn held_in(&self, region: Region, synced: impl Fn(usize) -> Index) -> Index {
        held_by_most(self.0[&region].iter().map(|member| synced(*member)))
    }

    /// The highest index that most regions hold.
    pub(super) fn held(&self, held_in: impl Fn(Region) -> Index) -> Index {
        held_by_most(self.0.keys().map(|region| held_in(*region)))
    }
}

fn held_by_most(indexes: impl ExactSizeIterator<Item = Index> + Clone) -> Index {
    let is_held =
        |index: &Index| indexes.clone().filter(|it| it >= index).count() > indexes.len() / 2;
    indexes.clone().filter(is_held).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use meridian_model::Lane;

    use super::*;

    /// Every set of nine that may commit, against every set that may vote, with any one disk bad.
    #[test]
    fn every_election_hears_from_a_good_disk_of_every_commit() {
        let hub = |member: u8| Peer::Hub { region: Region(member / 3), lane: Lane(member % 3) };
        let regions = Regions::of((0..9).map(hub));
        let has = |set: u32, member: usize| set & (1 << member) != 0;
        let commits = |set: &u32| {
            let synced = |member| Index(has(*set, member).into());
            let by_regions = regions.held(|region| regions.held_in(region, synced)) == Index(1);
            by_regions || set.count_ones() >= 5
        };
        let commits: Vec<u32> = (0..1 << 9).filter(commits).collect();
        assert_eq!(commits.iter().filter(|set| set.count_ones() == 4).count(), 27);

        let mut missed_by_a_head_count = 0;
        for (voters, bad) in (0..1 << 9).flat_map(|voters| (0..=9).map(move |bad| (voters, bad))) {
            let vote = |member| match has(voters, member) {
                true if member == bad => Standing::Unvouched,
                true => Standing::Vouched,
                false => Standing::Blank,
            };
            let meets_all = commits.iter().all(|holders| holders & voters & !(1 << bad) != 0);
            assert!(meets_all || !regions.elect(vote), "{voters:09b} elect, with {bad} bad");
            missed_by_a_head_count += u32::from(!meets_all && is_quorum(9, (0..9).map(vote)));
        }
        assert!(missed_by_a_head_count > 0);
    }
}
