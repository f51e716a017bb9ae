// The commented configuration that `abreast init` writes.
#pragma once

#include <string>
#include <vector>

namespace abreast::cli {

inline constexpr const char* kStorageKeyFile = "storage.key";

// As the operator gave them. Nothing is checked here: parse the result.
struct Blanks {
  std::string service;
  std::string address;
  std::string interface;
  std::string gateway;               // may be empty
  std::vector<std::string> routers;  // empty on a flat network
  std::string keeper;                // its address, or empty if the third seat is a spare
  std::vector<std::string> endpoints;
  std::vector<std::string> command;
  std::vector<std::string> volumes;
  std::string user;
  size_t max_processes = 1;
  bool both_hear = false;
  std::string timing = "default";
  std::string storage = "checkpoint";

  bool stores() const { return storage != "none"; }
};

std::string first_config(const Blanks& blanks, const std::string& machine,
                         const std::string& link_address);
std::string first_config_of_keeper(const Blanks& blanks, const std::string& machine);

}  // namespace abreast::cli
