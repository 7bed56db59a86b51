# Cancelling many long-prompt streams broke the links between coordinators

Rank 2, fixed.

A check by a model cancelled 1,200 responses of 0.4 MB at once, and every user's streams stopped for seconds.

Both phases of each ballot sent the whole record to every peer. The queues overflowed, the links broke, and the ballots
were sent again.

A ballot now carries no request and only the last 64 tokens, about 450 bytes in all. A member that lacks more fetches
the record, and fetches are paced.

Test: `Voting.AnEndingSendsNeitherTheRequestNorTheAnswerAgain`.
