#include "protocol/seats/oath.h"

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ballot, restoration, epoch, claimant)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Oath, seat_id, promised, record, floor,
                                                arbiter_version, doubts_arbiter, former_id,
                                                sure_through)

store::Term Oath::term() const {
  const auto [restoration, epoch] =
      std::max(promised.term(), std::pair(record.restoration, record.epoch));
  return {record.lineage, restoration, epoch};
}

std::string encode_oath(const Oath& oath) { return json_text(nlohmann::json(oath)); }

std::optional<Oath> decode_oath(std::string_view text) { return parse_json<Oath>(text); }

}  // namespace abreast::replica
