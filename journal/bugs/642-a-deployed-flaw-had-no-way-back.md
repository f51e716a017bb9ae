# Bug 642: a deployed flaw had no way back

**Found by** outside testing.

**How it showed.** Redis with a wrong `--databases` listened, was accepted, and then exited as it loaded. No command kept its volume.

**Cause.** A build was accepted when it listened. `deploy` needs a server that runs, and `restart` always ran the deployed command.

**Fix.** The trial waits until the new build is idle, for a quarter of `--timeout` and at most 1 s. For a flaw that shows later, `restart --as-configured` makes a release from the machine's file. The order doesn't carry a command, since etcd should hold no password. Without storage there is still no way back.

**Test.** `test_a_restart_as_configured_undoes_a_build_that_keeps_crashing`, in [test_deploy.py](../../tests/system/test_deploy.py).
