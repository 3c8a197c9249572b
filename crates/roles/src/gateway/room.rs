//! Which of the region's groups have no room on their disks.
//!
//! A leader's denial comes too late for `refused`, which promises that nothing was sent. So the
//! hubs say beforehand what is full, and their last word stands when a full disk has stopped them.

use meridian_model::api::Error;
use meridian_model::{Cluster, Instant, Lane, Stripe};
use meridian_protocol::{Bulletin, Room};

use super::unavailable;
use super::view::BULLETIN_LIFE;

#[derive(Clone, Default)]
struct Word {
    heard: Instant,
    hub: Room,
    stripes: Vec<Room>,
}

/// What each hub last said.
pub(super) struct Rooms(Vec<Word>);

impl Rooms {
    pub(super) fn new(cluster: &Cluster) -> Self {
        Self(vec![Word::default(); cluster.lanes().len()])
    }

    pub(super) fn on_bulletin(&mut self, now: Instant, lane: Lane, bulletin: &Bulletin) {
        self.0[lane.index()] =
            Word { heard: now, hub: bulletin.room, stripes: bulletin.stripe_room.clone() };
    }

    /// For a write to `stripe`, or with `None` for a proposal. Both need the sequencer.
    pub(super) fn require(&self, stripe: Option<Stripe>) -> Result<(), Error> {
        if self.have_room(stripe) {
            return Ok(());
        }
        Err(unavailable("this region's disks have no room for more writes"))
    }

    pub(super) fn have_room(&self, stripe: Option<Stripe>) -> bool {
        let latest = self.0.iter().map(|word| word.heard).max().unwrap_or_default();
        let is_current = |word: &Word| latest - word.heard < BULLETIN_LIFE;
        let sequencer = Room::of_group(self.0.iter().map(|word| (word.hub, is_current(word))));
        // One hub may be going by old news from a replica that it cannot hear.
        let is_full = |stripe: Stripe| {
            let mut said = self.0.iter().filter(|word| is_current(word));
            said.all(|word| word.stripes.get(stripe.index()).is_some_and(|it| *it != Room::Ample))
        };
        sequencer == Room::Ample && !stripe.is_some_and(is_full)
    }
}
