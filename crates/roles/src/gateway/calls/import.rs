//! An import: one proposal, which only an empty log accepts. It needs no admission.

use meridian_model::Outcome;
use meridian_model::api::Reply;
use meridian_protocol::CorrelationId;
use meridian_protocol::records::Command;

use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::admission::ChangeWork;
use crate::gateway::log::Logged;
use crate::gateway::region::{Intent, Needs};

pub(super) enum Import {
    Unsent { recipe: String },
    Submitted(CorrelationId),
}

impl Machine for Import {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        let needs = Needs { intent: Intent::Propose, ..Needs::default() };
        match (&mut *self, event) {
            (Self::Unsent { recipe }, Event::Start) => {
                let Some(_) = cx.catch_up(&needs)? else { return Ok(None) };
                cx.call.proceeded = cx.now;
                let command = (None, Command::Import { recipe: std::mem::take(recipe) });
                let payload =
                    cx.log.proposal(command, None, (0, Some(cx.call.deadline)), cx.region.view());
                *self = Self::Submitted(cx.submit(payload, &ChangeWork::default())?);
            }
            (Self::Submitted(id), Event::Logged(Logged::OverBudget(_))) => {
                cx.log.resubmit(cx.now, *id, cx.region.view());
            }
            (
                Self::Submitted(_),
                Event::Logged(Logged::Certified(Outcome::Committed { position })),
            ) => {
                cx.cover(position);
                return Ok(Some(Reply::Import { position }));
            }
            _ => {}
        }
        Ok(None)
    }

    fn phase(&self) -> Phase {
        if let Self::Submitted(id) = *self { Phase::Log(id) } else { Phase::Region }
    }

    fn stop(&self, cx: &mut Context) {
        if let Self::Submitted(id) = *self {
            cx.log.cancel(id);
        }
    }

    fn is_change(&self) -> bool {
        true
    }
}
