# page-tokens-show-ordinals

## How it showed
A token that may write a key, but not read it, could tell from a search's page tokens whether that key had been indexed before.

## Cause
A page token held the last hit's ordinal, under only a checksum. Ordinals count every entity of the shard, whoever may read it.

## Fix
The token holds the last hit's key, which its caller has just been given, and the index looks up that key's ordinal. A forged key outside the search's scope is not looked up, and has no hits after it.
That needs no secret.

The order of the hits still shows which of the keys that a token may read was indexed first.

## Test
`crates/roles/tests/gateway/positions.rs`, `a_page_token_gives_no_sign_of_what_else_is_indexed`. `crates/stores/tests/index/main.rs` tries forged keys.

## Cost
A token is longer by its key. A later page waits for the index to finish the step that it is applying. `page-token` and `peer` have new versions.
