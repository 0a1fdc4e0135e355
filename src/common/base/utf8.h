#pragma once

#include <boost/locale/utf.hpp>

#include "common/base/bytes.h"

namespace lockstep {

inline bool is_utf8(View text) {
  namespace utf = boost::locale::utf;
  for (const char* at = text.begin(); at != text.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

}  // namespace lockstep
