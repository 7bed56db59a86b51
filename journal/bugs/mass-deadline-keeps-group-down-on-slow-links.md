# Many long-prompt streams past their deadline kept a group down

Rank 2, fixed.

A check by a model restarted a group with 2,000 overdue streams over links of 100 Mbit/s. It served nothing
for as long as it was watched.

The cause and the fix are those of [mass cancels](mass-ending-overflows-peer-links.md): ballots carried whole
requests.

Test: `Voting.AnEndingSendsNeitherTheRequestNorTheAnswerAgain`.
