# Bug 778: an old order to stop was obeyed again

Found by: a check of the operator's tools.

**How it showed.** etcd came up empty, and was restored from a snapshot that had an old order to stop. Every spare ended for good. Also, a stop that met a switchover ended only some machines, and a second stop said that they might still be running.

**Cause.** Any rise of the order's version passed for a new order, and a spare had no record to check it against. Replicas checked it against their present epoch, which a switchover raises.

**Fix.** A machine reads the order together with the record. It obeys only an order that fits the record of its previous reading. If that reading is under 1.2 s old, a later epoch doesn't void the order. The command succeeds if every known machine refuses connections.

**Test.** `test_a_second_stop_succeeds_and_no_order_comes_back_with_a_snapshot_of_etcd` in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
