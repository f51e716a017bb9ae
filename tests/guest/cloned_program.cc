// A program for which the loader chooses a routine by the processor, before the runtime starts.
__attribute__((target_clones("default", "avx512f"))) int twice(int value) { return 2 * value; }

int main(int count, char**) { return twice(count - 1); }
