"""One rule for each promise. A rule yields a sentence for each violation in a record."""

import json
import re
from collections import defaultdict
from itertools import pairwise

from .cache_rules import reused, wiped
from .calls import calls
from .command_rules import commands
from .follow_up_rules import follow_ups
from .history import ARRIVAL_S, STATUS_OF_CODE, History, group_of, reach, watched_s
from .key_rules import limits, revoked
from .model_rules import models
from .queue_rules import priority, queued_through_an_outage, queues, rightly_left_its_line
from .reading import COMPLETE, EVENTS_BEFORE_FIRST_TOKEN, Reading, is_progress, scores_in
from .record import Period, Record
from .schema_rules import valid
from .subjects import exercised
from .usage_rules import cached, usage


def seconds_in(key: str) -> int:
    timed = re.fullmatch(r"(\w{8})-(\w{4})-7\w{3}-\w{4}-\w{12}", key)
    return int(timed[1] + timed[2], 16) // 1000 if timed else 0


def in_struck_group(reading: Reading, outage: Period) -> bool:
    return reading.stream is None or group_of(reading.stream) == outage.group


def order(history: History):
    """Each connection gives the tokens from the index asked for, one to a chunk, without gaps or repeats."""
    for r in history.readings:
        for expected, token in enumerate(r.tokens, r.first):
            if token.index != expected or len(token.ids) != 1:
                yield f"{r}: expected token {expected}, got {token.event}"
                break
        if r.tokens and r.length not in (None, r.tokens[-1].index + 1):
            yield f"{r}: ended at length {r.length} after token {r.tokens[-1].index}"
        if r.streamed and r.ending and not r.tokens and (r.length or 0) > r.first:
            yield f"{r}: ended at length {r.length} with no token"
        if r.numbered:
            start = r.first + EVENTS_BEFORE_FIRST_TOKEN if r.first_number is None else r.first_number
            numbers, events = [number for number, _ in r.numbered], dict(r.numbered)
            if not r.tokens and r.first_number is None:
                start = numbers[0]  # it may have asked for a token past the ending
            if numbers != list(range(start, start + len(numbers))):
                yield f"{r}: events are not numbered from {start} without gaps: {numbers}"
            elif any(events.get(t.index + EVENTS_BEFORE_FIRST_TOKEN) != t.event for t in r.tokens):
                yield f"{r}: token N is not event N + 4"


def reference(history: History):
    """Tokens, logprobs, text, length and finish reason are the reference's."""
    for stream, answer in history.record.answers.items():
        ids, readings = answer["token_ids"], history.streams.get(stream)
        if not readings:  # `calls` judges it
            continue
        whole = {"ending": answer["finish_reason"], "length": len(ids), "text": answer["text"], "ids": ids}
        calls = "tools" in (readings[0].exchange.body or {})  # the reference gives those as they were written
        if calls:
            del whole["text"]
        scores = answer.get("logprobs") and scores_in(answer["logprobs"])
        for r in readings:
            if scores and (off := [t for t in r.tokens if [t.scores] != scores[t.index : t.index + 1]]):
                yield f"{r}: token {off[0].index} scores {off[0].scores}, not {scores[off[0].index :][:1]}"
            if r.exchange.returned not in (None, answer["text"]):
                yield f"{r}: the SDK returned {r.exchange.returned!r}, not {answer['text']!r}"
            wrong = next((t for t in r.tokens if t.ids != ids[t.index : t.index + 1]), None)
            if wrong:
                yield f"{r}: token {wrong.index} is {wrong.ids}, not {ids[wrong.index : wrong.index + 1]}"
            for name, value in whole.items():
                if r.ending in COMPLETE and getattr(r, name) not in (None, value):
                    yield f"{r}: {name} is {getattr(r, name)!r}, not {value!r}"
        pieces = {token.index: token.text for r in readings for token in r.tokens}
        known = next(index for index in range(len(pieces) + 1) if index not in pieces)
        text = "".join(pieces[index] for index in range(known))
        differs = not answer["text"].startswith(text) or (known == len(ids) and text != answer["text"])
        if differs and not calls:
            yield f"{stream}: the text is {text!r}, not {answer['text']!r}"


def _extends(later, earlier) -> bool:
    if isinstance(later, dict) and isinstance(earlier, dict):
        return all(name in later and _extends(later[name], value) for name, value in earlier.items())
    return later == earlier


def replay(history: History):
    """An event is the same bytes for every reader and on every coordinator. An upgrade may add fields."""
    upgrade = max((p.end for p in history.record.periods_of("earlier")), default=0)
    for readings in history.streams.values():
        before, after = {}, {}
        for r in (r for r in readings if r.choice is None):  # several choices name their streams
            seen = before if r.exchange.sent < upgrade else after
            # An erasure cuts each reader off wherever it is, with an error that is no part of the stream.
            numbered = r.numbered[:-1] if history.rightly_gone(r) else r.numbered
            for place, event in numbered or [(token.index, token.event) for token in r.tokens]:
                if seen.setdefault(place, event) != event:
                    yield f"{r}: {event} was earlier {seen[place]}"
                    break
        for place in before.keys() & after.keys():
            if not _extends(*(json.loads(seen[place].partition("data: ")[2]) for seen in (after, before))):
                yield f"{after[place]} was earlier {before[place]}"


def saved(history: History):
    """What a client was told outlives any crash, and can be read again with no worker to recompute it."""
    for readings in history.acknowledged().values():
        acknowledged = min(r.exchange.answered for r in readings if r.exchange.status == 200)
        for r in readings:
            if r.exchange.status == 404 and r.exchange.sent > acknowledged and not history.rightly_gone(r):
                yield f"{r}: an acknowledged stream is unknown"
            if r.length is not None and r.length < reach(readings):
                yield f"{r}: ended at {r.length}, but {reach(readings)} tokens were delivered"
    for period in history.record.periods_of("recall"):
        for stream in period.streams:
            readings = history.streams[stream]
            before = max(
                (t.index + 1 for r in readings for t in r.tokens if t.time < period.start), default=0
            )
            again = [
                t.index + 1
                for r in readings
                if r.exchange.sent > period.start
                for t in r.tokens
                if period.covers(t.time)
            ]
            if max(again, default=0) < before and not history.may_be_gone(stream, period.end):
                yield f"{stream}: token {before - 1} was delivered, but not recalled after {period.note}"


def one_ending(history: History):
    """A stream has one ending at one length. It is cut short only by a cancel or by its deadline."""
    for stream, readings in history.streams.items():
        ended = [r for r in readings if r.ending]
        if len({r.ending for r in ended}) > 1 or len({r.length for r in ended} - {None}) > 1:
            yield f"{stream}: endings differ: {[(str(r), r.ending, r.length) for r in ended]}"
        for r in ended:
            if r.ending == "cancelled":
                justified = any(c.cancels and c.exchange.sent < r.exchange.closed for c in readings)
                justified |= history.may_be_erased(stream, r.exchange.closed)
            elif r.ending == "deadline_exceeded":
                justified = (
                    r.exchange.closed
                    >= history.first_sent(stream) + history.record.settings["deadline_s"] - 0.01
                )
            else:
                justified = r.ending in COMPLETE
            if not justified:
                yield f"{r}: ended as {r.ending} for no reason"


def fresh(history: History):
    """Once a client has seen a response end, no coordinator says that it is in progress."""
    for readings in history.streams.values():
        ended = min((r.exchange.closed for r in readings if r.ending), default=float("inf"))
        for r in readings:
            e = r.exchange
            if e.sent > ended and e.status == 200 and e.reply and not r.ending:
                yield f"{r}: in progress {1000 * (e.sent - ended):.0f} ms after its ending was delivered"


def idempotency(history: History):
    """One key names one stream, and no two requests share a stream."""
    by_request, by_stream, by_key = defaultdict(set), defaultdict(set), defaultdict(set)
    for number, r in enumerate(history.readings):
        if r.creates and r.stream:
            request = (r.exchange.idempotency_key or number, json.dumps(r.exchange.body), r.choice)
            by_request[request].add(r.stream)
            by_stream[r.stream].add(request)
            e, begun = r.exchange, by_key[request[0], r.choice]
            kept = {one for one in begun if not history.may_have_expired(history.first_sent(one), e.closed)}
            if e.status == 200 and r.stream not in begun and kept:
                yield f"{r}: its key already had {kept}"
            begun |= {r.stream} if e.status == 200 else set()
    yield from (f"key {key} made streams {ids}" for (key, *_), ids in by_request.items() if len(ids) > 1)
    yield from (f"{stream} answers several requests" for stream, asked in by_stream.items() if len(asked) > 1)


def created(history: History):
    """A stream has one `created`. It is never 0, and with a version 7 UUID it is that key's time."""
    for stream, readings in history.streams.items():
        times = {time for r in readings for time in r.created}
        key = readings[0].exchange.idempotency_key
        if len(times) > 1:
            yield f"{stream} was created at several times: {times}"
        if 0 in times:
            yield f"{stream} was created in 1970"
        if key and seconds_in(key) and times - {seconds_in(key)}:
            yield f"{stream} was created at {times}, despite its key {key}"


def erased(history: History):
    """Once an erasure is acknowledged nobody gets at the stream. It needs a majority, and can be repeated."""
    for stream, erasures in history.erasures.items():
        done = min((r.exchange.answered for r in erasures if r.exchange.status == 200), default=float("inf"))
        for r in history.streams[stream]:
            told = r.tokens or r.numbered or r.ending or (r.exchange.status == 200 and not r.streamed)
            if told and r.exchange.sent > done:
                yield f"{r}: answered {r.exchange.sent - done:.3f} s after its erasure"
        for r in erasures:
            if r.flaws or r.exchange.status not in (None, 200, 503):
                yield f"{r}: the owner's erasure got {r.exchange.reply}"
        for period in history.record.periods_of("no-majority"):
            if (
                in_struck_group(erasures[0], period)
                and period.covers(erasures[0].exchange.sent)
                and period.covers(done)
            ):
                yield f"{stream} was erased without a majority"


def _may_refuse(history: History, reading: Reading) -> bool:
    """Whether it is a new request that its node could turn away."""
    e, record = reading.exchange, history.record
    stops = record.periods_of("dead", "draining", node=e.node)
    faults = [p for p in record.periods_of("fault") if p.covers(e.closed)]
    if e.outcome == "refused":  # it may be starting again
        return any(fault.covers(stop.start) and stop.start < e.closed for fault in faults for stop in stops)
    if e.status is None:
        return any(stop.start - ARRIVAL_S < e.sent < stop.end for stop in stops)
    if e.status != 503 or (reading.error["resumable"] and reading.error["code"] != "outcome_unknown"):
        return False
    hidden = e.node == "gateway" and any(p.covers(e.closed) for p in record.periods_of("tolerated"))
    return bool(faults) and not hidden


def plain_clients(history: History):
    """The SDK gets every answer that has begun, unless the node that it called is killed, cut off or damaged.

    It is refused only during a fault, and by a gateway only during one that stops the whole cluster.
    """
    for r in history.readings:
        e = r.exchange
        if not e.plain or e.outcome == "left" or (e.returned is not None and r.ending in COMPLETE):
            continue
        if not (history.struck(e, "dead") or history.sent_away(r) or _may_refuse(history, r)):
            yield f"{r}: the SDK lost its answer after {len(r.tokens)} tokens, at {e.closed:.3f}: {r.error}"


def _outage(history: History, kind: str):
    slack = history.record.slack_s
    for period in history.record.periods_of(kind):
        for r in history.readings:
            e = r.exchange
            if e.sent > period.end or e.closed < period.start:
                continue
            if kind == "no-majority" and not in_struck_group(r, period):
                continue
            if (
                e.path == "/health"
                and e.status == 200
                and period.start + slack < e.sent
                and e.closed < period.end
            ):
                yield f"{r}: healthy after {e.sent - period.start:.1f} s with {kind}"
            times = [token.time for token in r.tokens if period.covers(token.time)]
            ended = e.closed if r.choice is None else r.finished  # the other choices keep it open
            if r.ending in COMPLETE and period.covers(ended):
                times.append(ended)
            if not times:
                continue
            if history.first_sent(r.stream) > period.start:
                yield f"{r}: a new stream was answered with {kind}"
            elif r.tokens and e.answered < period.start and times[-1] > period.start + slack:
                yield f"{r}: still delivering after {times[-1] - period.start:.1f} s with {kind}"


def experts(history: History):
    """Nothing new is delivered while a layer's experts have no live copy, and /health says so."""
    yield from _outage(history, "no-experts")


def majority(history: History):
    """Nothing new is delivered, acknowledged, read or cancelled without a majority, and /health says so."""
    yield from _outage(history, "no-majority")
    for period in history.record.periods_of("no-majority"):
        for r in history.readings:
            if (
                r.exchange.status != 200
                or not period.covers(r.exchange.answered)
                or not in_struck_group(r, period)
            ):
                continue
            if r.creates and history.first_sent(r.stream) > period.start:
                yield f"{r}: acknowledged without a majority"
            if r.exchange.method == "GET" and r.stream and period.covers(r.exchange.sent):
                yield f"{r}: read without a majority"
            cancels = [c.exchange.sent for c in history.streams.get(r.stream, []) if c.cancels]
            if r.cancels and r.ending == "cancelled" and min(cancels) > period.start:
                yield f"{r}: cancelled without a majority"


def _is_further(record: Record, time: float, event: str) -> bool:
    """No prompt gets further while a layer is missing, whatever a comment says."""
    if event == ": computing":
        return not any(p.start + record.slack_s < time < p.end for p in record.periods_of("no-experts"))
    return is_progress(event)


def _times_of_approach(history: History, reading: Reading) -> list[float]:
    """When each token before the one that it asked for first reached any reader."""
    tokens = sorted((t for r in history.streams[reading.stream] for t in r.tokens), key=lambda t: -t.time)
    return list({t.index: t.time for t in tokens if t.index < reading.first}.values())


def _times_of_new_tokens(history: History) -> list[float]:
    tokens = [(t.time, r.stream, t.index) for rs in history.by_user.values() for r in rs for t in r.tokens]
    return list({(stream, index): time for time, stream, index in sorted(tokens, reverse=True)}.values())


def never_silent(history: History):
    """Every acknowledged stream ends. A live coordinator never cuts a reader off or leaves it unanswered."""
    record = history.record
    for stream, readings in history.acknowledged().items():
        if not any((r.ending and not r.cancels) or history.rightly_gone(r) for r in readings):
            yield f"{stream} never ended; the last try was {readings[-1]}"
    computed = _times_of_new_tokens(history)  # a flex stream yields only to streams that move
    for r in history.readings:
        e = r.exchange
        if e.outcome == "broken" and not history.struck(e, "dead", "draining"):
            yield f"{r}: a live coordinator broke the connection"
        if e.awaited and any(e.sent < p.start and p.end < e.closed for p in record.periods_of("must-answer")):
            yield f"{r}: still unanswered in a whole cluster after {e.closed - e.sent:.1f} s"
        if not r.streamed:
            if e.outcome == "silent" and not any(
                p.overlap(e.sent, e.closed) for p in record.periods_of("frozen", node=e.node)
            ):
                yield f"{r}: no answer"
            continue
        if e.outcome == "whole" and not r.error and not (r.ending and r.done):
            yield f"{r}: a clean end with neither an ending nor an error"
        # A reader that asked for a later token waits in silence while the stream makes progress.
        data = [time for time, event in e.events if not event.startswith(":")]
        waiting_since = (
            [e.answered]
            if r.first <= reach([o for o in history.streams[r.stream] if o.exchange.closed <= e.sent])
            else []
        )
        further = [time for time, event in e.events if _is_further(record, time, event)]
        if further and not waiting_since:
            further = sorted(
                further + [t for t in _times_of_approach(history, r) if further[0] < t < e.closed]
            )
        allowed = record.settings | {"patience_s": record.settings["stall_timeout_s"] + record.patience_s}
        if history.streams[r.stream][0].exchange.flex and (since := [*waiting_since, *data]):
            data = sorted(data + [time for time in computed if since[0] < time < e.closed])
        for setting, times in (
            ("patience_s", [*waiting_since, *data, e.closed]),
            ("stall_timeout_s", [*waiting_since, *further, e.closed]),
            ("keep_alive_s", [e.answered, *(time for time, _ in e.events), e.closed]),
        ):
            limit = allowed[setting] + record.slack_s
            for start, end in pairwise(times):
                if end - start > limit and watched_s(record, e.node, start, end) > limit:
                    yield f"{r}: nothing for {end - start:.1f} s from {start:.3f}, despite {setting}"


def sent_on(history: History):
    """A coordinator that is cut off from peers that still serve lets its readers go after 3 s."""
    record = history.record
    for cut in (p for p in record.periods_of("cut") if "nodes" in p.note):
        for r in (r for r in history.readings if r.streamed and r.exchange.node == cut.node):
            start, end = max(cut.start, r.exchange.answered), min(cut.end, r.exchange.closed)
            if watched_s(record, cut.node, start, end) > 3 + 2 * record.slack_s:  # it must notice first
                yield f"{r}: kept for {end - start:.1f} s by a coordinator that was cut off"


def progress(history: History):
    """With a majority and a copy of every part, new requests are served and streams move."""
    for period in history.record.periods_of("must-serve"):
        where = f"from {period.start:.3f} to {period.end:.3f}, in {period.note}"
        fresh = (r for r in history.readings if r.creates and r.exchange.sent >= period.start)
        if not any(r.ending in COMPLETE and period.covers(r.exchange.closed) for r in fresh):
            yield f"no new request was served {where}"
        for stream in period.streams:
            readings = [r for r in history.streams[stream] if not r.cancels]
            times = [t.time for r in readings for t in r.tokens] + [
                r.exchange.closed for r in readings if r.ending or history.rightly_gone(r)
            ]
            if not any(map(period.covers, times)):
                yield f"{stream} did not move {where}"
    for period in history.record.periods_of("unhealed"):
        yield f"the cluster did not become whole after {period.note}"
    for period in history.record.periods_of("starved"):
        yield f"requests still waited in an idle cluster at {period.start:.3f}"


def undisturbed(history: History):
    """Losing a worker or a minority of coordinators gives no error. With no experts, cancelling works."""
    for period in history.record.periods_of("tolerated", "no-experts"):
        for r in history.readings:
            if r.error and not r.ending and period.covers(r.exchange.closed):
                spared = period.kind == "tolerated" or (r.cancels and period.covers(r.exchange.sent))
                excused = history.sent_away(r) or history.struck(r.exchange, "draining")
                if r.exchange.in_line and r.error["code"] == "too_many_streams":
                    excused |= rightly_left_its_line(history, r.exchange)
                if spared and r.error["resumable"] and not excused:
                    yield f"{r}: {r.error} in {period.note}"
    for period in history.record.periods_of("undrained"):
        yield f"{period.node} would not drain from a whole cluster: {period.note}"


def unnoticed(history: History):
    """From a tolerated loss to the end of its repair, the other nodes refuse nothing and drop no reader."""
    erasures = [r for readings in history.erasures.values() for r in readings]
    for period in history.record.periods_of("unnoticed", "recovered"):
        strikes = history.record.periods_of("dead", "frozen", "draining", "cut", "damaged")
        struck = {p.node for p in strikes if period.covers(p.start)}
        for r in history.readings + erasures:
            e = r.exchange
            failed = e.status == 503 or (r.error and r.error["resumable"] and e.status == 200)
            spared = bool(failed) and e.node not in struck and period.covers(e.closed)
            if period.kind == "recovered" and e.sent < period.start:
                spared &= e.closed > period.start + history.record.slack_s
            if spared and not queued_through_an_outage(history, e):
                yield f"{r}: {r.error} {e.closed - period.start:.1f} s into {period.note}"


def refusals(history: History):
    """Replies have the documented form, and a valid request is refused only as one to try again."""
    for r in history.readings:
        e = r.exchange
        yield from (f"{r}: {flaw}" for flaw in r.flaws)
        if r.error and e.status not in (200, STATUS_OF_CODE.get(r.error["code"])):
            yield f"{r}: the code {r.error['code']} is not documented for its status"
        if e.status in (429, 503):
            if e.path.startswith("/v1/") and "retry-after" not in e.headers:
                yield f"{r}: no Retry-After"
            if r.error and r.error["code"] == "outcome_unknown" and "x-stream-id" not in e.headers:
                yield f"{r}: an unknown outcome with no X-Stream-Id"
        elif e.status == 200:
            if r.creates and not r.stream:
                yield f"{r}: acknowledged with no X-Stream-Id"
        elif e.status and not r.ending and not history.rightly_gone(r) and not history.reuses_a_key(r):
            lengths = [o.length for o in history.streams.get(r.stream, []) if o.length is not None]
            if not (e.status == 400 and lengths and r.first > max(lengths)):
                yield f"{r}: refused with {e.reply}"


def ownership(history: History):
    """Another user can neither read, cancel nor erase a stream."""
    for r in history.strangers:
        if r.exchange.status not in (None, 404, 503):
            yield f"{r}: a stranger was not told that the stream is unknown"


def no_crash(history: History):
    """No node dies unless it is killed."""
    for period in history.record.periods_of("crashed"):
        yield f"{period.node} had exited unasked by {period.start:.3f}"


def fetched(history: History):
    """A file that a node has fetched gets its name only with the model's own contents."""
    for period in history.record.periods_of("wrong-weights"):
        yield f"{period.node} had a wrong {period.note} at {period.start:.3f}"


RULES = (
    order,
    reference,
    valid,
    calls,
    models,
    replay,
    saved,
    one_ending,
    fresh,
    idempotency,
    created,
    erased,
    plain_clients,
    experts,
    majority,
    never_silent,
    sent_on,
    queues,
    priority,
    progress,
    undisturbed,
    unnoticed,
    refusals,
    ownership,
    no_crash,
    fetched,
    commands,
    usage,
    cached,
    reused,
    wiped,
    follow_ups,
    revoked,
    limits,
    exercised,
)


def violations(history: History) -> dict[str, list[str]]:
    return {rule.__name__: found for rule in RULES if (found := list(rule(history)))}
