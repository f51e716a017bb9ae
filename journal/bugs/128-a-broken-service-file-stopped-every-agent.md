# One service's broken file kept a fleet's agents from starting

**How it showed.** With a mistake in any file of the services' folder, `abreast run` ended at once. Every machine has that folder, so none came back from a restart, and no lone primary of any service got a backup, or an agent to adopt it.

**Cause.** The agent began with all of `abreast check`.

**Fix.** It only warns. The replica of the broken service says what is wrong, and its place is left to others, as when a file breaks later. `abreast check` and `abreast create` still refuse.

**Cost.** A machine with such a mistake no longer fails to start, so only its log and `abreast check` tell of it.

**Test.** `test_another_services_broken_file_keeps_no_machine_from_coming_back` in [test_fleet.py](../../tests/system/test_fleet.py).

Found by: a tester of this round.
