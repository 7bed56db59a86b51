# The budget on many machines

## The question

Does [the budget](one-budget.md) hold the p99 gap at 40 ms in every group, past capacity, on uneven hosts, while 2% of them are lost? 0.7.0 had 97 ms on 1,000 machines.

One machine cannot answer that. Its workers share a pool of cores, so a busy one borrows from an idle one, no host is lastingly slower than another, and a frozen process leaves its cores to the rest.
Four groups of 15 hosts, with a load generator each, are the least that has both struck and spared groups.
