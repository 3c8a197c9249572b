# What the archive and backups ask of S3, and of a share

Four faults were found by trying what users of other systems report of S3 and of shares.

## A refused delete
**The problem.** A bucket that allowed no deletes closed the archive for good at its second save, since each save and each opening swept orphans, and failed with the sweep.

**The choice.** A refused delete is logged, and the file is left. Sweeps are then skipped, for twice as many saves each time, up to 180: each save leaves one or two files more, so listing them at every save would grow without end. Refusing the bucket at the start lost, since rights can change later, and some buckets forbid deletes on purpose.

The sweep also deleted any foreign file in the archive's folders. It now takes only names of the archive's own form.

## A slow link
**The problem.** The library gives a request 30 s in all. A part is 8 MiB, so a backup of 10 MB at 2 Mbit/s failed after 61 s, and so did every later run. It now takes 42 s.

| option | why not |
|---|---|
| The library's `read_timeout`. | It runs from the start of the request until the answer's head, so for an upload it is a total too. |
| A total that grows with the size. | To allow 128 kbit/s, a server that hangs after taking a part would be waited for for nine minutes. |
| Smaller parts. | S3 takes none under 5 MiB. |
| **A client of our own under the library, which sees each piece go.** | Chosen. The library's request body cannot be observed from outside. |

The client sees what the socket has taken, and not what has arrived. A socket holds up to 4 MiB, so a large upload may be silent for 90 s, and anything else for 30 s. It does not read the library's other variables, such as `AWS_TIMEOUT` and `AWS_PROXY_URL`, which the manual never listed.

## Throttling
**The problem.** Five retries were over in about a second, so `503 SlowDown` ended any command.

**The choice.** Retry for the whole 40 s, at most 4 s apart. A server that has never answered is not waited for, so a wrong address still fails at once. Every request is now repeated after a lost answer. A repeated put of a manifest conflicts with itself, so the manifest is then read back, and counts as written if it has this put's random bytes.

The 40 s run from a request's start. So a part that takes longer than that, and then fails, is not sent again until the next run.

## A share that cannot sync a folder
`fsync` of a folder gives `EINVAL` on some shares. A backup, an export and an import's progress now go through one volume that warns once and goes on. A node's own folder does not: it stops, and names the folder and the cause.
