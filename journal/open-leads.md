# Leads that nobody has followed

Independent tests of the fixes left these. Each comes from reading the code, unless it says that it was seen.

## These could lose data or give a wrong answer
- A node that adopts the log's configuration straight after a lost one, where both give it the same new shard of different sets, goes on running the lost set's store until that is reopened.

## These could stop progress
- On starved cores, one region's stripes reached terms 42 and 50 with no node killed.

## From the first reports on 0.2.0
