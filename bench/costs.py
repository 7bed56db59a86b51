"""Follows what groups of processes spend: CPU time from /proc, system calls and packets from `perf stat`."""

import contextlib
import signal
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

PERIOD_S = 0.25
# On loopback a packet counts against the process that caused it, so a write also pays for its ACK.
EVENTS = {"raw_syscalls:sys_enter": "system calls", "net:net_dev_queue": "packets"}

Series = list[tuple[float, float]]  # Unix time, total so far


def rate(series: Series, begin: float, end: float) -> float:
    inside = [sample for sample in series if begin <= sample[0] <= end]
    if len(inside) < 2:
        return 0
    return (inside[-1][1] - inside[0][1]) / (inside[-1][0] - inside[0][0])


class Costs:
    """The running totals of one role's processes."""

    def __init__(self, pids: Sequence[int]) -> None:
        self.pids = pids
        self.cpu_s: dict[str, Series] = defaultdict(list)  # by thread id
        self.events: dict[str, Series] = defaultdict(list)

    def sample_cpu(self) -> None:
        for pid in self.pids:
            with contextlib.suppress(OSError):  # it has ended
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    nanoseconds = int((thread / "schedstat").read_text().split()[0])
                    self.cpu_s[thread.name].append((time.time(), nanoseconds / 1e9))

    @contextlib.contextmanager
    def count_events(self) -> Iterator[None]:
        argv = ["perf", "stat", "-x,", "-I", str(int(PERIOD_S * 1000)), "-e", ",".join(EVENTS)]
        argv += ["-p", ",".join(map(str, self.pids))]
        with tempfile.TemporaryFile("w+") as output:
            started = time.time()
            with subprocess.Popen(argv, stderr=output) as perf:
                try:
                    yield
                finally:
                    perf.send_signal(signal.SIGINT)
            output.seek(0)
            text = output.read()
        for fields in (line.split(",") for line in text.splitlines()):
            if len(fields) > 3 and fields[3] in EVENTS and fields[1].isdigit():
                series = self.events[EVENTS[fields[3]]]
                series.append((started + float(fields[0]), int(fields[1]) + (series[-1][1] if series else 0)))
        if not self.events:
            raise SystemExit(f"perf counted nothing. Run as root, or with --no-perf.\n{text}")

    def per_token(self, begin: float, end: float, tokens_per_s: float) -> dict[str, float]:
        cores = [rate(series, begin, end) for series in self.cpu_s.values()]
        figures = {"CPU us": sum(cores) * 1e6 / tokens_per_s}
        figures |= {name: rate(series, begin, end) / tokens_per_s for name, series in self.events.items()}
        return figures | {"busiest thread, %": 100 * max(cores, default=0)}


@contextlib.contextmanager
def follow(roles: Mapping[str, Sequence[int]], with_perf: bool) -> Iterator[dict[str, Costs]]:
    """The costs are complete once the block has ended."""
    costs = {role: Costs(pids) for role, pids in roles.items()}
    done = threading.Event()

    def sample() -> None:
        while not done.wait(PERIOD_S):
            for role in costs.values():
                role.sample_cpu()

    with contextlib.ExitStack() as stack:
        if with_perf:
            for role in costs.values():
                stack.enter_context(role.count_events())
        sampler = threading.Thread(target=sample)
        sampler.start()
        stack.callback(sampler.join)
        stack.callback(done.set)
        yield costs
