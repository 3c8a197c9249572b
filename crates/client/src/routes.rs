//! Which gateway a request goes to.
//!
//! A client has at most one link to each region, and as a rule only the one to its own. It stays
//! with a gateway until that fails, and then takes the next; or until that stalls, and
//! [another answers sooner](crate::hedge). Each client has its own order of gateways, so those of one
//! that fails spread over all the others. A region is *down* once all its gateways have failed in
//! a row. A region that is down is still dialled, and is used again as soon as a gateway answers.
//! So is a gateway that the client prefers.
//!
//! Slow is not dead. A link that falls silent is kept while others are dialled, and its calls wait on it,
//! until one of those or the link itself answers. Dials that are taken and not answered are given ever
//! longer, so the clients of gateways that are all late together do not bury them in handshakes.
//!
//! A region that refuses as a whole is *closed*. The client keeps its link there, for the calls that
//! are still served. The others make a *detour* to another region if they may, or are [held](Hold).

use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::api::Error;
use meridian_model::{Key, limits};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::config::Gateways;
use crate::discovery::{Discovery, KnownRegion, RegionListing};
use crate::hold::Hold;
use crate::link::{Access, GatewayLink, LinkPhase, LinkTiming};
use crate::lock;
use crate::resend::is_denial;

/// How long a gateway has to answer a ping, before any backoff.
const PING_TIMEOUT: Duration = Duration::from_millis(200);
/// The pause before dialling a region that is down, before any backoff.
const REDIAL_DELAY: Duration = Duration::from_millis(30);
/// Both of those double while failures go on, this many times at most.
const MAX_DOUBLINGS: u32 = 4;
/// The time for an answer also doubles after this many dials that had none, however many gateways are left.
const UNANSWERED_PER_DOUBLING: u32 = 3;
/// A dial that a cut has swallowed must not outlast the heal by much, while calls wait for it.
const MAX_DOUBLINGS_ON_DETOUR: u32 = 2;
/// A link that served for this long before it fell silent suggests a fault, and not overload.
const STABLE_AGE: Duration = Duration::from_secs(10);
/// A link that was opened because of a refusal is not left for another until it is this old, or a
/// refusing region would have all its clients reconnecting without pause.
const MIN_LINK_AGE: Duration = Duration::from_secs(1);
/// The pause before a preferred gateway is tried again, since it may have been left for refusing.
/// It doubles each time that the client leaves again within [`STABLE_AGE`] of its return.
const FAILBACK_DELAY: Duration = Duration::from_secs(3);
/// An unused link to another region is closed after this long.
const REMOTE_LINGER: Duration = Duration::from_secs(5);
/// The pause between attempts to reach a region on a detour. In a cut, they all fail.
const DETOUR_PAUSE: Duration = Duration::from_secs(1);

/// What a call does if its region is closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfClosed {
    /// Such a region serves it, as far as is known.
    Send,
    Wait,
    Detour,
}

pub(crate) enum Way {
    Usual(GatewayLink),
    /// The call's region is closed. It makes a detour, or it is the one that tries the region again.
    WhileClosed(GatewayLink),
    /// It is not to be sent yet, because of this refusal, and should ask again at this time.
    Held(Instant, Error),
}

/// In order of preference.
pub(crate) struct RegionRoutes(Mutex<Vec<RegionRoute>>);

struct RegionRoute {
    gateways: Gateways,
    access: Access,
    home: bool,
    /// The gateway in use, or next to be dialled.
    current: usize,
    /// With the time at which it was opened.
    link: Option<(GatewayLink, Instant)>,
    /// The link that was in use until it fell silent, while no other has come up.
    silent: Option<(GatewayLink, Instant)>,
    /// The gateway that was taken when one was last left for refusing, and when.
    refuge: Option<(usize, Instant)>,
    /// Whether the first gateway is to be used whenever it answers.
    prefers_first: bool,
    /// While another gateway is in use, a link that is trying the preferred one.
    failback: Option<GatewayLink>,
    /// Returns to the preferred gateway, in a row, that soon ended in a stall or a refusal.
    failed_failbacks: u32,
    /// Links in a row that never came up. One that was given the time of several counts as so many.
    failures: u32,
    /// How many of those links were [unanswered](LinkPhase::Unanswered).
    unanswered: u32,
    /// Links in a row that came up and soon fell silent. That looks like overload, not a fault.
    silences: u32,
    hold: Option<Box<Hold>>,
    discovery: Discovery,
    known: KnownRegion,
}

impl RegionRoutes {
    pub(crate) fn new(regions: Vec<Gateways>, prefers_first: bool, access: &Access) -> Self {
        let prefers = |rank| prefers_first && rank == 0;
        let routes = regions.into_iter().enumerate().map(|(rank, gateways)| RegionRoute {
            home: rank == 0,
            current: 0,
            prefers_first: prefers(rank),
            failback: None,
            failed_failbacks: 0,
            gateways: shuffled_after(prefers(rank).into(), gateways.to_vec()),
            access: access.clone(),
            link: None,
            silent: None,
            refuge: None,
            failures: 0,
            unanswered: 0,
            silences: 0,
            hold: None,
            discovery: Discovery::default(),
            known: KnownRegion::default(),
        });
        Self(Mutex::new(routes.collect()))
    }

    /// A link to the first region that is not down.
    pub(crate) fn link(&self) -> Result<GatewayLink, Error> {
        match self.way(None, 0, IfClosed::Send)? {
            Way::Usual(link) | Way::WhileClosed(link) => Ok(link),
            Way::Held(_, why) => Err(why),
        }
    }

    /// A call's region is that of the gateway `pinned_to`; or else the first that is not down, after
    /// skipping `failovers` such regions.
    pub(crate) fn way(
        &self,
        pinned_to: Option<&str>,
        failovers: usize,
        if_closed: IfClosed,
    ) -> Result<Way, Error> {
        let mut routes = lock(&self.0);
        routes.iter_mut().for_each(RegionRoute::update);
        if let Some(regions) = routes.iter_mut().find_map(RegionRoute::discover) {
            routes.iter_mut().for_each(|route| route.revise(&regions));
        }
        let chosen = match pinned_to {
            Some(address) => routes.iter().position(|route| route.has(address)),
            None => {
                let up = (0..routes.len()).filter(|rank| !routes[*rank].is_down());
                let least_tried = || (0..routes.len()).min_by_key(|rank| routes[*rank].rounds());
                up.cycle().nth(failovers).or_else(least_tried)
            }
        };
        let chosen = chosen
            .ok_or_else(|| Error::invalid("the client knows no gateway that could take this"))?;
        if let Access::Unusable(error) = &routes[chosen].access {
            return Err((**error).clone());
        }
        for preferred in routes[..chosen].iter_mut().filter(|route| route.is_down()) {
            preferred.dial();
        }
        if if_closed == IfClosed::Send || routes[chosen].hold.is_none() {
            return Ok(Way::Usual(routes[chosen].dial().clone()));
        }
        let is_allowed = |rank: &usize| *rank == chosen || if_closed == IfClosed::Detour;
        let mut next_look = Instant::now() + limits::TIMEOUT;
        for rank in (0..routes.len()).filter(is_allowed) {
            let route = &mut routes[rank];
            if route.hold.as_mut().is_none_or(|hold| hold.take_turn()) {
                return Ok(Way::WhileClosed(route.dial().clone()));
            }
            next_look =
                route.hold.iter().map(|hold| hold.next_look()).fold(next_look, Instant::min);
        }
        let why = routes[chosen].hold.as_ref().expect("it was checked above").why.clone();
        Ok(Way::Held(next_look, why))
    }

    /// Returns once `link` is silent, and the call that waits on it can be sent on one that is up. The
    /// other arguments are as for [`Self::way`].
    pub(crate) async fn find_better(&self, link: &GatewayLink, is_pinned: bool, failovers: usize) {
        let pinned_to = Some(&**link.address()).filter(|_| is_pinned);
        let dial = async || loop {
            let Ok(Way::Usual(other)) = self.way(pinned_to, failovers, IfClosed::Send) else {
                return;
            };
            if other.is(link) {
                // It has just been heard from, and that ends this search.
                return std::future::pending().await;
            } else if other.reserve().await.as_ref().map_or_else(is_denial, |_| true) {
                return;
            }
        };
        loop {
            link.until_silent(true).await;
            tokio::select! {
                biased;
                () = link.until_silent(false) => lock(&self.0).iter_mut().for_each(RegionRoute::update),
                // Boxed, to keep the future small for the calls that are on time.
                () = Box::pin(dial()) => return,
            }
        }
    }

    /// Notes a refusal that every gateway of the link's region would give.
    pub(crate) fn on_closed(&self, link: &GatewayLink, pause: Duration, why: &Error) {
        self.change_hold(link, |hold| *hold = Some(Hold::new(pause, why.clone()).into()));
    }

    /// Notes that the link failed a call that was sent [`Way::WhileClosed`].
    pub(crate) fn on_unreachable(&self, link: &GatewayLink, why: &Error) {
        let new = || Hold::new(DETOUR_PAUSE, why.clone()).into();
        self.change_hold(link, |hold| _ = hold.get_or_insert_with(new));
    }

    /// Notes that the link's region has taken a call that was sent [`Way::WhileClosed`].
    pub(crate) fn on_open(&self, link: &GatewayLink) {
        self.change_hold(link, |hold| *hold = None);
    }

    fn change_hold(&self, link: &GatewayLink, change: impl FnOnce(&mut Option<Box<Hold>>)) {
        if let Some(route) = lock(&self.0).iter_mut().find(|route| route.has(link.address())) {
            change(&mut route.hold);
        }
    }

    /// The holder of the client's token, to whom its ids belong.
    pub(crate) fn holder(&self) -> Option<Key> {
        lock(&self.0).first()?.access.holder()
    }

    /// Calls in progress finish on the links that they have.
    pub(crate) fn set_access(&self, access: &Access) {
        for route in lock(&self.0).iter_mut() {
            (route.access, route.link, route.failures) = (access.clone(), None, 0);
            (route.failback, route.silent, route.unanswered) = (None, None, 0);
        }
    }

    /// Moves on from a gateway that refuses. False if its region has no other to try just now.
    ///
    /// A link that `is_misdirected` is left even if there is no other address, since that may be a
    /// balancer's.
    pub(crate) fn leave(&self, link: &GatewayLink, is_misdirected: bool) -> bool {
        let mut routes = lock(&self.0);
        let Some(route) = routes.iter_mut().find(|route| route.has(link.address())) else {
            return false;
        };
        match &route.link {
            Some((current, _)) if current.is(link) => {
                let has_another = route.gateways.len() > 1 || is_misdirected;
                let is_new = |(gateway, since): (usize, Instant)| {
                    gateway == route.current && since.elapsed() < MIN_LINK_AGE
                };
                let leave = has_another && !route.refuge.is_some_and(is_new);
                if leave {
                    route.count_failback();
                    route.move_on();
                    route.refuge = Some((route.current, Instant::now()));
                } else if has_another {
                    // Two in a row have refused. Many may be leaving, and the list says which stay.
                    route.discovery.ask_now(link.address(), &route.access, route.gateways.len());
                }
                leave
            }
            _ => true,
        }
    }

    /// Whether the client has yet to find a better link to its region.
    pub(crate) fn is_current(&self, link: &GatewayLink) -> bool {
        lock(&self.0).iter().any(|route| route.keeps(link))
    }

    /// Opens a link to another gateway of the same region, if there is one and that `is_allowed`.
    /// The gateway is chosen at random, so that a stalled gateway's clients spread over all the
    /// others.
    pub(crate) fn dial_another(
        &self,
        link: &GatewayLink,
        is_allowed: impl FnOnce() -> bool,
    ) -> Option<GatewayLink> {
        let routes = lock(&self.0);
        let route = routes.iter().find(|route| route.uses(link))?;
        let count = route.gateways.len();
        (count > 1 && is_allowed()).then(|| {
            let other = (route.current + rand::random_range(1..count)) % count;
            GatewayLink::open(route.gateways[other].clone(), route.access.clone(), route.timing(0))
        })
    }

    /// Replaces `stalled` with `spare`, unless the client has left `stalled` already.
    pub(crate) fn switch(&self, stalled: &GatewayLink, spare: GatewayLink) {
        let mut routes = lock(&self.0);
        let Some(route) = routes.iter_mut().find(|route| route.keeps(stalled)) else { return };
        route.count_failback();
        let chosen = route.gateways.iter().position(|gateway| gateway == spare.address());
        if let Some(chosen) = chosen {
            route.take_up(chosen, (spare, Instant::now()));
        }
    }
}

fn shuffled_after(fixed: usize, mut gateways: Vec<Arc<str>>) -> Gateways {
    gateways[fixed..].shuffle(&mut rand::rng());
    gateways.into()
}

impl RegionRoute {
    fn has(&self, address: &str) -> bool {
        self.gateways.iter().chain(&self.known.ever_listed).any(|gateway| **gateway == *address)
    }

    fn discover(&mut self) -> Option<Vec<RegionListing>> {
        let (link, _) = self.link.as_ref().filter(|(link, _)| link.phase() == LinkPhase::Up)?;
        self.discovery.poll(link.address(), &self.access, self.gateways.len())
    }

    /// It leaves a gateway that is about to stop. Calls in progress finish there.
    fn revise(&mut self, regions: &[RegionListing]) {
        let revised = self.known.revise(&self.gateways, regions);
        let current = revised.iter().position(|it| *it == self.gateways[self.current]);
        self.prefers_first &= revised[0] == self.gateways[0];
        self.link.take_if(|_| current.is_none());
        self.current = current.unwrap_or_else(|| rand::random_range(0..revised.len()));
        let kept = revised.iter().take_while(|it| self.gateways.contains(it)).count();
        self.gateways = shuffled_after(kept, revised);
    }

    fn uses(&self, link: &GatewayLink) -> bool {
        self.link.as_ref().is_some_and(|(current, _)| current.is(link))
    }

    fn keeps(&self, link: &GatewayLink) -> bool {
        self.link.iter().chain(&self.silent).any(|(kept, _)| kept.is(link))
    }

    /// How many times every gateway has failed since one last answered.
    fn rounds(&self) -> u32 {
        self.failures / self.gateways.len() as u32
    }

    fn is_down(&self) -> bool {
        self.rounds() > 0
    }

    /// Counts a link that has closed, and moves on to the next gateway.
    fn update(&mut self) {
        self.hold.take_if(|hold| hold.has_lapsed());
        self.review_silent_link();
        let Some((link, opened)) = &self.link else { return };
        match link.phase() {
            LinkPhase::Dialling => {}
            LinkPhase::Up => {
                (self.failures, self.unanswered, self.silent) = (0, 0, None);
                if self.prefers_first && self.current != 0 {
                    self.try_failback();
                }
            }
            LinkPhase::Unused => (self.link, self.failures, self.unanswered) = (None, 0, 0),
            phase @ (LinkPhase::Unreachable | LinkPhase::Unanswered) => {
                let is_unanswered = phase == LinkPhase::Unanswered;
                let turns = if is_unanswered { 1 << self.slowness_in_first_round() } else { 1 };
                self.failures = self.failures.saturating_add(turns);
                self.unanswered = self.unanswered.saturating_add(is_unanswered.into());
                self.move_on();
            }
            phase @ (LinkPhase::Silent | LinkPhase::Broken) => {
                let silences = self.silences + u32::from(phase == LinkPhase::Silent);
                self.silences =
                    if opened.elapsed() < STABLE_AGE { silences.min(MAX_DOUBLINGS) } else { 0 };
                self.failures = 1;
                if phase == LinkPhase::Broken {
                    self.discovery.hasten();
                } else {
                    self.silent = self.link.take();
                }
                self.move_on();
            }
        }
    }

    /// Goes back to the silent link if that has been heard from before any other has come up.
    fn review_silent_link(&mut self) {
        let Some((link, opened)) = self.silent.take_if(|it| it.0.phase() != LinkPhase::Silent)
        else {
            return;
        };
        let is_replaced = self.link.as_ref().is_some_and(|it| it.0.phase() == LinkPhase::Up);
        let place = self.gateways.iter().position(|it| it == link.address());
        if let Some(place) = place.filter(|_| link.phase() == LinkPhase::Up && !is_replaced) {
            self.take_up(place, (link, opened));
        }
    }

    /// Goes on with a link that is up, to the gateway at this `place`.
    fn take_up(&mut self, place: usize, link: (GatewayLink, Instant)) {
        (self.current, self.silent) = (place, None);
        self.link.replace(link).inspect(|(dial, _)| dial.cancel_dial());
    }

    /// How often the next dial's time doubles for the unanswered ones before it, until the region is down.
    /// The dials of that round take no longer in all than one of the usual length for each gateway would.
    fn slowness_in_first_round(&self) -> u32 {
        let left = (self.gateways.len() as u32).saturating_sub(self.failures);
        self.slowness().min(left.max(1).ilog2())
    }

    fn slowness(&self) -> u32 {
        (self.unanswered / UNANSWERED_PER_DOUBLING).min(MAX_DOUBLINGS)
    }

    /// Goes back to the preferred gateway once it answers. No call waits to find that out.
    fn try_failback(&mut self) {
        match self.failback.take().map(|failback| (failback.phase(), failback)) {
            Some((LinkPhase::Dialling, failback)) => self.failback = Some(failback),
            Some((LinkPhase::Up, failback)) => {
                (self.current, self.link) = (0, Some((failback, Instant::now())))
            }
            _ => {
                let delay = FAILBACK_DELAY * (1 << self.failed_failbacks);
                let timing = LinkTiming { delay, timeout: PING_TIMEOUT, linger: None };
                let address = self.gateways[0].clone();
                self.failback = Some(GatewayLink::open(address, self.access.clone(), timing));
            }
        }
    }

    /// Before the client leaves a gateway that has stalled or refused.
    fn count_failback(&mut self) {
        if self.current == 0 {
            let is_soon = self.link.as_ref().is_some_and(|(_, since)| since.elapsed() < STABLE_AGE);
            self.failed_failbacks =
                if is_soon { (self.failed_failbacks + 1).min(MAX_DOUBLINGS) } else { 0 };
        }
    }

    fn move_on(&mut self) {
        self.link = None;
        self.current = (self.current + 1) % self.gateways.len();
    }

    /// For a link that is dialled after every gateway has failed `rounds` times.
    fn timing(&self, rounds: u32) -> LinkTiming {
        let slowness = if rounds == 0 { self.slowness_in_first_round() } else { self.slowness() };
        // Another region is further away.
        let doublings = rounds.max(slowness) + self.silences + u32::from(!self.home);
        let is_detour = !self.home && self.hold.is_some();
        let most = if is_detour { MAX_DOUBLINGS_ON_DETOUR } else { MAX_DOUBLINGS };
        LinkTiming {
            delay: if rounds == 0 { Duration::ZERO } else { REDIAL_DELAY * (1 << (rounds - 1)) },
            timeout: PING_TIMEOUT * (1 << doublings.min(most)),
            linger: (!self.home).then_some(REMOTE_LINGER),
        }
    }

    fn dial(&mut self) -> &GatewayLink {
        let timing = self.timing(self.rounds().min(MAX_DOUBLINGS));
        let address = &self.gateways[self.current];
        let open =
            || (GatewayLink::open(address.clone(), self.access.clone(), timing), Instant::now());
        &self.link.get_or_insert_with(open).0
    }
}
