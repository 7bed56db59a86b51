"""Jinja itself, set up as `transformers` does for chats, and the real templates in trl's package."""

import importlib.metadata
import json
import time
from functools import cache

from jinja2 import TemplateError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.sandbox import ImmutableSandboxedEnvironment

NOW_S = 1_799_193_599


class Generation(Extension):
    tags = {"generation"}

    def parse(self, parser):
        next(parser.stream)
        body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        return nodes.CallBlock(self.call_method("unchanged"), [], [], body)

    def unchanged(self, caller):
        return caller()


def refuse(message):
    raise TemplateError(message)


def to_json(value, ensure_ascii=False, indent=None, separators=None, sort_keys=False):
    return json.dumps(
        value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, sort_keys=sort_keys
    )


ENVIRONMENT = ImmutableSandboxedEnvironment(
    trim_blocks=True, lstrip_blocks=True, extensions=[Generation, loopcontrols]
)
ENVIRONMENT.filters["tojson"] = to_json
ENVIRONMENT.globals |= {
    "raise_exception": refuse,
    "strftime_now": lambda form: time.strftime(form, time.gmtime(NOW_S)),
    "bos_token": "^",
    "eos_token": "$",
    "tools": None,
    "documents": None,
    "add_generation_prompt": True,
}


@cache
def real_templates() -> dict[str, str]:
    files = importlib.metadata.files("trl")
    return {file.stem: file.read_text() for file in files if file.suffix == ".jinja"}
