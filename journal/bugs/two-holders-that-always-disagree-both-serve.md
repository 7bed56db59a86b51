# Two holders that always disagreed both went on serving

Rank 1, fixed.

**Found by** the models that wrote the audits, who listed it as a limit and tested that it was so.

**Showed** With two holders of a part, which is usual, a worker with a steady fault was only named in the status, beside the sound one. It went on making wrong tokens.

**Cause.** Only a third holder could say which was right.

**Fix.** Any node on a third machine can: it reads the one layer and the few experts that the sample needs, on a thread of its own. Until somebody has decided, the two get no work after 2 s.
If nobody can, the dispute also begins a new era, so no spoiled row outlasts the machine that the operator stops. [The design](../audits.md#a-third-opinion) has the options.

**Cost.** A group on only two machines stops serving until its operator acts. A node that gives an opinion may fetch some of the model's files.

**Tests.** `test_a_steady_fault_in_only_one_kind_of_work_is_found`, `test_two_holders_that_always_disagree_with_no_third_machine_get_no_work` and `StandoffTest`. The simulator no longer excuses a bad core that is only disputed.
