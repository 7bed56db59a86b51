"""Everything that clients sent and got back, and everything done to the nodes, on one clock."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Exchange:
    node: str
    method: str
    path: str
    body: dict | None = None
    idempotency_key: str | None = None
    user: str = ""  # the name of its API key, unless that is the admin's of `moehub up`
    stranger: bool = False  # sent with another user's key
    sent: float = 0.0
    answered: float | None = None
    status: int | None = None
    headers: dict = field(default_factory=dict)
    events: list = field(default_factory=list)  # [time, text] for each server-sent event or comment
    reply: str | None = None  # the body, if it is not an event stream
    closed: float | None = None
    # "whole" HTTP message, "left" by the client, "broken" by the server, "refused" connection, or "silent"
    outcome: str | None = None
    plain: bool = False  # sent by the OpenAI SDK, which neither resumes nor retries
    returned: str | None = None  # the text that the SDK gave its caller, unless it raised

    @property
    def ordinary(self) -> bool:
        """Its user expects to be served. The others provoke refusals, and have rules of their own."""
        return not self.user or self.user.startswith("payer")

    @property
    def unstreamed(self) -> bool:
        """A POST that hears nothing until its answer is whole."""
        return bool(self.body and not self.body.get("stream"))

    @property
    def flex(self) -> bool:
        return bool(self.body) and self.body.get("service_tier") == "flex"

    @property
    def in_line(self) -> bool:
        """Its key may have only a few streams, so it waits for as long as that key's line moves."""
        return self.user == "payer-queued"

    @property
    def awaited(self) -> bool:
        """Its client waits for as long as it takes."""
        return self.unstreamed or self.plain


@dataclass
class Command:
    """One of an admin's, with `name` "streams", "cancel" or "trace"."""

    name: str
    start: float
    end: float
    status: int | None  # None if it had to be killed
    output: str
    complaint: str = ""
    stream: str | None = None  # the one that it was about


@dataclass
class Period:
    """A time for which a node was "dead", "frozen", "draining" or "cut", or the cluster was in one of these:

    no-majority, no-experts  that much was certainly out of action
    must-serve               the docs promise service, to new requests and to `streams`
    must-answer              by its end, awaited POSTs sent before it have had time for their answers
    tolerated                the docs promise that clients of the other coordinators get no error
    unnoticed                the same, until the repair is over, and for new requests too
    recovered                the same, but it follows an outage, whose own requests may still fail
    recall                   no worker runs, so whatever `streams` deliver comes from disks
    earlier                  the nodes still ran an earlier release
    two-releases             some nodes may have run an earlier release
    blind                    the check itself did not run, so it cannot say when an event came
    damaged                  a file of `node` was harmed as `note` says
    undrained                `moehub drain` failed for `node`
    settled                  no request is sent any more, and each group is asked for its usage
    revoking, demoting       a command that takes away the key `note`, or its role, has been begun
    revoked, demoted         that command has succeeded
    lagging                  the links of the nodes in `note` were slow
    must-reuse               the prompts of `streams` were computed before, and there was room to keep them
    rows-kept                from an erasure to the last sight of its rows on the disk of `node`
    starved                  flex or queued requests still waited, long after everybody else had left
    unstarted                the cluster file has a new group, which does not serve yet
    removed                  the coordinator `node` has been taken out of the cluster file
    wrong-weights            the model folder of `node` had the file `note`, with other contents
    crashed                  `node` exited unasked
    """

    kind: str
    start: float
    end: float = float("inf")
    node: str | None = None
    streams: list = field(default_factory=list)
    note: str = ""
    group: int = 0  # the one that has no majority

    def covers(self, time: float) -> bool:
        return self.start <= time <= self.end

    def overlap(self, start: float, end: float) -> float:
        return max(0.0, min(end, self.end) - max(start, self.start))


@dataclass
class Record:
    settings: dict  # the cluster's [settings]
    slack_s: float  # what a time limit allows for scheduling
    patience_s: float = 25  # for service to return
    exchanges: list[Exchange] = field(default_factory=list)
    periods: list[Period] = field(default_factory=list)
    answers: dict = field(default_factory=dict)  # stream id -> the output of `moehub reference`
    groups: dict = field(default_factory=dict)  # coordinator -> its group
    must_judge: list[str] = field(default_factory=list)  # the rules that the trial is meant for
    commands: list[Command] = field(default_factory=list)
    mechanisms: dict = field(default_factory=dict)  # how often each ran, see mechanisms.py
    must_run: list[str] = field(default_factory=list)  # those that the trial is meant for

    def periods_of(self, *kinds: str, node: str | None = None) -> list[Period]:
        return [p for p in self.periods if p.kind in kinds and node in (None, p.node)]

    def count(self, mechanism: str, times: int = 1) -> None:
        self.mechanisms[mechanism] = self.mechanisms.get(mechanism, 0) + times

    def save(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(self, default=vars).encode(), compresslevel=1))

    @staticmethod
    def load(path: Path) -> "Record":
        record = Record(**json.loads(gzip.decompress(path.read_bytes())))
        record.exchanges = [Exchange(**fields) for fields in record.exchanges]
        record.periods = [Period(**fields) for fields in record.periods]
        record.commands = [Command(**fields) for fields in record.commands]
        return record
