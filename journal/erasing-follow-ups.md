# Erasing a turn that has follow-ups

A follow-up's request holds a copy of the conversation, so a 200 from `DELETE` left the text readable
([the bug](bugs/known-11-erasure-misses-follow-up-turns.md), which also shows why the text cannot be taken out of a follow-up that stays).
So follow-ups must be erased too, or the `DELETE` refused. Nobody should lose streams by default, so it is refused with 409, and `follow_ups` overrides that.

This is the first design. [Saved bars and a verdict](bugs/delete-gives-409-though-it-erased.md) have since closed its race, and [marks](bugs/delete-needs-every-group.md) let it do without a silent group.

## Where the follow-ups are

| Option | For | Against |
|---|---|---|
| Place a follow-up in its parent's group | A `DELETE` stays in one group, and the prefix is cached there | Item references to two groups would have to be refused, at random as users see it. A full or draining group would refuse what another could take. Keyed follow-ups would leave the groups that hold keys. Those of 0.9.0 are anywhere |
| Register each follow-up with all its sources | Only the groups concerned are asked | A write for each source before each turn, links to streams that were never saved or that moved, and nothing for 0.9.0's |
| **Ask every group** | One mechanism, and placement is unchanged | A `DELETE` needs every group, and leaves an erasure of about 300 bytes in each for the deadline plus the retention |

The cost of the last grows with the groups. It is nothing for the usual one, but 60 groups whose users delete 300 streams a second would keep 650 MB at each coordinator.
`follow_ups=keep` avoids it. If that matters, mark a record at a majority when it is first copied, and ask no other group about one without a mark.

## What a follow-up remembers

All its sources, and not only its parent, since a turn between may expire or be erased alone. They are in the request, outside what is hashed into a keyed id.
A member counts the copies of each source, which answers the usual "none" in one look-up, and otherwise scans that owner's follow-ups. An index of pairs
would take about 80 bytes for each, or 40 MB for one conversation of 1,000 turns.

A chat with `truncation` can go on for ever, so the list needs a bound. Refusing at the bound would break such programs, and dropping expired sources
would let a later `DELETE` of one answer 200 wrongly. But each response adds two turns of at least one token, so a prompt of n tokens holds nothing from further back than n/2 responses.

0.9.0 saved only `previous_response_id`. So a search is repeated with what it found, and the erasures go from the last generation back. The other order
passed every test without faults, but a `DELETE` that fails half way has then cut the chain that its retry needs. Its item references left no trace, and cannot be found.

## The race

A follow-up reads its parent, and may be saved 20 s later in any group.

- **An erasure that covers the source's follow-ups** catches it. Alone, that would erase one that was acknowledged between the search and the erasure, which nobody asked for.
- **An erasure that only keeps new ones out** loses nothing. But one whose `DELETE` failed can spread minutes later, and would then block a living conversation.
- **Chosen: a bar in memory, then the erasure.** A member that lists none takes no new one for 6 s. The covering erasure is sent only once the stream's own is on a majority and a second
  search is empty too. So a `DELETE` with an unknown outcome can erase no follow-up later, and one that was frozen for longer than the bar gives 409, though the stream itself is then gone.
  The first search does not bar, or each 409 would stall that conversation in the other groups.

What is left takes a fault and a race together: a follow-up that read its parent before the erasure, and is acknowledged because the last step is delayed past the bar, then ends with 404.

That, and the 409 for a parent that is gone, could be prevented, but not cheaply. A group with a bar cannot tell a `DELETE` that is frozen from one whose node has died. Nor can the parent's group
tell it, since an erasure needs no vote: one that has reached a single member, which is then away, takes effect when that returns.

| Option | Why not |
|---|---|
| Save the bar, and keep it until the `DELETE` lifts it | A node that dies in between stops a living conversation for good |
| Vote on the erasure, so that a barred group can have it refused | Exact. But a vote needs current members, so `DELETE` would fail after a restart with a peer away. It is also another kind of erasure, which 0.11.0 would not honour |
| A follow-up reads its parent again before it is acknowledged | Every turn pays a majority's read, and can fail after it is saved. It prevents only the 404 |

In both cases no text stays after a 200, and a repeated `DELETE` with `follow_ups=erase` finishes the job.

## Which list to believe

The union of a majority's lists would name a follow-up that one member has not yet heard was erased, so deleting a conversation from its end would meet false 409s.
The search instead waits until a majority gives the same list. That has every acknowledged follow-up and no erased one, since each is known to one of any majority.
Repair makes the lists agree within 250 ms. An intact disk's word is taken, as for keys: asking for current members would fail every `DELETE` after a restart with a peer away.
