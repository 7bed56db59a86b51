"""The least time in which a machine could give every stream of a preset its next token."""

import socket
import timeit
from dataclasses import dataclass
from typing import Any

# A nibble for each weight, and a factor's byte for every 32.
FOUR_BIT_BYTES = 1 / 2 + 1 / 32
INDEX_KEY_BYTES = 128


@dataclass(frozen=True)
class Round:
    """One batch through every layer. Each expert is read once, but every runner reads the dense weights."""

    streams: float
    prompt_rows: float
    context: float
    runners: float


@dataclass(frozen=True)
class Roofline:
    """A round's seconds. Reading can hide behind arithmetic, but a batch waits for each layer's exchange.

    Of two micro-batches one can work while the other waits, but both read the experts.
    """

    arithmetic: float
    reading: float
    round_trips: float
    reading_in_two: float

    @property
    def seconds(self) -> float:
        in_two = max(self.arithmetic, self.reading_in_two)
        return min(
            max(self.arithmetic, self.reading) + self.round_trips, max(in_two, in_two / 2 + self.round_trips)
        )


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


@dataclass(frozen=True)
class Needs:
    """What a round asks of all the workers together."""

    dense_multiply_adds: float
    expert_multiply_adds: float
    bytes_read: float

    @property
    def multiply_adds(self) -> float:
        return self.dense_multiply_adds + self.expert_multiply_adds


def expert_weights(config: dict[str, Any]) -> int:
    return int(3 * config["hidden_size"] * config["moe_intermediate_size"])


@dataclass(frozen=True)
class Attention:
    """Of the mean layer. The last two are for one row."""

    weights: float
    multiply_adds: float
    cached_bytes: float


def ordinary_attention(config: dict[str, Any], context: float) -> Attention:
    queries = config["num_attention_heads"] * config["head_dim"]
    keys = config["num_key_value_heads"] * config["head_dim"]
    whole = 1 / config["full_attention_interval"]
    attended = whole * context + (1 - whole) * min(context, config["sliding_window"])
    return Attention(
        2 * config["hidden_size"] * (queries + keys), 2 * queries * attended, 2 * keys * attended
    )


def latent_attention(config: dict[str, Any], context: float) -> Attention:
    """It leaves out the index's few weights."""
    hidden, heads, turning = config["hidden_size"], config["num_attention_heads"], config["head_dim"]
    query, latent = config["query_latent_size"], config["latent_size"]
    key, value = config["plain_key_size"], config["value_size"]
    of_a_head = query * (key + turning) + latent * (key + value) + value * hidden
    attended = min(context, config.get("index_count", context))
    with_index = len(config.get("index_layers", [])) / config["num_hidden_layers"]
    ranked_bytes = with_index * context * INDEX_KEY_BYTES if attended < context else 0
    return Attention(
        weights=hidden * (query + latent + turning) + heads * of_a_head,
        multiply_adds=attended * heads * (2 * latent + turning) + ranked_bytes * config.get("index_heads", 0),
        cached_bytes=attended * (latent + 2 * turning) + ranked_bytes,
    )


def needs(config: dict[str, Any], work: Round) -> Needs:
    """`config` is the model's config.json."""
    hidden, layers, experts = config["hidden_size"], config["num_hidden_layers"], config["num_experts"]
    attention = (latent_attention if "latent_size" in config else ordinary_attention)(config, work.context)
    routed_layers = layers - config.get("dense_layers", 0)
    shared_width = config.get("shared_intermediate_size", config["moe_intermediate_size"])
    dense = layers * attention.weights + routed_layers * hidden * (experts + 3 * shared_width)
    dense += (layers - routed_layers) * 3 * hidden * config.get("dense_intermediate_size", 0)
    head = hidden * config["vocab_size"]

    rows = work.streams + work.prompt_rows
    reached = experts * (1 - (1 - config["num_experts_per_tok"] / experts) ** rows)
    expert_bytes = expert_weights(config) * (FOUR_BIT_BYTES if config.get("expert_bits") == 4 else 1)
    cached = work.streams * layers * attention.cached_bytes
    return Needs(
        dense_multiply_adds=rows * (dense + layers * attention.multiply_adds) + work.streams * head,
        expert_multiply_adds=routed_layers * rows * config["num_experts_per_tok"] * expert_weights(config),
        bytes_read=work.runners * dense + routed_layers * reached * expert_bytes + cached + head,
    )


def roofline(config: dict[str, Any], work: Round, limits: dict[str, Any], round_trip_s: float) -> Roofline:
    """`limits` is what `machine_limits` prints."""
    needed = needs(config, work)
    half = Round(work.streams / 2, work.prompt_rows / 2, work.context, work.runners / 2)
    expert_rate = limits["four_bit_multiply_adds" if config.get("expert_bits") == 4 else "multiply_adds"]
    return Roofline(
        needed.dense_multiply_adds / limits["multiply_adds"] + needed.expert_multiply_adds / expert_rate,
        needed.bytes_read / limits["bytes"],
        config["num_hidden_layers"] * round_trip_s,
        2 * needs(config, half).bytes_read / limits["bytes"],
    )
