# Cuts between workers

## The problem

Steps go from worker to worker, but a hub knows only whether it can reach each worker itself. With six workers cut from
seven others, every worker looked healthy, and streams whose route crossed the cut waited 9.6 to 14 s for it to heal. In
the engine's simulated cluster, pauses were 9 to 21 s, and some streams never went on.

## Options

| Option | For | Against |
|---|---|---|
| Workers report whom they hear, and hubs plan routes within one side | No detour | A new message. A side may lack a span, and a stream whose caches are on both sides must be replayed. Not built |
| Start afresh on a random route after five timeouts, as before | No knowledge needed | With five spans few random routes stay on one side |
| Send steps round the cut, through the hub | Works for any cut, moves no cache | Half a round trip more for each suspect hop, and more work for the hub |

The hub does the last. It names itself as the next hop, so runners and messages are unchanged, and a healthy step costs
one comparison.

## Whom to suspect

A timeout does not say which link lost the step. Suspecting only the stream's own route would cost each new stream a
prompt's timeout of 2 s, and detouring everything would multiply the hub's work after any lost message. So the hub
suspects the links between the runners of that route, and only if those runners answer it; a dead worker causes no
detours. A link that is still cut costs a pause of 200 ms each time it is tried, so the wait doubles.

## A second cause

The first version passed all 62 cuts of six simulated workers, and in network namespaces paused for 0.2 s in one run, but
6.1 s in another while the machine was busier. A standby that is cut from its primary takes each step over, finds that it
lacks the rows, and refused the step 10 ms later. Whenever the rest of the route took longer than that, the hub gave up on
a step that was about to finish, and could do so for ever. Only a primary refuses now. On the busy machine the pause
became 1.0 s.

## A coordinator that is cut off

It cannot tell its own isolation from the death of both peers, when a pause serves clients better than an error. Workers
break the tie: if it has lost those too, the fault is probably its own, and it sends its readers elsewhere after 3 s. One
that is cut only from its peers still keeps them until the stall timeout.
