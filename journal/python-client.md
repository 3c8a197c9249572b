# The Python client speaks HTTP, from one core

**HTTP and JSON,** because that needs one pure-Python dependency and no generated code. It is slower than gRPC would
be; we did not build that. A call is a generator that yields "send this" and "wait", so the rules for resends and
reruns are written once, and the blocking and asyncio clients only carry out the steps.

**Bookmarks could not be joined.** The Rust client looks inside them. With opaque strings, keeping only the latest
loses one of two writes that overlapped. Gateways now take several with commas between them, and answer with one, so
a client holds no more than it had calls in progress.

**Slow or dead?** The Rust client pings on its one connection. A blocking HTTP call cannot, so after a second it gives
up, asks `/livez`, and either moves on or sends again and waits to the end. A slow call is therefore sent twice.
That probe had 0.4 s, so a gateway that was far enough away was always dead. Its time now doubles whenever a whole region has failed the call.

**What the fault test found.** With its home region cut off, a client committed abroad, and then could never read again:
its bookmark was ahead of home, whose gateway held each read until the timeout instead of refusing it. A read that is
kept waiting now goes to the next region.
