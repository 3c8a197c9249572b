# page-tokens-show-ordinals

## How it showed
A token that may write a key, but not read it, could tell from a search's page tokens whether that key had been indexed before.

## Cause
A page token holds the last hit's ordinal, under only a checksum. Ordinals count every entity of the shard, whoever may read it.

## Not fixed yet
Nothing was tried. The token should hold the last hit's key, and the index should look up its ordinal after checking that the key is within the search's scope.
That needs no secret. It changes the `page-token` and `peer` formats.

## Test
`crates/roles/tests/gateway/positions.rs`, `a_page_token_gives_no_sign_of_what_else_is_indexed`, which is expected to fail.

## Cost
None so far.
