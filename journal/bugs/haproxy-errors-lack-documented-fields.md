# The example HAProxy file's errors lacked the documented fields

Rank 3, fixed.

A check by a model killed a coordinator behind the proxy, and got a 502 with no `param` or `resumable`.

The 502 and 503 now have both, the 504 is JSON too, and the table of errors says what to do about them, since a proxy
cannot name the stream. The same lines for 400 and 408 were tried and had no effect: HAProxy 2.6 words those itself, so
a request that is not HTTP still gets HTML.

Test: `test_the_proxys_own_errors_have_the_documented_fields` in `tests/cluster/availability/test_proxy.py`.
