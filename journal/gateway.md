# Keeping a plain client's answer

## The problem

The stock OpenAI SDK cannot resume a completion or a chat. So the promise that a stream survives its coordinator held only for
clients written for it, and an upgrade broke answers too: a drain ended after 10 s. Rolling three coordinators of 0.6.0 under the
Fernhollow load lost 12 of 72 SDK answers and 151 of 1,744 others. That was at 140 tokens/s a stream, where most answers end within
those 10 s; at 25 tokens/s an answer takes 80 s.

## The drain

A draining coordinator now waits for its answers, for up to an hour, which is a stream's deadline. The same roll then lost none, and took
58 s instead of 39. The limit is also the most that the setting allows, so the command and the units can wait a fixed 3,630 s without reading any file.
Workers keep their 10 s under another name, since their streams move.

The control lane's own count of streams was not enough. It misses answers that are relayed from another group, and those that have ended
while a slow client is still taking them. The API lanes now report both.

New requests are still refused during a drain. Passing them on to a peer would hide it better from a client with one fixed address, but
then the drain never ends, and the restart refuses that client anyway.

## Which kind of gateway

| Option | For | Against |
|---|---|---|
| An HTTP proxy that resumes by id; not built | Holds no cluster secret, no keys and no tokenizer | A second resuming client for three wordings. One connection and one handshake for each moved stream: through HAProxy with TLS, that made a pause of 1.2 to 1.7 s. Every token crosses HTTP twice |
| API lanes without a coordinator; chosen | The relay between groups already resumes. Wording happens after the splice, so the bytes cannot differ. Moving a stream is one message | It needs a secret for the links, the keys file and the tokenizer |

It costs 23 us a token and saves the coordinators 26 to 32, so the cluster's total did not rise.

With the cluster's secret, a gateway on an application server could have joined as a coordinator and fetched every prompt. It gets a
secret derived from that one instead, whose links carry only an API lane's messages. It can still act as any user. Closing that would take
coordinators that check each request's key and its tokens again, and was not built.

## When to leave a coordinator

The relay left a silent coordinator after 1.4 s, and the next then asked the old driver and waited 100 ms more. A takeover is always safe, so the
limit could fall, but a short fixed one would move everybody whenever the gateway or the whole group stalls. The rule is relative: leave after
40 ms, but only for a peer that has answered a question put since the trouble began. The reader names whom it left, and the next coordinator
takes over without asking. A frozen coordinator then cost 45 to 113 ms. The two changes were not timed apart.

- A coordinator that is cut off from the other nodes still answers the gateway, and needs 0.5 to 1.2 s to notice by itself. So one whose
  streams all get no token for 200 ms is left too. That case costs 210 to 237 ms, and misses the goal of 100. A lower limit was not tried, since one lost worker
  can cost 60 ms.
- After an outage that all share, the first coordinator to get going would look better than the rest. A peer must therefore have been well for
  half as long as the trouble has lasted. This came from reading: two restarts of every worker before it moved nobody for that reason.
- A saturated machine does cause needless moves: 94 among 700 requests at three runnable threads a core. To see what they cost, coordinators were
  frozen 40 times in 25 s, for 70 to 300 ms. 4,563 moves caused no replay, and the longest pause was 144 ms.
- One run without any fault, on that saturated machine and before the engine was rewritten, had a pause of 12.8 s, and another one of 2.6 s. The cause was not found.
  About one move in 2,000 then led to a replay, which ran on a thread of low priority, so that is the suspect. Nothing like it was seen in the 21 runs of the table in the manual.

With the new engine on a busy machine, 19 runs lost none of 10,783 requests. The longest pause was 0.15 to 0.68 s in the six with a median gap of at most 16 ms, and up to 18.7 s in the other 13.
