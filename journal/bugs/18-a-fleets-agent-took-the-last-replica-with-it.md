# A fleet's agent took the last replica with it

**How it showed.** A fleet's agent was killed, and the lone primary that it ran died too. By reading, a shutdown also killed a lone primary after half an hour.

**Cause.** The replica asked for SIGKILL at its parent's death, and the unit's `KillMode=mixed` would have done the same. systemd's own targets for a shutdown have that limit.

**Fix.** The replica asks for SIGTERM instead, and so leaves only once the service can do without it. The next agent adopts it through its admin socket, and offers its empty place. The unit has `KillMode=process`, and the package lifts the limit of `poweroff.target` and `reboot.target`. An agent's deleting of another's overlay is [bug 45](45-an-interface-made-anew-was-never-used.md).

**Cost.** A machine that is shutting down waits for ever if its lone primary gets no backup, and so it does for any other unit that never stops.

**Test.** `FleetAgent` in [test_last_copy.py](../../tests/system/test_last_copy.py), and [test_package.py](../../tests/system/test_package.py) for the unit.

Found by: outside testing.
