"""Agent frameworks use Granite through a gateway, unchanged, while the coordinator of their call dies."""

import asyncio
import re
from concurrent.futures import ThreadPoolExecutor

import agents
import langchain.agents
import openai
import pydantic
import pydantic_ai
import pytest
import real_tools
from harness import PATIENCE, wait_until
from langchain_openai import ChatOpenAI
from pydantic_ai.models.openai import OpenAIChatModel
from pydantic_ai.providers.openai import OpenAIProvider
from real_tools import FACTS, QUESTION, STOCK, SYSTEM, Inventory

checkpoint, cluster = real_tools.checkpoint, real_tools.cluster
TOKENS, MOVES = "vllm:generation_tokens_total", "groups.coordinator_lost"
# Or it would send its traces to OpenAI.
agents.set_tracing_disabled(True)


def get_stock(sku: str) -> dict:
    """Gives the number of units of a product that are in stock."""
    return {"sku": sku, "units": STOCK[sku]}


class Product(pydantic.BaseModel):
    sku: str


class OpenAISDK:
    def __init__(self, **access):
        self.chats = openai.OpenAI(**access).chat.completions

    def ask(self, messages, **fields):
        return (
            self.chats.parse(model="granite", temperature=0, messages=messages, **fields).choices[0].message
        )

    def tool_loop(self):
        tools = [openai.pydantic_function_tool(Product, name="get_stock", description=get_stock.__doc__)]
        messages = [SYSTEM, QUESTION]
        while (answer := self.ask(messages, tools=tools)).tool_calls:
            messages.append(answer)
            for call in answer.tool_calls:
                result = get_stock(call.function.parsed_arguments.sku)
                messages.append({"role": "tool", "tool_call_id": call.id, "content": str(result)})
        return answer.content

    def structured_answer(self):
        return self.ask(FACTS, response_format=Inventory).parsed


class AgentsSDK:
    def __init__(self, **access):
        self.model = agents.OpenAIResponsesModel("granite", openai.AsyncOpenAI(**access))

    def ask(self, system, question, **options):
        settings = agents.ModelSettings(temperature=0)
        agent = agents.Agent(
            "clerk", instructions=system["content"], model=self.model, model_settings=settings, **options
        )
        return asyncio.run(agents.Runner.run(agent, question["content"])).final_output

    def tool_loop(self):
        return self.ask(SYSTEM, QUESTION, tools=[agents.function_tool(get_stock)])

    def structured_answer(self):
        return self.ask(*FACTS, output_type=Inventory)


class PydanticAI:
    def __init__(self, **access):
        provider = OpenAIProvider(openai_client=openai.AsyncOpenAI(**access))
        self.model = OpenAIChatModel("granite", provider=provider, settings={"temperature": 0})

    def ask(self, system, question, **options):
        agent = pydantic_ai.Agent(self.model, instructions=system["content"], **options)
        return asyncio.run(agent.run(question["content"])).output

    def tool_loop(self):
        return self.ask(SYSTEM, QUESTION, tools=[get_stock])

    def structured_answer(self):
        return self.ask(*FACTS, output_type=Inventory)


class LangChain:
    def __init__(self, **access):
        self.model = ChatOpenAI(model="granite", temperature=0, **access)

    def tool_loop(self):
        agent = langchain.agents.create_agent(self.model, tools=[get_stock])
        return agent.invoke({"messages": [SYSTEM, QUESTION]})["messages"][-1].content

    def structured_answer(self):
        return self.model.with_structured_output(Inventory).invoke(FACTS)


FRAMEWORKS = [OpenAISDK, AgentsSDK, PydanticAI, LangChain]


def counted(node, name):
    lines = node.get("/metrics").text().splitlines()
    return sum(float(line.split()[-1]) for line in lines if name in line and not line.startswith("#"))


def results_until_a_death_within_a_call(cluster, framework, task):
    """A call may end or move just before the kill. Then the task is run again."""
    results, gateway = [], cluster.gateway
    moved = counted(gateway, MOVES)

    def attempt():
        cluster.wait_calm()
        begun = counted(gateway, TOKENS) + 5
        # With retries, a failed call would go unnoticed.
        client = framework(base_url=f"{gateway.url}/v1", api_key="none", max_retries=0)
        with ThreadPoolExecutor(1) as pool:
            result = pool.submit(task, client)
            wait_until(lambda: result.done() or counted(gateway, TOKENS) >= begun, "tokens", interval=0.01)
            streams = {entry["name"]: entry["streams"] for entry in cluster.coordinators[0].status()["nodes"]}
            victim = max(cluster.coordinators, key=lambda node: streams[node.name])
            victim.kill()
            try:
                results.append(result.result(PATIENCE))
            finally:
                victim.restart()
        return counted(gateway, MOVES) > moved

    wait_until(attempt, "a death within a call", timeout=5 * PATIENCE)
    return results


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_tool_loop(cluster, framework):
    for answer in results_until_a_death_within_a_call(cluster, framework, framework.tool_loop):
        assert re.search("312.*58", answer, re.DOTALL)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_structured_answer(cluster, framework):
    for answer in results_until_a_death_within_a_call(cluster, framework, framework.structured_answer):
        assert {item.sku: item.units for item in answer.items} == STOCK
