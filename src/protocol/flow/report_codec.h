// A guest's reports as they cross the link. One encoder and one decoder last as long as a pair's
// roles do, and every report must pass through both, in order.
#pragma once

#include "protocol/flow/header_compression.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

inline constexpr size_t kReportFields = sizeof(lockstep::Report) / sizeof(uint32_t);

class ReportEncoder {
 public:
  explicit ReportEncoder(uint64_t hash_key) : reports_(hash_key) {}

  void prefetch(wire::Incarnation connection) const { reports_.prefetch(connection); }
  void add(const lockstep::Report& report, Bytes payload);
  // All that has been added since clear().
  Bytes encoded() const { return encoded_; }
  void clear() { encoded_.clear(); }

 private:
  HeaderCompressor<kReportFields> reports_;
  Buffer encoded_;
};

class ReportDecoder {
 public:
  struct Entry {
    lockstep::Report report;
    Bytes payload;
  };

  void prefetch(Bytes entries) const { reports_.prefetch(entries); }
  // Gives nothing if the next one is malformed.
  std::optional<Entry> take(Reader& reader);

 private:
  HeaderExpander<kReportFields> reports_;
};

}  // namespace abreast::replica
