# Many short prompts take a long one's crew

Rank 3, open.

**Shows** in step, when short prompts come one after another while a long one is read. With six simulated workers, a prompt of 4,000 tokens took 2.1 s alone and 4.2 s beside prompts of 50 tokens.
Its crews had three runners on average instead of six.

**Cause.** An aide leaves a crew for a prompt of its own, or for a better seat in another crew. It then releases its copy with the stamp of the present piece, and its cache table refuses that stamp from then on.
So it cannot return before the next piece, and must then be sent the rows again. [The first measurement](../long-contexts-in-step.md#what-is-left) counted 22 to 41 such refusals in some 500 slices.

**Fix.** None was built. An aide could keep its copy until the lead dismisses it.

**Test.** `Crews.ShortPromptsDoNotTakeALongOnesCrew` expects the failure, on simulated time. It allows half as long again.
