# An erasure of a misspelled key said "erased"

**Found by** an independent trial as a new user.

**How it showed.** A key with a trailing space got the same answer as a real one, and the person stayed.

**Cause.** The command counted the keys that it was given.

**Fix.** It reads the keys first, and warns of those that no entity has. It still erases them, since a removed entity has a history, and an erasure must not depend on the right to read.

**Tests.** `test_an_erasure_names_the_keys_that_no_entity_had`, in `testing/interop/test_erasure_status.py`.

**Cost.** One read for each hundred keys.
