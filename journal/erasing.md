# Erasing

## The problem

A deleted stream must not come back from a coordinator that was away, or from a restored disk. And in 0.6.0 even an expired stream's tokens stayed on an idle disk for good,
in the token log's ring and in RocksDB's files.

## A mark, not a vote

A cancel needs a vote because it races with tokens over where the answer ends. An erasure wins over everything, so it is a mark that only spreads. Erasing a whole key by one mark with a
time was considered, and dropped because clocks would decide which streams it covers. The members list the ids instead.

The price is on reading. A finished record used to come from one disk, but that disk may have missed the mark, so opening one now takes a round trip to a majority.

The simulator passed 5,000 seeds, and then failed six of 25,000, for two wrong guesses:

- A disk that seems intact was trusted to list a key's streams. After an unnoticed rollback the list was short, and the rest were never erased. Only current members count now.
- A reader could share a look-up that began before the erasure. A late reader now asks again.

## Getting the bytes out

Ids are random, so every table holds some expired record, and a purge rewrites the whole store. Keys ordered by time would confine it to old files, at the price of moving every record
in an upgrade; that was not built. Figures are from 32 shared AMD EPYC virtual cores, at a load of about 25.

A store of 2.1 GB, ten times the main job's, was rewritten in about 17 s. In that one run of 70 s a lone member's p99 wait was 35 ms, with no run beside it to compare. If stores get that large, order the keys by time.

Limiting a purge to about 27 MB/s was tried on three stores of 240 MB, with `records_bench --tokens-per-s 20000 --seconds 32`. The p99 wait was 11.6 and 5.5 ms, against 9.7 and 8.4 ms without. It
was not kept, since it gained nothing that showed and would slow a catch-up.
