# In a group of five, clocks that were wrong one after another made a running stream expire

Rank 1, fixed.

The simulator found it, in one seed of 60,000. No release had this code.

A member that had not yet agreed on any time, and whose own clock was hours ahead, still had a reading from a peer that
had just died with the same error. A third clock then went wrong too. It took the three for a majority at once, and gave
404 for a running stream.

In a group of five, a first agreement is now believed at once only if all five clocks fit it. Otherwise it must last 2.5
s, which is longer than any reading. So such a group admits requests that much later if all its running members start
while one is away or wrong.

Test: `FiveClocks.TwoPeersThatAreWrongOneAfterTheOtherMakeNoAgreement`.
