# A polled response lacked tokens that a client already had

Rank 3, fixed.

A check by a model cut the link between two coordinators and polled each in turn. The later poll had less
text.

A poll waited until a majority had said that the stream was still running, but then gave this member's count of saved
tokens, which can lag.

Those answers now carry each member's length, and the poll waits until that much is saved. That usually costs a few
milliseconds.

Test: the simulator's rule that a snapshot has every delivered token, with the planted bug
`answer-a-poll-from-a-stale-count`.
