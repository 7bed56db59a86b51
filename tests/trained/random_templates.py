"""Seeded random Jinja programs, and seeded random chats with tools."""

import random

TEXTS = ["", "a", "Ab c", " a,b ,\n", "é😀\u3000", 'it\'s "q"', "</think>\n", "\x00\x1f\x7f\u2028\\", "<&>"]
NUMBERS = [0, 1, -1, 2, 7, 0.5, -0.0, 1e16, 1e-5, 123456789.125, 1e15, 2**63, -(2**70)]
VARIABLES = {
    "s": " One, two\n",
    "n": 3,
    "l": [3, 1, 2],
    "w": ["b", "A", "a", "é"],
    "d": {"z": 1, "items": "own", "a": {"b": [None, True, 1.5]}, "B": "é\n"},
    "m": [{"role": "user", "k": 2}, {"role": "tool", "k": 1}, {"role": "user"}],
}

# Each kind of expression, with <KIND> where another goes.
FORMS = {
    "text": """
        s @ 'a' @ "é\\n\\u00e9\\x41\\q" @ 'a' "b" @ '' @ ' A b ' @ "it's" @ <text> + <text> @ <any> ~ <any>
        (<text>) | trim @ (<text>) | trim('a ') @ (<text>).strip() @ (<text>).lstrip(' O')
        (<text>).rstrip('\\n')
        (<text>) | upper @ (<text>).lower() @ (<text>) | capitalize @ (<any>) | string @ (<text>) * 2
        (<text>)[<int>] @ (<text>)[<int>:] @ (<text>)[::-1] @ (<text>).replace('a', <text>)
        (<text>) | reverse
        (<text>) | replace('e', '', 1) @ (<list>) | join @ (<list>) | join(', ') @ '-'.join(w)
        (<text>) | safe
        (<any>) | tojson @ (<any>) | tojson(indent=2) @ (<any>) | tojson(true, sort_keys=true) @ f(<any>)
        (<any>) | tojson(separators=(',', ':')) @ f(<any>, b=<any>) @ m | join('/', attribute='role')""",
    "int": """
        0 @ 1 @ 2 @ -1 @ n @ <int> + <int> @ <int> - <int> @ <int> * <int> @ <int> // 2
        <int> % -3 @ <int> ** 2
        -(<int>) @ (<list>) | length @ (<text>) | length @ (<dict>) | count @ (<text>).find('e')
        (<int>) | abs
        (<text>).count('a') @ space.v @ l.0""",
    "list": """
        l @ w @ m @ [] @ [<any>, <any>] @ (<any>,) @ (<text>).split() @ (<text>).split(',')
        range(<int>) | list
        (<text>).split(none, 1) @ (<text>).split(' ', maxsplit=1) @ <list> + <list> @ (<list>)[<int>:<int>]
        (<list>)[::-2] @ (<dict>).items() | list @ (<dict>).keys() | list @ (<dict>).values() | list
        (<dict>) | items | list @ (<dict>) | dictsort @ w | sort @ w | sort(true, true)
        l | sort @ w | unique | list
        (<list>) | map('string') | list @ m | map(attribute='k', default=0) | list @ (<list>) | select | list
        m | selectattr('role', 'equalto', 'user') | list @ m | rejectattr('k') | list
        l | reject('odd') | list
        (<list>) | reverse | list @ range(9, <int>, -2) | list @ (<text>) | list
        m | sort(attribute='role')""",
    "dict": "d @ d.a @ {} @ {'b': <any>, 'a': <any>} @ dict(y=<any>, x=1) @ m[0] @ {'k': {'j': <int>}}",
    "bool": """
        true @ False @ not <any> @ <any> == <any> @ <any> != <any> @ <int> < <int> <= <int> @ <text> >= <text>
        <text> in <text> @ <any> not in <list> @ <text> in <dict>
        (<text>).startswith(('a', ' ')) @ (<int>) is odd
        (<text>).endswith(<text>) @ (<any>) is <test> @ (<any>) is not <test> @ (<int>) is divisibleby 2
        (<any>).<name> is defined @ (<any>)['<name>'] is defined @ <global> is defined
        (<any>) is sameas false""",
    "any": """
        <text> @ <text> @ <int> @ <list> @ <dict> @ <bool> @ none @ missing @ x @ 1.5 @ 1e16
        <int> / 4 @ (<any>)
        <any> or <any> @ <any> and <any> @ (<any> if <any>) @ (<any> if <bool> else <any>) @ (<list>)[<int>]
        (<list>) | first @ (<list>) | last @ (<dict>).get('z') @ (<dict>).get('y', <any>)
        (<dict>).a @ d['items']
        (<any>) | default(<any>) @ (<any>) | default('d', true) @ missing | default""",
    "test": """defined @ undefined @ none @ true @ false @ boolean @ integer @ float @ number
        string @ mapping
        iterable @ sequence @ callable""",
    "name": """items @ keys @ get @ pop @ append @ count @ title @ real @ z @ role @ split @ copy
        hex @ index""",
    "global": """dict @ range @ namespace @ cycler @ joiner @ lipsum @ raise_exception
        strftime_now @ f @ list""",
    "loop": """index @ index0 @ revindex @ revindex0 @ first @ last @ length @ previtem
        nextitem @ cycle(1, 2)""",
    "jump": "break @ continue",
    "open": "{% @ {% @ {%- @ {%+",
    "close": "%} @ %} @ -%} @ +%}",
    "gap": "a @ <space> @ <space> @ { b } @ {# c #} @ {#- c -#} @ <space>b<space>",
    "block": """
        {{ <any> }} @ {{- <any> -}} @ <gap>{{ <any> }}<gap> @ <block><gap><block> @ <block><gap><block>
        <gap><open> if <any> <close><gap><block>{% elif <any> %}<block><open> else <close>e{% endif %}
        <open> for x in <list> <close><gap>{{ loop.<loop> }}<block><gap><open> endfor <close><gap>
        {% for x in <any> if <bool> %}<block>{{ loop.<loop> }}{% else %}none{% endfor %}
        {% for x in l %}{% if <bool> %}{% <jump> %}{% endif %}<block>{% else %}e{% endfor %}
        {% for k, x in (<dict>).items() %}{{ k }}<block>{% endfor %} @ {% set x = <any> %}<block>{{ x }}
        {% set k, x = <any>, <any> %}{{ k }}{{ x }} @ {% set x %}<block>{% endset %}{{ x | length }}
        {% set space.v = <int> %}<block>{{ space.v }} @ {% generation %}<block>{% endgeneration %}{{ x }}""",
}
CHOICES = {
    kind: [form.strip() for line in forms.strip().splitlines() for form in line.split(" @ ")]
    for kind, forms in FORMS.items()
} | {"space": ["\n", "  ", "\n  ", " \n\n\t"]}
OPENING = "{% macro f(a, b=n) %}{% set n = 0 %}<{{ a }}{{ b }}>{% endmacro %}{% set space = namespace(v=1) %}"


def expanded(form: str, dice: random.Random, depth: int) -> str:
    for kind, choices in CHOICES.items():
        while (place := form.find(f"<{kind}>")) >= 0:
            flat = [choice for choice in choices if f"<{kind}>" not in choice and "<any>" not in choice]
            ends = [choice for choice in choices if "<" not in choice] or ["{{ x }}"]
            inner = dice.choice(choices if depth > 1 else flat or ends if depth > 0 else ends)
            form = form[:place] + expanded(inner, dice, depth - 1) + form[place + len(kind) + 2 :]
    return form


def random_program(dice: random.Random) -> str:
    # The chats that an import tries have no `s`.
    return "{% if s %}" + OPENING + expanded("<block>", dice, dice.randint(2, 5)) + "{% endif %}"


def random_data(dice: random.Random, depth: int = 2) -> object:
    kind = dice.randrange(5 if depth else 3)
    if kind < 3:
        return dice.choice([TEXTS, NUMBERS, [True, False, None]][kind])
    items = [random_data(dice, depth - 1) for _ in range(dice.randrange(3))]
    return items if kind == 3 else dict(zip(dice.sample(["z", "a", "é", "items"], 3), items, strict=False))


def random_schema(dice: random.Random, depth: int, kind: str | None = None) -> dict[str, object]:
    kind = kind or dice.choice(
        ["string", "integer", "number", "boolean"] + ["array", "object", "one"] * depth
    )
    schema: dict[str, object] = {"type": kind if kind == "object" or dice.random() < 0.9 else [kind, "null"]}
    if kind == "one":
        schema = {"oneOf": [random_schema(dice, depth - 1) for _ in range(2)]}
    elif kind == "object":
        names = dice.sample(["zone", "amount", "items", "name"], dice.randrange(4))
        schema |= {
            "properties": {name: random_schema(dice, depth - 1) for name in names},
            "required": names[1:],
        }
    elif kind == "array" and dice.random() < 0.8:
        schema["items"] = random_schema(dice, depth - 1)
    elif kind == "string" and dice.random() < 0.4:
        schema |= {"enum": ["day", "week"], "default": "day"}
    elif dice.random() < 0.3:
        schema["default"] = random_data(dice)
    return schema | ({"description": dice.choice(TEXTS)} if dice.random() < 0.5 else {})


def random_chat(dice: random.Random, most_calls: int = 2) -> dict[str, object]:
    """As `transformers` takes it, with each call's arguments as an object."""

    def say(role: str, **more: object) -> dict[str, object]:
        return {"role": role, "content": dice.choice(TEXTS)} | more

    names = dice.sample(["stock", "add"], dice.randrange(3))
    messages = [say("system")] * dice.randrange(2) + [say("user")]
    for _ in range(dice.randrange(4)):
        thought = dice.choice(TEXTS[1:])
        reasoning = {"reasoning_content": thought, "thinking": thought} if dice.random() < 0.5 else {}
        if not names or dice.random() < 0.4:
            messages += [say("assistant", **reasoning), say("user")]
            continue
        calls = [
            {
                "id": f"call_{i}",
                "type": "function",
                "function": {"name": dice.choice(names), "arguments": {"z": random_data(dice), "a": "é"}},
            }
            for i in range(dice.randint(1, most_calls))
        ]
        messages.append(
            say("assistant", tool_calls=calls, **reasoning) | ({"content": ""} if reasoning else {})
        )
        messages += [say("tool", tool_call_id=call["id"]) for call in calls]
    functions = [
        {"name": name, "description": dice.choice(TEXTS), "parameters": random_schema(dice, 3, "object")}
        for name in names
    ]
    tools = [{"type": "function", "function": function} for function in functions]
    return {"messages": messages} | ({"tools": tools} if tools else {})
