// A configuration file. It is either accepted, or refused with an Error that names it.
#include "base/error.h"
#include "config/config.h"
#include "fuzz/entry.h"

void abreast::fuzz(Bytes input) {
  try {
    std::string_view text(reinterpret_cast<const char*>(input.data()), input.size());
    // What follows a zero byte is a service's file.
    size_t end = text.find('\0');
    std::optional<config::Source> service;
    if (end != std::string_view::npos) service = {text.substr(end + 1), "/services/abreast.toml"};
    config::parse_config({text.substr(0, end), "/etc/abreast.toml"}, service);
  } catch (const Error& error) {
    ABREAST_CHECK(std::string_view(error.what()).find("abreast.toml") != std::string_view::npos);
  }
}
