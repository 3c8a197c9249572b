# Searches whose caller had gone kept a gateway's core busy

An independent test under stress found it.

**How it showed.** A hundred searches had a page token of 2 MB and an `at_time` 100 s ahead, and their caller hung up. The gateway then used a whole core.

**Cause.** A call that waits is started again at each fold, and each start decoded its token twice. The token counted for no memory, and only calls with a costly query were dropped when their callers went.

**Fix.** A token is decoded when its call arrives, and counts against the gateway's memory. Any read that waits is dropped once its caller has gone.

**Test.** `a_read_that_waits_for_its_time_ends_when_its_caller_has_gone`, in `crates/roles/tests/gateway/memory.rs`. No test counts the decodings.

**Cost.** None.
