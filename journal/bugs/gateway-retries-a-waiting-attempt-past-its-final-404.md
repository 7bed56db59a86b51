# A gateway retried a waiting attempt until it passed its final 404

Rank 2, fixed.

**Found by** an independent tester, a model, who was reading [the first fix](waiting-attempt-begins-after-final-404.md).

**Cause.** That took a request's arrival from its time in queues. The 3 s for which a coordinator kept it out were no such time, so at each further coordinator it seemed younger. Nor was its time in a frozen node's socket.

**Fix.** A lane sends the request's whole age each time. A gateway of 0.12.0 sends none.

**Cost.** One field.

**Test.** `RequestAge.CountsEveryWaitWhateverTheRefusalWas`.
