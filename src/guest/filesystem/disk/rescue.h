// Keeps the files that the server has open from depending on what the disks still hold.
//
// On Linux the server reads on in a file that has been replaced or removed. A machine that has it
// open can too, but no other could open it. So such a file is copied into the image for good. One
// that has only been renamed is copied too, but goes on following the disk. And
// since it may be another machine's disk that changes first, the image keeps a spare copy of open
// files, as far as that is cheap, or the backup lacks them (see backups_disk.h).
// A large one is given the tags that it lacks.
#pragma once

#include <cstdint>

namespace abreast::guest {
class Node;
}

namespace abreast::guest::rescue {

// Call before each cut. What is too much to copy at once is copied between the next batches.
void before_cut();
// Call when the server has opened a file on the disk.
void watch();

// These are about a spare copy of a file of that size, which is being opened.
bool has_room_for(int64_t bytes);
bool would_have_room_alone(int64_t bytes);
bool is_cheap(int64_t bytes);
bool comes_by_next_cut(int64_t bytes);
// Whether a spare copy that has been begun may take so many bytes more.
bool has_room_to_grow(int64_t bytes);

// Sooner than be on one machine only, a file takes the memory that the server has left. The second
// gives that back, for a file that a backup has said it has.
bool fits_in_memory(const Node& file);
void drop_outsize_copy(Node& file);

}  // namespace abreast::guest::rescue
