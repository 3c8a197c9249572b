# A busy archive passed for a gap

## How it showed
An independent test of the connectors found it. A connector with 64 shares was stopped for over five minutes during its snapshot. It then failed with "Meridian no longer has what comes next", though the gateway still served every saved page.

## Cause
All of the shares asked the archive at once, with two seconds each. The gateway turned a timeout there into `too_old`, and the Java client gave up the snapshot at the first such answer.

## Fix
The gateway answers `refused`, so a watch keeps its page and asks again with a longer timeout. The connector needed no change, since it waits out every refusal.

## Test
`a_scan_goes_to_the_archive_once_the_regions_own_copy_has_dropped_its_position` in `crates/roles/tests/gateway/retention.rs`. The case that first showed it takes seven minutes, so it is not in CI; it was run once more, and the snapshot ended.

## Cost
A snapshot that the archive is too slow for now waits, and shows as lag.
