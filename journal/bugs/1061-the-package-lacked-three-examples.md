# Bug 1061: the package lacked three examples

Found by: outside testing, by reading.

**How it showed.** The packaged documents link to examples for Java, Node and PgBouncer, which were not in the package.

**Cause.** [The list](../../packaging/debian/abreast.examples) was not extended when those were added.

**Fix.** They are listed.

**Test.** `test_it_is_whole_and_passes_debians_checks` in [test_package.py](../../tests/system/test_package.py) compares the package's examples with the checkout's.
