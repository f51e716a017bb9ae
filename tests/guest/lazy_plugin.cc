// It names a function that no library has, and calls it only if it is asked to.
extern "C" int absent_function();

extern "C" int double_unless_zero(int number) {
  return number != 0 ? 2 * number : absent_function();
}
