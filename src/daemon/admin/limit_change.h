// An operator's wish to change a limit of a running pair, from the command line to the batch.
#pragma once

#include <optional>
#include <string>

#include "guest/limits.h"
#include "protocol/wire/guest_records.h"

namespace abreast::admin {

struct LimitChange {
  // Such as "guest.files_mib=8192", where the section may be left out. Throws Error if there is no
  // such setting, or the value is out of its range.
  static LimitChange parse(std::string_view assignment);
  // Nothing if it is another of the admin socket's commands. Throws as above.
  static std::optional<LimitChange> from_command(std::string_view command);

  std::string command() const;
  // Throws Error if more than that is in use already.
  wire::Order checked_against(const guest::Gauges& gauges) const;

  guest::Limit limit;
  uint64_t value;  // in the setting's unit
};

}  // namespace abreast::admin
