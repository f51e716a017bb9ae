#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "io/launch/volumes.h"
#include "io/mount/cover_notes.h"

namespace abreast::daemon {

// A sentence for each volume that this machine has not mounted. It looks at the disk, so it is not
// for the main loop.
std::vector<std::string> advice_on_mounts(const std::vector<config::Path>& volumes,
                                          const io::CoverNotes& notes);
std::string advice_on_files_left_out(const config::Path& volume);

io::CoverNotes cover_notes(const config::Config& config);
// For those of `volumes` that are not among `earlier`: see CoverNotes::note_filling().
void note_new_volumes(const config::Config& config, const std::vector<launch::Volume>& volumes,
                      const std::vector<std::string>& earlier, bool are_filled_here);

}  // namespace abreast::daemon
