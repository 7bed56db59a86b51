# Bugs

Rank 1 loses data, answers wrongly, crashes or is a serious security hole. Rank 2 is a hang, an outage, a leak of erased text or a lesser wrong value. Rank 3 is any other broken promise.
Models found them, and the ranks are model-labelled.

| State | Means |
|---|---|
| Open, Partly fixed | All or some of it can still happen. [Known issues](../../docs/known-issues.md) lists these |
| Limit | All or some of it can still happen, and its page argues that no fix exists. [The guarantees](../../docs/guarantees.md#limits) list these |
| Not a fault | The behaviour is right |
| Fixed | It no longer happens |

`scripts/index_bugs.py` writes the table from the pages.

| Rank | State | Bug |
|---|---|---|
| 1 | Open | [A backup from before a removal lacks the removed group's usage](backup-from-before-a-removal-lacks-its-usage.md) |
| 1 | Open | [A snapshot with its page is proved after its folder has served under 0.14.0](snapshot-is-proved-after-a-run-of-0-14-0.md) |
| 2 | Open | [After keys have moved, one absent group gives every new keyed request 503](absent-group-refuses-new-keys-after-a-change.md) |
| 2 | Open | [A forgotten or removed group that boots with empty folders stops keyed requests and erasures everywhere](former-group-that-boots-empty-stops-keyed-requests-and-erasures.md) |
| 2 | Open | [Mirrors in step stay empty for hundreds of rounds](mirrors-stay-empty-for-hundreds-of-rounds.md) |
| 2 | Open | [Questions about long contexts choke a coordinator's link](questions-about-long-contexts-choke-a-link.md) |
| 2 | Open | [After an outage, replays leave most workers idle](replays-leave-most-workers-idle.md) |
| 2 | Open | [Streams leave a whole cache on a slow worker, and replay](streams-leave-a-whole-cache-on-a-slow-worker.md) |
| 2 | Open | [Some streams stall for good after a roll from 0.14.0](streams-stall-for-good-after-a-roll.md) |
| 3 | Open | [Answers under way pause while no majority vouches for the keys](answers-pause-while-nobody-vouches-for-keys.md) |
| 3 | Open | [A burst of short prompts gets about 48 rows a round from each worker](burst-of-short-prompts-gets-thin-slices.md) |
| 3 | Open | [The coordinator that is nearest most workers can be marked as lagging](coordinator-nearest-most-workers-can-lag.md) |
| 3 | Open | [A worker that is cut off keeps erased streams' rows in memory](cut-off-worker-keeps-erased-rows.md) |
| 3 | Open | [A 404 that a fast clock has dated keeps its key's retries out](denial-is-dated-by-a-fast-clock.md) |
| 3 | Open | [The eleventh batch with one output path has its lines refused](eleventh-batch-with-one-output-path-gets-409.md) |
| 3 | Open | [Flex work and overload slow people](flex-work-and-overload-slow-people.md) |
| 3 | Open | [Very many refused keyed requests turn some 404s into 503](forgotten-attempts-turn-404-into-503.md) |
| 3 | Open | [Going back by `deploy` cannot go on after a kill](going-back-by-deploy-stops-after-a-kill.md) |
| 3 | Open | [A brief hand-over between coordinators paused some streams for 3 s](hand-over-pauses-some-streams.md) |
| 3 | Open | [Short stops of all workers in step add up](hiccups-of-all-workers-add-up.md) |
| 3 | Open | [One start of 200 workers hung, with the old engine](known-21-start-of-200-workers-hung.md) |
| 3 | Open | [On a busy host, a node's links can break a few seconds after its start](links-break-soon-after-a-start-on-a-busy-host.md) |
| 3 | Open | [More threads than cores cost most of the rate](more-threads-than-cores.md) |
| 3 | Open | [An empty node that is first to hear of a new `model` path puts the old model there](new-model-path-gets-the-present-model.md) |
| 3 | Open | [A key from before the upgrade gets 503 for another body, just after a retry](old-key-with-another-body-gets-503-after-a-retry.md) |
| 3 | Open | [OpenAI's JavaScript SDK 7.5.0 repeats a streamed chat's first logprob](older-javascript-sdk-repeats-the-first-logprob.md) |
| 3 | Open | [One string that 0.13.0 took is too large](one-string-outgrows-its-room.md) |
| 3 | Open | [The only source of the weights is called safe to stop](only-source-of-the-weights-is-called-safe-to-stop.md) |
| 3 | Open | [`moehub streams` shows no tokens for a parked stream after a restart](parked-stream-is-listed-without-its-tokens.md) |
| 3 | Open | [A paused reader waits for longer than `stall_timeout_s` for its error](paused-reader-waits-past-its-stall-timeout.md) |
| 3 | Open | [Some pauses are longer than required](pauses-are-longer-than-required.md) |
| 3 | Open | [The refitted planner may underrate long contexts](planner-may-underrate-long-contexts.md) |
| 3 | Open | [A port that begins to drop large packets is found only after up to 11 s](port-that-drops-large-packets-is-found-late.md) |
| 3 | Open | [A refusal overstates the missing memory](refusal-overstates-the-missing-memory.md) |
| 3 | Open | [Many short prompts take a long one's crew](short-prompts-take-a-long-ones-crew.md) |
| 3 | Open | [The simulator did not catch the planted bug `overlook-a-rollback`](simulator-misses-an-overlooked-rollback.md) |
| 3 | Open | [A slow node can still set the pace](slow-node-can-still-set-the-pace.md) |
| 3 | Open | [The status hides the file that keeps the cluster down](status-hides-the-file-that-keeps-the-cluster-down.md) |
| 3 | Open | [The tenants' trial may see no request held back](tenants-trial-may-see-no-request-held-back.md) |
| 3 | Open | [The simulator misjudges two rare seeds with long faults](two-long-fault-seeds-misjudged.md) |
| 1 | Partly fixed | [A restore undid a logged cancel at a coordinator whose disk survived](logged-cancel-misses-surviving-coordinator.md) |
| 1 | Partly fixed | [A stream from before a restore cost more than its length](restored-stream-costs-more-than-its-length.md) |
| 1 | Partly fixed | [A steady fault in a part's only holder is not found](steady-fault-in-an-only-holder-is-not-found.md) |
| 1 | Partly fixed | [A stream with no ending was charged for tokens that were never saved](unsaved-tokens-are-charged.md) |
| 2 | Partly fixed | [Over a slow uplink a batch got no request through](batch-over-a-slow-uplink-sends-nothing.md) |
| 2 | Partly fixed | [A busy host has its workers taken for dead](busy-host-has-its-workers-taken-for-dead.md) |
| 2 | Partly fixed | [After a conviction each stream paused for as long as it had run](check-takes-as-long-as-the-stream.md) |
| 2 | Partly fixed | [Every plain `DELETE` got 503 while any group lacked a majority](delete-needs-every-group.md) |
| 2 | Partly fixed | [A keyed request got 503 because a new group had not started](keyed-request-waits-for-a-group-that-has-not-started.md) |
| 2 | Partly fixed | [A client gets silence when the process that holds its connection freezes](known-15-frozen-or-dead-coordinator-gives-silence.md) |
| 2 | Partly fixed | [A request can wait until `deadline_s` with no error](overtaken-request-waits-until-its-deadline.md) |
| 2 | Partly fixed | [Under TSan, RocksDB seemed to lock twice, and readers got silence](untraced-failures-under-sanitizers.md) |
| 2 | Partly fixed | [Two coordinators of three refuse some requests until the third returns](what-two-coordinators-cannot-know.md) |
| 3 | Partly fixed | [Exact grammars outgrow their room](exact-grammars-outgrow-their-room.md) |
| 3 | Partly fixed | [On a busy host, the first requests of a new cluster each computed their common prefix](first-requests-give-up-on-their-usher.md) |
| 3 | Partly fixed | [A keyed retry that changes no answer can get 409](keyed-retry-with-other-options-gets-409.md) |
| 3 | Partly fixed | [The planner refused a few tight clusters that would fit](known-26-planner-refuses-tight-clusters.md) |
| 3 | Partly fixed | [A reader that was paused for want of a majority's word got no keep-alives](paused-reader-gets-no-keep-alives.md) |
| 3 | Partly fixed | [A worker's restart dropped a shared prefix once its first stream had gone](restart-drops-prefix-whose-first-stream-is-gone.md) |
| 3 | Partly fixed | [The status does not say whose disk is low once most coordinators' are](status-does-not-say-whose-disk-is-low.md) |
| 3 | Partly fixed | [A keyed list with `store: false` computed its prompts twice](unstored-keyed-list-computes-its-prompts-twice.md) |
| 1 | Limit | [A `DELETE` misses some follow-ups that 0.9.0 or earlier saved](delete-misses-follow-ups-of-0-9-0.md) |
| 1 | Limit | [A forgotten group that returned showed streams whose erasure had been confirmed](forgotten-group-returns-with-erased-streams.md) |
| 1 | Limit | [A disk that was put back while its witness was away lost delivered tokens](known-2-disk-put-back-unseen.md) |
| 1 | Limit | [After three coordinators became one and then three again, the two old folders passed for an intact majority](removed-coordinators-return-as-intact-majority.md) |
| 1 | Limit | [Twin attempts with one key counted twice after a late backup](twin-attempts-count-twice.md) |
| 2 | Limit | [After one restart with a peer away, streams could not be ended](known-14-restart-with-peer-away.md) |
| 2 | Limit | [A node could start before its host had set the clock](time-sync-target-waits-for-nothing.md) |
| 3 | Limit | [A key's limits do not hold across a split or a restart of all its counters](limits-are-counted-in-memory.md) |
| 3 | Limit | [A power cut just after `[DONE]` begins the stream's retention again](outage-just-after-an-ending-restarts-retention.md) |
| 3 | Limit | [On a starved host a key gets more streams than its limit](starved-host-exceeds-max-streams.md) |
| 3 | Limit | [A machine that was suspended sends its open readers text that was erased meanwhile](suspended-machine-delivers-erased-text.md) |
| 3 | Not a fault | [A test of a frozen worker passed only by its blocks' names](frozen-usher-holds-up-a-first-request.md) |
| 3 | Not a fault | [A number beyond its bounds gains an exponent](number-beyond-its-bounds-gains-an-exponent.md) |
| 3 | Not a fault | [A schema and a seed can give another answer after an upgrade](schema-and-seed-give-another-answer-after-an-upgrade.md) |
| 3 | Not a fault | [The simulator took a true `: computing` for silence](simulator-overlooks-a-pieces-layers.md) |
| 1 | Fixed | [A refused import deleted the model that it had refused to write over](a-refused-import-deletes-a-model.md) |
| 1 | Fixed | [A `DELETE` whose client had left went on hours later, and erased its key's second stream](abandoned-delete-erases-a-keys-second-stream.md) |
| 1 | Fixed | [A group that was new or down counted as not upgraded, and changed the others' answers](absent-group-counts-as-not-upgraded.md) |
| 1 | Fixed | [declare-lost had its --accept-loss flag before the server had the route](accept-loss-is-not-wired-up.md) |
| 1 | Fixed | [A stock agent ran a custom call that was not whole](agents-sdk-runs-a-custom-call-that-is-not-whole.md) |
| 1 | Fixed | [An aide whose copy lacked its windows aborted](aide-without-its-windows-aborts.md) |
| 1 | Fixed | [Two attempts with one key and two salts got two streams while `key_groups` changed](attempts-with-two-salts-get-two-streams.md) |
| 1 | Fixed | [Attention crashed if the linker did not align a table](attention-crashes-on-an-unaligned-table.md) |
| 1 | Fixed | [Audits never sampled a crew's rows, nor several other kinds of work](audits-never-sample-a-crews-rows.md) |
| 1 | Fixed | [With a linked folder, the backup held no streams, or the restore restored nothing](backup-of-linked-records-holds-no-streams.md) |
| 1 | Fixed | [A backup succeeded on a coordinator that lacked streams](backup-taken-from-coordinator-that-lacks-streams.md) |
| 1 | Fixed | [`moehub batch` deleted a whole last answer that had no line feed](batch-deletes-whole-last-answer-without-line-feed.md) |
| 1 | Fixed | [A batch went back to a spent key, and got another answer and another charge](batch-goes-back-to-a-spent-key-and-is-charged-again.md) |
| 1 | Fixed | [`moehub batch` lost every later answer once its output had been edited](batch-loses-answers-after-its-output-is-edited.md) |
| 1 | Fixed | [A batch of lists waited behind itself, and was charged again](batch-of-lists-outwaits-itself.md) |
| 1 | Fixed | [`moehub batch` passed off old answers for new requests](batch-passes-off-old-answers-for-new-requests.md) |
| 1 | Fixed | [`moehub batch` rounded long integers in a body](batch-rounds-long-integers-in-a-body.md) |
| 1 | Fixed | [`moehub batch` took a failed or cancelled response for an answer](batch-takes-a-failed-response-for-an-answer.md) |
| 1 | Fixed | [A batch with `store: false` that stayed stopped for a minute was charged twice](batch-with-store-false-is-charged-twice.md) |
| 1 | Fixed | [A computed prompt was free if its stream was cancelled at no tokens](begun-prompt-is-free-after-a-cancel-at-no-tokens.md) |
| 1 | Fixed | [A body that joined another's stream by its id alone started a second stream after a switch](body-that-joined-by-its-id-is-lost-at-a-switch.md) |
| 1 | Fixed | [An erasure that reached one coordinator took its key's second stream when that one returned](broken-off-erasure-takes-a-keys-second-stream.md) |
| 1 | Fixed | [A call was delivered whole with `{}`, and the arguments that the model wrote vanished](call-gets-empty-arguments-that-the-model-never-meant.md) |
| 1 | Fixed | [A call that was cut short could still be run](call-that-is-cut-after-a-brace-counts-as-whole.md) |
| 1 | Fixed | [`moehub certify` overwrote a private key that it had not issued](certify-overwrites-operators-own-key.md) |
| 1 | Fixed | [The last step of a change deleted streams that were still within their life](change-of-cut-drops-streams-that-can-be-resumed.md) |
| 1 | Fixed | [A checkpoint whose size was damaged aborted its worker](checkpoint-with-damaged-size-aborts-worker.md) |
| 1 | Fixed | [The links' cipher used AVX-512 that the system had switched off](cipher-uses-avx512-that-the-system-has-off.md) |
| 1 | Fixed | [While groups changed, one Idempotency-Key got 503 or two streams](claim-on-a-key-is-lost-or-refuses.md) |
| 1 | Fixed | [A clock jump at one coordinator could expire everywhere a stream that had ended while the time was unknown](clock-jump-expires-an-ending-of-unknown-time.md) |
| 1 | Fixed | [A constrained string garbled escaped letters](constrained-string-garbles-escaped-letters.md) |
| 1 | Fixed | [A continued message that mentioned `<think>` went on as reasoning](continued-message-that-quotes-think-becomes-reasoning.md) |
| 1 | Fixed | [A conviction reached only the worker's present group](conviction-misses-former-groups.md) |
| 1 | Fixed | [A copied `up` folder joined its running original](copied-up-folder-joins-the-running-original.md) |
| 1 | Fixed | [A custom tool's input had pieces of JSON in it](custom-tool-input-has-pieces-of-json.md) |
| 1 | Fixed | [A bad worker that was cut from the other workers was never audited](cut-off-bad-worker-is-never-audited.md) |
| 1 | Fixed | [A damaged `config.json` in a model folder was served without an error](damaged-model-config-is-served-silently.md) |
| 1 | Fixed | [After a restore, a `DELETE` did without the group that held a follow-up](delete-after-a-restore-skips-the-group-with-the-follow-up.md) |
| 1 | Fixed | [During a group's removal, a `DELETE` succeeded while other nodes served the text](delete-during-group-removal-confirms-nothing.md) |
| 1 | Fixed | [A plain `DELETE` erased an acknowledged follow-up that a snapshot had hidden](delete-erases-a-follow-up-that-a-snapshot-hid.md) |
| 1 | Fixed | [A `DELETE` answered 409 although it had erased the stream](delete-gives-409-though-it-erased.md) |
| 1 | Fixed | [`DELETE` missed a follow-up that had joined an earlier stream by its key](delete-misses-follow-up-that-joined-by-key.md) |
| 1 | Fixed | [A deleted request whose outcome was unknown ran once keys had moved](delete-of-unknown-outcome-lapses-when-keys-move.md) |
| 1 | Fixed | [A DELETE of a key's second stream left a follow-up in a silent group](delete-skips-silent-group-after-a-key-is-used-again.md) |
| 1 | Fixed | [A `DELETE` of a stream whose readers waited for room aborted the coordinator](delete-with-readers-waiting-for-room-crashes-coordinator.md) |
| 1 | Fixed | [A 404 while a coordinator was away read freed memory](denial-reads-a-freed-reader.md) |
| 1 | Fixed | [`deploy` put a retired model in service if its path was used again](deploy-puts-a-retired-model-in-service.md) |
| 1 | Fixed | [A disk stall expired an answer before it was ever readable](disk-stall-expires-an-answer-before-it-is-saved.md) |
| 1 | Fixed | [A spare that was proved wrong after its dismissal told nobody](dismissed-spare-never-tells-of-its-conviction.md) |
| 1 | Fixed | [A draining node aborted on a background request that it had not yet sent](drain-aborts-on-a-held-request.md) |
| 1 | Fixed | [A member that dropped a denied attempt caught up without the acknowledged one](dropped-attempt-keeps-out-acknowledged-stream.md) |
| 1 | Fixed | [Each reader of an echoed prompt kept its own uncounted copy, and one key took 16 GiB](echoed-prompt-copied-for-each-reader-exhausts-memory.md) |
| 1 | Fixed | [An emptied group that first starts with slow clocks notes that it held nothing](emptied-group-with-slow-clocks-says-it-held-nothing.md) |
| 1 | Fixed | [After a restore, emptied peers noted that they had held nothing](emptied-peers-say-they-held-nothing.md) |
| 1 | Fixed | [An ending that only a lost disk knew leaves usage a few tokens high](ending-lost-with-its-only-disk.md) |
| 1 | Fixed | [`moehub erase` succeeded without a group of its own cluster file](erase-succeeds-without-a-group-that-its-coordinator-lacks.md) |
| 1 | Fixed | [An erased stream was readable again after `retention_s` was raised](erased-stream-returns-after-retention-raised.md) |
| 1 | Fixed | [A group that did not know the time served erased and expired streams](erased-stream-served-while-time-is-unknown.md) |
| 1 | Fixed | [An expired stream came back when the group's time fell back](expired-stream-returns-when-time-falls-back.md) |
| 1 | Fixed | [A backup that failed destroyed the last good backup](failed-backup-destroys-the-last-good-one.md) |
| 1 | Fixed | [An unstreamed list that got a 503 was charged, and could be neither read nor erased](failed-unstreamed-list-is-charged-and-cannot-be-read.md) |
| 1 | Fixed | [With a gateway's clock ahead, a stream appeared after its 404](fast-gateway-clock-makes-404-not-final.md) |
| 1 | Fixed | [Files that were copied back over a data folder went unnoticed, and undid a `DELETE`](files-copied-over-folder-go-unnoticed.md) |
| 1 | Fixed | [A stream expired as it finished, at a coordinator that had been suspended](finished-stream-expires-at-once-after-a-suspension.md) |
| 1 | Fixed | [A keyed request's first attempt could delete its running retry in two more ways](first-attempt-of-a-key-deletes-its-retry-in-two-more-ways.md) |
| 1 | Fixed | [In a group of five, clocks that were wrong one after another made a running stream expire](five-clocks-agree-one-after-another.md) |
| 1 | Fixed | [One flipped bit in a key's name let it read and delete another user's streams](flipped-bit-in-a-name-gives-anothers-streams.md) |
| 1 | Fixed | [One flipped bit in `convictions` let a spoiled stream finish unchecked](flipped-bit-in-convictions.md) |
| 1 | Fixed | [A flipped bit in a table of lanes changed tokens unnoticed](flipped-lane-table-changes-tokens.md) |
| 1 | Fixed | [A follow-up that waited at a suspended node saved erased text again](follow-up-at-a-suspended-node-outlives-an-erasure.md) |
| 1 | Fixed | [A follow-up at a gateway with a longer deadline outwaited a DELETE](follow-up-at-gateway-with-longer-deadline-outwaits-a-delete.md) |
| 1 | Fixed | [A follow-up cached a salted conversation without its salt](follow-up-is-cached-without-its-salt.md) |
| 1 | Fixed | [A follow-up lost all of an answer before a quoted `</think>`](follow-up-loses-answer-before-a-quoted-think-tag.md) |
| 1 | Fixed | [A follow-up split a continued message into two turns](follow-up-splits-a-continued-message.md) |
| 1 | Fixed | [A forced call took a quoted argument for its own](forced-call-took-a-quoted-argument-for-its-own.md) |
| 1 | Fixed | [`group forget` believed the one coordinator that had been cut off](forget-believes-one-coordinator-that-was-cut-off.md) |
| 1 | Fixed | [`group forget` skipped its wait for a standby group](forget-skips-its-wait-for-a-standby-group.md) |
| 1 | Fixed | [A `moehub erase` that a wiped disk forgot took a later request](forgotten-cut-off-erases-a-later-request.md) |
| 1 | Fixed | [A forgotten group whose number was used again served for ever, revoked keys too](forgotten-group-whose-number-is-reused-serves-revoked-keys.md) |
| 1 | Fixed | [A `format` beside `anyOf`, `allOf`, `$ref` or `enum` was silently dropped](format-beside-anyof-or-ref-is-silently-dropped.md) |
| 1 | Fixed | [`uri`, `hostname` and `email` forbade everyday values](formats-forbid-everyday-urls-and-host-names.md) |
| 1 | Fixed | [A coordinator that woke from a long freeze saved a queued follow-up of erased text](frozen-nodes-queued-follow-up-saves-erased-text.md) |
| 1 | Fixed | [A gateway could act as any user or admin, and have a request saved that aborts nodes](gateway-is-trusted.md) |
| 1 | Fixed | [A paused coordinator ran a gateway's abandoned request after its stream had expired](gateway-request-replayed-after-expiry.md) |
| 1 | Fixed | [GLM's latents were normed with 1e-6, where its makers use 1e-5](glm-latents-ignore-their-epsilon.md) |
| 1 | Fixed | [GLM's string argument `3.10` reached the client as a number](glm-string-argument-arrives-as-a-number.md) |
| 1 | Fixed | [With gpt-oss, a stop string matched the hidden headers](gpt-oss-stop-string-matches-hidden-header.md) |
| 1 | Fixed | [`group remove` took a model's last workers while requests for it waited in line](group-remove-strands-requests-that-wait-in-line.md) |
| 1 | Fixed | [A stream whose last token was held back skipped its check](held-last-token-skips-the-check.md) |
| 1 | Fixed | [A `DELETE` that a snapshot hid takes a later follow-up](hidden-delete-takes-a-later-follow-up.md) |
| 1 | Fixed | [An import accepted safetensors files that the format's library refuses](import-accepts-damaged-safetensors.md) |
| 1 | Fixed | [`moehub import` dropped a checkpoint's template for tools](import-drops-the-template-for-tools.md) |
| 1 | Fixed | [An import lost a tenth of its top tokens to outlier keys](import-loses-precision-to-outlier-channels.md) |
| 1 | Fixed | [`import` converted left-over shards and ignored `model.safetensors`](import-takes-stale-shards-over-model-safetensors.md) |
| 1 | Fixed | [`moehub import` wrote over another model whose manifest was newer or damaged](import-writes-over-finished-folder.md) |
| 1 | Fixed | [A coordinator served a restore that had been cut short, and so undid logged cancels](interrupted-restore-undoes-logged-cancels.md) |
| 1 | Fixed | [A salvage that was interrupted, or short of room, lost every stream in a table with one wrong bit](interrupted-salvage-loses-readable-streams.md) |
| 1 | Fixed | [No constrained string could hold a tab or a carriage return](json-strings-cannot-hold-a-tab.md) |
| 1 | Fixed | [Revoking a key as root made the keys file unreadable, so the key went on working](key-revoke-as-root-locks-service-out-of-keys-file.md) |
| 1 | Fixed | [An `Idempotency-Key` that was used with another schema got the first schema's answer](key-with-another-schema-gets-first-schemas-answer.md) |
| 1 | Fixed | [A retried request with several choices got one answer made by two models](keyed-list-mixes-two-models.md) |
| 1 | Fixed | [A long keyed list got 503, was charged, and could never be read](keyed-list-that-outlasts-deadline-is-charged-and-lost.md) |
| 1 | Fixed | [A keyed request that waited in a frozen coordinator's socket started a second stream](keyed-request-in-frozen-socket-starts-second-stream.md) |
| 1 | Fixed | [After a change of model, a keyed retry got 200 and another answer](keyed-retry-after-model-change-gets-another-answer.md) |
| 1 | Fixed | [A client with no key could make every user's prompt fail with 429](keyless-bodies-shut-out-all-prompts.md) |
| 1 | Fixed | [A revoked key worked while the keys file had a mistake, and a reused name read the former user's streams](known-10-revoked-key-works-and-reused-name-reads.md) |
| 1 | Fixed | [A keyed retry ran a cancelled stream again once that had expired](known-19-retry-starts-a-second-stream.md) |
| 1 | Fixed | [A lone coordinator silently forgot acknowledged streams after a power cut](known-3-lone-coordinator-forgets-after-power-cut.md) |
| 1 | Fixed | [A restore made an erased stream readable, and undid a cancel](known-6-restore-undoes-erasure-and-cancel.md) |
| 1 | Fixed | [An expired stream ran again after one disk was put back](known-7-expired-stream-comes-back.md) |
| 1 | Fixed | [Lowering `deadline_s` let an ended stream run again](known-8-lowered-deadline-shortens-tombstone.md) |
| 1 | Fixed | [declare-lost gave up delivered tokens, and did not say so](known-9-declare-lost-gives-up-tokens.md) |
| 1 | Fixed | [A lapsed declare-lost came back, and delivered tokens were lost](lapsed-declare-lost-returns-and-cuts-delivered-tokens.md) |
| 1 | Fixed | [A lapsed DELETE erased the follow-ups of its key's second stream](lapsed-delete-erases-follow-ups-of-a-keys-second-stream.md) |
| 1 | Fixed | [One saved request aborted every coordinator, again after each restart](large-request-aborts-node.md) |
| 1 | Fixed | [After a crash during a large write, an intact store counted as damaged](large-write-makes-intact-store-count-as-damaged.md) |
| 1 | Fixed | [An unconfirmed `moehub erase` that took effect late erased streams begun after it](late-erase-covers-later-streams.md) |
| 1 | Fixed | [A coordinator that was upgraded late gave old streams other lifetimes](late-upgraded-coordinator-redates-streams.md) |
| 1 | Fixed | [With `n` and logprobs, later choices streamed their first reasoning token twice](later-choices-stream-first-reasoning-token-twice.md) |
| 1 | Fixed | [A line break after a strict call forced another call](line-break-after-a-strict-call-forces-another-call.md) |
| 1 | Fixed | [A list that usage had shown as refused was charged in full as well](list-is-refused-and-then-charged.md) |
| 1 | Fixed | [A long list in a batch was begun ten times, charged, and never answered](long-list-in-a-batch-is-never-answered.md) |
| 1 | Fixed | [One long prompt took a worker to nearly twice its `memory`](long-prompt-doubles-worker-memory.md) |
| 1 | Fixed | [Spoiled blocks came back when the coordinators lost their convictions](lost-convictions-bring-spoiled-blocks-back.md) |
| 1 | Fixed | [Six megabytes of requests took four gigabytes, and stopped other users](many-choices-exhaust-memory.md) |
| 1 | Fixed | [A member that never had a stream lost its note at a restart](member-without-the-record-loses-its-note-at-a-restart.md) |
| 1 | Fixed | [After a miscomputation and a split, two readers got different tokens for one index](minority-delivers-its-own-version-of-a-token.md) |
| 1 | Fixed | [A new cluster drew a format beside tools as the release before](new-cluster-draws-as-the-release-before.md) |
| 1 | Fixed | [After a restart, a disk that was new charges up to 64 unsaved tokens](new-disk-charges-unsaved-tokens-after-a-restart.md) |
| 1 | Fixed | [After a model gained an end token, finished streams read with other endings and other text](new-end-token-changes-finished-streams.md) |
| 1 | Fixed | [The parents of a new data folder were never synced, so a power cut could make a store look new](new-folders-parents-not-synced.md) |
| 1 | Fixed | [A new group's requests were not charged if one coordinator had an old folder](new-group-with-an-old-folder-is-not-charged.md) |
| 1 | Fixed | [A null setting was imported as its default](null-setting-is-imported-as-its-default.md) |
| 1 | Fixed | [Gateways of two releases started two streams for one key](old-and-new-gateway-start-two-streams-for-one-key.md) |
| 1 | Fixed | [Old charges rose by up to 64 tokens at an upgrade](old-charges-rise-at-an-upgrade.md) |
| 1 | Fixed | [A node whose file lacked a group said "gone" and "erased" for it](old-cluster-file-says-404-for-an-added-groups-stream.md) |
| 1 | Fixed | [A finished `moehub erase` later erased the key's new streams](old-erase-command-erases-later-streams.md) |
| 1 | Fixed | [A folder from 0.7.0 took users' text for a token that only `special_tokens_map.json` made special](old-folder-takes-text-for-a-token-of-the-special-tokens-map.md) |
| 1 | Fixed | [A host's clock that jumped vouched for itself, and misdated requests](one-hosts-clock-jump-vouches-for-itself.md) |
| 1 | Fixed | [One coordinator's clock jump deleted finished streams on all three](one-jumping-clock-deletes-streams-everywhere.md) |
| 1 | Fixed | [One coordinator's clock jump ended every running stream](one-jumping-clock-ends-every-running-stream.md) |
| 1 | Fixed | [One Idempotency-Key with two prompts could crash a worker](one-key-with-two-prompts-crashes-a-worker.md) |
| 1 | Fixed | [A `DELETE` that no majority saved gave open readers `stream_not_found`, and the stream lived on](open-reader-told-404-by-unconfirmed-delete.md) |
| 1 | Fixed | [An order that waited in a suspended gateway acted after its stream's life](order-at-a-suspended-gateway-acts-after-its-streams-life.md) |
| 1 | Fixed | [Passing read errors made every coordinator delete its intact tables](passing-read-errors-make-every-coordinator-delete-its-tables.md) |
| 1 | Fixed | [A `pattern` that forbade a character by its surrogate pair did not forbid it](pattern-with-surrogate-pair-lets-forbidden-text-through.md) |
| 1 | Fixed | [A paused coordinator brought an expired stream back](paused-coordinator-revives-expired-stream.md) |
| 1 | Fixed | [A reasoning item with only its id was silently dropped](reasoning-item-sent-by-id-is-silently-dropped.md) |
| 1 | Fixed | [A refilled member missed the charge of a stream that had just expired](refill-misses-a-stream-that-has-just-expired.md) |
| 1 | Fixed | [After a change of cut, `group remove` handed the name and the default to another model](remove-hands-name-to-another-model.md) |
| 1 | Fixed | [The last step of a change unlisted a model whose streams another group kept](remove-unlists-a-model-whose-streams-another-group-keeps.md) |
| 1 | Fixed | [A removed group's coordinator joined the new group that had its number](removed-coordinator-joins-the-new-group-with-its-number.md) |
| 1 | Fixed | [A removed group answered for the next group with its number](removed-group-answers-for-its-successor.md) |
| 1 | Fixed | [A removed group took its usage with it](removed-group-takes-its-usage-along.md) |
| 1 | Fixed | [A removed group's usage was lost with its first heir](removed-groups-usage-is-lost-with-its-first-heir.md) |
| 1 | Fixed | [Saved streams did not survive a change of the coordinators' names](renaming-coordinators-loses-saved-streams.md) |
| 1 | Fixed | [A replaced coordinator's old machine made a second majority](replaced-coordinators-old-host-makes-a-second-majority.md) |
| 1 | Fixed | [A keyed retry whose `text.format` was spelt otherwise started a second response](respelt-text-format-starts-second-response.md) |
| 1 | Fixed | [A restart forgot a pledge, and a late denial dropped an acknowledged request](restart-forgets-a-pledge.md) |
| 1 | Fixed | [A crash just after a late restore noted the backup's length](restart-just-after-a-late-restore-notes-the-backups-length.md) |
| 1 | Fixed | [A restarted coordinator took the time of a peer whose machine had been suspended](restarted-coordinator-takes-suspended-peers-time.md) |
| 1 | Fixed | [A key got two streams if a whole group restarted while keys moved](restarted-group-forgets-a-claim.md) |
| 1 | Fixed | [After going back, a restore skipped keyed streams' erasures](restore-after-going-back-skips-keyed-erasures.md) |
| 1 | Fixed | [A removed group's logs passed for the restored group's](restore-counts-a-removed-groups-logs.md) |
| 1 | Fixed | [A restore counted logs by today's size of the group](restore-counts-logs-by-todays-group-size.md) |
| 1 | Fixed | [A restore cut a retry down to a cancel in the backup](restore-cuts-delivered-tokens-to-the-backups-cancel.md) |
| 1 | Fixed | [A restore deleted a retry's follow-ups, unless it met the retry first](restore-deletes-follow-ups-of-a-retry.md) |
| 1 | Fixed | [A restore replaced a key's second stream with its expired first one](restore-deletes-second-stream-of-a-key.md) |
| 1 | Fixed | [`moehub restore --logs` deleted a stream whose id had once got a 404](restore-deletes-stream-once-denied.md) |
| 1 | Fixed | [A restore left out its own cluster's lines from after a change of secret](restore-drops-own-lines-from-after-a-change-of-secret.md) |
| 1 | Fixed | [A restore dropped the charge of an unfinished stream whose key was used again](restore-drops-the-charge-of-a-retried-stream.md) |
| 1 | Fixed | [A restore after a change of model lost the removed group's usage](restore-loses-a-removed-groups-usage.md) |
| 1 | Fixed | [A restore missed a gap in the logs that ends at a restart](restore-misses-a-gap-that-ends-at-a-restart.md) |
| 1 | Fixed | [Restoring a forgotten group brought back erased streams](restore-of-a-forgotten-group-brings-back-erased-streams.md) |
| 1 | Fixed | [A backup's expired copy deleted the running retry of its key](restore-of-an-expired-copy-deletes-a-live-retry.md) |
| 1 | Fixed | [Restoring a backup of 0.7.0 gave its streams the retention of the day of the restore](restore-redates-streams-of-old-backup.md) |
| 1 | Fixed | [A restore silently skipped collected log lines that were long or escaped](restore-skips-long-or-escaped-json-log-lines.md) |
| 1 | Fixed | [A restore spared a deleted stream after a margin was raised](restore-spares-a-deleted-stream-after-a-margin-is-raised.md) |
| 1 | Fixed | [A restore took a read error for the end of the logs](restore-takes-a-read-error-for-the-end-of-the-logs.md) |
| 1 | Fixed | [A restore took another cluster's backup](restore-takes-another-clusters-backup.md) |
| 1 | Fixed | [A restore took another group's tenure from collected logs](restore-takes-another-groups-tenure.md) |
| 1 | Fixed | [A restore under a slow clock skipped the other groups' erasures](restore-under-a-slow-clock-skips-erasures.md) |
| 1 | Fixed | [A restore with no option brought a revoked key back](restore-undoes-a-revocation-unasked.md) |
| 1 | Fixed | [A restore undid erasures that another group had on disk](restore-undoes-erasures-that-another-group-has.md) |
| 1 | Fixed | [A backup's short copy outvoted delivered tokens](restored-copy-outvotes-delivered-tokens.md) |
| 1 | Fixed | [A keyed erasure that a restore took from the logs lapsed when ids changed](restored-erasure-of-a-key-lapses-at-an-upgrade-or-switch.md) |
| 1 | Fixed | [A restored group vouches for keys by one node's cluster file](restored-group-vouches-for-keys-by-its-file.md) |
| 1 | Fixed | [A restore cut a retry whose holders were restored too, or started late](restoring-every-coordinator-still-cuts-a-retry.md) |
| 1 | Fixed | [Resuming scored prompts after a lost majority aborted the coordinator](resumed-scored-prompts-abort-coordinator.md) |
| 1 | Fixed | [A retry that came just as its key's erasure lapsed was acknowledged and then lost](retry-as-an-erasure-lapses-is-acknowledged-and-lost.md) |
| 1 | Fixed | [A keyed retry at a node that lacked an added group started a second stream](retry-at-node-that-lacks-added-group-starts-second-stream.md) |
| 1 | Fixed | [After a switch, a retry at a node that lacked the new group got the old model's answer](retry-at-node-that-lacks-the-group-starts-second-stream.md) |
| 1 | Fixed | [After an upgrade from 0.10.0, a retry whose model name had become an alias got a second answer](retry-of-0-10-stream-by-an-alias-gets-another-answer.md) |
| 1 | Fixed | [After an upgrade from 0.7.0, a retry with a field that 0.7.0 ignored started a second stream](retry-of-0-7-stream-with-an-ignored-field-starts-a-second.md) |
| 1 | Fixed | [A coordinator that had been cut off gave one key a second stream](returning-coordinator-says-its-group-holds-no-keys.md) |
| 1 | Fixed | [A node that missed a push hid a group whose number had been used before](reused-group-number-hides-group-from-delete.md) |
| 1 | Fixed | [A revoked admin's key made itself valid again](revoked-admin-key-undoes-its-own-revocation.md) |
| 1 | Fixed | [A salvage that lost the retention of older streams made them expire early everywhere](salvage-loses-old-retention.md) |
| 1 | Fixed | [With `n`, the SDK's stream helper counted each later choice's first logprob twice](sdk-helper-doubles-first-logprob-with-n.md) |
| 1 | Fixed | [A second restart turned a snapshot's draft into a note](second-restart-turns-a-snapshots-draft-into-a-note.md) |
| 1 | Fixed | [A list that was served whole was charged in part](served-list-counts-as-refused.md) |
| 1 | Fixed | [With one clock 20 s ahead, a request outlived its 404 and `moehub erase`](skew-within-the-limit-undoes-404-and-erase.md) |
| 1 | Fixed | [A coordinator with a slow clock let a spoiled stream go on unchecked](slow-clock-lets-a-spoiled-stream-go-on.md) |
| 1 | Fixed | [An unnoticed snapshot and an erasure leave usage short](snapshot-and-erasure-leave-usage-short.md) |
| 1 | Fixed | [A snapshot that its page proved cut delivered tokens](snapshot-that-a-page-proves-cuts-tokens.md) |
| 1 | Fixed | [A spare brace hid that a member was in the wrong object](spare-brace-hides-a-member-in-the-wrong-object.md) |
| 1 | Fixed | [A keyed retry started a second stream while the group that had the first was up](stale-news-of-keys-starts-second-stream.md) |
| 1 | Fixed | [A stale page let an old disk end streams and give 404](stale-page-lets-an-old-disk-end-streams.md) |
| 1 | Fixed | [A `<` that the model drew for another purpose became a call](start-of-a-tag-becomes-a-call.md) |
| 1 | Fixed | [A stopped coordinator's wrong clock kept its vote, so one more jump expired every stream](stopped-coordinators-wrong-clock-expires-every-stream.md) |
| 1 | Fixed | [Changing `retention_s` lost `"store": false` streams at once, or kept them for hours](store-false-expiry-moves-with-retention.md) |
| 1 | Fixed | [A coordinator that returned with a stray first attempt deleted the running retry everywhere](stray-attempt-deletes-running-retry.md) |
| 1 | Fixed | [A revoked key's finished answer wrote into its connection's next answer](stray-comment-corrupts-next-answer.md) |
| 1 | Fixed | [After `outcome_unknown`, GET and DELETE said 404, and the stream then appeared](stream-appears-after-404-for-unknown-outcome.md) |
| 1 | Fixed | [A stream that was cancelled while its prompt waited was charged the whole prompt](stream-cancelled-while-it-waits-is-charged.md) |
| 1 | Fixed | [A stream was read after its reader had been told that it had expired](stream-is-read-after-404-for-its-expiry.md) |
| 1 | Fixed | [A strict tool forbade text that starts with `<`](strict-tool-forbids-text-that-starts-with-a-tag.md) |
| 1 | Fixed | [A suspended gateway joined the start of one answer to the rest of another](suspended-gateway-joins-two-streams-of-a-key.md) |
| 1 | Fixed | [After a switch was taken back, the model's aliases stayed with the stand-in](switch-back-leaves-alias-with-stand-in.md) |
| 1 | Fixed | [`group switch` handed the old model's name, and the default, to a third model](switch-hands-name-to-third-model.md) |
| 1 | Fixed | [`text_offset` was wrong after a byte that is no character](text-offset-drifts-after-stray-byte.md) |
| 1 | Fixed | [The token log gave a key's second stream the first one's tokens](token-log-gives-a-second-stream-the-first-ones-tokens.md) |
| 1 | Fixed | [Tools' results that came in another order went to the wrong calls](tool-results-go-to-the-wrong-calls.md) |
| 1 | Fixed | [A restore skipped an erasure that followed a torn line](torn-log-line-hides-an-erasure.md) |
| 1 | Fixed | [`truncation: auto` left no room for the answer](truncation-auto-leaves-no-room-for-answer.md) |
| 1 | Fixed | [Two holders that always disagreed both went on serving](two-holders-that-always-disagree-both-serve.md) |
| 1 | Fixed | [Two settings of RoPE were blended](two-rope-settings-are-blended.md) |
| 1 | Fixed | [Two streams with one id and different prompts could share cache rows](two-streams-of-one-id-share-rows.md) |
| 1 | Fixed | [A salvage never read what lay between two bad blocks](two-wrong-bits-cost-every-stream-between.md) |
| 1 | Fixed | [Two wrong clocks of five dropped unexpired streams](two-wrong-clocks-of-five-drop-saved-streams.md) |
| 1 | Fixed | [A block that no parity had covered stayed in the cache](unchecked-blocks-outlive-an-upgrade.md) |
| 1 | Fixed | [After a `DELETE` that failed, its coordinator said 404 while the others served the stream](unconfirmed-delete-gives-404-while-stream-lives.md) |
| 1 | Fixed | [A jump of one coordinator's clocks dated a follow-up past its source's erasure](unconfirmed-jump-dates-a-follow-up-past-its-erasure.md) |
| 1 | Fixed | [A refused list was charged in full if no coordinator heard of the refusal](unheard-refusal-of-a-list-is-charged.md) |
| 1 | Fixed | [One limited key could use up a node's memory with answers that it never read](unread-answers-exhaust-memory.md) |
| 1 | Fixed | [A `store: false` batch that 0.12.0 began was charged twice after the upgrade](unstored-batch-is-charged-twice-across-the-upgrade.md) |
| 1 | Fixed | [`moehub up` on a copied folder ran on the original's data](up-on-copied-folder-uses-the-originals-data.md) |
| 1 | Fixed | [After an upgrade, a coordinator that had been away deleted a live stream everywhere](upgrade-deletes-stream-of-reused-key.md) |
| 1 | Fixed | [The upgrade forgot every erasure, because GCC 12 dropped half of each id](upgrade-forgets-every-erasure.md) |
| 1 | Fixed | [The upgrade hid the streams of a group whose number was once forgotten](upgrade-hides-streams-of-a-group-that-was-once-forgotten.md) |
| 1 | Fixed | [After the upgrade from 0.6.0, a keyed retry with `"store": false` got another answer](upgrade-retry-with-store-false-starts-second-stream.md) |
| 1 | Fixed | [The upgrade moved a copied `up` folder back to its stale data](upgrade-switches-copied-up-folder-to-stale-data.md) |
| 1 | Fixed | [Usage fell after `group remove --and-saved-streams`](usage-falls-after-group-remove.md) |
| 1 | Fixed | [A reading of usage lacked delivered tokens for a moment](usage-reading-lacks-delivered-tokens.md) |
| 1 | Fixed | [A user's text became the end token when only `tokenizer_config.json` made it special](users-text-becomes-end-token-named-in-tokenizer-config.md) |
| 1 | Fixed | [A follow-up that was waiting its turn escaped a `DELETE` of its expired parent](waiting-follow-up-escapes-delete-of-expired-turn.md) |
| 1 | Fixed | [A waiting follow-up saved erased text in a group that was added afterwards](waiting-follow-up-saves-erased-text-in-an-added-group.md) |
| 1 | Fixed | [A coordinator that woke from a freeze acted on an old verdict, and erased a key's second stream](woken-coordinator-finishes-an-old-delete.md) |
| 1 | Fixed | [Finished streams vanished when a woken coordinator's clock was set](woken-coordinators-clock-is-set-and-finished-streams-vanish.md) |
| 1 | Fixed | [A node deleted the operator's own files in `checkpoints/` and `records/`](worker-deletes-operators-files-in-checkpoints.md) |
| 1 | Fixed | [A coordinator that started with a wrong clock dated the requests that it passed on](wrong-clock-dates-requests-that-it-passes-on.md) |
| 1 | Fixed | [Wrong logprobs passed the check after a conviction](wrong-logprobs-pass-the-check.md) |
| 1 | Fixed | [A wrong time that hopped between three clocks lost a request](wrong-time-that-hops-loses-a-request.md) |
| 1 | Fixed | [A well-formed XML call was ended inside its value](xml-call-ends-inside-its-value-and-counts-as-whole.md) |
| 1 | Fixed | [An XML call that lost an argument counted as whole](xml-call-that-lost-an-argument-counts-as-whole.md) |
| 2 | Fixed | [An acknowledged follow-up that had not begun waited for an absent peer](acknowledged-follow-up-waits-for-a-peer.md) |
| 2 | Fixed | [Two added coordinators served a revoked key until the old one started](added-coordinators-serve-a-revoked-key.md) |
| 2 | Fixed | [In a long context, attention dropped every token under 2^-16 of the strongest](attention-drops-the-tail-of-a-long-context.md) |
| 2 | Fixed | [A background request was sent again for a minute, even after its client had left](background-request-is-sent-on-after-its-client-left.md) |
| 2 | Fixed | [Closed connections stayed counted while their background streams ran](background-stream-keeps-connection-counted.md) |
| 2 | Fixed | [The manual's backup packed an old folder if `data_dir` was not named after its node](backup-packs-stale-folder-when-data-dir-differs.md) |
| 2 | Fixed | [A batch never erased the earlier streams of a `store: false` request](batch-leaves-an-unstored-requests-earlier-streams.md) |
| 2 | Fixed | [`cache_salt` was ignored](cache-salt-is-ignored.md) |
| 2 | Fixed | [A call with a brace too many was whole without its arguments](call-closed-early-is-whole-without-its-arguments.md) |
| 2 | Fixed | [A cancelled answer never showed the text held back for a stop string](cancelled-answer-hides-held-text.md) |
| 2 | Fixed | [A cancelled response's stream never got the text that was held for a marker](cancelled-response-stream-never-gets-its-held-text.md) |
| 2 | Fixed | [A change of model stopped every node, though none had the weights](change-of-model-stops-a-cluster-that-lacks-its-weights.md) |
| 2 | Fixed | [Changing the cluster's secret locked every gateway out](changing-the-secret-locks-out-gateways.md) |
| 2 | Fixed | [A message's `name` and `reasoning_content` never reached the chat template](chat-fields-silently-dropped.md) |
| 2 | Fixed | [Each change of driver began a stream's check again, so some never ended](check-begins-again-at-each-failover.md) |
| 2 | Fixed | [Choices held room for answers while their siblings waited for some, until all got 429](choices-deadlock-on-answer-room.md) |
| 2 | Fixed | [A chown or chmod made an intact store count as copied](chown-makes-intact-store-count-as-copied.md) |
| 2 | Fixed | [A scored message that a call followed escaped `max_readers_mib`](closing-an-item-escapes-the-readers-memory-limit.md) |
| 2 | Fixed | [A constrained number lost its exponent](constrained-number-loses-its-exponent.md) |
| 2 | Fixed | [A counted string held the schema threads for minutes](counted-string-holds-the-schema-threads-for-minutes.md) |
| 2 | Fixed | [In `mixed`, one partly cut-off coordinator slowed every other's streams up to 30 times](cut-off-coordinators-roster-slows-everyones-streams.md) |
| 2 | Fixed | [A failed `moehub erase` on a fast clock could date a stray request past a later 404](cut-off-dates-a-stray-request-past-its-404.md) |
| 2 | Fixed | [While the first coordinator was cut off from the workers, no restarted worker loaded](cut-off-first-coordinator-blocks-worker-placement.md) |
| 2 | Fixed | [A runner that was cut off from the experts trapped every request whose prefix it kept](cut-off-runner-with-prefix-traps-requests.md) |
| 2 | Fixed | [A damaged time in `cluster-marks` let any logs pass](damaged-cluster-marks-let-rotated-logs-pass.md) |
| 2 | Fixed | [A damaged disk let a slow reader go on with an erased stream](damaged-disk-lets-slow-reader-read-erased-stream.md) |
| 2 | Fixed | [Damage to every header in a regrouping hides the former group](damaged-headers-hide-a-regrouping.md) |
| 2 | Fixed | [After a change of `key_groups`, one dead group stopped every keyed request for ever](dead-group-refuses-every-keyed-request-for-ever.md) |
| 2 | Fixed | [A coordinator that was declared lost and returned undid a 404](declared-lost-coordinator-undoes-a-404.md) |
| 2 | Fixed | [A definition called `properties` or `enum` confused the schemas' digest](definition-named-like-a-keyword-confuses-the-schemas-digest.md) |
| 2 | Fixed | [A `DELETE` at a returning coordinator was confirmed, and left a reused key's stream readable](delete-at-returning-coordinator-misses-reused-key.md) |
| 2 | Fixed | [DELETE by a completion's `id` said "deleted", but erased only its first choice](delete-by-completion-id-leaves-other-choices.md) |
| 2 | Fixed | [DELETE missed the copy that a moved request had left in its first group](delete-misses-copy-left-in-first-group.md) |
| 2 | Fixed | [An erasure missed text that truncation had saved](delete-misses-text-that-truncation-saved.md) |
| 2 | Fixed | [`deploy` hung on a host that waited for its clock, whatever `--wait` said](deploy-ignored-wait-for-a-queued-start.md) |
| 2 | Fixed | [`deploy` left nodes drained when a step failed](deploy-left-drains-behind.md) |
| 2 | Fixed | [`deploy` left spares useless after the coordinators were renamed](deploy-left-spares-with-old-coordinators.md) |
| 2 | Fixed | [`deploy` stopped another cluster, to which a new host had belonged](deploy-stopped-another-cluster.md) |
| 2 | Fixed | [Documents without a `text` reached the model empty](documents-without-text-are-silently-empty.md) |
| 2 | Fixed | [A drain cut off a streamed list that had choices saved for later](drain-cuts-streamed-list.md) |
| 2 | Fixed | [`moehub drain` hung for an hour on a worker that could not load a part](drain-hangs-on-failed-worker.md) |
| 2 | Fixed | [Two choices of one request were the same stream](equal-prompts-share-one-stream.md) |
| 2 | Fixed | [`moehub erase` could erase another name than the one typed](erase-does-not-escape-names.md) |
| 2 | Fixed | [An erasure did not stop a slow reader whose stream had already expired](erase-misses-slow-reader-of-expired-stream.md) |
| 2 | Fixed | [`moehub erase` of many unfinished streams timed out, and stalled the group](erase-of-many-unfinished-streams-stalls-group.md) |
| 2 | Fixed | [With wide layers and several threads, an erased prompt stayed in a worker's memory](erased-prompt-stays-in-team-scratch.md) |
| 2 | Fixed | [An erased prompt could still be read from a worker's memory after five minutes](erased-prompt-stays-in-worker-memory.md) |
| 2 | Fixed | [Erased text stayed on disk, with no warning, when the store was larger than the free space](erased-text-stays-when-store-exceeds-free-space.md) |
| 2 | Fixed | [While a key's many streams were erased, everybody's new requests got 429](erasing-many-streams-refuses-new-requests.md) |
| 2 | Fixed | [The example client died with its coordinator unless the SDK was recent](example-client-dies-with-older-sdk.md) |
| 2 | Fixed | [A checkpoint that could not be deleted once stayed until its worker restarted](failed-unlink-keeps-erased-checkpoints-for-ever.md) |
| 2 | Fixed | [Some fields that would change the answer were ignored](fields-that-change-the-answer-are-ignored.md) |
| 2 | Fixed | [One cut link kept a spare, or a restarted worker, from getting parts](first-coordinator-cut-from-a-worker-blocks-its-use.md) |
| 2 | Fixed | [A cancel of a key's first stream ended its second](first-lifes-cancel-ends-reused-keys-stream.md) |
| 2 | Fixed | [A flex request waited without an error at another group that computed nothing](flex-guest-waits-at-a-host-that-computes-nothing.md) |
| 2 | Fixed | [A flex request got neither an answer nor an error from a group that computed nothing](flex-request-gets-silence-from-a-group-that-seems-idle.md) |
| 2 | Fixed | [A keyed flex request waited for a rival attempt until its deadline](flex-request-waits-for-a-rival-without-end.md) |
| 2 | Fixed | [One flipped bit in one copy of the keys file revoked a key everywhere](flipped-bit-in-one-keys-file-revokes-key-everywhere.md) |
| 2 | Fixed | [With GLM, a follow-up doubled the space at which a message was continued](follow-up-doubles-space-of-a-continued-message.md) |
| 2 | Fixed | [During the upgrade, a follow-up got 503 if its parent's group still ran 0.12.0](follow-up-gets-503-while-its-parents-group-is-old.md) |
| 2 | Fixed | [A follow-up included a cancelled answer's held text](follow-up-includes-held-text-of-a-reasoning-model.md) |
| 2 | Fixed | [A follow-up lacks the turns that an earlier request truncated](follow-up-lacks-turns-that-an-earlier-request-truncated.md) |
| 2 | Fixed | [A follow-up put the answer inside the user's message](follow-up-puts-the-answer-in-the-users-message.md) |
| 2 | Fixed | [A forced call had arguments that were not JSON](forced-call-has-arguments-that-are-not-json.md) |
| 2 | Fixed | [A forgotten group rejoined after 5 s, and blocked the others](forgotten-group-rejoins-after-5-s-and-blocks-the-others.md) |
| 2 | Fixed | [A forgotten group whose hosts booted stopped keyed requests and erasures everywhere](forgotten-group-that-boots-stops-keyed-requests-and-erasures.md) |
| 2 | Fixed | [A format beside tools turns the answer into endless calls](format-beside-tools-turns-the-answer-into-endless-calls.md) |
| 2 | Fixed | [One key's refused requests froze other keys' streams](format-beside-tools-with-many-choices-stops-other-keys.md) |
| 2 | Fixed | [Two frameworks took a cancelled response for a whole answer](frameworks-take-a-cancelled-response-for-a-whole-answer.md) |
| 2 | Fixed | [A gateway that woke from a freeze gave its readers the rest of an erased stream](frozen-gateway-delivers-erased-stream.md) |
| 2 | Fixed | [With full caches, a healthy cluster acknowledged requests and then reported a stall](full-cache-acknowledges-then-stalls.md) |
| 2 | Fixed | [A healthy cluster whose caches were full failed requests as `stalled` instead of giving 429](full-cache-gives-stalled-not-429.md) |
| 2 | Fixed | [With full caches, new prompts took the room of streams that were being replayed](full-cache-new-prompts-displace-running-streams.md) |
| 2 | Fixed | [With full caches, one worker's death stalled running streams although the rest had room for them](full-cache-one-worker-death-stalls-streams.md) |
| 2 | Fixed | [One coordinator's old file cut a gateway off from a group](gateway-inherits-one-coordinators-blind-spot.md) |
| 2 | Fixed | [A gateway kept placing new requests in a group that it could not reach](gateway-keeps-choosing-unreachable-group.md) |
| 2 | Fixed | [Moving readers overflowed a gateway's links, again and again](gateway-link-overflow-livelock.md) |
| 2 | Fixed | [A gateway that reached two split groups refused one's model](gateway-loses-a-model-when-groups-are-cut-apart.md) |
| 2 | Fixed | [A gateway retried a waiting attempt until it passed its final 404](gateway-retries-a-waiting-attempt-past-its-final-404.md) |
| 2 | Fixed | [Through a gateway, every stream was treated as if it had an Idempotency-Key](gateway-streams-uncancellable-after-restart.md) |
| 2 | Fixed | [A gateway took a keyed request from one coordinator to the next for over a minute](gateway-takes-a-keyed-request-round-for-minutes.md) |
| 2 | Fixed | [A coordinator with slow links to one part's holders failed a gateway's requests](gateway-waits-on-coordinator-that-is-slow-to-one-part.md) |
| 2 | Fixed | [A gateway that reached only one coordinator could not give a slow client a large answer](gateway-with-one-link-cuts-slow-readers.md) |
| 2 | Fixed | [During an upgrade, a GLM stream that was resumed at 0.12.0 gave a broken call](glm-call-breaks-when-resumed-at-an-old-node.md) |
| 2 | Fixed | [A GLM call gave an argument the next one's value](glm-call-gives-an-argument-the-next-ones-value.md) |
| 2 | Fixed | [A GLM call with another tag missing was whole and wrong](glm-call-with-another-tag-missing-is-whole-and-wrong.md) |
| 2 | Fixed | [Going back to 0.11.0 silently dropped removed groups from the usage](going-back-hides-removed-groups-usage.md) |
| 2 | Fixed | [A new group with a used number gave keyed requests 503 until it ran](group-add-with-a-used-number-refuses-keyed-requests.md) |
| 2 | Fixed | [`group remove` went ahead while a coordinator still sent requests to the old model](group-remove-ignores-a-coordinator-that-missed-the-switch.md) |
| 2 | Fixed | [In a change of cut, `group remove` never ended if the model's path was spelt otherwise](group-remove-never-ends-if-the-path-is-spelt-otherwise.md) |
| 2 | Fixed | [Flex streams grew until they filled the cache, and people got 429](growing-flex-streams-fill-the-cache-and-people-get-429.md) |
| 2 | Fixed | [A keys file that was being written in place gave valid keys a 401](half-written-keys-file-gives-401.md) |
| 2 | Fixed | [An edit by hand at one coordinator raised a confirmed limit at the others](hand-edit-at-one-node-undoes-confirmed-limit-at-another.md) |
| 2 | Fixed | [A choice that waited for its turn was sent after its erasure](held-choice-is-sent-after-its-erasure.md) |
| 2 | Fixed | [Checkpoints that waited for a worker's hung disk kept an erased stream's rows in memory](hung-disk-keeps-erased-rows-in-memory.md) |
| 2 | Fixed | [One worker's hung disk stalled recovering streams for as long as it hung](hung-worker-disk-stalls-recovering-streams.md) |
| 2 | Fixed | [`import` left out a file whose link was broken](import-drops-a-file-that-it-cannot-look-at.md) |
| 2 | Fixed | [`import` silently dropped generation settings that change the answer](import-drops-generation-settings-silently.md) |
| 2 | Fixed | [The in-place change of model overwrote every other group's model](in-place-change-replaces-every-groups-model.md) |
| 2 | Fixed | [A 404 or an erasure that was dated by a jumped clock held requests back for hours](jumped-memory-dates-a-denial.md) |
| 2 | Fixed | [Editing a keys file that root owned and everyone could read locked every user out](key-add-on-world-readable-file-locks-everyone-out.md) |
| 2 | Fixed | [A coordinator forgot a former key holder that it had only heard of](key-holders-heard-by-gossip-are-forgotten.md) |
| 2 | Fixed | [`moehub key` hung if the keys file was in a running node's `data_dir`](key-revoke-hangs-beside-running-node.md) |
| 2 | Fixed | [`moehub key set` took away the admin and monitor roles](key-set-strips-admin-and-monitor.md) |
| 2 | Fixed | [A limited key that also called a slow coordinator got 503 at the sound ones](key-that-also-calls-a-slow-coordinator-gets-503.md) |
| 2 | Fixed | [Two bodies with one key that differed in an integer past 64 bits shared a stream](key-with-another-long-integer-gets-first-schemas-answer.md) |
| 2 | Fixed | [A keyed list could not be finished while `group remove` waited for it](keyed-list-cannot-finish-while-remove-waits-for-it.md) |
| 2 | Fixed | [A keyed retry of a running list gets 404 once its shortest choice has expired](keyed-list-retry-gets-404-once-its-shortest-choice-expires.md) |
| 2 | Fixed | [A keyed retry at two empty coordinators undid a cancel, and read an erased stream](keyed-retry-at-two-empty-coordinators-undoes-cancel.md) |
| 2 | Fixed | [A keyed retry got 404 while keys moved to another group](keyed-retry-gets-404-while-keys-move.md) |
| 2 | Fixed | [A keyed stream was charged twice when a member with a later date returned](keyed-stream-is-charged-twice.md) |
| 2 | Fixed | [A key's second stream vouched for its erased first one](keys-second-stream-vouches-for-its-first.md) |
| 2 | Fixed | [A revoked key worked wherever the keys file had not been sent](known-10-keys-files-differ-unseen.md) |
| 2 | Fixed | [An erased response stays readable in its follow-up turns](known-11-erasure-misses-follow-up-turns.md) |
| 2 | Fixed | [An erasure did not stop a reader that was behind at a cut-off coordinator](known-11-erasure-misses-readers-at-cut-off-coordinator.md) |
| 2 | Fixed | [After a burst of long prompts, readers got only `: computing` until their deadline](known-13-computing-holds-off-the-stall-error.md) |
| 2 | Fixed | [On busy hosts, batches that were only late were given up again and again](known-16-long-pauses-on-busy-hosts.md) |
| 2 | Fixed | [After a change of model, delivered tokens could not be read](known-20-model-change-makes-saved-streams-unreadable.md) |
| 2 | Fixed | [`created` was 0 when the `Idempotency-Key` was not a version 7 UUID](known-24-created-is-zero-for-other-keys.md) |
| 2 | Fixed | [Restarting a lone gateway closed its port until its old answers had finished](known-27-gateway-restart-closes-port.md) |
| 2 | Fixed | [With large experts, a holder that lags did not stand in for a frozen one](laggard-does-not-stand-in-with-large-experts.md) |
| 2 | Fixed | [One cut link took a model away, because lagging coordinators took no guests](laggards-refuse-guests-when-the-quick-host-is-cut-off.md) |
| 2 | Fixed | [When every live holder of a span lagged, no stream got another token](lagging-holders-of-one-span-stall-every-stream.md) |
| 2 | Fixed | [With large experts, a call waited for seconds at a silent holder although another could answer](large-expert-call-waits-at-silent-holder.md) |
| 2 | Fixed | [A later attempt with the same key, on a coordinator that was away, could outlive a `DELETE`](later-stray-attempt-outlives-a-delete.md) |
| 2 | Fixed | [Running nodes accepted a cluster file from which no node could start](live-edit-accepted-that-no-node-can-start-from.md) |
| 2 | Fixed | [With a real vocabulary, one key froze other keys' streams for up to 15 s](long-tokens-freeze-other-streams.md) |
| 2 | Fixed | [With a real vocabulary, one key held 3 GiB of a coordinator and shut out the others](long-tokens-overrun-readers-memory.md) |
| 2 | Fixed | [`key set --no-admin` held only where the file had been sent](lost-role-does-not-spread.md) |
| 2 | Fixed | [A group whose records had filled its disks refused requests even after they had all expired](low-disk-never-recovers-after-streams-expire.md) |
| 2 | Fixed | [Lowering a key's `--max-streams` hung all its flex requests](lowered-max-streams-hangs-keys-flex-requests.md) |
| 2 | Fixed | [After `deadline_s` or `retention_s` was lowered, a stray request could outlive its 404 or `DELETE`](lowered-settings-let-a-stray-request-outlive-its-404.md) |
| 2 | Fixed | [Thousands of streams that waited for cache room froze the running ones](many-streams-waiting-for-room-freeze-running-streams.md) |
| 2 | Fixed | [Many long-prompt streams past their deadline kept a group down](mass-deadline-keeps-group-down-on-slow-links.md) |
| 2 | Fixed | [Cancelling many long-prompt streams broke the links between coordinators](mass-ending-overflows-peer-links.md) |
| 2 | Fixed | [In a template, `x.items is defined` and `dict is defined` were false](methods-were-not-defined-in-templates.md) |
| 2 | Fixed | [In `mixed`, a cut between workers stalled every stream](mixed-layout-stalls-on-cut-between-workers.md) |
| 2 | Fixed | [A sound worker that moves to another model's group is convicted](moved-worker-is-convicted.md) |
| 2 | Fixed | [A name that 0.7.0 revoked could be given to another user, who then read the former one's streams](name-revoked-by-an-older-version-is-reused.md) |
| 2 | Fixed | [A new cluster refused some tools until all its coordinators had met](new-cluster-refuses-tools-until-all-coordinators-have-met.md) |
| 2 | Fixed | [A new group that had served users stopped serving them when another group died](new-group-serves-and-then-stops-when-another-dies.md) |
| 2 | Fixed | [With `n`, a new prompt was often reported as cached](new-prompt-with-n-is-reported-as-cached.md) |
| 2 | Fixed | [NFC tokenizers gave other ids than `transformers` for 108 combining marks](nfc-differs-from-transformers-for-newer-marks.md) |
| 2 | Fixed | [A replaced file could come back after a power cut](no-folder-sync-after-rename.md) |
| 2 | Fixed | [No worker proved a restart after the first five were removed](no-witness-after-the-first-workers-are-removed.md) |
| 2 | Fixed | [A stream was offered a younger one's room, and refused it, for ever](offered-room-is-refused-for-ever.md) |
| 2 | Fixed | [A second restore applies an old cancel to a stream that ran on after the first](old-cancel-line-cuts-a-stream-that-ran-on.md) |
| 2 | Fixed | [The check for forged control tokens in old folders missed some templates, and refused the model's own words](old-folder-check-misses-and-overreaches.md) |
| 2 | Fixed | [A replaced worker's layers got no second copy, since old parts filled the disks](old-parts-filled-the-disks.md) |
| 2 | Fixed | [A salvage beside an old usage file made a coordinator use freed memory](old-usage-file-and-damaged-store-use-freed-memory.md) |
| 2 | Fixed | [One cut link let a key have twice its limits](one-cut-link-doubles-a-keys-limits.md) |
| 2 | Fixed | [One fast clock of three kept streams from expiring or meeting their deadline](one-fast-clock-stops-expiry-and-deadlines.md) |
| 2 | Fixed | [One host name whose look-up hung kept a node from dialling any peer by name](one-hanging-name-blocks-all-links.md) |
| 2 | Fixed | [One key's priorities starved other keys' prompts](one-keys-priorities-starve-other-keys-prompts.md) |
| 2 | Fixed | [A plain prompt aborted every worker in step](one-prompt-aborts-every-worker-in-step.md) |
| 2 | Fixed | [One user's answer with logprobs stopped other users' streams](one-scored-answer-freezes-other-streams.md) |
| 2 | Fixed | [One slow peer kept restarted coordinators down](one-slow-peer-keeps-restarted-coordinators-down.md) |
| 2 | Fixed | [One turn at 0.13.0 pins a developer's message for good](one-turn-at-0-13-pins-a-developer-message-for-good.md) |
| 2 | Fixed | [One coordinator's wrong clock spent the whole rate of idle keys](one-wrong-clock-spends-idle-keys-rates.md) |
| 2 | Fixed | [A passing disk error stopped a lone coordinator until a restart](passing-disk-error-stops-lone-coordinator-for-good.md) |
| 2 | Fixed | [Peers confirmed a jump of one member's monotonic clock](peers-confirm-a-monotonic-jump.md) |
| 2 | Fixed | [In `per-layer`, streams stalled at a healthy coordinator while another was cut off from the workers](per-layer-streams-stick-to-cut-off-coordinator.md) |
| 2 | Fixed | [Permits with long texts overflow a link, and all of its streams stop](permits-overflow-the-link.md) |
| 2 | Fixed | [A node with an old file gave a running response a final `wrong_model`](poll-of-running-response-gets-wrong-model.md) |
| 2 | Fixed | [Polls flooded the coordinators' links until the majority was lost](polls-flood-coordinators-links-until-majority-is-lost.md) |
| 2 | Fixed | [A worker that had been dismissed as a spare was never given parts](promoted-spare-is-never-given-parts.md) |
| 2 | Fixed | [A short prompt never began at a worker that read its experts alone](prompt-starves-at-a-worker-that-reads-alone.md) |
| 2 | Fixed | [Two choices of a streamed list took the room of one that had ended, and the list stalled](queued-choice-and-turn-take-the-same-room.md) |
| 2 | Fixed | [A streamed list that was larger than the caches held up small requests for up to 9 s, again and again](queued-choice-holds-up-small-requests.md) |
| 2 | Fixed | [A queued follow-up outlived `moehub erase` if two groups' clocks differed](queued-follow-up-outlives-erase-with-skewed-group.md) |
| 2 | Fixed | [Rolling a higher `planned_streams` wedged the placement](raising-planned-streams-wedges-placement.md) |
| 2 | Fixed | [Raising the workers' `memory` in the cluster file stopped all service](raising-worker-memory-stops-all-service.md) |
| 2 | Fixed | [The simulator found rare silences in clusters with little cache memory](rare-silences-with-full-caches.md) |
| 2 | Fixed | [`reasoning_effort` and a message's `reasoning` were accepted and ignored](reasoning-fields-were-ignored.md) |
| 2 | Fixed | [An unfinished record that was dated past its own expiry never went, and blocked catching up](record-dated-past-its-expiry-never-goes.md) |
| 2 | Fixed | [A reference to an answer outlives the erasure that takes that answer](reference-to-an-answer-outlives-its-erasure.md) |
| 2 | Fixed | [References push a conversation's turns out of its sources](references-push-a-conversations-turns-out-of-its-sources.md) |
| 2 | Fixed | [Keyed background requests that were refused kept their key's slots, and locked its user out](refused-background-requests-keep-slots.md) |
| 2 | Fixed | [A file of 0.13.1 with `api_lanes = 7` was refused](released-file-with-seven-api-lanes-is-refused.md) |
| 2 | Fixed | [`group remove --and-saved-streams` went by today's `retention_s`](remove-goes-by-todays-retention.md) |
| 2 | Fixed | [Removing a model's last group did not wait for streams that a sibling group computed](remove-of-a-models-second-group-does-not-wait.md) |
| 2 | Fixed | [Removing a group moved the other groups' Idempotency-Keys](removing-a-group-moves-other-groups-keys.md) |
| 2 | Fixed | [Renaming a coordinator silently reset its usage counts](renamed-coordinator-loses-usage-counts.md) |
| 2 | Fixed | [Repair failed if the records folder was a mount point, and stranded erased text if it was a link](repair-breaks-on-linked-or-mounted-records.md) |
| 2 | Fixed | [A request at a waking machine was dated in the past](request-at-waking-machine-is-dated-in-the-past.md) |
| 2 | Fixed | [A request that only a stopped coordinator held survived `moehub erase`](request-on-stopped-coordinator-survives-erase.md) |
| 2 | Fixed | [After a change of model, a retry with its fields in another order got another answer](respaced-retry-after-model-change-gets-another-answer.md) |
| 2 | Fixed | [After a change of model, a retry that wrote 5.0 for 5, or null for nothing, got another answer](respelled-retry-after-model-change-gets-another-answer.md) |
| 2 | Fixed | [A keyed retry that wrote 1.0 for 1 started a second response](respelt-keyed-twin-starts-second-response.md) |
| 2 | Fixed | [Cancelling a response at a draining coordinator gave 503, although the cancel was saved](response-cancel-gives-503-while-draining.md) |
| 2 | Fixed | [A response's message got a call's logprobs, and lost those of its first tokens](response-logprobs-are-not-its-messages-tokens.md) |
| 2 | Fixed | [A `DELETE` gave 409 and yet erased its stream, when a coordinator died during it](restart-lifts-the-bar-on-follow-ups.md) |
| 2 | Fixed | [`restore --check` upgraded the folder that it checked](restore-check-changes-the-backup.md) |
| 2 | Fixed | [A restore forgot which groups had held keys, so a retry started a second stream](restore-drops-key-holders-so-retry-starts-second-stream.md) |
| 2 | Fixed | [A restore failed for ever on a disk with a bad sector](restore-fails-on-disk-that-cannot-be-copied.md) |
| 2 | Fixed | [A restore waited for ever for its own expired copy](restore-hangs-on-an-expired-unfinished-stream.md) |
| 2 | Fixed | [A restore missed the erasures in quiet or collected logs, so erased text came back](restore-misses-erasures-in-quiet-or-collected-logs.md) |
| 2 | Fixed | [After an old backup was restored with one host dead, the next restart made every saved stream 503](restore-note-blocks-streams-at-next-restart.md) |
| 2 | Fixed | [The restore failed on new disks](restore-script-fails-on-new-disks.md) |
| 2 | Fixed | [A restore took an earlier cluster's log lines, and locked every key out](restore-takes-an-earlier-installs-log-lines.md) |
| 2 | Fixed | [After a restore, a logged cancel lost to the deadline or to a repeated cancel](restored-cancel-loses-to-deadline-or-second-cancel.md) |
| 2 | Fixed | [Results with a name but no id were swapped](results-with-only-a-name-are-swapped.md) |
| 2 | Fixed | [A response's resumable error could have too low a `sequence_number`](resumable-error-numbered-before-cursor.md) |
| 2 | Fixed | [A streamed list of unequal prompts overfilled an idle cluster's caches, and stalled](resumed-choices-overfill-caches-and-stall.md) |
| 2 | Fixed | [After a restart of every node, a retry skipped a former key holder that was not back yet](retry-misses-former-key-holder-that-starts-late.md) |
| 2 | Fixed | [A returning coordinator gave 404 for a reused key's running stream](returning-coordinator-denies-reused-keys-stream.md) |
| 2 | Fixed | [A revoked key's readers stayed for a tenth of `keep_alive_s`](revocation-waits-for-keep-alive.md) |
| 2 | Fixed | [A revoked key's reader got later tokens when its coordinator woke](revoked-keys-reader-gets-more-after-a-freeze.md) |
| 2 | Fixed | [The rolling loop gave every coordinator a certificate that nobody accepted](rolling-loop-spreads-certificate-that-nobody-accepts.md) |
| 2 | Fixed | [Running streams kept megabytes of their prompts' outputs, outside a worker's `memory`](running-streams-keep-prompt-outputs-beyond-worker-memory.md) |
| 2 | Fixed | ["Safe to stop" and `moehub drain` ignored a coordinator that was low on disk](safe-to-stop-ignores-low-disk.md) |
| 2 | Fixed | [Going from three coordinators to one whose store was salvaged wrote no takeover note](salvaged-takeover-writes-no-note.md) |
| 2 | Fixed | [Two small requests with `const` and `enum` silenced other users](schema-with-const-and-enum-silences-other-users.md) |
| 2 | Fixed | [A cancel that met an erasure charged a stream's scores as tokens](scores-are-charged-as-tokens.md) |
| 2 | Fixed | [A second bad machine made an audit end a right stream](second-bad-machine-ends-a-right-stream.md) |
| 2 | Fixed | [A second model hid that a coordinator was cut off from its workers](second-model-hides-coordinator-cut-off-from-its-workers.md) |
| 2 | Fixed | [A second reader of a long prompt made a healthy cluster say `stalled`](second-reader-of-long-prompt-causes-stall.md) |
| 2 | Fixed | [A second restore, or one onto an empty disk, added no usage](second-restore-loses-usage.md) |
| 2 | Fixed | [A streamed list that could be served got a final 400](servable-streamed-list-gets-final-400.md) |
| 2 | Fixed | [Short requests with a schema froze other users' streams](short-request-with-schema-freezes-other-streams.md) |
| 2 | Fixed | [A slow disk kept an erased answer in its token log for over five minutes](slow-disk-keeps-erased-answer-in-the-token-log.md) |
| 2 | Fixed | [With a slow disk in the majority, a cancel was never decided](slow-disk-makes-cancel-vote-livelock.md) |
| 2 | Fixed | [A reader that was behind got an erased stream to its end](slow-reader-keeps-erased-stream.md) |
| 2 | Fixed | [A reader that was behind kept getting text after its key was revoked](slow-reader-outlives-revocation-and-erasure.md) |
| 2 | Fixed | [A worker's slow disk kept an erased stream's checkpoints for over five minutes](slow-worker-disk-keeps-erased-checkpoints.md) |
| 2 | Fixed | [A spare with another cut was accepted, and stalled a healthy group](spare-with-another-cut-stalls-the-group.md) |
| 2 | Fixed | [A frozen coordinator carried out an old `drain` when it woke](stale-drain-carried-out-late.md) |
| 2 | Fixed | [`key revoke` on an old copy of the keys file succeeded, and the user's key went on working](stale-keys-file-confirms-a-change-to-a-replaced-key.md) |
| 2 | Fixed | [A left-over list of nodes to stop stopped the group in service](stale-nodes-to-stop-list-stops-the-new-group.md) |
| 2 | Fixed | [SIGTERM cut off an answer with several choices](stop-cuts-answer-with-several-choices.md) |
| 2 | Fixed | [A streamed request with more choices than cache room got silence until whole answers had been computed](streamed-choices-silent-until-cache-room.md) |
| 2 | Fixed | [A streamed list got silence for ever if an outage came while some of its choices waited](streamed-list-hangs-for-ever-after-outage.md) |
| 2 | Fixed | [A streamed list held back a finished choice until it had expired](streamed-list-holds-back-a-finished-choice-until-it-expires.md) |
| 2 | Fixed | [A streamed list that came at a busy moment ran one choice at a time on an idle cluster](streamed-list-stays-serial-until-its-deadline.md) |
| 2 | Fixed | [A strict XML call gave the string "None" for null](strict-xml-call-gives-none-as-a-string.md) |
| 2 | Fixed | [A disk that had forgotten a keyed stream helped to make a second](suspect-disk-helps-make-a-second-stream.md) |
| 2 | Fixed | [A suspect disk saves a follow-up of an erased turn](suspect-disk-saves-follow-up-of-erased-turn.md) |
| 2 | Fixed | [After a switch back to a group that lost its streams, their keys got 404](switch-back-makes-a-live-retry-404.md) |
| 2 | Fixed | [`group switch` put a group in service that refused keyed requests and follow-ups](switch-goes-to-a-group-that-cannot-take-keys-or-follow-ups.md) |
| 2 | Fixed | [After a standby group's model was replaced, a switch left every request with 503](switch-to-model-that-nobody-computes.md) |
| 2 | Fixed | [`group switch` could not go back from a new group that had died](switch-waits-for-a-dead-group.md) |
| 2 | Fixed | [A takeover note stopped every coordinator whose files had a mistake](takeover-note-stops-every-coordinator-if-file-has-mistake.md) |
| 2 | Fixed | [A template's date is `unknown` with most kinds of `Idempotency-Key`](template-date-depends-on-key.md) |
| 2 | Fixed | [A chat template's `sep_token` or `eot_token` was printed as nothing](template-loses-named-special-tokens.md) |
| 2 | Fixed | [With GLM, a message's text parts gained line breaks](text-parts-gain-line-breaks.md) |
| 2 | Fixed | [Three seeds with long faults failed](three-long-fault-seeds.md) |
| 2 | Fixed | [Truncation dropped the developer's message after the user's last turn](truncation-drops-the-current-turns-developer-message.md) |
| 2 | Fixed | [Truncation dropped the developer's message before the question](truncation-drops-the-developer-message-before-the-question.md) |
| 2 | Fixed | [`truncation: auto` failed if a developer's message followed each result](truncation-fails-when-a-reminder-follows-each-result.md) |
| 2 | Fixed | [Two coordinators that had been serving refused every key after `key add` and a restart](two-of-three-refuse-all-keys-after-key-add-and-restart.md) |
| 2 | Fixed | [During an upgrade, a keyed retry at a node of the other release got 503](two-releases-refuse-each-others-keys.md) |
| 2 | Fixed | [Turning keys on made every saved stream unreadable and unerasable](up-keys-hides-saved-streams.md) |
| 2 | Fixed | [`moehub up` stopped the whole cluster when one coordinator found damage](up-refuses-folder-with-damaged-coordinator.md) |
| 2 | Fixed | [`moehub up` waited for ever if the model lacked a file](up-waited-for-a-missing-file.md) |
| 2 | Fixed | [The upgrade brought back a group that 0.12.0 had removed, and erasures got 503](upgrade-brings-back-a-removed-group.md) |
| 2 | Fixed | [0.7.0 refused cluster files that 0.6.0 had written and run](upgrade-refuses-cluster-file-that-0-6-0-ran.md) |
| 2 | Fixed | [The store's upkeep could wait for ever for a write stall, and so block reopening and stopping](upkeep-waits-out-write-stalls.md) |
| 2 | Fixed | [`moehub usage` counted one coordinator three times, and the others not at all](usage-counts-one-coordinator-three-times.md) |
| 2 | Fixed | [On a slow link the vote between a key's attempts never ended](vote-between-attempts-never-ends-on-a-slow-link.md) |
| 2 | Fixed | [An attempt that had been waiting began after a final 404 for its id](waiting-attempt-begins-after-final-404.md) |
| 2 | Fixed | [`group add` gave 429 to flex requests that were waiting in line](waiting-flex-requests-get-429-at-group-add.md) |
| 2 | Fixed | [A waiting follow-up saved erased text again just after `moehub erase`](waiting-follow-up-outlives-moehub-erase.md) |
| 2 | Fixed | [A reader that waited for later tokens was not told of a cancel](waiting-reader-is-not-told-of-cancel.md) |
| 2 | Fixed | [A waiting stream throttled the fetch that would end an outage](waiting-stream-throttled-a-fetch.md) |
| 2 | Fixed | [One limited key froze other users' streams and `/health` for seconds](whole-answers-freeze-other-streams.md) |
| 2 | Fixed | [One wiped disk lost that coordinator's usage for good](wiped-disk-loses-usage.md) |
| 2 | Fixed | [A worker did not start on a read-only or full disk](worker-will-not-start-on-read-only-disk.md) |
| 2 | Fixed | [Workers that could not load one part stayed stuck](workers-with-only-their-own-files-never-come-back.md) |
| 2 | Fixed | [An XML key without its `>` swallowed half of the value](xml-key-without-its-bracket-swallows-the-value.md) |
| 2 | Fixed | [Scoring with `max_tokens: 0` counted a completion token that nobody got](zero-max-tokens-counts-a-hidden-token.md) |
| 3 | Fixed | [A new driver made saved tokens again while its readers waited](a-new-driver-repeats-saved-tokens.md) |
| 3 | Fixed | [Timing a bare step held people's prompts for up to a second](a-rest-holds-prompts-for-a-second.md) |
| 3 | Fixed | [A `DELETE` whose client has left barred follow-ups for 6 s](abandoned-delete-still-bars-follow-ups.md) |
| 3 | Fixed | [A group added as documented could not be reached by the operator's commands](added-group-unreachable-for-operator-commands.md) |
| 3 | Fixed | [On slow links, aides refused a prompt's last slice](aides-refuse-a-piece-with-its-tail.md) |
| 3 | Fixed | [An idle group blamed a worker's links for good](bad-links-verdict-outlives-the-load.md) |
| 3 | Fixed | [A batch wrote a 409 for a request whose schema's properties were reordered](batch-gives-409-for-an-edited-request.md) |
| 3 | Fixed | [A cancelled batch request could not be sent again](batch-line-sent-again-gets-the-old-cancel.md) |
| 3 | Fixed | [A list larger than a key's limit got "try again" for ever, and used up its rate](batch-over-key-limit-gets-429-for-ever.md) |
| 3 | Fixed | [A batch refuses a body that is nested as deeply as the API allows](batch-refuses-a-body-at-the-limit-of-depth.md) |
| 3 | Fixed | [`moehub bench` cut off its own last cancels](bench-cuts-off-its-own-cancels.md) |
| 3 | Fixed | [`moehub bench --workload` reported violations on a healthy cluster](bench-reports-false-violations.md) |
| 3 | Fixed | [A conversation's cached next turn got 429 behind long prompts](cached-follow-up-gets-429-behind-long-prompts.md) |
| 3 | Fixed | [A call to large experts that was lost behind a hub was repeated only after 5 s](call-lost-behind-a-hub.md) |
| 3 | Fixed | [Two `certify` at once broke the TLS pair, and two `plan --write` lost a change](certify-and-plan-write-race.md) |
| 3 | Fixed | [Every change of model paged with `MoehubLastCopy`](change-of-model-pages-for-the-last-copy.md) |
| 3 | Fixed | [A new certificate authority could not be rolled in](changing-the-authority-cannot-be-rolled.md) |
| 3 | Fixed | [`make chat` died on input that was not UTF-8](chat-dies-on-input-that-is-not-utf8.md) |
| 3 | Fixed | [A test of checkpoints depended on which worker returned first](checkpoint-test-raced-its-workers.md) |
| 3 | Fixed | [The manual said that choice `i` of a list of prompts uses `seed + i`](choices-of-a-prompt-list-share-a-seed.md) |
| 3 | Fixed | [A client that has just hung up in its key's line still uses the rate](client-that-hung-up-uses-its-keys-rate.md) |
| 3 | Fixed | [One call of Codex's `view_image` ended its conversation](codex-conversation-is-lost-after-view-image.md) |
| 3 | Fixed | [Codex's turn failed after 4,096 tokens](codex-turn-fails-after-4096-tokens.md) |
| 3 | Fixed | [With gpt-oss, Codex was refused once its sandbox had changed](codex-with-gpt-oss-is-refused-after-a-change-of-sandbox.md) |
| 3 | Fixed | [Commands that edit the cluster file dropped its comments](commands-drop-the-cluster-files-comments.md) |
| 3 | Fixed | [A new key whose table was commented out in one copy was refused for good](commented-out-new-key-is-dead-for-good.md) |
| 3 | Fixed | [A complete call is broken by a trailing comma](complete-call-is-broken-by-a-trailing-comma.md) |
| 3 | Fixed | [After `moehub erase`, a new request at a coordinator with a slow clock got 404](confirmed-erase-refuses-later-request.md) |
| 3 | Fixed | [A coordinator's death failed the flex requests that waited through a gateway](coordinator-death-fails-flex-requests-waiting-at-gateway.md) |
| 3 | Fixed | [A coordinator's pause of 2 s failed every request that waited at it](coordinator-pause-fails-waiting-flex-requests.md) |
| 3 | Fixed | [A coordinator that was wiped in mid-upgrade marked its lines alone](coordinator-wiped-in-mid-upgrade-marks-its-lines.md) |
| 3 | Fixed | [No spare stood in for a worker that kept dying while it loaded](crash-looping-worker-gets-no-spare.md) |
| 3 | Fixed | [A cursor past the end of a cancelled stream was ignored](cursor-past-cancelled-stream-ignored.md) |
| 3 | Fixed | [A coordinator that is cut off gains time from each jump of its monotonic clock](cut-off-coordinator-gains-time-from-jumps.md) |
| 3 | Fixed | [A coordinator that was cut off with its site kept its readers waiting](cut-off-site-keeps-its-readers.md) |
| 3 | Fixed | [The dated names of OpenAI's web search were refused](dated-names-of-web-search-are-refused.md) |
| 3 | Fixed | [A declaration without a ticket took effect however long it had waited](declaration-without-ticket-has-no-time-limit.md) |
| 3 | Fixed | [A `DELETE` that had erased its stream answered `unavailable`](delete-that-erased-says-unavailable.md) |
| 3 | Fixed | [Every `DELETE` got 503 for 7 s after a group was removed](delete-waits-for-a-removed-group.md) |
| 3 | Fixed | [An attempt from before a 404 gave its key's later retry a 503](denied-attempt-blocks-its-keys-fresh-retry.md) |
| 3 | Fixed | [`deploy` failed on a host that it had set up, unless it ran as root](deploy-could-not-run-from-its-own-hosts.md) |
| 3 | Fixed | [Through a jump host, `deploy` missed sound hosts at random](deploy-missed-hosts-behind-a-jump-host.md) |
| 3 | Fixed | [`deploy` passed a model in `/var/tmp`, which no node could see](deploy-passed-folders-that-the-unit-hides.md) |
| 3 | Fixed | [`deploy` sent the new secrets to a host that had been taken out](deploy-sent-secrets-to-a-removed-host.md) |
| 3 | Fixed | [`deploy --skip` said "Done" while no coordinator served](deploy-with-skip-hid-dead-coordinators.md) |
| 3 | Fixed | [After a change of model, `drain` and `wait` denied that the spares existed](drain-and-wait-deny-spares-after-a-change-of-model.md) |
| 3 | Fixed | [Behind a gateway, a drain still cut off a streamed list](drain-cuts-streamed-list-behind-gateway.md) |
| 3 | Fixed | [A coordinator was called safe to stop while the other two could not reach each other](drain-ignores-cut-between-other-coordinators.md) |
| 3 | Fixed | [`drain` called the last copy safe to stop, beside a frozen worker that had been busy](drain-passes-the-last-copy-beside-a-frozen-busy-worker.md) |
| 3 | Fixed | [The end of an outage could cut the streams that had waited it out](end-of-an-outage-sends-readers-away.md) |
| 3 | Fixed | [Choices that had ended counted against `--max-streams` until their slowest sibling did](ended-choices-keep-their-slots.md) |
| 3 | Fixed | [A stream that ended while the time was unknown was kept until its deadline plus the retention](ending-at-unknown-time-extends-a-streams-life.md) |
| 3 | Fixed | [An endless conversation forgot sources whose text it still held](endless-conversation-forgets-sources-that-it-still-holds.md) |
| 3 | Fixed | [`moehub erase` kept asking a first coordinator whose links are slow](erase-command-sticks-to-slow-first-coordinator.md) |
| 3 | Fixed | [After a group was removed, `moehub erase` failed for a minute](erase-fails-after-group-is-removed.md) |
| 3 | Fixed | [`moehub erase` erased nothing in healthy groups while a higher-numbered one was down](erase-stops-at-first-group-that-is-down.md) |
| 3 | Fixed | [With full caches, the keyed retry of an erased stream got 429 instead of 404](erased-key-retry-gets-429-with-full-caches.md) |
| 3 | Fixed | [The example client did not resume after five minutes of `: computing`](example-client-gives-up-after-a-long-prompt.md) |
| 3 | Fixed | [With full caches, the keyed retry of an expired stream got 429 instead of 404](expired-key-retry-gets-429-with-full-caches.md) |
| 3 | Fixed | [With one coordinator down, an unknown id gave 503](expired-stream-gives-503-while-one-is-down.md) |
| 3 | Fixed | [An expired stream can be read just as a frozen majority wakes](expired-stream-is-read-as-a-frozen-majority-wakes.md) |
| 3 | Fixed | [A reader whose stream expired under it waited past `stall_timeout_s`](expiry-restarts-a-readers-wait.md) |
| 3 | Fixed | [Keyed lists that were finished during an upgrade held up a removal](finished-lists-block-a-removal-after-the-upgrade.md) |
| 3 | Fixed | [A gateway's first keyed request waited its turn, and was sent to the back](first-keyed-request-loses-its-turn.md) |
| 3 | Fixed | [After 0.12.0 removed a group, the first upgraded coordinator refused keyed requests for 5 s](first-upgraded-coordinator-refuses-keys-for-5-s.md) |
| 3 | Fixed | [When flex streams paused for people, a gateway failed the flex requests that waited](flex-pause-fails-flex-requests-waiting-at-gateway.md) |
| 3 | Fixed | [Flex requests waited in silence while their group could compute nothing](flex-waits-in-a-line-that-cannot-move.md) |
| 3 | Fixed | [Flex requests waited on in a group that computed nothing](flex-waits-on-in-a-stalled-group.md) |
| 3 | Fixed | [A worker whose folder failed at its start never erased its checkpoints](folder-that-fails-at-a-start-is-never-erased.md) |
| 3 | Fixed | [A follow-up got 503 for a silent group that it did not read](follow-up-gets-503-for-a-silent-group-that-it-does-not-read.md) |
| 3 | Fixed | [A short follow-up of a truncated response got 400](follow-up-of-a-truncated-response-gets-400.md) |
| 3 | Fixed | [After `moehub erase`, a follow-up of responses in two groups got 503 if their clocks differed](follow-up-of-two-groups-gets-503-after-erase-with-skew.md) |
| 3 | Fixed | [Forcing a function also allowed a namespace's tool of that name](forced-call-may-be-of-a-namespaces-tool.md) |
| 3 | Fixed | [Forced custom tools were translated on the threads for short requests](forced-custom-tools-hold-up-other-keys-short-requests.md) |
| 3 | Fixed | [Gossip that was on its way undid `group forget`](forget-is-undone-by-late-gossip.md) |
| 3 | Fixed | [After its links were reset together, a gateway left readers behind](forgotten-readers-after-links-reset.md) |
| 3 | Fixed | [A `format` beside a `pattern` was dropped](format-beside-a-pattern-is-silently-dropped.md) |
| 3 | Fixed | [A fresh checkout could not download a model](fresh-checkout-cannot-download-models.md) |
| 3 | Fixed | [A coordinator that wakes counts old prompts as new, and keys under their rate get 429](frozen-counter-charges-old-prompts-again.md) |
| 3 | Fixed | [A coordinator with a full disk made workers drop the rows of kept streams](full-disk-coordinator-makes-workers-drop-kept-prefixes.md) |
| 3 | Fixed | [Workers with room for exactly two copies did not restore a part that had lost its last](full-workers-do-not-restore-a-lost-part.md) |
| 3 | Fixed | [Four gaps that rewriting the request path showed](gaps-that-the-request-stages-showed.md) |
| 3 | Fixed | [A draining gateway dropped a request whose body was still arriving](gateway-drops-a-request-that-is-arriving-at-sigterm.md) |
| 3 | Fixed | [A gateway gave 429 while two coordinators were idle](gateway-gives-429-while-other-coordinators-are-idle.md) |
| 3 | Fixed | [Only its own log showed that a gateway ignored the cluster file](gateway-ignores-the-cluster-file-unseen.md) |
| 3 | Fixed | [A gateway left two slow coordinators for a dead one, and gave 503](gateway-leaves-slow-coordinators-for-a-dead-one.md) |
| 3 | Fixed | [A gateway moved a slow model's stream at every token](gateway-moves-a-slow-models-stream-at-every-token.md) |
| 3 | Fixed | [A gateway preferred a stale `gateway-secret` to the cluster's new secret](gateway-prefers-stale-secret.md) |
| 3 | Fixed | [A gateway with a right clock took one coordinator's wrong one](gateway-with-right-clock-takes-a-coordinators-wrong-one.md) |
| 3 | Fixed | [A gateway with a wrong clock saved its own time as each stream's `created`](gateway-with-wrong-clock-dates-streams.md) |
| 3 | Fixed | [A blank line between GLM's arguments swallowed the next one](glm-blank-line-swallows-the-next-argument.md) |
| 3 | Fixed | [GLM's history dropped arguments that were not strict JSON](glm-history-drops-arguments-that-are-not-json.md) |
| 3 | Fixed | [gpt-oss could be imported without `<|call|>` as an end token](gpt-oss-imports-without-its-call-as-an-end-token.md) |
| 3 | Fixed | [A marker inside a gpt-oss body shifted a response's logprobs](gpt-oss-marker-in-a-body-shifts-logprobs.md) |
| 3 | Fixed | [gpt-oss refused a tool whose `enum` had a default, and blamed `messages`](gpt-oss-refuses-a-tool-whose-enum-has-a-default.md) |
| 3 | Fixed | [`group switch` left aliases behind if a model's path was spelt in two ways](group-commands-tell-folders-apart-by-spelling.md) |
| 3 | Fixed | [With many keys, the hand-over of usage outgrew the body limit](hand-over-of-usage-outgrows-the-body-limit.md) |
| 3 | Fixed | [Behind the example HAProxy file, nothing could be read or erased while new requests were refused](haproxy-blocks-erase-and-read-without-workers.md) |
| 3 | Fixed | [The example HAProxy file's errors lacked the documented fields](haproxy-errors-lack-documented-fields.md) |
| 3 | Fixed | [A key got one stream too many when its counter died](heir-of-a-counter-grants-too-soon.md) |
| 3 | Fixed | [Background follow-ups that got 503 keep their key's slots](held-follow-ups-take-a-keys-slots.md) |
| 3 | Fixed | [A request that a gateway held got 503 although another group had found room](held-request-uses-up-its-moves.md) |
| 3 | Fixed | [A log that was held up dropped the erasures that a restore needs](held-up-log-drops-erasures.md) |
| 3 | Fixed | [An idle cluster refused a long streamed list on every try](idle-cluster-never-serves-a-long-list.md) |
| 3 | Fixed | [The test of an idle cluster measured the host](idle-test-measures-the-host.md) |
| 3 | Fixed | [An import blamed a key that the checkpoint does not have](import-blames-a-key-that-the-checkpoint-lacks.md) |
| 3 | Fixed | [`import` refused a template for a macro that no chat calls](import-refuses-template-for-a-macro-it-never-calls.md) |
| 3 | Fixed | [The test of a group's upgrade in step stopped its workers the slow way](in-step-upgrade-test-stopped-workers-the-slow-way.md) |
| 3 | Fixed | [`moehub init` took an inventory's heading for a host](init-takes-a-heading-for-a-host.md) |
| 3 | Fixed | [`/input_items` left out a message's calls and reasoning](input-items-leave-out-a-messages-calls-and-reasoning.md) |
| 3 | Fixed | [Jitter on all links alike made a laggard of a sound holder](jitter-makes-a-laggard.md) |
| 3 | Fixed | [With a user's key, `key add` gave away a former name with no warning](key-add-with-users-key-reuses-name-silently.md) |
| 3 | Fixed | [Commands reported success when their output was lost](key-is-lost-when-output-fails.md) |
| 3 | Fixed | [A key's limits held on each node, not in the cluster](key-limits-are-for-each-node.md) |
| 3 | Fixed | [Keys' limits doubled at a node that had missed a `group add`](key-limits-double-at-node-that-lacks-the-group.md) |
| 3 | Fixed | [A key that was renamed by hand under 0.12.0 was revoked after the upgrade](key-renamed-by-hand-dies-at-the-upgrade.md) |
| 3 | Fixed | [After an upgrade and a change of model, the key of a stream that 0.7.0 erased starts a new one](key-that-0-7-0-erased-runs-again-under-another-model.md) |
| 3 | Fixed | [A keyed retry with several choices kept streams computing past `--max-streams`](keyed-list-retry-escapes-max-streams.md) |
| 3 | Fixed | [A keyed list's retry with another `priority` or `user` got 409](keyed-list-retry-gets-409.md) |
| 3 | Fixed | [A keyed list's retry did not name its saved choices](keyed-list-retry-hides-saved-choices.md) |
| 3 | Fixed | [A keyed list that was retried with another `cache_salt` ran twice](keyed-list-with-another-salt-runs-twice.md) |
| 3 | Fixed | [The retries of an abandoned keyed request got 503 in a roll from 0.13.0](keyed-requests-get-503-in-a-roll.md) |
| 3 | Fixed | [After a change of model, keyed requests got 503 for a missing group that never held a key](keyed-requests-wait-for-group-that-never-held-keys.md) |
| 3 | Fixed | [A keyed request that a draining coordinator refused waited 28 s at the next one](keyed-retry-after-a-drain-waits-28-s.md) |
| 3 | Fixed | [After `group switch`, a keyed retry got 400 if the new model would not take the request](keyed-retry-is-parsed-by-the-new-model.md) |
| 3 | Fixed | [A keyed retry at a coordinator that lacked the stream moved its deadline](keyed-retry-moves-deadline.md) |
| 3 | Fixed | [A keys file with `[key.NAME]` or `[[keys]]` was read as having no keys](keys-in-wrong-table-read-as-none.md) |
| 3 | Fixed | [A `certify` that was killed between its two files refused to run again](killed-certify-cannot-be-run-again.md) |
| 3 | Fixed | [A killed import's drafts stayed after the rerun](killed-import-leaves-its-drafts.md) |
| 3 | Fixed | [A healthy cluster could give `stalled` when `threads` or `speed` was overstated](known-17-overstated-speed-gives-stalled.md) |
| 3 | Fixed | [A coordinator that was cut off only from its peers kept its readers for 30 s](known-18-cut-off-from-peers-keeps-readers.md) |
| 3 | Fixed | [A lagging coordinator refused a conversation that had passed through a dead group](lagging-coordinator-waits-for-a-needless-mark.md) |
| 3 | Fixed | [A worker with lagging links kept getting streams back](lagging-worker-keeps-getting-streams-back.md) |
| 3 | Fixed | [With a large `keep_alive_s`, a relayed reader could get `stalled` during a replay that was getting on](large-keep-alive-gives-false-stalled.md) |
| 3 | Fixed | [A worker with several spans kept too little room for the long request that was first in line](large-request-starved-with-several-spans.md) |
| 3 | Fixed | [A reader that was behind got no byte and no error while a majority answered late](late-majority-pauses-reader-for-ever.md) |
| 3 | Fixed | [Workers that started one by one could leave a span with one copy for good](late-workers-leave-a-span-with-one-copy.md) |
| 3 | Fixed | [With full caches, later requests overtook a long one until it got 429](later-requests-overtake-one-waiting-for-room.md) |
| 3 | Fixed | [With full caches, a key that ran nothing got 429 at an idle coordinator](light-key-starves-at-idle-coordinator.md) |
| 3 | Fixed | [A limited key's unread background stream held up its coordinator's drain](limited-keys-background-stream-blocks-drain.md) |
| 3 | Fixed | [A limited key's resumed stream computed for twice `reader_grace_s` after its reader had left](limited-keys-resumed-stream-computes-twice-the-grace.md) |
| 3 | Fixed | [A link never changed its AES-GCM key](link-never-changes-its-key.md) |
| 3 | Fixed | [A list that might be charged was told only `unavailable`](list-that-may-be-charged-says-unavailable.md) |
| 3 | Fixed | [A reasoning model's conversation ended for good in a 413](long-chain-of-a-reasoning-model-ends-in-413.md) |
| 3 | Fixed | [`--max-streams` was escaped by hanging up and polling](max-streams-bypassed-by-polling.md) |
| 3 | Fixed | [`--max-streams` was still escaped by resuming and hanging up](max-streams-escaped-by-polling-the-resume-route.md) |
| 3 | Fixed | [`--max-streams` refused a client that was within its limit](max-streams-refuses-sequential-client.md) |
| 3 | Fixed | [The steps for changing the model called `machine` by ssh](model-change-calls-racks-by-ssh.md) |
| 3 | Fixed | [Each stream that moved made a team in step wait longer for the next](moves-lengthen-the-wait-between-rounds.md) |
| 3 | Fixed | [`multipleOf: 999` with a bound was refused as too large](multiple-under-1000-with-a-bound-is-too-large.md) |
| 3 | Fixed | [Another test's namespace kept a test's disk mounted](namespace-keeps-a-tests-disk-mounted.md) |
| 3 | Fixed | [Making a plain added token an end token makes finished streams `wrong_model`](new-end-token-makes-same-tokenizer-wrong-model.md) |
| 3 | Fixed | [After `moehub erase`, a group whose clocks were ahead refused follow-ups of new responses](new-follow-ups-get-503-after-erase-with-skewed-group.md) |
| 3 | Fixed | [New keys got 409 for longer than the manual said, after an upgrade and a change of model](new-keys-get-409-after-the-advised-wait.md) |
| 3 | Fixed | [`plan --write` with a new layout overwrote the operator's `hub_lanes`](new-layout-overwrites-hub-lanes.md) |
| 3 | Fixed | [No program started under ThreadSanitizer](nothing-starts-under-thread-sanitizer.md) |
| 3 | Fixed | [A null in `chat_template_kwargs` turned GLM's reasoning off](null-template-variable-turns-glms-reasoning-off.md) |
| 3 | Fixed | [An operator's numbered log file in the records folder made a coordinator repair its store for ever](numbered-log-file-makes-repair-loop-for-ever.md) |
| 3 | Fixed | [An open object with `"properties": {}` could only be empty](object-with-empty-properties-is-always-empty.md) |
| 3 | Fixed | [Counts that 0.9.0 had restored were added again](old-backup-is-counted-twice.md) |
| 3 | Fixed | [An old model folder refused harmless chats if its template refuses an empty turn](old-folder-check-empties-assistant-turns.md) |
| 3 | Fixed | [An old model folder refused the model's own `reasoning_content`](old-folder-refuses-assistants-reasoning-content.md) |
| 3 | Fixed | [Drives that a coordinator had lost long ago delayed its takeover by seconds](old-losses-delay-a-takeover.md) |
| 3 | Fixed | [A name that only an old usage file knew was free just after the upgrade](old-name-was-free-until-its-usage-was-imported.md) |
| 3 | Fixed | [One key's large request kept other keys' small ones out of `max_readers_mib`](one-large-request-takes-all-readers-room.md) |
| 3 | Fixed | [One read error made a node ignore an edit of the cluster file](one-read-error-drops-an-edit-of-the-cluster-file.md) |
| 3 | Fixed | [One coordinator with a delay of a second gave limited keys 503 at the others](one-slow-coordinator-gives-limited-keys-503.md) |
| 3 | Fixed | [One slow disk of three delayed cancels by seconds](one-slow-disk-delays-cancels.md) |
| 3 | Fixed | [`moehub erase` and `drain` failed while the first coordinator was cut off](operator-commands-fail-while-first-coordinator-is-cut-off.md) |
| 3 | Fixed | [In an outage, commands tried the secret only if the node listed the admin's key](outage-commands-never-try-the-secret.md) |
| 3 | Fixed | [A node's own look-up of a refused request sent the client's retry to the back of the queue](own-lookup-sends-keyed-retry-to-back-of-queue.md) |
| 3 | Fixed | [A coordinator that was paused beside a wrong clock stayed late for every deadline](paused-coordinator-lags-beside-a-wrong-clock.md) |
| 3 | Fixed | [Paused flex prompts that shared a start got `stalled`](paused-flex-prompts-with-a-shared-start-get-stalled.md) |
| 3 | Fixed | [A comment said that a paused peer's link is safe, but it breaks once the peer's socket is full](paused-peers-link-breaks.md) |
| 3 | Fixed | [A reader that had been paused got more tokens long after their erasure](paused-reader-gets-tokens-after-an-erasure.md) |
| 3 | Fixed | [A percent-encoded `$ref` pointed to nothing](percent-encoded-ref-points-to-nothing.md) |
| 3 | Fixed | [A prompt waited until another span's streams had ended](piece-starved-by-another-span.md) |
| 3 | Fixed | [`plan --write --layout` left the cut open](plan-write-leaves-the-cut-open.md) |
| 3 | Fixed | [The planner kept one stage for a few streams on slow links](planner-keeps-one-stage-on-slow-links.md) |
| 3 | Fixed | [Polls got 503 while they waited for tokens that only a dead coordinator had held](poll-waits-for-tokens-that-are-gone.md) |
| 3 | Fixed | [A polled response lacked tokens that a client already had](polled-response-lacks-delivered-tokens.md) |
| 3 | Fixed | [A prefix expired while it was in use](prefix-in-use-expires.md) |
| 3 | Fixed | [A spare's preflight failed good links if it began a little late](preflight-fails-late-spare.md) |
| 3 | Fixed | [`preflight` passed a coordinator that could not start](preflight-passes-a-node-that-cannot-start.md) |
| 3 | Fixed | [Preflight passed a worker with no weights, and a certificate that clients refuse](preflight-passes-missing-weights-and-wrong-certificate.md) |
| 3 | Fixed | [A prompt that filled the context could not be scored](prompt-that-fills-the-context-cannot-be-scored.md) |
| 3 | Fixed | [The count of computed prompt positions missed whole pieces](prompt-tokens-metric-misses-pieces.md) |
| 3 | Fixed | [A prompt waited 5 s for the shared start of a request that never began](prompt-waits-for-a-request-that-never-starts.md) |
| 3 | Fixed | [A prompt that shared its start with another got `stalled` in a queue that moved](prompts-that-share-a-start-get-stalled-in-a-moving-queue.md) |
| 3 | Fixed | [The manual's `push` reached no IPv6 host](push-reaches-no-ipv6-host.md) |
| 3 | Fixed | [The manual's `push` skipped linked files, and counted the host as updated](push-skips-linked-files-and-succeeds.md) |
| 3 | Fixed | [Replays that queued at one runner paused for seconds, and could end in `stalled`](queued-replays-stall.md) |
| 3 | Fixed | [A read while the clocks disagreed blocked a stream's retry and `DELETE`](read-at-unknown-time-blocks-retry-and-delete.md) |
| 3 | Fixed | [A read beside a keyed request makes both get 503](read-beside-keyed-post-gives-both-503.md) |
| 3 | Fixed | [A reader that was behind on an expired follow-up outlasted `follow_ups=erase`](reader-of-expired-follow-up-outlasts-erasure.md) |
| 3 | Fixed | [Reads of unknown ids used up the room that `DELETE` needs](reads-of-unknown-ids-block-deletes.md) |
| 3 | Fixed | [`reasoning_effort: max` was refused](reasoning-effort-max-is-refused.md) |
| 3 | Fixed | [The simulator's recovery drill took a barred follow-up for a lost one](recovery-drill-leaves-a-deletes-bar-standing.md) |
| 3 | Fixed | [The recovery drill took a 503 for a lost erasure](recovery-drill-takes-a-503-for-a-loss.md) |
| 3 | Fixed | [A refused call to large experts was repeated only after 5 s](refused-call-waits-five-seconds.md) |
| 3 | Fixed | [A refused `DELETE` bars follow-ups for 6 s](refused-delete-bars-follow-ups-for-6-s.md) |
| 3 | Fixed | [Resumes that got a 400 kept more streams computing than `--max-streams` allows](refused-resumes-compute-past-max-streams.md) |
| 3 | Fixed | [A streamed list that got 429 was charged in full, and left saved streams whose ids nobody knew](refused-streamed-list-is-charged.md) |
| 3 | Fixed | [A gateway could make a relay remember any number of addresses](relay-remembers-every-address.md) |
| 3 | Fixed | [A repair deleted everything else on the disk that `records` linked to](repair-deletes-operators-files-beside-records.md) |
| 3 | Fixed | [A request that was sent back or moved lost its turn, and could queue for 10 s again](request-that-is-sent-again-queues-anew.md) |
| 3 | Fixed | [A request that had left its key's line was still granted a slot](request-that-left-the-line-is-granted.md) |
| 3 | Fixed | [A retry was refused while its first attempt was about to be saved](request-that-only-joins-ignores-a-claim.md) |
| 3 | Fixed | [A request without a key went round an overloaded group for over a minute](request-without-a-key-goes-round-twice.md) |
| 3 | Fixed | [With `instructions`, a response dropped a `name` that would have changed the prompt](response-drops-name-after-instructions.md) |
| 3 | Fixed | [A response refused a message's `name` that its template never read](response-refuses-name-that-template-never-reads.md) |
| 3 | Fixed | [In a full group, a ragged return of workers left both copies of a part in one rack](restarted-workers-leave-both-copies-in-one-rack.md) |
| 3 | Fixed | [A worker that had restarted twice was waited for as if its host were busy](restarts-pass-for-a-busy-host.md) |
| 3 | Fixed | [A restore as root locked the service out of its store](restore-as-root-locks-the-service-out-of-its-store.md) |
| 3 | Fixed | [A store without its log and `WITNESS` passed for whole](restore-check-calls-a-backup-without-its-log-whole.md) |
| 3 | Fixed | [`moehub restore` took another group's backup as this coordinator's](restore-check-passes-another-groups-backup.md) |
| 3 | Fixed | [A restore closed a group that had been opened after its backup](restore-closes-a-group-that-is-in-service.md) |
| 3 | Fixed | [A restore that 0.13.0 finishes leaves a folder that does not start](restore-finished-by-0-13-leaves-backups-that-are-refused.md) |
| 3 | Fixed | [A restore undid a `DELETE` of a stream that had expired](restore-undoes-delete-of-expired-stream.md) |
| 3 | Fixed | [With one host dead, the manual's restore stopped the live coordinators and then gave up](restore-with-a-dead-host-stops-the-others.md) |
| 3 | Fixed | [After `moehub erase` and a restore, the key of an erased stream ran again](restored-erase-command-lets-keyed-retry-run-again.md) |
| 3 | Fixed | [A restored group whose file lacks a running group refuses everybody, and blames its disks](restored-group-never-asks-a-group-that-its-file-lacks.md) |
| 3 | Fixed | [After a 404, a keyed retry beside a slow clock got `outcome_unknown` for 6 s](retry-after-404-refused-with-slow-clock.md) |
| 3 | Fixed | [After a restart and `declare-lost`, a 404 makes its key's retry get 503](retry-after-a-404-gets-503-with-a-peer-declared-lost.md) |
| 3 | Fixed | [After a switch, a keyed retry waits for the slot that its own stream holds](retry-after-a-switch-waits-for-its-own-streams-slot.md) |
| 3 | Fixed | [A keyed retry got 409 as a group was removed](retry-gets-409-as-a-group-is-removed.md) |
| 3 | Fixed | [A keyed request runs again after it was read and erased](retry-runs-after-its-shown-attempt-was-erased.md) |
| 3 | Fixed | [A forgotten group that returned showed erased streams through the other groups](returning-forgotten-group-shows-erased-streams-through-other-groups.md) |
| 3 | Fixed | [A revoked key worked at a node that had just woken from a suspension](revoked-key-works-after-a-suspension.md) |
| 3 | Fixed | [A revoked key worked for a moment at each start of a coordinator with an old keys file](revoked-key-works-at-each-start-of-a-stale-coordinator.md) |
| 3 | Fixed | [A revoked key's usage was listed under a hash](revoked-keys-usage-loses-its-name.md) |
| 3 | Fixed | [The rolling loop left out spares and all groups but one](rolling-loop-skips-other-groups-and-spares.md) |
| 3 | Fixed | [A keyed list's retry with another `cache_salt` does not name its saved choices](salted-retry-of-a-list-still-hides-saved-choices.md) |
| 3 | Fixed | [A retry with a schema and another `cache_salt` runs twice after the upgrade](salted-retry-with-a-schema-runs-twice-after-an-upgrade.md) |
| 3 | Fixed | [A saved token outside the vocabulary stopped the coordinator that resumed it](saved-token-outside-vocabulary-aborts-hub.md) |
| 3 | Fixed | [A scored prompt outran the output head](scored-prompt-outruns-the-head.md) |
| 3 | Fixed | [Scored prompts got `stalled` while they queued for a split head](scored-prompts-stall-behind-a-split-head.md) |
| 3 | Fixed | [After a 503, the stock SDK sent an unstreamed background chat again, so two streams ran](sdk-repeats-background-chat-after-503.md) |
| 3 | Fixed | [Nodes that shared a disk fetched past its reserve](shared-disk-fetched-past-its-reserve.md) |
| 3 | Fixed | [Short replays stayed at the last runner after the others had come back](short-replays-stay-at-the-last-runner.md) |
| 3 | Fixed | [The simulator blamed a key's second stream for a step of its first](simulator-blames-a-keys-second-stream.md) |
| 3 | Fixed | [The simulator missed two planted bugs](simulator-misses-two-planted-bugs.md) |
| 3 | Fixed | [A worker with a slow disk computed its saved rows again](slow-disk-loses-its-checkpoints-at-a-start.md) |
| 3 | Fixed | [Requests that piled up behind a slow write all went into one commit](slow-disk-makes-commit-of-any-size.md) |
| 3 | Fixed | [Tokens that a slow link held up reached a reader after their erasure](slow-link-delivers-tokens-after-an-erasure.md) |
| 3 | Fixed | [A runner's slow links were found one after another](slow-links-of-a-runner-are-found-one-by-one.md) |
| 3 | Fixed | [A slow peer turned 404 into 503](slow-peer-turns-404-into-503.md) |
| 3 | Fixed | [A reader that was behind could get erased text for two seconds](slow-reader-outlasts-an-erasure.md) |
| 3 | Fixed | [`multipleOf: 1000`, or two URLs, was too large](small-schemas-are-refused-as-too-large.md) |
| 3 | Fixed | [A sound draft is left out at a restart long after a peer's return](sound-draft-is-left-out-long-after-a-peer-returns.md) |
| 3 | Fixed | [A sound worker stayed blamed after its rival was convicted](sound-worker-stays-blamed-after-a-dispute.md) |
| 3 | Fixed | [An idle group with few planned streams and no queue refused flex requests for good](spare-flex-place-rounded-away.md) |
| 3 | Fixed | [A spare in a holder's rack was never given back](spare-in-a-holders-rack-is-never-given-back.md) |
| 3 | Fixed | [A group with fewer machines than `min_copies` never gave a spare back](spare-never-given-back-with-fewer-racks-than-copies.md) |
| 3 | Fixed | [A full group with `min_copies = 1` never gave a spare back](spare-never-given-back-with-min-copies-1.md) |
| 3 | Fixed | [A group with full workers never gave a spare back](spare-never-given-back.md) |
| 3 | Fixed | [A spare stayed claimed by a group that had been removed](spare-stays-with-removed-group.md) |
| 3 | Fixed | [After a stall, a background stream no longer counted against `--max-streams`](stall-frees-background-streams-slot.md) |
| 3 | Fixed | [A coordinator that had just started gave a gateway's limited key 503](starting-counter-refuses-a-gateways-key.md) |
| 3 | Fixed | [The status did not notice cluster files that differed in their nodes](status-misses-cluster-files-with-other-nodes.md) |
| 3 | Fixed | [The status omitted a worker that got no streams](status-omits-a-worker-that-gets-no-streams.md) |
| 3 | Fixed | [`moehub status` says "serving" while a new cluster refuses every key](status-says-serving-while-new-cluster-refuses-every-key.md) |
| 3 | Fixed | [A runner that began to lag a little paused its streams for seconds](step-stays-at-a-runner-that-lags-a-little.md) |
| 3 | Fixed | [A coordinator that drained after SIGTERM no longer read the cluster file](stopping-coordinator-ignores-cluster-file.md) |
| 3 | Fixed | [A stream paused for seconds at a lagging runner that alone had its last rows](stream-stays-at-a-laggard-for-its-rows.md) |
| 3 | Fixed | [A stream with two versions kept its slot while it waited for an absent disk](stream-with-two-versions-keeps-its-slot.md) |
| 3 | Fixed | [`strict` beside `function` was ignored](strict-beside-function-is-ignored.md) |
| 3 | Fixed | [A store's test measured the free room before a compaction's old files had gone](test-measures-room-before-old-files-go.md) |
| 3 | Fixed | [The tests kept 11 GB of each of their last three runs, and filled CI's disk](tests-fill-the-disk.md) |
| 3 | Fixed | [An agent's truncated loop slowed with every turn](truncated-agent-loop-slows-with-every-turn.md) |
| 3 | Fixed | [`truncation: auto` dropped nothing in an agent's loop](truncation-auto-fails-in-an-agent-loop.md) |
| 3 | Fixed | [Turning on TLS could not be rolled as the manual said](turning-on-tls-cannot-be-rolled.md) |
| 3 | Fixed | [Two namespaced or custom tools with one name were accepted](two-tools-with-one-name-are-accepted.md) |
| 3 | Fixed | [Two local clusters could keep the same port](two-ups-keep-the-same-port.md) |
| 3 | Fixed | [A gateway's 503 blamed the keys file of a coordinator that had only restarted](unconfirmed-keys-are-blamed-on-the-keys-file.md) |
| 3 | Fixed | [A result without a name took the call of a later result that had one](unnamed-result-takes-a-named-results-call.md) |
| 3 | Fixed | [A coordinator that could not read its keys file raised no alert for it, and counted as in service](unreadable-keys-file-raises-no-alert.md) |
| 3 | Fixed | [A `store: false` batch got 404 on its eleventh run with one output](unstored-batch-gets-404-on-its-eleventh-run.md) |
| 3 | Fixed | [Kernels that had never run on their hardware were the default](untried-kernels-were-the-default.md) |
| 3 | Fixed | [An interrupted `moehub erase` made an acknowledged stream unreadable for 49 s](unused-cut-off-keeps-acknowledged-request-out.md) |
| 3 | Fixed | [`moehub up --keys` failed once `api-key` had been deleted](up-keys-fails-once-key-is-deleted.md) |
| 3 | Fixed | [`moehub up` refused a small cluster that 0.9.0 had run](up-refuses-a-preset-that-used-to-fit.md) |
| 3 | Fixed | [`up --model` refused some layouts instead of planning fewer streams](up-refuses-layout-instead-of-planning-fewer-streams.md) |
| 3 | Fixed | [`moehub up` saved an option with which the folder could not start](up-saves-option-that-cannot-start.md) |
| 3 | Fixed | [`moehub up --set model=OTHER` changed a folder's model, and never became ready](up-set-model-bypasses-refusal.md) |
| 3 | Fixed | [The upgrade's first step linked to a backup that 0.7.0 cannot take](upgrade-backup-step-cannot-be-followed.md) |
| 3 | Fixed | [An urgent prompt starved behind a less urgent one with the same start](urgent-prompt-waits-for-a-later-prioritys-shared-start.md) |
| 3 | Fixed | [With `--url`, commands ignored the cluster file's authority](url-hides-the-cluster-files-authority.md) |
| 3 | Fixed | [A URL with a `pattern` and a `maxLength` is too large](url-with-pattern-and-length-is-now-too-large.md) |
| 3 | Fixed | [Usage counts could be missed, doubled or lost](usage-is-lost-in-a-crash.md) |
| 3 | Fixed | [A runner's wait between rounds depends on where caches were allocated](wait-between-rounds-depends-on-addresses.md) |
| 3 | Fixed | [A stream that waited in line was told `: computing` all through an outage](wait-for-room-hides-an-outage.md) |
| 3 | Fixed | [A flex list that waited in line stayed with the old model](waiting-flex-list-stays-with-the-old-model.md) |
| 3 | Fixed | [A request's separate waits could add up to silence](waits-add-up-to-silence.md) |
| 3 | Fixed | [A withdrawn choice could be freed while it asked for a grace](withdrawn-choice-is-freed-while-it-asks-for-a-grace.md) |
| 3 | Fixed | [A gateway that had been frozen sent a whole answer 6 s after its `DELETE`](woken-gateway-sends-erased-answer.md) |
| 3 | Fixed | [`moehub worker add` took HOST:PORT for an IPv6 address](worker-add-takes-a-host-with-a-port.md) |
| 3 | Fixed | [A worker whose checkpoint disk hung did not stop](worker-with-hung-disk-never-exits.md) |
| 3 | Fixed | [Workers on one machine pinned their threads to the same cores](workers-pin-themselves-to-the-same-cores.md) |
| 3 | Fixed | [Workers that gave up the span never ran it again](workers-stay-out-of-their-team.md) |
