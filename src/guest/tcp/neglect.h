// Tells the host when the server leaves its new clients unanswered. Both twins then do the same, so
// no failover helps, and only the status can show it.
#pragma once

namespace abreast::guest::tcp {

struct Ports;

// Call it in each batch. It looks once a second, and sets Control::neglect.
void look_for_neglect(Ports& ports);

}  // namespace abreast::guest::tcp
