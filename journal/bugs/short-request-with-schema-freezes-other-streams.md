# Short requests with a schema froze other users' streams

Rank 2, fixed.

The testers of schemas and of assumptions, both models, silenced other streams for 5 to 35 s with bodies of under 512
bytes. Those were taken for cheap and parsed on the API's lane, and a schema was translated again for each prompt,
truncation and earlier release's reading.

A body whose text may have a schema now goes to two threads of its own, where keys take turns, and a request keeps its
grammars while it is parsed. It costs a search of each body for six short texts, and a hand-over for those that have
one.

Tests: `tests/unit/api/work_queues_test.cc` and `ARequestsSchemaIsTranslatedOnce`.
