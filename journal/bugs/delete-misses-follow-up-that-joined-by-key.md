# `DELETE` missed a follow-up that had joined an earlier stream by its key

Rank 1, fixed.

**Found by** an independent tester of schemas, a model. Two follow-ups with one key referred to two responses with the same text. The second joined the first's stream, which then outlived the erasure of the second's source.

**Cause.** The id hashed the text that a reference stands for, but not the reference. Equal ids join even if their digests differ.

**Fix.** The id of a request with references now includes its digest, so the second request is another stream, as any other body is. Streams that earlier releases saved are still found by their digest or their old id. It costs nothing.

**Test.** `test_a_follow_up_is_erased_with_its_own_source_and_not_one_with_the_same_text`.
