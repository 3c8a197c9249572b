# Deleting an old copy of the archive on S3

**The problem.** A move or a reshard left a copy's objects in the bucket for ever, and no retention applied to them. The manual said so, which deleted nothing. A node knew its leftovers only from the folders on its disk, and a copy on S3 has none.

**The choice.** The node lists its own prefix after each change of the configuration, on a thread of its own, and reports each unused copy as a leftover, with the point that its manifest had saved. The steward's rules for old folders then decide: no move can give the role back, its holders are whole, and the log has that point. No message or rule was added, and copies that earlier releases left are found too.

A rename makes the deletion of a folder atomic. On S3 the same step is a conditional put of an empty manifest, on the version that was examined. Every opening rewrites the manifest, so a put that lands late, or after another machine has opened the copy, fails.

| option | why not |
|---|---|
| Delete as the role stops. | A move can still give the role back, and the copy may have what a put-back log has lost. |
| Keep a stub folder on the disk, with the saved point. | It would be written at every save, and is lost with the disk. It finds nothing that an earlier release left. |
| Mark the generation as discarded, and then delete it. | That put has no condition. If it landed after the role had come back, it would condemn a live copy. |
| Read S3 where the node lists its folders. | With the server down, the node would answer no poll, and be repaired as dead. |
| Have the heir delete the prefix of a node that was removed while down. | A report has one point for each role, and the heir may have no right to that prefix. Its neighbours name it in their logs instead. |

A leaving node is removed as soon as it reports no leftover. So while it is still listing or deleting, it reports one at a point that no log has. If S3 fails, it names the folder and leaves.

**What stays.** An empty manifest and a stamp, since a late delete of those names could hit a later copy.

**Plain HTTP** was checked at the same time. Without `AWS_ALLOW_HTTP` nothing is sent in the clear, to loopback or after a redirect.

The tests are in `testing/interop/test_s3_leftovers.py`.
