// A library that is linked to ask for an executable stack.
extern "C" void do_nothing() {}
