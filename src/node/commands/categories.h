// Redis's ACL categories. A script's rights depend on them, so a change here changes the outcome of logged operations.
#pragma once

#include "node/commands/command.h"

namespace lockstep::commands {

using Categories = uint32_t;  // one bit for each

std::optional<Categories> category_named(View name);  // in lower case and without the @; "all" has every bit
Categories categories_of(const Command& command);     // by its name; never none
// The command of Redis that this one is another way to do, or else itself. Rules about that one hold for both.
const Command& redis_form_of(const Command& command);
std::vector<View> names_of(Categories categories);

}  // namespace lockstep::commands
