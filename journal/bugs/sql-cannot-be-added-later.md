# After any change, a copy in PostgreSQL cannot be added

## How it showed
An independent test of PostgreSQL and S3 ran `index add`, and then added a SQL node as the guide says. Nothing happened, and the node only logged that it was not wanted.

## Cause
After the first change, nodes come from the log's configuration and not from the file. `node add` cannot give a node a database.

## Fix
`node add --postgres URL` gives the new nodes an empty copy of each key-value shard that serves, and waits until they are filled. Rows are numbered by their shard's place in its set, so this works after a reshard too.
`node remove` hands a copy to another node of its schema. With none left, the steward drops it, once the region has a whole copy in a folder. So a copy gets another URL by adding one and removing the other.

## Test
`test_a_copy_is_added_after_another_change` and `test_a_copy_gives_way_to_one_in_another_schema`, in `testing/interop/test_postgres_upkeep.py`. The first used to edit the cluster file, as the guide then said.

## Cost
Two more kinds of change, which are refused until edition 2 is written.
