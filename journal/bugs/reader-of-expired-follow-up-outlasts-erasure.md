# A reader that was behind on an expired follow-up outlasted `follow_ups=erase`

Rank 3, fixed.

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A slow reader had a follow-up open when that expired. The first turn was deleted with its follow-ups, and the reader still got all 3,000 tokens.

**Cause.** The erasure names the source. The lane asked only by the follow-up's id, and its record, which lists the sources, had gone.

**Fix.** Coordinators say which streams they lack, and the lane then asks with those streams' sources. Sending them always would cost up to 64 KB for each slow reader, four times a second.

**Cost.** A reader keeps 16 bytes for each source. A lane asks about roughly 65,536 sources at a time, and further readers of expired follow-ups pause.

**Test.** `test_a_reader_of_an_expired_follow_up_is_cut_off_with_its_source`.
