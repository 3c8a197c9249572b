//! A hub goes by the log's edition from the tick in which it learns of it.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::{Amendment, Change, ClusterFile};
use meridian_model::*;
use meridian_protocol::disk::RecoveredDisk;
use meridian_protocol::*;
use meridian_roles::{Hub, RoleBudget};

const BOOT: BootId = BootId(1);
const GATEWAY: Peer = Peer::Gateway { region: Region(0), number: 0 };
const TODAY: Date = Date::from_micros(1_800_000_000_000_000);
/// A gateway is due progress in every tick.
const TICK: Duration = timing::HEARTBEAT;

struct LoneHub {
    hub: Hub,
    now: Instant,
}

impl LoneHub {
    /// Runs one tick with a date that leads by so much. Returns its effects, once its writes are synced.
    fn tick(&mut self, lead: Duration) -> Vec<Effect> {
        self.now = self.now + TICK;
        let subscribe = Message::Subscribe(Subscription::default());
        let mut effects = Vec::new();
        for input in [
            Input::Message { from: GATEWAY, message: subscribe },
            Input::Date(TODAY + (self.now - Instant::ZERO) + lead),
            Input::Tick,
        ] {
            self.hub.step(self.now, input, &mut effects);
        }
        for effect in &effects {
            if let Effect::Write { sync: Some(sync), .. } = effect {
                self.hub.step(self.now, Input::Synced(*sync), &mut Vec::new());
            }
        }
        effects
    }

    /// Returns the new configuration, and the effects of the tick that announced it.
    fn amend(&mut self, cluster: &Cluster, change: Change) -> (Arc<Cluster>, Vec<Effect>) {
        let amendment = Amendment { expects: cluster.version(), changes: vec![change] };
        let announced = (0..50).find_map(|_| {
            self.hub.step(self.now, Input::Amend(amendment.clone()), &mut Vec::new());
            let effects = self.tick(Duration::ZERO);
            let next = effects.iter().find_map(|effect| match effect {
                Effect::Configured(next) => Some(Arc::clone(next)),
                _ => None,
            });
            next.map(|next| (next, effects))
        });
        announced.expect("it commits")
    }
}

#[test]
fn progress_has_the_doubtful_times_in_the_tick_that_brings_edition_2() {
    let file = ClusterFile::example(ClusterId(1), &["east"], 1, 1);
    let cluster = Arc::new(Cluster::new(ClusterFile { edition: Edition::OLDEST, ..file }).unwrap());
    let (me, now) = (Peer::Hub { region: Region(0), lane: Lane(0) }, Instant::ZERO);
    let budget = RoleBudget { has_certifier_thread: false, ..RoleBudget::default() };
    let hub = Hub::new(Arc::clone(&cluster), me, BOOT, RecoveredDisk::empty(), budget, now);
    let mut lone = LoneHub { hub, now };
    lone.hub.step(now, Input::Admin(AdminCommand::Bootstrap(BOOT)), &mut Vec::new());
    for lead in [0, 3_600, 0].map(Duration::from_secs) {
        (0..30).for_each(|_| drop(lone.tick(lead)));
    }
    let (cluster, _) = lone.amend(&cluster, Change::RequireEdition(Edition::SECOND));
    let (_, effects) = lone.amend(&cluster, Change::WriteEdition(Edition::SECOND));
    let has_doubts = effects.iter().filter_map(|effect| match effect {
        Effect::Send { message: Message::Progress(_), .. } => Some(false),
        Effect::Send { message: Message::ProgressWithDoubts(..), .. } => Some(true),
        _ => None,
    });
    assert_eq!(Vec::from_iter(has_doubts), [true]);
}
