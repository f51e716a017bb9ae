#pragma once

// In the starter's file, the host finds this and writes the program's path over it.
#define ABREAST_STARTER_MARK "@the path of the program@"
