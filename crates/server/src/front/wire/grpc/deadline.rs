//! Reads the deadline that gRPC libraries send with a call.

use std::time::Duration;

use axum::http::HeaderMap;

/// The gateway gives up this much before the caller, or a tenth of the time if that is less. So its
/// answer, which says whether the call had any effect, still arrives.
const MARGIN: Duration = Duration::from_millis(200);

/// A deadline that is missing or malformed sets no limit.
pub(super) fn time_to_answer(headers: &HeaderMap) -> Duration {
    let timeout = headers.get("grpc-timeout").and_then(|it| parse(it.to_str().ok()?));
    timeout.map_or(Duration::MAX, |timeout| timeout - MARGIN.min(timeout / 10))
}

fn parse(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3_600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_unit_is_read_and_anything_else_is_no_deadline() {
        let millis = |text| parse(text).map(|it| it.as_millis());
        let read = ["1H", "2M", "3S", "4m", "5000u", "6000000n"].map(millis);
        assert_eq!(read, [3_600_000, 120_000, 3_000, 4, 5, 6].map(Some));
        assert_eq!(["", "S", "7", "-1S", "1s", "99999999999H"].map(millis), [None; 6]);
    }
}
