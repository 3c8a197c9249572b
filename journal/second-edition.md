# The first real edition

## The problem

Release 0.2.0 promises that later upgrades roll, and several fixes change a format. Until then only the made-up `next-release` had used a second edition.

## What was chosen

Each edition lists the formats that it raises, so `next-release` is edition 3 and CI still upgrades to something newer. Before any format changed, 0.2.0's golden files were marked as released, and its folders recorded.
A changed cluster keeps its addresses in its log, so those recordings have loopback addresses of their own. The recordings were also opened with the date 400 days ahead, to see that the tests do not age.

Most fixes need no new format, and so protect a cluster before `upgrade finish`. Three do: [scans' tokens](bugs/scan-token-fits-another-question.md), [what a restore carries over](former-log.md), and [misdated times](bugs/time-stands-still.md).

## A cluster file with no edition

Such a file means edition 1, since 0.2.0 wrote none. `meridian init` writes the key.

| option | |
|---|---|
| Take a missing key for the newest edition | An emptied node of a 0.2.0 cluster would write new formats to old builds. |
| **Have `init --found` finish the upgrade** | [Chosen](bugs/new-cluster-founds-edition-1.md). It ends the cluster file's say over the nodes, so it had to wait until a copy in PostgreSQL could be [added by a command](bugs/sql-cannot-be-added-later.md). |

## Two changes without a new version

An index that has overflowed keeps one more row, which 0.2.0 never reads. PostgreSQL's functions changed, and no row or column, so `postgres-7.txt` has a new hash of `tables.sql`.
That was first thought harmless, and it [broke the restore of an old dump](bugs/old-dump-does-not-restore.md).
