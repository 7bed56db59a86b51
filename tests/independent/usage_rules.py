"""The promises of docs/operating/usage.md, and those about `cached_tokens`."""

import json
import os
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

from .dialogues import TEAMS
from .history import History, group_of
from .reading import Reading
from .record import Exchange
from .tenants import BLOCK

COUNTERS = ("requests", "prompt_tokens", "completion_tokens", "cached_tokens")
ADMIN = "local-admin"
LONGEST_TOKEN = 16  # in bytes. A follow-up has an answer as text, which is tokenized anew
TOOLS_TEMPLATE_TOKENS = 200  # that a chat template adds about tools


def _request(e: Exchange) -> tuple:
    return e.idempotency_key or id(e), json.dumps(e.body)


def _longest_prompt(body: dict, earlier: dict[str, Counter]) -> int:
    """A token is at least a byte, and a body's syntax is longer than a chat template's."""
    if isinstance(prompt := body.get("prompt"), list):
        return len(prompt)
    text = json.dumps(prompt or body, ensure_ascii=False)
    turns = [earlier[stream] for stream in re.findall(r'"(?:resp|msg)_(\w+)"', text)]
    copied = sum(turn["prompt_tokens"] + LONGEST_TOKEN * turn["completion_tokens"] for turn in turns)
    return len(text.encode()) + copied + TOOLS_TEMPLATE_TOKENS * ("tools" in body)


def _most_for(e: Exchange, earlier: dict[str, Counter]) -> Counter:
    """What one stream of this request can come to, given the same for the streams that it may follow."""
    prompt = _longest_prompt(e.body, earlier)
    limit = e.body.get("max_tokens") or e.body["max_output_tokens"]
    return Counter(
        requests=1, prompt_tokens=prompt, completion_tokens=limit, cached_tokens=prompt // BLOCK * BLOCK
    )


def _streams_of(readings: list[Reading]) -> dict[str, list[Reading]]:
    streams = defaultdict(list)
    for r in readings:
        if r.stream:
            streams[r.stream].append(r)
    return streams


def _most(history: History, readings: list[Reading]):
    """Yields (group, time, counts) for all that a user can have used from then on. The group may be None."""
    first_sent, named, streams = {}, set(), {}
    for r in (r for r in readings if r.creates):
        first_sent.setdefault(_request(r.exchange), r.exchange.sent)
        if r.stream:
            named.add(_request(r.exchange))
    for stream, about in _streams_of(readings).items():
        post = next(r.exchange for r in about if r.creates)
        one = streams[stream] = _most_for(post, streams)
        if answer := history.record.answers.get(stream):
            one["completion_tokens"] = len(answer["token_ids"])
        for r in about:
            if r.length is not None and not r.not_found:
                one["completion_tokens"] = r.length
            if r.prompts:
                one["prompt_tokens"], one["cached_tokens"] = max(r.prompts)
        yield group_of(stream), first_sent[_request(post)], one
    settings = history.record.settings
    for r in (r for r in readings if r.creates):
        e, request = r.exchange, _request(r.exchange)
        # A key can make a second stream once the first has gone.
        late = history.may_have_expired(first_sent[request] + settings["deadline_s"], e.closed)
        # A follow-up can be begun, and then erased with its parent.
        in_doubt = (e.status is None and e.outcome != "refused") or r.not_found
        if late or (in_doubt and request not in named):
            for _ in range(e.body.get("n", 1)):
                yield None, e.sent, _most_for(e, streams)


def _served(history: History, readings: list[Reading]):
    """Yields (group, counter, time, amount) for all that a user is known to have been served by then."""
    for stream, about in _streams_of(readings).items():
        group, known = group_of(stream), 0
        lengths = [(t.time, t.index + 1) for r in about for t in r.tokens]
        lengths += [(r.exchange.closed, r.length) for r in about if r.length and not r.not_found]
        for time, length in sorted(lengths):
            if not known:
                prompt, cached_tokens = min((p for r in about for p in r.prompts), default=(1, 0))
                yield group, "requests", time, 1
                yield group, "prompt_tokens", time, prompt
                yield group, "cached_tokens", time, cached_tokens
            if length > known:
                yield group, "completion_tokens", time, length - known
                known = length


def _audits(history: History) -> dict[int, list[tuple[Exchange, dict]]]:
    """Each group's answers to the admin's GET /usage. The others answer for one that has been removed."""
    audits, record = defaultdict(list), history.record
    for e in (r.exchange for r in history.by_user[""]):
        if e.path == "/usage" and e.status == 200 and e.reply:
            reply = json.loads(e.reply)
            audits[record.groups[e.node]].append((e, reply["keys"]))
            inherited = {counts["group"]: counts["keys"] for counts in reply.get("removed_groups", [])}
            for group in {record.groups[p.node] for p in record.periods_of("removed") if p.covers(e.sent)}:
                audits[group].append((e, inherited.get(group, {})))
    return audits


def _falls(audits: list[tuple[Exchange, dict]]):
    earlier, highest = sorted(audits, key=lambda audit: -audit[0].closed), Counter()
    for e, keys in sorted(audits, key=lambda audit: audit[0].sent):
        while earlier and earlier[-1][0].closed < e.sent:
            shown = earlier.pop()[1]
            highest |= {(name, counter): n for name in shown for counter, n in shown[name].items()}
        for (name, counter), high in highest.items():
            if (now := keys.get(name, {}).get(counter, 0)) < high:
                yield f"{name}'s {counter} fell from {high} to {now} at {e.node}, asked at {e.sent:.3f}"


def usage(history: History):
    """A reading has all that was delivered before it, and no more than was asked for. No count ever falls."""
    audits, record = _audits(history), history.record
    for of_group in audits.values():
        yield from _falls(of_group)
    for period in record.periods_of("settled"):
        answered = {e.node for of_group in audits.values() for e, _ in of_group if e.sent > period.start}
        answered |= {removal.node for removal in record.periods_of("removed")}
        yield from (f"{node} gave no usage in a whole cluster" for node in record.groups.keys() - answered)
    for user, readings in list(history.by_user.items()) if audits else []:
        name, served = user or ADMIN, defaultdict(list)
        for group, counter, time, amount in _served(history, readings):
            served[group, counter].append((time, amount))
        for (group, counter), steps in served.items():
            steps.sort()
            sums = [0, *accumulate(amount for _, amount in steps)]
            for e, keys in audits.get(group, []):
                least, shown = sums[bisect_left(steps, (e.sent,))], keys.get(name, {}).get(counter, 0)
                if shown < least:
                    yield f"{name} had got {least} {counter} by {e.sent:.3f}, but {e.node} counted {shown}"
        asked = sorted(_most(history, readings), key=lambda step: step[1])
        for group, of_group in audits.items():
            steps = [(time, counts) for place, time, counts in asked if place in (group, None)]
            sums = [Counter(), *accumulate(counts for _, counts in steps)]
            for e, keys in of_group:
                most = sums[bisect_left(steps, (e.closed,))]
                for counter in COUNTERS:
                    if (shown := keys.get(name, {}).get(counter, 0)) > most[counter]:
                        yield f"{name} had asked for {most[counter]} {counter} by {e.closed:.3f}, not {shown}"
        most = sum((counts for *_, counts in asked), Counter())
        for counter in COUNTERS:
            shown = sum(max(k.get(name, {}).get(counter, 0) for _, k in of) for of in audits.values())
            if shown > most[counter]:
                yield f"{name} used at most {most[counter]} {counter}, but was charged {shown}"


def _shared(prompt: list[int], earlier: dict) -> int:
    """A prompt that goes on from the whole of an earlier one may share its answer too."""
    common = len(os.path.commonprefix([prompt, earlier["prompt"]]))
    return common + earlier["max_tokens"] if common == len(earlier["prompt"]) else common


def _scope(e: Exchange) -> tuple:
    return ("team", TEAMS[e.user]) if e.user in TEAMS else e.user, e.body.get("cache_salt")


def cached(history: History):
    """A stream has one prompt's length and `cached_tokens`, which only its key or team and salt supply."""
    posts = defaultdict(list)
    for e in history.record.exchanges:
        if e.body and isinstance(e.body.get("prompt"), list):
            posts[_scope(e), e.body["prompt"][0]].append(e)
    for stream, readings in history.streams.items():
        stated = {prompt for r in readings for prompt in r.prompts}
        if len(stated) > 1:
            yield f"{stream} has several prompts' lengths or cached tokens: {stated}"
        for length, count in stated:
            if count % BLOCK or count > length:
                yield f"{stream} cannot have had {count} of {length} tokens cached"
            post = readings[0].exchange
            if count and isinstance(prompt := post.body.get("prompt"), list):
                alike = posts[_scope(post), prompt[0]]
                told = min(r.exchange.closed for r in readings if r.prompts)
                held = [_shared(prompt, e.body) for e in alike if e is not post and e.sent < told]
                if count > max(held, default=0):
                    yield f"{stream} had {count} tokens cached, which its key and salt had never sent"
