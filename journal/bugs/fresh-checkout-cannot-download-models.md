# A fresh checkout could not download a model

Rank 3, fixed.

`make chat` and `make test-real-model` raised `OverflowError` where `HF_HUB_ETAG_TIMEOUT` is very large, but only with a new `.venv`.

**Cause.** Only the direct Python packages were pinned. httpcore2 2.19.0 passes the time limit to `epoll` when it connects, which takes at most 2^31 ms.

**Tried.** `max_workers=1` works, probably only because the download then reuses the first connection.

**Fix.** Every package is pinned, httpcore2 to 2.18.5. They are installed with `--no-deps`, so no unpinned one can slip in.
