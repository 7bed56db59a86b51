# Flex work and overload slow people

Rank 3, open.

A model's [measurements](../one-budget.md#how-much-flex-may-slow-people) found it. Beside a few people, a flood of flex requests made their first tokens two to three times as late.
Overload on 60 machines gave a p99 gap of 38 to 42 ms, where 40 is the aim.

**Cause.** The budget counts capacity as spare until steps have already slowed.

**Fix.** None was tried.

**Test.** None, since no test times speed. `bench/crowds.py` measures it.
