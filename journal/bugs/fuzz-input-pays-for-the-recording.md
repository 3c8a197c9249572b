# The fuzz test of JSON failed now and then

## How it showed
On a busy machine, a read of two entities "took 48288114 bytes". Run by itself, the test failed every time.

## Cause
The targets share a recording, which is made on first use. The others make it for their seeds. This one made it inside its first measured input, if no other thread had begun to.

## Fix
It makes the recording before any input is measured. The limit and the inputs are the same.

## Test
`cargo test -p meridian-fuzz --test mutations json`.

## Cost
None.
