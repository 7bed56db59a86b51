"""The least time in which a machine could give every stream of a preset its next token."""

import socket
import timeit
from dataclasses import dataclass
from typing import Any

# A nibble for each weight, and a factor's byte for every 32.
FOUR_BIT_BYTES = 1 / 2 + 1 / 32


@dataclass(frozen=True)
class Round:
    """One batch through every layer, in which each weight is read once."""

    streams: float
    prompt_rows: float
    context: float


@dataclass(frozen=True)
class Roofline:
    """A round's seconds. Reading can hide behind arithmetic, but a layer waits for its exchange."""

    arithmetic: float
    reading: float
    round_trips: float

    @property
    def seconds(self) -> float:
        return max(self.arithmetic, self.reading) + self.round_trips


def loopback_round_trip_s() -> float:
    """With no thread to wake, as between two that poll."""
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):

        def round_trip() -> None:
            near.send(b".")
            far.send(far.recv(1))
            near.recv(1)

        return min(timeit.repeat(round_trip, number=1000)) / 1000


def roofline(config: dict[str, Any], work: Round, limits: dict[str, Any], round_trip_s: float) -> Roofline:
    """`config` is the model's config.json, and `limits` what `machine_limits` prints."""
    hidden, layers, experts = config["hidden_size"], config["num_hidden_layers"], config["num_experts"]
    queries = config["num_attention_heads"] * config["head_dim"]
    keys = config["num_key_value_heads"] * config["head_dim"]
    expert = 3 * hidden * config["moe_intermediate_size"]
    dense = hidden * (2 * queries + 2 * keys + experts) + expert
    head = hidden * config["vocab_size"]
    whole = 1 / config["full_attention_interval"]
    attended = whole * work.context + (1 - whole) * min(work.context, config["sliding_window"])

    rows = work.streams + work.prompt_rows
    visits = rows * config["num_experts_per_tok"]
    four_bits = config.get("expert_bits") == 4
    arithmetic = (layers * rows * (dense + 2 * queries * attended) + work.streams * head) / limits[
        "multiply_adds"
    ]
    arithmetic += (
        layers * visits * expert / limits["four_bit_multiply_adds" if four_bits else "multiply_adds"]
    )
    reached = experts * (1 - (1 - config["num_experts_per_tok"] / experts) ** rows)
    expert_bytes = expert * (FOUR_BIT_BYTES if four_bits else 1)
    read = layers * (dense + reached * expert_bytes + work.streams * 2 * keys * attended) + head
    return Roofline(arithmetic, read / limits["bytes"], layers * round_trip_s)
