"""The trials, by name."""

from .cache_faults import CACHE_FAULTS
from .change_faults import CHANGE_FAULTS
from .faults import FAULTS, PLAIN_FAULTS
from .group_faults import GROUP_FAULTS
from .place_faults import LAG_FAULTS, SITE_FAULTS
from .prompts import CALL, CHOICE, FORMAT
from .trial import Trial
from .weight_faults import FETCH_FAULTS, FLIP_FAULTS

# Every stream is checked, and the reference is slow, so the 48-layer model gets a lighter load.
LIGHT = {"users": 6, "longest_prompt": 384, "longest_answer": 150}
SMALL = "--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 4"
PLAIN = {"users": 8, "sdk_users": 18, "faults": PLAIN_FAULTS}
TENANTS = {"users": 4, "tenants": True, "faults": (*FAULTS, "all_coordinators")}
# Only a cluster with a gateway has links that can be cut.
CUT_TENANTS = TENANTS | {"faults": (*TENANTS["faults"], *2 * ("cut_coordinator", "lagging_links"))}
# Experts of over 1 MiB, whose runners keep in step.
LARGE = {
    "shape": {"num_hidden_layers": 4, "hidden_size": 256, "moe_intermediate_size": 1536},
    "users": 6,
    "longest_prompt": 384,
    "longest_answer": 60,
}
TALKS = {"users": 3, "talkers": 6, "longest_prompt": 900, "longest_answer": 200, "faults": CACHE_FAULTS}
ROOMY_TALKS = TALKS | {"faults": (*CACHE_FAULTS, "remembered_prefix")}
# A head of over 2^24 weights, and 4-bit experts of over 1 MiB, on a mix of instruction sets.
SPLIT = {
    "base": "--preset scale --expert-bits 4",
    "shape": {
        "num_hidden_layers": 3,
        "full_attention_interval": 2,
        "num_experts": 12,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 1920,
        "shared_intermediate_size": 192,
        "hidden_size": 384,
    },
    "users": 5,
    "talkers": 1,
    "longest_prompt": 256,
    "longest_answer": 50,
    "constraints": (FORMAT, CHOICE),
    "instruction_sets": ("", "avx2", "", "avx2", "portable"),
    "opening": ("cold_restart",),
    "faults": (
        "one_worker",
        "two_holders",
        "succession",
        "stutter",
        "storm",
        "no_layer",
        "drain",
        "lost_caches",
    ),
}
THREADED = "--set workers.max_expert_share=1/1 --set workers.threads=3 --rtt-ms 1"
WAITERS = {"users": 4, "waiters": 8, "longest_prompt": 400, "longest_answer": 100}
FAR = {"users": 5, "sdk_users": 8, "talkers": 1, "longest_prompt": 600, "carries_workers": True}
GUESTS = FAR | {"faults": (*GROUP_FAULTS, "erased_rows")}
TWO_MODELS = {
    "has_models": True,
    "users": 6,
    "sdk_users": 6,
    "talkers": 1,
    "longest_prompt": 500,
    "longest_answer": 150,
}
UPGRADE = {
    "opening": ("half_an_upgrade",),
    "closing": ("rest_of_an_upgrade", "upgraded_gateway", "everything"),
}
NEW_CUT = {"opening": ("calm", "added_group"), "faults": (*CHANGE_FAULTS, "lost_workers", "lost_host")}
RESTARTS = TENANTS | {
    "faults": (*3 * ["restart_without_a_peer"], "storm", "lost_disk", "wiped_witness", "forgotten_erasure")
}
# One stage of such experts, with enough streams that no runner is quicker alone.
ONE_STAGE = "--layout mixed --workers 6 --set spans=1 --set workers.max_expert_share=1/1"
IN_STEP = {
    "shape": LARGE["shape"] | {"num_hidden_layers": 3, "full_attention_interval": 2},
    "users": 6,
    "longest_prompt": 384,
    "longest_answer": 60,
    "regulars": (*16 * ["steady"], "watched", "tracing"),
    "faults": (*FAULTS, "one_worker", "stutter", "succession", "two_holders", "frozen_team"),
}
LATENT = {
    "base": "--preset latent",
    "shape": {
        "num_hidden_layers": 4,
        "hidden_size": 256,
        "moe_intermediate_size": 1536,
        "shared_intermediate_size": 128,
        "dense_intermediate_size": 256,
        "num_experts": 12,
        "num_experts_per_tok": 2,
        "num_attention_heads": 3,
        "query_latent_size": 128,
        "latent_size": 128,
        "plain_key_size": 64,
        "value_size": 64,
        "index_layers": [0, 2],
        "index_heads": 2,
        "index_count": 100,
    },
    "users": 3,
    "talkers": 2,
    "longest_prompt": 400,
    "longest_answer": 60,
    "repeats": True,
    "instruction_sets": ("", "avx2", ""),
    "opening": ("erased_rows", "damaged_checkpoints"),
    "faults": (*CACHE_FAULTS, "no_layer", "drain", *FLIP_FAULTS),
}
GUESSING = {
    "users": 5,
    "talkers": 1,
    "longest_prompt": 500,
    "repeats": True,
    "constraints": (FORMAT, CHOICE),
    "opening": ("forced_replay",),
    "mechanisms": ("accepted_tokens", "rejected_tokens", "engine.replay"),
}
FLIPS = {
    "opening": 2 * FLIP_FAULTS,
    "faults": (*3 * FLIP_FAULTS, "succession", "lost_caches"),
    "mechanisms": ("flip in weights", "flip in rows"),
}
FETCHING = LIGHT | {
    "opening": ("lost_source", "damaged_source"),
    "faults": FETCH_FAULTS,
    "mechanisms": ("fetch", "fetch cut short", "damaged source"),
}
TRIALS = {
    "spans": Trial("--layout spans --preset tiny --workers 12 --set spans=4 --rtt-ms 2", users=32),
    # Enough streams for batches of many rows.
    "crowd": Trial(
        "--layout spans --preset tiny --workers 4 --set spans=2 --set workers.threads=3 --rtt-ms 20",
        users=200,
        longest_answer=100,
    ),
    "per-layer": Trial("--layout per-layer --preset tiny --workers 6 --rtt-ms 0.5"),
    "mixed": Trial("--layout mixed --preset tiny --workers 6 --rtt-ms 0.5"),
    "five": Trial(f"{SMALL} --coordinators 5"),
    "deadlines": Trial("--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 8", deadline_s=3),
    "groups": Trial("--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4"),
    "fernhollow-spans": Trial("--layout spans --rtt-ms 4", **LIGHT),
    "fernhollow-per-layer": Trial("--layout per-layer --rtt-ms 0.3", **LIGHT),
    # Only a model of this size makes a worker's threads share a batch.
    "medium": Trial(
        "--layout spans --preset medium --workers 4 --set spans=2 --set workers.threads=3"
        " --set planned_streams=40",
        users=3,
        longest_prompt=256,
        longest_answer=60,
        slack_s=10,
        patience_s=60,
    ),
    # Room for about twenty caches, so that streams queue for it and all memory is used again and again.
    "tight": Trial(f"{SMALL} --worker-memory 2MiB --set planned_streams=1"),
    "large": Trial(
        "--layout mixed --workers 6 --set spans=2 --set workers.max_expert_share=1/1"
        " --set workers.threads=2 --rtt-ms 2",
        **LARGE,
    ),
    # Hubs route by the paces that these runners tell.
    "large-spans": Trial(
        "--layout spans --workers 6 --set spans=2 --set workers.threads=2 --rtt-ms 2", **LARGE
    ),
    # Long prompts keep apart from each other, and share their attention among threads.
    "long": Trial(
        "--layout spans --preset tiny --workers 6 --set spans=2 --set workers.max_expert_share=1/1"
        " --set workers.threads=3 --rtt-ms 4",
        users=6,
        longest_prompt=6000,
    ),
    "rolling": Trial(SMALL, opening=("calm", "rolling_restart"), **PLAIN),
    "cold": Trial(SMALL, opening=("calm", "cold_restart")),
    "gateway": Trial(f"{SMALL} --gateway"),
    "plain-spans": Trial("--layout spans --preset tiny --workers 12 --set spans=4 --rtt-ms 2", **PLAIN),
    "plain-per-layer": Trial("--layout per-layer --preset tiny --workers 6 --rtt-ms 0.5", **PLAIN),
    "plain-mixed": Trial("--layout mixed --preset tiny --workers 6 --rtt-ms 0.5", **PLAIN),
    "plain-groups": Trial(
        "--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4", **PLAIN
    ),
    "tenants": Trial(f"{SMALL} --gateway", **CUT_TENANTS),
    "tenants-five": Trial("--layout mixed --preset tiny --workers 6 --coordinators 5 --rtt-ms 1", **TENANTS),
    "tenants-groups": Trial(
        "--layout per-layer --preset tiny --groups 2 --workers 8 --gateway --rtt-ms 1", **CUT_TENANTS
    ),
    "tenants-expiry": Trial(
        f"{SMALL} --gateway",
        **CUT_TENANTS | {"users": 0},
        deadline_s=15,
        retention_s=10,
        opening=("expired_rows",),
    ),
    "dated": Trial(
        "--workers 4 --gateway --rtt-ms 4", users=12, longest_prompt=256, longest_answer=100, dated=True
    ),
    "tools": Trial(
        "--workers 4 --gateway --rtt-ms 4",
        users=10,
        longest_prompt=256,
        longest_answer=200,
        dated=True,
        constraints=(FORMAT, CHOICE, CALL, CALL),
    ),
    "talks": Trial(SMALL, **ROOMY_TALKS),
    "talks-mixed": Trial("--layout mixed --preset tiny --workers 6 --rtt-ms 1", **ROOMY_TALKS),
    "talks-per-layer": Trial(
        "--layout per-layer --preset tiny --workers 4 --rtt-ms 0.5",
        **TALKS | {"faults": (*FAULTS, "erased_rows", "rotting_blocks", "hung_disks")},
        opening=("erased_rows",),
    ),
    "talks-groups": Trial(
        "--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4 --gateway", **TALKS
    ),
    # Every reuse is a read of the disk.
    "talks-disk": Trial(f"{SMALL} --set prefix_memory_mib=0", **TALKS),
    "talks-tight": Trial(
        f"{SMALL} --worker-memory 2MiB --set planned_streams=1 --set checkpoint_disk_mib=2",
        **TALKS | {"talkers": 12, "longest_prompt": 1500, "longest_answer": 1200},
    ),
    # Answers soon outgrow their first lease, and together the workers' memory.
    "talks-outgrown": Trial(
        "--layout spans --workers 4 --set spans=2 --rtt-ms 0.5 --worker-memory 1MiB --set planned_streams=1"
        " --set checkpoint_disk_mib=2",
        shape={"full_attention_interval": 1, "max_position_embeddings": 3072},
        **TALKS | {"users": 6, "talkers": 8, "longest_prompt": 300, "longest_answer": 700},
    ),
    "any-shape": Trial(
        "drawn by shapes.py",
        **SPLIT | {"users": 2, "talkers": 2, "longest_prompt": 500, "longest_answer": 40},
    ),
    "split-mixed": Trial(f"--layout mixed --workers 5 --set spans=1 {THREADED}", **SPLIT),
    "split-spans": Trial(f"--layout spans --workers 6 --set spans=2 {THREADED}", **SPLIT),
    "flex": Trial(f"{SMALL} --set max_running_streams=4 --gateway", max_queued_streams=24, **WAITERS),
    "flex-groups": Trial(
        "--layout mixed --preset tiny --groups 2 --workers 8 --rtt-ms 1 --gateway"
        " --set planned_streams=6 --set kept_tokens_per_s=200",
        **WAITERS,
    ),
    "lag": Trial(SMALL, faults=LAG_FAULTS, **FAR),
    "lag-mixed": Trial("--layout mixed --preset tiny --workers 5 --rtt-ms 1", faults=LAG_FAULTS, **FAR),
    "sites": Trial(
        "--layout mixed --preset tiny --workers 6 --sites 3 --rtt-ms 1", faults=SITE_FAULTS, **FAR
    ),
    "sites-groups": Trial(
        "--layout spans --preset tiny --groups 2 --workers 12 --set spans=2 --sites 3 --rtt-ms 4"
        " --set workers.max_expert_share=1/2",
        faults=SITE_FAULTS,
        **FAR,
    ),
    "refill": Trial(
        SMALL, **TENANTS | {"faults": ("disks_in_turn", "one_coordinator", "forgotten_erasure", "everything")}
    ),
    "guests": Trial("--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4", **GUESTS),
    "guests-mixed": Trial("--layout mixed --preset tiny --groups 3 --workers 12 --rtt-ms 1", **GUESTS),
    "guests-per-layer": Trial(
        "--layout per-layer --preset tiny --groups 2 --workers 8 --rtt-ms 1", faults=GROUP_FAULTS, **FAR
    ),
    "guests-tenants": Trial(
        "--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4 --gateway",
        **GUESTS | {"users": 2, "sdk_users": 0, "talkers": 3, "waiters": 2, "tenants": True},
    ),
    # Prompts of over 2,048 tokens are placed by their rows.
    "guests-talks": Trial(
        "--layout spans --preset tiny --groups 3 --workers 12 --set spans=2 --rtt-ms 4 --gateway"
        " --set max_running_streams=2",
        **TALKS
        | {"longest_prompt": 2600, "faults": (*CACHE_FAULTS, "lost_workers", "lost_keeper", "lost_host")},
    ),
    "models": Trial(
        "--layout spans --groups 3 --workers 12 --rtt-ms 4",
        faults=(*PLAIN_FAULTS, "lost_workers", "lost_keeper", "lost_host", "flickering_workers"),
        **TWO_MODELS,
    ),
    "models-tenants": Trial(
        "--layout mixed --workers 8 --rtt-ms 1 --gateway", **TWO_MODELS | CUT_TENANTS | {"sdk_users": 0}
    ),
    "model-change": Trial(
        "--layout spans --workers 8 --rtt-ms 4",
        deadline_s=40,
        faults=CHANGE_FAULTS,
        closing=("switch_of_groups", "removed_workers", "everything"),
        **TWO_MODELS,
    ),
    "cut-change": Trial(
        SMALL,
        **NEW_CUT | {"users": 8, "sdk_users": 6, "talkers": 1, "longest_prompt": 600, "longest_answer": 150},
        closing=("switch_to_the_added_group", "removed_workers", "everything"),
    ),
    # Only the added group is left to remember the revocations.
    "cut-change-tenants": Trial(
        "--layout mixed --preset tiny --workers 4 --rtt-ms 1 --gateway",
        **TENANTS | NEW_CUT | {"users": 0},
        deadline_s=15,
        retention_s=10,
        closing=("switch_to_the_added_group", "removed_workers", "removed_coordinators", "everything"),
    ),
    "upgrade": Trial(SMALL, talkers=1, **PLAIN, **UPGRADE),
    "upgrade-groups": Trial(
        "--layout mixed --preset tiny --groups 2 --workers 8 --rtt-ms 1 --gateway",
        **TENANTS | {"faults": (*TENANTS["faults"], "lost_workers", "lost_keeper", "lost_host")},
        **UPGRADE,
    ),
    "upgrade-split": Trial(f"--layout spans --workers 6 --set spans=2 {THREADED}", **SPLIT | UPGRADE),
    "upgrade-split-step": Trial(f"--layout mixed --workers 5 --set spans=1 {THREADED}", **SPLIT | UPGRADE),
    "upgrade-back": Trial(
        "--layout per-layer --preset tiny --workers 4 --rtt-ms 0.5 --gateway",
        **TENANTS | {"talkers": 1, "waiters": 2, "longest_prompt": 600, "longest_answer": 150},
        opening=("half_an_upgrade",),
        closing=(
            *("going_back", "everything", "rest_of_an_upgrade", "upgraded_gateway", "calm"),
            *("gateway_put_back", "going_back", "everything"),
        ),
    ),
    "racks": Trial(
        "--layout per-layer --preset tiny --workers 6 --racks 3 --rtt-ms 1", faults=SITE_FAULTS, **FAR
    ),
    "restarts": Trial(f"{SMALL} --gateway", **RESTARTS),
    "restarts-five": Trial(f"{SMALL} --coordinators 5", **RESTARTS),
    "reboots": Trial(f"{SMALL} --gateway", reboots=True, **TENANTS),
    "step-one-batch": Trial(
        f"{ONE_STAGE} --set workers.threads=2",
        **IN_STEP,
        mechanisms=("trace of one micro-batch", "engine.slice_shared", "engine.runner_lost"),
    ),
    "step-two-batches": Trial(
        f"{ONE_STAGE} --rtt-ms 3",
        **IN_STEP,
        mechanisms=("trace of two micro-batches", "engine.second_micro_batch", "engine.runner_lost"),
    ),
    "step-long": Trial(
        f"{ONE_STAGE} --rtt-ms 0.3",
        **IN_STEP | {"users": 4, "regulars": (*IN_STEP["regulars"], "lengthy", "lengthy")},
        mechanisms=("engine.slice_shared", "engine.slice_given_up"),
    ),
    "step-overlap": Trial(
        f"{ONE_STAGE} --rtt-ms 1 --gateway",
        **IN_STEP | {"faults": ("overlapping_faults", "frozen_team")},
        carries_workers=True,
        mechanisms=("engine.second_micro_batch", "engine.runner_lost", "engine.expert_call_hedged"),
    ),
    "guessing-spans": Trial(f"{SMALL} --gateway", **GUESSING, regulars=("watched", "tracing")),
    "guessing-one-span": Trial(
        "--layout spans --preset tiny --workers 4 --set spans=1 --rtt-ms 4"
        " --set workers.max_expert_share=1/1",
        **GUESSING,
    ),
    "guessing-per-layer": Trial("--layout per-layer --preset tiny --workers 4 --rtt-ms 1", **GUESSING),
    "guessing-step": Trial(
        f"{ONE_STAGE} --rtt-ms 3", **GUESSING | {"shape": IN_STEP["shape"], "longest_answer": 150}
    ),
    "latent-step": Trial(
        f"{ONE_STAGE} --set workers.threads=2 --rtt-ms 1",
        **LATENT,
        mechanisms=("accepted_tokens", "engine.slice_shared", "engine.prefix_reused"),
    ),
    "latent-spans": Trial(
        f"--layout spans --workers 6 --set spans=2 {THREADED}",
        **LATENT,
        mechanisms=("accepted_tokens", "engine.prefix_reused", "engine.checkpoint_restored"),
    ),
    "flips": Trial(f"{SMALL} --gateway", users=8, sdk_users=4, talkers=3, longest_prompt=900, **FLIPS),
    "flips-step": Trial(f"{ONE_STAGE} --rtt-ms 1", **IN_STEP | FLIPS, talkers=1),
    "fetching": Trial("--layout spans --workers 6 --rtt-ms 4", **FETCHING),
    "fetching-mixed": Trial("--layout mixed --workers 6 --rtt-ms 0.3", **FETCHING),
    "watched-groups": Trial(
        "--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4 --gateway",
        users=6,
        regulars=("watched", "watched", "watched", "tracing"),
        faults=(*FAULTS, "lost_workers", "lost_keeper", "lost_host", "cut_coordinator"),
    ),
    "clashes": Trial(f"{SMALL} --gateway", users=4, regulars=6 * ("clashing",), longest_prompt=600),
    "upgrade-step": Trial(
        f"{ONE_STAGE} --rtt-ms 1",
        **IN_STEP | {"regulars": 8 * ("steady",), "faults": PLAIN_FAULTS},
        sdk_users=6,
        talkers=1,
        **UPGRADE,
        mechanisms=("engine.second_micro_batch",),
    ),
    "upgrade-step-any-order": Trial(
        f"{ONE_STAGE} --rtt-ms 1",
        **IN_STEP | {"regulars": 8 * ("steady",)},
        talkers=1,
        repeats=True,
        opening=("calm", "upgrade_in_any_order"),
        mechanisms=("engine.second_micro_batch",),
    ),
}
