//! A gateway, with the callers who wait on it.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Request};
use meridian_model::{Instant, Lookup};
use meridian_protocol::{Boot, Role};
use meridian_roles::gateway::{CallId, Sender};
use meridian_storage::failure::Failure;
use meridian_stores::Recipes;

use super::backlog::Backlog;
use super::{Clock, Host, Tenant};
use crate::front::{Job, Responder};
use crate::inbox::Mail;
use crate::metrics::{CallKind, CallMetrics};

/// How often the callers of costly reads are checked for having hung up.
const CHECK_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Gateway {
    role: meridian_roles::gateway::Gateway,
    /// The front bounds these, and the role finishes each by its timeout.
    callers: Lookup<u64, (Responder, CallKind, Instant)>,
    backlog: Backlog<Responder>,
    calls: u64,
    check_at: Instant,
    clock: Clock,
    metrics: CallMetrics,
    recipes: Recipes,
}

impl Gateway {
    fn start(&mut self, now: Instant, came: Instant, request: Request, caller: Responder) {
        self.calls += 1;
        let sender = Sender { holder: caller.holder(), session: caller.session() };
        self.callers.insert(self.calls, (caller, CallKind::of(&request.call), came));
        self.role.call_as(now, CallId(self.calls), sender, request);
    }
}

impl Tenant for Gateway {
    fn open(host: &Arc<Host>, boot: Boot) -> Result<Self, Failure> {
        let cluster = Arc::clone(&host.cluster);
        let role = meridian_roles::gateway::Gateway::new(cluster, host.me, boot, host.clock.now());
        let role = role.within(host.allowance.queues().calls);
        let (clock, metrics) = (host.clock, host.turns.calls.clone());
        Ok(Self {
            role,
            callers: Lookup::default(),
            backlog: Backlog::new(),
            calls: 0,
            check_at: clock.now(),
            clock,
            metrics,
            recipes: host.recipes.clone(),
        })
    }

    fn role(&mut self) -> &mut dyn Role {
        &mut self.role
    }

    fn take(&mut self, now: Instant, mail: Mail) {
        let Mail::Call(job) = mail else { return };
        match *job {
            Job::Ping(ping) => ping.answer(),
            Job::Call(request, caller) => {
                // A log takes one import in its life, so a mistyped recipe must not use it up.
                if let Call::Import { recipe } = &request.call
                    && let Err(why) = self.recipes.open(recipe)
                {
                    self.metrics.turned_away(&request.call, Code::Invalid);
                    return caller.send(Err(Error::invalid(why)));
                }
                let session = caller.session();
                if let Some((request, caller)) = self.backlog.offer(now, session, request, caller) {
                    self.start(now, now, request, caller);
                }
            }
        }
    }

    fn catch_up(&mut self, now: Instant) -> bool {
        for _ in 0..self.backlog.end_turn() {
            let (came, request, caller) = self.backlog.pop(now).expect("so many are waiting");
            self.start(now, came, request, caller);
        }
        !self.backlog.is_empty()
    }

    fn dispatch(&mut self) {
        let now = self.clock.now();
        if now >= self.check_at {
            self.check_at = now + CHECK_EVERY;
            let has_gone = |CallId(call)| self.callers.get(&call).is_some_and(|it| it.0.has_gone());
            self.role.drop_unwanted(now, has_gone);
        }
        for (CallId(call), answer) in self.role.finished() {
            let (caller, kind, taken) = self.callers.remove(&call).expect("a call finishes once");
            self.metrics.finished(kind, &answer, now - taken);
            caller.send(answer);
        }
    }
}
