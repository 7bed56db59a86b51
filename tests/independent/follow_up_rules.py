"""What docs/using/api.md promises about erasing a turn that has follow-ups."""

from collections import defaultdict
from math import inf

from .history import History
from .reading import Reading


def _parent(post: Reading) -> str | None:
    body = post.exchange.body
    if isinstance(body["input"], list):
        return body["input"][0]["id"].removeprefix("msg_")
    return body.get("previous_response_id", "").removeprefix("resp_") or None


class Family:
    def __init__(self, readings: list[Reading]):
        self.posts = [r for r in readings if r.creates]
        self.turns = {r.stream: r for r in self.posts if r.stream}
        self.deletes, self.reads = defaultdict(list), [r for r in readings if r.exchange.method == "GET"]
        for r in readings:
            if r.erases:
                self.deletes[r.stream].append(r)

    def ancestors(self, post: Reading) -> list[str]:
        parent = _parent(post)
        return [parent, *self.ancestors(self.turns[parent])] if parent else []

    def covering(self, turn: str | None, post: Reading) -> list[Reading]:
        """The DELETEs whose 200 says that this turn is gone, or can never be made."""
        return self.deletes.get(turn, []) + [
            r
            for ancestor in self.ancestors(post)
            for r in self.deletes.get(ancestor, [])
            if not r.exchange.path.endswith("=keep") or (turn is None and ancestor == _parent(post))
        ]


def _confirmed(deletes: list[Reading]) -> float:
    return min((r.exchange.answered for r in deletes if r.exchange.status == 200), default=inf)


def _erased_text_stays_gone(family: Family):
    for r in family.reads:
        done = _confirmed(family.covering(r.stream, family.turns[r.stream]))
        if r.exchange.status == 200 and r.exchange.sent > done:
            yield f"{r}: readable {r.exchange.sent - done:.3f} s after a DELETE that covers it"
    for r in family.posts:
        if r.exchange.status == 200 and r.exchange.sent > _confirmed(family.covering(None, r)):
            yield f"{r}: a follow-up was made of erased text"


def _nothing_else_goes(history: History, family: Family):
    for r in family.reads:
        post = family.turns[r.stream]
        if r.exchange.status != 404 or post.exchange.status != 200:
            continue
        causes = [
            d
            for d in family.covering(r.stream, post)
            if d.exchange.sent < r.exchange.closed and d.exchange.status != 409
        ]
        if not causes and not history.may_have_expired(post.exchange.sent, r.exchange.closed):
            yield f"{r}: gone, though no DELETE has erased it"


def _follow_ups_are_named(history: History, family: Family):
    for turn, deletes in family.deletes.items():
        last, later = deletes[-1], [r for r in family.posts if turn in family.ancestors(r)]
        e, made = last.exchange, [r for r in later if r.exchange.status == 200]
        if history.may_have_expired(family.turns[turn].exchange.sent, e.closed):
            continue
        known = family.turns[turn].exchange.status == 200
        if e.status not in (None, 503, 200, *[409] * ("?" not in e.path), *[404] * (not known)):
            yield f"{last}: refused with {e.reply}"
        elif e.status == 200 and "?" not in e.path:
            for r in made:
                yield f"{last}: succeeded despite the follow-up {r}"
        elif e.status == 409 and last.error:
            named = {id.removeprefix("resp_") for id in last.error["follow_ups"]}
            if missed := {r.stream for r in made if r.exchange.answered < e.sent} - named:
                yield f"{last}: does not name the follow-ups {missed}"
            if not named or len(named - {r.stream for r in later}) > sum(not r.stream for r in later):
                yield f"{last}: names {named}, which are not its follow-ups"


def follow_ups(history: History):
    """After a 200 no follow-up shows the text, unless it was kept. A 409 names them and erases nothing."""
    family = Family(history.by_user["family"])
    yield from _erased_text_stays_gone(family)
    yield from _nothing_else_goes(history, family)
    yield from _follow_ups_are_named(history, family)
