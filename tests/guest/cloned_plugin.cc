// It has the loader choose a routine by the processor, but only for those who call it.
extern "C" __attribute__((target_clones("avx2", "default"))) int twice(int number) {
  return 2 * number;
}
