# One id, one request; and a quota of ids for each token

An independent review found two faults in the tables that remember outcomes. A different request under a used id got the first one's
answer, and was dropped. And 68 small transactions, each declined with 2 MB of values, filled the judges' table: every transaction in
every region then ended `unknown`, across a restart, while `status` said "Healthy". We repeated that before changing anything.

## Telling a resend from another request

- *Keep the request.* It may be 2 MiB.
- *Hash it at each replica.* Nine times the work, and the judge sees it with a fence and evidence that may differ between sends.
- *xxh3, which we have.* It is not made to resist somebody who wants a collision.
- *Chosen: eight bytes of SHA-256, once, at the gateway.* It took 1.1 µs for a write of ten attributes and 300 bytes (best of 200 rounds on a busy
  machine), or 0.3 cores at 250,000 a second. Each write in the log grows by nine bytes, with its quota, of which eight do not compress. Ids belong
  to a holder and are hashed too, so whoever found a collision could deceive only itself, once.

The kind of ack is left out, since a resend that asks for another gets a true answer to that. Read positions are in.

A stripe says `invalid` only once the first write has committed. Until then it defers: the first may be lost with its leader, and a copy
of the second could then run after its caller was told that it had no effect.

## Small outcomes

Leaving out values is not enough. A conflict repeats its key, and a rejection could list 2 MiB of keys.

- *Remember conflicts as places in the request.* A read of a whole entity does not name its attributes, and there may still be thousands.
- *Give a resend a shorter list than the first answer.* The promise says that it gets the same conflicts.
- *Chosen: stop every list at 4 KiB of names,* the first too, and remember values only up to 1 KiB. An outcome is then about 6 KiB at most. A caller whose
  list is cut short reads again, as it already did past 2 MiB.

## Quotas

The three limits of [request-ids](request-ids.md#a-table-that-is-full) favoured requests that say what is settled. Anybody can say that.

- *Let each holder take half of what is free.* It needs no setting, but nobody can be told a quota, and twenty full holders leave 128 bytes.
- *One quota for all.* By arithmetic, 39,000 clients need 14 MiB if they settle and 86 MiB if they do not. No one figure suits a table of 128.
- *Chosen: the token states it, and it goes through the log with each request.* Judges need no other state to agree. Quotas may add up to more than
  the 112 MiB that holders share, so a reserve gives each 128 KiB regardless.

A cluster without tokens is one holder, and a name costs nothing to invent, so there we can only blunt it. Each client is charged 384 bytes from
the start, and what it does not use stays its own. Large outcomes may use only half of a quota: otherwise about 22,000 requests would fill it.
Requests with no id have a part of their own, where the oldest are forgotten and none is refused.

On nine processes, one caller invented names as fast as it could, on a machine with a load of over 60 on 32 cores:

| it sent | taken before it was refused |
|---|---|
| the largest rejections | 10,976 |
| then small transactions | 152,919 more |
| plain writes to one stripe | 305,833 |

Beside it, a client that kept its name, and one with no ids, went on. Over two runs their longest waits were 0.68 and 0.8 s, and three
of some 2,400 calls met a 429; the two that we recorded were for overload. New names were refused, and still were after a restart. The review's own script now stops nobody.

## A refusal must hold for every copy

A full table used to defer a request until its caller was told `unknown`. To say `refused`, we must know that no other copy of that send will find room.

- *Refuse at the gateway, once it has heard that a holder is full.* That refuses resends too, and the requests that would have settled ids.
- *Ask first, and then send.* Those that race the filling still end `unknown`.
- *Remember each refusal.* That is the table again.
- *Chosen: remember the highest refused ticket,* for each holder and gateway. Judges keep it in their checkpoint. A stripe's leader keeps it
  in memory, so writes now name the term that they are for; one that has been sent to two leaders is still told `unknown`.

## What went wrong, and what is left

- We made a full quota a problem in `status`, and the demo then would not start, since it waits for health. It is now reported, and not waited for.
- With refusals forgotten on purpose, 200 simulator seeds found nothing: room seldom appears between two copies. Direct tests hold that rule.
- A checkpoint is still encoded on its role's thread. A full table took 54 ms with 305,834 clients, and 255 ms with 52,711 of 65 ids each.
  *A judge's is now [encoded in steps](the-judges-thread.md#checkpoints).*
