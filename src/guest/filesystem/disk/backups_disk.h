// Both ends of the question whether the backup's disk has a file: see wire/file_question.h.
#pragma once

#include "guest/filesystem/disk/disk_origin.h"

namespace abreast::guest::backups_disk {

bool exists();
// There is no backup to ask, and yet another machine may come to go on from this state.
bool cannot_be_asked();
// Whether this server has ever had one.
bool has_ever_existed();
// Whether the latest backup has said that it has the file, however long ago.
bool has_had(const DiskOrigin& origin);

// Gives nothing if no answer comes soon. Others may run meanwhile, and the image may be replaced.
// A backup that has the file keeps it open from then on.
std::optional<bool> has(const DiskOrigin& origin);
// The same, but it doesn't wait. Each call asks again, unless a thread is asking.
std::optional<bool> has_so_far(const DiskOrigin& origin);
// Call with each batch.
void take_answer();
// For a revival: the state may have come to other machines.
void forget_answers();

// For the backup's guest, between batches or in a park. It writes nothing to the image.
void give_answer();

}  // namespace abreast::guest::backups_disk
