// For `verify = true`: keeps a plain copy of the primary's image as it was at the cut, and compares
// the restored guest and the shadow with it byte for byte.
#pragma once

#include "io/dirty/tracked_image.h"
#include "protocol/checkpoint/image_receiver.h"

namespace abreast::dirty {

struct Verdicts {
  std::atomic<uint64_t> equal = 0;
  std::atomic<uint64_t> different = 0;
};

class Verifier final : public checkpoint::ProofChecker {
 public:
  // Both must outlive it.
  Verifier(TrackedImage& image, Verdicts& verdicts)
      : image_(image), verdicts_(verdicts), primary_(image.image().live.size()) {}

  bool take(uint64_t first_page, Bytes pages) override;
  void judge(uint64_t checkpoint, bool is_installed) override;

 private:
  // What the primary has not sent is zeros. So is `copy`, outside `may_have_data`.
  std::optional<size_t> first_difference(MutableBytes copy,
                                         std::initializer_list<Extents> may_have_data) const;

  TrackedImage& image_;
  Verdicts& verdicts_;
  Mapping primary_;
  Extents taken_;
  Extents taken_before_;
};

}  // namespace abreast::dirty
