# Bug 1032: `init` made an added machine that did not fit the others

**Found by** outside testing.

**How it showed.** It took another machine's address, wrote `checkpoint` beside machines with `log`, and silently made a new authority if both of the old one's files had been moved away.

**Cause.** That of [bug 785](785-init-gave-a-machine-another-key.md): it read the earlier machines' files only to see whether any stored.

**Fix.** It takes their addresses and their mode of storage from them too. If there are any, it asks for the authority and writes nothing.

**Test.** `test_a_machine_that_is_added_has_its_own_address_and_the_others_authority_and_storage`, in [test_commands.py](../../tests/system/test_commands.py).
