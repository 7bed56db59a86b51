# Running streams kept megabytes of their prompts' outputs, outside a worker's `memory`

Rank 2, fixed.

A model that tested the cluster under load found it. With 240 streams past prompts of 1,500 tokens, a worker with `memory = 256MiB` took
over 1,000 MiB.

**Cause.** A cache keeps a prompt's last hidden rows, so that it can step back. The first decoding step freed them with `outputs_ = {}`,
which keeps a vector's capacity.

**Fix.** `StreamCache::drop_outputs` frees them wherever they become useless. A prompt that stands still for `stall_timeout_s`, as a paused
flex one does, loses them too.

Beside the prompts that it is computing, a runner keeps the outputs of only the latest 16. So they are a buffer that does not grow with the load.

**Cost.** Such a prompt goes back to a checkpoint if a piece of it is then lost.

**Test.** `CacheMemory.APromptsOutputsAreFreedOnceItDecodesEndsOrStandsStill`.
