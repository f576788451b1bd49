# Bugs, by mechanism

Each file says how one bug showed, its cause, its fix and its test. The groups are model-labelled. The files use the names that
the source had at the time. [Known issues](../../docs/known-issues.md) lists the bugs that are still open.

## Admission and shares

Which orders get in, their chances, their places after a restart, and who gets how much of a link.

- [An absent key program locked the link](absent-key-app-locks-link.md)
- [After a new epoch, a newcomer failed behind an order whose reader was gone](absent-order-blocks-newcomer-after-epoch.md)
- [An absent queued key order locked the link](absent-queued-key-order-locks-link.md)
- [An application that ordered in bursts was forgotten](app-that-orders-in-bursts-is-forgotten.md)
- [Two applications kept each other refused as `cold`](applications-keep-each-other-cold.md)
- [Groups on sound links were called `hopeless`](groups-called-hopeless.md)
- [Bookings took the time that a running application was using](bookings-take-what-others-use.md)
- [Cancelled orders starved a key order](cancelled-toll-starves-key-order.md)
- [Chances left out the attempts that test pairs take](chances-leave-out-test-pairs.md)
- [A clone of a running machine took a living holder's order](clone-takes-live-holders-order.md)
- [A dim link blamed the application](dim-link-blames-application.md)
- [One application's easy orders excused a flood's harm to another](easy-orders-excuse-a-flood.md)
- [After a new epoch, an order that had lost its place took another's qubits](epoch-forgets-lapsed-order.md)
- [After a new epoch, a later hold took an admitted order's qubits](epoch-forgets-the-queue.md)
- [After a new epoch, an order that had passed a long one went behind it](epoch-puts-small-order-last.md)
- [A failing standing order kept its node busy](failing-standing-order-spins.md)
- [Finished key orders kept their places](finished-key-orders-keep-places.md)
- [Four flows took every place in the queue](four-flows-take-every-queue-place.md)
- [A hold passed an order that was not yet being served](hold-passes-order-that-has-not-started.md)
- [A hopeless standing order got no counter-offer](hopeless-standing-order-gets-no-offer.md)
- [Key orders ignored weights](key-orders-ignore-weights.md)
- [A long order with holds left others too few qubits](long-hoard-leaves-too-few-qubits.md)
- [Five answers that were untrue at the edges](quotes-untrue-at-the-edges.md)
- [Doubt raised some chances](doubt-raised-chances.md)
- [A refusal for past failures had no counter-offer](debt-refuses-without-an-offer.md)
- [Long stalls had orders refused for seconds after their spell (partly open)](long-stalls-outlast-their-spell.md)
- [Long-lived pairs kept no memory warm](long-lived-pairs-keep-no-warmth.md)
- [A herald that a cut had delayed refused later orders](cut-herald-refuses-later-orders.md)
- [A warm memory served only one fidelity](warm-memory-serves-one-fidelity.md)
- [An earlier order's set timer filled a warm memory with stale halves](stale-set-timer.md)
- [Large one-by-one orders stalled the lead](large-orders-stall-the-lead.md)
- [A measured order was refused beside two small ones](measured-order-refused-beside-two.md)
- [A short measured order's chance was wrong on a slow disk, both ways](chances-too-low-on-slow-disk.md)
- [The reserve was of no use beside a standing order](reserve-unusable-beside-standing-order.md)
- [The first orders of each slow spell failed](first-orders-after-slowdown.md)
- [A late reader made another application's orders fail](late-reader-fails-others.md)
- [A modest application lost half of its orders beside a flood](modest-app-beside-flood.md)
- [A key order locked out every long hold](key-order-locks-out-every-hold.md)
- [A key order stood still behind a stored order](key-order-stands-behind-stored-order.md)
- [Key orders were overbooked beside held qubits](key-orders-overbooked-beside-holds.md)
- [A restart gave a hold the qubits of a standing order](lapsed-hold-takes-standing-share.md)
- [An acknowledgement before a new epoch cost an order its place](late-ack-costs-order-its-place.md)
- [A late key order starved a punctual one](late-key-order-starves-punctual-one.md)
- [A standing order that was read late stopped a key order](late-reader-keeps-only-qubit.md)
- [A later hold slipped between the grants of a long order](later-hold-slips-between-grants.md)
- [A later hold starved a rationed order](later-hold-starves-rationed-order.md)
- [Later holders took a standing order's share](later-holders-take-standing-share.md)
- [A later key order starved an earlier one](later-key-order-starves-earlier.md)
- [A later standing order starved a key order](later-standing-order-starves-key-order.md)
- [A restarted lead took a waiting set to have lost its place](lead-restart-lapses-waiting-set.md)
- [A long fibre overstated the chance](long-fibre-overstates-chance.md)
- [A standing order with a very long hold got no counter-offer](long-hold-of-standing-order-gets-no-offer.md)
- [Key orders stood still after a long pause of the lead](long-pause-stalls-key-orders.md)
- [A slow set blocked the link](long-set-blocks-link.md)
- [Pairs that were called lost starved other orders](lost-claims-starve.md)
- [Open: among a crowd, a modest application gets its 85% only with some seeds](modest-application-near-its-bar.md)
- [Small orders that went before its turns broke a standing order's share](newcomers-break-standing-share.md)
- [A counter-offer was longer than an order may be](offer-past-7-days.md)
- [Chances were wrong for pairs that wait for their own qubits](one-by-one-chances-behind-own-qubits.md)
- [One order hoarded the whole memory](one-order-hoards-whole-memory.md)
- [One pair more than the memory has took every qubit](one-pair-more-hoards-whole-memory.md)
- [Released qubits still counted as held](partly-released-set-blocks-link.md)
- [An order that was passed took the warm memory](passed-order-takes-warm-memory.md)
- [Holders that passed a measured order made it fail](passing-holders-starve-measured-order.md)
- [Orders that passed another paid a key order nothing](passing-orders-pay-no-toll.md)
- [Patient orders left too little for those that had to pass them](patient-orders-cannot-be-passed.md)
- [Nodes' priority kept to a network's first size](priority-ignores-applied-size.md)
- [A refused quote made a link `overloaded`](quote-makes-link-overloaded.md)
- [A quote remembered an old flood](quote-remembers-old-flood.md)
- [A raised reserve starved a rationed order](raised-reserve-starves-rationed-order.md)
- [A raised reserve starved a standing order](raised-reserve-starves-standing-order.md)
- [A rationed order crawled beside a hold](rationed-order-crawls-beside-hold.md)
- [An order beyond the new calibration stayed `running`](recalibrated-order-never-fails.md)
- [A standing order took the whole of a smaller memory](recalibrated-standing-takes-reserve.md)
- [A standing order outlived the fidelity that it needed](recalibration-keeps-dead-standing-order.md)
- [A client that kept reconnecting starved a key order](reconnects-starve-key-order.md)
- [A refusal beside an absent key order said cold](refusal-beside-absent-key-order-says-cold.md)
- [One refused order emptied an overloaded link](refused-order-idles-overloaded-link.md)
- [One refused order shut out a light holder](refused-order-shuts-out-holder.md)
- [A restart forgot who had the queue's places](restart-forgets-queue-places.md)
- [A restart on a dim link took most of a booking](restart-on-dim-link-shrinks-booking.md)
- [A restart of the lead gave an order back the place that it had lost](restart-returns-a-lost-place.md)
- [A restarted lead planned a standing order for its late reader](restarted-lead-plans-for-late-reader.md)
- [A retry time ignored a standing order](retry-time-ignores-standing-order.md)
- [A flow that retried got no counter-offer](retrying-flow-gets-no-offer.md)
- [A holder that had been away starved a later key order](returning-holder-starves-key-order.md)
- [Short holds starved a key order](short-holds-starve-key-order.md)
- [Slow hand-overs ended a modest application's protection](slow-hand-overs-end-all-room.md)
- [One slow receiver filled a link's places](slow-reader-fills-link.md)
- [Small measured orders kept a hold from its grant](small-measured-orders-hold-back-stored.md)
- [With a small reserve, one later order starved a key order](small-reserve-starves-key-order.md)
- [Small standing orders kept a modest application's sets out](small-standing-orders-keep-sets-out.md)
- [Small stored orders kept a measured one paused](small-stored-orders-pause-measured.md)
- [A passing spell stayed in a restored order's plan](spell-stays-in-restored-plan.md)
- [A stalled reader blocked the link](stalled-reader-blocks-link.md)
- [A standing order that was always read late soon stopped resting](stalled-reader-stops-resting.md)
- [A standing order was admitted beside a hoard](standing-order-admitted-beside-hoard.md)
- [A stored order's chance left out a trip](stored-chance-omits-a-trip.md)
- [The audit held applications to be late that were waiting for each other](thawed-applications-held-late.md)
- [A receiver's brief stop failed an order that it welcomed](brief-stop-fails-an-order.md)
- [On a full machine a modest application lost a tenth to a half of its orders](thinned-flood-crowds-out.md)
- [A tiny weight crashed the lead](tiny-weight-crashes-lead.md)
- [Short orders failed behind a turn that waited for qubits](turn-waits-for-held-qubits.md)
- [Two holders took every qubit](two-holders-take-every-qubit.md)
- [Waits grew with the deadline](wait-grows-with-deadline.md)
- [A waiting set starved a key order](waiting-set-starves-key-order.md)
- [A standing order missed every period after another order](warm-memory-holds-up-turns.md)
- [One huge order crashed a node under wfq](wfq-huge-order.md)
- [Two hopeless orders made the next refusal crash the lead](zero-confidence-crashes-lead.md)
- [Orders with no confidence starved a key order](zero-confidence-starves-key-order.md)
- [A brief drain failed admitted measured orders](drain-fails-short-measured-orders.md)
- [An order that an outage had held up was refused for `cpu`](late-order-blames-cpu.md)
- [Long holds together took the qubits of a set that waited for its start](long-holds-together-spoil-a-timed-set.md)
- [A standing order's rest passed while its qubit was still held](rest-passes-while-qubit-is-held.md)
- [Stale halves stopped a standing order for good](stale-halves-stop-a-standing-order.md)
- [Groups hoarded qubits unchecked](groups-hoard-qubits-unchecked.md)
- [Groups kept standing orders out unchecked](groups-keep-standing-orders-out-unchecked.md)
- [A flood of keys got modest named starts limited](key-flood-gets-modest-named-starts-limited.md)
- [A leg slept for days, and kept keys out](leg-sleeps-for-days-and-blocks-link.md)
- [Two named starts a second kept every long order out](named-start-refuses-all-key-orders.md)
- [Ten named starts a second shut sensing out](named-starts-shut-out-sensing.md)
- [One refusal limited named starts on an idle link](one-refusal-limits-named-starts-on-an-idle-link.md)
- [An error in planning was called hopeless](planning-fault-is-called-hopeless.md)
- [A standing order shut named starts out](standing-orders-shut-out-named-starts.md)
- [A flood took both of a receiver's two places again](flood-retakes-both-of-two-places.md)
- [One application's refusals kept another from being timed again](refusals-keep-another-application-untimed.md)
- [A window's end crashed the lead](windows-end-crashes-the-lead.md)
- [A pause beside a window failed admitted key orders](overdue-job-kills-a-key-order.md)
- [A restart shrank a key order's booking](restart-shrinks-a-booking.md)
- [A window appeared after its cancel had found nothing](cancelled-window-appears.md)
- [An order that had lost its place took a later window's qubits](vacated-order-takes-a-windows-qubits.md)
- [A clock that was ahead let two windows have the same time](wrong-clock-books-a-window-twice.md)
- [Others took a window's part](others-took-a-windows-part.md)
- [A window's orders counted both in it and beside it](windows-orders-counted-twice.md)
- [A slow idle link refused a single pair](slow-link-refused-one-pair.md)
- [Each refusal walked every window](refusals-walked-every-window.md)
- [A full CPU ignored windows](full-cpu-ignored-windows.md)
- [Sets with named starts kept a window's orders out](named-starts-kept-windows-orders-out.md)
- [A newcomer could hold no qubit beside a flow of large sets](newcomer-could-hold-no-qubit.md)
- [Several small standing orders kept a window's orders out](small-standing-orders-kept-a-window-out.md)
- [A limit lost count](limit-loses-count.md)
- [A sender that ordered seldom found no place at a flooded receiver](seldom-sender-found-no-place.md)
- [Weights hardly reached long orders](flood-starved-a-key-order.md)
- [Long and standing orders kept modest orders out](long-orders-kept-modest-sets-out.md)
- [Advice was not tried against the rule that admits](advice-was-not-tried.md)
- [A free start was too short, and a quote knew no ticket](free-start-and-ticket-quote.md)

## Holders and readers

An order passes between clients: repeats, resumes, closes and second receivers.

- [Abandoned `entlink order` commands locked their application out](abandoned-order-commands-lock-application-out.md)
- [A repeat that was given up failed a healthy order](abandoned-repeat-kills-order.md)
- [An acknowledgement reached the wrong worker](ack-reaches-wrong-worker.md)
- [An orphaned key went to a client that takes 8 pairs](adoption-ignores-receiver-limits.md)
- [A cancelled order with no holder ran to its deadline](cancelled-order-without-holder-runs.md)
- [A cancelled `resume` left an order with no reader](cancelled-resume-strands-order.md)
- [A `resume` waited behind that of a client which had hung up](claim-waits-behind-gone-client.md)
- [Late pairs were bounded for each client, and locked their application out](clients-share-late-pair-limit.md)
- [`await_voids` and `close` overran their time](close-and-await-voids-overrun.md)
- [A client hung up before its node had its last acknowledgements](close-does-not-wait-for-last-ack.md)
- [Closing left the receiver with pairs that were never void](close-leaves-no-void.md)
- [Late pairs of clients that had closed locked their application out](closed-clients-late-pairs-lock-out.md)
- [A closed client said `failed`, and the order was fulfilled](closed-then-fulfilled.md)
- [A holder that was only cut off was given up](cut-off-holder-unconfirmed.md)
- [A holder that was denied never had an outcome](denied-holder-has-no-outcome.md)
- [After two restores, a holder that had detached was not asked for its verdict](detached-holder-is-not-asked.md)
- [Two receivers were offered a detached order in turn](detached-order-is-offered-again.md)
- [A detached order was still served](detached-order-still-served.md)
- [An earlier client took its successor's place after a restart](earlier-client-displaces-successor.md)
- [Standing orders that had run out filled their receiver](ended-standing-orders-fill-receiver.md)
- [The same terms were refused as `id_in_use`](false-id-in-use.md)
- [A finished key could not be resumed](finished-key-cannot-be-resumed.md)
- [A lead that lacked an order admitted its repeat](gap-repeats-order.md)
- [A second repeat got no pairs](ghost-holder.md)
- [A client that resumed just before the deadline had its outcome 2 s after it](heir-hears-after-the-deadline.md)
- [A `resume` that was cancelled as its answer came kept the order](late-cancelled-resume-strands-order.md)
- [The library erased pairs that the application never saw](late-pairs-erased.md)
- [Pairs that came after a loop had ended locked their requester out](late-pairs-lock-requester-out.md)
- [A receiver that was cut off for long never learnt the outcome](late-receiver-unconfirmed.md)
- [A live holder ended as `unconfirmed`](live-holder-replaced-unconfirmed.md)
- [An expired order hid its namesake on another link](namesake-other-link.md)
- [A holder that ran and said nothing kept its receiver waiting for ever](old-client-detaches-receiver-waits.md)
- [An order came in after `accept()` had stopped](order-comes-after-accept-stops.md)
- [One ID made two orders at a hub](own-id-unchecked-across-workers.md)
- [A holder that woke past its deadline gave another reason than the nodes](paused-holder-gives-other-reason.md)
- [A holder that was only paused was taken for lost](paused-holder-taken-for-lost.md)
- [A paused client that was fetching an ended order's pairs was taken for dead](paused-successor-loses-pairs.md)
- [A refused repeat barred `resume`](refused-repeat-bars-resume.md)
- [A repeat after `detach` got no pairs](repeat-after-detach-gets-nothing.md)
- [A repeat of a stored order never returned](repeat-hangs.md)
- [A repeat of a failed key order gave none of its unread pairs](repeat-of-ended-order-gives-no-pairs.md)
- [A repeated stored order had no voids](repeat-of-stored-order-hides-void.md)
- [A repeat replaced a live holder, which then said `failed`](replaced-holder-says-failed.md)
- [A restart forgot that a holder had let go](restart-forgets-detach.md)
- [A holder that detached and resumed a fulfilled order was told `failed`](resume-after-verdict-says-failed.md)
- [`resume` waited past the order's deadline](resume-blocks-past-deadline.md)
- [`resume` raised "already has" just after an outcome](resume-races-its-verdict.md)
- [A resumption skipped lost positions in silence](resume-skips-lost-block.md)
- [`resume` took the answer to an abandoned repeat for its own](resume-takes-answer-to-abandoned-repeat.md)
- [A resumed client reported a pair ID below those that its predecessor had lost](resumed-client-goes-back-past-lost-pairs.md)
- [Fetching a failed order's pairs hung after a reconnection](resumed-failed-order-hangs.md)
- [A holder that resumed during a reboot was given a guess as its deadline](resumed-holder-gets-guessed-deadline.md)
- [A resumed key had no bases](resumed-order-has-no-bases.md)
- [A holder that had let go and read on was not waited for](returning-holder-is-not-waited-for.md)
- [An order was fulfilled, and its receiver got nothing](reused-id-fulfilled-unreceived.md)
- [An ID that was used again merged with its old order](reused-id-merges.md)
- [A client's repeat of its own fulfilled order failed](same-client-repeat.md)
- [A saved key could not be resumed after both nodes restarted](saved-key-cannot-resume-after-restart.md)
- [A second receiver voided a set that the first had](second-receiver-false-voids.md)
- [A replaced receiver never left its loop](second-receiver-hangs-after-restart.md)
- [A returning receiver stopped its order for good](second-receiver-wedges-order.md)
- [A sender could bar a receiver's own orders](sender-bars-receivers-own-orders.md)
- [One sender filled a receiver's places](sender-fills-receiver.md)
- [One sender could lock all others out of a receiver](sender-locks-out-receiver.md)
- [A standing order failed because its receiver left early](standing-fails-if-receiver-is-away.md)
- [A standing order failed because its receiver hung](standing-fails-if-receiver-is-paused.md)
- [A resumed standing order had no holder](standing-heir-is-no-holder.md)
- [A resumption skipped a period](standing-resume-skips-period.md)
- [An earlier client took an order back while its successor reconnected](successor-displaced-while-away.md)
- [A `resume` that timed out hid the order from `accept`](timed-out-resume-hides-order.md)
- [An order that nobody accepted was acknowledged](unaccepted-order-acknowledged.md)
- [An unaccepted order shut its receiver to all others](unaccepted-order-blocks-receiver.md)
- [A standing order failed with no reason](unaccepted-standing-order-no-reason.md)
- [An unanswered repeat called a fulfilled order failed](unanswered-repeat-says-failed.md)
- [A receiver whose machine had died kept getting orders](vanished-receiver-takes-orders.md)
- [A cancel by ID missed an order on another link](cancel-by-id-misses-order-on-another-link.md)
- [`close` left reports unrecorded beside a sound node](close-reports-unrecorded-beside-a-sound-node.md)
- [Closed connections stayed in memory whole](closed-connections-fill-memory.md)
- [A repeat that was closed said `cancelled`, and its order was fulfilled](closing-during-a-parked-repeat.md)
- [A `resume` that had been given up took an order from its holder](given-up-resume-ousts-living-holder.md)
- [A late acknowledgement fulfilled the next order of its ID](late-ack-fulfils-next-order-of-that-id.md)
- [A late reader of a standing order was never told of its first pairs](late-standing-reader-is-never-told-of-pairs.md)
- [A take-over won after a long delay](late-take-over-wins-after-a-long-pause.md)
- [An old order's object cancelled the next order of its ID](old-handle-cancels-next-order-of-that-id.md)
- [An order's object could not be cancelled at its other end](order-object-is-unknown-at-its-other-end.md)
- [An order that had been read in full waited for its deadline](order-read-in-full-fails-for-want-of-an-ack.md)
- [A released partner counted for ever on a quiet network](released-partner-counts-for-ever.md)
- [A standing order with a named start could not be repeated](repeat-with-named-start-is-refused.md)
- [A repeated set with a named start was refused as `id_in_use`](repeated-named-start-is-id-in-use.md)
- [Three small untruths of replaced and detached clients](replaced-and-detached-clients.md)
- [A `cancel` or `ack` for one link changed an order on another](request-for-one-link-changes-another.md)
- [Two clients that placed one ID at once were told that the link was down](simultaneous-repeat-is-told-link-down.md)
- [A reader that saved in a slow thread lost its order](slow-saver-loses-its-order.md)
- [A standing order that was read late failed at its deadline](standing-order-read-late-fails-at-its-deadline.md)
- [`sync` confirmed a `resume` that was then dropped](sync-confirms-a-resume-that-is-dropped.md)
- [A 0.4.0 node cannot say whether it has taken a removal on](answering-node-of-last-release-counts-as-silent.md)
- [A held-up receiver gets orders after closing](held-up-receiver-gets-orders-after-closing.md)
- [An idle client's older take-over beats a later one (open)](idle-clients-older-take-over-beats-a-later-one.md)
- [A later take-over loses after a pause](later-take-over-loses-after-a-pause.md)
- [A renamed folder loses later orders](renamed-folder-loses-later-orders.md)
- [A sensor is told that an unconfirmed round did not count](unconfirmed-round-is-called-void.md)
- [An undoing is refused behind an older drain (open)](undoing-is-refused-behind-an-older-drain.md)
- [An adoption overtook its own client's `resume`](adoption-overtakes-a-resume.md)

## Old disks, backups and restores

Orders run on from a disk that may be older than what was confirmed.

- [A restored end of a removed link told its receiver `failed` of a fulfilled order](backup-fails-fulfilled-order-alone.md)
- [`backup` overwrote any file that it was given](backup-overwrites-any-file.md)
- [`backup` replaced another network's backup](backup-replaces-other-networks.md)
- [A node that started during its backup tore it](backup-torn-by-start.md)
- [Two restored ends told a receiver `failed` of a fulfilled order](backups-fail-fulfilled-order.md)
- [A neighbour with a damaged archive vouched for a link](damaged-archive-vouches.md)
- [Two disks that were replaced at different times failed a key order](disks-replaced-in-turn-fail-key-order.md)
- [Pair IDs went back after a new client and two old disks](doubted-ids-out-of-order.md)
- [A doubted order ran for ever](doubted-order-never-ends.md)
- [An order's first admission came back, and hid its second](first-admission-returns.md)
- [The first folder backed up the former disk of a node that had moved](first-folder-backs-up-former-disk.md)
- [Pair IDs went back after three old disks](grant-in-doubt-beside-a-later-disk.md)
- [A killed backup left its node paused](killed-backup-freezes-node.md)
- [The later of two backups lost its outcomes](later-backup-loses-outcomes.md)
- [A node that was out of date failed an order that was then fulfilled](node-out-of-date-fails-running-order.md)
- [Old disks told a receiver `failed` of a fulfilled order](old-disks-fail-fulfilled-order.md)
- [A connected holder forgot its verdict](old-disks-lose-verdict.md)
- [Two old disks revived a cancelled order, which was fulfilled](old-disks-revive-failed-order.md)
- [An order that old disks had lost came back, and ran with no reader](revived-order-has-no-reader.md)
- [A refused order came back with an old disk, and ended `unconfirmed`](refused-order-comes-back-unconfirmed.md)
- [A restore long before made a plain restart fail key orders](old-restore-fails-later-orders.md)
- [Of two backups at once, one was torn](overlapping-backups-tear.md)
- [A cancelled order was fulfilled after `restore`](restore-after-empty-run-revives-order.md)
- [A backup from before both ends restarted lost its outcomes](restore-after-restart-erases-outcomes.md)
- [`restore` deleted the only copy of unsaved outcomes](restore-deletes-unsaved-outcomes.md)
- [Restoring two running ends in turn forgot a standing order](restore-in-turn-forgets-standing-order.md)
- [Restoring two running ends dropped the backups' outcomes](restore-of-running-ends-drops-outcomes.md)
- [A backup turned a failed order into its fulfilled namesake](restore-revives-namesake.md)
- [`restore` took another network's backup](restore-takes-foreign-backup.md)
- [From another container, `restore` wiped a running node and `stop` stopped nothing](restore-under-running-node.md)
- [`restore` wiped a disk that was a mount point](restore-wipes-volume.md)
- [A restored end dropped its orders before it had their replacements](restored-end-drops-long-order.md)
- [A backup made its peer drop an order of a new history](restored-end-drops-peers-new-order.md)
- [After two restores an order said `running` beside a holder that knew its outcome](restored-order-runs-beside-its-holder.md)
- [Two restores in turn deleted the only copy of a link's history](restores-in-turn-lose-history.md)
- [A removal made a fulfilled order `failed`, by a proof that was out of date](stale-proof-fails-fulfilled-order.md)
- [A receiver was handed the same key twice](two-backups-repeat-pairs.md)
- [Two orders of one name got each other's acknowledgements](two-links-one-name.md)
- [A very old disk could revive an order that was never safe](very-old-disk-revives-order.md)
- [A busy holder forgot the verdicts that two old disks needed](holder-forgets-verdicts.md)
- [`restore` took a disk from a neighbour that was still copying it](restore-takes-disk-from-copying-neighbour.md)
- [The ends disagreed on a reopened order that only a returning disk had](returning-disks-reopened-order-is-ignored.md)
- [An order that was never acknowledged came back `unconfirmed`](unacknowledged-order-returns-unconfirmed.md)
- [A running station or receiver forgot a failure that old disks could undo](witnesses-forget-failures.md)
- [A returning disk's archive was not sent](returning-disks-archive-is-not-sent.md)
- [An ID that is called new can make a second order (open)](id-called-new-skips-other-links.md)
- [A cancelled window returned when its node moved back](unconfirmed-window-returns-with-its-disk.md)

## Removed links

A link or a node is removed while it has orders, and may be added again.

- [A stop outlasted its node's removal, in an exported folder](exported-stop-outlasts-removal.md)
- [Qubits that were called gone during a removal were still held when the link was back](gone-qubits-outlast-removal.md)
- [A new client fulfilled an order that a removal had failed](heir-fulfils-order-of-removed-link.md)
- [A huge count of removals ended both nodes](huge-removal-count-ends-nodes.md)
- [One lost disk let a removed link's failed order be fulfilled](lost-disk-fulfils-order-of-removed-link.md)
- [An old network file makes a link seem removed](old-file-makes-link-seem-removed.md)
- [One old disk undid a removal](one-old-disk-undoes-removal.md)
- [A pause expired the outcomes of a link whose peer had left](pause-expires-outcomes-of-removed-peer.md)
- [A link that was added again lost orders at a restore](readded-link-loses-orders.md)
- [A link that was removed and added stayed down](readded-link-stays-down.md)
- [An order that was refused as `no_such_link` later became `unconfirmed`](refused-order-unconfirmed-after-removal.md)
- [A noisy link that was removed and added again served as if it were healthy](removal-forgets-noise.md)
- [`explain` and `refusals` denied a removed link's orders](removal-hides-orders-from-operator.md)
- [A removal left pairs unvoided, and voided good ones](removal-leaves-sets-unvoided.md)
- [A node that was down at a removal reported its outcomes lost](removal-while-down-loses-outcomes.md)
- [A removed link's orders were `unknown`](removed-link-hides-outcomes.md)
- [A new receiver could not find a removed link's unsaved outcomes](removed-link-hides-unsaved-outcomes.md)
- [A repeat of a fulfilled order was refused for good](removed-link-refuses-repeat-for-good.md)
- [A removed link to a dead neighbour was `link_down`, if its node had restarted before](removed-link-stays-down.md)
- [A receiver was told `unconfirmed` while the holder lived on a removed node](removed-node-unconfirms-living-holder.md)
- [An order that failed with its link came back fulfilled](removed-order-comes-back.md)
- [A removed link's order went from `running` to `unknown`](removed-peer-drops-running-order.md)
- [An order that a removed lead never answered kept its ID](removed-peer-keeps-id-in-use.md)
- [An order says `running` past its deadline after its requester's node is removed](removed-peer-leaves-order-running.md)
- [After a removal and one restart, a dead application's pairs were never voided](restart-after-removal-voids-nothing.md)
- [Saved pairs were voided after an end of a removed link was restored](restore-after-removal-voids-saved-pairs.md)
- [`restore` deleted the only copy of a removed link's orders](restore-deletes-removed-links-orders.md)
- [`restore` ignored the catch-up of a removed link](restore-ignores-removed-link.md)
- [A restore gave up on a hub that was just ending](restore-races-last-workers.md)
- [An undone removal failed an order as `history_lost`](undone-removal-says-history-lost.md)
- [After a link's removal, `entlink up` could not start its nodes](up-crashes-after-link-removal.md)
- [`entlink windows` listed a removed link's window as live](removed-links-window-is-listed-as-live.md)

## Outcomes, voids and deadlines

What nodes record and report about how an order ended.

- [A receiver that was away for the retention time never got the notice of a book](notice-expires-with-its-doubt.md)
- [A faulty client could restore an order that its link could never have served](liar-restores-an-impossible-order.md)
- [A fulfilled set was never restored on a link that had gained qubits](book-has-the-last-epochs-qubits.md)
- [A pause made the nodes forget a ticket in doubt](pause-ages-a-doubt.md)
- [A cancel denied an order that was in doubt](cancel-denies-a-ticket-in-doubt.md)
- [A restored order was taken for another of its name](restored-order-is-taken-for-a-namesake.md)
- [A power cut failed a fulfilled measured order, or voided its pairs](power-cut-loses-the-seal.md)
- [A full list of lost runs cost good pairs](full-list-costs-good-pairs.md)
- [An order's acknowledgements waited for another link](acks-parked-on-other-link.md)
- [Parked requests slowed every turn](parked-requests-slow-every-turn.md)
- [The load generator's backlog excused a slow client on a shared CPU](backlog-excuses-slow-client.md)
- [A confirmed cancel was forgotten](cancel-forgotten.md)
- [A cancel ended as `deadline`](cancel-with-peer-down.md)
- [A cancelled stored order with no holder ran to its deadline](cancelled-stored-order-runs-on.md)
- [Pairs that both applications had saved were called void](closed-client-voids-saved-pairs.md)
- [Sets that a requester had used were voided](crash-voids-sets-that-were-used.md)
- [A deadline destroyed a backlog that was still coming](deadline-discards-backlog.md)
- [A deadline is lost when every clock restarts](deadline-lost-with-every-clock.md)
- [A denied client said `failed`, and the order was fulfilled](denied-then-fulfilled.md)
- [A new driver gave an order its whole deadline again](driver-change-extends-deadline.md)
- [An expired key order crashed its node at every start](expired-key-order-crash-loop.md)
- [Expired pairs were void at one end and good at the other](expired-pairs-are-void-but-not-lost.md)
- [A lying requester made its receiver hear `fulfilled`](false-fulfilled-after-restart.md)
- [False reasons were believed after a restart](false-reason-after-restart.md)
- [A date past 2116 killed a link for good](far-wall-clock-kills-link.md)
- [A receiver never heard of a failure that the other end had forgotten](forgotten-failure-not-told.md)
- [Outcomes that had been heard crowded out one that had not](heard-outcomes-evict-unheard-one.md)
- [On an idle link, a failed order's last acknowledgement waited for seconds](idle-link-withholds-last-ack.md)
- [A kill a second after a client closed voided the pairs that it had saved](kill-forgets-last-ack.md)
- [One late set delayed every later report of a miss](late-set-delays-missed-periods.md)
- [A client heard late voids only for its last 256 failures](late-voids-forgotten.md)
- [Outcomes that were reported lost came back after a restart](lost-outcomes-come-back.md)
- [One backlog evicted every unheard outcome](one-backlog-evicts-unheard-outcome.md)
- [The receiver's cancel ended as `handover_missed`](others-cancel-ends-as-missed-hand-over.md)
- [A holder's `client.cancel` ended as `handover_missed`](own-cancel.md)
- [A pause used up the time for unsaved outcomes](pause-expires-outcomes.md)
- [A follower that restarted beside a paused station had its deadlines too early](paused-station-shortens-deadlines.md)
- [A refused request was admitted when it was retried](refusal-forgotten.md)
- [A crashed requester's set was never void](requester-crash-no-void.md)
- [A restarted node gave a failure's reason before the holder could](restarted-node-gives-another-reason.md)
- [A second restart in a peer's outage lost a closed client's cancel and acknowledgement](second-restart-drops-last-words.md)
- [A standing order ran past the stated window](standing-past-window.md)
- [No period was reported while the station was down](standing-silent-without-station.md)
- [Mended: a void was sure, though the other application had the pairs](sure-void-of-pairs-that-were-had.md)
- [One failure had two reasons](two-reasons.md)
- [The retention time left pairs at one end only](unsaved-pairs-never-voided.md)
- [`fulfilled` was told, and then forgotten](verdict-forgotten.md)
- [Verdicts for a dead link held up one for a live link](verdicts-blocked.md)
- [Pairs were voided, and then handed over](voided-pairs-are-handed-over.md)
- [A receiver's first client was taken for a successor](late-first-reader-causes-doubt.md)
- [Scattered losses overflowed the list of lost runs](scattered-losses-overflow-list.md)
- [A cut-off receiver lost all but 1,024 outcomes](cut-off-receiver-loses-outcomes.md)
- [A receiver that missed an offer never heard of the order](cut-off-receiver-never-hears-of-pairs.md)
- [A requester that was cut off for long never heard of its pairs](cut-off-requester-never-hears-of-pairs.md)
- [The ordinary path said `fulfilled` without reading the verdict](fast-path-says-fulfilled-unread.md)
- [A guessed timetable made a fulfilled standing order `failed`](guessed-timetable-fails-fulfilled-order.md)
- [A power cut lost a verdict that both nodes had had for a second](power-cut-loses-verdict-a-second-old.md)
- [A returning receiver was still not told of some pairs](returning-receiver-is-still-not-told-of-pairs.md)
- [A client's false claim to its node's clock was believed until its first `pong`](false-clock-believed-before-first-pong.md)
- [An order that the nodes had forgotten was called `unconfirmed`](forgotten-order-is-called-unconfirmed.md)
- [Look-ups said `unconfirmed` of a living holder after a cut of 3 s](look-ups-give-up-on-a-far-holder.md)
- [A client that only read on made an order `unconfirmed` early](reader-hastens-unconfirmed.md)
- [A request from the log gave an order a false deadline](saved-last-word-gives-order-a-false-deadline.md)
- [Voids were in doubt although the holder never heard of its order](unanswered-holders-voids-are-in-doubt.md)

## Grants and held qubits

Handing stored pairs over, and the qubits that applications hold.

- [A busy client's `close` left a long hold taken](busy-client-closes-without-releasing.md)
- [Closing a client took its qubits from other clients](close-resets-held-qubits.md)
- [`correct` returned true for qubits that were gone](correct-true-for-gone-qubits.md)
- [A restarted device did a rotation twice](device-restart-repeats-rotation.md)
- [The lead went on counting qubits whose release was lost with a session](freed-lost-with-a-session.md)
- [Pairs were in doubt after a restart of the receiver's node](in-doubt-after-node-restart.md)
- [Pairs were in doubt after a mere reconnection](in-doubt-after-reconnect.md)
- [A late `Keep` cost halves that had been delivered](late-keep-resets-delivered-half.md)
- [Qubits counted as taken after the link's clock went back](new-clock-keeps-qubits-taken.md)
- [Another application could make an operation `busy`](operate-busy.md)
- [Another application could make a rotation be done twice](operate-done-twice.md)
- [An error in a large operation dropped its earlier results](operate-drops-earlier-results.md)
- [A restarted node's peer kept the orphaned halves](orphaned-halves-stay-held.md)
- [The lead forgot held qubits](overtaken-herald-hides-held-qubits.md)
- [An empty memory was taken to be held](overtaking-release-leaves-phantom-hold.md)
- [A new calibration failed waiting stored orders](recalibration-fails-stored-orders-in-doubt.md)
- [A new calibration took delivered qubits away](recalibration-takes-held-qubits.md)
- [`restart` dropped a standing order's set at the other end](restart-drops-far-standing-set.md)
- [A restart dropped the last set of a standing order](restart-drops-last-standing-set.md)
- [`restart` destroyed qubits that the other end held](restart-drops-qubits-at-other-end.md)
- [A standing order's sets kept coming long after an end had died](sets-outlast-dead-lead.md)
- [A silent station put pairs in doubt that it still knew of](silent-station-puts-pairs-in-doubt.md)
- [A station forgot grants that were still open](station-forgets-open-grants.md)
- [A killed station cost a half that was then delivered](station-kill-resets-delivered-half.md)
- [A timed measurement lost to the end of its hold](timed-measurement-loses-to-reclaim.md)
- [One kill of a station lost every later stored pair](unanswered-keep-loses-every-pair.md)
- [A grant named the station's last run](grant-names-stations-last-run.md)
- [A new calibration changed pairs that were already held](recalibration-spoils-held-pairs.md)
- [A timed measurement lost qubits that were within their hold](timed-measurement-loses-held-qubits.md)
- [A recalibration put a restarted node's pairs in doubt](recalibration-puts-pairs-in-doubt.md)
- [A time of use lengthened the hold](use-within-lengthens-the-hold.md)
- [Timed operations crashed a node whose memory was silent](timed-operations-crash-the-node.md)

## The client library and its commands

Threads, signals, reconnecting, the examples and the qlink adapter.

- [Calls that timed out locked their application out](abandoned-calls-keep-their-pairs.md)
- [A repeat of a fulfilled ID was refused like a new order](refusal-hides-a-fulfilled-id.md)
- [The guide's program kept pairs that its receiver discarded](guides-stream-keeps-lost-pairs.md)
- [An `accept` on a broken connection never brought back a detached order](accept-while-offline-strands-order.md)
- [Cancelling all tasks cut an `AsyncClient` off for good](async-close-at-shutdown-cancels-nothing.md)
- [An asyncio program's last verdict was lost at its end](async-exit-loses-verdict.md)
- [A client was dropped for a backlog that it was reading](backlog-drops-prompt-client.md)
- [A refusal that could not be decoded kept a client reconnecting](bad-offer-loops-client.md)
- [Bits were measured in X and reported as Z](bits-in-other-bases.md)
- [A client lost its credential file after `chdir`](chdir-loses-rotated-credential.md)
- [A client kept thousands of holds that had run out](client-keeps-expired-holds.md)
- [`close()` in a signal's handler waited for ever for `on_event`](close-in-handler-waits-for-on-event.md)
- [`close()` in a signal's handler could deadlock](close-in-signal-handler-deadlocks.md)
- [Closing over TLS took two seconds](close-over-tls-takes-two-seconds.md)
- [A forked child kept a closed client alive](closed-client-lives-on-in-fork.md)
- [The commands kept the latest void to themselves](commands-withhold-last-void.md)
- [`entlink receive --orders 1` exited 0 though it was denied](denied-receive-exits-0.md)
- [Two examples ended if their node was down for a measurement](examples-die-with-their-node.md)
- [An example hung when it was run again after Ctrl-C](examples-hang-after-ctrl-c.md)
- [`sys.exit()` in `on_event` hung the program](exit-in-on-event-hangs.md)
- [An acknowledgement of 1024.0 threw a client out again and again](float-acknowledgement-loops-client.md)
- [A forked child hung on its parent's order](forked-child-hangs-on-parents-order.md)
- [The least deadline of the stated formula was rejected](least-deadline-rejected.md)
- [A lost run took unknown fields](lost-run-unknown-field.md)
- [2,000 blocking clients in one process did not all reconnect](many-blocking-clients.md)
- [A client with many unanswered orders was thrown out again and again](many-orders-loop-on-busy.md)
- [A worker thread's client never reconnected](never-redials-after-main-returns.md)
- [A deadline of `numpy.int32(10_000)` ran out after 1.4 s](numpy-deadline-wraps.md)
- [An order with `use_within_ms` threw a receiver of 0.1.0 off its node](old-receiver-breaks-on-use-within.md)
- [`on_event` could deadlock a blocking client](on-event-deadlocks.md)
- [Waiting orders made `entlink receive` miss stored pairs](open-orders-slow-receive-command.md)
- [`entlink order --id` could not take over without proof](order-command-cannot-resume-after-upgrade.md)
- [`entlink order` left an order running for nobody](order-command-strands-order.md)
- [The other end's handle gave wrong bits](other-ends-handle-gives-wrong-bits.md)
- [The first of two overlapping `accept` calls timed out](overlapping-accepts-unreachable.md)
- [An error in a qlink caller's loop left its request running](qlink-error-strands-request.md)
- [The adapter expired pairs before it gave them](qlink-expire-before-pairs.md)
- [A void after the outcome gave no `EXPIRE`](qlink-late-void-no-expire.md)
- [The qlink adapter raised for some times, and named the wrong origin](qlink-max-time-and-origin.md)
- [The adapter let in requests for any purpose](qlink-purpose-not-enforced.md)
- [The adapter crashed on positions that another client had had](qlink-receiver-crashes-on-gap.md)
- [Probabilities of 0 and 1 gave each basis half](qlink-second-probability-ignored.md)
- [A qlink receiver gave false bases to the bits of an inherited order](qlink-successor-mislabels-bases.md)
- [`entlink receive` ignored Ctrl-C while its output was blocked](receive-ignores-ctrl-c.md)
- [`receive` raised an error that was no `EntlinkError`](receive-timeout-error.md)
- [A new connection was sent every waiting `accept` at once](reconnect-repeats-every-accept.md)
- [`sys.exit()` cancelled a key order](sigterm-exit-cancels-key-order.md)
- [One late handshake made a client reconnect for ever](stale-tls-connection-loops-client.md)
- [The command left one-sided sets of a standing order unmarked](standing-command-hides-one-sided-sets.md)
- [The commands dropped pairs from unbuffered output](unbuffered-output-drops-pairs.md)
- [Calls of `accept` went on waiting after a close](waiting-accepts-outlast-close.md)
- [An alarm's error broke the blocking client](alarm-in-a-call-breaks-blocking-client.md)
- [`close` called a dropped acknowledgement recorded](earlier-sync-hides-an-ignored-ack.md)
- [A JSON client was told `cancelled` for its own unmatched leg](json-client-is-told-cancelled-for-unmatched.md)
- [A caller's `TypeError` cost other orders their pairs](mistaken-call-costs-other-orders.md)
- [The library was locked out of a node of 0.4.0 without an error](new-library-is-locked-out-of-old-node.md)
- [One application's fresh sets kept disconnecting another, of 0.3.0](new-terms-disconnect-old-application.md)
- [`entlink receive` took more orders than it read](receive-takes-more-orders-than-it-reads.md)
- [A call in `on_event` raised `InvalidRequest`, but was sent](refused-call-in-on-event-is-done.md)
- [`sync` confirmed an `ack` that was ignored](sync-confirms-an-ack-that-is-ignored.md)
- [A cancel missed an order that still waited](cancel-misses-a-waiting-order.md)
- [A waiting call used up its own ID](try-uses-up-its-id.md)
- [A waiting call slept through its window or its start](waiting-call-oversleeps.md)
- [A waiting call ended with the reason of its last try](last-try-gives-the-reason.md)
- [A steady excess of waiting calls left the link idle](excess-of-waiting-calls-idles-the-link.md)
- [Service levels counted each try of a waiting call](levels-count-each-try.md)
- [`entlink explain` did not know a refused group](refused-group-is-unknown.md)
- [A restart undid a cancel that the waiting client had yet to hear](restart-forgets-cancel-for-absent-client.md)
- [Later clients erased the proof of a holder's death](later-clients-erase-a-death.md)
- [A look-up did not know an order that the library had refused](look-up-misses-the-librarys-refusal.md)
- [The library used a caller's enums and NumPy numbers as they came](callers-types-used-as-they-came.md)
- [A backlog for a dead peer locked clients out of every link](backlog-for-a-dead-peer-locks-clients-out.md)
- [A receiver that reconnected at the limit on wildcards stayed deaf](refused-accept-is-never-repeated.md)
- [`receive --orders` gave its last order up if the node stalled](receive-gives-up-its-last-order.md)

## Fidelity and test pairs

A link is noisier or dimmer than its calibration says.

- [A busy link stayed noisy long after it was mended](busy-link-stays-noisy.md)
- [A grant outlasted its link's vouching while the lead was cut off or dead](cut-off-lead-serves-noisy-sets.md)
- [A dark link went on showing its rate](dark-link-keeps-its-rate.md)
- [A fast busy link noticed one fall in 50 late](fast-link-notices-late.md)
- [Holds that kept a small memory full made a healthy link noisy](full-memory-makes-link-noisy.md)
- [A link whose qubits were held did not notice noise](held-qubits-hide-noise.md)
- [An idle tunable link noticed a fall in its rate late](idle-tunable-link-hides-dimming.md)
- [A station and a lead that restarted together hid noise](joint-restarts-hide-noise.md)
- [Measured pairs were stated with the fidelity of a later time](measured-pairs-get-later-fidelity.md)
- [A change of the fidelity loss cut a herald in two](new-loss-cuts-herald.md)
- [A noisy link gave away the time of the orders that waited for it](noisy-link-books-its-time-twice.md)
- [A noisy link called a fidelity unreachable that its calibration reaches](noisy-link-says-fidelity-unreachable.md)
- [A noisy link delivered pairs that it knew to be poor](noisy-recalibrated-delivers-poor-pairs.md)
- [A hopeless order on a noisy tunable link crashed its node](noisy-tunable-crash-loop.md)
- [A noisy link threw a client of 0.1.0 off its node](old-client-breaks-on-noisy-link.md)
- [A link calibrated at 0.8 noticed a fall late](poorer-link-noticed-late.md)
- [A sound link stayed noisy for too long after its station's reboot](reboot-leaves-link-noisy.md)
- [A slow link guessed how long a reboot had taken](reboot-of-unknown-length-is-guessed.md)
- [A corrected calibration did not clear the loss](recalibrated-link-stays-noisy.md)
- [Restarts during a recovery left a link noisy for good](restarts-leave-link-noisy.md)
- [A second fall of a busy link was noticed late](second-fall-noticed-late.md)
- [Key orders of one pair failed on a slow link](small-key-orders-fail-on-slow-link.md)
- [A station that kept restarting never noticed noise](station-restarts-hide-noise.md)
- [A warm memory kept an untested link noisy](warm-memory-delays-first-tests.md)
- [A long-lived warm memory hid a fall in the rate](warm-memory-hides-dim-link.md)

## Disks and catching up

A disk is full or damaged, or an end copies what it lacks.

- [Acknowledged outcomes stayed on the disk](acked-outcomes-stay.md)
- [An archive that a start could not read was forgotten](archive-unread-at-start.md)
- [A broken catch-up skipped half of the archive](broken-catch-up-skips.md)
- [A link that was catching up dropped what a closing client had said](catch-up-drops-last-words.md)
- [A large backlog kept a link from catching up](catch-up-too-large.md)
- [One link's damaged file kept its whole station down](damaged-nature-file-stops-station.md)
- [A node's own logs kept its disk full](failed-checkpoint-keeps-space.md)
- [A disk that was full of expired orders stayed full](full-disk-never-frees.md)
- [A full disk was reported as a link that is down](full-disk-wrong-reason.md)
- [A half caught-up end had its peer erase a running order](half-caught-up-drops-order.md)
- [A half caught-up lead could fail an order for ever](half-caught-up-lead-loops.md)
- [An idle node never noticed damage to its log](idle-log-rots.md)
- [An idle node kept its archives](idle-node-keeps-archives.md)
- [An idle node kept a damaged log](idle-node-keeps-damaged-log.md)
- [An ID was refused as `link_down` for ever](link-down-for-ever.md)
- [One failed read made a look-up say `unknown`](one-read-error-unknown.md)
- [A failed read at a start emptied the disk](read-error-at-start-drops-outcomes.md)
- [One failed read left a hole in a peer's archive](read-error-in-catch-up-skips.md)
- [A disk that had been slow was refused long after it recovered](recovered-disk-still-refused.md)
- [An `unconfirmed` order stayed open after a late acknowledgement](reopened-order-not-filed.md)
- [A restart trusted pages that a failed sync had never written](restart-trusts-failed-sync.md)
- [A reader that kept acknowledging held up a catch-up](slow-reader-blocks-catch-up.md)
- [Orders for which the archive had no room never expired](unarchived-orders-never-expire.md)
- [A full pipe on standard error stopped a node](unread-log-stops-node.md)
- [One unreadable archive file stopped a node](unreadable-archive-stops-node.md)
- [Two ends that start with unreadable archives never finish catching up](unreadable-archives-never-catch-up.md)
- [A checkpoint's second try could have had no records](checkpoint-retry-reuses-iterator.md)
- [Damage to synced frames was taken for a torn tail](damaged-log-is-not-logged.md)
- [A node wrote on into a log that had been deleted](deleted-log-is-never-mended.md)
- [A disk error dropped the rest of a batch of messages](disk-error-drops-batch.md)
- [A conversion with no room kept the disk full](failed-conversion-keeps-disk-full.md)
- [Results that were given up stayed on the disk](given-up-results-stay-on-disk.md)
- [A stalled disk froze its node](hung-disk-freezes-node.md)
- [A link stayed down after one of two archives could be read again](link-stays-down-after-one-archive-is-readable.md)
- [A neighbour's stalled disk held up orders on other links](neighbours-hung-disk-stops-other-links.md)
- [An order that only one disk had was acknowledged](order-on-one-disk-is-acknowledged.md)
- [A stalled disk froze its node at the line that reported it](stalled-disk-still-freezes-node-by-its-log-line.md)
- [An error on the sync thread wedged the node](sync-thread-dies-and-wedges-node.md)

## The record stores

How records reach a store, and what becomes of them when it is busy, damaged or restored.

- [A busy node outran its record stores](busy-node-outruns-its-stores.md)
- [A recorder that was down could leave with the only copy of some bills](down-recorder-leaves-with-the-only-bills.md)
- [One long note cut a node off from its recorders](long-note-cuts-node-off.md)
- [One application's questions kept the stores from all others](look-ups-block-the-stores.md)
- [One store vouched for a list that another gave](one-store-vouches-for-anothers-pages.md)
- [A database's password was written to network.json](password-shown-by-cutting-a-url.md)
- [A recorder dropped TLS, or crashed, with an ordinary database](recorder-drops-tls-or-misreads-text.md)
- [Damage went unnoticed until the twin was damaged too](damage-waits-for-its-check.md)
- [A slow recorder dated a restore too early](slow-recorder-dates-a-restore.md)
- [A store did not notice that it had gone back](store-goes-back-unnoticed.md)
- [A bill was empty and `complete` during `pg_restore`](bill-is-empty-during-a-restore.md)
- [A full store called the hour of a running order `incomplete`](pruned-hour-of-a-running-order.md)
- [A feed stalled at a full disk, or undid an outcome](feed-stalls-or-undoes-a-row.md)

## Overload

A node is short of CPU, or one client costs it too much.

- [A crowd that hung up at once stalled its node](hang-ups-are-not-charged.md)
- [A node refused a burst for an overload that had ended two seconds before](old-price-refuses-a-burst.md)
- [After a full machine, a lead kept an application's old lag](full-machine-leaves-lead-a-stale-lag.md)
- [Thousands of ticket books stopped a link, and then its tickets](many-books-stop-a-link.md)
- [An application's patterns stalled a node at each new sender](accept-patterns-stall.md)
- [A hub that falls behind calls its links down, and fulfils almost nothing](busy-lead-says-link-down.md)
- [A follower's order had no answer until its deadline](follower-order-unanswered.md)
- [A quote at the follower reset the link](follower-quote-resets-link.md)
- [A healthy link refused every order as `link_down`](follower-stale-link-down.md)
- [One read of `get_orders` stalled a node for seconds](get-orders-stall.md)
- [A stream number above 2^63 stopped the station](huge-stream-number-stops-station.md)
- [Idle connections and unread orders stalled a node](idle-connections-stall-node.md)
- [One application's bases stalled a station's other links](many-bases-stall-station.md)
- [The qlink adapter was thrown out for welcoming many purposes](many-purposes-trip-too-fast.md)
- [`failed` came a few milliseconds after the deadline, on a busy machine](outcome-waits-for-other-connections.md)
- [The audit found late outcomes on a starved machine, for a third time](outcomes-queue-after-a-freeze.md)
- [An overloaded hub failed what it admitted, and links that were up refused as `link_down`](overloaded-hub-fails-what-it-admits.md)
- [A flooded node's idle neighbour waited for syncs that never came](idle-neighbour-waits-for-syncs.md)
- [A flood after an idle second seemed cheap](flood-after-idleness-seems-cheap.md)
- [An order that was refused as `overloaded` ended `unconfirmed`](overloaded-refusal-gets-no-verdict.md)
- [A neighbour's return stalled the node's other links](peers-return-stalls-the-node.md)
- [Quotes grew a node without limit](quote-flood-memory.md)
- [A crowd's redials made outcomes late](redialling-crowd-makes-outcomes-late.md)
- [Refusals for one link broke the connection for all](refusals-break-connection.md)
- [Refusals for one link slowed the others](refusals-slow-other-links.md)
- [An idle network that once fell behind stayed at full CPU](idle-network-never-calms-down.md)
- [After a neighbour's return, a node hung up on clients over and over](shed-clients-all-repeat-at-once.md)
- [A process that stalled for 100 ms had its link called down](stall-called-link-down.md)
- [A slow disk was blamed on the CPU](slow-disk-blamed-on-cpu.md)
- [`status` and the log said nothing of a slow disk](slow-disk-is-not-named.md)
- [A slow disk was reported as a link that is down](slow-disk-wrong-reason.md)
- [One refused quote took the lead a tenth of a second](slow-quote.md)
- [One reader's backlog stalled its node](slow-reader-stalls-node.md)
- [A starved node took a few punctual timers for the end of its spell](spell-of-stalls-ends-early.md)
- [A lead refuses orders long after its follower's stalls have ended](followers-stalls-never-lapse.md)
- [One node's stalls get orders refused at its machine's other nodes](one-nodes-stalls-cost-other-nodes.md)
- [Short stalls get most orders on weak links refused](short-stalls-shut-weak-links.md)
- [Many standing orders stalled the lead](standing-orders-stall.md)
- [A node that was starved of CPU blamed its peer and its disk, and overstated its chances](starved-node-blames-others.md)
- [A crowd of TLS applications is slow to come back](tls-crowd-barely-reconnects.md)
- [Strangers' TLS handshakes stalled a node](tls-handshakes-stall.md)
- [A node that had been paused threw out a client as too fast](too-fast-after-pause.md)
- [Waiting requests could take 250 MB a connection](waiting-requests-memory.md)
- [Requests that waited for one link stalled the node](waiting-requests-stall.md)
- [A hub whose host withholds CPU time refuses orders that it could serve (open)](withheld-time-gets-a-hubs-orders-refused.md)
- [Steps of planning multiplied windows by orders](windows-times-orders.md)
- [Refusals filled a node's memory, and its reports](refusals-fill-memory-and-reports.md)

## Networks, secrets and moves

Setting up, editing, reloading, draining and moving.

- [A new application was given the restored orders of a removed receiver](books-name-no-application.md)
- [A removed application's orders ran on if it was soon added again](app-added-again-keeps-its-orders.md)
- [The dashboard ignored a credential that was added](credentials-not-followed.md)
- [A restart spoilt a neighbour's qubit, as its drain never asked while an order was open](drain-forgets-neighbour-behind-open-order.md)
- [`drain` called a node drained that had restarted](drain-lies-after-crash.md)
- [`restart` never got past its drain, and left it on](drain-never-ends.md)
- [A drained follower took a stored order](drained-node-takes-orders.md)
- [`export` overwrote another network's first folder](export-overwrites-another-network.md)
- [A failed reload closed links for good](failed-reload-closes-links.md)
- [A `restart` that gave up ended another command's kept drain](failed-restart-ends-kept-drain.md)
- [Fewer qubits crashed a node with a standing order](fewer-qubits-crash-loop.md)
- [`status` on the follower's host missed its lead's drain](follower-misses-leads-drain.md)
- [A node's former host answered for it](former-host-answers-for-moved-node.md)
- [Going back to copies locked running clients out](going-back-locks-running-clients-out.md)
- [A node was stopped again when it moved back](hold-stays-on-former-host.md)
- [A retention of 1e300 s passed `init` and killed every node](huge-retention.md)
- [An interrupted removal could not be finished](interrupted-edit-is-not-finished.md)
- [A node whose address was edited was lost to its clients](moved-node-unreachable.md)
- [Links stayed down after a move back to a paused host](moving-back-leaves-links-down.md)
- [Knocking for many nodes made outcomes late](knocks-make-outcomes-late.md)
- [A network could get a second `id`, which its disks refuse](network-gets-second-id.md)
- [One host had both ends of a link](one-host-takes-both-ends.md)
- [`reload` hung while an `apply` waited for its answer](open-question-blocks-reload.md)
- [A link served while its parts had different calibrations](parts-disagree-on-calibration.md)
- [`reload` failed if a link's old station answered a few seconds late](reload-fails-after-slow-station.md)
- [`reload` failed when a link moved to a new station](reload-fails-when-link-changes-station.md)
- [`reload` succeeded while a node kept a revoked token](reload-keeps-revoked-token.md)
- [Any reload marked sound links `noisy`](reload-marks-noisy.md)
- [After a reload, a node stated a retention time that it did not keep](reload-misstates-retention.md)
- [A removed application's orders kept their part of a link](removed-application-keeps-its-share.md)
- [A key that appeared twice in `network.json` hid an entry](repeated-key-hides-entry.md)
- [A station kept the sessions of a retired secret](retire-keeps-station-sessions.md)
- [A network of 0.1.0 with the policy `share` could not start](retired-policy-stops-network.md)
- [A node stayed drained for 20 s before it returned to its disk](return-awaits-waiting-link.md)
- [A host that returned served its links a second time](returned-host-fulfils-failed-order.md)
- [A rotation brought a revoked token back](revoked-token-returns.md)
- [A rotation of the links' secrets failed stored orders](rotation-fails-stored-orders.md)
- [A rotation missed a link that had changed its station](rotation-skips-moved-link.md)
- [A second drain trusted the answer that ended the first](second-drain-trusts-old-answer.md)
- [A short pause of the neighbour ended a drain's wait](short-pause-ends-drain.md)
- [The processors refused reloads once they had another standby](standby-upsets-processors.md)
- [A link made no pairs once its taken-over node had new standbys](new-standbys-stall-a-taken-over-link.md)
- [A node did not name a neighbour of the previous wire version](older-neighbour-goes-unnamed.md)
- [A `restart` that was terminated left its node drained](terminated-restart-keeps-drain.md)
- [Two `init` at once mixed their secrets](two-inits-mix-secrets.md)
- [`drain --undo` from another folder lasted only until a restart](undo-elsewhere-keeps-drain.md)
- [`systemctl reload` of one part would succeed though the part kept its old secrets](units-reload-by-signal.md)
- [A restart could miss a new number of workers](restart-misses-new-workers.md)
- [A copy of `data/` was not enough to go back to 0.3.0](copy-of-data-cannot-go-back.md)
- [A link that was put back on the simulator stayed missing](back-to-simulator-leaves-link-missing.md)
- [A clean stop moved parts if etcd was away](clean-stop-while-etcd-is-away-moves-parts.md)
- [A running client knocked at a former standby](client-misses-take-over-after-new-standby.md)
- [A removal that was deployed by a plain copy never became final](copied-folder-leaves-removal-pending.md)
- [A plain drain made a waiting move go ahead](drain-makes-waiting-move-lose-pairs.md)
- [An earlier network file kept a node down](earlier-file-keeps-moved-node-down.md)
- [An edit just before an upgrade blocked it](edit-before-upgrade-blocks-it.md)
- [Each of etcd's elections started the minute of rest afresh](etcd-election-restarts-the-minute-of-rest.md)
- [An export that was ahead of its host's version kept a node down](export-ahead-of-version-keeps-node-down.md)
- [An export gave a host another's secrets](export-hands-a-host-other-hosts-secrets.md)
- [An edit that had failed took effect at a later export](failed-edit-takes-effect-at-later-export.md)
- [A move that gave up left measured orders paused](failed-move-leaves-orders-paused.md)
- [A full etcd stopped take-over unnoticed](full-etcd-stops-take-over-unnoticed.md)
- [A host kept an edit that was made before its start](host-keeps-edit-made-before-its-start.md)
- [An interrupted upgrade switched only some hosts](interrupted-upgrade-switches-some-hosts.md)
- [A move soon after a deleted directory lost the archive](move-after-deleted-directory-loses-orders.md)
- [A planned move put a drained node back in service](move-forgets-kept-drain-and-stop.md)
- [A drained move lost the unsaved outcomes of an order that had ended](move-loses-unsaved-outcomes-of-ended-order.md)
- [Moving two former neighbours together erased their removed link's orders](move-of-both-ends-erases-removed-links-orders.md)
- [A move took a running node for lost, and skipped its drain](move-skips-drain-of-running-node.md)
- [A new node inherited a stop on a host that had been off](namesake-stays-stopped-after-export.md)
- [A new application read a removed namesake's outcomes](new-application-reads-removed-ones-outcomes.md)
- [New clients were refused by a replaced node](new-client-is-answered-by-replaced-node.md)
- [A link's new station got the former one's secrets](new-station-gets-former-ones-secrets.md)
- [New standbys kept nodes from returning to their disks](nodes-never-return-after-new-standbys.md)
- [An edit succeeded while a host that had lost etcd kept a revoked token](reload-succeeds-while-revoked-token-lives.md)
- [A removed application's order ran on](removed-applications-order-runs-on.md)
- [A new node inherited a removed one's stop](removed-node-comes-back-stopped.md)
- [`takeover restore` failed after an empty etcd got a snapshot](restore-fails-after-empty-etcd-gets-snapshot.md)
- [A link that was removed during a rotation kept its old secret](retired-secret-still-opens-removed-link.md)
- [A node returned to its former host while a neighbour still copied from it](return-leaves-copying-neighbour-without-history.md)
- [A rotation that 0.4.0 had begun kept the hosts' key](rotation-across-upgrade-keeps-hosts-key.md)
- [A rotation left a former host its key](rotation-keeps-hosts-key.md)
- [After `takeover setup`, a serving host lost its nodes](setup-takes-over-from-host-not-yet-restarted.md)
- [A shortened lease kept lapsing](shorter-lease-keeps-lapsing.md)
- [A slow copy left finished orders on one disk for minutes](slow-copy-leaves-orders-on-one-disk.md)
- [A standby with a full disk took a node, and never ran it](standby-with-full-disk-takes-node-and-never-runs-it.md)
- [A standby that had missed a rotation took a node over](standby-with-retired-secrets-takes-over.md)
- [A standby without a new application's token cancelled its orders](standby-without-new-secrets-cancels-orders.md)
- [Two moves of neighbours overlapped, and stranded their link](two-moves-at-once-strand-a-link.md)
- [An application that an earlier file had removed kept its orders](undone-app-add-keeps-its-orders.md)
- [An addition that was not exported yet kept a lost node down](unexported-addition-keeps-lost-node-down.md)
- [An upgrade ended the hosts that had been started with a links file](upgrade-ends-hosts-started-with-links-file.md)
- [After an upgrade, one missing token kept every part from its standby](upgrade-stops-take-over-of-unconcerned-parts.md)
- [A wrong clock cut a host off from etcd](wrong-wall-clock-cuts-host-off-from-etcd.md)
- [An order that its client had left blocked every drained move](closed-clients-order-blocks-move.md)
- [An `app add` before the upgrade's restart blocked every reload](edit-before-restart-blocks-revocation.md)
- [A host that was paused during `upgrade --force` is stuck](host-left-out-of-upgrade-is-stuck.md)
- [A host's start dropped a fresh stop](host-start-drops-a-fresh-stop.md)
- [`entlink stop` fails on a full disk](stop-fails-on-full-disk.md)
- [A move counted on the copy of a former neighbour that had just been lost](move-counts-on-lost-former-neighbours-copy.md)
- [A move that had happened said that nothing was changed](move-that-happened-says-nothing-changed.md)
- [A namesake that is added before the upgrade reads the former outcomes](namesake-added-before-upgrade-reads-outcomes.md)
- [An old removal at another node cancelled an application's orders](old-removal-elsewhere-cancels-orders.md)
- [A removed link's copy keeps a node from returning (open)](removed-links-copy-keeps-node-from-returning.md)
- [A stopped node moved without the last copy of a removed link](stopped-node-moves-without-its-last-copy.md)
- [A link that came and went kept a lost node down](undone-link-keeps-lost-node-down.md)
- [A removal that was undone cancelled the orders](undone-removal-cancels-orders.md)
- [A new node that awaited its export kept the processors down](unexported-node-keeps-processors-down.md)
- [Hosts that had gone back to 0.4.0 counted as upgraded](after-going-back-hosts-count-as-upgraded.md)
- [A crashed writer's draft stayed for good](crashed-writers-draft-stays.md)
- [A link's earlier removal undid a later drain](drain-before-reload-is-undone.md)
- [Open: a drain ends before the holder hears that its order is complete](drain-ends-before-the-holder-hears.md)
- [A drain outlasted its link's removal](drain-outlasts-removal.md)
- [A restarted node could not be drained while its peer was down](drain-waits-for-ever-for-expired-order.md)
- [An export of an earlier network file ended a later node's orders](earlier-file-ends-a-later-nodes-orders.md)
- [A reload that reached no process made a removal final](failed-reload-cancels-replaced-tokens-orders.md)
- [With etcd, going back to 0.4.0 started nothing](going-back-with-etcd-starts-nothing.md)
- [A stopped node was still stopped when it moved back](hold-outlasts-its-stay.md)
- [A later edit made a killed move, with no drain](killed-move-happens-at-next-export.md)
- [A host that had missed an upgrade took a node over](left-out-host-still-takes-over.md)
- [A lone end rested while a short measured order was open](lone-end-rests-with-short-order-open.md)
- [A move that was killed or cut off left its drain on](move-cut-off-leaves-orders-paused.md)
- [A moved node forgot a removal that only its folder knew](move-forgets-a-removal.md)
- [A move held a long order still while it waited for a short one](move-pauses-long-order-behind-a-short-one.md)
- [A moved node restarted undrained on its former host](moved-node-restarts-undrained.md)
- [Two neighbours returned in one version, and their link waited](neighbours-return-together-and-wait.md)
- [A snapshot of etcd from four rotations ago could not be restored](old-etcd-snapshot-cannot-be-restored.md)
- [A refused `app add` left a file outside the folder](refused-app-add-writes-outside-the-folder.md)
- [`remove` took a node from which a silent neighbour still copied](remove-misses-a-silent-copier.md)
- [The repeat of an interrupted removal left the token working](repeated-removal-leaves-token-alive.md)
- [`entlink restart` failed short measured orders](restart-fails-short-measured-orders.md)
- [A restored host started on the word of a former standby](restored-host-asks-only-a-former-standby.md)
- [A return trusted a former neighbour's copy that was just lost](return-trusts-lost-former-neighbour.md)
- [A slow etcd moved a node after its drain had ended](slow-etcd-moves-undrained-node.md)
- [A take-over undid a drain that had just been confirmed](take-over-undoes-a-fresh-drain.md)
- [Two commands that gave up left a node drained](two-commands-give-up-and-leave-node-drained.md)
- [`entlink up` edited an exported folder](up-edits-exported-folder.md)
- [A move by hand does not wait until a new standby is known](edit-by-hand-skips-the-wait-for-new-standbys.md)
- [After a forced move, the node's neighbour is not taken over](forced-move-leaves-the-neighbour-untold.md)
- [Without etcd, one dead host keeps its neighbour's host from starting](host-without-etcd-waits-for-a-neighbours-host.md)
- [Hosts of 0.4.0 take a node over before its new standby is known](last-release-skips-the-wait-for-new-standbys.md)
- [A move goes to a standby that was lost during its drain](move-goes-to-a-standby-lost-in-its-drain.md)
- [A move goes to a standby that is a release ahead of the neighbours](move-goes-to-a-standby-of-another-release.md)
- [The move of a node of 0.4.0 never returned](move-of-old-node-never-returns.md)
- [A reload left a removal open at a stopped node](reload-skips-stopped-node-of-own-unit.md)
- [A restart said that a node served while it was drained for a move](restart-says-moved-node-serves.md)
- [A restored host starts past a take-over that only it knew of](restored-host-was-the-only-one-to-know.md)
- [A host that an upgrade left out cannot read the version of a later take-over](left-out-host-cannot-read-a-take-over.md)
- [A restart, or a standby's early loss, takes a waiting node's way back (open)](waiting-node-loses-its-way-back.md)
- [A kept drain ends if the node's new host is lost before it reports](second-move-drops-a-kept-drain.md)
- [An undo claimed to end the drain of a suspended command](suspended-command-keeps-node-drained.md)
- [A take-over during a move left the successor drained](take-over-in-a-move-leaves-node-drained.md)
- [A link that lacked tests waited far too long for new ones](absent-end-slows-later-tests.md)
- [Beside other busy programs, a large machine's nodes fulfilled almost nothing](busy-neighbours-starve-nodes.md)
- [A closed receiver left a sound link called down](closed-receiver-leaves-link-called-down.md)
- [A host that is cut off from etcd accepts a revoked token (partly open)](cut-off-host-keeps-a-revoked-token.md)
- [A drained node stopped before its holder heard `complete`](drained-node-stops-before-complete.md)
- [An earlier admission was offered as a new order](earlier-admission-is-offered-as-a-new-order.md)
- [An application's first late read failed another application's orders](first-late-read-fails-others.md)
- [A node that kept hanging fired no alert](flapping-node-fires-no-alert.md)
- [A paused worker's full door dropped other clients](full-door-drops-clients.md)
- [A handler's call deadlocked the client](handlers-call-deadlocks-client.md)
- [A handler that raised one of entlink's errors hung the client](handlers-entlink-error-hangs-client.md)
- [A follower's orders lost their pairs if its messages to the lead were slow](herald-overtakes-slow-followers-word.md)
- [An idle link did not notice that its messages had turned slow](idle-link-misses-slow-spell.md)
- [An interrupted backup left a copy of the disk](interrupted-backup-leaves-a-copy.md)
- [An interrupted restore counted as planned work for good](interrupted-restore-stays-maintenance.md)
- [An ID that the library made named two orders](librarys-id-names-two-orders.md)
- [A look-up read and dropped the order's pairs](look-up-eats-the-orders-pairs.md)
- [A move succeeded while only the neighbours had the finished orders](move-ends-before-the-copy.md)
- [A move from a stopped host did not wait for the copy](move-from-a-stopped-host-skips-the-copy.md)
- [A move paused all its nodes while one waited for an absent application](move-pauses-all-behind-one-nodes-old-outcomes.md)
- [A move paused long orders for a standing order's whole period](move-pauses-for-a-standing-orders-period.md)
- [One move paused each node's long orders while later nodes drained](move-pauses-nodes-in-turn.md)
- [A move waited for ever for a stalled copy](move-waits-for-ever-for-a-stalled-copy.md)
- [A range of old failures stopped a new order](old-range-stops-a-new-order.md)
- [One hoarder shut out every long hold](one-hoarder-shuts-out-every-long-hold.md)
- [One refusal took a receiver's place for hours](one-refusal-takes-a-receivers-place-for-hours.md)
- [An order between two epochs was refused as `link_noisy`](order-between-epochs-is-called-noisy.md)
- [A paused worker held up reports, and orders on other links](paused-worker-holds-up-reports-and-ids.md)
- [A flood of quotes cost a modest application half of its orders](quote-flood-refuses-modest-orders.md)
- [A removed link's orders are unknown after both its nodes are taken over (a limit)](removed-link-lost-with-both-hosts.md)
- [A node that restarted before its move served again](restart-undoes-the-drain-of-a-move.md)
- [A restarted node refused orders as `not_accepting` while their receivers reconnected](restarted-node-says-not-accepting.md)
- [The first order after a fault was judged on stale figures](restored-standing-orders-are-judged-stale.md)
- [A returning disk had an order billed twice](returning-disk-bills-order-twice.md)
- [Each command waited for a silent member of etcd several times](silent-member-slows-every-command.md)
- [A silent node that moves leaves an application's removal behind (a limit)](silent-node-moves-without-its-removal.md)
- [One slow client lowers its whole application's chances (open)](slow-client-lowers-its-applications-chances.md)
- [A crowd's slow ping had orders refused after the crowd had passed](slow-ping-lingers.md)
- [A slow reader's tight orders failed far more often than stated](stale-halves-fail-slow-readers-orders.md)
- [A stall makes a running holder seem late](stall-makes-a-running-holder-seem-late.md)
- [On a machine that was short of CPU, admitted orders failed far more often than stated](stalls-fail-admitted-orders.md)
- [A starved node called its slow disk a shortage of CPU](starved-node-hides-slow-disk.md)
- [A read that never returned froze its node](stuck-read-freezes-node.md)
- [A tiny standing order failed another application's late reads](tiny-standing-order-fails-a-late-reader.md)
- [Two bookings shut out a third application's long orders](two-bookings-shut-out-a-third-application.md)
- [Workers that asked at once all gave up a receiver's last place](workers-all-give-up-the-last-place.md)
- [A move kept a node paused that had saved everything](move-keeps-a-node-paused-that-has-saved-all.md)
- [A move of two nodes cost a standing set its qubits](move-of-two-nodes-loses-a-standing-set.md)
- [An alert fired for a sound link whose receiver set a limit](receivers-limit-fires-serves-nobody.md)
- [A forced move gave up outcomes for which it had not waited](forced-move-gives-up-fresh-outcomes.md)
- [A move that is killed at its write leaves its node drained (open)](killed-move-leaves-node-drained.md)
- [The note of a host's version outlasted going back to 0.4.0 (partly open)](note-outlasts-going-back.md)
- [A restart of a neighbour's host keeps a lost host from being taken over (open)](restarted-neighbour-blocks-take-over.md)
- [Two moves of one node can leave its successor drained (open)](second-move-leaves-successor-drained.md)
- [A change of a link's settings left it without an epoch](link-without-an-epoch.md)

## Processes and the machine

Starting and stopping, signals, name servers and limits of the system.

- [A planned stop killed a node that was waiting for its disk](planned-stop-kills-a-saving-node.md)
- [Commands crashed on a client-only install](client-only-commands-crash.md)
- [Deleted logs went unnoticed](deleted-logs-unnoticed.md)
- [One failed fork ended every part](failed-fork-ends-network.md)
- [An inherited SIGCHLD setting ended every part](ignored-sigchld-ends-network.md)
- [Open: a node's memory rises in the soak](node-memory-rises.md)
- [Two networks on one machine could get the same port](moved-part-meets-anothers-port.md)
- [`start` refused a node whose disk's folder was gone](lost-disk-folder-blocks-start.md)
- [A name that did not resolve kept its neighbours from starting](lost-name-stops-neighbours.md)
- [A backup stopped a whole hub while one worker was paused](paused-worker-freezes-backup.md)
- [Root's commands broke a service that runs as another user](root-command-breaks-service.md)
- [A signal during a slow sync ended the node](signal-during-slow-sync-ends-node.md)
- [A slow name server locked a client out](slow-name-server-locks-client-out.md)
- [A slow name server froze every part at a reload](slow-name-server-stalls-nodes.md)
- [Four small mismatches with Linux](small-mismatches-with-linux.md)
- [On an older kernel, each part's start tried every file descriptor](start-tries-every-descriptor.md)
- [`stop` could miss a node that was just starting](stop-misses-starting-node.md)
- [`entlink stop` returned while the node still had its port](stop-returns-before-the-port-is-free.md)
- [A node crashed at a limit on threads](task-limit-crashes-node.md)
- [A thread that started while its part was pinned stayed so](threads-stay-pinned.md)
- [A file that could not be seen counted as missing](unseen-files-count-as-missing.md)
- [One `up` as root locked the service's user out](up-as-root-locks-service-out.md)
- [A wheel built with Python 3.13 did not run on 3.11](wheel-from-3.13-fails-on-3.11.md)
- [A disk with no room kills the station with SIGBUS](full-disk-kills-station-with-sigbus.md)

## What an operator is told

Status, metrics, logs, the dashboard and `explain`.

- [A link that was added again raised `station_restarted`](added-link-says-station-restarted.md)
- [A damaged credential made `status` call a node dead](bad-credential-says-down.md)
- [One order was counted as both refused and failed](counted-twice.md)
- [The dashboard and the report misled an operator](dashboard-misleads-operator.md)
- [Commands did not say that a recorder was of an earlier release](earlier-recorder-is-not-named.md)
- [`status` missed a dead station, and called a hub's serving links down](status-trusts-silence.md)
- [The dashboard answered without its token](dashboard-no-token.md)
- [A drained link was shown as serving](drained-link-shown-serving.md)
- [Draining hid a dead station](draining-hides-dead-station.md)
- [A link went "down" after the pause had ended](events-wrong-after-pause.md)
- [`explain` called an order that timed out refused](explain-calls-time-out-a-refusal.md)
- [`explain` denied an order whose nodes were down](explain-denies-order-of-silent-ends.md)
- [`explain` said that a refused order was never placed](explain-denies-refusal.md)
- [`explain` forgot the orders of a removed link](explain-forgets-removed-link.md)
- [`explain` said that a refusal was not worth a retry](explain-never-retry.md)
- [`explain` said that a standing order got every pair](explain-says-every-pair.md)
- [`explain` took two time-outs](explain-two-timeouts.md)
- [A node's former host called it down for good](former-host-says-moved-node-is-down.md)
- [`status` on the lead's host missed its follower's drain](host-status-misses-far-drain.md)
- [A killed station was never named](killed-station-invisible.md)
- [A station's restart raised no event if its lead restarted too](lead-restart-hides-station-restart.md)
- [A new calibration emptied a link's counters](link-restart-forgets-counters.md)
- [A node did not log the clients that it dropped](log-omits-clients.md)
- [The open metrics showed that a link had orders](open-metrics-show-orders.md)
- [Open link pages hid a paused node](open-pages-hide-paused-node.md)
- [Measured pairs were counted each time that they were sent](pairs-counted-twice.md)
- [A paused node's orders were listed as refused for CPU](pause-shown-as-cpu.md)
- [A link that was added again showed its whole past as one round](readded-link-shows-false-goodput.md)
- ["No refusals" was said for a silent node](refusals-none.md)
- [`refusals` missed a removal's failures if the receiver's end reloaded first](removal-failure-not-counted.md)
- [The dashboard missed a restart between two polls](restart-missed.md)
- [A second `reload` succeeded while a new node could not start](second-reload-hides-dead-part.md)
- [The page showed no spare pair in a warm memory](spares-never-shown.md)
- [A paused node's last rates were shown as new](stale-rates.md)
- [A running standing order had made "192 of its 4 pairs"](standing-line.md)
- [A link that a node had not loaded gave no event](unloaded-link-no-event.md)
- [A node's histogram of waits fell when a link was removed](wait-histogram-falls.md)
- [Waits of over 5 s were shown as 5 s](waits-capped-at-5s.md)
- [A flood of warnings could drop an error from the log](warnings-hide-errors.md)
- [A report had 5,000 pairs and 0 heralds a second](zero-heralds.md)
- [Usage was called complete after both disks were rolled back](usage-complete-after-rollback.md)
- [A refusal that no disk had was counted as a failure](unrecorded-refusal-billed-as-failed.md)
- [Usage seemed to count three orders too many as `failed_or_refused`](failed-or-refused-seemed-too-high.md)
- [Two backups without usage left it complete](backups-of-0.3.0-leave-usage-complete.md)
- [A node that could not start again counted as planned work for good](failed-restart-stays-maintenance.md)
- [With etcd, a node whose start had failed stayed in maintenance](failed-start-stays-maintenance-with-etcd.md)
- [One garbled datagram made `status` blame the release](garbled-datagram-makes-status-blame-the-release.md)
- [A late `drain` beat its undoing](late-drain-beats-its-undoing.md)
- [One late greeting kept a serving link down in `status`](late-greeting-keeps-a-serving-link-down-in-status.md)
- [A lost host counted as `unseen` after a restore](lost-host-counts-as-unseen-after-restore.md)
- [A move erased the orders and usage of a neighbour that had left the network](move-erases-removed-neighbours-usage.md)
- [A node that had moved and was stopped counted as down](moved-then-stopped-node-is-down.md)
- [An old disk called a removed link's usage complete](old-disk-calls-removed-links-usage-complete.md)
- [Refused orders filled the usage with empty rows](refused-orders-fill-usage.md)
- [A restore replaced the usage of orders that came after it](restore-replaces-newer-usage.md)
- [A restored end erased the usage of a neighbour that had been removed](restored-end-erases-removed-nodes-usage.md)
- [A restored lead erased the usage of a follower that had been removed](restored-lead-erases-removed-followers-usage.md)
- [Usage left out an order that a returning disk had archived](returning-disk-leaves-order-out-of-usage.md)
- [A socket's errors were hidden or fatal](socket-errors-hidden-or-fatal.md)
- [Usage took a spare qubit for one of a later grant](spare-qubit-counted-as-timed.md)
- [`status` exited 0 with a lost host or etcd](status-is-well-with-lost-host.md)
- [A network with every node stopped counted as healthy](stopped-network-counts-as-healthy.md)
- [Usage dropped days out of turn, and called the hole complete](usage-drops-days-and-says-complete.md)
- [`usage` billed from a replaced node](usage-from-replaced-node-says-complete.md)
- [A stopped node counted as down where it had once been tried](redeployed-then-stopped-node-is-down.md)
- [After both ends' clocks jumped, orders counted by the old time](clock-step-bills-order-in-an-old-hour.md)
- [The dashboard showed old states as current, and hid bursts of failures](dashboard-shows-old-states.md)
- [A deleted file of usage was noticed late](deleted-usage-file-is-noticed-late.md)
- [With a clock ahead, a row that had lost orders was `complete`](leads-clock-ahead-leaves-lost-orders-complete.md)
- [A link that was too slow to admit any order showed as healthy](link-that-admits-nothing-is-healthy.md)
- [A refusal that was lost with its connection counted twice](lost-refusal-counts-twice.md)
- [An unanswered ticket counted as two failures](unanswered-ticket-fails-twice.md)
- [A restart with new workers counted as a crash](new-workers-count-as-a-crash.md)
- [After a slow spell, `client.links()` went on calling a link `down`](recovered-link-stays-down-for-applications.md)
- [An order that was opened again was left out of usage](reopened-order-is-left-out-of-usage.md)
- [Short outages went unreported](short-outages-go-unreported.md)
- [A removed link's lost usage was called complete](taken-over-removed-link-says-complete.md)
- [An order that raised `Unanswered` was billed as failed](unanswered-order-is-billed-as-failed.md)
- [Usage was only presumed after a clean upgrade](usage-is-presumed-after-clean-upgrade.md)
- [Words and colours misled operators](words-and-colours-mislead.md)
- [One wrong wall clock billed the wrong hours, and displaced kept days](wrong-wall-clock-bills-wrong-hours.md)
- [The page's heading forgot a mass restart](dashboard-forgets-a-mass-restart.md)
- [An earlier network file hid a link's usage](earlier-file-hides-a-links-usage.md)
- [A link that refused every order fired no alert](impaired-link-refuses-all-and-is-healthy.md)
- [A link stayed down for 4 s after a cut, on a machine with late timers](link-stays-down-after-a-cut-on-a-late-machine.md)
- [Usage was complete after both disks were lost](usage-is-complete-after-two-lost-disks.md)
- [A usage row had a negative figure after many old disks (open)](usage-is-negative-after-many-old-disks.md)
- [An expired order was billed twice after a catch-up broke off](broken-catch-up-bills-order-twice.md)
- [Usage left out an order that still ran on a returning disk](running-order-of-returning-disk-is-left-out.md)
- [`entlink usage` crashed while the nodes still ran 0.4.0](usage-crashes-before-the-upgrade.md)
- [A list of windows looked whole, and showed one of a removed link as served](window-lists-look-whole.md)
- [The dashboard showed short or old figures as whole](dashboard-shows-short-figures.md)
- [Refusals were counted without their limit, receiver or application ID](refusals-lose-their-particulars.md)
- [Service levels counted legs and acknowledgements](levels-count-legs-and-acknowledgements.md)
- [`status` counted its own waits against the nodes](status-counts-its-own-waits.md)

## Hardware drivers

The driver interface and its conformance checks.

- [`driver check` failed a sound driver on a busy machine](driver-check-fails-on-busy-machine.md)
- [`driver check` failed sound hardware with a short memory](driver-check-fails-short-memories.md)
- [`driver check` passed a station that counts no attempts](driver-check-passes-blind-rate.md)
- [`driver check` passed ten faulty drivers](driver-check-passes-faulty-drivers.md)
- [`driver check` passed drivers that give wrong bits](driver-check-passes-wrong-bits.md)
- [A driver's missing fields went unnoticed on Python 3.14](driver-fields-unchecked-on-3.14.md)
- [Drivers that followed the example of 0.3.0 did not load](driver-of-0.3.0-lacks-clock.md)
- [A driver's worker kept its station from restarting](driver-worker-blocks-restart.md)

## Scenarios, reports and the audit

Reading scenario files, replaying them, planning, and checking the records.

- [The audit blamed the service for a move's drain, and for a restart that a loss hid](audit-blames-a-moves-drain.md)
- [The audit excused what the promises do not](audit-excused-unfair-shares.md)
- [The audit passed false chances on a full machine](audit-passes-false-chances-on-a-full-machine.md)
- [A full machine raised its chances to the orders' confidence](full-machine-raises-its-chances.md)
- [The audit judged no order's fairness while a fault slowed the disks](audit-judges-nothing-on-slow-disks.md)
- [A report had five times the physical capacity fulfilled](capacity-above-one.md)
- [A test of damaged files sometimes damaged nothing](damage-test-raced-the-archive.md)
- [An unquoted `2,000` was read as 2](number-spills-into-notes.md)
- [Nodes `101` and `023` were refused as one number](numbered-nodes-taken-for-number.md)
- [A ditto mark hid the rows below it](open-quote-drops-rows.md)
- [Decimal commas in percentages did not count](percent-commas-misread.md)
- [plan counted long stored orders as failures](plan-fails-long-stored-orders.md)
- [plan hid a scenario's overload](plan-hides-overload-of-scenario.md)
- [A report called impossible orders possible](possible-counts-impossible.md)
- [A report's plots and text counted different orders](report-contradicts-itself.md)
- [A report said nothing of loss, delay or a dim link](report-omits-faults.md)
- [The search waited for ever for a killed worker](search-waits-for-killed-worker.md)
- [Rows that were sorted above the header were dropped](sorted-csv-loses-links.md)
- [`1,500` was read as 1 where its row had no note](spilt-number-fills-empty-note.md)
- [A kill tore the example driver's file](torn-example-table.md)
- [An order that a second old disk brought back was called forgotten](second-old-disk.md)
- [A paused node misjudged a new connection's deadlines](stale-greeting.md)
- [Opening pings outweighed an application's first hand-overs](pings-outweigh-hand-overs.md)
- [Ctrl-C lost a blocking client's verdict](interrupt-loses-verdict.md)
- [Ctrl-C left the blocking client's lock, or a group's sets, held](interrupt-leaves-lock-or-set.md)
- [After Ctrl-C, `receive_group` returned a set that it had released](interrupted-receiver-gets-released-set.md)
- [A holder forgot which request had made an order](put-away-forgets-request.md)
- [`fulfilled` hid pairs that a measured order had replaced](fulfilled-hides-replaced-pairs.md)
- [A dead receiver took its successor's outcome with it](dead-receiver-takes-outcome.md)
- [The audit blamed the link for three waits that the promises allow](audit-blames-the-link.md)
- [Delays outlived a full machine](delays-outlive-a-full-machine.md)
- [The audit's time grew with the square of a run's length](audit-is-quadratic.md)
- [The audit owed orders that no link could serve](audit-owed-too-much.md)
- [A follower that missed an archiving lost an outcome or a void](follower-misses-archiving.md)
- [A hub's other workers believed a false clock](hub-believes-false-clock.md)
- [Many flows that were a little over their shares all passed as lucky](lasting-luck.md)
- [One void stalled a standing order for good](one-void-stalls-standing-order.md)
- [An heir was told `unconfirmed` before its node had looked for proof](heir-told-before-the-proof.md)
- [An order failed on a removed link, and was then fulfilled](request-outlives-removal.md)
- [Nine false alarms of the audit and the search](audit-false-alarms-traced.md)
- [The checks of groups passed planted faults](checks-of-groups-gave-way.md)
- [The audit did not check a group's hold](audit-misses-a-groups-hold.md)
- [The audit took a link for idle, although it had admitted an order](audit-misses-an-unanswered-admission.md)
- [The audit did not know that a removal had stopped an order](audit-misses-a-removal.md)
- [The checks blamed the library for waits for a CPU](checks-miss-waits-for-a-cpu.md)

## Hubs

- [A first `accept` stopped all of a client's orders beside a paused worker](accept-stalls-orders-on-other-workers.md)
- [A backup stopped a whole hub beside one paused worker](backup-freezes-hub-beside-paused-worker.md)
- [A burst of `accept`s ended a hub](burst-of-accepts-ends-hub.md)
- [A first `accept` holds up a `resume` (open)](first-accept-holds-up-a-resume.md)
- [A full lane never held up its client](full-lane-never-holds-up-its-client.md)
- [A hub confirmed an `accept` that it then refused](hub-confirms-an-accept-that-it-refuses.md)
- [A hub that had been paused dropped a restarted recorder](hub-drops-a-restarted-recorder.md)
- [A hub admitted orders for a receiver that had closed](hub-gives-orders-to-closed-receiver.md)
- [A hub told an application about another's pair](hub-reveals-other-applications-pairs.md)
- [A hub never mended its deleted directory](hubs-deleted-directory-is-never-mended.md)
- [Connections ended a hub while one worker was paused](paused-worker-ends-hub.md)
- [One application's new connections failed others' orders at a hub](reconnecting-application-fails-others-orders.md)
- [Short connections ended a hub](reconnecting-client-ends-hub.md)
- [Three requests with one `ref` ended a hub](repeated-ref-crashes-hub.md)
- [A second upgrade deleted a hub's current ledger](second-upgrade-deletes-hubs-ledger.md)
- [One worker stayed drained after the drain was undone](undone-drain-stays-at-one-worker.md)

## Programs and connectors

- [A program that had run was refused as busy](busy-answer-hides-that-a-program-ran.md)
- [A busy partner kept the other end from its half](busy-partner-starves-other-ends-programs.md)
- [An idle node forgot its programs' results](idle-node-forgets-programs-results.md)
- [A `post_routine` that measured inside a condition failed its role](netqasm-conditional-measure-in-post-routine.md)
- [A NetQASM role that deadlocked on its own lock or queue hung the run](netqasm-deadlock-on-own-lock-hangs.md)
- [Two roles kept halves of different pairs](netqasm-ends-keep-different-pairs.md)
- [The fixes to NetQASM broke applications that had run](netqasm-fixes-broke-careless-applications.md)
- [`flush(block=False)` blocked](netqasm-flush-without-blocking-hangs.md)
- [Files that `netqasm init` wrote were refused](netqasm-init-files-are-refused.md)
- [`--logs` kept nothing if a role failed](netqasm-logs-are-lost-when-a-role-fails.md)
- [A measurement in place left the wrong state](netqasm-measure-in-place-leaves-wrong-state.md)
- [Gates for NV centres ran as other gates](netqasm-nv-gates-run-as-other-gates.md)
- [Pairs that were made early filled their receiver's processor](netqasm-pairs-made-early-fail-the-hub.md)
- [A receiving socket's minimum fidelity was ignored](netqasm-receivers-min-fidelity-ignored.md)
- [A requester waited past `--timeout`](netqasm-requester-outwaits-its-timeout.md)
- [A returned array became a memory address](netqasm-returned-array-loses-its-outcomes.md)
- [A role waited for ever on a socket whose other role had ended](netqasm-role-waits-for-one-that-has-ended.md)
- [A role with one qubit never got its pair](netqasm-role-with-one-qubit-gets-no-pair.md)
- [`--seed` did not fix measurements in the processor](netqasm-seed-does-not-fix-measurements.md)
- [A slow link held up a role's fast one](netqasm-slow-link-holds-up-fast-one.md)
- [`get_qubit_state` crashed on a list](netqasm-state-of-several-qubits-crashes.md)
- [One of two roles at a node never got its pairs](netqasm-two-roles-at-one-node-hang.md)
- [A role waits for ever on a socket that an ended role has left open](netqasm-waits-for-ended-roles-open-socket.md)
- [A NetQASM callback reads a later subroutine's measurement](netqasm-callback-reads-later-measurement.md)
- [One application's moves destroyed another's half](others-moves-destroy-a-held-half.md)
- [A program behind a release was never refused](program-after-a-release-is-never-refused.md)
- [A program ran without the earlier one that was given up](program-overtakes-one-that-was-given-up.md)
- [The qlink adapter expired sound pairs when its node was busy](qlink-expires-sound-pairs-of-concurrent-requests.md)
- [A fulfilled qlink request ended with an error](qlink-fulfilled-request-ends-with-an-error.md)
- [The qlink adapter reported pairs that it had measured below their minimum](qlink-measures-below-minimum-fidelity.md)
- [The qlink adapter raised on a void without pair IDs](qlink-raises-on-void-without-ids.md)
- [The qlink adapter could not measure stored pairs on poor memories](qlink-refuses-to-measure-on-poor-memories.md)
- [A stall shut a qlink adapter out of a sound link for five minutes](qlink-stays-refused-after-a-stall.md)
- [`QubitGone` could mean that none of a program ran](qubit-gone-hides-that-nothing-ran.md)
- [A refused program destroyed a departed client's qubits](refused-program-destroys-stored-qubits.md)
- [A refused program ran after its successor](refused-program-runs-after-its-successor.md)
- [Programs waited for a paused worker that they did not need](release-blocks-programs-on-other-workers.md)
- [One state gave two matrices](whole-state-changes-its-order-of-qubits.md)
- [Early pairs take the qubits that a role has declared](netqasm-early-pairs-take-declared-qubits.md)
- [NetQASM callbacks that flush run inside each other](netqasm-flushing-callbacks-nest.md)
- [A socket between a role's threads is said to have ended](netqasm-socket-between-threads-has-ended.md)
- [The connectors ignored arguments](connectors-ignore-arguments.md)
- [A half that was given up was not gone](given-up-half-is-not-gone.md)
- [The qubits of a program that was given up lived on](given-up-programs-qubits-live-on.md)
- [A hub hung up on a client with many stalled programs](hub-hangs-up-on-stalled-programs.md)
- [A role waited for ever on a broadcast from one that had ended](netqasm-broadcast-waits-for-ended-role.md)
- [A condition used a register's old value](netqasm-condition-uses-a-registers-old-value.md)
- [A deadlock was not ended](netqasm-deadlock-is-not-ended.md)
- [A future kept its first bit](netqasm-future-keeps-its-first-bit.md)
- [One end's retry split the pair](netqasm-one-ends-retry-splits-the-pair.md)
- [A NetQASM requester waited for ever for a node that was down](netqasm-outwaits-timeout-for-dead-far-node.md)
- [An outcome in a register was overwritten](netqasm-register-outcome-is-overwritten.md)
- [A remote preparation outlived its tries](netqasm-rsp-outlives-its-max-tries.md)
- [A small processor stalled an early pair](netqasm-small-processor-stalls-early-pair.md)
- [A program was refused after its halves had moved](program-is-refused-after-its-move.md)
- [Two refusals of programs were not final](refusals-of-programs-are-forgotten.md)
- [A program that timed out ran, and so did its retry](retried-program-runs-twice.md)
- [A hub measured a half whose release it had confirmed](hub-measures-a-released-half.md)
- [An array began with an old outcome](netqasm-array-begins-with-old-outcome.md)
- [A deadlock with a full queue or a `join` was not ended](netqasm-deadlock-with-full-queue-is-not-ended.md)
- [An outcome that had been read changed later](netqasm-read-outcome-changes-later.md)
- [A sound application ran out of registers](netqasm-runs-out-of-registers.md)
- [An outcome that was sent arrived as 0](netqasm-sent-outcome-is-always-0.md)
- [An array that is made in a loop or a condition treats a future unlike a number](netqasm-array-in-a-block-treats-futures-apart.md)
- [An EPR context uses up addresses if a branch or loop in it measures a qubit](netqasm-context-with-a-branch-uses-up-addresses.md)
- [An outcome that was read still changes in conditions and sums](netqasm-read-outcome-changes-in-a-condition.md)
- [A request for pairs takes a future's old value](netqasm-request-takes-an-old-outcome.md)
- [The release of a moved qubit waits for its former link's worker](release-of-moved-qubit-waits-for-its-link.md)
- [A copy of a future was no future](netqasm-copy-of-a-future-is-no-future.md)
- [A deadlock on a role's own event or queue was not ended](netqasm-deadlock-on-a-roles-own-event.md)
- [A wait for a signal or an unseen thread was ended as a deadlock](netqasm-event-of-an-unseen-thread-is-a-deadlock.md)
- [A flush inside a block escaped it](netqasm-flush-in-a-block-escapes-it.md)
- [A flush inside `try_until_success` was refused](netqasm-flush-in-a-try-block-is-refused.md)
- [An outcome of 1 counted as 0 beside a float](netqasm-outcome-times-a-float-is-0.md)
- [A receiver in a loop repeated its first bit](netqasm-receiver-in-a-loop-repeats-its-first-bit.md)
- [A second `instantiate` was ignored](netqasm-second-instantiate-is-ignored.md)
- [A NumPy array of objects could not hold futures](netqasm-array-of-objects-refuses-futures.md)
- [A copy of a future changed after it had been read](netqasm-copy-that-was-read-changes.md)
- [A wait for an unlisted thread's message was ended as a deadlock](netqasm-message-of-an-unlisted-thread-is-a-deadlock.md)
- [Some requests for pairs failed, and named no cause](netqasm-requests-fail-without-a-cause.md)
- [A refused release was repeated without a pause](refused-release-is-repeated-without-a-pause.md)
- [qlink told a receiver that a successful request had failed](qlink-fails-what-is-only-unconfirmed.md)
- [A qlink request ended seconds after its `max_time`](qlink-waits-past-its-max-time.md)
- [qlink had requests admitted that nearly all expired](qlink-asks-for-less-than-it-needs.md)
- [Too many `put`s at once jammed a qlink adapter](qlink-puts-at-once-jam-the-adapter.md)
- [qlink expired lost pairs twice, and so ended a success with an error](qlink-expires-lost-pairs-twice.md)
- [A dead qlink requester kept its receiver waiting for a week](qlink-dead-requester.md)

## Groups

- [A cancelled leg went on, and was fulfilled](cancelled-leg-goes-on-and-is-fulfilled.md)
- [A far sensor makes a group's chance too high](far-sensor-makes-groups-chance-false.md)
- [The GHZ example claimed a fidelity of 1.000 ± 0.000](ghz-example-claims-an-exact-fidelity.md)
- [An idle link refused a group's counter-offers](group-counter-offers-are-refused.md)
- [A group had qubits that a restart had reset](group-has-qubits-that-a-restart-reset.md)
- [A group succeeded although a receiver never got its set](group-succeeds-although-receiver-never-got-its-set.md)
- [A hopeless group was told to try again](hopeless-group-called-overloaded.md)
- [A JSON hub that followed 0.4.0's manual got no group](json-hub-of-last-release-gets-no-group.md)
- [A large group raised `InvalidRequest`](large-group-raises-invalid-request.md)
- [Legs of groups pushed a key order out of `receive`](legs-push-a-waiting-order-out-of-receive.md)
- [`receive_group` returned decayed pairs](receive-group-returns-decayed-pairs.md)
- [A sensor that followed 0.4.0's manual kept void sets](sensor-of-last-release-keeps-void-sets.md)
- [A sensor is not told of a void set if the hub is lost](sensor-is-not-told-of-void-set.md)
- [Two hubs' groups blocked each other](two-hubs-groups-block-each-other.md)
- [A sensor's other client gets void bits](another-client-gets-void-bits.md)
- [Asking for the outcome let void bits out](asking-the-outcome-lets-void-bits-out.md)
- [The bits of a round that counted were thrown away](counted-rounds-bits-are-thrown-away.md)
- [A group's counter-offer needed more places than a receiver had](counter-offer-ignores-max-open.md)
- [The last release's GHZ example can hang](last-releases-ghz-example-hangs.md)
- [Groups with late sensors were refused for `cpu`](late-sensors-are-called-a-cpu-shortage.md)
- [Beside a hub of 0.4.0, most of a sensor's sets were void](old-hub-voids-upgraded-sensors-sets.md)
- [A standing order's phase was corrected late](phase-waits-for-the-next-grant.md)
- [A hopeless group was called unanswered](refused-group-is-called-unanswered.md)
- [A stalled hub blocked a shared sensor](stalled-hub-blocks-shared-sensor.md)
- [Turns outlasted the hand-over](turns-outlast-the-hand-over.md)
- [Asking about a round in doubt blocks the sensor](asking-about-a-doubt-blocks-the-sensor.md)
- [`RoundInDoubt` hides an unfinished call](round-in-doubt-hides-an-unfinished-call.md)
- [Groups stay refused for `delay`](groups-stay-refused-for-delay.md)
- [A lost hub cost its sensors their bits](lost-hub-costs-sensors-their-bits.md)
- [A paused worker failed a group that could have waited](paused-worker-fails-a-patient-group.md)
- [Provisional sensors of two groups blocked each other](provisional-sensors-block-each-other.md)
- [A waiting sensor refused groups for good](waiting-sensor-refuses-groups-for-good.md)
- [A group's unused set costs a standing order all its periods (open)](groups-unused-set-starves-standing-order.md)
- [A revocation was only a message, which nobody confirmed](revocation-was-only-a-message.md)
- [A first folder from a backup brought a leaked token back, or could make no edit](first-folder-from-a-backup.md)
- [A revoked client called its moved node unreachable](denial-at-a-standby-was-no-answer.md)
- [A removed node's applications were lost, and their limits stayed](applications-and-their-removed-node.md)
- [`export --all` left out a host that an edit by hand had emptied](export-all-misses-an-emptied-host.md)
- [`rotate retire` shut out a running host that had lost only etcd](retire-overlooks-a-host-without-etcd.md)
- [A refused group froze its client](refused-group-freezes-its-client.md)
- [After an upgrade with etcd, any host could read or forge all records](first-recorder-secrets-were-every-hosts.md)
- [Bills and a limit's debt went by an application's name alone](tables-that-had-only-a-name.md)
- [A removed application's windows held on, or stood in a namesake's way](windows-of-removed-applications.md)
- [A short bill was `complete`](complete-without-a-count.md)
- [An emptied store took an old link for a new one](emptied-store-takes-a-link-for-new.md)
- [Pruning dropped late orders, and hid its own gap](pruning-drops-late-orders.md)
- [Service levels were `complete` without an end's refusals](levels-complete-without-refusals.md)
- [A list went on in an empty twin](list-goes-on-in-an-empty-twin.md)
- [A planned stop left the bill `presumed`](planned-stop-leaves-bill-presumed.md)
- [A mark that left an order out still answered the question](held-back-mark-answers-a-question.md)
- [A closed hour grew after a small step of a clock](closed-hour-grows.md)
- [A store was given up with no proof that another had its bills](stores-given-up-without-proof.md)
- [A mistyped name or a date with an offset gave a wrong bill](names-and-dates-that-were-misread.md)
- [`restore` made a store in a folder from which nothing ran](restore-into-the-first-folder.md)
- [The usage of 0.5.0 was lost with two disks in turn](old-usage-had-no-catch-up.md)
- [A second take-over forgot a link's only disks](second-take-over-forgets-the-disks.md)
- [A refused move took a waiting node's way back](refused-move-reorders-standbys.md)
- [A lost or full first standby hid the second](first-standby-hides-the-second.md)
- [A replaced host left one standby for good](lost-count-of-standbys.md)
- [A warden could not start again after an installation](warden-imports-after-the-fork.md)
- [Two upgrades at once switched only some hosts](two-upgrades-split-the-hosts.md)
- [An interrupted `restart --all` restarted a node anyway](interrupted-restart-goes-on.md)
- [A snapshot of etcd revived a move that was called off](snapshot-revives-a-move.md)
- [New files and addresses for etcd never reached the hosts](hosts-miss-new-ways-to-etcd.md)
- [A lost member of etcd started a storm of logins](storm-of-logins.md)
- [Both stores stayed on one host, or behind on two lost ones](stores-stayed-on-one-host.md)
- [Two old disks undid a cancel, although the station kept running](old-disks-undo-what-the-station-saw.md)
- [Look-ups denied orders and voids that only a store had](look-ups-deny-lost-orders.md)
- [Doubts about an ID were too narrow, or too wide](doubts-about-ids-were-too-narrow-or-too-wide.md)
- [A restart, or many cancels, undid the cancel of a waiting call](cancel-of-waiting-call-is-forgotten.md)
- [A repeated ID was billed twice while no store answered](repeated-id-is-billed-twice-while-no-store-answers.md)
- [A short bill was `complete`, although the station knew of the loss](station-knew-that-a-complete-bill-was-short.md)
- [A first folder from a backup exported old secrets to a new folder](copied-first-folder-exports-old-secrets.md)
- [An unconfirmed cancel came back with an old disk](unconfirmed-cancel-returns-with-an-old-disk.md)
- [A repeated `entlink reserve --id` exited with 1](repeated-reserve-exits-1.md)
- [A new network doubted IDs that were never used](new-network-doubts-unused-ids.md)
- [A copy of a new folder denied a billed order](copied-new-folder-denies-billed-order.md)
- [A repeat was billed twice after a restore, by a restart or by a refusal](restart-forgets-a-known-loss.md)
- [Waiting calls missed an idle link while the stores were late](waiting-call-waits-for-a-store.md)
- [Own IDs waited for a store that had been removed](own-ids-wait-for-a-removed-store.md)
- [After a known loss, a store that was behind could free a billed ID](power-cut-forgets-that-a-store-is-behind.md)
- [Own IDs waited for recorders that the network did not have](own-ids-wait-for-recorders-to-come.md)
- [A new link of a moved node needed a store after a power cut](new-link-counts-as-lost.md)
- [The backup of an upgraded folder exported old secrets](upgraded-folder-has-no-anchor.md)
- [A waiting call with its own ID blamed a sound link](late-question-blames-a-sound-link.md)
- [A repeated ID made a second order after both disks were lost](repeated-id-after-two-lost-disks.md)
- [A broken catch-up left an earlier history's orders at one end](archive-of-another-history-stays-at-one-end.md)
- [The guide's loop died if its node was down for long](guides-loop-dies-with-its-node.md)
- [An edit succeeded although a node could not reload](edit-ignores-a-failed-reload.md)
- [A proxy's error counted as a refusal by etcd](proxy-error-counts-as-refusal.md)
- [A database's URL with `sslrootcert=system` kept the recorder down](system-trust-store-got-a-weaker-mode.md)
- [A second database passed for the first if a setting named it](second-database-named-by-a-setting.md)
- [An export from a backup overwrote a host's later secrets (partly open)](export-overwrote-later-secrets.md)
- [A rotation in a folder from a backup replaced nothing](ended-rotation-was-repeated.md)
- [A move from a backup brought a revoked token back](move-left-revocations-behind.md)
- [A revocation without etcd named only the tokens that its folder knew](revocation-named-only-known-tokens.md)
- [Removed nodes ran on, and took a revoked token](removed-nodes-ran-on-unnoticed.md)
- [A removed link's bill stayed unverified](removed-link-stays-unverified.md)
- [A restore gave up a damaged store's sound rows](restore-gave-up-sound-rows.md)
- [An emptied store ruled out an order that the station knew to be lost](emptied-store-rules-out-a-recent-order.md)
- [A store that was behind freed a billed ID after a restore](store-that-is-behind-frees-an-id.md)
- [A repeat was billed twice although the store had the order](row-comes-before-its-milestone.md)
- [Two emptied disks passed for a new link](emptied-disks-pass-for-a-new-link.md)
- [A lost disk hid a minute of refusals](idle-link-keeps-refusals-to-itself.md)
- [Wrong clocks made short hours complete](wrong-clocks-close-short-hours.md)
- [A removed link's bill stayed unverified if its last end had lost its disk](last-end-of-a-removed-link-is-empty.md)
- [An edit succeeded although a node served as before](edit-succeeds-before-its-reload.md)
- [A backup of the first folder replaced secrets that had been added](backup-replaces-added-secrets.md)
- [A further standby locked credentials out](further-standby-locks-out.md)
- [A client took its own order for another's](question-taken-for-an-answer.md)
- [A young link's look-ups needed both stores after a power cut](young-link-needs-both-stores.md)
- [A move that its host never saw came back with a snapshot](unseen-wish-returns.md)
- [An order was unconfirmed although its holder was connected](connected-holder-is-not-asked.md)
- [An order that a removed link had refused became unconfirmed](refusal-of-a-removed-link-is-forgotten.md)
- [A link stayed down for 1.7 s after a recalibration during a cut](recalibration-rests-its-greetings.md)
- [A node whose disk stopped during its start looked paused](start-hangs-on-its-disk-in-silence.md)
- [The record of stalls swung, and refused too much](record-of-stalls-swings.md)
- [One pause of a reader had sure orders refused](one-pause-refuses-sure-orders.md)
- [Ready pairs hid an order's second grant](ready-pairs-hide-a-grant.md)
- [A flow's first chances were raised to the confidence](first-chances-had-a-floor.md)
- [Two stores named different lost orders, and one list was dropped](twins-name-other-lost-orders.md)
- [Lists from an empty store left a removed link out in silence](empty-store-leaves-out-a-removed-link.md)
