# A link never changed its AES-GCM key

Rank 3, fixed.

A review of the code, by a model, found it. RFC 8446 allows one key about 24 million full records, and a link can last for
months. No failure was seen.

**Fix.** Each side sends a key update after 2^20 records.

**Cost.** One short record each time.

**Test.** `TlsSession.ChangesItsKeyBeforeThatWearsOutAndIsStillUnderstood`.
