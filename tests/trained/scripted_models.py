"""Small models with the families' real chat templates, which say what a request tells them to."""

import json

from harness import MOEHUB, moehub
from jinja_peer import real_templates
from random_checkpoints import byte_tokenizer, write_checkpoint

# The first two of each end an answer.
CONTROLS = {
    "qwen3": ["<|im_end|>", "<|endoftext|>", "<|im_start|>"],
    "glm4moe": ["<|user|>", "<|observation|>", "<|assistant|>", "<|system|>", "[gMASK]", "<sop>"],
    "gptoss": ["<|return|>", "<|call|>", "<|start|>", "<|channel|>", "<|message|>", "<|end|>"],
}


class ScriptedModel:
    """Each of `words` is one token in an answer. They must be ASCII, and longer than one character."""

    def __init__(self, folder, family, words=(), context=16384, program=MOEHUB, template=None):
        self.family, self.path = family, folder / "model"
        # Its logits still depend on the prompt, but differ by less than the biases of `says`.
        settings = {"max_position_embeddings": context, "eos_token_id": [256, 257], "logits_scaling": 50}
        checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", **settings)
        tokenizer = byte_tokenizer()
        controls = CONTROLS["qwen3" if family == "nemotron_3_nano" else family]
        self.ids = {word: 256 + i for i, word in enumerate(dict.fromkeys([*controls, *words]))}
        tokenizer["added_tokens"] = [
            tokenizer["added_tokens"][0] | {"id": self.ids[name], "content": name} for name in controls
        ]
        for word, token in self.ids.items():
            tokenizer["model"]["vocab"][word.replace(" ", "Ġ").replace("\n", "Ċ")] = token
        self.ids["\n"] = tokenizer["model"]["vocab"]["Ċ"]
        (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))
        (checkpoint / "chat_template.jinja").write_text(template or real_templates()[family])
        moehub("import", checkpoint, "--out", self.path, program=program)

    def says(self, *words):
        """A request's fields that make it write these, each once, and then end."""
        ids = dict.fromkeys([*(self.ids[word] for word in words), 256])
        biases = {token: 100 - 1.9 * i / len(ids) for i, token in enumerate(ids)}
        return {"logit_bias": biases, "presence_penalty": 2, "temperature": 0}
