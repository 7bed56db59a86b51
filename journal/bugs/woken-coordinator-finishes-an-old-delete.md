# A coordinator that woke from a freeze acted on an old verdict, and erased a key's second stream

Rank 1, fixed.

**Found by** a tester, a model, by reading. It showed on real processes in 3 of 3 runs, and 0.13.1 has it too.

**Showed.** c0 is frozen with 16 plain `DELETE`s under way, which their clients repeat at c1. After the streams' life the keys begin their second streams. c0 wakes, and two of those give 404.

**Cause.** An order's date was checked only on arrival. On waking, the peers' answers lay in the socket, so the verdict was "erase". That began a new job with a fresh 3 s, which erased whatever had the id by then.
A job that a suspension interrupted also drafted its erasure by the new time, and so did a member that finished a `DELETE` for its standing bar.

**Fix.** The job carries [the order's dates](../dates-of-a-delete.md). A member lists nothing once the first has passed, and no erasure covers more than the second. A bar's erasure ends with its ticket.

**Tests.** `LateOrders.*`, and the simulator's key that is used twice.
