"""Requests for speculation.py. A model wrote them and labelled their kinds, and nothing was tuned on them."""

from typing import Any

LOADER = '''```python
import csv
from collections import defaultdict
from pathlib import Path


def load_shipments(path: Path) -> list[dict]:
    """Read the carrier's export and drop cancelled rows."""
    with path.open(newline="") as handle:
        rows = list(csv.DictReader(handle))
    return [row for row in rows if row["status"] != "cancelled"]


def late_share_by_depot(rows: list[dict]) -> dict[str, float]:
    totals = defaultdict(int)
    late = defaultdict(int)
    for row in rows:
        totals[row["depot"]] += 1
        if int(row["days_taken"]) > int(row["days_promised"]):
            late[row["depot"]] += 1
    return {depot: late[depot] / totals[depot] for depot in totals}


if __name__ == "__main__":
    shipments = load_shipments(Path("shipments.csv"))
    for depot, share in sorted(late_share_by_depot(shipments).items()):
        print(f"{depot}: {share:.1%}")
```'''
JOBS = """```yaml
schedule:
  timezone: Europe/Lisbon
  retries: 2
jobs:
  - name: ingest_meter_readings
    cron: "15 * * * *"
    source: s3://utility-raw/meters/
    timeout_minutes: 20
    owner: grid-data
  - name: rebuild_tariff_model
    cron: "0 3 * * 1"
    source: warehouse.tariffs
    timeout_minutes: 90
    owner: pricing
  - name: export_regulator_report
    cron: "30 6 1 * *"
    source: warehouse.outages
    timeout_minutes: 45
    owner: compliance
alerts:
  channel: "#data-oncall"
  after_failures: 3
```"""
LETTER = """Dear Ms Okonkwo,

Thank you for meeting us on Tuesday to discuss the renewal of the cold storage contract. As \
agreed, we will extend the lease of bays four to nine until the end of March, at the present \
rate of 41 euros a pallet each month. We will also replace the two compressors in bay seven \
before the summer, at our own cost. In return, your company will give us ninety days' notice \
of any fall in volume of more than a fifth. Please sign the enclosed copy and return it to \
our Rotterdam office by Friday. If anything here differs from your own notes, do call me \
first.

Yours sincerely,
Pieter van Aalst"""
INCIDENT = """On 14 May the card payment service of Harrow & Finch failed for 3 hours and 12 minutes, \
starting at 09:41. About 18,400 orders were declined, worth an estimated 1.1 million pounds. \
The cause was an expired certificate on the link to the acquiring bank. The renewal reminder \
had been sent to a mailbox that nobody has read since the platform team was split in \
January. The on-call engineer, Dana Whitlock, was paged within four minutes, but the alert \
said only that error rates were high, and the team spent two hours rolling back an unrelated \
release. Service returned once the bank issued an emergency certificate. The review \
recommends three actions: renew all certificates automatically, name an owner for every \
external link, and show the bank's error codes on the payments dashboard. The first is due \
on 30 June and the others on 31 July. No customer data was exposed."""
TABLE = """| Clinic | Appointments | Missed | Average wait, days |
|---|---|---|---|
| Ashgrove | 4,210 | 388 | 11 |
| Brookfield | 2,975 | 402 | 19 |
| Castle Street | 5,630 | 311 | 8 |
| Dunmore | 1,840 | 265 | 23 |
| Eastgate | 3,395 | 247 | 12 |"""


def fields(**types: Any) -> dict[str, Any]:
    properties = {name: {"type": it} if isinstance(it, str) else it for name, it in types.items()}
    return {
        "type": "object",
        "properties": properties,
        "required": list(types),
        "additionalProperties": False,
    }


def list_of(items: dict[str, Any]) -> dict[str, Any]:
    return {"type": "array", "items": items}


def shaped(schema: dict[str, Any]) -> dict[str, Any]:
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}}


def ask(kind: str, *turns: str, **more: Any) -> dict[str, Any]:
    messages = [{"role": ("user", "assistant")[i % 2], "content": text} for i, text in enumerate(turns)]
    return {"kind": kind, "messages": messages, **more}


TOOLS = {
    "tool_choice": "required",
    "tools": [
        {"type": "function", "function": {"name": name, "description": description, "parameters": parameters}}
        for name, description, parameters in [
            (
                "book_meeting_room",
                "Books a room",
                fields(building="string", starts_at="string", seats="integer"),
            ),
            ("send_email", "Sends an email", fields(recipient="string", subject="string", body="string")),
            ("look_up_stock_level", "Counts a product", fields(product_code="string", warehouse="string")),
        ]
    ],
}
WHOLE = "Reply with the whole updated text."
OUTAGE = fields(
    company="string",
    root_cause="string",
    declined_orders="integer",
    engineer_on_call="string",
    actions=list_of(fields(description="string", due_date="string")),
)
CLINICS = fields(clinics=list_of(fields(name="string", appointments="integer", missed="integer")))

REQUESTS = [
    ask("edit", f"{LOADER}\n\nGroup by the column region instead of depot. {WHOLE}"),
    ask("prose", "Why do small ferry companies find it hard to forecast demand?"),
    ask("quote", f"{INCIDENT}\n\nWhy did the repair take so long? Quote the report word for word."),
    ask(
        "tools", "Email ines@example.com that the audit of the Porto warehouse has moved to 9 June.", **TOOLS
    ),
    ask(
        "chat",
        "What is a cohort analysis?",
        "It follows groups who began together.",
        "How would I do one for gyms?",
    ),
    ask("extract", f"{INCIDENT}\n\nExtract the facts as JSON.", **shaped(OUTAGE)),
    ask("edit", f"{JOBS}\n\nGive every job a timeout of 60 minutes, and retry five times. {WHOLE}"),
    ask("summary", f"{INCIDENT}\n\nSummarise this for the board."),
    ask("prose", "Explain to a new manager when a median is more useful than a mean."),
    ask("quote", f"{LETTER}\n\nWhat has each side promised? Give the exact sentences."),
    ask("tools", "How many of product KT-4471 are in the Leeds warehouse, and in Cardiff?", **TOOLS),
    ask(
        "chat",
        f"{TABLE}\n\nWhich is busiest?",
        "Castle Street.",
        "Work out each clinic's share of missed visits.",
    ),
    ask("edit", f"{LETTER}\n\nChange the rate to 44 euros and the notice to sixty days. {WHOLE}"),
    ask("extract", f"{TABLE}\n\nTurn this table into JSON.", **shaped(CLINICS)),
    ask("prose", "What could a town learn from counting the bicycles on its bridges for a year?"),
    ask(
        "chat", f"{LOADER}\n\nWhat does it do?", "It reports late shipments by depot.", "Write tests for it."
    ),
    ask("summary", f"{TABLE}\n\nDescribe what stands out, in a short paragraph."),
    ask("prose", "Discuss the risks of judging teachers by their pupils' test scores."),
]
