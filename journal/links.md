# Links: one wake-up costs more than everything else

## The problem

A per-layer token makes 48 dependent round trips, and a worker alternates about 200 us of computing with reading and writing
about eight peers. The earlier design study measured 80 us for a bare TCP round trip on loopback, and 20 us for a write that
wakes a reader. So the aim was encrypted links that add little to that, and an injected delay that neither hides the real
link's cost nor inflates it.

All figures here are from `link_bench` (300-byte messages, 32 virtual cores, load average 6 to 9). More are in
[earlier trials](earlier-trials.md#a-message-between-two-nodes). An encrypted round trip takes 91 us. Of 37 us of CPU a message, 6 us is ours and OpenSSL's, and the rest is
the kernel's, with one send, one read and one sleep.

## The loop: epoll or Asio

HTTP needs Asio, so the plan was an `io_context` in every lane. But Asio's edge-triggered reads end with one that returns
EAGAIN, it cannot return a kernel timestamp, and each change of deadline is another system call. Links therefore sit in a
plain level-triggered epoll set, where a short read means that the socket is empty. Only API lanes sleep in Asio, and watch
that set from there. `link_bench --asio` makes every lane do so, and both were run back to back:

| Round trip p50, CPU a message | Sleeping in epoll | Sleeping in Asio |
|---|---|---|
| 1 peer | 95 us, 41 us | 105 us, 44 us |
| 8 peers | 235 us, 30 us | 215 us, 31 us |
| 1 peer, 0.3 ms injected | 396 us, 82 us | 403 us, 90 us |
| 8 peers, 0.3 ms injected | 511 us, 56 us | 532 us, 64 us |

The gap is smaller than expected: about a tenth of the CPU with delay injected, and within the noise without it. The plain
loop stays for the lanes that compute.

## Where to hold a delayed message

- **At the sender** (not built): a sender that is computing sends late, so the delay grows with load.
- **At the receiver, from when it reads** (not built): the same fault, on the other side.
- **At the receiver, from the kernel's arrival time**: chosen. 0.3 ms gives a round trip of 388 us, against 91 us with none.

The kernel's time alone is not enough. TCP reports one for each read, that of its last packet, so a busy lane that reads two
writes at once would hold the first as long as the second. Each write therefore starts with the sender's clock, and earlier
writes are dated back by the difference. Only differences are used, so clocks need not agree. The stamp costs 10 bytes a
write, and only when delay is injected.

An idle receiver wakes twice, at arrival and when the message is due. That doubles a lone message's CPU, from 37 to 78 us,
but the first wake-up falls inside the delay. While any message is held, the lane sleeps deaf to its sockets, since whatever
arrives is due later. With 8 peers that leaves 1.28 sleeps a message, against 1.45 in Asio, where the lane always listens.

Declined without building: staying deaf all the time and polling once every delay. Senders would never pay to wake a
reader, which is most of a send's cost here. A run with injected delay could then beat the real link plus that delay, and
its figures would flatter the system.

## Two dials at once

A tie-break by address needs both sides to agree on which connection died, and the loser's hello can arrive after the
winner's link is in use, where it looks like a restart. Instead both connections stay, and each side writes to the one that
it got first. Nothing is lost, and the cost is one more socket when two dials cross within about a millisecond.

## A full queue breaks the link

Dropping only the message that does not fit would leave a gap that neither side knows about. Breaking the link tells both.

## Dropped packets

Recovery from a partition rests on `TCP_USER_TIMEOUT` (3 s) and a 1.5 s limit on dials, so the guess was that a link is back
within about 3 s of healing. It was tested with 16 network namespaces on one machine. A sender was given a wrong hardware
address for its peer, which loses packets in silence and in one direction; a missing route would have told the sender.

After a cut of 8 s, a coordinator saw all 13 lost workers again within 0.2 s, and its readers had tokens after 0.3 s. Cut
from its peers as well, it served again after 0.9 s. That fits a dial that is always under way and repeats its SYN after a
second. [Earlier trials](earlier-trials.md) has every cut.

The links were not the weak point. When workers lose each other but not the coordinators, every roster stays whole, and a
hub keeps choosing routes that cross the cut. It learns of workers that fail, and has no notion of a pair that does.

## The rules in 0.14.0

### Delivery

Messages on a link arrive in order and at most once. Whenever some may have been lost, the actors are told that the link
is down, and the next message dials again. Links and API connections resend a lost packet after 20 ms plus the round
trip; before Linux 6.15 the kernel's 200 ms apply.

A link is down when it is reset or refused, when a dial takes 1.5 s or a handshake 5 s, when data is unacknowledged, or the
peer's socket full, for 3 s, or when 32 MiB are queued for the peer beside its largest message. Readers that catch up and new requests wait
for room long before that. An idle link is probed after 10 s, and one that carries roll calls gets 9,000 bytes of ballast as often. So a node that large packets do not reach is down. A node accepts at most 1,024 handshakes
at a time.

### Injected delay

With `rtt_ms`, the receiving lane holds each message from another node until half that time after the kernel received
it. The cost of sending comes on top. A message is read and decrypted while it is held, which hides a few microseconds of a real link.

### The hello

Each side first sends a hello, with these fields, tagged but for the first. The acceptor answers even when it refuses, so both nodes log the
values that differ.

| Field | Refused when |
|---|---|
| Protocol version: 32 bits, first in every version. Also the oldest that it serves beside | Either side is older than the other allows |
| Name | It is the receiver's own |
| The IP address of its `link` | The acceptor's cluster file leads to another, and a call there has not reached this one |
| Group: 16 bits, absent for a spare worker | Never |
| Coordinator list | It differs within a group |
| Model fingerprint and layout | They differ within a group, or from a spare's. If either of two coordinators started without workers, only their hubs' links are refused. Supply lanes never compare them |
| The oldest version with which it keeps in step, or 0 | Either side is older than the other allows, and the link is a worker's or joins two hubs of a group |
| Whether it is still fetching its model | Either side is, but for supply lanes |
| Boot id: 64 random bits | Never; a new one replaces the peer's old link |
| Addresses from and to | The dial reached another node than it meant to |
| 9,000 bytes of ballast | They do not arrive, as behind a port whose MTU is too small |
