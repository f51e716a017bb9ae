// For `verify = true`: keeps a plain copy of the primary's image as it was at the cut, and compares
// the restored guest and the shadow with it byte for byte.
#pragma once

#include "mirror/tracked_image.h"

namespace abreast::mirror {

struct Verdicts {
  std::atomic<uint64_t> equal = 0;
  std::atomic<uint64_t> different = 0;
};

class Verifier {
 public:
  // Both must outlive it.
  Verifier(const TrackedImage& image, Verdicts& verdicts)
      : image_(image), verdicts_(verdicts), primary_(image.image().live.size()) {}

  // Returns false if the pages lie outside the image.
  bool take(uint64_t first_page, Bytes pages);
  // The checkpoint is installed, and the guest still parked.
  void judge(uint64_t checkpoint);

 private:
  const TrackedImage& image_;
  Verdicts& verdicts_;
  Mapping primary_;
  Extents taken_;
};

}  // namespace abreast::mirror
