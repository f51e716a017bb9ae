// Counts the times since the last cut that this machine has failed the server. The host compares
// that with the twin's count, to tell which of two guests that differ must not be copied.
//
// Servers ask for missing files all the time, and twins that race ask for different ones. So a
// refusal counts only if the server has had that very thing before, from any machine. The image
// remembers what it has had. Or else it is the first refusal in a folder that has lost its mount.
#pragma once

#include <cstdint>
#include <string_view>

namespace abreast::guest::setbacks {

enum class Use : uint8_t { kLook, kOpen };

// `result` is the kernel's answer to the server's use of a path of the machine's.
void note(Use use, std::string_view path, long result);
// The server has opened a file of the machine's, whose signature begins with that.
void note_contents(uint64_t signature);
// The kernel has shown that folder on that device. A lookup passes each folder on its way.
void note_folder(std::string_view path, uint64_t device);
// For a failure that no sound machine has, such as EIO in a read.
void note_failure();
// Call at the end of each batch.
void note_listening(bool is_listening);
// Call after a cut, when the image may be the twin's.
void forget();

// As in wire::Consumed.
uint8_t count();
bool lacks_file();
// As in wire::Digests.
uint64_t digest_of_paths();
uint64_t digest_of_files();

}  // namespace abreast::guest::setbacks
