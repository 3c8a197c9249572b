//! Lets a replica learn of a commit without waiting for the leader to announce it.
//!
//! A record is committed once most of the replicas in most of the regions have synced it. So the
//! leader tells the other regions when its own has, and the replicas there tell each other. In a
//! group of three the leader's word and a follower's own disk are enough.

use meridian_model::{Index, Peer, Region};
use meridian_protocol::{Effect, Holding, Message, SendTo, Standing};

use super::Group;

impl Group {
    pub fn on_holding(&mut self, from: Peer, holding: Holding) {
        if let Some(member) = self.members.iter_mut().find(|member| member.peer == from) {
            member.holding = member.holding.max(Some(holding));
        }
    }

    /// Commits what a quorum holds, and took in the record's own term. Returns whether that is news.
    pub(super) fn count_holdings(&mut self) -> bool {
        self.members[self.me].holding = self.holding();
        let told = self.holdings().map(|(_, holding)| holding.committed).max().unwrap_or_default();
        let held = self.regions.held(|region| self.held_in(region)).max(told);
        let (held, term) = (held.min(self.tape().head()), self.term());
        self.node.raft.raft_log.maybe_commit(held.0, term)
    }

    pub(super) fn announce_holding(&mut self, effects: &mut Vec<Effect>) {
        let (Some(news), Some(leader)) = (self.holding(), self.leader()) else { return };
        let last = self.announced.replace(news).filter(|last| last.term == news.term);
        let holds_more = last.is_none_or(|last| last.index != news.index);
        let me = self.members[self.me].peer;
        let tells_neighbours = match (me == leader, self.wide_area) {
            (true, true) => last.is_none_or(|last| last.committed != news.committed),
            // Followers are told of a commit too if they cannot have worked it out.
            (true, false) => {
                let is_news = last.is_none_or(|last| last.committed != news.committed);
                holds_more || (news.committed > news.index && is_news)
            }
            (false, _) => holds_more && me.region() != leader.region(),
        };
        let tells_others = me == leader && last.is_none_or(|last| last.region != news.region);
        for member in self.members.iter().filter(|member| member.peer != me) {
            let is_neighbour = member.peer.region() == me.region();
            if (is_neighbour && tells_neighbours) || (!is_neighbour && tells_others) {
                effects.send(member.peer, Message::Holding(self.tape().id(), news));
            }
        }
    }

    /// Those of this term, and the region that each is from.
    fn holdings(&self) -> impl Iterator<Item = (Region, Holding)> {
        let all = self.members.iter().filter_map(|it| Some((it.peer.region(), it.holding?)));
        all.filter(|(_, holding)| holding.term == self.term())
    }

    fn held_in(&self, region: Region) -> Index {
        let told = self.holdings().filter(|(from, _)| *from == region);
        told.map(|(_, holding)| holding.region).fold(self.counted_in(region), Index::max)
    }

    /// By its members' own words.
    fn counted_in(&self, region: Region) -> Index {
        self.regions.held_in(region, |at| {
            let member = &self.members[at];
            let said = member.holding.filter(|holding| holding.term == self.term());
            let acked = self.is_led_by_me().then(|| member.led.vouched_through());
            said.map(|holding| holding.index).max(acked).unwrap_or_default()
        })
    }

    /// Only a leader knows whose boot is older than which record, so only a leader can count a
    /// replica that is not vouched for, and it does that elsewhere.
    fn holding(&self) -> Option<Holding> {
        let (term, index) = (self.term(), self.tape().synced());
        let current = index >= self.tape().base() && self.tape().term(index) == term;
        let region = self.counted_in(self.members[self.me].peer.region());
        let holding = Holding { term, index, region, committed: self.committed };
        (current && self.standing == Standing::Vouched).then_some(holding)
    }
}
