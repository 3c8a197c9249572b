# A token that may only read an entity stops its chain

## How it showed
An independent test of the guards named a hot entity and a key of its own in pipelined reads, with a token that could write only the second. The entity's writers fell from 150 commits a second to under 10.

## Cause
A read stayed pipelined if its token could write any of its entities. Only the gateway knows which one is hot, and it did not know the token's rights.

## Fix
The gateway is told what each caller may write. A read joins a chain only if that covers the hot entity.
Tokens that may write the entity can still slow its chain by reading and not writing, as they could by writing it.

## Test
`only_a_caller_who_may_write_the_hot_entity_waits_in_its_chain`, in `crates/roles/tests/gateway/turns.rs`.

## Cost
A pipelined read or a transaction copies its token's prefixes, unless it may write every key.
