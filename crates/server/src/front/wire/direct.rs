//! An HTTP proxy may repeat a request that has run, and pass on only the repeat's refusal. So a
//! client believes that a refused call had no effect only if the answer says that no proxy had it.
//!
//! The client sends two hop-by-hop headers. A proxy must remove both (RFC 9110, section 7.6.1), and
//! the common ones remove at least one. A balancer that passes TCP through repeats nothing.

use axum::http::{HeaderMap, HeaderValue};

const DIRECT_HEADER: &str = "meridian-direct";
const HOP_HEADERS: [(&str, &str); 2] =
    [("connection", "keep-alive"), ("keep-alive", DIRECT_HEADER)];

pub(crate) fn is_direct(request: &HeaderMap) -> bool {
    HOP_HEADERS.into_iter().all(|(name, sent)| request.get(name).is_some_and(|it| it == sent))
}

pub(crate) fn mark_direct(answer: &mut HeaderMap) {
    answer.insert(DIRECT_HEADER, HeaderValue::from_static("1"));
}
