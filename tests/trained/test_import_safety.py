"""Untidy checkpoints and damaged model folders are refused, never served as something else."""

import json
import shutil

import pytest
from harness import moehub
from random_checkpoints import byte_tokenizer, write_checkpoint


@pytest.fixture(scope="module")
def originals(tmp_path_factory):
    folder = tmp_path_factory.mktemp("originals")
    write_checkpoint(folder / "checkpoint", "granitemoe")
    (folder / "checkpoint/generation_config.json").write_text('{"top_k": 2}')
    moehub("import", folder / "checkpoint", "--out", folder / "model")
    return folder


@pytest.fixture
def checkpoint(originals, tmp_path):
    return shutil.copytree(originals / "checkpoint", tmp_path / "checkpoint")


@pytest.fixture
def model(originals, tmp_path):
    return shutil.copytree(originals / "model", tmp_path / "model")


def replace_in(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def update(path, **fields):
    """None removes a field."""
    merged = json.loads(path.read_text() if path.exists() else "{}") | fields
    path.write_text(json.dumps({key: value for key, value in merged.items() if value is not None}))


def refusal(*arguments):
    done = moehub(*arguments, input="", check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


def import_refusal(checkpoint):
    return refusal("import", checkpoint, "--out", checkpoint.with_name("new"))


def imported(checkpoint, *options):
    moehub("import", checkpoint, "--out", checkpoint.with_name("new"), *options)
    return checkpoint.with_name("new")


def test_one_file_beside_left_over_shards_is_refused(checkpoint):
    write_checkpoint(checkpoint, "granitemoe", shards=1)
    assert "both model.safetensors and model.safetensors.index.json" in import_refusal(checkpoint)


def test_an_index_of_the_one_file_is_accepted(checkpoint):
    write_checkpoint(checkpoint, "granitemoe", shards=1)
    update(checkpoint / "model.safetensors.index.json", weight_map={"any": "model.safetensors"})
    assert (imported(checkpoint) / "manifest.json").exists()


@pytest.mark.parametrize(
    ("file", "key", "value"),
    [
        ("adapter_config.json", "peft_type", "LORA"),
        ("config.json", "transformers_weights", "other.safetensors"),
        ("generation_config.json", "encoder_repetition_penalty", 2),
        ("generation_config.json", "encoder_no_repeat_ngram_size", 1),
        ("generation_config.json", "exponential_decay_length_penalty", [1, 2]),
        ("generation_config.json", "forced_eos_token_id", 5),
        ("generation_config.json", "guidance_scale", 3),
        ("generation_config.json", "watermarking_config", {"bias": 2}),
        ("generation_config.json", "max_new_tokens", 5),
        ("generation_config.json", "num_beams", 4),
        ("generation_config.json", "not_invented_yet", 1),
    ],
)
def test_what_would_be_ignored_is_refused(checkpoint, file, key, value):
    update(checkpoint / file, **{key: value})
    complaint = import_refusal(checkpoint)
    assert file in complaint and (key in complaint or file == "adapter_config.json")


def test_a_second_chat_template_is_refused(checkpoint):
    (checkpoint / "additional_chat_templates").mkdir()
    (checkpoint / "additional_chat_templates/tool_use.jinja").write_text("{{ tools }}")
    assert "additional_chat_templates" in import_refusal(checkpoint)


def test_a_token_that_only_the_older_file_adds_is_refused(checkpoint):
    update(checkpoint / "added_tokens.json", **{"<|end1|>": 257, "<new>": 300})
    assert "added_tokens.json: `<new>`" in import_refusal(checkpoint)
    update(checkpoint / "added_tokens.json", **{"<new>": None})
    assert not (imported(checkpoint) / "added_tokens.json").exists()


def test_harmonys_call_must_end_an_answer(checkpoint):
    names = ["<|return|>", "<|call|>", "<|channel|>", "<|message|>"]
    tokens = [{"id": 256 + i, "content": name, "special": True} for i, name in enumerate(names)]
    update(checkpoint / "tokenizer.json", added_tokens=tokens)
    (checkpoint / "chat_template.jinja").write_text("".join(names))
    assert "<|call|>" in import_refusal(checkpoint)
    update(checkpoint / "generation_config.json", eos_token_id=[256, 257])
    assert (imported(checkpoint) / "manifest.json").exists()


def test_harmless_and_neutral_generation_settings_are_accepted(checkpoint):
    settings = {"_from_model_config": True, "transformers_version": "4.47.0", "pad_token_id": 0}
    update(checkpoint / "generation_config.json", **settings, guidance_scale=1.0, num_beams=1)
    assert (imported(checkpoint) / "manifest.json").exists()


def test_the_generation_settings_end_tokens_replace_the_configurations(checkpoint):
    update(checkpoint / "generation_config.json", eos_token_id=257)
    config = json.loads((imported(checkpoint) / "config.json").read_text())
    assert (config["eos_token_id"], config["other_eos_token_ids"]) == (257, [])


@pytest.mark.parametrize(
    ("file", "old", "new"),
    [
        ("config.json", '"num_hidden_layers": 4', '"num_hidden_layers": 3'),
        ("config.json", '"num_experts_per_tok": 3', '"num_experts_per_tok": 2'),
        ("config.json", "683565276", "683565275"),  # the first of rope_turns
        ("manifest.json", "generation_config.json", "generation_config.jsoo"),
    ],
)
def test_a_damaged_description_of_the_model_is_named(model, file, old, new):
    replace_in(model / file, old, new)
    complaint = refusal("reference", "--model", model)
    assert file in complaint and "damaged" in complaint


def test_a_folder_with_no_recorded_fingerprint_opens_but_not_without_a_layer(model):
    update(model / "manifest.json", fingerprint=None)
    moehub("reference", "--model", model, input="")
    update(model / "config.json", num_hidden_layers=3)
    assert "config.json" in refusal("reference", "--model", model)


@pytest.mark.parametrize(
    ("old", "new"),
    [('"format_version": 1', '"format_version": 9'), ("false\n}", "fal")],
    ids=["newer", "cut"],
)
def test_a_folder_whose_manifest_cannot_be_read_is_not_written_over(checkpoint, model, old, new):
    replace_in(model / "manifest.json", old, new)
    assert "holds another model" in refusal("import", checkpoint, "--out", model)


def test_an_interrupted_import_is_finished(checkpoint, model):
    manifest = (model / "manifest.json").read_text()
    (model / "manifest.json").unlink()
    moehub("import", checkpoint, "--out", model)
    assert (model / "manifest.json").read_text() == manifest


@pytest.mark.parametrize(
    ("file", "old", "new"),
    [
        ("config.json", '"num_hidden_layers": 8', '"num_hidden_layers": 7'),
        ("config.json", "}", ""),
        ("manifest.json", '"header_xxh3": "1', '"header_xxh3": "0'),
    ],
)
def test_synth_repairs_the_description_of_its_own_model(tmp_path, file, old, new):
    written = moehub("synth", "--preset", "tiny", "--out", tmp_path).stdout
    replace_in(tmp_path / file, old, new)
    assert file in refusal("reference", "--model", tmp_path)
    assert moehub("synth", "--preset", "tiny", "--out", tmp_path).stdout == written


def prompt_tokens(model, text, *options):
    body = {"prompt": text, "echo": True, "logprobs": 0, "max_tokens": 0}
    return json.loads(moehub("reference", "--model", model, *options, input=json.dumps(body)).stdout)[
        "logprobs"
    ]["tokens"]


def leave_unflagged(checkpoint):
    tokenizer = byte_tokenizer()
    tokenizer["added_tokens"][1]["special"] = False
    (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))


@pytest.mark.parametrize(
    ("file", "key", "value"),
    [
        ("tokenizer_config.json", "eos_token", "<|end1|>"),
        ("tokenizer_config.json", "pad_token", {"__type": "AddedToken", "content": "<|end1|>"}),
        ("tokenizer_config.json", "extra_special_tokens", ["<|end1|>"]),
        ("tokenizer_config.json", "extra_special_tokens", {"image_token": "<|end1|>"}),
        ("tokenizer_config.json", "additional_special_tokens", ["<|end1|>"]),
        ("special_tokens_map.json", "bos_token", "<|end1|>"),
        ("generation_config.json", "eos_token_id", [256, 257]),
    ],
)
def test_text_never_becomes_a_token_that_any_file_makes_special(checkpoint, file, key, value):
    leave_unflagged(checkpoint)
    update(checkpoint / file, **{key: value})
    assert prompt_tokens(imported(checkpoint), "a<|end1|>") == list("a<|end1|>")


def test_an_added_token_that_is_not_special_is_still_found_in_text(checkpoint):
    leave_unflagged(checkpoint)
    assert prompt_tokens(imported(checkpoint), "a<|end1|>") == ["a", "<|end1|>"]


def test_a_folder_from_before_the_special_tokens_were_kept_refuses_what_may_be_one(checkpoint):
    leave_unflagged(checkpoint)
    model = imported(checkpoint, "--arithmetic", 3)
    update(model / "manifest.json", fingerprint=None)
    assert prompt_tokens(model, "a<|end") == list("a<|end")
    line = json.dumps({"prompt": "a<|end1|>", "max_tokens": 1})
    assert "moehub import" in moehub("reference", "--model", model, input=line, check=False).stderr
    assert prompt_tokens(model, "a<|end1|>", "--allow-outdated-model") == ["a", "<|end1|>"]


# U+08D3 is newer than Unicode 9, and of a higher combining class than U+064F.
MARKS = "\u0647\u08d3\u064f"


def bytes_in(tokens):
    return bytes(int(token.removeprefix("bytes:\\x"), 16) for token in tokens)


def test_a_mark_that_tokenizers_does_not_know_stays_in_its_place(checkpoint):
    update(checkpoint / "tokenizer.json", normalizer={"type": "NFC"})
    model = imported(checkpoint)
    assert bytes_in(prompt_tokens(model, MARKS)) == MARKS.encode()
    assert bytes_in(prompt_tokens(model, "e\u0301\u08d3\u0651\u064f")) == "\u00e9\u08d3\u064f\u0651".encode()


def test_a_folder_of_format_1_keeps_its_ids(checkpoint):
    leave_unflagged(checkpoint)
    update(checkpoint / "tokenizer.json", normalizer={"type": "NFC"})
    update(checkpoint / "tokenizer_config.json", eos_token="<|end1|>")
    model = imported(checkpoint, "--arithmetic", 3)
    # 0.7.0 wrote this folder, and printed this fingerprint.
    update(model / "manifest.json", format_version=1, tokenizer_version=None, fingerprint="b1ac4e4930e6b737")
    assert prompt_tokens(model, "a<|end1|>", "--allow-outdated-model") == ["a", "<|end1|>"]
    assert bytes_in(prompt_tokens(model, MARKS, "--allow-outdated-model")) == "\u0647\u064f\u08d3".encode()


@pytest.mark.parametrize(
    "name",
    [
        "generation_config.json",
        "chat_template.jinja",
        "model.safetensors.index.json",
        "adapter_config.json",
        "additional_chat_templates",
    ],
)
def test_a_broken_link_is_not_a_missing_file(checkpoint, tmp_path, name):
    (checkpoint / name).unlink(missing_ok=True)
    (checkpoint / name).symlink_to("gone")
    assert name in refusal("import", checkpoint, "--out", tmp_path / "model")
