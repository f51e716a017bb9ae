// Messages between replicas, as bytes.
#pragma once

#include "protocol/link/messages.h"

namespace abreast::support {

Buffer encode(const replica::Message& message);

// One of each kind, in the order of replica::Body, as a scripted pair could send in epoch 1.
std::vector<replica::Body> sample_bodies();

}  // namespace abreast::support
