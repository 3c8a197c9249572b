# Growing a format without rewriting the log

**The problem.** Stamps, times and position gaps each add something to a log record, and what 953ad49e stored must still open. Records are postcard, which does not
describe itself, so a new field changes every record's bytes. Those bytes are hashed into blocks, folds and each store's watermark, and hubs assert that their verdict batches are equal.
A fold was even hashed by encoding it again, so a field with a default would have made every old log look forked.

| option | why not, or what it costs |
|---|---|
| Transcode the log at the upgrade. | Every hash changes, in all regions at once, and a cut-off region's backlog is named by the old ones. |
| Bundle the old binary, and drain the log first. | Every region must be up, and unmerged `regional` writes are exactly the case in which one is not. |
| Keep a second set of types for the old version. | Two decoders for each record, and a conversion that must give the same verdict bytes. |
| **Records only gain variants, or fields at their end.** | An absent field takes no bytes, so old records decode and encode as they did. A field cannot be added in the middle. |

We took the last. None of the others was built. `Trailing<T>` is the field at the end; it is absent only where the input ends, and one that is cut short is malformed.
postcard writes an `Option` as an enum, so an optional field in the middle can gain a third variant. A fold is now hashed by its stored bytes.

**A wrong guess.** Raft's empty records had been hashed as the encoding of a default fold. We counted that as ten zero bytes, and it is nine, since a timeline takes one. Comparing with
the old function showed it, and a test now holds both hashes.

Some hashes are still of an encoding: request fingerprints, page tokens and the cluster's own. The recorded folders resend old ids and use old tokens, which is what guards those.
