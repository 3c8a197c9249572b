//! A call that asks for nothing but the stamp that every answer has.

use meridian_model::api::Reply;

use super::{Context, Event, Machine, Phase, Step};

pub(super) struct Stamp;

impl Machine for Stamp {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        let is_ready =
            matches!(event, Event::Start) && !cx.region.await_replay(cx.now, cx.call.id)?;
        Ok(is_ready.then_some(Reply::Stamp))
    }

    fn phase(&self) -> Phase {
        Phase::Region
    }

    fn stop(&self, _: &mut Context) {}
}
