"""Seeded random JSON schemas, within what docs/using/schemas.md supports."""

import json

import jsonschema

NAMES = ["z", "a", "ab", "", 'é"\n', "type"]
CONSTANTS = [None, True, 0, -1.5, 12, 1e30, "", "day", "d\x01😀", [], [1, "a"], {}, {"a": {"z": None}}]
PATTERNS = [r"^[A-Z]{2}-\d+$", r"^(ab|é|\\)*$", r"x\w", r'^[^"a]{1,3}$|^"', r"\.$"]
FORMATS = ["date", "email", "ipv4", "ipv6", "uuid"]


def some_of(dice, **keywords):
    return {keyword: value for keyword, value in keywords.items() if dice.random() < 0.5}


def random_scalar(dice):
    least = dice.choice([-1000, -2.25, -1, 0, 0.001, 7, 99, 2**53])
    bounds = {
        dice.choice(["minimum", "exclusiveMinimum"]): least,
        dice.choice(["maximum", "exclusiveMaximum"]): least + dice.choice([8, 10.5, 1234]),
    }
    return dice.choice(
        [
            {"type": dice.sample(["null", "boolean", "integer", "number", "string"], 2)},
            {"type": "integer"} | some_of(dice, **bounds, multipleOf=dice.choice([2, 7])),
            {"type": "number"} | some_of(dice, **bounds),
            {"type": "string"} | some_of(dice, minLength=2, maxLength=6, pattern=dice.choice(PATTERNS)),
            {"type": "string", "format": dice.choice(FORMATS)},
            {"enum": dice.sample(CONSTANTS, 3)},
            {"const": dice.choice(CONSTANTS)},
            {"description": "anything"},
        ]
    )


def random_part(dice, depth, references):
    def part():
        return random_part(dice, depth - 1, references)

    kind = dice.choice(["object", "object", "map", "array", "anyOf", "$ref", "scalar"]) if depth else "scalar"
    if kind == "object":
        names = dice.sample(NAMES, dice.randrange(4))
        properties = {name: part() for name in names}
        required = [name for name in names if dice.random() < 0.7]
        closed = some_of(dice, additionalProperties=False)
        return {"type": "object", "properties": properties, "required": required} | closed
    if kind == "map":
        return {"type": "object", "additionalProperties": part()} | some_of(dice, required=["a"])
    if kind == "array":
        return {"type": "array", "items": part()} | some_of(
            dice, prefixItems=[part()], minItems=2, maxItems=3
        )
    if kind == "anyOf":
        return {"anyOf": [part(), part()]}
    if kind == "$ref":
        return {"type": "array", "items": {"$ref": dice.choice(references)}}
    return random_scalar(dice)


def random_schema(dice):
    references = ["#", "#/$defs/a~1b"]
    return random_part(dice, 3, references) | {"$defs": {"a/b": random_part(dice, 2, references)}}


def validate(text, schema):
    validator = jsonschema.Draft202012Validator
    validator(schema, format_checker=validator.FORMAT_CHECKER).validate(json.loads(text))
