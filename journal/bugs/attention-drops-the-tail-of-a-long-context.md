# In a long context, attention dropped every token under 2^-16 of the strongest

Rank 2, fixed.

A check by a model made weights by hand in which 40,000 tokens together hold 29% of a head's attention. They
counted for nothing, and the greedy answer differed from that of `transformers`. Each weight was rounded to 15 bits of
the largest.

Version 3 of the arithmetic dithers that rounding by position, with multiples of the golden ratio, so that small weights
count in the right proportion. Wider weights would have needed a second pass over the values. It applies only past 4,096
positions, so shorter answers and the measured accuracy stay as they were.

It costs a few vector instructions for each 16 positions in the wide kernel, and a new import of a checkpoint with a
long context, Granite included, has a new fingerprint. Released folders keep version 2, and [refuse a new request](../outdated-folders.md)
of over 4,096 tokens until they are imported again. The synthetic models' narrow arithmetic is unchanged, since it imitates no checkpoint.

Tests: `tests/trained/test_long_attention.py`, against the exact softmax, `TwinsTest.AttendAroundARing`, and the case `long-answer` in `tests/trained/test_old_model_folders.py`.
