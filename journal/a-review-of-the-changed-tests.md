# Did the gate become less strict between `ec15c365` and `1a5e9bbb`?

The reviewer is a model that wrote none of these changes. It only read, and built and ran nothing, so no objection below has been reproduced. The verdicts are model-labelled.

**In three places it did:** seeds of known kinds no longer fail it, a false pass can be kept, and what is left of bug 82 has no test. Nothing was found that hides a lost or wrong answer today.

| change | verdict |
|---|---|
| Planted bugs' options move into their patches | As strict. The two lists were compared by `diff`: all 122 have the same complaint and options. But see 5. |
| Scripted tests move into `demands` | As strict. All 90 folders have one, with the same complaints and bugs, and ten seeds for each script. No script changed. A folder without the file fails. |
| The new runner | Every CTest and system test still runs, as CTest's list is split in two by label. An empty selection, a skipped system test and an error in a job all fail. |
| Kept verdicts | No failure or real-time pass is kept. The key has the scripts, models, patches, samples and seed. **Two ways to a false pass remain: 1 and 2.** |
| No thread sanitizer for src/protocol and the simulator | Nothing is lost: a search found no test there that starts a thread. |
| Fuzzers and fault schedules take the seed | As strict for one run. Fuzzers lose the corpus that grew. |
| `judge-seeds` | **Less strict, by design: 3.** A crash, a missed step or a second complaint still fails. |
| `lenient_late_claim` | It excuses a real breach of P3, up to 4 s, anywhere in that run. Every check of the answers still holds. |
| `lenient_forgotten_revival` | It hides no answer: the same primary, nothing released under the forgotten record, and the history is still judged. |
| `lenient_partner_back_between_looks` | It hides no answer, since its sign is printed only if none was released. The run ends at that excuse, so the rest is not judged. |
| `lenient_interim_clock` | It hides no answer, since a primary that has a standby releases nothing, which `released_while_pairing` guards. |
| `lenient_questions_window`, `lenient_full_network_misnamed` | They ease only two bytes of window, and a reason's words. |
| Bugs 641, 643, 791, and 82 with storage | Stricter. Marks that could not fail became demands that files and store outlast a restart. The memory is no longer asked for, as the README's limits say. |
| Bug 82 without storage | The new test is sound, but **see 4.** |
| Bug 6 | Not looser, but the four tests show little: 6. |
| Bug 71 | It demands the refusal by name, but no longer has a client: 7. |
| Bug 671 | Stricter after an open. One assertion was dropped: 7. |
| Bug 672 | Stricter. The test without an assertion of its own compares every byte in its helper. |
| `test_power_cuts` skips `fuse:` lines | As strict. No source of the product prints that prefix, and the last other line must still name the key. |
| `test_limits` waits for the gauges | The same equalities, which may now take 10 s. The race was the test's. |
| Two cores for tests without a load | No limit changed. Races are met less often: 8. |
| Deleted: `runtime_interface_test`, a test of `comparator_test`, the refusal of a restart without storage | The first moved with its assertions. The second's measure moved to `answer_waits_test`. The third's refusal is gone from the product. |
| New tests | None was found that asserts nothing. The keepers' and the mappings' tests were only searched for assertions. |

## Objections, worst first

1. **A filtered run is kept as a full pass.** `tests/system/runner/ctests.py:59` runs computing tests with the caller's environment, which the key of line 62 lacks. After `GTEST_FILTER=Foo ./run test --compute`, every test with the label `units`, and so every script, has passed "as before" for each clone that shares the cache. `RC_PARAMS` and `ASAN_OPTIONS` do likewise. *Fix:* remove `GTEST_*`, `RC_PARAMS` and `[ALT]SAN_OPTIONS` from the environment at `__main__.py:59`.
2. **An old program's pass can be kept under new sources.** Ninja doesn't rebuild for a file that comes with an older time, as from `mv`, `cp -p` or `tar`. `builds.py:39-42` looks only at that time, and `verdicts.py:56` only at changes since the run began. The key hashes the new text, so a clean clone recalls the pass. *Fix:* at line 39 use `st_ctime_ns`, and at line 42 delete the object if that is after `began`.
3. **Three failing seeds are expected, whatever a test's size.** `tests/sim/judge-seeds:24` assumes one in 10,000, but allows 3 of 50 or 100, in each of about twenty tests. Bug 178 could become a hundred times as common, and pass. *Fix:* allow `1 + runs // 2000`. Line 14 should also say that a run may end at an excuse.
4. **A bug that loses data has no test.** `docs/known-issues.md:7` keeps bug 82 for a fleet, `solo` and both guests killed, and says that no test is marked. `tests/system/test_faults_silence.py:183` now covers only the part that was fixed. *Fix:* the same test with both guests killed, under `known_bug(82)`. It must also demand that no empty server answers.
5. **A mistyped header drops a planted test in silence.** `tests/sim/CMakeLists.txt:72-73` returns if the two lines are swapped, apart, misspelt or first in the file. *Fix:* `FATAL_ERROR` there, unless the patch is `lenient_*` or one of `core_not_tracked`, `next_release` and `old_runtime`.
6. **Bug 6's tests pass without a hang.** `tests/system/test_threads.py:123`, `162`, `172` and `183` restart at once after sending, and never read that connection. So each shows only that a restart keeps a file. *Fix:* give the connection to the helper at line 36, demand silence for 0.5 s, and a reset after the restart.
7. **Two checks of answers were dropped.** `tests/system/test_mount_calls.py:203` no longer demands that `copy_file_range` at a stale end gives nothing or the right bytes. *Fix:* put back `assertIn(self.read_at_the_last_known_end(CACHED_READS[2]), (b"", b"4111"))`. `tests/system/test_overload.py:102` lost its load, so only the status says that the old runtime serves. *Fix:* one request.
8. **Races between two machines' appends now have two cores for the whole lab** (`test_mount_calls.py:138`). Nobody is recorded as having shown that they still fail without their fixes. *Fix:* `@on_cores(4)` on line 309's test, and on those that call `count_torn_lines`.
9. **The mappings' model always has the seed 0.** `tests/guest/mappings_test.cc:333` reads GoogleTest's flag, which `tools/seed:15` doesn't set, and `--search` doesn't run that test. *Fix:* take `ABREAST_SEED`, and add the test to the search.

## Since the review

All nine are mended. For 8, the whole class has its four cores again.
