// A configuration file. It is either accepted, or refused with an Error that names it.
#include "base/error.h"
#include "config/config.h"
#include "fuzz/entry.h"

void abreast::fuzz(Bytes input) {
  try {
    config::parse_config({reinterpret_cast<const char*>(input.data()), input.size()}, "/etc");
  } catch (const Error& error) {
    ABREAST_CHECK(std::string_view(error.what()).find("abreast.toml") != std::string_view::npos);
  }
}
