# The journal

Each file records one design decision: the problem, the options that were tried, their numbers, and what went wrong. A file tells
of the code as it was then, and some classes have [since been renamed](modules-and-names.md). For Muster as it is now, read [the manual](../README.md).

Start with [what "complete" means](definition-of-complete.md), [the sizes of quorums](quorum-sizes.md), [why 0.1 collapsed](collapse.md) and
[record version 2](record-version-2.md).

[bugs/](bugs) has a short file for each bug, open or fixed. The files named `changed-tests` list every test that a redesign replaced, and why.

## Promises and proofs

[tests-of-the-promises](tests-of-the-promises.md), [warnings-that-look-like-faults](warnings-that-look-like-faults.md), [ending-long-confirmations](ending-long-confirmations.md),
[definition-of-complete](definition-of-complete.md), [quorum-sizes](quorum-sizes.md), [two-level-tree](two-level-tree.md), [proof-encoding](proof-encoding.md),
[what-a-hub-lists](what-a-hub-lists.md), [complete-beside-a-backlog](complete-beside-a-backlog.md), [trial-of-backlogs-and-memory](trial-of-backlogs-and-memory.md), [signature-rule](signature-rule.md), [confirmations](confirmations.md),
[patches-and-short-proofs](patches-and-short-proofs.md), [reads-that-went-back](reads-that-went-back.md), [short-decisions](short-decisions.md), [mirrors](mirrors.md), [pouches](pouches.md), [trial-of-mirrors-and-pouches](trial-of-mirrors-and-pouches.md), [desk](desk.md), [silent-units](silent-units.md),
[contradictions-in-the-manual](contradictions-in-the-manual.md), [audit-memory](audit-memory.md), [what-a-liar-can-cost](what-a-liar-can-cost.md)

## The roster, lost disks and forks

[release-level-0.5](release-level-0.5.md), [level-0.5.1](level-0.5.1.md),
[administration](administration.md), [invitations](invitations.md), [trial-of-installing-keys-and-the-desk](trial-of-installing-keys-and-the-desk.md), [installing](installing.md), [replacing-the-authority](replacing-the-authority.md),
[guards-of-the-roster](guards-of-the-roster.md), [what-a-recovery-keeps](what-a-recovery-keeps.md), [interim-roster](interim-roster.md), [trial-of-recovery-and-guards](trial-of-recovery-and-guards.md), [hand-over](hand-over.md), [hand-over-of-shares](hand-over-of-shares.md), [forced-changes](forced-changes.md), [roster-exchange](roster-exchange.md),
[late-loss-notices](late-loss-notices.md), [forked-logs](forked-logs.md), [lost-cut-offs](lost-cut-offs.md), [beyond-a-gap](beyond-a-gap.md),
[trial-of-runbooks-and-restores](trial-of-runbooks-and-restores.md), [upgrading](upgrading.md), [rolling-upgrade](rolling-upgrade.md), [what-earlier-releases-left](what-earlier-releases-left.md)

## Values and doubts

[third-query-version](third-query-version.md), [fourth-query-version](fourth-query-version.md),
[record-version-2](record-version-2.md), [record-versions-at-units](record-versions-at-units.md), [doubts](doubts.md),
[second-rules-of-doubt](second-rules-of-doubt.md), [doubts-for-old-readers](doubts-for-old-readers.md), [query-version-2](query-version-2.md), [pending-records](pending-records.md), [counts](counts.md), [unseen-adds](unseen-adds.md),
[time-of-a-count](time-of-a-count.md), [age-of-a-sum](age-of-a-sum.md), [what-a-correction-saw](what-a-correction-saw.md), [copies](copies.md),
[look-alike-names](look-alike-names.md), [fold-tables](fold-tables.md)

## Importing

[cells-as-they-are-shown](cells-as-they-are-shown.md),
[accepting-changes](accepting-changes.md), [one-comparison](one-comparison.md),
[sheets](sheets.md), [imports-and-the-log](imports-and-the-log.md), [repeated-imports](repeated-imports.md), [rows-with-no-name](rows-with-no-name.md),
[asking-about-files](asking-about-files.md), [quotes-and-totals](quotes-and-totals.md), [workbooks](workbooks.md), [second-trial-of-depot-work](second-trial-of-depot-work.md), [a-smaller-importer](a-smaller-importer.md), [import-speed](import-speed.md), [what-limits-one-log](what-limits-one-log.md)

## Units and decisions

[refs-and-their-spellings](refs-and-their-spellings.md), [summing-plain-additions](summing-plain-additions.md),
[what-an-override-waives](what-an-override-waives.md), [all-that-an-override-has-seen](all-that-an-override-has-seen.md), [trial-of-overrides-and-cancellations](trial-of-overrides-and-cancellations.md), [knowing-of-a-cut](knowing-of-a-cut.md), [dispatch-on-bad-links](dispatch-on-bad-links.md), [auditing-a-period](auditing-a-period.md),
[held-needs-evidence](held-needs-evidence.md), [trial-of-a-day-at-the-depot](trial-of-a-day-at-the-depot.md),
[outbox](outbox.md), [outbox-recovery](outbox-recovery.md), [unit-backup](unit-backup.md), [settling-a-unit](settling-a-unit.md),
[other-copies](other-copies.md), [a-unit-reads-its-own-log](a-unit-reads-its-own-log.md), [what-a-writer-is-told](what-a-writer-is-told.md), [read-then-write](read-then-write.md), [what-a-go-rests-on](what-a-go-rests-on.md),
[requirements-on-contested-keys](requirements-on-contested-keys.md), [phones](phones.md), [phones-contest-keys](phones-contest-keys.md), [notes-from-the-log](notes-from-the-log.md)

## Reading

[room-for-answers](room-for-answers.md),
[console-and-decide](console-and-decide.md), [reading-by-one-release](reading-by-one-release.md),
[query-index](query-index.md), [bounded-reads](bounded-reads.md), [bounds-on-readers](bounds-on-readers.md), [questions](questions.md),
[question-speed](question-speed.md), [following-changes](following-changes.md), [what-followers-cost](what-followers-cost.md), [whole-tables](whole-tables.md),
[reading-from-exports](reading-from-exports.md), [wide-reads](wide-reads.md), [rent-or-buy-a-table](rent-or-buy-a-table.md), [moving-readers](moving-readers.md), [console](console.md)

## Access and privacy

[masking-origins](masking-origins.md),
[cluster-tokens](cluster-tokens.md), [tokens-for-kinds](tokens-for-kinds.md), [strangers](strangers.md), [grants](grants.md),
[telling-of-denied-records](telling-of-denied-records.md), [sealing](sealing.md), [knowing-what-has-left](knowing-what-has-left.md), [erasure](erasure.md), [privacy-limits](privacy-limits.md)

## Storage and sampling

[storage-layout](storage-layout.md), [bad-sectors](bad-sectors.md), [sharing-the-disks](sharing-the-disks.md), [large-store](large-store.md),
[attachments](attachments.md), [erasure-coding](erasure-coding.md), [coding-by-transform](coding-by-transform.md), [sampling-rule](sampling-rule.md),
[sample-speed](sample-speed.md), [room-for-saved-shares](room-for-saved-shares.md), [evidence-in-exports](evidence-in-exports.md)

## Links

[files-on-poor-links](files-on-poor-links.md), [large-records-between-hubs](large-records-between-hubs.md),
[switching-off-each-loop](switching-off-each-loop.md), [thin-links-that-overflow](thin-links-that-overflow.md), [stalls-by-cause](stalls-by-cause.md), [checking-the-finished-flow-control](checking-the-finished-flow-control.md),
[recovering-pacer](recovering-pacer.md), [when-a-unit-leaves](when-a-unit-leaves.md), [whose-save-it-is](whose-save-it-is.md), [hubs-behind-nat](hubs-behind-nat.md), [one-runner](one-runner.md),
[one-transport](one-transport.md), [datagrams](datagrams.md), [transport-and-the-rfcs](transport-and-the-rfcs.md), [broadcast](broadcast.md),
[mending-losses](mending-losses.md), [longer-paths](longer-paths.md), [thin-links](thin-links.md), [names-and-addresses](names-and-addresses.md),
[cost-of-mending-links](cost-of-mending-links.md), [pacer-on-a-busy-machine](pacer-on-a-busy-machine.md), [short-buffers-on-the-uplink](short-buffers-on-the-uplink.md), [unit-link](unit-link.md),
[progress-on-a-units-link](progress-on-a-units-link.md), [unit-failover](unit-failover.md), [standby-links](standby-links.md), [stale-batches](stale-batches.md)

## Overload and uneven hubs

[one-window](one-window.md), [a-starved-hub](a-starved-hub.md), [where-a-starved-record-waits](where-a-starved-record-waits.md), [goodput-in-a-surge](goodput-in-a-surge.md), [cutting-off-a-slow-peer](cutting-off-a-slow-peer.md),
[collapse](collapse.md), [overload](overload.md), [pushing-back](pushing-back.md), [sharing-a-full-uplink](sharing-a-full-uplink.md), [intake-in-overload](intake-in-overload.md),
[feedback-in-overload](feedback-in-overload.md), [relays-that-are-behind](relays-that-are-behind.md), [draining-a-backlog](draining-a-backlog.md), [opening-a-window](opening-a-window.md), [shedding-by-lag](shedding-by-lag.md),
[returning-crowds](returning-crowds.md), [busiest-hub](busiest-hub.md), [spreading-units](spreading-units.md), [who-sends-the-copies](who-sends-the-copies.md),
[eclipse](eclipse.md), [waiting-while-things-fail](waiting-while-things-fail.md)

## Catching up

[one-window-for-catching-up](one-window-for-catching-up.md), [pacing-pulls](pacing-pulls.md), [short-buffers-and-slow-donors](short-buffers-and-slow-donors.md), [after-a-power-cut](after-a-power-cut.md),
[rejoin](rejoin.md), [catch-up-on-the-new-transport](catch-up-on-the-new-transport.md), [catch-up-speed](catch-up-speed.md), [giving-way](giving-way.md),
[narrow-downlinks](narrow-downlinks.md), [index-after-a-catch-up](index-after-a-catch-up.md),
[planning-pulls](planning-pulls.md), [pulling-and-coming-back](pulling-and-coming-back.md)

## The speed of saving

[flat-path](flat-path.md), [steady-path](steady-path.md), [rounds-of-checks](rounds-of-checks.md), [cost-of-a-unit](cost-of-a-unit.md), [beyond-the-peak](beyond-the-peak.md), [hub-event-loop](hub-event-loop.md), [lazy-checks](lazy-checks.md), [checking-fewer-heads](checking-fewer-heads.md),
[signature-tables](signature-tables.md), [the-peak-on-noisy-machines](the-peak-on-noisy-machines.md),
[signatures-in-lanes](signatures-in-lanes.md), [flights-and-signers](flights-and-signers.md), [how-long-units-gather](how-long-units-gather.md),
[counting-packets](counting-packets.md), [packet-path](packet-path.md), [hot-path-profile](hot-path-profile.md), [cpu-at-peak](cpu-at-peak.md),
[cpu-in-a-crowd](cpu-in-a-crowd.md), [checks-in-a-crowd](checks-in-a-crowd.md), [timers-at-a-hub-that-lags](timers-at-a-hub-that-lags.md), [peak-tail](peak-tail.md), [roster-of-15000](roster-of-15000.md)

## The speed of proving

[fresh-reads](fresh-reads.md), [asked-reports](asked-reports.md), [sharing-proofs](sharing-proofs.md), [proofs-at-peak](proofs-at-peak.md),
[sparse-frontiers](sparse-frontiers.md), [sizes-in-blocks](sizes-in-blocks.md), [checking-what-is-new](checking-what-is-new.md),
[reads-beside-writes](reads-beside-writes.md), [reads-in-a-crowd](reads-in-a-crowd.md), [what-a-query-waits-for](what-a-query-waits-for.md),
[cold-queries](cold-queries.md),
[proofs-in-a-crowd](proofs-in-a-crowd.md), [witnesses-that-lag](witnesses-that-lag.md)

## The JVM and the kernel

[start-up](start-up.md), [short-commands](short-commands.md), [cold-starts](cold-starts.md), [compiling-ahead](compiling-ahead.md), [cpu-and-warm-up](cpu-and-warm-up.md), [collector](collector.md),
[compilers-and-pauses](compilers-and-pauses.md), [one-core-stalls](one-core-stalls.md), [short-time-slices](short-time-slices.md)

## Measurements

[where-the-time-goes](where-the-time-goes.md), [baseline](baseline.md), [past-measurements](past-measurements.md), [peers](peers.md), [scale](scale.md), [peak-on-full-cores](peak-on-full-cores.md), [order-on-full-cores](order-on-full-cores.md),
[profiles-from-sixty-machines](profiles-from-sixty-machines.md), [sixty-machines-after-the-flat-path](sixty-machines-after-the-flat-path.md),
[the-crowd-on-sixty-machines-again](the-crowd-on-sixty-machines-again.md), [cost-of-the-fixes](cost-of-the-fixes.md), [past-the-limit-on-sixty-machines](past-the-limit-on-sixty-machines.md)

## Tools for testing

[judge-of-waits](judge-of-waits.md), [mending-the-simulator](mending-the-simulator.md), [fixtures-of-releases](fixtures-of-releases.md),
[simulator](simulator.md), [timed-simulator](timed-simulator.md), [history-checker](history-checker.md), [link-emulation](link-emulation.md),
[one-machine](one-machine.md), [slow-motion](slow-motion.md), [lean-units](lean-units.md), [one-hub-among-stand-ins](one-hub-among-stand-ins.md),
[depot-model](depot-model.md), [merge-from-its-page](merge-from-its-page.md), [quick-ci](quick-ci.md)

## Reviews

[trial-of-mirrors-that-lose-records](trial-of-mirrors-that-lose-records.md), [trial-of-the-speed-changes](trial-of-the-speed-changes.md), [trial-of-thin-links-and-mirrors](trial-of-thin-links-and-mirrors.md), [trial-of-refs-and-renamed-sheets](trial-of-refs-and-renamed-sheets.md), [trial-of-undone-seals](trial-of-undone-seals.md),
[search-of-0.5.0](search-of-0.5.0.md), [trial-of-one-comparison](trial-of-one-comparison.md), [trial-of-sealing-and-pouches](trial-of-sealing-and-pouches.md),
[trial-of-key-files-tokens-and-samples](trial-of-key-files-tokens-and-samples.md), [trial-of-dates-and-overrides](trial-of-dates-and-overrides.md), [checking-the-new-flow-control](checking-the-new-flow-control.md),
[independent-check-of-0.5](independent-check-of-0.5.md), [independent-check-of-0.4](independent-check-of-0.4.md), [independent-check-of-clients](independent-check-of-clients.md),
[independent-check-of-questions-and-privacy](independent-check-of-questions-and-privacy.md),
[independent-check-of-the-flat-path](independent-check-of-the-flat-path.md), [independent-check-of-the-field-features](independent-check-of-the-field-features.md),
[independent-check-of-units-and-imports](independent-check-of-units-and-imports.md), [independent-check](independent-check.md),
[untested-claims](untested-claims.md), [reading-the-libraries](reading-the-libraries.md), [brief-and-manual](brief-and-manual.md),
[review-of-changed-tests](review-of-changed-tests.md), [old-bugs-on-0.5](old-bugs-on-0.5.md), [stalled-tests](stalled-tests.md), [independent-check-of-the-release](independent-check-of-the-release.md),
[scenarios-for-0.4](scenarios-for-0.4.md), [sixty-machines-for-0.4](sixty-machines-for-0.4.md)
[review-of-changed-tests](review-of-changed-tests.md), [stalled-tests](stalled-tests.md), [independent-check-of-the-release](independent-check-of-the-release.md),
[scenarios-for-0.4](scenarios-for-0.4.md), [sixty-machines-for-0.4](sixty-machines-for-0.4.md), [sixty-machines-for-0.5](sixty-machines-for-0.5.md), [figures-before-0.5](figures-before-0.5.md)

## The code and the manual

[making-the-lab-smaller](making-the-lab-smaller.md), [making-the-programs-smaller](making-the-programs-smaller.md), [modules-and-names](modules-and-names.md), [depot-module](depot-module.md), [package](package.md), [manual](manual.md), [guide-reference-and-spec](guide-reference-and-spec.md)
