# Bug 336: a standby undid a signal that had been confirmed

Fixed. The simulator's new operator, who follows the steps of `abreast signal`, found it in 5 of its first 2,000 runs.

The command took a record without a backup to mean that the primary was alone, and so had the only state. But a primary that is pairing has no backup either, and its standby may yet take over with an older state.
Where no disk was awaited, the command then reported success for a signal that the service went on to lose. `abreast limits` waits in the same way.

`has_unsaved_order` now stays true while the primary is pairing, as clients' output stays held.
