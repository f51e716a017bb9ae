// Stored memfds on their way to the next build. What the server had mapped, shared and writable, as
// it ended keeps its address. In a deploy its pages stay too, and only the rest is copied.
#pragma once

#include "guest/control.h"
#include "guest/filesystem/stored_file.h"
#include "guest/state_records.h"

namespace abreast::guest::memory_files {

// Adds as many of its mappings as there is room for.
void list_kept(StoredFile& file, Bequest& bequest);
// All but its Holder.
void write(StoredFile& file, state::Writer& writer);

// The caller must let go of it.
StoredFile& restore(const state::File& form);
void restore_part(StoredFile& file, const state::Record& record);

}  // namespace abreast::guest::memory_files
