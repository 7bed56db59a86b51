# A coordinator that is cut off gains time from each jump of its monotonic clock

Rank 3, open.

A developer, which is a model, found it by reading the code. It is shown in a unit test, and not on real programs.

A member that reaches no peer confirms the time that it sees pass, so that its copies still expire. Of each longer step between two looks
at its monotonic clock, `GroupClock::unconfirmed_after` counts the first second as seen. After 40 jumps in one partition it is about 39 s
ahead, which is more than the default `max_clock_skew_s`. By the code, it then drops its copies that much early, and can call a deadline that much early once
it reaches a peer. Pauses do no harm, since their time did pass, and nor does setting the wall clock.

The lead ends within 4 s once it reaches both peers. With one peer, its confirmed time stands still until the true time has caught up.

No fix was tried. Counting nothing of a long step would make the confirmed time go back, since up to a second of it is used before the
step is known to be long. It would also leave jumps of under a second, which a lone member cannot tell from time passing. Confirming
nothing while cut off would cure both, but would keep users' text past its retention.

Test: `Clocks.AMemberThatIsCutOffShouldGainNothingFromManyJumps`, which is expected to fail.
