"""Turns a run in slow motion into the figures of 16 real servers.

A shrunken model on two cores computes a round some times more slowly than a real server computes the real
model. If the round trips are stretched by the same factor, a gap divided by it stands for the real gap.
docs/reference/performance.md lists what this hides.
"""

import re
import statistics
import subprocess
from dataclasses import dataclass, replace
from typing import Any

from roofline import Round, expert_weights, needs

# The job's 0.3 ms, and 25 us each way for network cards and kernels.
REAL_ROUND_TRIP_MS = 0.35
REAL_ROUND = Round(streams=400, prompt_rows=200, context=2000, runners=15)
# A run is too short for its streams to grow. The real round's longer attention counts as more arithmetic.
SHRUNKEN_ROUND = replace(REAL_ROUND, context=100)
# One timing of the kernels can be off by a tenth, and every emulated figure is divided by it.
TIMINGS = 5


@dataclass(frozen=True)
class Proportions:
    """Each is a change to the config.json of the preset `scale`."""

    shrunken: dict[str, int]
    real: dict[str, int]


REAL_SIZES = {"vocab_size": 201088, "sliding_window": 128}
GPT_OSS = {
    "num_hidden_layers": 36,
    "shared_intermediate_size": 0,
    "full_attention_interval": 2,
    "key_bits": 12,
}


def widths(hidden: int, heads: int) -> dict[str, int]:
    return {
        "hidden_size": hidden,
        "moe_intermediate_size": hidden,
        "num_attention_heads": heads,
        "num_key_value_heads": heads // 8,
    }


PROPORTIONS = {
    "full": Proportions({}, REAL_SIZES | widths(2560, 32) | {"shared_intermediate_size": 2560}),
    "gpt-oss-120b": Proportions(
        GPT_OSS | widths(704, 16) | {"expert_outliers": 6}, REAL_SIZES | widths(2880, 64)
    ),
}


def measure_experts(kernel_shapes: list[Any], config: dict[str, Any], threads: int) -> float:
    """The multiply-adds a second that the experts' kernels sustain here, with weights from memory."""
    rows = round(REAL_ROUND.streams + REAL_ROUND.prompt_rows)
    options = f"--tables experts --forms {config.get('expert_bits', 8)}-bit --routed-rows {rows}"
    options += f" --shapes {config['hidden_size']} {config['moe_intermediate_size']} --threads {threads}"
    tables = (subprocess.check_output([*kernel_shapes, *options.split()], text=True) for _ in range(TIMINGS))
    layer_ms = statistics.median(float(re.findall(r"-bit \| ([0-9.]+) \|", it)[0]) for it in tables)
    return float(rows * config["num_experts_per_tok"] * expert_weights(config) / layer_ms * 1e3)


class Emulation:
    """`rate_here` is all the workers' multiply-adds a second, and `server_rate` one real server's."""

    def __init__(self, name: str, config: dict[str, Any], rate_here: float, server_rate: float) -> None:
        self.name, self.rate_here, self.server_rate = name, rate_here, server_rate
        self.real = needs(config | PROPORTIONS[name].real, REAL_ROUND)
        self.real_arithmetic_s = self.real.multiply_adds / (REAL_ROUND.runners * server_rate)
        self.stretch = needs(config, SHRUNKEN_ROUND).multiply_adds / rate_here / self.real_arithmetic_s
        self.rtt_ms = round(REAL_ROUND_TRIP_MS * self.stretch, 2)

    def describe_servers(self) -> str:
        reading = self.real.bytes_read / REAL_ROUND.runners / self.real_arithmetic_s
        return (
            f"EMULATION of {self.name} on 16 servers whose experts' kernels sustain"
            f" {self.server_rate / 1e12:g} T multiply-adds/s each, and so read {reading / 1e9:.0f} GB/s.\n"
            f"The workers here sustain {self.rate_here / 1e12:.2f} T in all, so time is stretched"
            f" {self.stretch:.2f} times, and a round trip takes {self.rtt_ms} ms."
        )

    def describe_run(self, report: Any) -> str:
        gap, first = report["gap_ms"], report["first_token_ms"]
        return (
            f"emulated, not measured: gap p50 {gap['p50'] / self.stretch:.1f},"
            f" p99 {gap['p99'] / self.stretch:.1f} ms; first token p50 {first['p50'] / self.stretch:.0f} ms"
        )
