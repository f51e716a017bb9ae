#include "protocol/seats/reported_output.h"

#include "base/keyed_hasher.h"

namespace abreast::replica {

OutputMark OutputMark::after(Bytes reports) const {
  return {messages + 1, XXH3_64bits_withSeed(reports.data(), reports.size(), digest)};
}

void ReportedOutput::add(Bytes reports) {
  last_ = last_.after(reports);
  if (digests_.size() == kMostMarks) digests_.pop_front();
  digests_.push_back(last_.digest);
}

bool ReportedOutput::has(const OutputMark& mark) const {
  if (mark.messages > last_.messages) return false;
  const uint64_t age = last_.messages - mark.messages;
  return age >= digests_.size() || digests_[digests_.size() - 1 - age] == mark.digest;
}

}  // namespace abreast::replica
