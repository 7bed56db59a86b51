# A request can wait until `deadline_s` with no error

Rank 2, partly fixed.

A model's review of the limits found it. A request that more urgent ones of its key keep passing gets no byte. An acknowledged stream that
is passed so, is flex, or lacks cache room gets only keep-alives. So did a prompt that waited for a passed one of its team.

**Cause.** A wait is timed by the movement of the whole line, not by the waiter's own place in it.

**Fix.** A prompt [no longer waits long](urgent-prompt-waits-for-a-later-prioritys-shared-start.md) for a passed one of its team. So only a key's own priorities, flex or a full cache can hold a request.

**What remains** cannot be mended without breaking a promise:

- Ageing the priorities would break their order.
- An error would fail a request whose line moves, which is every low priority behind a long batch, or a paused stream that is promised none.
- The status line is the acknowledgement, so only interim responses could go before it. Against a mock server, Node 20's `fetch` failed on `100 Continue`, and Python's
  `http.client` took 102 and 103 for the answer.

**Test.** Expected to fail: `ApiWaiting.ARequestThatIsAlwaysOvertakenShouldHearOfItBeforeItsDeadline`.
