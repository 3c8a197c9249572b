# A repeated command with an `--id` of the user's own exited with 1, though it had run

## How it showed

An independent test of the clients and connectors lost the answer to an `add`, and repeated the command while the node was down. It said `refused` and exited with 1, which means no effect.

## Cause

A request began in doubt only if the command had made its id.

## Fix

Every given id is in doubt, as a saved one is in the libraries, whether it comes by `--id` or in the JSON. One with a stamp is also looked for in the stream when it is too old.

## Test

`test_the_command_follows_the_table` in `testing/interop/test_doubt.py`.

## Cost

The first use of such an id also exits with 4 when it is refused, since the command cannot know that it is the first.
