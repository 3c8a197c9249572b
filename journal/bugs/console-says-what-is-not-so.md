# The console and `status` said things that were not so

An independent test of the console found these in `meridian demo`. One more is [still open](status-misses-slow-disks.md).

| how it showed | cause | fix |
|---|---|---|
| Seen from inside a partition, stale stores were "caught up", and the global position went back. `status` gave their lag as 0. | Lag was measured from the furthest hub that had answered, which was the region's own. | The head counts as known only if an open region has answered, or every region has. Otherwise lags are unknown, and `status` says "or later". |
| A region that was catching up was headlined as a severe stall, with advice to restart leaders. | Its work had been undecided since the cut, and nothing explained that. | While the merger's leader has its blocks ready to fold, that is a detail of "is catching up". A first fix asked only whether the leader listed a merge, and so hid the stall of a region whose disks hung. The old headline can still show for a moment at either end of a merge. |
| `5 ` as a bound, or `held ` as a value, found nothing. Nor did `1,000` or `05`. | They were sent as text. | Terms are trimmed. A bound that only looks like a number is refused, unless it is in quotes. |
| The Stream card said that a removed entity had never been set, and showed an earlier write in place of a removal. | It went by the versions of the attributes that were left. | It also goes by the last change in the entity's history. |
| A write that lost by its `as_of` was shown as the last setting. | Nothing marked it. | The Stream and Archive cards name the attributes for which it lost. |
| A tab that had been hidden showed a green "Healthy" for 3 s, and a look-up had no age. | A hidden page asks for nothing. | It is faded until the next overview. A look-up gives its time. |
| `<td>42</td>` among the words was refused as a comparison. | `>4` looks like one. | Tags are left out of that test. |
| Filled fields had no labels, the look-up form was wider than a phone, an empty search and a dead node gave raw errors, and two texts touched their neighbours. | | Each was mended. |

A key with a space at either end is still looked up as it was typed, since it is a valid key. The page shows it in quotes.

## Tests
The first two rows have tests in [`advice.rs`](../../crates/admin/tests/scale/advice.rs), and the rest in [`test_console_claims.py`](../../testing/interop/test_console_claims.py). The spacing of the two texts has none.

## Cost
The Stream card now waits for the archive's answer. A region's `lag` in `status --json` is `null` where it was a false 0.
