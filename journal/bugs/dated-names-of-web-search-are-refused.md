# The dated names of OpenAI's web search were refused

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** `web_search_2025_08_26` and `web_search_preview_2025_03_11` got a 400.

**Cause.** The list of hosted tools lacked them.

**Fix.** It has them.

**Tests.** `ToolCallsTest.TheDatedNamesOfHostedToolsAreLeftOutToo`.
