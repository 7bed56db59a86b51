# A test of a frozen worker passed only by its blocks' names

Rank 3, not a fault of the product.

**Found by** `FullCaches.AFrozenWorkerDoesNotHoldUpARequest`, once [blocks had new names](unchecked-blocks-outlive-an-upgrade.md). It froze the first of two workers before the hub had heard either, and demanded a token within 1 s.

**Cause.** The new names made the frozen worker the prompt's usher, and [a hub waits 2 s for an usher that it has never heard](first-requests-give-up-on-their-usher.md). `NewLinks.RequestsWaitForAnUsherThatHasYetToAnswerTheirHub` demands that wait, so the two tests contradicted each other for half of all prompts.

**Tried.** Giving up on an unheard usher once it counts as silent. A worker whose link is being dialled counts as silent too, so four requests computed their common prefix four times.

**Fix.** The test keeps its limit, and now freezes each worker in turn: before the hub has heard it, with a prompt that has no usher, and after, with the long prompt.
