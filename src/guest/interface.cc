// The host looks for this text in the runtime's file: see interface.cmake.
[[gnu::used]] static constexpr char kInterface[] = "guest interface " GUEST_INTERFACE;
