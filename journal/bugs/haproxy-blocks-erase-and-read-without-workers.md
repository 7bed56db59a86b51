# Behind the example HAProxy file, nothing could be read or erased while new requests were refused

Rank 3, fixed.

A check by a model killed a layer's workers, and got the proxy's 503 for a GET, a cancel and a DELETE that any
coordinator would have answered. All of `/v1/` went to the backend whose check takes out a coordinator that admits no
new stream.

While that backend is empty, the routes for saved streams and `/usage` now go to the one that serves the status.

Test: `test_saved_streams_are_read_and_erased_while_no_coordinator_takes_new_ones` in `tests/cluster/availability/test_proxy.py`.
