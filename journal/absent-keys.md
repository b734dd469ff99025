# Absent keys in the cache

## The problem

The cache of rows remembers that a key does not exist, so that the next read needs no disk. It did so with a marker among the
tag's rows, and a scan stepped over the markers. An allowance counts only the rows that a scan finds, and cannot count markers,
because they differ between replicas. An outside review asked for absent keys under one prefix with a read-only token, and then
scanned that prefix on 400 connections. When we repeated this with 760,000 keys, 92% of checkout failed. Deleted keys left the same markers.

## Options

| | Verdict |
|---|---|
| Report the markers passed as overhead, so that admission slows the token | the first scans still stall the replica, and an honest token pays for another's markers |
| Drop a marker once its range is covered and its deletion is stored | a scan still passes all that has been deleted since the last checkpoint |
| **Keep absent keys in a tree of their own, which no scan visits** | chosen |

A typical tag is cached whole and has no such tree, so a trade does the same work as before: run side by side under 30,000 trades/s,
both without the recorded profile, the executor's functions took 25,155 CPU samples before and 25,015 after. No checkout failed in the review's test.

## Other work that no allowance paid for

The review suspected two more cases, and both were real. These are the times that the unit tests measured before the change, on a shared machine.

| Work | Small case | Large case | Now |
|---|---|---|---|
| a scan that finds nothing, after 300 or 30,000 deletes | 1.5 µs | 150 µs | passes no absent key |
| recording an empty prefix, beside 300 or 30,000 others | 7 µs | 620 µs | the ranges are a tree, and not a vector |
| finding the loans of 16,384 keys written under 8 or 4,096 prefixes | 1.8 ms | 177 ms | one pass over the accesses |

A delete in a large tag now removes its row, and so can empty a page. Removing a page moved the list of all the tag's pages,
as adding one always had. So that list is now split into chapters of at most 256 pages.

## Not done

RocksDB keeps a tombstone for each deleted key until it compacts. A load of a cold prefix passes those, but on a thread of its own,
and the cache then remembers the range. That cost has not been measured.
