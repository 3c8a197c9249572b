//! The headers with which an HTTP call or a unary gRPC call takes part in
//! [shedding](meridian_model::shedding).

use axum::http::{HeaderMap, HeaderValue};
use meridian_model::api::Error;
use meridian_model::shedding::{Level, Stage, Ticket};

const LEVEL_HEADER: &str = "meridian-level";
const DRAW_HEADER: &str = "meridian-draw";
const STAGE_HEADER: &str = "meridian-transaction";

pub(crate) fn ticket(request: &HeaderMap) -> Result<Ticket, Error> {
    let stage = match request.get(STAGE_HEADER).map(HeaderValue::as_bytes) {
        None => Stage::Unmarked,
        Some(b"first") => Stage::First,
        Some(b"later") => Stage::Later,
        Some(_) => return Err(Error::invalid(format!("`{STAGE_HEADER}` is `first` or `later`"))),
    };
    let number = |it: &HeaderValue| it.to_str().ok()?.parse().ok();
    // What is no number gets the same error as one that is too large.
    Ticket::new(stage, request.get(DRAW_HEADER).map(|it| number(it).unwrap_or(u64::MAX)))
}

pub(crate) fn tell(level: Option<Level>, answer: &mut HeaderMap) {
    if let Some(level) = level {
        let value = level.to_string().try_into().expect("it has only digits and commas");
        answer.insert(LEVEL_HEADER, value);
    }
}
