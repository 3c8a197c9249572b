# Request ids that outlive a process

## The problem

The Python and Go clients chose every id themselves, and a prepared request could not leave its process. An uploader that crashed after a send could only make the call again, with a new id, and an `add` then ran twice.

## The options

| the caller keeps | what goes wrong |
|---|---|
| a name and a sequence, and the library adds a fresh stamp | Once the cluster has forgotten the name, after six hours or at the token's quota, the resend looks new and runs again. A plain write that is resent in another region runs again at once. |
| a name and a sequence, with no stamp | The name is remembered for ever, and a token has room for 71,000. A plain write must still name its region, which the caller would have to save. A forgotten id cannot be looked for in the stream. |
| the whole prepared request, serialised | It duplicates data that the uploader has, and each library's request would become a stored format. |
| **a name, a sequence, and the stamp, region and holder that the library fetched** | Chosen. It costs one call in the region for each id, and a plain write with such an id cannot fail over. |

The holder is in the id because ids belong to a token's holder: with another's token the same name and sequence would be a new request. The region is there because Python and Go do not look inside stamps, and
`find_in_stream` must read in a plain write's own region. The text is a JSON object, so any library can resend what another began.

## What the caller is told

A library cannot know whether an earlier process sent the request. So the request starts in the state of one whose first send ended as unknown, and no rule of resending is new: it is never restamped, a refusal is `Unknown`, and `too_old` leads to the stream.
Reporting only on this process's sends would read better on a first call. But a caller that believed "no effect" after a restart would make a new id, and write twice. The price is that an id which another request has used is `Unknown` too, with that cause in its message.

A write with the client's own id is pinned to the region of a send that may have run. One with a saved id is not, since that send may have gone to the wrong region, and the stamp already makes every other region refuse it.

`settled_below` is 0 unless the caller raises it. Only the caller knows which of its saved ids it may still resend.
