# Bug 411: a joiner undid a signal that had been confirmed

Fixed. One of the gate's seeds with deploys showed it, without storage and in periodic mode.

It is the sibling of [bug 336](336-a-standby-undid-a-confirmed-signal.md). A lone primary had made its joiner's first cut, and was given a signal just afterwards. The record named no backup yet, so `abreast signal` reported success.
The joiner was then enrolled with the state of that cut, and took over 4 ms later. Clients' output is held from that cut on, but the operator's answer was not.

`has_unsaved_order` now stays true from a joiner's first cut until it is enrolled or given up. The script `signal_after_joiners_cut` failed with 27 of 200 seeds, and now with none of 400.
