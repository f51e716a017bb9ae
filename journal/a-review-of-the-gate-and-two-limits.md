# A review of the gate's changes, and of two limits

The reviewer is a model that wrote neither the arguments nor the runner. It did write the change that finds scripts and planted bugs by glob, so that part has had no second reader. All of this is from reading.

## The server's own bugs (6, 641, 643, 791)

[The argument](a-servers-own-bug-costs-no-more-than-on-linux.md#why-the-rest-is-a-limit) stands. Three ways round it were tried.

- **Keep a third, lagging twin that is never overwritten.** It has the same input, so it is doomed by all but a race, and after a race it lacks answers that clients have.
- **Run each state ahead on a copy, with a fast clock.** That finds timers, and a rehearsal already does it for a while. It can't find a request that has yet to come.
- **For bug 6, never overwrite a twin that has not differed.** That is already so. Once they have differed, the sound one can't be told from the hung one.

What still costs more than on Linux is no limit, and stays in the known issues as bug 82.

## The mount (671, 672)

[The argument](the-mounts-contract.md#the-argument) stands, given its first premise. Leases that a writer waits out would make all of it exact, but then a stopped program on a spare stalls clients.

## Is any test less strict?

| change | verdict |
|---|---|
| Two cores for tests without a timed load | No assertion or limit changed. Tests of threads keep their cores. |
| No thread sanitizer for src/protocol and the simulator | A search found no thread in them, but the simulator's own, which share only a count. |
| Seeded fault schedules, property tests and fuzzers | As strict for one run. A second run of the same files finds nothing new, so `--search` must be run too. |
| A few failing seeds of known kinds | **Less strict than before, by design:** such a seed used to fail the gate. Each must pass every check to its end with one check eased, so it can hide only that. Any stall of up to 4 s that has the signs of bug 178 is taken for it. |
