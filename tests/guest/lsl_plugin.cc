// Asks which processor it is on, as the vDSO does where there is no RDPID.
extern "C" unsigned processors_number() {
  constexpr unsigned kSegment = 0x7b;
  unsigned limit = 0;
  asm volatile("lsl %1, %0" : "=r"(limit) : "r"(kSegment) : "cc");
  return limit;
}
