# One host name whose look-up hung kept a node from dialling any peer by name

Rank 2, fixed.

A review of the code by a model suspected it, and a unit test showed it.

**Cause.** Asio runs all of a context's look-ups on one thread, in order. A dial gives up after 5 s, but its look-up stays in that queue.

**Fix.** Each name that is being looked up has a thread, and all dials to it share that one look-up.

**Cost.** A short-lived thread for each peer that is dialled by name.

**Test.** `NetworkTest.ANameThatHangsHoldsUpNoOther`.
