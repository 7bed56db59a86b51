# A retry that came just as its key's erasure lapsed was acknowledged and then lost

Rank 1, fixed.

**Found by** a model that checked a record of clients' requests against the promises. 0.12.0 has it too.

**How it showed.** With no fault, 100 clients repeated the POST of an expired keyed stream until it got 200. Two seconds later 12 to 31 of those streams gave 404, and other keys stayed refused for another life.

**Cause.** The request was dated before the lapse and saved after it. One check hid a lapsed erasure, and let the record in. Another went by dates, found the record covered, dropped it and renewed the erasure. A member whose time lagged would do the same, and so would the erasure of a `DELETE`.

**Fix.** What an erasure covers now depends on dates alone, so all members agree, whatever their times. A member stores a lapsed erasure for as long as a new request can still have an earlier date, and dates such a request past it, both for itself and when a peer asks. An answer about an erasure no longer counts as having heard the request's date.

Dating every request past the latest lapse of any id would need no storage, but under load a request could be dated again at every round trip.

**Cost.** Erasures of keyed or unknown ids are stored for `max_clock_skew_s` plus 6 s longer, which is 0.5% by default. A retry that meets the lapse takes one more round trip.

**Test.** `RetriesAroundALapse` sends retries 4 ms apart around the lapse of an expiry or a `DELETE`, with follow-ups of both streams and with one clock off. Its first version passed without the fix, because the epoch that it gave its keys was the one that marks an old store's.
