#!/usr/bin/env python3
"""Times an expert's first product in OpenVINO, whose products are oneDNN's, beside moehub's, on one thread.

It needs the packages in requirements-peers.txt, and `cmake --build build --target kernel_shapes`.
"""

import argparse
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

# Otherwise importing OpenVINO reports its use over the network.
sys.modules["openvino_telemetry"] = None  # type: ignore[assignment]

import openvino as ov  # noqa: E402
import openvino.opset13 as op  # noqa: E402

REPOSITORY = Path(__file__).resolve().parents[1]
# Far more than the caches hold.
WEIGHTS = 400_000_000
GROUP = 32
# OpenVINO's ways, and the form of moehub's that each stands beside.
WAYS = {"int8 weights and inputs": "8-bit", "int8 weights": "8-bit", "4-bit weights": "4-bit"}


def weights_for(way: str, outputs: int, inputs: int, random: np.random.Generator) -> Any:
    """As its own quantizer writes them, so that it fuses the scaling into the product."""
    shape = [outputs, inputs // GROUP, GROUP] if way == "4-bit weights" else [outputs, inputs]
    kind = {"4-bit weights": ov.Type.u4, "int8 weights": ov.Type.u8}.get(way, ov.Type.i8)
    stored = ov.Tensor(kind, shape)
    stored.data.view(np.uint8)[:] = random.integers(0, 256, stored.data.shape, np.uint8)
    weights = op.convert(op.constant(stored), np.float32)
    if kind != ov.Type.i8:
        middle = op.constant(np.full([1] * len(shape), 2 ** (kind.bitwidth - 1), np.uint8), kind)
        weights = op.subtract(weights, op.convert(middle, np.float32))
    weights = op.multiply(weights, random.uniform(0.001, 0.002, [*shape[:-1], 1]).astype(np.float32))
    return op.reshape(weights, [outputs, inputs], False) if len(shape) == 3 else weights


def requests_for(way: str, count: int, outputs: int, inputs: int) -> list[Any]:
    """One for each precision, since either may be the faster."""
    random = np.random.default_rng(1)
    given = rows = op.parameter([-1, inputs], np.float32)
    if way == "int8 weights and inputs":
        limits = [np.float32(0), np.float32(1)]
        rows = op.fake_quantize(given, *limits, *limits, 256)
    products = [op.matmul(rows, weights_for(way, outputs, inputs, random), False, True) for _ in range(count)]
    core = ov.Core()
    precisions = ["f32"] + ["bf16"] * ("BF16" in core.get_property("CPU", "OPTIMIZATION_CAPABILITIES"))
    settings = [{"INFERENCE_NUM_THREADS": 1, "INFERENCE_PRECISION_HINT": each} for each in precisions]
    return [
        core.compile_model(ov.Model(products, [given]), "CPU", each).create_infer_request()
        for each in settings
    ]


def their_seconds(request: Any, rows: int, inputs: int) -> float:
    request.set_input_tensor(ov.Tensor(np.random.default_rng(rows).random((rows, inputs), np.float32)))
    # The first call for a shape compiles its kernels.
    request.infer(share_outputs=True)
    start = time.perf_counter()
    request.infer(share_outputs=True)
    return time.perf_counter() - start


def our_rate(form: str, rows: int, options: argparse.Namespace) -> float:
    argv = [options.program, "--tables", "products", "--forms", form, "--rows", rows]
    table = subprocess.check_output(
        [*map(str, [*argv, "--shapes", options.hidden, options.width])], text=True
    )
    return float(re.findall(r"(\d+) \(", table)[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hidden", type=int, default=2560)
    parser.add_argument("--width", type=int, default=2560)
    parser.add_argument("--rows", type=int, nargs="+", default=[12, 16, 19])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/kernel_shapes")
    options = parser.parse_args()
    size = 2 * options.width * options.hidden
    count = WEIGHTS // size + 1
    print("| G multiply-adds/s | Rows | OpenVINO | moehub | Ratio |\n|---|---|---|---|---|")
    for way, form in WAYS.items():
        requests = requests_for(way, count, 2 * options.width, options.hidden)
        for rows in options.rows:
            theirs, ours = [], []
            for _ in range(options.rounds):
                seconds = min(their_seconds(request, rows, options.hidden) for request in requests)
                theirs.append(count * size * rows / seconds / 1e9)
                ours.append(our_rate(form, rows, options))
            their, our = statistics.median(theirs), statistics.median(ours)
            print(f"| {way} | {rows} | {their:.0f} | {our:.0f} | {our / their:.1f} |", flush=True)


if __name__ == "__main__":
    main()
