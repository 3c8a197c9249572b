# Leads that nobody has followed

Independent tests of the fixes left these. Each comes from reading the code, unless it says that it was seen.

## These could lose data or give a wrong answer
- Tables in PostgreSQL that are published again by hand, with no new subscription, may give a subscriber wrong rows. The guide warns of it.

## These could stop progress
- After three of about eight mended cuts, with TLS and relays that drop bytes, `status` called links broken or slow for 23 to over 40 s. Calls were answered. It was seen again in 3 of 18 cuts on a busy machine, for about 10 to 35 s. In the two that were measured no relay had more than 4 KiB unread, so it is no backlog there; their delay was not measured. Mostly, one or two nodes had no good link to any of the returning region's. Once it ended within 3 s of the clients' pausing.
- Verdicts once waited 5 s while 0.2.0 was being upgraded beside a killed node.
- On starved cores, one region's stripes reached terms 42 and 50 with no node killed.
- If a cut-off region restarts whole and is vouched for, its gateways may get no date, and refuse `at_time` until it rejoins.
- Behind nginx's limit of 1 MB, a larger Python write may stay `Unknown`.

## These could mislead an operator
- Seen: for a folder that is kept, or a role that does not close, `status` has a repair's heading and advice. Its detail is right.
- Seen: a spool that is already left over goes at the next change of configuration, and not at a start.
- Seen: `status` says only "starting or stuck" when a publication that the node's role does not own has stopped a copy in PostgreSQL.
- Only the node's log names an old folder whose manifest cannot be read.
- The same `localhost` URL on two machines is taken for one schema.
- A command that falls back on the cluster file's nodes takes their configuration, even if it remembers a later one.
