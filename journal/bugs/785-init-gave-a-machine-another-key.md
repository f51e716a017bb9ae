# Bug 785: `init` gave an added machine no storage, or another key

Fixed. Found by: a tester.

**How it showed.** Once `storage.key` had been moved to a safe place, the same options wrote `mode = "none"` for a new machine. With `--storage checkpoint` they made a new key. Also, two URLs in one endpoint passed `check`.

**Cause.** `init` took the lack of the key's file to mean that the service had no storage.

**Fix.** If the key is missing, `init` reads the earlier machines' files. If one stores, it asks for the key and writes nothing. If their folders have gone too, nothing is left to tell by.
An endpoint with a comma or a space is refused.

**Tests.** `test_init_adds_no_machine_while_the_others_storage_key_is_away` in [test_commands.py](../../tests/system/test_commands.py), and [config_test.cc](../../src/config/config_test.cc).
